//! A *fence*: one request that voids every unused sequence below its own, for a signer that may have forgotten what it signed.
//!
//! A voided sequence has no entry, so the fence's entry stands for it. A fence's sequence is a multiple of [`FENCE_STEP`], and
//! less than two steps above its sender's floor. A node therefore has only two places to look for it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::FENCE_STEP;
use crate::{RequestId, Sequence};

/// What a fence found. It voided every sequence from `floor` up to its own, except those that were `used`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Fenced {
    /// The lowest sequence that was unused.
    pub floor: Sequence,
    /// The words of a bitmap that are not 0, in order. Bit `b` of `(i, word)` stands for the sequence `floor + 64 i + b`.
    pub used: Vec<(u32, u64)>,
}

impl Fenced {
    /// The highest sequence that a fence may have over this floor. It is at least a step above it.
    pub fn highest_over(floor: Sequence) -> Sequence {
        Sequence(floor.0.next_multiple_of(FENCE_STEP) + FENCE_STEP)
    }

    /// The ids of the fences that could have voided this one.
    pub fn candidates(id: RequestId) -> impl Iterator<Item = RequestId> {
        let below = id.sequence.0 - id.sequence.0 % FENCE_STEP;
        [1, 2].into_iter().filter_map(move |steps| {
            Some(RequestId { sequence: Sequence(below.checked_add(steps * FENCE_STEP)?), ..id })
        })
    }

    pub(crate) fn was_unused(&self, sequence: Sequence) -> bool {
        let Some(above) = sequence.0.checked_sub(self.floor.0) else { return false };
        match self.used.binary_search_by_key(&(above / 64), |&(index, _)| index.into()) {
            Ok(nth) => self.used[nth].1 >> (above % 64) & 1 == 0,
            Err(_) => true,
        }
    }
}
