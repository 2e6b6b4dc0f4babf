//! An order as the store keeps it.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_client::VerifiedReceipt;
use epochal_protocol::{AccountId, Currency, HoldId, Outcome, Reference, Refusal, Request, Transfer, codec};

use crate::order::{Kind, Logged, State};
use crate::store::keys::{Key, Table};

/// An order as it is stored.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Signed {
    pub terms: Terms,
    pub request: Request,
    pub state: State,
}

/// What an order's status says of it, whichever request carries it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// The hash of the order as its caller gave it, since a BIC's account can change and no two seals are alike.
    pub fingerprint: [u8; 32],
    pub kind: Kind,
    pub transfer: Transfer,
    pub currency: Currency,
    /// How to recognise it in the log, unless it may be signed whatever is there.
    pub trace: Option<Trace>,
    /// Whether its caller has said that it repeats nothing.
    pub is_new: bool,
}

/// What an order leaves in the log, by which a repetition of it can be recognised.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Trace {
    /// A reference that follows from the idempotency key.
    Key(Reference),
    /// An answer to a hold.
    Answer(Kind, HoldId),
    /// The payer, the amount and the reference, which two orders may share. The payee is left out, since a BIC's account can change.
    Terms(Kind, AccountId, u64, Reference),
}

impl Trace {
    pub fn of_terms(kind: Kind, transfer: Transfer) -> Self {
        Self::Terms(kind, transfer.from, transfer.amount, transfer.reference)
    }

    /// Where a stray with this trace is stored.
    pub fn key(self) -> Key {
        Table::Strays.key(&[&codec::encode(&self)])
    }
}

pub fn logged(receipt: &VerifiedReceipt) -> Logged {
    let hold = match receipt.outcome() {
        Outcome::Held { hold, expires } => Some((*hold, *expires)),
        Outcome::Resolved(hold) => Some((hold.id, hold.expires)),
        _ => None,
    };
    Logged { position: receipt.entry.position, time: receipt.entry.time, hold }
}

pub fn state_of(receipt: &VerifiedReceipt) -> State {
    match receipt.is_done() {
        true => State::Done(logged(receipt)),
        // Only a payment's proof that the log has outgrown is neither done nor refused.
        false => State::Refused(logged(receipt), receipt.refusal_of(0).unwrap_or(Refusal::NotProved)),
    }
}
