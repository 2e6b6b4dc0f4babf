//! Returns, which only a payment's payee can make, and never for more than it received in all.
//!
//! The state keeps nothing of a payment, or every transfer would pay for the few that are returned. So the payee first
//! proves the payment's entry against the log's frontier, and the ledger then counts its returns in a note. The note lasts
//! exactly as long as the payment can be proved, so proving it again never starts the count afresh.

use epochal_protocol::log_tree::{Frontier, RangeProof};
use epochal_protocol::{
    ClientId, Domain, Entry, Hash, Outcome, PaymentId, Position, Refusal, Transfer, codec,
};

use crate::context::{ExecutionContext, Failure, Verdict, require};
use crate::limits::{PIN_LIFETIME, RETURN_PERIOD};
use crate::notes::{self, Key, Pin, Returnable};
use crate::operations::{accounts, clients};

/// In whose share of the table a note of this client's is. Protocol version 2 has no shares.
fn share_of(context: &ExecutionContext, client: ClientId) -> Option<ClientId> {
    (context.registry.header.version >= 3).then_some(client)
}

pub fn pin(
    context: &mut ExecutionContext,
    client: ClientId,
    position: Position,
    level: u32,
    hash: Hash,
) -> Result<(), Failure> {
    let (member, sender) = (clients::member(context, client)?, share_of(context, client));
    notes::add_for(
        context,
        member,
        sender,
        Key::Pin(position),
        context.time + PIN_LIFETIME,
        Pin { level, hash, sender },
    )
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
    let (peak, peak_hash) = peak.ok_or(Refusal::UnknownPayment)?;
    require(accounts::read(context, paid.to)?.owner == client, Refusal::NotPayee)?;
    let (position, expires) = (entry.position, entry.time + RETURN_PERIOD);
    require(
        entry.epoch >= context.registry.header.first_counted_epoch() && context.time < expires,
        Refusal::TooOld,
    )?;

    let (member, hash) = (clients::member(context, client)?, Domain::ENTRY.hash(encoded));
    let reaches = |pin: Pin| proof.climb(leaf, hash, pin.level) == Some(pin.hash);
    if !reaches(Pin { level: peak.level, hash: peak_hash, sender: None }) {
        let Some(pinned) = notes::get(context, member, Key::Pin(position))? else {
            pin(context, client, position, peak.level, peak_hash)?;
            return Ok(Outcome::Pinned);
        };
        require(reaches(pinned.value), Refusal::NotProved)?;
    }
    let key = Key::Payment(PaymentId { position, index });
    if notes::get::<Returnable>(context, member, key)?.is_none() {
        let sender = share_of(context, client);
        let note = Returnable { payer: paid.from, payee: paid.to, left: paid.amount, sender };
        notes::add_for(context, member, sender, key, expires, note)?;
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
        return accounts::pay_any_amount(context, client, transfer).map(|_| Outcome::Done);
    }
    let member = clients::member(context, client)?;
    let note = notes::get::<Returnable>(context, member, Key::Payment(original))?;
    let mut note = note.ok_or(Refusal::UnknownPayment)?;
    let Returnable { payer, payee, left, .. } = note.value;
    require((transfer.from, transfer.to) == (payee, payer), Refusal::UnknownPayment)?;
    // Another client of the bank must not learn that it has guessed the payment's accounts.
    let refusal =
        if context.registry.header.version >= 3 { Refusal::UnknownPayment } else { Refusal::NotPayee };
    require(accounts::read(context, payee)?.owner == client, refusal)?;
    note.value.left = left.checked_sub(transfer.amount).ok_or(Refusal::ReturnTooLarge)?;
    accounts::pay_any_amount(context, client, transfer)?;
    note.save(context)?;
    Ok(Outcome::Done)
}
