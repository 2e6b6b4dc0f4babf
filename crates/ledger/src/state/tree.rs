//! The Merkle tree from the pages' hashes up to the root, all in memory.

use std::collections::VecDeque;

use epochal_protocol::Hash;
use prefetch_index::prefetch_index;
use rustc_hash::FxHashMap;

use super::hashing::{Node, empty, join_pairs};
use super::page::{LEVELS_IN_PAGE, PAGE_DEPTH, PageIndex};
use crate::parallel;

/// Neighbouring nodes that are allocated together. A run of them over nothing but zeros takes no memory.
const RUN: u64 = 128;
/// Pages that go into the tree at once while it is built.
const BUILD_BATCH: usize = 1 << 14;

/// Level 0 holds the pages' hashes, and level [`PAGE_DEPTH`] the root.
pub(super) struct Tree {
    levels: Vec<Level>,
    /// For each speculative update, oldest first.
    undo: VecDeque<Undo>,
    /// How many pages are not zero, as of the newest update.
    pages: u64,
}

/// Aligned, so that a node and its sibling share a cache line.
#[repr(align(64))]
struct Run([Node; RUN as usize]);

struct Level {
    /// Boxed, or growing the vector would copy gigabytes.
    runs: Vec<Box<Run>>,
    /// Where each run is among those.
    places: FxHashMap<u64, u32>,
    empty: Node,
}

/// New values for some nodes of one run, by ascending index.
struct RunUpdate<'a> {
    run: &'a mut Run,
    indexes: &'a [u64],
    nodes: &'a [Node],
}

/// For each level, the nodes that an update replaced, by ascending index.
struct Undo(Vec<Vec<(u64, Node)>>);

impl Tree {
    /// Pages must ascend. Absent ones are zero.
    pub fn new(page_hashes: impl IntoIterator<Item = (PageIndex, Hash)>) -> Self {
        let level = |level| Level {
            runs: Vec::new(),
            places: FxHashMap::default(),
            empty: empty(LEVELS_IN_PAGE + level),
        };
        let mut tree =
            Self { levels: (0..=PAGE_DEPTH).map(level).collect(), undo: VecDeque::new(), pages: 0 };
        let zero = tree.levels[0].empty;
        let mut pages = page_hashes.into_iter().filter(|(_, hash)| hash.0 != zero).peekable();
        while pages.peek().is_some() {
            let (indexes, hashes) = pages.by_ref().take(BUILD_BATCH).map(|(at, hash)| (at.0, hash.0)).unzip();
            tree.update(indexes, hashes);
            tree.commit();
        }
        tree
    }

    /// How many pages lie in runs that have been written to. It is about the size of the state, and at least that.
    pub fn allocated_pages(&self) -> u64 {
        self.levels[0].runs.len() as u64 * RUN
    }

    /// How many pages are not zero.
    pub fn pages(&self) -> u64 {
        self.pages
    }

    /// The pages from `from` on that are not zero, ascending.
    pub fn occupied(&self, from: PageIndex) -> impl Iterator<Item = PageIndex> {
        let is_zero = |level: usize, page: u64| self.latest(level, page >> level) == self.levels[level].empty;
        let mut page = from.0;
        std::iter::from_fn(move || {
            while page < PageIndex::END.0 && is_zero(0, page) {
                let aligned = (page.trailing_zeros() as usize).min(PAGE_DEPTH);
                page += 1 << (0..=aligned).take_while(|&level| is_zero(level, page)).last().unwrap_or(0);
            }
            page += 1;
            (page <= PageIndex::END.0).then_some(PageIndex(page - 1))
        })
    }

    /// The node as of the newest update.
    pub fn latest(&self, level: usize, index: u64) -> Node {
        let level = &self.levels[level];
        let place = level.places.get(&(index / RUN));
        place.map_or(level.empty, |&place| level.runs[place as usize].0[(index % RUN) as usize])
    }

    /// The node as it was before every speculative update.
    pub fn committed(&self, level: usize, index: u64) -> Node {
        let replaced = self.undo.iter().find_map(|undo| {
            let nodes = &undo.0[level];
            nodes.binary_search_by_key(&index, |node| node.0).ok().map(|found| nodes[found].1)
        });
        replaced.unwrap_or_else(|| self.latest(level, index))
    }

    /// The committed siblings on the way from a node to the root.
    pub fn path(&self, level: usize, index: u64) -> impl Iterator<Item = Hash> {
        (level..PAGE_DEPTH).map(move |above| Hash(self.committed(above, (index >> (above - level)) ^ 1)))
    }

    /// Speculatively gives these ascending pages new hashes. It works a level at a time, so that both the
    /// cache misses and the hashes of one level overlap.
    pub fn update(&mut self, mut indexes: Vec<u64>, mut nodes: Vec<Node>) {
        let (zero, mut undo) = (self.levels[0].empty, Vec::with_capacity(self.levels.len()));
        self.pages += nodes.iter().filter(|&&hash| hash != zero).count() as u64;
        for level in &mut self.levels {
            let replaced;
            (replaced, nodes) = level.update(&indexes, &nodes);
            undo.push(replaced);
            indexes.iter_mut().for_each(|index| *index /= 2);
            indexes.dedup();
        }
        self.pages -= undo[0].iter().filter(|(_, hash)| *hash != zero).count() as u64;
        self.undo.push_back(Undo(undo));
    }

