//! What the log shows of an idempotency key.

use ed25519_dalek::{Digest, Sha512};
use epochal_protocol::{Operation, Reference, Request};

/// A reference that follows from an idempotency key, so that a rerun builds the same operation.
pub fn reference_of(idempotency_key: &str) -> Reference {
    Reference(*Sha512::digest(idempotency_key).first_chunk().expect("a digest has 64 bytes"))
}

/// A short hash of a key. A request carries it as its nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag(pub [u8; 8]);

impl Tag {
    pub fn of_key(idempotency_key: &str) -> Self {
        Self::of_reference(reference_of(idempotency_key))
    }

    /// Only a payment's own reference counts. That of a return or a message may be another payment's.
    fn of_operation(operation: &Operation) -> Option<Self> {
        Some(Self::of_reference(match operation.bare() {
            Operation::Transfers { transfers, .. } => transfers.first()?.reference,
            Operation::Hold { transfer, .. } | Operation::Queue { transfer, .. } => transfer.reference,
            Operation::Issue { reference, .. } | Operation::Redeem { reference, .. } => *reference,
            _ => return None,
        }))
    }

    fn of_reference(reference: Reference) -> Self {
        Self(*reference.0.first_chunk().expect("a reference has 16 bytes"))
    }
}

/// Where a request may show a tag.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Nonce,
    /// Earlier releases left no other trace of a key. It proves nothing, since any payment may have any reference.
    Reference,
}

impl Place {
    pub const ALL: [Self; 2] = [Self::Nonce, Self::Reference];

    pub fn tag_of(self, request: &Request) -> Option<Tag> {
        let nonce = request.nonce().map(Tag);
        match self {
            Self::Nonce => nonce,
            Self::Reference => Tag::of_operation(&request.operation()).filter(|tag| Some(*tag) != nonce),
        }
    }
}
