//! The ledger's records, in pages under one Merkle tree. `docs/state.md` gives the whole picture.
//!
//! Blocks are executed before they commit, and nearly all of them do commit. So writes are made in place, and
//! each speculative block keeps an undo log of the values that it replaced. A roll-back applies that log, and a
//! read of the committed state looks through it.

mod arena;
mod cache;
mod changes;
mod chunk;
mod effects;
mod fetch;
mod fetched;
mod frame;
mod hashing;
mod memory;
mod page;
mod page_set;
mod prover;
mod subtrees;
#[cfg(test)]
mod tests;
mod tree;
mod write_back;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::state_tree::{FIRST_ACCOUNT, LeafProof, Record};
use epochal_protocol::{Hash, Position, Time};

use cache::{Cache, Slot};
pub use changes::Changes;
pub use chunk::{
    CHUNK_BYTES, CHUNK_DEPTH, Chunk, ChunkIndex, DraftChunk, Held, PAGES_PER_CHUNK, ProvedChunk,
};
pub use effects::Effects;
use effects::EffectsWriter;
pub use fetch::PageFetch;
pub use fetched::FetchedPages;
use fetched::Offered;
use frame::Frame;
use hashing::Node;
pub use memory::MemoryPages;
pub use page::{
    Damage, PAGE_BYTES, PAGE_DEPTH, Page, PageIndex, PageSource, RECORDS_PER_PAGE, page_hash, page_hashes,
    zero_page_hash,
};
use page::{LEAVES_PER_PAGE, leaf_in_page};
use prover::Prover;
use subtrees::Changed;
use tree::Tree;
pub use tree::{RootBuilder, state_root};
pub use write_back::{Flush, Flushed, Update};
use write_back::{MAX_BATCH, MAX_BATCH_OF_HASHES, WriteBack};

use crate::parallel;

/// Pages that are read from the source in one call.
const READ_BATCH: usize = 256;
/// How far ahead a loop prefetches: about as many misses as a core can have under way.
const AHEAD: usize = 24;
/// How many written records one thread takes at a time. Their pages stay in the processor's caches between passes.
const PART: usize = 256;
/// A block may change this many pages however small the cache is. With fewer, verifying the block's
/// certificate would cost more than reading its pages.
const MIN_BLOCK_PAGES: usize = 2048;
/// The deltas of evicted dirty pages may take a thirty-second of the cache's size, or this much if that is
/// more.
const MIN_DELTA_ONLY_BYTES: usize = 4 << 20;

/// Ascending pages, each with its hash.
pub type PageHashes = Arc<[(PageIndex, Hash)]>;

/// An authenticated array of 32-byte records, with a page cache, speculative writes and deferred write-back.
///
/// Every page that is read from the source is checked against the tree, so a corrupt disk yields [`Damage`]
/// and never a wrong record.
pub struct State {
    source: Arc<dyn PageSource>,
    tree: Tree,
    cache: Cache,
    /// Pages that another thread has read, with their hashes. A miss looks here before it reads the source.
    offered: Offered,
    /// The buffer of [`Self::prefetch`].
    prefetched: Vec<u64>,
    /// What the block being executed has replaced, in the order of its first write to each record.
    open: Vec<Replaced>,
    /// What each speculative block replaced, by ascending address. The oldest block is first.
    layers: VecDeque<Vec<Replaced>>,
    /// The hashes of the pages that the last call of [`Self::end_block`] wrote, until they are taken.
    written_hashes: PageHashes,
    position: Position,
    write_back: WriteBack,
    /// The pages of the flush in flight, pinned until they can be read back.
    flushing: Option<Vec<(PageIndex, Slot)>>,
}

/// A record's value before a speculative write. Each holds a pin on its page.
#[derive(Clone, Copy)]
struct Replaced {
    address: u64,
    slot: Slot,
    old: Record,
}

