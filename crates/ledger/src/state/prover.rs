//! Proofs of records under the committed root. Neighbours' proofs are mostly the same, so each keeps what it can of
//! the one before, and ascending addresses cost the least.

use epochal_protocol::Hash;
use epochal_protocol::state_tree::{DEPTH, LeafProof, RECORDS_PER_LEAF, Record};

use super::frame::PageNodes;
use super::hashing::{Leaf, Node, hash_leaves, join_pairs};
use super::page::{LEVELS_IN_PAGE, PAGE_DEPTH, Page, PageIndex, leaf_in_page};
use super::tree::Tree;

/// A cache of the last proof's nodes. It is valid only until the state is next written.
pub(super) struct Prover {
    /// The page of the last proof. The rest is about that page.
    at: Option<PageIndex>,
    /// What speculative writes have replaced in it, the newest first.
    replaced: Vec<(u64, Record)>,
    /// Its committed nodes, by level from the leaves up.
    inside: [Vec<Node>; LEVELS_IN_PAGE],
    /// The siblings on its way to the root.
    above: [Hash; PAGE_DEPTH],
}

impl Prover {
    pub fn new() -> Self {
        Self { at: None, replaced: Vec::new(), inside: Default::default(), above: [Hash::ZERO; _] }
    }

    /// `content` and `nodes` are the record's page's, and `replaced` is what speculative writes have replaced there. Only the hashes
    /// of other leaves are used, so the nodes need not have those writes yet.
    pub fn prove(
        &mut self,
        address: u64,
        (content, nodes): (&Page, &PageNodes),
        replaced: impl Iterator<Item = (u64, Record)>,
        tree: &Tree,
    ) -> LeafProof {
        let page = PageIndex::of(address);
        if self.at != Some(page) {
            self.replaced.clear();
            self.replaced.extend(replaced);
            self.turn_to(page, content, nodes, tree);
        }
        let (leaf, mut path) = (leaf_in_page(address), Vec::with_capacity(DEPTH));
        path.extend(self.inside.iter().enumerate().map(|(level, nodes)| Hash(nodes[(leaf >> level) ^ 1])));
        path.extend_from_slice(&self.above);
        LeafProof { leaf: Box::new(self.committed_leaf(content, leaf)), path }
    }

    fn turn_to(&mut self, page: PageIndex, content: &Page, nodes: &PageNodes, tree: &Tree) {
        let mut changed: Vec<_> = self.replaced.iter().map(|&(address, _)| leaf_in_page(address)).collect();
        changed.sort_unstable();
        changed.dedup();
        let contents: Vec<_> = changed.iter().map(|&leaf| self.committed_leaf(content, leaf)).collect();
        self.inside[0] = nodes.leaf_hashes().to_vec();
        for (leaf, hash) in changed.into_iter().zip(hash_leaves(&contents)) {
            self.inside[0][leaf] = hash;
        }
        for level in 1..LEVELS_IN_PAGE {
            self.inside[level] = join_pairs(&self.inside[level - 1]);
        }

        // Above the level at which two pages' paths join, their siblings are the same.
        let apart = self.at.replace(page).map_or(PAGE_DEPTH, |last| (last.0 ^ page.0).ilog2() as usize + 1);
        self.above[..apart].iter_mut().zip(tree.path(0, page.0)).for_each(|(old, new)| *old = new);
    }

    fn committed_leaf(&self, content: &Page, leaf: usize) -> Leaf {
        let mut bytes: Leaf = content.as_chunks().0[leaf];
        for &(address, old) in self.replaced.iter().filter(|(address, _)| leaf_in_page(*address) == leaf) {
            bytes.as_chunks_mut().0[(address % RECORDS_PER_LEAF) as usize] = old;
        }
        bytes
    }
}
