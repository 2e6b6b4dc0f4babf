//! The page cache, with CLOCK (second-chance) eviction.
//!
//! A page with changes that the file lacks is pinned. When nearly all pages are pinned, some become
//! *delta-only*: the cache keeps only their changed records, and applies them when the page is next read from
//! the file. The cache's size therefore does not limit how many pages can be dirty.

use std::ops::{Index, IndexMut};

use epochal_protocol::Position;
use epochal_protocol::state_tree::{LEAF_BYTES, Record};
use prefetch_index::prefetch_index;
use rustc_hash::FxHashMap;

use super::changes::{Changes, Which};
use super::hashing::Node;
use super::page::{LEAVES_PER_PAGE, Page, PageIndex, RECORDS_PER_PAGE};
use crate::parallel;

const CACHE_LINE: usize = 64;

/// Pinned pages leave this many places free, so that pages which are read ahead last until they are used.
const MIN_SPARE: usize = 512;
/// The overhead of a delta-only page: its entry in a hash table that is half full.
const DELTA_ONLY_BYTES: usize = 2 * size_of::<(PageIndex, DeltaOnly)>();
/// What the allocator spends on keeping track of a frame, and the page's share of the hints.
const BOOKKEEPING_BYTES: usize = 160;

type Leaves = [Node; LEAVES_PER_PAGE];

/// An index into the cache. A pinned page stays in its slot until the next [`Cache::shrink`], after which the
/// slot is only a hint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Slot(u32);

/// A page with the hashes of its leaves, so that a write rehashes one leaf and not eight. The two are boxed
/// separately because each is a power of two in size, and the allocator would round a joint box up by nearly
/// a fifth.
pub(super) struct Frame {
    pub bytes: Box<Page>,
    pub leaves: Box<Leaves>,
}

impl Frame {
    pub fn new(bytes: &Page, leaves: &Leaves) -> Self {
        Self { bytes: Box::new(*bytes), leaves: Box::new(*leaves) }
    }

    pub fn record(&self, address: u64) -> &Record {
        &self.bytes.as_chunks().0[(address % RECORDS_PER_PAGE) as usize]
    }

    /// Starts to bring in all that rehashing one leaf will read.
    pub fn prefetch_leaf(&self, leaf: usize) {
        let leaf = &self.bytes.as_chunks::<LEAF_BYTES>().0[leaf];
        for bytes in [&leaf[..], self.leaves.as_flattened()] {
            (0..bytes.len())
                .step_by(CACHE_LINE)
                .chain([bytes.len() - 1])
                .for_each(|at| prefetch_index(bytes, at));
        }
    }

    fn record_mut(&mut self, address: u64) -> &mut Record {
        &mut self.bytes.as_chunks_mut().0[(address % RECORDS_PER_PAGE) as usize]
    }
}

/// Why a page cannot simply be dropped, or had better not be.
#[derive(Default)]
struct PinState {
    pins: u32,
    /// If the file lacks committed changes to the page, the position just before the first of them.
    dirty_after: Option<Position>,
    /// Whether the page has been used since the clock hand last passed it.
    used: bool,
}

/// It fills one of the processor's cache lines, so that one prefetch brings all that a read or a write needs.
#[repr(align(64))]
pub(super) struct Cached {
    pub frame: Frame,
    pin_state: PinState,
    /// All that has been written since the page last had no pin.
    written: Which,
    page: PageIndex,
}

const _: () = assert!(size_of::<Cached>() == CACHE_LINE);

/// What remains of a pinned page that was evicted.
struct DeltaOnly {
    pin_state: PinState,
    changes: Changes,
}

pub(super) struct Cache {
    slots: Vec<Cached>,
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
    pub const BYTES_PER_PAGE: usize = size_of::<(Page, Leaves, Cached)>() + BOOKKEEPING_BYTES;

    pub fn new(bytes: usize) -> Self {
        let capacity = (bytes / Self::BYTES_PER_PAGE).max(1);
        let (slots, by_page, delta_only) = Default::default();
        let hints = vec![Slot::default()];
        Self { slots, by_page, hints, capacity, pinned: 0, hand: 0, delta_only, delta_only_bytes: 0 }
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
        self[slot].pin_state.used = true;
        Some(slot)
    }

    /// [`Self::peek`], which is quicker if the page is still where it `was`.
    #[inline]
    pub fn follow(&self, page: PageIndex, was: Slot) -> Option<Slot> {
        let is_there = self.slots.get(was.0 as usize).is_some_and(|cached| cached.page == page);
        if is_there { Some(was) } else { self.by_page.get(&page).copied() }
    }

    /// Starts to bring in what [`Self::peek`] will read for these pages.
    pub fn prefetch_pages(&self, pages: impl Iterator<Item = PageIndex> + Clone) {
        let hints = pages.map(|page| self.hint_of(page));
        hints.clone().for_each(|hint| prefetch_index(&self.hints, hint));
        hints.for_each(|hint| self.prefetch_slot(self.hints[hint]));
    }

