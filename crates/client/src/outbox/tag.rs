//! What the log shows of an idempotency key.

use ed25519_dalek::{Digest, Sha512};
use epochal_protocol::{HoldId, Operation, Reference, Request, Time, codec};

use crate::signer::{NO_DEADLINE, NO_KEY};

/// A reference that follows from an idempotency key, so that a rerun builds the same operation.
pub fn reference_of(idempotency_key: &str) -> Reference {
    Reference(*Sha512::digest(idempotency_key).first_chunk().expect("a digest has 64 bytes"))
}

/// The deadline with which to sign an operation that has no idempotency key.
///
/// Outboxes would take an answer to a hold or a payment for an earlier release's keyed one, so it shows that it has no key.
pub fn deadline_without_key(operation: &Operation, until: Option<Time>) -> Option<Time> {
    until.or(is_answer(operation).then_some(NO_KEY))
}

/// Whether another order is unlikely to ask for the very same: it has the key's reference, or answers one hold or payment.
pub fn is_peculiar(idempotency_key: &str, operation: &Operation) -> bool {
    let reference = reference_of(idempotency_key).0;
    is_answer(operation) || codec::encode(operation).windows(reference.len()).any(|it| it == reference)
}

/// A payroll ends by rejecting a hold that cannot exist, which answers nothing.
pub fn is_answer(operation: &Operation) -> bool {
    use Operation::{Accept, Reject, Return};
    let bare = operation.bare();
    matches!(bare, Accept { .. } | Reject { .. } | Return { .. })
        && *bare != Reject { hold: HoldId(u64::MAX) }
}

/// A short hash of a key or of a payment, by which the log is searched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag(pub [u8; 8]);

impl Tag {
    pub fn of_key(idempotency_key: &str) -> Self {
        Self::of(idempotency_key.as_bytes())
    }

    /// Only an operation that moves money has one.
    pub fn of_payment(operation: &Operation) -> Option<Self> {
        use Operation::{Hold, Issue, Queue, Redeem, Transfers};
        let bare = operation.bare();
        let pays =
            matches!(bare, Transfers { .. } | Hold { .. } | Queue { .. } | Issue { .. } | Redeem { .. });
        (pays || is_answer(bare)).then(|| Self::of(&codec::encode(bare)))
    }

    fn of(bytes: &[u8]) -> Self {
        Self(*Sha512::digest(bytes).first_chunk().expect("a digest has 64 bytes"))
    }
}

/// What of a request may point to its key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Nonce,
    /// Earlier releases left no other trace of a key. It proves nothing, since two payments may be alike.
    Payment,
}

impl Place {
    pub const ALL: [Self; 2] = [Self::Nonce, Self::Payment];

    pub fn tag_of(self, request: &Request) -> Option<Tag> {
        let shows_its_key =
            request.tag().is_some() || matches!(request.deadline(), Some(NO_DEADLINE | NO_KEY));
        match self {
            // Only the ledger knows whether such a void has used its key.
            Self::Nonce if request.tag().is_some() && request.operation() == Operation::Void => None,
            Self::Nonce => request.nonce().map(Tag),
            Self::Payment if shows_its_key => None,
            Self::Payment => Tag::of_payment(&request.operation()),
        }
    }
}
