//! The append-only Merkle tree over every entry since genesis. It has the shape of Certificate Transparency's
//! (RFC 6962, section 2.1).
//!
//! Its leaves fill perfect subtrees from the left, one for each bit of the length: the *peaks*. The root
//! joins the peaks from right to left. One kind of proof serves for one entry and for a million: the
//! largest perfect subtrees to the left of a range of leaves, and those to its right.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::meter::{self, Usage};
use crate::{Domain, Hash, Invalid, recent_joins};

/// The perfect subtree over leaves `index << level .. (index + 1) << level`. The entry at position
/// `p` is leaf `p - 1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Subtree {
    /// Its height. A leaf is at level 0.
    pub level: u32,
    /// Its place among the subtrees of that level, from the left.
    pub index: u64,
}

/// The fewest perfect subtrees that cover `leaves` exactly, from left to right.
pub fn cover(leaves: Range<u64>) -> impl Iterator<Item = Subtree> {
    let Range { mut start, end } = leaves;
    std::iter::from_fn(move || {
        let level = start.trailing_zeros().min(end.checked_sub(start)?.checked_ilog2()?);
        let subtree = Subtree { level, index: start >> level };
        start += 1 << level;
        Some(subtree)
    })
}

/// The peaks of a tree: all that is needed to go on appending.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Frontier {
    len: u64,
    peaks: Vec<Hash>,
}

impl Frontier {
    /// The frontier of a tree of `len` leaves, or `None` unless there is one peak for each set bit of `len`.
    pub fn new(len: u64, peaks: Vec<Hash>) -> Option<Self> {
        (peaks.len() == len.count_ones() as usize).then_some(Self { len, peaks })
    }

    /// Whether this is the frontier of the tree with that length and root. Check this before using a frontier
    /// that came from a peer or a disk.
    pub fn matches(&self, len: u64, root: &Hash) -> bool {
        self.len == len && self.peaks.len() == len.count_ones() as usize && self.root() == *root
    }

    /// How many leaves the tree has.
    pub fn leaves(&self) -> u64 {
        self.len
    }

    /// The peaks with their hashes, from left to right.
    pub fn peaks(&self) -> impl Iterator<Item = (Subtree, Hash)> {
        cover(0..self.len).zip(self.peaks.iter().copied())
    }

    /// The root hash, which is all zeros for the empty tree.
    pub fn root(&self) -> Hash {
        self.root_by(Domain::join)
    }

    fn root_by(&self, join: impl Fn(&Domain, &Hash, &Hash) -> Hash) -> Hash {
        let peaks = self.peaks.iter().rev().copied();
        peaks.reduce(|right, left| join(&Domain::LOG_NODE, &left, &right)).unwrap_or(Hash::ZERO)
    }

    /// Appends a leaf, and tells `completed` of it and of each subtree that it completes, upward.
    pub fn push(&mut self, leaf: Hash, completed: impl FnMut(Subtree, Hash)) {
        self.graft(Subtree { level: 0, index: self.len }, leaf, Domain::join, completed);
    }

    /// Appends a perfect subtree, which must begin where the tree ends.
    pub(crate) fn graft(
        &mut self,
        mut subtree: Subtree,
        mut hash: Hash,
        join: impl Fn(&Domain, &Hash, &Hash) -> Hash,
        mut completed: impl FnMut(Subtree, Hash),
    ) {
        self.len += 1 << subtree.level;
        completed(subtree, hash);
        while subtree.index % 2 == 1 {
            hash = join(&Domain::LOG_NODE, &self.peaks.pop().expect("a peak for each bit"), &hash);
            subtree = Subtree { level: subtree.level + 1, index: subtree.index / 2 };
            completed(subtree, hash);
        }
        self.peaks.push(hash);
    }
}

/// Shows that a range of leaves is in a tree.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct RangeProof {
    /// The hashes of the subtrees that [`cover`] the leaves before the range.
    pub before: Vec<Hash>,
    /// The hashes of the subtrees that cover the leaves after it.
    pub after: Vec<Hash>,
}

