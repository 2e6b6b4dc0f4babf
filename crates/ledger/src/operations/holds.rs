//! Two-phase transfers: placing a hold, and the three ways in which it resolves.
//!
//! A hold moves its amount from the payer's `balance` to its `held`. Each resolution takes the hold out of
//! the table, so there is only one. A freeze is checked when the hold is placed, and does not stop it from
//! resolving. The removal of the payee's bank does stop its acceptance. The counter-transfer is a new payment, and is checked in full when the hold is accepted.

use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::limits::MAX_HOLD_SECONDS;
use epochal_protocol::state_tree::address_of;
use epochal_protocol::{
    Account, ClientId, CounterTransfer, Exchange, Hold, HoldId, Outcome, Refusal, Time, Transfer,
    UNTIL_DEADLINE,
};

use crate::context::{ExecutionContext, Failure, Verdict, require};
use crate::hold_shares::{Pair, SHARED_FROM_VERSION};
use crate::hold_table::Charge;
use crate::limits::MAX_EXPIRIES_PER_BLOCK;
use crate::operations::{accounts, clients, quota, scheme, spending};
use crate::registry::Header;
use crate::state::Damage;

/// Places a hold, which counts against the quota of the payer's member until it resolves. `deadline` is the request's.
pub fn place(
    context: &mut ExecutionContext,
    client: ClientId,
    transfer: Transfer,
    counter: Option<CounterTransfer>,
    seconds: u32,
    deadline: Option<Time>,
) -> Verdict {
    let after = |seconds: u32| context.time + Duration::from_secs(seconds.into());
    let mut expires = match seconds {
        UNTIL_DEADLINE => deadline.expect("no such request parses without a deadline"),
        seconds => after(seconds),
    };
    require(expires <= after(MAX_HOLD_SECONDS), Refusal::HoldTooLong)?;
    let [payer, payee] = accounts::parties(context, client, &transfer)?;
    let debited = accounts::debit(payer, transfer.amount)?;
    if let Some(counter) = counter {
        // A refusal here would tell the payer whether two accounts share an owner, so from version 3 only `accept` tests that.
        let from = accounts::read(context, counter.from)?;
        require(from.owner == payee.owner || context.registry.header.version >= 3, Refusal::NotOwner)?;
        require(from.currency == accounts::read(context, counter.to)?.currency, Refusal::CurrencyMismatch)?;
    }
    let member = clients::member(context, client)?;
    quota::check_hold(&context.registry, member)?;
    let mut pair = None;
    if context.registry.header.version >= SHARED_FROM_VERSION {
        let pair = *pair.insert(Pair { payer: member, payee: clients::member(context, payee.owner)? });
        expires = expires.min(scheme::check_hold(context, pair, &transfer, payer.currency)?);
        quota::check_share(context.state, &context.registry, pair)?;
    }

    post_step(context, &transfer, Account { held: payer.held + transfer.amount, ..debited }, payee)?;
    let day = Charge::day_of(context.registry.header.cutoff);
    let charge = Charge { client, day, owner_too: payer.is_capped && payer.owner != client };
    let charge = spending::count(context, client, &payer, &transfer)?.then_some(charge);
    let registry = Arc::make_mut(&mut context.registry);
    registry[member].usage.holds += 1;
    let Header { holds, hold_counts, heap, .. } = &mut registry.header;
    if let Some(pair) = pair {
        hold_counts.add(context.state, heap, pair)?;
    }
    let banks = (member, pair.map(|pair| pair.payee));
    let hold = holds.insert(context.state, heap, banks, charge, context.salt, |id| Hold {
        id,
        transfer,
        counter,
        expires,
    })?;
    Ok(Outcome::Held { hold, expires })
}

