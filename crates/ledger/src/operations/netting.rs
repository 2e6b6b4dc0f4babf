//! Queued payments, and sets of them that settle together.
//!
//! Each payer signs its own payment, in a request of its own. Anyone may then name a set, and the ledger only checks it. So
//! neither the search for a set nor a second signature ever slows a block.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::limits::MAX_NETTED_CREDIT;
use epochal_protocol::notes::Queued;
use epochal_protocol::state_tree::address_of;
use epochal_protocol::{
    Account, AccountId, ClientId, Domain, Hash, Outcome, Position, PublicKey, QueuedPayment, Refusal, Time,
    Transfer, deal_of, set_digest,
};

use crate::context::{ExecutionContext, Failure, Verdict, require};
use crate::notes::{self, Key, Savepoint};
use crate::operations::{accounts, clients, scheme, spending};

/// They include the sender's key, so that replacing or revoking a stolen key also stops what the thief has queued.
fn terms(key: Option<PublicKey>, transfer: &Transfer, set: Option<Hash>) -> Hash {
    Domain::QUEUED.digest(&(key, transfer, set))
}

/// Queues a payment that the client could make, given the funds. `position` and `deadline` are the request's.
pub fn queue(
    context: &mut ExecutionContext,
    client: ClientId,
    transfer: &Transfer,
    seconds: u32,
    others: &[Transfer],
    position: Position,
    deadline: Option<Time>,
) -> Verdict {
    let parties @ [payer, _] = accounts::parties(context, client, transfer)?;
    scheme::check_transfer(context, &parties, transfer.amount)?;
    let can_settle = first_too_large(others.iter().chain([transfer])).is_none();
    require(can_settle || context.registry.header.version < 3, Refusal::Overflow)?;
    let queued = Queued {
        sender: client,
        owner: payer.owner,
        terms: terms(clients::key(context, client)?, transfer, deal_of(*transfer, others)),
    };
    let mut expires = context.time + Duration::from_secs(seconds.into());
    if let Some(deadline) = deadline
        && context.registry.header.version >= 3
    {
        expires = expires.min(deadline);
    }
    let member = clients::member(context, client)?;
    notes::add_for(context, member, Some(client), Key::Queued(position), expires, queued)
        .map(|()| Outcome::Done)
}

pub fn unqueue(context: &mut ExecutionContext, client: ClientId, position: Position) -> Verdict {
    let member = clients::member(context, client)?;
    let note = notes::get::<Queued>(context, member, Key::Queued(position))?.ok_or(Refusal::NotQueued)?;
    // Another client of the bank must not learn that the payment waits.
    let refusal = if context.registry.header.version >= 3 { Refusal::NotQueued } else { Refusal::NotOwner };
    require([note.value.sender, note.value.owner].contains(&client), refusal)?;
    note.remove(context)?;
    Ok(Outcome::Done)
}

/// Makes all the payments, or none.
pub fn settle(context: &mut ExecutionContext, payments: &[QueuedPayment]) -> Verdict {
    let opened = context.registry.accounts;
    let named = payments.iter().flat_map(|payment| [payment.transfer.from, payment.transfer.to]);
    context.state.prefetch(named.filter(|account| account.0 < opened).filter_map(address_of))?;
    let savepoint = Savepoint::new(context);
    match net(context, payments) {
        Ok(after) => {
            // Posting counts one more.
            let mut post = |(id, it): (_, Account)| {
                accounts::post(context, id, Account { postings: it.postings - 1, ..it })
            };
            after.into_iter().try_for_each(&mut post).map(|()| Outcome::Done)
        }
        Err((index, Failure::Refused(refusal))) => {
            savepoint.restore(context)?;
            Ok(index.map_or(Outcome::Refused(refusal), |index| Outcome::BatchRefused(index, refusal)))
        }
        Err((_, damage)) => Err(damage),
    }
}