impl RangeProof {
    /// Builds the proof for `leaves` in the tree of `len` leaves. `hash_of` looks up the hash of a subtree.
    pub fn build<E>(
        leaves: Range<u64>,
        len: u64,
        mut hash_of: impl FnMut(Subtree) -> Result<Hash, E>,
    ) -> Result<Self, E> {
        meter::note(Usage::Prove(1));
        Ok(Self {
            before: cover(0..leaves.start).map(&mut hash_of).collect::<Result<_, _>>()?,
            after: cover(leaves.end..len).map(&mut hash_of).collect::<Result<_, _>>()?,
        })
    }

    /// For the proof of the one leaf at `index`: the hash of the perfect subtree of `level` above that leaf. It is true
    /// only if the proof's tree had the whole of that subtree.
    pub fn climb(&self, index: u64, leaf: Hash, level: u32) -> Option<Hash> {
        let (mut left, mut right) = (self.before.iter().rev(), self.after.iter());
        (0..level).try_fold(leaf, |node, level| match index >> level & 1 {
            0 => Some(Domain::LOG_NODE.join(&node, right.next()?)),
            _ => Some(Domain::LOG_NODE.join(left.next()?, &node)),
        })
    }

    /// Checks that `leaves` stand from leaf `first` on, in the tree of that length and root.
    pub fn verify(
        &self,
        first: u64,
        leaves: impl ExactSizeIterator<Item = Hash>,
        len: u64,
        root: &Hash,
    ) -> Result<(), Invalid> {
        let end = first.checked_add(leaves.len() as u64).filter(|&end| end <= len).ok_or(Invalid::Proof)?;
        let mut tree = Frontier::new(first, self.before.clone()).ok_or(Invalid::Proof)?;
        if cover(end..len).count() != self.after.len() {
            return Err(Invalid::Proof);
        }
        let leaves = (first..end).map(|index| Subtree { level: 0, index }).zip(leaves);
        for (subtree, hash) in leaves.chain(cover(end..len).zip(self.after.iter().copied())) {
            tree.graft(subtree, hash, recent_joins::join, |_, _| ());
        }
        if tree.root_by(recent_joins::join) == *root { Ok(()) } else { Err(Invalid::Proof) }
    }
}

/// The nodes that appending some leaves added to the tree. With the earlier frontier, they are enough to
/// prove any of those leaves without reading the disk.
#[derive(Clone, Debug)]
pub struct NewNodes {
    before: Frontier,
    after: Frontier,
    /// For each level, the subtrees completed there, which are consecutive.
    levels: Vec<Vec<Hash>>,
}

impl NewNodes {
    /// Starts to append to the tree with this frontier.
    pub fn new(before: Frontier) -> Self {
        Self { after: before.clone(), before, levels: Vec::new() }
    }

    /// Appends all the `leaves` to the tree with this frontier, a level at a time, so that the hashes of each level can
    /// be computed together. `join_pairs` gives the parent of each pair of neighbours, and ignores an odd last node.
    pub fn by_levels(
        before: Frontier,
        leaves: Vec<[u8; 32]>,
        join_pairs: impl Fn(&[[u8; 32]]) -> Vec<[u8; 32]>,
    ) -> Self {
        let mut after = Frontier { len: before.len + leaves.len() as u64, peaks: before.peaks.clone() };
        let (mut nodes, mut levels, mut new_peaks) = (leaves, Vec::new(), Vec::new());
        while !nodes.is_empty() {
            let has_old_peak = before.len >> levels.len() & 1 == 1;
            levels.push(nodes.iter().copied().map(Hash).collect());
            if has_old_peak {
                nodes.insert(0, after.peaks.pop().expect("a peak for each bit").0);
            }
            if nodes.len() % 2 == 1 {
                new_peaks.extend(nodes.last().copied().map(Hash));
            }
            nodes = join_pairs(&nodes);
        }
        after.peaks.extend(new_peaks.into_iter().rev());
        Self { before, after, levels }
    }

