//! The page cache, with CLOCK (second-chance) eviction.
//!
//! A page with changes that the file lacks is pinned. When nearly all pages are pinned, some become
//! *delta-only*: the cache keeps only their changed records, and applies them when the page is next read from
//! the file. The cache's size therefore does not limit how many pages can be dirty.

use bytemuck::{Pod, Zeroable};
use epochal_protocol::Position;
use epochal_protocol::state_tree::Record;
use prefetch_index::prefetch_index;
use rustc_hash::FxHashMap;

use super::arena::{Arena, Reserve};
use super::changes::{Changes, Which};
use super::frame::{CACHE_LINE, Frame, PageNodes};
use super::hashing::Leaf;
use super::page::{Page, PageIndex, RECORDS_PER_PAGE, leaf_in_page};

/// Pinned pages leave this many places free, so that pages which are read ahead last until they are used.
const MIN_SPARE: usize = 512;
/// The overhead of a delta-only page: its entry in a hash table that is half full.
const DELTA_ONLY_BYTES: usize = 2 * size_of::<(PageIndex, DeltaOnly)>();
/// A page's share of the hash table and of the hints.
const BOOKKEEPING_BYTES: usize = 32;

/// An index into the cache. A pinned page stays in its slot until the next [`Cache::shrink`], after which the
/// slot is only a hint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Slot(u32);

impl Slot {
    /// Its place in any arena that has an item for each slot.
    pub fn place(self) -> u32 {
        self.0
    }
}

/// A page in its slot. The gap spreads records that have the same place in their pages, as clients' windows do, over all the
/// sets of the processor's caches.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Content {
    page: Page,
    gap: [u8; CACHE_LINE],
}

impl Content {
    #[inline]
    fn record(&self, address: u64) -> &Record {
        &self.page.as_chunks().0[(address % RECORDS_PER_PAGE) as usize]
    }
}

/// Why a page cannot simply be dropped, or had better not be. Its flags are bytes, so that an arena can hold it.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct PinState {
    /// If the page is dirty, the position just before the first of its changes.
    dirty_after: u64,
    pins: u32,
    /// Whether the file lacks committed changes to the page.
    is_dirty: u8,
    /// Whether the page has been used since the clock hand last passed it.
    used: u8,
    padding: [u8; 2],
}

/// What is known of a cached page. It fills one of the processor's cache lines.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Cached {
    pin_state: PinState,
    /// All that has been written since the page last had no pin.
    written: Which,
    /// All that the block numbered `block` has written.
    written_in_block: Which,
    block: u64,
    page: u64,
}

const _: () = assert!(size_of::<Cached>() == CACHE_LINE);

/// What remains of a pinned page that was evicted.
struct DeltaOnly {
    pin_state: PinState,
    changes: Changes,
}

pub(super) struct Cache {
    slots: Arena<Cached>,
    /// One for each slot.
    contents: Arena<Content>,
    /// For those and for the pages' nodes, while the cache is being filled.
    pub reserve: Reserve,
    /// How many blocks have ended or been abandoned.
    block: u64,
    by_page: FxHashMap<PageIndex, Slot>,
    /// Where each page probably is, by the low bits of its index. The table is several times smaller than `by_page` and
    /// can be prefetched. A hint is checked against its slot, so a stale one costs only time.
    hints: Vec<Slot>,
    /// Exceeded only while nearly everything is pinned, and until the next [`Self::shrink`].
    capacity: usize,
    /// How many of the pages in slots are pinned.
    pinned: usize,
    hand: usize,
    delta_only: FxHashMap<PageIndex, DeltaOnly>,
    delta_only_bytes: usize,
}

impl Cache {
    pub const BYTES_PER_PAGE: usize = size_of::<(Content, PageNodes, Cached)>() + BOOKKEEPING_BYTES;

