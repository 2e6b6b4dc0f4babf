//! Whether the client may pay a payroll's rows, and its accounts can.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use epochal_client::{AccountLimits, Allowance};
use epochal_protocol::{AccountId, ClientId, CurrencyStatus, Transfer};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::batch::{Payers, READS_AT_ONCE};
use crate::output::money;
use crate::session::Session;

/// What lets the client pay from the accounts of others.
#[derive(Default)]
pub struct Rights {
    /// Those of each payer that is known to be another client's.
    limits: BTreeMap<AccountId, AccountLimits>,
    /// The payees that are known to be its own, to which a treasury pays with no allowance.
    own_payees: BTreeSet<AccountId>,
}

impl Rights {
    /// Payees are looked up only where a treasury's allowance would not cover all of a payer's rows.
    pub async fn read(
        session: &Session,
        transfers: &[Transfer],
        payers: &Payers,
        client: ClientId,
    ) -> Result<Self> {
        let (mut rights, mut payees) = (Self::default(), BTreeSet::new());
        for (&id, (account, currency)) in payers {
            if account.is_some_and(|account| account.owner != client) {
                let limits = session.client.limits(id, session.timeout).await?;
                let rows = transfers.iter().filter(|it| it.from == id);
                if limits.treasury == Some(client)
                    && allowance_of(&limits, client)
                        .is_some_and(|it| check_caps(rows.clone(), id, it, currency).is_err())
                {
                    payees.extend(rows.map(|it| it.to));
                }
                rights.limits.insert(id, limits);
            }
        }
        let if_own = async |id| {
            let read = session.client.balance(id, session.timeout).await;
            read.map(|read| read.account.is_some_and(|it| it.owner == client).then_some(id))
        };
        let own: Vec<_> = stream::iter(payees).map(if_own).buffered(READS_AT_ONCE).try_collect().await?;
        rights.own_payees.extend(own.into_iter().flatten());
        Ok(rights)
    }
}

fn allowance_of(limits: &AccountLimits, client: ClientId) -> Option<&Allowance> {
    limits.allowances.iter().find(|it| it.client == client)
}

/// Refuses a payroll that would stop halfway, as far as the credential can tell. The rows are paid in their order, so a
/// payer can spend what earlier rows have brought it.
pub fn check_payers(
    transfers: &[Transfer],
    payers: &Payers,
    rights: &Rights,
    client: ClientId,
) -> Result<()> {
    let mut balances = BTreeMap::<AccountId, i128>::new();
    for (id, (account, _)) in payers {
        let Some(account) = account else { continue };
        if let Some(limits) = rights.limits.get(id) {
            let is_treasury = limits.treasury == Some(client);
            let is_sweep = |row: &Transfer| is_treasury && rights.own_payees.contains(&row.to);
            let mut drawn = transfers.iter().filter(|it| it.from == *id && !is_sweep(it));
            match allowance_of(limits, client) {
                Some(allowance) => check_caps(drawn, *id, allowance, &payers[id].1)?,
                None => ensure!(
                    is_treasury || drawn.next().is_none(),
                    "account {id} belongs to client {}, and {client} has no allowance",
                    account.owner
                ),
            }
        }
        balances.insert(*id, account.balance.into());
    }
    let opening = balances.clone();
    for Transfer { from, to, amount, .. } in transfers {
        balances.entry(*from).and_modify(|balance| *balance -= i128::from(*amount));
        if balances.get(from).is_some_and(|balance| *balance < 0) {
            let asked = transfers.iter().filter(|it| it.from == *from).map(|it| i128::from(it.amount)).sum();
            let [asked, held] = [asked, opening[from]].map(|sum| money(sum, &payers[from].1));
            let is_credited = transfers.iter().any(|it| it.to == *from);
            let credits = if is_credited { ", and earlier rows bring it too little" } else { "" };
            bail!("it pays {asked} from account {from}, which holds {held}{credits}");
        }
        let currency = |id| payers.get(id).and_then(|(account, _)| Some(account.as_ref()?.currency));
        if currency(to) == currency(from) {
            balances.entry(*to).and_modify(|balance| *balance += i128::from(*amount));
        }
    }
    Ok(())
}

fn check_caps<'a>(
    rows: impl Iterator<Item = &'a Transfer> + Clone,
    id: AccountId,
    allowance: &Allowance,
    currency: &CurrencyStatus,
) -> Result<()> {
    let amounts = rows.map(|it| i128::from(it.amount));
    let Allowance { caps, spent_today, .. } = *allowance;
    for (asked, most, span) in [
        (amounts.clone().max().unwrap_or(0), caps.per_payment, "in one row"),
        (amounts.sum(), caps.per_day.saturating_sub(spent_today), "today"),
    ] {
        ensure!(
            asked <= most.into(),
            "it pays {} from account {id} {span}, for which the allowance leaves {}",
            money(asked, currency),
            money(most.into(), currency)
        );
    }
    Ok(())
}