/// Takes the payments out of the queue, and returns their accounts as they are to be. A failure comes with the index of
/// the payment that met it, unless it is the whole set's.
fn net(
    context: &mut ExecutionContext,
    payments: &[QueuedPayment],
) -> Result<BTreeMap<AccountId, Account>, (Option<u32>, Failure)> {
    let set = set_digest(payments.iter().map(|payment| payment.transfer));
    let mut after = BTreeMap::new();
    for (index, payment) in (0..).zip(payments) {
        let parties = take(context, payment, set).map_err(|failure| (Some(index), failure))?;
        let Transfer { from, to, .. } = payment.transfer;
        // A payment is two movements, each of which names both accounts.
        for (id, account) in BTreeMap::from_iter([from, to].into_iter().zip(parties)) {
            after.entry(id).or_insert(account).postings += 2;
        }
    }
    // Anyone can queue any amount to any account, at no cost. If the refusal of a set depended on balances in any
    // way, its sender could find another's by bisection. So all that do depend on them get the same one.
    let hides_balances = context.registry.header.version >= 3;
    if hides_balances && let Some(index) = first_too_large(payments.iter().map(|it| &it.transfer)) {
        return Err((Some(index), Refusal::Overflow.into()));
    }
    if !is_covered(&after, payments) {
        return Err((None, Refusal::InsufficientFunds.into()));
    }
    for (index, &QueuedPayment { transfer: Transfer { to, amount, .. }, .. }) in (0..).zip(payments) {
        match accounts::credit(after[&to], amount) {
            Ok(credited) => after.insert(to, credited),
            Err(_) if hides_balances => return Err((None, Refusal::InsufficientFunds.into())),
            Err(why) => return Err((Some(index), why.into())),
        };
    }
    for &QueuedPayment { transfer: Transfer { from, amount, .. }, .. } in payments {
        after.insert(from, accounts::debit(after[&from], amount).map_err(|why| (None, why.into()))?);
    }
    Ok(after)
}

/// The index of the payment with which the set pays one account too much.
fn first_too_large<'a>(set: impl Iterator<Item = &'a Transfer>) -> Option<u32> {
    let mut credits = BTreeMap::<_, u64>::new();
    (0..).zip(set).find_map(|(index, transfer)| {
        let sum = credits.entry(transfer.to).or_default();
        *sum = sum.saturating_add(transfer.amount);
        (*sum > MAX_NETTED_CREDIT).then_some(index)
    })
}

fn is_covered(before: &BTreeMap<AccountId, Account>, payments: &[QueuedPayment]) -> bool {
    let mut left = BTreeMap::from_iter(before.iter().map(|(&id, it)| (id, i128::from(it.balance))));
    for &QueuedPayment { transfer: Transfer { from, to, amount, .. }, .. } in payments {
        *left.entry(from).or_default() -= i128::from(amount);
        *left.entry(to).or_default() += i128::from(amount);
    }
    left.values().all(|&balance| balance >= 0)
}

/// Takes one payment out of the queue, if its sender could still make it, and returns its two accounts.
fn take(context: &mut ExecutionContext, payment: &QueuedPayment, set: Hash) -> Result<[Account; 2], Failure> {
    let QueuedPayment { position, transfer } = payment;
    let owner = accounts::read(context, transfer.from)?.owner;
    let member = clients::member(context, owner)?;
    let note = notes::get::<Queued>(context, member, Key::Queued(*position))?.ok_or(Refusal::NotQueued)?;
    let Queued { sender, terms: signed, .. } = note.value;
    let key = clients::key(context, sender)?;
    require(
        [None, Some(set)].into_iter().any(|set| signed == terms(key, transfer, set)),
        Refusal::NotQueued,
    )?;
    let parties = accounts::parties(context, sender, transfer)?;
    spending::count(context, sender, &parties[0], transfer)?;
    note.remove(context)?;
    Ok(parties)
}
