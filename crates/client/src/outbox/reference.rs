//! The digest of an idempotency key.

use ed25519_dalek::{Digest, Sha512};
use epochal_protocol::Reference;

/// A reference that follows from an idempotency key, so that a rerun builds the same operation.
pub fn reference_of(idempotency_key: &str) -> Reference {
    Reference(*Sha512::digest(idempotency_key).first_chunk().expect("a digest has 64 bytes"))
}