impl State {
    /// Opens the state that `source` holds at position `at`. `page_hashes` must be in ascending page order,
    /// and pages that it omits are all zeros.
    pub fn open(
        source: Arc<dyn PageSource>,
        page_hashes: impl IntoIterator<Item = (PageIndex, Hash)>,
        cache_bytes: usize,
        at: Position,
    ) -> Self {
        Self {
            source,
            tree: Tree::new(page_hashes),
            cache: Cache::new(cache_bytes),
            offered: Offered::default(),
            prefetched: Vec::new(),
            open: Vec::new(),
            layers: VecDeque::new(),
            written_hashes: PageHashes::default(),
            position: at,
            write_back: WriteBack::new(at),
            flushing: None,
        }
    }

    /// Reads a record, including the effect of speculative writes.
    #[inline]
    pub fn get(&mut self, address: u64) -> Result<Record, Damage> {
        let slot = self.slot_of(address)?;
        Ok(*self.cache.frame(slot).record(address))
    }

    /// Reads consecutive records as [`Self::get`] does, but looks each page up only once.
    pub(crate) fn get_run(&mut self, mut address: u64, mut into: &mut [Record]) -> Result<(), Damage> {
        while !into.is_empty() {
            let slot = self.slot_of(address)?;
            let rest_of_page =
                &self.cache.frame(slot).bytes.as_chunks().0[(address % RECORDS_PER_PAGE) as usize..];
            let len = into.len().min(rest_of_page.len());
            into[..len].copy_from_slice(&rest_of_page[..len]);
            (address, into) = (address + len as u64, &mut into[len..]);
        }
        Ok(())
    }

    /// Writes a record, as part of the block that [`Self::end_block`] will end.
    #[inline]
    pub fn put(&mut self, address: u64, record: Record) -> Result<(), Damage> {
        let slot = self.slot_of(address)?;
        if let Some(old) = self.cache.write(slot, address, record) {
            self.open.push(Replaced { address, slot, old });
        }
        Ok(())
    }

    /// Loads records that are about to be used. Their disk reads and cache misses overlap here, whereas
    /// successive calls of [`Self::get`] would wait for each in turn.
    pub fn prefetch(&mut self, addresses: impl IntoIterator<Item = u64>) -> Result<(), Damage> {
        let (given, mut addresses) = (addresses.into_iter(), std::mem::take(&mut self.prefetched));
        addresses.clear();
        given.filter(|&address| address < 2 * FIRST_ACCOUNT).for_each(|address| addresses.push(address));
        let pages = addresses.iter().map(|&address| PageIndex::of(address));
        pages.clone().for_each(|page| self.cache.prefetch_hint(page));
        addresses.iter().for_each(|&address| self.cache.prefetch_record(address));
        let mut missing = Vec::from_iter(pages.filter(|&page| self.cache.peek(page).is_none()));
        self.prefetched = addresses;
        missing.truncate(self.cache.capacity() / 2);
        missing.sort_unstable();
        missing.dedup();
        missing.chunks(READ_BATCH).try_for_each(|pages| self.load(pages))
    }

    /// Groups the writes since the last call into one speculative block, and returns its effects and the new
    /// root.
    pub fn end_block(&mut self) -> (Effects, Hash) {
        let mut layer = std::mem::take(&mut self.open);
        self.cache.end_block();
        parallel::sort_by_key(&mut layer, |replaced| replaced.address);

        let by_page = Vec::from_iter(layer.chunk_by(|a, b| a.slot == b.slot));
        let pages = Vec::from_iter(by_page.iter().map(|writes| page_of(&writes[0]).0));
        let frames = self.cache.frames_mut(by_page.iter().map(|writes| writes[0].slot));
        let parts = parallel::parts(frames.into_iter().zip(by_page.iter().copied()), PART, |(_, writes)| {
            writes.len()
        });
        let (mut effects, mut hashes) =
            (EffectsWriter::with_room_for(layer.len()), Vec::with_capacity(by_page.len()));
        for (part_effects, part_hashes) in parallel::map(parts, hash_written_pages) {
            effects.append(&part_effects);
            hashes.extend(part_hashes);
        }
        self.written_hashes =
            pages.iter().zip(&hashes).map(|(&page, &hash)| (PageIndex(page), Hash(hash))).collect();
        self.tree.update(pages, hashes);
        let effects = effects.finish();
        self.layers.push_back(layer);
        self.shrink();
        (effects, Hash(self.tree.latest(PAGE_DEPTH, 0)))
    }

