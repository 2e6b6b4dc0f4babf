//! The ledger's records, in pages under one Merkle tree. `docs/internals/state.md` gives the whole picture.
//!
//! Blocks are executed before they commit, and nearly all of them do commit. So writes are made in place, and
//! each speculative block keeps an undo log of the values that it replaced. A roll-back applies that log, and a
//! read of the committed state looks through it.
//!
//! A block that has ended may be hashed on another thread, while later ones are written. Until then its pages keep their slots.

mod arena;
mod cache;
mod changes;
mod chunk;
mod effects;
mod ended_block;
mod fetch;
mod fetched;
mod frame;
mod hashing;
mod layer;
mod memory;
mod merkle;
mod packing;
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
pub(crate) use ended_block::EndedBlock;
pub use ended_block::PageHashes;
pub use fetch::{CacheMemory, PageFetch};
pub use fetched::FetchedPages;
use fetched::Offered;
use hashing::hash_leaves;
use layer::{Replaced, by_leaf, by_page, within};
pub use memory::MemoryPages;
use merkle::SharedMerkle;
pub(crate) use merkle::TreeSize;
pub use page::{
    Damage, PAGE_BYTES, PAGE_DEPTH, Page, PageIndex, PageSource, RECORDS_PER_PAGE, page_hash, page_hashes,
    zero_page_hash,
};
use prover::Prover;
pub use tree::{RootBuilder, state_root};
pub use write_back::{Flush, Flushed, Update};
use write_back::{MAX_BATCH, MAX_BATCH_OF_HASHES, WriteBack};

use crate::parallel;

/// Pages that are read from the source in one call.
const READ_BATCH: usize = 256;
/// How far ahead a loop prefetches: about as many misses as a core can have under way.
const AHEAD: usize = 24;
/// A block may change this many pages however small the cache is. With fewer, verifying the block's
/// certificate would cost more than reading its pages.
const MIN_BLOCK_PAGES: usize = 2048;
/// The deltas of evicted dirty pages may take a thirty-second of the cache's size, or this much if that is
/// more.
const MIN_DELTA_ONLY_BYTES: usize = 4 << 20;

