//! The Merkle tree from the pages' hashes up to the root, all in memory.
//!
//! It is cut into *tiles*, which are subtrees of seven levels. One look-up finds all seven, and a thread can rehash a tile
//! without waiting for any other. A tile over nothing but zeros takes no memory.

use std::collections::VecDeque;
use std::ops::Range;

use epochal_protocol::Hash;
use rustc_hash::FxHashMap;

use super::arena::Arena;
use super::hashing::{Node, empty};
use super::page::{LEVELS_IN_PAGE, PAGE_DEPTH, PageIndex};
use super::subtrees::{self, Changed};
use crate::parallel;

const TILE_LEVELS: usize = 7;
/// While the tree is built, so many pages go into it at once.
const BUILD_BATCH: usize = 1 << 18;
/// One thread fills so many tiles, which is about a huge page of them.
const BUILD_PART: usize = 256;

type Tile = [Node; (2 << TILE_LEVELS) - 2];

/// Level 0 holds the pages' hashes, and level [`PAGE_DEPTH`] the root.
pub(super) struct Tree {
    tiles: Arena<Tile>,
    /// The lowest is first.
    tiers: Vec<Tier>,
    root: Node,
    /// For each speculative update, oldest first.
    undo: VecDeque<Undo>,
    /// How many pages are not zero, as of the newest update.
    pages: u64,
}

/// The tiles that lie side by side at one height.
struct Tier {
    lowest_level: usize,
    /// How many levels it has, which is fewer than a tile has room for in the highest.
    levels: usize,
    /// Where each tile is in the arena, by the index of its root.
    places: FxHashMap<u64, u32>,
    empty: Box<Tile>,
}

/// What an update replaced.
struct Undo {
    /// For each level, the nodes by ascending index, in the parts in which they were hashed. No part is empty.
    levels: Vec<Vec<Replaced>>,
    root: Node,
    pages: u64,
}

/// A node, after its index in its level.
type Placed = (u64, Node);
type Replaced = Vec<Placed>;

impl Tree {
    /// Pages must ascend. Absent ones are zero.
    pub fn new(page_hashes: impl IntoIterator<Item = (PageIndex, Hash)>) -> Self {
        let mut tiers = Vec::from_iter((0..PAGE_DEPTH).step_by(TILE_LEVELS).map(Tier::new));
        let (mut tiles, mut pages, zero) = (Arena::default(), 0, empty(LEVELS_IN_PAGE));
        let occupied =
            page_hashes.into_iter().map(|(page, hash)| (page.0, hash.0)).filter(|page| page.1 != zero);
        let lowest = tiers[0].build(&mut tiles, occupied.inspect(|_| pages += 1));
        let top = tiers[1..].iter_mut().fold(lowest, |roots, tier| tier.build(&mut tiles, roots.into_iter()));
        let root = top.first().map_or(empty(LEVELS_IN_PAGE + PAGE_DEPTH), |&(_, root)| root);
        Self { tiles, tiers, root, undo: VecDeque::new(), pages }
    }

    /// How many pages lie under tiles that have been written to. It is about the size of the state, and at least that.
    pub fn allocated_pages(&self) -> u64 {
        (self.tiers[0].places.len() as u64) << TILE_LEVELS
    }

    /// How many pages are not zero.
    pub fn pages(&self) -> u64 {
        self.pages
    }

    /// The pages from `from` on that are not zero, ascending.
    pub fn occupied(&self, from: PageIndex) -> impl Iterator<Item = PageIndex> {
        let is_zero =
            |level: usize, page: u64| self.latest(level, page >> level) == empty(LEVELS_IN_PAGE + level);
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
        if level == PAGE_DEPTH {
            return self.root;
        }
        let tier = &self.tiers[level / TILE_LEVELS];
        let depth = tier.depth_of(level);
        let tile = tier.places.get(&(index >> depth)).map_or(&*tier.empty, |&place| &self.tiles[place]);
        tile[subtrees::place(depth, index)]
    }

    /// The node as it was before every speculative update.
    pub fn committed(&self, level: usize, index: u64) -> Node {
        let replaced = self.undo.iter().find_map(|undo| undo.find(level, index));
        replaced.unwrap_or_else(|| self.latest(level, index))
    }

    /// The hashes that speculative updates have replaced among some pages, the newest update first.
    pub fn replaced_pages(&self, Range { start, end }: Range<u64>) -> impl Iterator<Item = &Placed> {
        self.undo.iter().rev().flat_map(move |undo| {
            let parts = &undo.levels[0];
            let first = parts.partition_point(|part| part[0].0 <= start).saturating_sub(1);
            let from_start =
                parts[first..].iter().flat_map(move |part| &part[part.partition_point(|it| it.0 < start)..]);
            from_start.take_while(move |it| it.0 < end)
        })
    }