    /// Takes the hashes of the pages that the block which has just ended wrote.
    pub(crate) fn take_page_hashes(&mut self) -> PageHashes {
        std::mem::take(&mut self.written_hashes)
    }

    /// Undoes the writes of a block that will not be ended.
    pub fn abandon_block(&mut self) {
        let open = std::mem::take(&mut self.open);
        self.cache.end_block();
        self.restore(&open);
        self.shrink();
    }

    /// Undoes the newest speculative block, and any writes since.
    pub fn roll_back(&mut self) {
        self.abandon_block();
        let layer = self.layers.pop_back().expect("a block is speculative");
        self.restore(&layer);
        let by_page = layer.chunk_by(|a, b| page_of(a) == page_of(b));
        let cached = by_page
            .filter_map(|writes| Some((self.cache.follow(page_of(&writes[0]), writes[0].slot)?, writes)));
        let (slots, writes): (Vec<_>, Vec<_>) = cached.unzip();
        rehash(&mut self.cache.frames_mut(slots.into_iter()), &writes);
        self.tree.roll_back();
    }

    /// Makes the oldest speculative block final. Its last entry is at `at`.
    pub fn commit(&mut self, at: Position) {
        let layer = self.layers.pop_front().expect("a block is speculative");
        self.write_back.count(layer.len());
        for (nth, &Replaced { address, slot, .. }) in layer.iter().enumerate() {
            layer.get(nth + AHEAD).inspect(|later| self.cache.prefetch_slot(later.slot));
            let page = PageIndex::of(address);
            if self.cache.commit_write(page, slot, self.position) {
                self.write_back.mark(page, self.position);
            }
        }
        self.tree.commit();
        self.position = at;
    }

    /// Reads a record as it was before every speculative write.
    pub fn committed(&mut self, address: u64) -> Result<Record, Damage> {
        let mut record = self.get(address)?;
        self.rewind(address, &mut record);
        Ok(record)
    }

    /// Reads a page as it was before every speculative write.
    pub fn committed_copy(&mut self, page: PageIndex) -> Result<Box<Page>, Damage> {
        if Hash(self.tree.committed(0, page.0)) == zero_page_hash() {
            return Ok(Box::new([0; PAGE_BYTES]));
        }
        let slot = self.slot_of(page.0 * RECORDS_PER_PAGE)?;
        Ok(Box::new(self.committed_page(page, slot)))
    }

    /// The pages below the accounts that are not all zeros, in ascending order.
    pub(crate) fn pages_below_accounts(&self) -> impl Iterator<Item = PageIndex> {
        self.tree.occupied(PageIndex(0)).take_while(|&page| page < PageIndex::FIRST_ACCOUNT)
    }

    /// The addresses below the accounts that the newest speculative block wrote.
    pub(crate) fn written_below_accounts(&self) -> Vec<u64> {
        let layer = self.layers.back().expect("a block is speculative");
        within(layer, 0..FIRST_ACCOUNT).iter().map(|replaced| replaced.address).collect()
    }

    /// How many pages the cache has room for.
    pub(crate) fn cache_capacity(&self) -> usize {
        self.cache.capacity()
    }

    /// The state root after the last committed block.
    pub fn committed_root(&self) -> Hash {
        Hash(self.tree.committed(PAGE_DEPTH, 0))
    }

    /// Proves the records under the committed root, at the least cost if they ascend.
    pub fn prove(&mut self, addresses: &[u64]) -> Result<Vec<LeafProof>, Damage> {
        self.prefetch(addresses.iter().copied())?;
        let mut prover = Prover::new();
        let prove = |&address: &u64| {
            let (slot, first) = (self.slot_of(address)?, address - address % RECORDS_PER_PAGE);
            let replaced = self.speculative_in(first..first + RECORDS_PER_PAGE).map(|r| (r.address, r.old));
            Ok(prover.prove(address, self.cache.frame(slot), replaced, &self.tree))
        };
        addresses.iter().map(prove).collect()
    }

    /// The next batch of pages to write, if any is due. Call it about every 50 ms, and after each
    /// [`Self::flushed`]. Only one batch is in flight at a time.
    pub fn flush(&mut self, now: Time) -> Option<Flush> {
        let is_crowded = self.write_back.dirty() > self.cache.roomy()
            || self.cache.room_for_deltas(self.delta_only_limit() / 2) == 0;
        self.next_flush(now, is_crowded)
    }

