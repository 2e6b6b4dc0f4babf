//! What a request shows of the order that it carries.

use borsh::BorshSerialize;
use epochal_protocol::{HoldId, Operation, Reference, Request, Transfer, codec};

use crate::counter::Era;
use crate::order::Kind;
use crate::store::keys::{Key, Table};
use crate::tag;

/// What a stray is looked up by.
#[derive(Clone, Copy, PartialEq, BorshSerialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Trace {
    /// The reference of a request from before release 486dc0ef, which may follow from its idempotency key.
    Reference(Reference) = 0,
    /// Any order or void from that time. Only the import reads these. Format 2 kept the orders under 1 and 2.
    Keyless = 3,
    /// The [prefix](tag::Tag::prefix) of a tag.
    Tag([u8; 4]) = 4,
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

/// Whether a gateway could have signed an operation for an order.
pub fn is_order(operation: &Operation) -> bool {
    transfer_of(operation).is_some() || answer_of(operation).is_some()
}

/// An operation's reference, unless it is a return, which has that of the payment that it returns.
pub fn own_reference(operation: &Operation) -> Option<Reference> {
    transfer_of(operation).filter(|(kind, _)| *kind != Kind::Return).map(|(_, transfer)| transfer.reference)
}

impl Trace {
    /// Those under which a stray is kept.
    pub fn all_of(request: &Request, era: Era) -> Vec<Self> {
        let mut traces = Vec::from_iter(tag::prefix_of(request).map(Self::Tag));
        if era == Era::Keyless && request.tag().is_none() {
            let operation = request.operation();
            if is_order(&operation) || operation == Operation::Void {
                traces.push(Self::Keyless);
            }
            traces.extend(own_reference(&operation).map(Self::Reference));
        }
        traces
    }

    /// Where the count of the strays with this trace is stored.
    pub fn key(self) -> Key {
        Table::Strays.key(&[&codec::encode(&self)])
    }
}
