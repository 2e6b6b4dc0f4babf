//! Returns, which only a payment's payee can make, and never for more than it received in all.
//!
//! The state keeps nothing of a payment, or every transfer would pay for the few that are returned. So the payee first
//! proves the payment's entry against the log's frontier, and the ledger then counts its returns in a note. The note lasts
//! exactly as long as the payment can be proved, so proving it again never starts the count afresh.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::log_tree::{Frontier, RangeProof};
use epochal_protocol::{
    AccountId, ClientId, Domain, Entry, Hash, Outcome, PaymentId, Position, Refusal, Transfer, codec,
};

use crate::context::{ExecutionContext, Verdict, require};
use crate::limits::{PIN_LIFETIME, RETURN_PERIOD};
use crate::notes::{self, Key};
use crate::operations::{accounts, clients};

/// A peak that the log tree once had above an entry. Peaks merge as the log grows, so the proof of a recent entry could
/// otherwise be out of date every time that it arrives.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Pin {
    level: u32,
    hash: Hash,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Returnable {
    payer: AccountId,
    payee: AccountId,
    left: u64,
}

/// Notes a payment that the client received. `log` is the tree of all the entries before this request's.
pub fn prove(
    context: &mut ExecutionContext,
    client: ClientId,
    index: u32,
    encoded: &[u8],
    proof: &RangeProof,
    log: &Frontier,
) -> Verdict {
    let entry: Entry = codec::decode(encoded).or(Err(Refusal::UnknownPayment))?;
    let paid = entry.payment(index).ok_or(Refusal::UnknownPayment)?;
    let leaf = entry.position.0.checked_sub(1).ok_or(Refusal::UnknownPayment)?;
    let peak = log.peaks().find(|(peak, _)| leaf >> peak.level == peak.index);
    let peak = peak.map(|(peak, hash)| Pin { level: peak.level, hash }).ok_or(Refusal::UnknownPayment)?;
    require(accounts::read(context, paid.to)?.owner == client, Refusal::NotPayee)?;
    let (position, expires) = (entry.position, entry.time + RETURN_PERIOD);
    require(
        entry.epoch >= context.registry.header.first_counted_epoch() && context.time < expires,
        Refusal::TooOld,
    )?;

    let (member, hash) = (clients::member(context, client)?, Domain::ENTRY.hash(encoded));
    let reaches = |pin: Pin| proof.climb(leaf, hash, pin.level) == Some(pin.hash);
    if !reaches(peak) {
        let Some(pinned) = notes::get(context, member, Key::Pin(position))? else {
            notes::add(context, member, Key::Pin(position), context.time + PIN_LIFETIME, peak)?;
            return Ok(Outcome::Pinned);
        };
        require(reaches(pinned.value), Refusal::NotProved)?;
    }
    let key = Key::Payment(PaymentId { position, index });
    if notes::get::<Returnable>(context, member, key)?.is_none() {
        notes::add(
            context,
            member,
            key,
            expires,
            Returnable { payer: paid.from, payee: paid.to, left: paid.amount },
        )?;
    }
    Ok(Outcome::Done)
}

/// Makes a transfer that returns an earlier payment. `position` is that of the return's own entry.
pub fn pay_back(
    context: &mut ExecutionContext,
    client: ClientId,
    transfer: &Transfer,
    original: PaymentId,
    position: Position,
) -> Verdict {
    if context.registry.header.version == 1 {
        require((Position(1)..position).contains(&original.position), Refusal::UnknownPayment)?;
        return accounts::pay(context, client, transfer).map(|_| Outcome::Done);
    }
    let member = clients::member(context, client)?;
    let note = notes::get::<Returnable>(context, member, Key::Payment(original))?;
    let mut note = note.ok_or(Refusal::UnknownPayment)?;
    let Returnable { payer, payee, left } = note.value;
    require((transfer.from, transfer.to) == (payee, payer), Refusal::UnknownPayment)?;
    require(accounts::read(context, payee)?.owner == client, Refusal::NotPayee)?;
    note.value.left = left.checked_sub(transfer.amount).ok_or(Refusal::ReturnTooLarge)?;
    accounts::pay(context, client, transfer)?;
    note.save(context)?;
    Ok(Outcome::Done)
}