    /// Has the next flushes write every change up to a position without delay, since the log may have lost their effects.
    pub fn hurry_through(&mut self, position: Position) {
        self.write_back.hurry_through(position.min(self.position));
    }

    /// Passes every committed change to `write` at once, for a replay that has no clock to pace it.
    pub fn flush_all(&mut self, mut write: impl FnMut(&Flush)) {
        while let Some(flush) = self.next_flush(Time(0), true) {
            write(&flush);
            self.flushed(flush.done());
        }
    }

    fn next_flush(&mut self, now: Time, hurry: bool) -> Option<Flush> {
        if self.flushing.is_some() {
            return None;
        }
        let (mut pages, mut slots) = (Vec::new(), Vec::new());
        let omits_contents = self.source.follows_effects();
        for page in
            self.write_back.due(now, hurry, if omits_contents { MAX_BATCH_OF_HASHES } else { MAX_BATCH })
        {
            let slot = self.cache.peek(page).unwrap_or_default();
            self.write_back.cleaned(self.cache.clean(page, slot));
            let update = if omits_contents {
                Update::Effects
            } else if let Some(changes) = self.committed_changes(page) {
                Update::Changes(changes)
            } else {
                Update::Whole(Arc::new(self.committed_page(page, slot)))
            };
            pages.push((page, update, Hash(self.tree.committed(0, page.0))));
            slots.push((page, slot));
        }
        let redo_from = self.write_back.redo_from(now, self.position);
        (!pages.is_empty() || redo_from.is_some()).then(|| {
            self.flushing = Some(slots);
            Flush { pages, as_of: self.position, redo_from }
        })
    }

    /// Reports that the batch in flight can be read back from the source, so its pages may be evicted.
    pub fn flushed(&mut self, _done: Flushed) {
        for (page, slot) in self.flushing.take().unwrap_or_default() {
            self.cache.unpin(page, slot);
        }
    }

    /// Whether the disk is so far behind that dirty pages overflow the cache, even as deltas. To bound
    /// memory, the caller should execute no more blocks until this clears. Flushing alone is enough to clear
    /// it.
    pub fn is_congested(&self) -> bool {
        self.write_back.dirty() > self.cache.capacity()
            && self.cache.room_for_deltas(self.delta_only_limit()) == 0
    }

    /// How many pages a new block may change. They are held whole during execution, and their changes stay in
    /// memory until written, so a leader that ignored this could exhaust memory on a backlog. Commits and
    /// flushes make room again.
    pub fn room_for_block(&self) -> usize {
        let (capacity, free) =
            (self.cache.capacity(), self.cache.capacity().saturating_sub(self.cache.len()));
        // Votes wait while a block's pages are read, so one block gets only a part of the room.
        let whole = ((free + capacity / 4) / 4).max(MIN_BLOCK_PAGES);
        whole.min(self.cache.room_for_deltas(self.delta_only_limit()))
    }

    fn delta_only_limit(&self) -> usize {
        (self.cache.capacity() * PAGE_BYTES / 32).max(MIN_DELTA_ONLY_BYTES)
    }

    /// How many pages are cached, and how many have committed changes that are not yet written.
    pub fn cached_and_dirty_pages(&self) -> (usize, usize) {
        (self.cache.len(), self.write_back.dirty())
    }

    #[inline]
    fn slot_of(&mut self, address: u64) -> Result<Slot, Damage> {
        self.cache.find(PageIndex::of(address)).map_or_else(|| self.load_page_of(address), Ok)
    }

    #[cold]
    fn load_page_of(&mut self, address: u64) -> Result<Slot, Damage> {
        let page = PageIndex::of(address);
        assert!(page < PageIndex::END, "address {address} is outside the state");
        self.load(&[page])?;
        Ok(self.cache.peek(page).expect("the page has just been loaded"))
    }

