//! Every hash that the state keeps. They are apart from the records, behind a lock, so that one thread can hash a block
//! while another writes the next.
//!
//! The hashes may therefore lack the newest blocks. Nothing that the state asks of them can tell: a committed hash is older than
//! any such block, and those blocks' pages stay cached, so no page that is loaded has been changed by one.

use std::sync::{Arc, Mutex, MutexGuard};

use super::arena::Arena;
use super::cache::Slot;
use super::frame::PageNodes;
use super::hashing::Node;
use super::layer::{Replaced, by_leaf};
use super::page::{LEAVES_PER_PAGE, leaf_in_page};
use super::subtrees::Changed;
use super::tree::Tree;
use crate::parallel;

/// How many changed leaves one thread takes at a time. Their paths stay in the processor's caches between levels.
const PART: usize = 256;

pub(super) struct Merkle {
    /// From the pages' hashes upward.
    pub tree: Tree,
    /// The nodes inside the page in each of the cache's slots.
    pub inside: Arena<PageNodes>,
    /// How many of the state's commits the tree has been told of.
    commits: u64,
}

/// A way to the hashes, for the state or for a block that it has ended.
#[derive(Clone)]
pub(super) struct SharedMerkle {
    merkle: Arc<Mutex<Merkle>>,
    commits: u64,
}

/// How large the tree is.
#[derive(Clone, Copy)]
pub(crate) struct TreeSize {
    /// See [`Tree::pages`].
    pub(super) pages: u64,
    /// See [`Tree::allocated_pages`].
    pub(super) allocated_pages: u64,
}

impl SharedMerkle {
    pub fn new(tree: Tree) -> Self {
        let merkle = Merkle { tree, inside: Arena::default(), commits: 0 };
        Self { merkle: Arc::new(Mutex::new(merkle)), commits: 0 }
    }

    /// Makes the oldest speculative update final. The tree hears of it at the next lock, so a commit waits for no hashing.
    pub fn commit(&mut self) {
        self.commits += 1;
    }

    pub fn lock(&self) -> MutexGuard<'_, Merkle> {
        let mut merkle = self.merkle.lock().expect("no thread has panicked while hashing");
        while merkle.commits < self.commits {
            merkle.tree.commit();
            merkle.commits += 1;
        }
        merkle
    }
}

impl Merkle {
    pub fn size(&self) -> TreeSize {
        TreeSize { pages: self.tree.pages(), allocated_pages: self.tree.allocated_pages() }
    }

    /// Stores the new hashes of the leaves that were written in some cached pages, and returns those pages' new hashes.
    pub fn rehash_pages(&mut self, pages: &[(Slot, &[Replaced])], mut leaves: &[Node]) -> Vec<Node> {
        let nodes = self.inside.borrow_each(pages.iter().map(|(slot, _)| slot.place()));
        let pages = nodes.into_iter().zip(pages).map(|(nodes, &(_, writes))| {
            (nodes, writes, leaves.split_off(..by_leaf(writes).count()).expect("each leaf has a hash"))
        });
        parallel::map(parallel::parts(pages, PART, |(.., leaves)| leaves.len()), rehash_part).concat()
    }
}

fn rehash_part(part: Vec<(&mut PageNodes, &[Replaced], &[Node])>) -> Vec<Node> {
    let count = part.iter().map(|(.., leaves)| leaves.len()).sum();
    let mut changed = Changed { indexes: Vec::with_capacity(count), nodes: Vec::with_capacity(count) };
    let mut pages = Vec::with_capacity(part.len());
    for (nth, (nodes, writes, leaves)) in part.into_iter().enumerate() {
        for leaf in by_leaf(writes).map(|writes| leaf_in_page(writes[0].address)) {
            nodes.prefetch_path(leaf);
            changed.indexes.push((nth * LEAVES_PER_PAGE + leaf) as u64);
        }
        changed.nodes.extend_from_slice(leaves);
        pages.push(nodes);
    }
    PageNodes::climb(&mut pages, &mut changed);
    changed.nodes
}
