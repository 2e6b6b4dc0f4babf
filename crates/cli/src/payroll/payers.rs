//! Whether the client may pay a payroll's rows, and its accounts can.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use epochal_client::{AccountLimits, Allowance};
use epochal_protocol::{AccountId, ClientId, CurrencyStatus, Transfer};

use crate::batch::Payers;
use crate::output::money;
use crate::session::Session;

type Limits = BTreeMap<AccountId, AccountLimits>;

/// The limits of each payer that is known to be another client's.
pub async fn limits_of_others(session: &Session, payers: &Payers, client: ClientId) -> Result<Limits> {
    let mut limits = Limits::new();
    for (&id, (account, _)) in payers {
        if account.is_some_and(|account| account.owner != client) {
            limits.insert(id, session.client.limits(id, session.timeout).await?);
        }
    }
    Ok(limits)
}

/// Refuses a payroll that would stop halfway, as far as the credential can tell. The rows are paid in their order, so a
/// payer can spend what earlier rows have brought it.
pub fn check_payers(
    transfers: &[Transfer],
    payers: &Payers,
    limits: &Limits,
    client: ClientId,
) -> Result<()> {
    let mut balances = BTreeMap::<AccountId, i128>::new();
    for (id, (account, _)) in payers {
        let Some(account) = account else { continue };
        if let Some(limits) = limits.get(id).filter(|limits| limits.treasury != Some(client)) {
            let Some(allowance) = limits.allowances.iter().find(|it| it.client == client) else {
                bail!("account {id} belongs to client {}, and {client} has no allowance", account.owner);
            };
            check_caps(transfers, *id, allowance, &payers[id].1)?;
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

fn check_caps(
    transfers: &[Transfer],
    id: AccountId,
    allowance: &Allowance,
    currency: &CurrencyStatus,
) -> Result<()> {
    let amounts = transfers.iter().filter(|it| it.from == id).map(|it| i128::from(it.amount));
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