    /// Starts to bring in a slot, which need not exist.
    pub fn prefetch_slot(&self, slot: Slot) {
        prefetch_index(&self.slots, slot.0 as usize);
    }

    /// The frames in these slots, which must all differ.
    pub fn frames_mut(&mut self, slots: impl Iterator<Item = Slot>) -> impl Iterator<Item = &mut Frame> {
        let cached = parallel::borrow_each(&mut self.slots, slots.map(|slot| slot.0));
        cached.into_iter().map(|cached| &mut cached.frame)
    }

    /// The delta of a delta-only page.
    pub fn changes(&self, page: PageIndex) -> Option<&Changes> {
        self.delta_only.get(&page).map(|delta_only| &delta_only.changes)
    }

    /// Caches a page. If it was delta-only, its [`Self::changes`] must have been applied to the frame.
    pub fn insert(&mut self, page: PageIndex, frame: Frame) -> Slot {
        let delta_only =
            self.take_delta_only(page).map(|DeltaOnly { pin_state, changes }| (pin_state, changes.which()));
        let ((pin_state, written), len) = (delta_only.unwrap_or_default(), self.slots.len());
        let cached = Cached { frame, pin_state: PinState { used: true, ..pin_state }, written, page };
        let is_pinned = cached.pin_state.pins > 0;
        let slot = if len >= self.capacity && len - self.pinned >= self.spare() {
            let slot = self.victim(false);
            let evicted = std::mem::replace(&mut self[slot], cached);
            self.by_page.remove(&evicted.page);
            slot
        } else {
            self.slots.push(cached);
            Slot(len.try_into().expect("a cache is smaller than 16 TiB"))
        };
        self.pinned += usize::from(is_pinned);
        self.note_place(page, slot);
        slot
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

    /// Writes a record and returns its old value. The write holds a pin on the page.
    #[inline]
    pub fn write(&mut self, slot: Slot, address: u64, record: Record) -> Record {
        self.pinned += usize::from(self[slot].pin_state.pins == 0);
        let cached = &mut self[slot];
        cached.pin_state.pins += 1;
        cached.written.insert(address);
        std::mem::replace(cached.frame.record_mut(address), record)
    }

    /// Undoes a write, and releases its pin.
    pub fn unwrite(&mut self, was: Slot, address: u64, old: Record) {
        let page = PageIndex::of(address);
        match self.follow(page, was) {
            Some(slot) => *self[slot].frame.record_mut(address) = old,
            None => self.delta_only_mut(page).changes.set(address, old),
        }
        self.unpin(page, was);
    }

    /// The position after which the file lacks committed changes to a pinned page.
    pub fn dirty_after(&mut self, page: PageIndex, was: Slot) -> &mut Option<Position> {
        match self.follow(page, was) {
            Some(slot) => &mut self[slot].pin_state.dirty_after,
            None => &mut self.delta_only_mut(page).pin_state.dirty_after,
        }
    }

    pub fn unpin(&mut self, page: PageIndex, was: Slot) {
        if let Some(slot) = self.follow(page, was) {
            self[slot].pin_state.pins -= 1;
            if self[slot].pin_state.pins == 0 {
                self[slot].written = Which::default();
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

    /// Evicts pages until the cache is within its capacity and has unpinned slots to spare. The tree must
    /// already have every write, because a delta-only page is checked against the tree when it is reloaded.
    pub fn shrink(&mut self) {
        while self.pinned > self.capacity - self.spare() {
            let Cached { frame, pin_state, written, page, .. } = self.evict(true);
            let changes = Changes::of(&frame.bytes, written);
            self.pinned -= 1;
            self.delta_only_bytes += DELTA_ONLY_BYTES + changes.bytes();
            self.delta_only.insert(page, DeltaOnly { pin_state, changes });
        }
        while self.slots.len() > self.capacity {
            self.evict(false);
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

    fn evict(&mut self, is_pinned: bool) -> Cached {
        let slot = self.victim(is_pinned);
        let evicted = self.slots.swap_remove(slot.0 as usize);
        self.by_page.remove(&evicted.page);
        if let Some(moved) = self.slots.get(slot.0 as usize) {
            self.note_place(moved.page, slot);
        }
        evicted
    }

    /// Advances the clock hand to a pinned or unpinned page that was not used recently. The cache must hold
    /// at least one page of that kind.
    fn victim(&mut self, is_pinned: bool) -> Slot {
        loop {
            self.hand = (self.hand + 1) % self.slots.len();
            let cached = &mut self.slots[self.hand];
            if (cached.pin_state.pins > 0) == is_pinned && !std::mem::take(&mut cached.pin_state.used) {
                return Slot(self.hand as u32);
            }
        }
    }
}

impl Index<Slot> for Cache {
    type Output = Cached;
    fn index(&self, slot: Slot) -> &Cached {
        &self.slots[slot.0 as usize]
    }
}

impl IndexMut<Slot> for Cache {
    fn index_mut(&mut self, slot: Slot) -> &mut Cached {
        &mut self.slots[slot.0 as usize]
    }
}
