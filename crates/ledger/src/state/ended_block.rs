//! A block that the state has ended, and that the tree lacks. It has a copy or the hash of each leaf that it wrote, so any
//! thread can go on with it while the next block changes the pages.

use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::Hash;
use epochal_protocol::state_tree::{FIRST_ACCOUNT, LEAF_BYTES, RECORDS_PER_LEAF, Record};
use prefetch_index::prefetch_index;

use super::cache::Cache;
use super::effects::{Effects, EffectsWriter};
use super::frame::CACHE_LINE;
use super::hashing::{Leaf, Node, hash_leaves};
use super::layer::{Replaced, by_leaf, by_page};
use super::merkle::{SharedMerkle, TreeSize};
use super::page::{PAGE_DEPTH, PageIndex};
use crate::parallel;
use crate::simd_hash::LANES;

/// How many leaves one thread takes at a time. Their copies fit the second-level cache.
const PART: usize = 256;

/// Ascending pages, each with its hash.
pub type PageHashes = Arc<[(PageIndex, Hash)]>;

pub(crate) struct EndedBlock {
    merkle: SharedMerkle,
    /// By ascending address.
    layer: Arc<Vec<Replaced>>,
    parts: Parts,
}

enum Parts {
    Copied(Vec<Part>),
    Hashed(Vec<HashedPart>),
}

/// Some of the block's writes, and the leaves that they are in.
struct Part {
    writes: Range<usize>,
    leaves: Vec<Leaf>,
}

/// A block whose leaves have been hashed. The rest needs the tree as the block before leaves it.
pub(crate) struct HashedLeaves {
    merkle: SharedMerkle,
    layer: Arc<Vec<Replaced>>,
    hashes: Vec<Node>,
    effects: Effects,
    /// The records that it wrote below the accounts, by ascending address.
    pub below_accounts: Vec<(u64, Record)>,
}

/// A block that the tree has.
pub(crate) struct HashedBlock {
    pub effects: Effects,
    pub root: Hash,
    pub page_hashes: PageHashes,
    pub size: TreeSize,
}

/// What one thread made of a [`Part`].
struct HashedPart {
    hashes: Vec<Node>,
    effects: EffectsWriter,
    below_accounts: Vec<(u64, Record)>,
    late_writes: usize,
}

impl EndedBlock {
    /// Copies the block's leaves, or else hashes them where they lie, which costs less in all.
    pub(super) fn new(merkle: SharedMerkle, layer: Arc<Vec<Replaced>>, cache: &Cache, copies: bool) -> Self {
        let (leaves, counts): (Vec<_>, Vec<_>) = by_leaf(&layer)
            .map(|writes| (cache.leaf(writes[0].slot, writes[0].address), writes.len()))
            .unzip();
        let mut end = 0;
        let writes = counts.chunks(PART).map(|counts| {
            let start = end;
            end += counts.iter().sum::<usize>();
            start..end
        });
        let parts = writes.zip(leaves.chunks(PART));
        let parts = if copies {
            Parts::Copied(parts.map(|(writes, leaves)| Part { writes, leaves: copy(leaves) }).collect())
        } else {
            let hash =
                |(writes, leaves): (Range<usize>, &[&Leaf])| hash(&layer[writes], leaves.iter().copied());
            Parts::Hashed(parallel::map(parts.collect(), hash))
        };
        Self { merkle, layer, parts }
    }