/// Pays a hold to its payee, together with its counter-transfer. After a refusal the hold is still open.
pub fn accept(
    context: &mut ExecutionContext,
    client: ClientId,
    id: HoldId,
    exchange: Option<Exchange>,
) -> Verdict {
    let (hold, payee) = find(context, client, id)?;
    let Transfer { from, to, amount, .. } = hold.transfer;
    let terms = hold.counter.map(|counter| Exchange { to, amount, counter });
    require(exchange == terms, Refusal::TermsDiffer)?;
    if let Some(counter) = hold.counter {
        accounts::read_own(context, client, counter.from)?;
    }
    require(!payee.closed, Refusal::AccountClosed)?;
    let payer = accounts::read(context, from)?;
    accounts::check_not_removed(context, payer.owner, &payee)?;
    let released = Account { held: payer.held - amount, ..payer };
    let credited = accounts::credit(if from == to { released } else { payee }, amount)?;
    post_step(context, &hold.transfer, if from == to { credited } else { released }, credited)?;
    if let Some(leg) = hold.second_leg()
        && let Err(failure) = accounts::pay(context, client, &leg)
    {
        accounts::restore(context, &[(from, payer), (to, payee)])?;
        return Err(failure);
    }
    remove(context, id, false)?;
    Ok(Outcome::Resolved(Box::new(hold)))
}

/// Gives a hold back to its payer, at the payee's request.
pub fn reject(context: &mut ExecutionContext, client: ClientId, id: HoldId) -> Verdict {
    let (hold, _) = find(context, client, id)?;
    give_back(context, &hold)?;
    remove(context, id, false)?;
    Ok(Outcome::Resolved(Box::new(hold)))
}

/// Removes the holds whose time is up, oldest first, and returns them. Each must then [`expire`], and get an entry.
///
/// One block takes a bounded number, and leaves the rest to the next. The bound applies to a block's time and
/// not to a call, so a block that is replayed in pieces gives the same entries.
pub fn take_due(context: &mut ExecutionContext) -> Result<Vec<Hold>, Damage> {
    let mut expired = Vec::new();
    if context.registry.header.holds.last_expiry == context.time {
        return Ok(expired);
    }
    while expired.len() < MAX_EXPIRIES_PER_BLOCK
        && let Some(hold) = context.registry.header.holds.first_due(context.state, context.time)?
    {
        remove(context, hold.id, true)?;
        context.edit().header.holds.last_expiry = context.time;
        expired.push(hold);
    }
    let accounts = expired.iter().flat_map(|hold| [hold.transfer.from, hold.transfer.to]);
    context.state.prefetch(accounts.filter_map(address_of))?;
    Ok(expired)
}

/// Gives a hold that [`take_due`] returned back to its payer.
pub fn expire(context: &mut ExecutionContext, hold: &Hold) -> Result<(), Damage> {
    give_back(context, hold).map_err(|failure| match failure {
        Failure::Damaged(damage) => damage,
        Failure::Refused(refusal) => Damage::new(format!("hold {} cannot be given back: {refusal}", hold.id)),
    })
}

/// A hold that the client may still resolve, and the account that it pays.
fn find(context: &mut ExecutionContext, client: ClientId, id: HoldId) -> Result<(Hold, Account), Failure> {
    let hold = context.registry.header.holds.get(context.state, id)??;
    let payee = accounts::read(context, hold.transfer.to)?;
    require(payee.owner == client, Refusal::NotPayee)?;
    // Its entry may be waiting behind those of other holds, but it is dead from its deadline on.
    require(context.time < hold.expires, Refusal::HoldExpired)?;
    Ok((hold, payee))
}

fn remove(context: &mut ExecutionContext, id: HoldId, has_expired: bool) -> Result<(), Damage> {
    let registry = Arc::make_mut(&mut context.registry);
    let (payer, payee) = registry.header.holds.remove(context.state, id, has_expired)?;
    registry[payer].usage.holds -= 1;
    payee.map_or(Ok(()), |payee| registry.header.hold_counts.remove(context.state, Pair { payer, payee }))
}

fn give_back(context: &mut ExecutionContext, Hold { id, transfer, .. }: &Hold) -> Result<(), Failure> {
    if let Some(charge) = context.registry.header.holds.charge(context.state, *id)? {
        spending::refund(context, charge, transfer)?;
    }
    let (payer, payee) = (accounts::read(context, transfer.from)?, accounts::read(context, transfer.to)?);
    let (balance, held) = (payer.balance + transfer.amount, payer.held - transfer.amount);
    post_step(context, transfer, Account { balance, held, ..payer }, payee)
}

/// Posts one step of a hold to both of its accounts. If they are the same, `payer` is what is written.
fn post_step(
    context: &mut ExecutionContext,
    transfer: &Transfer,
    payer: Account,
    payee: Account,
) -> Result<(), Failure> {
    accounts::post(context, transfer.to, payee)?;
    accounts::post(context, transfer.from, payer)
}