/// An authenticated array of 32-byte records, with a page cache, speculative writes and deferred write-back.
///
/// Every page that is read from the source is checked against the tree, so a corrupt disk yields [`Damage`]
/// and never a wrong record.
pub struct State {
    source: Arc<dyn PageSource>,
    merkle: SharedMerkle,
    /// As of the last block that was hashed.
    size: TreeSize,
    cache: Cache,
    /// Pages that another thread has read, with their hashes. A miss looks here before it reads the source.
    offered: Offered,
    /// The buffer of [`Self::prefetch`].
    prefetched: Vec<u64>,
    /// What the block being executed has replaced, in the order of its first write to each record.
    open: Vec<Replaced>,
    /// What each speculative block replaced, by ascending address. The oldest block is first.
    layers: VecDeque<Arc<Vec<Replaced>>>,
    /// How many of the newest of those have yet to be [hashed](Self::on_hashed).
    unhashed: usize,
    position: Position,
    write_back: WriteBack,
    /// The pages of the flush in flight, pinned until they can be read back.
    flushing: Option<Vec<(PageIndex, Slot)>>,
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
        Self::open_with_tree(source, RootBuilder::of(page_hashes), cache_bytes, at)
    }

    pub(crate) fn open_with_tree(
        source: Arc<dyn PageSource>,
        tree: RootBuilder,
        cache_bytes: usize,
        at: Position,
    ) -> Self {
        let merkle = SharedMerkle::new(tree.0);
        let size = merkle.lock().size();
        Self {
            source,
            merkle,
            size,
            cache: Cache::new(cache_bytes),
            offered: Offered::default(),
            prefetched: Vec::new(),
            open: Vec::new(),
            layers: VecDeque::new(),
            unhashed: 0,
            position: at,
            write_back: WriteBack::new(at),
            flushing: None,
        }
    }

    /// Reads a record, including the effect of speculative writes.
    #[inline]
    pub fn get(&mut self, address: u64) -> Result<Record, Damage> {
        let slot = self.slot_of(address)?;
        Ok(*self.cache.record(slot, address))
    }

    /// Reads consecutive records as [`Self::get`] does, but looks each page up only once.
    pub(crate) fn get_run(&mut self, mut address: u64, mut into: &mut [Record]) -> Result<(), Damage> {
        while !into.is_empty() {
            let slot = self.slot_of(address)?;
            let rest_of_page = &self.cache.page(slot).as_chunks().0[(address % RECORDS_PER_PAGE) as usize..];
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
        assert_eq!(self.unhashed, 0, "blocks are hashed in order");
        let hashed = self.end_unhashed(false).hash_leaves(&[]).update_tree();
        self.on_hashed(hashed.size);
        (hashed.effects, hashed.root)
    }

    /// Groups the writes since the last call into one speculative block, and leaves it to the caller to bring that to the tree.
    /// If it `copies` the block's leaves, all hashing is left, and the block may have [late writes](Self::write_late).
    pub(crate) fn end_unhashed(&mut self, copies: bool) -> EndedBlock {
        let mut layer = std::mem::take(&mut self.open);
        self.cache.end_block();
        parallel::sort_by_key(&mut layer, |replaced| replaced.address);
        self.open.reserve(layer.len());
        let layer = Arc::new(layer);
        self.layers.push_back(layer.clone());
        self.unhashed += 1;
        EndedBlock::new(self.merkle.clone(), layer, &self.cache, copies)
    }

    /// Gives their final values to records that a block has written, which has yet to be hashed. No later block may have
    /// read or written them.
    pub(crate) fn write_late(&mut self, writes: &[(u64, Record)]) {
        for (nth, &(address, record)) in writes.iter().enumerate() {
            writes.get(nth + AHEAD).inspect(|later| self.cache.prefetch_record(later.0));
            let slot =
                self.cache.peek(PageIndex::of(address)).expect("an unhashed block's pages stay cached");
            self.cache.overwrite(slot, address, record);
        }
    }

    /// The tree has the oldest block that it lacked, and that block's late writes have been made.
    pub(crate) fn on_hashed(&mut self, size: TreeSize) {
        (self.size, self.unhashed) = (size, self.unhashed - 1);
        self.shrink();
    }

    /// Whether the cache has outgrown its size. It shrinks once every block has been hashed.
    pub(crate) fn is_overfull(&self) -> bool {
        self.cache.is_overfull()
    }

    /// How many records have been written since the last block ended.
    pub(crate) fn written(&self) -> usize {
        self.open.len()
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
        assert_eq!(self.unhashed, 0, "a block is hashed before it is undone");
        self.abandon_block();
        let layer = self.layers.pop_back().expect("a block is speculative");
        self.restore(&layer);
        let cache = &self.cache;
        let slot_of = |writes: &[Replaced]| cache.follow(writes[0].page(), writes[0].slot);
        let cached = Vec::from_iter(by_page(&layer).filter_map(|writes| Some((slot_of(writes)?, writes))));
        let leaves = cached.iter().flat_map(|&(slot, writes)| {
            by_leaf(writes).map(move |writes| cache.leaf(slot, writes[0].address))
        });
        let mut merkle = self.merkle.lock();
        merkle.rehash_pages(&cached, &hash_leaves(leaves));
        merkle.tree.roll_back();
        self.size = merkle.size();
    }

    /// Makes the oldest speculative block final. Its last entry is at `at`.
    pub fn commit(&mut self, at: Position) {
        assert!(self.layers.len() > self.unhashed, "a block is hashed before it is committed");
        let layer = self.layers.pop_front().expect("a block is speculative");
        self.write_back.count(layer.len());
        for (nth, &Replaced { address, slot, .. }) in layer.iter().enumerate() {
            layer.get(nth + AHEAD).inspect(|later| self.cache.prefetch_slot(later.slot));
            let page = PageIndex::of(address);
            if self.cache.commit_write(page, slot, self.position) {
                self.write_back.mark(page, self.position);
            }
        }
        self.merkle.commit();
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
        if Hash(self.merkle.lock().tree.committed(0, page.0)) == zero_page_hash() {
            return Ok(Box::new([0; PAGE_BYTES]));
        }
        let slot = self.slot_of(page.0 * RECORDS_PER_PAGE)?;
        Ok(Box::new(self.committed_page(page, slot)))
    }

    /// The pages below the accounts that are not all zeros, in ascending order.
    pub(crate) fn pages_below_accounts(&self) -> impl Iterator<Item = PageIndex> {
        let first_from = |from| self.merkle.lock().tree.occupied(from).next();
        std::iter::successors(first_from(PageIndex(0)), move |page| first_from(PageIndex(page.0 + 1)))
            .take_while(|&page| page < PageIndex::FIRST_ACCOUNT)
    }

    /// How many pages the cache has room for.
    pub(crate) fn cache_capacity(&self) -> usize {
        self.cache.capacity()
    }

    /// The state root after the last committed block.
    pub fn committed_root(&self) -> Hash {
        Hash(self.merkle.lock().tree.committed(PAGE_DEPTH, 0))
    }

    /// Proves the records under the committed root, at the least cost if they ascend.
    pub fn prove(&mut self, addresses: &[u64]) -> Result<Vec<LeafProof>, Damage> {
        self.prefetch(addresses.iter().copied())?;
        let mut prover = Prover::new();
        let prove = |&address: &u64| {
            let (slot, first) = (self.slot_of(address)?, address - address % RECORDS_PER_PAGE);
            let replaced = self.speculative_in(first..first + RECORDS_PER_PAGE).map(|r| (r.address, r.old));
            let merkle = self.merkle.lock();
            Ok(prover.prove(
                address,
                (self.cache.page(slot), &merkle.inside[slot.place()]),
                replaced,
                &merkle.tree,
            ))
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
            } else if let Some(changes) = self.cache.changes(page) {
                Update::Changes(changes.clone())
            } else {
                Update::Whole(Arc::new(*self.cache.page(slot)))
            };
            pages.push((page, update, Hash::ZERO));
            slots.push((page, slot));
        }
        self.rewind_flush(&mut pages);
        let redo_from = self.write_back.redo_from(now, self.position);
        (!pages.is_empty() || redo_from.is_some()).then(|| {
            self.flushing = Some(slots);
            Flush { pages, as_of: self.position, redo_from }
        })
    }

    /// Takes the speculative writes out of copies of ascending pages, and gives each its committed hash. Searching every
    /// speculative block for each page would cost more than the copy did, so each is searched once for them all.
    fn rewind_flush(&self, pages: &mut [(PageIndex, Update, Hash)]) {
        let (Some(&(first, ..)), Some(&(last, ..))) = (pages.first(), pages.last()) else { return };
        let place_of = |pages: &[(PageIndex, _, _)], page| pages.binary_search_by_key(&page, |it| it.0).ok();
        for replaced in self.speculative_in(first.0 * RECORDS_PER_PAGE..(last.0 + 1) * RECORDS_PER_PAGE) {
            match place_of(pages, replaced.page()).map(|place| &mut pages[place].1) {
                Some(Update::Whole(page)) => {
                    Arc::make_mut(page).as_chunks_mut().0[(replaced.address % RECORDS_PER_PAGE) as usize] =
                        replaced.old
                }
                Some(Update::Changes(changes)) => changes.set(replaced.address, replaced.old),
                Some(Update::Effects) | None => {}
            }
        }
        let tree = &self.merkle.lock().tree;
        pages.iter_mut().for_each(|(page, _, hash)| *hash = Hash(tree.latest(0, page.0)));
        for &(page, hash) in tree.replaced_pages(first.0..last.0 + 1) {
            place_of(pages, PageIndex(page)).inspect(|&place| pages[place].2 = Hash(hash));
        }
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
        let (mut unread, mut merkle) = (Vec::new(), self.merkle.lock());
        for &page in pages {
            match self.offered.take(page) {
                Some((frame, hash)) if hash == merkle.tree.latest(0, page.0) => {
                    self.cache.insert(page, frame, &mut merkle.inside)
                }
                _ => unread.push(page),
            }
        }
        drop(merkle);
        if unread.is_empty() {
            return Ok(());
        }
        let read = self.fetch_of(&unread).read()?;
        let mut merkle = self.merkle.lock();
        for (page, frame, hash) in read.iter() {
            if hash != merkle.tree.latest(0, page.0) {
                return Err(Damage::in_page(page));
            }
            self.cache.insert(page, frame, &mut merkle.inside);
        }
        Ok(())
    }

    /// Evicts surplus pages, unless the tree lacks some writes. A page that was evicted then would fail its check when it was
    /// read back.
    fn shrink(&mut self) {
        if self.open.is_empty() && self.unhashed == 0 && self.cache.is_overfull() {
            self.cache.shrink(&mut self.merkle.lock().inside);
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
        let mut bytes = *self.cache.page(slot);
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
