//! A page in memory, together with its part of the Merkle tree.

use bytemuck::{Pod, Zeroable};
use epochal_protocol::Domain;
use epochal_protocol::state_tree::{LEAF_BYTES, Record};
use prefetch_index::prefetch_index;

use super::hashing::{Leaf, Node, hash_leaves};
use super::page::{LEAVES_PER_PAGE, LEVELS_IN_PAGE, Page, RECORDS_PER_PAGE};
use super::subtrees::{self, Changed};
use crate::simd_hash::{LANES, hash_each_into};

pub(super) const CACHE_LINE: usize = 64;

/// A page with every hash below its own, so that a write rehashes one leaf and one path.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Frame {
    pub bytes: Page,
    nodes: [Node; 2 * LEAVES_PER_PAGE - 2],
}

impl Frame {
    /// A frame for each page, and each page's hash.
    pub fn of_each(pages: &[Page]) -> (Vec<Self>, Vec<Node>) {
        let mut frames = bytemuck::zeroed_vec::<Self>(pages.len());
        let leaves = hash_leaves(pages.iter().flat_map(|page| page.as_chunks().0));
        for ((frame, page), leaves) in frames.iter_mut().zip(pages).zip(leaves.chunks(LEAVES_PER_PAGE)) {
            frame.bytes = *page;
            frame.nodes[subtrees::place(LEVELS_IN_PAGE, 0)..].copy_from_slice(leaves);
        }
        let hashes = subtrees::complete(&mut Vec::from_iter(&mut frames), LEVELS_IN_PAGE);
        (frames, hashes)
    }

    /// Rehashes the leaves whose indexes `changed` holds, and leaves in it the new hashes of their pages.
    pub fn rehash(frames: &mut [&mut Self], changed: &mut Changed) {
        let locate =
            |index: u64| (&*frames[index as usize / LEAVES_PER_PAGE], index as usize % LEAVES_PER_PAGE);
        let leaves = changed.indexes.iter().map(|&index| locate(index));
        // The next leaves arrive from memory while these are hashed.
        let mut ahead = leaves.clone().map(|(frame, leaf)| frame.prefetch_leaf(leaf));
        ahead.by_ref().take(LANES).for_each(drop);
        let leaves = leaves.inspect(|_| _ = ahead.next()).map(|(frame, leaf)| frame.leaf(leaf));
        hash_each_into(Domain::STATE_LEAF, leaves, &mut changed.nodes);
        (1..=LEVELS_IN_PAGE).rev().for_each(|depth| changed.climb(frames, depth, |_, _| ()));
    }

    #[inline]
    pub fn record(&self, address: u64) -> &Record {
        &self.bytes.as_chunks().0[(address % RECORDS_PER_PAGE) as usize]
    }

    #[inline]
    pub fn record_mut(&mut self, address: u64) -> &mut Record {
        &mut self.bytes.as_chunks_mut().0[(address % RECORDS_PER_PAGE) as usize]
    }

    pub fn leaf(&self, leaf: usize) -> &Leaf {
        &self.bytes.as_chunks().0[leaf]
    }

    pub fn leaf_hashes(&self) -> &[Node] {
        &self.nodes[subtrees::place(LEVELS_IN_PAGE, 0)..]
    }

    /// Starts to bring in all that rehashing one leaf will read.
    fn prefetch_leaf(&self, leaf: usize) {
        (0..LEAF_BYTES / CACHE_LINE).for_each(|line| prefetch_index(self.leaf(leaf), line * CACHE_LINE));
        subtrees::prefetch_path(&self.nodes, LEVELS_IN_PAGE, leaf as u64);
    }
}

impl AsRef<[Node]> for Frame {
    fn as_ref(&self) -> &[Node] {
        &self.nodes
    }
}

impl AsMut<[Node]> for Frame {
    fn as_mut(&mut self) -> &mut [Node] {
        &mut self.nodes
    }
}