    /// Undoes the newest speculative update.
    pub fn roll_back(&mut self) {
        let Undo(undo) = self.undo.pop_back().expect("an update is speculative");
        let zero = self.levels[0].empty;
        for &(page, hash) in &undo[0] {
            self.pages = self.pages + u64::from(hash != zero) - u64::from(self.latest(0, page) != zero);
        }
        for (level, replaced) in self.levels.iter_mut().zip(undo) {
            for (index, node) in replaced {
                let place = level.place_of(index);
                level.runs[place as usize].0[(index % RUN) as usize] = node;
            }
        }
    }

    /// Makes the oldest speculative update final.
    pub fn commit(&mut self) {
        self.undo.pop_front().expect("an update is speculative");
    }
}

impl Level {
    /// Sets the nodes at these ascending indexes. Returns those that they replaced, and their parents' new hashes.
    fn update(&mut self, indexes: &[u64], mut nodes: &[Node]) -> (Vec<(u64, Node)>, Vec<Node>) {
        let by_run = || indexes.chunk_by(|a, b| a / RUN == b / RUN);
        let places = Vec::from_iter(by_run().map(|indexes| self.place_of(indexes[0])));
        let runs = parallel::borrow_each(&mut self.runs, places.into_iter());
        let updates = runs.into_iter().zip(by_run()).map(|(run, indexes)| {
            let nodes = nodes.split_off(..indexes.len()).expect("there is a node for each index");
            RunUpdate { run, indexes, nodes }
        });
        let parts = parallel::parts(updates, parallel::MIN_PART, |update| update.indexes.len());
        let mut results = parallel::map(parts, update_runs).into_iter();
        let (mut replaced, mut parents) = results.next().unwrap_or_default();
        replaced.reserve_exact(indexes.len() - replaced.len());
        for (more_replaced, more_parents) in results {
            replaced.extend(more_replaced);
            parents.extend(more_parents);
        }
        (replaced, parents)
    }

    /// The place of the run that holds this node. The run is allocated if it was all zeros.
    fn place_of(&mut self, index: u64) -> u32 {
        *self.places.entry(index / RUN).or_insert_with(|| {
            self.runs.push(Box::new(Run([self.empty; RUN as usize])));
            u32::try_from(self.runs.len() - 1).expect("a state has fewer than 2^39 pages")
        })
    }
}

/// One thread's part of [`Level::update`].
fn update_runs(updates: Vec<RunUpdate>) -> (Vec<(u64, Node)>, Vec<Node>) {
    let count = updates.iter().map(|update| update.indexes.len()).sum();
    for RunUpdate { run, indexes, .. } in &updates {
        indexes.iter().for_each(|index| prefetch_index(run.0.as_slice(), (index % RUN) as usize));
    }
    let (mut replaced, mut pairs) = (Vec::with_capacity(count), Vec::with_capacity(2 * count));
    for RunUpdate { run, indexes, nodes } in updates {
        let mut new = nodes.iter();
        for family in indexes.chunk_by(|a, b| a / 2 == b / 2) {
            let pair: &mut [Node; 2] = &mut run.0.as_chunks_mut().0[(family[0] % RUN / 2) as usize];
            for (&index, node) in family.iter().zip(&mut new) {
                replaced.push((index, std::mem::replace(&mut pair[(index % 2) as usize], *node)));
            }
            pairs.extend_from_slice(pair);
        }
    }
    (replaced, join_pairs(&pairs))
}

/// The root of the state that has these ascending pages, and zeros elsewhere.
pub fn state_root(page_hashes: impl IntoIterator<Item = (PageIndex, Hash)>) -> Hash {
    Hash(Tree::new(page_hashes).latest(PAGE_DEPTH, 0))
}

/// Computes a [`state_root`] from pages that arrive in several batches.
pub struct RootBuilder(Tree);

impl Default for RootBuilder {
    fn default() -> Self {
        Self(Tree::new([]))
    }
}

impl RootBuilder {
    /// Sets the hashes of some pages, which must be in ascending order. A hash replaces any that its page was
    /// given before.
    pub fn set(&mut self, page_hashes: impl Iterator<Item = (PageIndex, Hash)>) {
        let changed = page_hashes.filter(|(page, hash)| self.0.latest(0, page.0) != hash.0);
        let (indexes, hashes) = changed.map(|(page, hash)| (page.0, hash.0)).unzip();
        self.0.update(indexes, hashes);
        self.0.commit();
    }

    /// The root over the pages that have been set.
    pub fn root(&self) -> Hash {
        Hash(self.0.latest(PAGE_DEPTH, 0))
    }
}
