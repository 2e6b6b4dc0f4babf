//! What a request shows of the order that it carries.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{AccountId, HoldId, Operation, Reference, Request, Transfer, codec};

use crate::order::Kind;
use crate::store::keys::{Key, Table};
use crate::tag;

/// What a stray is looked up by. All but `Tag` serve only for what a gateway signed before there were tags.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Trace {
    /// A reference, which may follow from an idempotency key.
    Reference(Reference),
    /// An answer to a hold.
    Answer(Kind, HoldId),
    /// The payer, the amount and the reference, which two orders may share. The payee is left out, since a BIC's account can change.
    Terms(Kind, AccountId, u64, Reference),
    /// A void, which may have called an order off.
    Void,
    /// The [prefix](tag::Tag::prefix) of a tag.
    Tag([u8; 4]),
}

/// The kind of order that an operation carries, and its transfer, unless it has none or answers a hold.
pub fn transfer_of(operation: &Operation) -> Option<(Kind, Transfer)> {
    match *operation.bare() {
        Operation::Transfers { ref transfers, .. } if transfers.len() == 1 => Some((Kind::Pay, transfers[0])),
        Operation::Hold { transfer, .. } => Some((Kind::Hold, transfer)),
        Operation::Return { transfer, .. } => Some((Kind::Return, transfer)),
        Operation::Message { from, to, reference } => {
            Some((Kind::Message, Transfer { from, to, amount: 0, reference }))
        }
        _ => None,
    }
}

/// The kind of answer that an operation gives, and to which hold.
pub fn answer_of(operation: &Operation) -> Option<(Kind, HoldId)> {
    match *operation.bare() {
        Operation::Accept { hold, .. } => Some((Kind::Accept, hold)),
        Operation::Reject { hold } => Some((Kind::Reject, hold)),
        _ => None,
    }
}

impl Trace {
    /// What every request for the same order has in common with this one.
    pub fn likeness(operation: &Operation) -> Option<Self> {
        let terms =
            transfer_of(operation).map(|(kind, it)| Self::Terms(kind, it.from, it.amount, it.reference));
        terms.or(answer_of(operation).map(|(kind, hold)| Self::Answer(kind, hold)))
    }

    /// Those under which a stray is kept.
    pub fn all_of(request: &Request, may_be_untagged: bool) -> Vec<Self> {
        let mut traces = Vec::from_iter(tag::prefix_of(request).map(Self::Tag));
        if may_be_untagged {
            let operation = request.operation();
            traces.extend(Self::likeness(&operation));
            match transfer_of(&operation) {
                // A return has the reference of the payment that it returns.
                Some((kind, it)) if kind != Kind::Return => traces.push(Self::Reference(it.reference)),
                _ if operation == Operation::Void => traces.push(Self::Void),
                _ => {}
            }
        }
        traces
    }

    /// Where the count of the strays with this trace is stored.
    pub fn key(self) -> Key {
        Table::Strays.key(&[&codec::encode(&self)])
    }
}
