//! A page's part of the Merkle tree.

use bytemuck::{Pod, Zeroable};

use super::hashing::{Node, hash_leaves};
use super::page::{LEAVES_PER_PAGE, LEVELS_IN_PAGE, Page};
use super::subtrees::{self, Changed};

pub(super) const CACHE_LINE: usize = 64;

/// A page that has been read and hashed.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Frame {
    pub bytes: Page,
    pub nodes: PageNodes,
}

/// Every hash below a page's own, so that a write rehashes one leaf and one path.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct PageNodes([Node; 2 * LEAVES_PER_PAGE - 2]);

impl Frame {
    /// A frame for each page, and each page's hash.
    pub fn of_each(pages: &[Page]) -> (Vec<Self>, Vec<Node>) {
        let mut frames = bytemuck::zeroed_vec::<Self>(pages.len());
        let leaves = hash_leaves(pages.iter().flat_map(|page| page.as_chunks().0));
        for ((frame, page), leaves) in frames.iter_mut().zip(pages).zip(leaves.chunks(LEAVES_PER_PAGE)) {
            frame.bytes = *page;
            frame.nodes.0[subtrees::place(LEVELS_IN_PAGE, 0)..].copy_from_slice(leaves);
        }
        let mut nodes = Vec::from_iter(frames.iter_mut().map(|frame| &mut frame.nodes));
        let hashes = subtrees::complete(&mut nodes, LEVELS_IN_PAGE);
        (frames, hashes)
    }
}

impl PageNodes {
    /// Stores the hashes of leaves that `changed` holds, and leaves in it the new hashes of their pages.
    pub fn climb(pages: &mut [&mut Self], changed: &mut Changed) {
        (1..=LEVELS_IN_PAGE).rev().for_each(|depth| changed.climb(pages, depth, |_, _| ()));
    }

    pub fn leaf_hashes(&self) -> &[Node] {
        &self.0[subtrees::place(LEVELS_IN_PAGE, 0)..]
    }

    /// Starts to bring in all that climbing from one leaf will read.
    pub fn prefetch_path(&self, leaf: usize) {
        subtrees::prefetch_path(&self.0, LEVELS_IN_PAGE, leaf as u64);
    }
}

impl AsRef<[Node]> for PageNodes {
    fn as_ref(&self) -> &[Node] {
        &self.0
    }
}

impl AsMut<[Node]> for PageNodes {
    fn as_mut(&mut self) -> &mut [Node] {
        &mut self.0
    }
}
