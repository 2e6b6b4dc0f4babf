//! Payments that wait in a queue, and settle together.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Domain, Hash, Position, Transfer};

/// A queued payment, as a settlement names it. The transfer is repeated, so that one receipt proves what was paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct QueuedPayment {
    /// The position at which it was queued.
    pub position: Position,
    /// What it pays.
    pub transfer: Transfer,
}

/// Names the legs of a deal, in whatever order they are given.
pub fn set_digest(legs: impl IntoIterator<Item = Transfer>) -> Hash {
    let mut legs = Vec::from_iter(legs);
    legs.sort_unstable_by_key(|leg| (leg.from, leg.to, leg.amount, leg.reference));
    Domain::NET_SET.digest(&legs)
}

/// Names the deal that a queued payment makes with these other legs, if there are any.
///
/// A request gives the legs and not their digest, so that no payment can name a deal of which it is no part.
pub fn deal_of(leg: Transfer, others: &[Transfer]) -> Option<Hash> {
    (!others.is_empty()).then(|| set_digest(others.iter().copied().chain([leg])))
}