    /// `late_writes` are the final values of records that the block wrote before it knew them. They must ascend, and only
    /// a block that was copied can have any.
    pub fn hash_leaves(self, late_writes: &[(u64, Record)]) -> HashedLeaves {
        let Self { merkle, layer, parts } = self;
        let parts = match parts {
            Parts::Copied(parts) => parallel::map(parts, |part| part.hash(&layer, late_writes)),
            Parts::Hashed(parts) => parts,
        };
        let applied: usize = parts.iter().map(|part| part.late_writes).sum();
        assert_eq!(applied, late_writes.len(), "the block wrote each record that it writes late");
        let (mut hashes, mut below_accounts) = (Vec::with_capacity(parts.len() * PART), Vec::new());
        let mut effects = EffectsWriter::with_room_for(layer.len());
        for part in parts {
            hashes.extend(part.hashes);
            effects.append(&part.effects);
            below_accounts.extend(part.below_accounts);
        }
        HashedLeaves { merkle, layer, hashes, effects: effects.finish(), below_accounts }
    }
}

impl Part {
    fn hash(mut self, layer: &[Replaced], late_writes: &[(u64, Record)]) -> HashedPart {
        let writes = &layer[self.writes];
        let from_here = &late_writes[late_writes.partition_point(|late| late.0 < writes[0].address)..];
        let mut late = from_here.iter().peekable();
        for (leaf, writes) in self.leaves.iter_mut().zip(by_leaf(writes)) {
            for (address, record) in
                writes.iter().filter_map(|write| late.next_if(|it| it.0 == write.address))
            {
                leaf.as_chunks_mut().0[place_in_leaf(*address)] = *record;
            }
        }
        HashedPart { late_writes: from_here.len() - late.len(), ..hash(writes, self.leaves.iter()) }
    }
}

fn copy(leaves: &[&Leaf]) -> Vec<Leaf> {
    let mut copies = Vec::with_capacity(leaves.len());
    prefetched(leaves.iter().copied()).for_each(|leaf| copies.extend_from_slice(std::slice::from_ref(leaf)));
    copies
}

/// Hashes the leaves that some writes are in, which are then at hand for the effects.
fn hash<'a>(writes: &[Replaced], leaves: impl Iterator<Item = &'a Leaf> + Clone) -> HashedPart {
    let hashes = hash_leaves(prefetched(leaves.clone()));
    let (mut effects, mut below_accounts) = (EffectsWriter::with_room_for(writes.len()), Vec::new());
    for (leaf, writes) in leaves.zip(by_leaf(writes)) {
        for Replaced { address, old, .. } in writes {
            let new = &leaf.as_chunks().0[place_in_leaf(*address)];
            effects.note(*address, old, new);
            if *address < FIRST_ACCOUNT {
                below_accounts.push((*address, *new));
            }
        }
    }
    HashedPart { hashes, effects, below_accounts, late_writes: 0 }
}

/// The same leaves. While one is used, the next few are on their way from memory.
fn prefetched<'a>(leaves: impl Iterator<Item = &'a Leaf> + Clone) -> impl Iterator<Item = &'a Leaf> {
    let mut ahead = leaves
        .clone()
        .map(|leaf| (0..LEAF_BYTES / CACHE_LINE).for_each(|line| prefetch_index(leaf, line * CACHE_LINE)));
    ahead.by_ref().take(LANES).for_each(drop);
    leaves.inspect(move |_| _ = ahead.next())
}

fn place_in_leaf(address: u64) -> usize {
    (address % RECORDS_PER_LEAF) as usize
}

impl HashedLeaves {
    /// Every earlier block must have done this.
    pub fn update_tree(self) -> HashedBlock {
        let written = Vec::from_iter(by_page(&self.layer).map(|writes| (writes[0].slot, writes)));
        let pages = written.iter().map(|(_, writes)| writes[0].page());
        let indexes = pages.clone().map(|page| page.0).collect();

        let mut merkle = self.merkle.lock();
        let hashes = merkle.rehash_pages(&written, &self.hashes);
        merkle.tree.update(indexes, hashes.clone());
        let (root, size) = (Hash(merkle.tree.latest(PAGE_DEPTH, 0)), merkle.size());
        drop(merkle);

        let page_hashes = pages.zip(hashes.into_iter().map(Hash)).collect();
        HashedBlock { effects: self.effects, root, page_hashes, size }
    }
}
