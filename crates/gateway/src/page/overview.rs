//! How a caller's accounts stand now: positions, open holds, queued payments and limits.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use epochal_protocol::{Currency, Transfer};
use futures_util::future::try_join_all;
use serde_json::{Value, json};

use crate::caller::Caller;
use crate::error::Error;
use crate::events::{OpenHold, Selection};
use crate::gateway::{Balance, Gateway};
use crate::json::views;
use crate::page::rows::{Row, bic};

/// The most rows of each table. Totals count them all.
const MAX_ROWS: usize = 100;
const PAGE: usize = 1000;

pub async fn overview(State(gateway): State<Gateway>, caller: Caller) -> Result<Json<Value>, Error> {
    let (mut balances, mut holds) = at_one_position(&gateway, &caller).await?;
    balances.retain(|Balance { account, .. }| !account.closed || account.balance != 0 || account.held != 0);
    let positions = positions(&gateway, &balances, &holds).await?;
    holds.sort_by_key(|hold| hold.expires);
    let soonest = gateway.stream().at(holds.iter().take(MAX_ROWS).map(|hold| hold.cursor).collect()).await?;
    let shown = &balances[..balances.len().min(MAX_ROWS)];
    let (open, accounts, queued) = tokio::try_join!(
        try_join_all(soonest.iter().map(|event| Row::of(&gateway, event))),
        try_join_all(shown.iter().map(|balance| account(&gateway, &caller, balance))),
        queued(&gateway, &caller),
    )?;
    let (bank, names) = (gateway.bank().await?, gateway.ledger().member_names().await?);
    let directory = gateway.ledger().directory().await?;
    Ok(Json(json!({
        "bank": {
            "name": names.get(bank.0 as usize),
            "bic": directory.member(bank).and_then(|listing| listing.bic.as_ref()),
            "signed_off": directory.scheme.signed_off.contains(&bank),
        },
        "caller": caller.name(),
        "position": balances.iter().map(|balance| balance.position.0).min(),
        "positions": positions,
        "accounts": { "count": balances.len(), "rows": accounts },
        "holds": { "count": holds.len(), "rows": open },
        "queued": queued,
    })))
}

/// The caller's balances and open holds, all as they were at one position.
///
/// The ledger is read in several calls, and moves on between them. So the events since the first call bring the rest back to it.
async fn at_one_position(gateway: &Gateway, caller: &Caller) -> Result<(Vec<Balance>, Vec<OpenHold>), Error> {
    if !gateway.is_following() {
        gateway.catch_up_for(caller).await?;
    }
    let mut after = gateway.horizon(caller).await?;
    gateway.catch_up_for(caller).await?;
    let holds = gateway.stream().all_open_holds(caller).await?;
    let mut balances = gateway.balances(caller).await?;
    let Some(position) = balances.iter().map(|it| it.position).min() else { return Ok((balances, holds)) };
    gateway.catch_up_for(caller).await?;

    let mut holds = BTreeMap::from_iter(holds.into_iter().map(|hold| ((Some(hold.id), hold.account), hold)));
    loop {
        let page = gateway.stream().page(caller, Selection::All, after, PAGE).await?;
        for event in &page.events {
            let place = (event.movement.hold, event.account);
            if event.position > position {
                if let Ok(nth) = balances.binary_search_by_key(&event.account, |balance| balance.id)
                    && event.position <= balances[nth].position
                {
                    // These are undone oldest first, so a sum may pass through a value that no account can have.
                    let account = &mut balances[nth].account;
                    account.balance = account.balance.wrapping_sub(event.change() as _);
                    account.held = account.held.wrapping_sub(event.movement.held_change(event.account) as _);
                }
            } else if let Some(hold) = OpenHold::placed_by(event) {
                holds.insert(place, hold);
            } else {
                holds.remove(&place);
            }
        }
        if page.events.len() < PAGE {
            break;
        }
        after = page.next;
    }
    balances.iter_mut().for_each(|balance| balance.position = position);
    Ok((balances, holds.into_values().collect()))
}

async fn positions(gateway: &Gateway, balances: &[Balance], holds: &[OpenHold]) -> Result<Vec<Value>, Error> {
    #[derive(Default)]
    struct Sums {
        available: i128,
        held: i128,
        offered: i128,
    }
    let mut sums = BTreeMap::<Currency, Sums>::new();
    for Balance { account, .. } in balances {
        let sum = sums.entry(account.currency).or_default();
        sum.available += i128::from(account.balance);
        sum.held += i128::from(account.held);
    }
    for (currency, amount) in holds.iter().filter_map(|hold| Some((hold.currency, hold.offered?))) {
        sums.entry(currency).or_default().offered += i128::from(amount);
    }
    let mut positions = Vec::new();
    for (code, Sums { available, held, offered }) in sums {
        let currency = gateway.ledger().currency(code).await?;
        positions.push(json!({
            "currency": code.to_string(),
            "available": currency.format(available),
            "held": currency.format(held),
            "booked": currency.format(available + held),
            "offered": currency.format(offered),
        }));
    }
    Ok(positions)
}

async fn account(
    gateway: &Gateway,
    caller: &Caller,
    Balance { id, account, .. }: &Balance,
) -> Result<Value, Error> {
    let currency = gateway.ledger().currency(account.currency).await?;
    let major = |minor_units: u64| currency.format(minor_units.into());
    let cap = |minor_units| (minor_units < u64::MAX).then(|| major(minor_units));
    let limits = gateway.limits(caller, *id).await?;
    let allowances = limits.allowances.iter().map(|allowance| {
        json!({
            "client": allowance.client.0,
            "per_payment": cap(allowance.caps.per_payment),
            "per_day": cap(allowance.caps.per_day),
            "spent": major(allowance.spent_today),
        })
    });
    Ok(json!({
        "account": id.printed(),
        "currency": account.currency.to_string(),
        "available": major(account.balance),
        "held": major(account.held),
        "frozen": account.frozen,
        "treasury": limits.treasury.map(|client| client.0),
        "allowances": Vec::from_iter(allowances),
        "approval": limits.approval.map(|rule| json!({ "client": rule.approver.0, "above": major(rule.above) })),
    }))
}

/// The state has only a hash of a queued payment, so this part alone needs old entries. Without them it is shown as unknown.
async fn queued(gateway: &Gateway, caller: &Caller) -> Result<Value, Error> {
    let queued = match gateway.queued(caller).await {
        Err(Error::Unavailable(why)) => return Ok(json!({ "count": null, "rows": [], "unknown": why })),
        queued => queued?,
    };
    let mut rows = Vec::new();
    for waiting in queued.iter().take(MAX_ROWS) {
        let Transfer { from, to, amount, reference } = waiting.payment.transfer;
        let currency = gateway.ledger().currency(gateway.ledger().own_account(caller, from).await?.1).await?;
        rows.push(Row {
            id: waiting.payment.position.to_string(),
            kind: "queued",
            time: None,
            expires: Some(views::time(waiting.expires)),
            account: from.printed(),
            is_incoming: false,
            other: Some(to.printed()),
            bic: bic(gateway, Some(to)).await?,
            amount: currency.format(amount.into()),
            currency: currency.currency.to_string(),
            reference: Some(views::reference(reference)),
            reason: None,
            note: waiting.set.map_or("", |_| "It settles only with the other legs of its deal").into(),
        });
    }
    Ok(json!({ "count": queued.len(), "rows": rows }))
}