    pub fn new(bytes: usize) -> Self {
        let capacity = (bytes / Self::BYTES_PER_PAGE).max(1);
        let (slots, contents, by_page, delta_only) = Default::default();
        let hints = vec![Slot::default()];
        Self {
            slots,
            contents,
            reserve: Reserve::default(),
            block: 0,
            by_page,
            hints,
            capacity,
            pinned: 0,
            hand: 0,
            delta_only,
            delta_only_bytes: 0,
        }
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// The most pages that still leave room for those that blocks will load.
    pub fn roomy(&self) -> usize {
        self.capacity * 7 / 8
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// How many more pages can become delta-only, with one record each, before all deltas take `bytes`.
    pub fn room_for_deltas(&self, bytes: usize) -> usize {
        bytes.saturating_sub(self.delta_only_bytes) / (DELTA_ONLY_BYTES + size_of::<Record>())
    }

    /// Looks for a page without making it less likely to be evicted.
    #[inline]
    pub fn peek(&self, page: PageIndex) -> Option<Slot> {
        self.follow(page, self.hints[self.hint_of(page)])
    }

    #[inline]
    pub fn find(&mut self, page: PageIndex) -> Option<Slot> {
        let (slot, hint) = (self.peek(page)?, self.hint_of(page));
        self.hints[hint] = slot;
        self.slots[slot.0].pin_state.used = 1;
        Some(slot)
    }

    /// [`Self::peek`], which is quicker if the page is still where it `was`.
    #[inline]
    pub fn follow(&self, page: PageIndex, was: Slot) -> Option<Slot> {
        let is_there = self.slots.get(was.0).is_some_and(|cached| cached.page == page.0);
        if is_there { Some(was) } else { self.look_up(page) }
    }

    #[inline(never)]
    fn look_up(&self, page: PageIndex) -> Option<Slot> {
        self.by_page.get(&page).copied()
    }

    /// Starts to bring in a page's hint.
    #[inline]
    pub fn prefetch_hint(&self, page: PageIndex) {
        prefetch_index(&self.hints, self.hint_of(page));
    }

    /// Starts to bring in a record and its slot, if its page is where the hint says.
    #[inline]
    pub fn prefetch_record(&self, address: u64) {
        let slot = self.hints[self.hint_of(PageIndex::of(address))];
        self.prefetch_slot(slot);
        self.contents.get(slot.0).inspect(|content| prefetch_index(content.record(address), 0));
    }

    /// Starts to bring in a slot, which need not exist.
    #[inline]
    pub fn prefetch_slot(&self, slot: Slot) {
        self.slots.get(slot.0).inspect(|&cached| prefetch_index(std::slice::from_ref(cached), 0));
    }

    #[inline]
    pub fn page(&self, slot: Slot) -> &Page {
        &self.contents[slot.0].page
    }

    /// The leaf that has this address, in the page in this slot.
    #[inline]
    pub fn leaf(&self, slot: Slot, address: u64) -> &Leaf {
        &self.page(slot).as_chunks().0[leaf_in_page(address)]
    }

    #[inline]
    pub fn record(&self, slot: Slot, address: u64) -> &Record {
        self.contents[slot.0].record(address)
    }

    /// Gives another value to a record whose page is pinned for it already.
    #[inline]
    pub fn overwrite(&mut self, slot: Slot, address: u64, record: Record) -> Record {
        let records = self.contents[slot.0].page.as_chunks_mut().0;
        std::mem::replace(&mut records[(address % RECORDS_PER_PAGE) as usize], record)
    }

    /// The delta of a delta-only page.
    pub fn changes(&self, page: PageIndex) -> Option<&Changes> {
        self.delta_only.get(&page).map(|delta_only| &delta_only.changes)
    }

    /// Caches a page, with its nodes at the same place in `inside`. If it was delta-only, its [`Self::changes`] must have been
    /// applied to the frame.
    pub fn insert(&mut self, page: PageIndex, frame: &Frame, inside: &mut Arena<PageNodes>) {
        let delta_only =
            self.take_delta_only(page).map(|DeltaOnly { pin_state, changes }| (pin_state, changes.which()));
        let ((pin_state, written), len) = (delta_only.unwrap_or_default(), self.slots.len());
        let cached = Cached {
            pin_state: PinState { used: 1, ..pin_state },
            written,
            page: page.0,
            ..Cached::zeroed()
        };
        let slot = if len >= self.capacity && len - self.pinned >= self.spare() {
            let slot = self.victim(false);
            let evicted = std::mem::replace(&mut self.slots[slot.0], cached);
            self.by_page.remove(&PageIndex(evicted.page));
            slot
        } else {
            self.contents.grow_from(&mut self.reserve);
            inside.grow_from(&mut self.reserve);
            Slot(self.slots.push(&cached))
        };
        self.contents[slot.0].page = frame.bytes;
        inside[slot.0] = frame.nodes;
        self.pinned += usize::from(pin_state.pins > 0);
        self.note_place(page, slot);
    }

    fn note_place(&mut self, page: PageIndex, slot: Slot) {
        self.by_page.insert(page, slot);
        if self.hints.len() < self.slots.len() {
            // Each hint is repeated at the index that has one more bit.
            self.hints.extend_from_within(..);
        }
        let hint = self.hint_of(page);
        self.hints[hint] = slot;
    }

    /// The accounts' pages count up from the table's start and the others down from its end, since both are dense.
    #[inline]
    fn hint_of(&self, page: PageIndex) -> usize {
        let index = if page < PageIndex::FIRST_ACCOUNT { !page.0 } else { page.0 };
        index as usize & (self.hints.len() - 1)
    }

    /// Writes a record. If this block has not written it before, returns its old value and takes a pin on the page.
    #[inline]
    pub fn write(&mut self, slot: Slot, address: u64, record: Record) -> Option<Record> {
        let old = self.overwrite(slot, address, record);
        let cached = &mut self.slots[slot.0];
        if cached.block != self.block {
            (cached.block, cached.written_in_block) = (self.block, Which::default());
        }
        if !cached.written_in_block.insert(address) {
            return None;
        }
        self.pinned += usize::from(cached.pin_state.pins == 0);
        cached.pin_state.pins += 1;
        cached.written.insert(address);
        Some(old)
    }

    /// Later writes belong to another block.
    pub fn end_block(&mut self) {
        self.block += 1;
    }

    /// Undoes a write, and releases its pin.
    pub fn unwrite(&mut self, was: Slot, address: u64, old: Record) {
        let page = PageIndex::of(address);
        match self.follow(page, was) {
            Some(slot) => _ = self.overwrite(slot, address, old),
            None => self.delta_only_mut(page).changes.set(address, old),
        }
        self.unpin(page, was);
    }

    /// Commits a write that came after this position, and says whether its page was clean until now. A dirty page holds one
    /// pin of its own, which takes the place of the write's.
    #[inline]
    pub fn commit_write(&mut self, page: PageIndex, was: Slot, after: Position) -> bool {
        let pin_state = self.pin_state_mut(page, was);
        let was_clean = pin_state.is_dirty == 0;
        if was_clean {
            (pin_state.is_dirty, pin_state.dirty_after) = (1, after.0);
        } else {
            pin_state.pins -= 1;
        }
        was_clean
    }

    /// Marks a dirty page as clean, and returns the position after which it had changed. It keeps its pin.
    pub fn clean(&mut self, page: PageIndex, was: Slot) -> Position {
        let pin_state = self.pin_state_mut(page, was);
        assert_eq!(std::mem::take(&mut pin_state.is_dirty), 1, "the page is dirty");
        Position(pin_state.dirty_after)
    }

    #[inline]
    fn pin_state_mut(&mut self, pinned: PageIndex, was: Slot) -> &mut PinState {
        match self.follow(pinned, was) {
            Some(slot) => &mut self.slots[slot.0].pin_state,
            None => &mut self.delta_only_mut(pinned).pin_state,
        }
    }

    pub fn unpin(&mut self, page: PageIndex, was: Slot) {
        if let Some(slot) = self.follow(page, was) {
            let cached = &mut self.slots[slot.0];
            cached.pin_state.pins -= 1;
            if cached.pin_state.pins == 0 {
                cached.written = Which::default();
                self.pinned -= 1;
            }
        } else {
            let pin_state = &mut self.delta_only_mut(page).pin_state;
            pin_state.pins -= 1;
            if pin_state.pins == 0 {
                self.take_delta_only(page);
            }
        }
    }

    /// Whether [`Self::shrink`] has anything to do.
    pub fn is_overfull(&self) -> bool {
        self.pinned > self.capacity - self.spare() || self.slots.len() > self.capacity
    }

    /// Evicts pages until the cache is within its capacity and has unpinned slots to spare. The tree must
    /// already have every write, because a delta-only page is checked against the tree when it is reloaded.
    pub fn shrink(&mut self, inside: &mut Arena<PageNodes>) {
        while self.pinned > self.capacity - self.spare() {
            let slot = self.victim(true);
            let Cached { pin_state, written, page, .. } = self.slots[slot.0];
            let changes = Changes::of(self.page(slot), written);
            self.evict(slot, inside);
            self.pinned -= 1;
            self.delta_only_bytes += DELTA_ONLY_BYTES + changes.bytes();
            self.delta_only.insert(PageIndex(page), DeltaOnly { pin_state, changes });
        }
        while self.slots.len() > self.capacity {
            let slot = self.victim(false);
            self.evict(slot, inside);
        }
    }

    /// How many slots are kept unpinned. With fewer, the clock hand would go all the way round for nearly
    /// every eviction.
    fn spare(&self) -> usize {
        (self.capacity / 32).max(MIN_SPARE.min(self.capacity.div_ceil(2)))
    }

    fn delta_only_mut(&mut self, page: PageIndex) -> &mut DeltaOnly {
        self.delta_only.get_mut(&page).expect("a pinned page is cached or delta-only")
    }

    fn take_delta_only(&mut self, page: PageIndex) -> Option<DeltaOnly> {
        self.delta_only
            .remove(&page)
            .inspect(|delta_only| self.delta_only_bytes -= DELTA_ONLY_BYTES + delta_only.changes.bytes())
    }

    fn evict(&mut self, slot: Slot, inside: &mut Arena<PageNodes>) {
        self.by_page.remove(&PageIndex(self.slots[slot.0].page));
        self.slots.swap_remove(slot.0);
        self.contents.swap_remove(slot.0);
        inside.swap_remove(slot.0);
        if let Some(moved) = self.slots.get(slot.0) {
            self.note_place(PageIndex(moved.page), slot);
        }
    }

    /// Advances the clock hand to a pinned or unpinned page that was not used recently. The cache must hold
    /// at least one page of that kind.
    fn victim(&mut self, is_pinned: bool) -> Slot {
        loop {
            self.hand = (self.hand + 1) % self.slots.len();
            let cached = &mut self.slots[self.hand as u32];
            if (cached.pin_state.pins > 0) == is_pinned && std::mem::take(&mut cached.pin_state.used) == 0 {
                return Slot(self.hand as u32);
            }
        }
    }
}
