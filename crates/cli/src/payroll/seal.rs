//! The log's record of which rows a payroll of several parts has.
//!
//! A part's key guards only that part. An edit can move a row from one part to another, and two hosts could then pay it once
//! under each key. So the rows' digest takes one more key, before any part but the first is signed.

use epochal_protocol::{HoldId, Operation, Transfer, codec};

use crate::sending::nth_reference;

/// The key, and an operation that differs with the rows.
pub fn of(key: &str, transfers: &[Transfer]) -> (String, Operation) {
    let digest = blake3::hash(&codec::encode(&(key, transfers)));
    let bits = u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("a digest has 32 bytes"));
    (
        nth_reference(&format!("{key}\0rows"), 0).to_string(),
        Operation::Reject { hold: HoldId(bits | 1 << 63) },
    )
}