    /// Appends a leaf.
    pub fn push(&mut self, leaf: Hash) {
        self.after.push(leaf, |subtree, hash| match self.levels.get_mut(subtree.level as usize) {
            Some(level) => level.push(hash),
            None => self.levels.push(vec![hash]),
        });
    }

    /// The frontier before the new leaves.
    pub fn before(&self) -> &Frontier {
        &self.before
    }

    /// The frontier after them.
    pub fn after(&self) -> &Frontier {
        &self.after
    }

    /// The hash of a subtree that the new leaves completed, or of a peak of the earlier frontier.
    pub fn get(&self, subtree: Subtree) -> Option<Hash> {
        match subtree.index.checked_sub(self.before.len >> subtree.level) {
            Some(nth) => self.levels.get(subtree.level as usize)?.get(nth as usize).copied(),
            None => self.before.peaks().find(|(peak, _)| *peak == subtree).map(|(_, hash)| hash),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn leaf(n: u64) -> Hash {
        Domain::ENTRY.digest(&n)
    }

    /// The tree as RFC 6962 defines it.
    fn plain_root(leaves: Range<u64>) -> Hash {
        match leaves.end - leaves.start {
            1 => leaf(leaves.start),
            len => {
                let split = leaves.start + len.next_power_of_two() / 2;
                Domain::LOG_NODE.join(&plain_root(leaves.start..split), &plain_root(split..leaves.end))
            }
        }
    }

    proptest! {
        #[test]
        fn appending_by_levels_gives_the_same_nodes_as_one_leaf_at_a_time(old in 0..140u64, count in 0..140u64) {
            let mut frontier = Frontier::default();
            (0..old).for_each(|n| frontier.push(leaf(n), |_, _| ()));
            let mut singly = NewNodes::new(frontier.clone());
            (old..old + count).for_each(|n| singly.push(leaf(n)));

            let join = |[left, right]: &[[u8; 32]; 2]| Domain::LOG_NODE.join(&Hash(*left), &Hash(*right)).0;
            let leaves = (old..old + count).map(|n| leaf(n).0).collect();
            let by_levels = NewNodes::by_levels(frontier, leaves, |nodes| nodes.as_chunks().0.iter().map(join).collect());
            prop_assert_eq!((by_levels.after, by_levels.levels), (singly.after, singly.levels));
        }

        #[test]
        fn a_leafs_proof_reaches_its_peak_in_every_tree_that_is_no_longer(index in 0..200u64, later in 0..200u64, more in 0..200u64) {
            let len = index + 1 + later;
            let proof = RangeProof::build(index..index + 1, len + more, |it| Ok::<_, ()>(plain_root(it.index << it.level..(it.index + 1) << it.level))).unwrap();
            let Subtree { level, index: nth } = cover(0..len).find(|peak| index >> peak.level == peak.index).unwrap();
            prop_assert_eq!(proof.climb(index, leaf(index), level), Some(plain_root(nth << level..(nth + 1) << level)));
        }

        #[test]
        fn a_proof_holds_for_its_own_range_and_no_other(old in 0..70u64, skip in 0..40u64, count in 1..40u64, more in 0..70u64) {
            let (first, len) = (old + skip, old + skip + count + more);
            let mut frontier = Frontier::default();
            (0..old).for_each(|n| frontier.push(leaf(n), |_, _| ()));
            let mut new_nodes = NewNodes::new(frontier);
            (old..len).for_each(|n| new_nodes.push(leaf(n)));
            let root = new_nodes.after().root();
            prop_assert_eq!(root, plain_root(0..len));

            let proof = RangeProof::build(first..first + count, len, |subtree| new_nodes.get(subtree).ok_or(())).unwrap();
            let leaves = |from: u64| (0..count as usize).map(move |n| leaf(from + n as u64));
            prop_assert!(proof.verify(first, leaves(first), len, &root).is_ok());
            prop_assert!(proof.verify(first + 1, leaves(first), len, &root).is_err());
            prop_assert!(proof.verify(first, leaves(first + 1), len, &root).is_err());
        }
    }
}