    /// The committed siblings on the way from a node to the root.
    pub fn path(&self, level: usize, index: u64) -> impl Iterator<Item = Hash> {
        (level..PAGE_DEPTH).map(move |above| Hash(self.committed(above, (index >> (above - level)) ^ 1)))
    }

    /// Speculatively gives these ascending pages new hashes.
    pub fn update(&mut self, mut indexes: Vec<u64>, mut nodes: Vec<Node>) {
        let mut undo = Undo { levels: vec![Vec::new(); PAGE_DEPTH], root: self.root, pages: self.pages };
        for (tier, undo) in self.tiers.iter_mut().zip(undo.levels.chunks_mut(TILE_LEVELS)) {
            let parts = tier.update(&mut self.tiles, &indexes, &nodes);
            indexes.clear();
            nodes.clear();
            for part in parts {
                undo.iter_mut().zip(part.replaced).for_each(|(level, replaced)| level.push(replaced));
                indexes.extend(part.roots.indexes);
                nodes.extend(part.roots.nodes);
                if tier.lowest_level == 0 {
                    self.pages = self.pages.strict_add_signed(part.growth);
                }
            }
        }
        self.root = nodes.pop().unwrap_or(self.root);
        self.undo.push_back(undo);
    }

    /// Undoes the newest speculative update.
    pub fn roll_back(&mut self) {
        let undo = self.undo.pop_back().expect("an update is speculative");
        (self.root, self.pages) = (undo.root, undo.pages);
        for (level, parts) in undo.levels.into_iter().enumerate() {
            let tier = &self.tiers[level / TILE_LEVELS];
            let depth = tier.depth_of(level);
            for (index, node) in parts.into_iter().flatten() {
                self.tiles[tier.places[&(index >> depth)]][subtrees::place(depth, index)] = node;
            }
        }
    }

    /// Makes the oldest speculative update final.
    pub fn commit(&mut self) {
        self.undo.pop_front().expect("an update is speculative");
    }
}

impl Undo {
    fn find(&self, level: usize, index: u64) -> Option<Node> {
        let Some(parts) = self.levels.get(level) else { return Some(self.root) };
        let part = parts[..parts.partition_point(|part| part[0].0 <= index)].last()?;
        part.binary_search_by_key(&index, |node| node.0).ok().map(|found| part[found].1)
    }
}

/// What one thread made of some neighbouring tiles.
struct UpdatedPart {
    /// For each of the tier's levels, from the lowest.
    replaced: Vec<Replaced>,
    /// The tiles' new roots, by their indexes in the tree.
    roots: Changed,
    /// How many more nodes of the lowest level are not empty.
    growth: i64,
}

impl Tier {
    fn new(lowest_level: usize) -> Self {
        let levels = TILE_LEVELS.min(PAGE_DEPTH - lowest_level);
        let mut tile = Box::new([Node::default(); _]);
        for depth in 1..=levels {
            tile[subtrees::place(depth, 0)..].fill(empty(LEVELS_IN_PAGE + lowest_level + levels - depth));
        }
        Self { lowest_level, levels, places: FxHashMap::default(), empty: tile }
    }

    /// How far a level of the tree is below the roots of this tier's tiles.
    fn depth_of(&self, level: usize) -> usize {
        self.lowest_level + self.levels - level
    }

    /// The place of the tile under this root. The tile is allocated if it was all zeros.
    fn place_of(&mut self, tiles: &mut Arena<Tile>, root: u64) -> u32 {
        *self.places.entry(root).or_insert_with(|| tiles.push(&self.empty))
    }

    /// Fills an empty tier from the ascending nodes of its lowest level, and returns its tiles' roots.
    fn build(&mut self, tiles: &mut Arena<Tile>, nodes: impl Iterator<Item = Placed>) -> Vec<Placed> {
        let (levels, mut nodes, mut batch, mut roots) =
            (self.levels, nodes.peekable(), Vec::new(), Vec::new());
        loop {
            batch.clear();
            nodes.by_ref().take(BUILD_BATCH).for_each(|node| batch.push(node));
            let Some(&(last, _)) = batch.last() else { return roots };
            // No tile is divided between two batches.
            batch.extend(std::iter::from_fn(|| nodes.next_if(|next| next.0 >> levels == last >> levels)));

            let by_tile = Vec::from_iter(batch.chunk_by(|a, b| a.0 >> levels == b.0 >> levels));
            let (indexes, places) =
                (by_tile.iter().map(|nodes| nodes[0].0 >> levels), tiles.grow(by_tile.len()));
            self.places.extend(indexes.clone().zip(places.clone()));
            let new = tiles.borrow_each(places).into_iter().zip(by_tile.iter().copied());
            let parts = parallel::parts(new, BUILD_PART, |_| 1);
            let hashes = parallel::map(parts, |part| self.fill(part));
            roots.extend(indexes.zip(hashes.into_iter().flatten()));
        }
    }

