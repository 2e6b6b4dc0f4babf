//! Proofs of records under the committed root. Neighbours' proofs are mostly the same, so each keeps what it can of
//! the one before, and ascending addresses cost the least.

use epochal_protocol::Hash;
use epochal_protocol::state_tree::{DEPTH, LeafProof, RECORDS_PER_LEAF, Record};

use super::cache::Slot;
use super::hashing::{Leaf, Node, hash_leaves, join_pairs};
use super::page::{Damage, LEVELS_IN_PAGE, PAGE_DEPTH, PageIndex, RECORDS_PER_PAGE};
use super::{State, leaf_in_page};

pub(super) struct Prover<'a> {
    state: &'a mut State,
    /// The page of the last proof. The rest is about that page.
    at: Option<(PageIndex, Slot)>,
    /// What tentative writes have replaced in it, the newest first.
    replaced: Vec<(u64, Record)>,
    /// Its committed nodes, by level from the leaves up.
    inside: [Vec<Node>; LEVELS_IN_PAGE],
    /// The siblings on its way to the root.
    above: [Hash; PAGE_DEPTH],
}

impl<'a> Prover<'a> {
    pub(super) fn new(state: &'a mut State) -> Self {
        Self { state, at: None, replaced: Vec::new(), inside: Default::default(), above: [Hash::ZERO; _] }
    }

    pub fn prove(&mut self, address: u64) -> Result<LeafProof, Damage> {
        let slot = match self.at {
            Some((page, slot)) if page == PageIndex::of(address) => slot,
            _ => self.turn_to(address)?,
        };
        let (leaf, mut path) = (leaf_in_page(address), Vec::with_capacity(DEPTH));
        path.extend(self.inside.iter().enumerate().map(|(level, nodes)| Hash(nodes[(leaf >> level) ^ 1])));
        path.extend_from_slice(&self.above);
        Ok(LeafProof { leaf: Box::new(self.committed_leaf(slot, leaf)), path })
    }

    fn turn_to(&mut self, address: u64) -> Result<Slot, Damage> {
        // Loading may move the last page out of its slot, even if it then fails.
        let (page, last) = (PageIndex::of(address), self.at.take());
        let slot = self.state.slot_of(address)?;
        let first = page.0 * RECORDS_PER_PAGE;
        self.replaced.clear();
        self.replaced
            .extend(self.state.tentative_in(first..first + RECORDS_PER_PAGE).map(|r| (r.address, r.old)));

        let mut changed: Vec<_> = self.replaced.iter().map(|&(address, _)| leaf_in_page(address)).collect();
        changed.sort_unstable();
        changed.dedup();
        let contents: Vec<_> = changed.iter().map(|&leaf| self.committed_leaf(slot, leaf)).collect();
        self.inside[0] = self.state.cache[slot].frame.leaves.to_vec();
        for (leaf, hash) in changed.into_iter().zip(hash_leaves(&contents)) {
            self.inside[0][leaf] = hash;
        }
        for level in 1..LEVELS_IN_PAGE {
            self.inside[level] = join_pairs(&self.inside[level - 1]);
        }

        // Where two pages' ways have met, their siblings are the same.
        let apart = last.map_or(PAGE_DEPTH, |(last, _)| (last.0 ^ page.0).ilog2() as usize + 1);
        self.above[..apart].iter_mut().zip(self.state.tree.path(0, page.0)).for_each(|(old, new)| *old = new);
        self.at = Some((page, slot));
        Ok(slot)
    }

    fn committed_leaf(&self, slot: Slot, leaf: usize) -> Leaf {
        let mut bytes: Leaf = self.state.cache[slot].frame.bytes.as_chunks().0[leaf];
        for &(address, old) in self.replaced.iter().filter(|(address, _)| leaf_in_page(*address) == leaf) {
            bytes.as_chunks_mut().0[(address % RECORDS_PER_LEAF) as usize] = old;
        }
        bytes
    }
}
