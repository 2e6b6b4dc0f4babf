//! Issuing and redeeming: the only operations that change a currency's supply.

use epochal_protocol::{Account, AccountId, ClientId, CurrencyStatus, Outcome, Reference, Refusal, Transfer};

use crate::context::{ExecutionContext, Verdict, require};
use crate::operations::{accounts, clients, spending};

/// Creates money in any account of the issuer's currency. The supply stays within 64 bits, so that no
/// account, bond or sum of them can overflow.
pub fn issue(context: &mut ExecutionContext, client: ClientId, to: AccountId, amount: u64) -> Verdict {
    let account = accounts::read(context, to)?;
    let status = currency_of(context, &account);
    require(status.issuer == Some(client), Refusal::NotIssuer)?;
    require(!clients::member_freeze(context, client)?.debits, Refusal::DebitsFrozen)?;
    accounts::check_payee(context, client, &account)?;
    let supply = status.supply + u128::from(amount);
    require(supply <= u64::MAX.into(), Refusal::Overflow)?;
    accounts::post(context, to, accounts::credit(account, amount)?)?;
    context.edit().set_currency(CurrencyStatus { supply, ..status });
    Ok(Outcome::Done)
}

/// Destroys money of the client's own. The issuer owes it the same amount outside the ledger.
pub fn redeem(
    context: &mut ExecutionContext,
    client: ClientId,
    from: AccountId,
    amount: u64,
    reference: Reference,
) -> Verdict {
    let account = accounts::read_own(context, client, from)?;
    let payment = Transfer { from, to: AccountId::REDEEMED, amount, reference };
    spending::check(context, client, &account, &payment)?;
    let status = currency_of(context, &account);
    require(status.issuer.is_some(), Refusal::NoIssuer)?;
    accounts::check_payer(context, &account)?;
    accounts::post(context, from, accounts::debit(account, amount)?)?;
    spending::count(context, client, &account, &payment)?;
    context.edit().set_currency(CurrencyStatus { supply: status.supply - u128::from(amount), ..status });
    Ok(Outcome::Done)
}

fn currency_of(context: &ExecutionContext, account: &Account) -> CurrencyStatus {
    *context.registry.currency(account.currency).expect("an account is opened only in a known currency")
}
