//! The task that keeps the scheme's metrics, and closes the listed accounts' days while few lines follow the cut-off.
//!
//! No call depends on it. A closing that it misses is proved when it is first asked for.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use epochal_protocol::{AccountId, MemberDirectory, MemberId, MovementKind};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use crate::config::Floor;
use crate::error::Error;
use crate::events::Event;
use crate::gateway::Gateway;
use crate::ledger::TIMEOUT;
use crate::scheme::closings::EndedDay;
use crate::scheme::gauges::Ending;

const GAP: Duration = Duration::from_secs(5);
const PAGE: usize = 1000;
const READS_AT_ONCE: usize = 8;

/// Never returns.
pub async fn run(gateway: Gateway, floors: Vec<Floor>) {
    tokio::join!(
        keep("count outcomes", || count_outcomes(&gateway)),
        keep("read the balances", || read_gauges(&gateway, &floors)),
        keep("close the day", || close_days(&gateway)),
    );
}

/// Runs some work again and again, and logs each new way in which it fails.
async fn keep<F: Future<Output = Result<(), Error>>>(what: &str, work: impl Fn() -> F) {
    let mut last = None;
    loop {
        let failure = Box::pin(work()).await.err().map(Error::into_reason);
        if let Some(why) = failure.as_ref().filter(|_| failure != last) {
            tracing::warn!("cannot {what}: {why}");
        }
        last = failure;
        sleep(GAP).await;
    }
}

/// Counts the holds that end from now on.
async fn count_outcomes(gateway: &Gateway) -> Result<(), Error> {
    gateway.catch_up().await?;
    let (mut after, gauges) = (gateway.horizon(gateway.whole_bank()).await?, &gateway.metrics().scheme);
    loop {
        let page = tokio::select! {
            biased;
            () = gateway.stopping() => return Ok(()),
            page = gateway.events(gateway.whole_bank(), after, PAGE, GAP) => page?,
        };
        let mut counts = HashMap::<_, u64>::new();
        page.events.iter().filter_map(ending).for_each(|ending| *counts.entry(ending).or_default() += 1);
        if !counts.is_empty()
            && let Ok(directory) = gateway.ledger().directory().await
        {
            gauges.name_by(&directory);
        }
        counts.into_iter().for_each(|(ending, count)| gauges.on_endings(ending, count));
        after = page.next;
        tokio::task::yield_now().await;
    }
}

fn ending(event: &Event) -> Option<Ending<'_>> {
    let (kind, is_incoming) = (event.movement.kind, event.is_incoming());
    let counterparty = if is_incoming { event.movement.from } else { event.movement.to }?;
    matches!(kind, MovementKind::Accept | MovementKind::Reject | MovementKind::Expire).then_some(Ending {
        is_incoming,
        counterparty,
        kind,
        reason: event.reason.as_deref(),
    })
}

/// The accounts that are listed for a member, and for those that it sponsors.
fn listed(directory: &MemberDirectory, bank: MemberId) -> BTreeSet<AccountId> {
    let sponsored =
        directory.scheme.participants.iter().filter(|it| it.sponsor == bank).map(|it| &it.accounts);
    directory
        .member(bank)
        .map(|it| &it.accounts)
        .into_iter()
        .chain(sponsored)
        .flatten()
        .map(|it| it.account)
        .collect()
}

async fn read_gauges(gateway: &Gateway, floors: &[Floor]) -> Result<(), Error> {
    let (ledger, gauges, bank) = (gateway.ledger(), &gateway.metrics().scheme, gateway.bank().await?);
    let directory = ledger.directory().await?;
    gauges.name_by(&directory);
    let is_off = directory.scheme.signed_off.contains(&bank);
    let own =
        directory.member(bank).and_then(|it| it.bic.clone()).unwrap_or_else(|| format!("member-{bank}"));
    let sponsored = directory.scheme.participants.iter().filter(|it| it.sponsor == bank);
    gauges.signed_off.clear();
    for (bic, is_off) in sponsored.map(|it| (it.bic.clone(), is_off || it.signed_off)).chain([(own, is_off)])
    {
        gauges.signed_off.get_or_create(&[("bic", bic)]).set(is_off.into());
    }

    let mut accounts = listed(&directory, bank);
    accounts.extend(floors.iter().map(|floor| floor.account));
    let read = |id| async move { Ok::<_, Error>((id, ledger.client().balance(id, TIMEOUT).await?.account)) };
    let balances: Vec<_> = stream::iter(accounts).map(read).buffered(READS_AT_ONCE).try_collect().await?;
    let (mut rows, mut unknown) = (Vec::new(), None);
    for (id, account) in balances {
        let Some(account) = account else {
            unknown = Some(Error::Invalid(format!(
                "`floors` names {}, and there is no such account",
                id.printed()
            )));
            continue;
        };
        let scale = 10f64.powi(ledger.currency(account.currency).await?.decimals.into());
        rows.push((
            id,
            [("account", id.printed()), ("currency", account.currency.to_string())],
            account.balance as f64 / scale,
        ));
    }
    gauges.balance.clear();
    for (id, labels, balance) in rows {
        gauges.balance.get_or_create(&labels).set(balance);
        if let Some(floor) = floors.iter().find(|floor| floor.account == id) {
            gauges.floor.get_or_create(&labels).set(floor.amount);
        }
    }
    unknown.map_or(Ok(()), Err)
}

/// Waits for the present day to end, and closes it.
async fn close_days(gateway: &Gateway) -> Result<(), Error> {
    let calendar = &gateway.ledger().calendar;
    let date = calendar.fresh().await?.today();
    let day = loop {
        sleep(GAP).await;
        if let Ok((period, true)) = calendar.day(date).await {
            break EndedDay { date, period };
        }
    };
    for account in listed(&*gateway.ledger().directory().await?, gateway.bank().await?) {
        gateway.closings().at_end(account, &day).await?;
    }
    tracing::info!(%date, "the business day has ended, and the listed accounts' closing balances are proved");
    Ok(())
}
