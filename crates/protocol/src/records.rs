//! Proofs of consecutive records of the ledger's own half of the state.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::state_tree::{DEPTH, FIRST_ACCOUNT, RECORDS_PER_LEAF, Record};
use crate::{CommitProof, Domain, Hash, Invalid};

/// From 1 to [`Self::MAX`] consecutive addresses, all below the accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecordRange {
    from: u64,
    count: u32,
}

impl RecordRange {
    /// The most records in one.
    pub const MAX: u32 = 1024;

    /// The first leaf of the state. It has the network's rules, and any client may read it.
    pub const FIRST_LEAF: Self = Self { from: 0, count: RECORDS_PER_LEAF as u32 };

    /// It is `None` unless the addresses are such a range.
    pub fn new(from: u64, count: u32) -> Option<Self> {
        ((1..=Self::MAX).contains(&count) && from <= FIRST_ACCOUNT - u64::from(count))
            .then_some(Self { from, count })
    }

    /// The addresses of the whole leaves that hold it.
    pub fn in_whole_leaves(self) -> Range<u64> {
        self.from - self.from % RECORDS_PER_LEAF
            ..(self.from + u64::from(self.count)).next_multiple_of(RECORDS_PER_LEAF)
    }
}

/// The leaves that hold a [`RecordRange`], and the proof that they are final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Records {
    /// Every record of those leaves.
    pub records: Vec<Record>,
    /// The siblings on the way up from the first leaf.
    pub first_path: Vec<Hash>,
    /// The same from the last leaf.
    pub last_path: Vec<Hash>,
    /// The proof that the ledger head with their root is final.
    pub commit_proof: CommitProof,
}

impl Records {
    /// Verifies the proof against a state root, and returns just the records of the range.
    pub fn verify(&self, range: RecordRange, root: &Hash) -> Result<&[Record], Invalid> {
        let whole = range.in_whole_leaves();
        if self.records.len() as u64 != whole.end - whole.start
            || [self.first_path.len(), self.last_path.len()] != [DEPTH; 2]
        {
            return Err(Invalid::Proof);
        }
        let leaves = self.records.chunks(RECORDS_PER_LEAF as usize);
        let mut level = Vec::from_iter(leaves.map(|leaf| Domain::STATE_LEAF.hash(leaf.as_flattened())));
        let mut first = whole.start / RECORDS_PER_LEAF;
        for (&before, &after) in self.first_path.iter().zip(&self.last_path) {
            if first % 2 == 1 {
                level.insert(0, before);
            }
            if level.len() % 2 == 1 {
                level.push(after);
            }
            level = level.chunks(2).map(|pair| Domain::STATE_NODE.join(&pair[0], &pair[1])).collect();
            first /= 2;
        }
        if level != [*root] {
            return Err(Invalid::Proof);
        }
        Ok(&self.records[(range.from - whole.start) as usize..][..range.count as usize])
    }
}
