//! What the log shows of an idempotency key.

use ed25519_dalek::{Digest, Sha512};
use epochal_protocol::{HoldId, Operation, Reference, Request, codec};

use crate::signer::NO_DEADLINE;

/// A reference that follows from an idempotency key, so that a rerun builds the same operation.
pub fn reference_of(idempotency_key: &str) -> Reference {
    Reference(*Sha512::digest(idempotency_key).first_chunk().expect("a digest has 64 bytes"))
}

/// A short hash of a key or of a payment, by which the log is searched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag(pub [u8; 8]);

impl Tag {
    pub fn of_key(idempotency_key: &str) -> Self {
        Self::of(idempotency_key.as_bytes())
    }

    /// Only an operation that moves money has one. A payroll ends by rejecting a hold that cannot exist.
    pub fn of_payment(operation: &Operation) -> Option<Self> {
        use Operation::{Accept, Hold, Issue, Queue, Redeem, Reject, Transfers};
        let bare = operation.bare();
        let pays =
            matches!(bare, Transfers { .. } | Hold { .. } | Queue { .. } | Issue { .. } | Redeem { .. });
        let answers =
            matches!(bare, Accept { .. } | Reject { .. }) && *bare != Reject { hold: HoldId(u64::MAX) };
        (pays || answers).then(|| Self::of(&codec::encode(bare)))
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
        let shows_its_key = request.tag().is_some() || request.deadline() == Some(NO_DEADLINE);
        match self {
            // Only the ledger knows whether such a void has used its key.
            Self::Nonce if request.tag().is_some() && request.operation() == Operation::Void => None,
            Self::Nonce => request.nonce().map(Tag),
            Self::Payment if shows_its_key => None,
            Self::Payment => Tag::of_payment(&request.operation()),
        }
    }
}