    /// Caches pages that are missing, each after checking it against the tree.
    fn load(&mut self, pages: &[PageIndex]) -> Result<(), Damage> {
        self.shrink();
        let mut unread = Vec::new();
        for &page in pages {
            match self.offered.take(page) {
                Some((frame, hash)) if hash == self.tree.latest(0, page.0) => self.cache.insert(page, frame),
                _ => unread.push(page),
            }
        }
        if unread.is_empty() {
            return Ok(());
        }
        for (page, frame, hash) in self.fetch_of(&unread).read()?.iter() {
            if hash != self.tree.latest(0, page.0) {
                return Err(Damage::in_page(page));
            }
            self.cache.insert(page, frame);
        }
        Ok(())
    }

    /// Evicts surplus pages, except in the middle of a block: the tree does not have that block's writes yet,
    /// so a page that was evicted now would fail its check when it was read back.
    fn shrink(&mut self) {
        if self.open.is_empty() {
            self.cache.shrink();
        }
    }

    fn restore(&mut self, writes: &[Replaced]) {
        for &Replaced { address, slot, old } in writes.iter().rev() {
            self.cache.unwrite(slot, address, old);
        }
    }

    /// The committed delta of a page, or `None` unless the cache holds only its delta.
    fn committed_changes(&self, page: PageIndex) -> Option<Changes> {
        let mut changes = self.cache.changes(page)?.clone();
        let first = page.0 * RECORDS_PER_PAGE;
        self.speculative_in(first..first + RECORDS_PER_PAGE).for_each(|r| changes.set(r.address, r.old));
        Some(changes)
    }

    fn committed_page(&self, page: PageIndex, slot: Slot) -> Page {
        let mut bytes = self.cache.frame(slot).bytes;
        self.rewind(page.0 * RECORDS_PER_PAGE, &mut bytes);
        bytes
    }

    /// Takes the speculative writes out of a copy of the records that begin at address `first`.
    fn rewind(&self, first: u64, bytes: &mut [u8]) {
        let records: &mut [Record] = bytes.as_chunks_mut().0;
        for replaced in self.speculative_in(first..first + records.len() as u64) {
            records[(replaced.address - first) as usize] = replaced.old;
        }
    }

    /// The values that speculative writes have replaced in a range of addresses, newest first.
    fn speculative_in(&self, range: Range<u64>) -> impl Iterator<Item = &Replaced> {
        let Range { start, end } = range;
        let open = self.open.iter().filter(move |replaced| range.contains(&replaced.address));
        self.layers.iter().flat_map(move |layer| within(layer, start..end)).chain(open).rev()
    }
}

/// Rehashes the leaves that were written in some ascending pages. Returns the effects, and each page's new hash.
fn hash_written_pages(pages: Vec<(&mut Frame, &[Replaced])>) -> (EffectsWriter, Vec<Node>) {
    let (mut frames, writes): (Vec<_>, Vec<_>) = pages.into_iter().unzip();
    let hashes = rehash(&mut frames, &writes);
    let mut effects = EffectsWriter::with_room_for(writes.iter().map(|writes| writes.len()).sum());
    for (frame, writes) in frames.iter().zip(writes) {
        writes.iter().for_each(|write| effects.note(write.address, &write.old, frame.record(write.address)));
    }
    (effects, hashes)
}

/// Brings each frame's hashes up to date with its ascending writes, and returns each page's hash.
fn rehash(frames: &mut [&mut Frame], writes: &[&[Replaced]]) -> Vec<Node> {
    let mut indexes = Vec::with_capacity(writes.iter().map(|writes| writes.len()).sum());
    for (nth, writes) in writes.iter().enumerate() {
        indexes
            .extend(writes.iter().map(|write| (nth * LEAVES_PER_PAGE + leaf_in_page(write.address)) as u64));
    }
    indexes.dedup();
    let mut changed = Changed { indexes, nodes: Vec::new() };
    Frame::rehash(frames, &mut changed);
    changed.nodes
}

fn page_of(replaced: &Replaced) -> PageIndex {
    PageIndex::of(replaced.address)
}

fn within(layer: &[Replaced], range: Range<u64>) -> &[Replaced] {
    let rest = &layer[layer.partition_point(|replaced| replaced.address < range.start)..];
    &rest[..rest.iter().take_while(|replaced| replaced.address < range.end).count()]
}