    /// Fills new tiles from the nodes of their lowest level, and returns their roots.
    fn fill(&self, new: Vec<(&mut Tile, &[Placed])>) -> Vec<Node> {
        let mut tiles = Vec::with_capacity(new.len());
        for (tile, nodes) in new {
            *tile = *self.empty;
            nodes.iter().for_each(|&(index, node)| tile[subtrees::place(self.levels, index)] = node);
            tiles.push(tile);
        }
        subtrees::complete(&mut tiles, self.levels)
    }

    /// Sets the nodes at these ascending indexes of its lowest level.
    fn update(&mut self, tiles: &mut Arena<Tile>, indexes: &[u64], mut nodes: &[Node]) -> Vec<UpdatedPart> {
        let (levels, zero) = (self.levels, empty(LEVELS_IN_PAGE + self.lowest_level));
        let by_tile = Vec::from_iter(indexes.chunk_by(|a, b| a >> levels == b >> levels));
        let places = Vec::from_iter(by_tile.iter().map(|indexes| self.place_of(tiles, indexes[0] >> levels)));
        let updates =
            tiles.borrow_each(places.into_iter()).into_iter().zip(by_tile).map(|(tile, indexes)| {
                (tile, indexes, nodes.split_off(..indexes.len()).expect("there is a node for each index"))
            });
        let parts = parallel::parts(updates, parallel::MIN_PART, |(_, indexes, _)| indexes.len());
        parallel::map(parts, |part| update_tiles(part, levels, zero))
    }
}

/// One thread's part of [`Tier::update`]. `zero` is an empty node of the lowest level.
fn update_tiles(updates: Vec<(&mut Tile, &[u64], &[Node])>, levels: usize, zero: Node) -> UpdatedPart {
    let within = |index: u64, depth: usize| index & ((1 << depth) - 1);
    let roots = Vec::from_iter(updates.iter().map(|(_, indexes, _)| indexes[0] >> levels));
    let count = updates.iter().map(|(_, indexes, _)| indexes.len()).sum();
    let mut changed = Changed { indexes: Vec::with_capacity(count), nodes: Vec::with_capacity(count) };
    let mut tiles = Vec::with_capacity(updates.len());
    for (nth, (tile, indexes, nodes)) in (0..).zip(updates) {
        indexes.iter().for_each(|&index| subtrees::prefetch_path(tile, levels, index));
        changed.indexes.extend(indexes.iter().map(|&index| nth << levels | within(index, levels)));
        changed.nodes.extend_from_slice(nodes);
        tiles.push(tile);
    }
    let emptied = changed.nodes.iter().filter(|&&node| node == zero).count();
    let replaced = Vec::from_iter((1..=levels).rev().map(|depth| {
        let mut replaced = Vec::with_capacity(changed.nodes.len());
        changed.climb(&mut tiles, depth, |index, old| {
            replaced.push((roots[(index >> depth) as usize] << depth | within(index, depth), *old));
        });
        replaced
    }));
    let filled = replaced[0].iter().filter(|(_, node)| *node == zero).count();
    UpdatedPart {
        replaced,
        roots: Changed { indexes: roots, ..changed },
        growth: filled as i64 - emptied as i64,
    }
}

/// The root of the state that has these ascending pages, and zeros elsewhere.
pub fn state_root(page_hashes: impl IntoIterator<Item = (PageIndex, Hash)>) -> Hash {
    RootBuilder::of(page_hashes).root()
}

/// Computes a [`state_root`] from pages that arrive in several batches.
pub struct RootBuilder(pub(super) Tree);

impl Default for RootBuilder {
    fn default() -> Self {
        Self::of([])
    }
}

impl RootBuilder {
    /// Begins with these ascending pages, which is several times as fast as setting them.
    pub fn of(page_hashes: impl IntoIterator<Item = (PageIndex, Hash)>) -> Self {
        Self(Tree::new(page_hashes))
    }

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

#[cfg(test)]
mod tests {
    use epochal_protocol::Domain;

    use super::*;

    #[test]
    fn a_tree_that_is_built_in_several_batches_has_the_root_that_updates_give() {
        let pages = (3..BUILD_BATCH as u64 + 500).chain([1 << 27, PageIndex::END.0 - 1]);
        let hashes = pages.map(|page| (PageIndex(page), Domain::STATE_LEAF.hash(&page.to_le_bytes())));
        let mut updated = RootBuilder::default();
        updated.set(hashes.clone());
        assert_eq!(state_root(hashes), updated.root());
    }
}
