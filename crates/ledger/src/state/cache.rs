//! The pages that are in memory. Those that the file lacks are pinned, and the rest leave by a clock.

use std::ops::{Index, IndexMut};

use epochal_protocol::Position;
use epochal_protocol::state_tree::{LEAF_BYTES, Record};
use prefetch_index::prefetch_index;
use rustc_hash::FxHashMap;

use super::hashing::Node;
use super::page::{LEAVES_PER_PAGE, Page, PageIndex, RECORDS_PER_PAGE};

const CACHE_LINE: usize = 64;

/// A place in the cache. It holds the same page for as long as it is pinned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Slot(u32);

/// A page with the hashes of its leaves, so that a write costs the hash of one leaf and not eight.
pub(super) struct Frame {
    pub bytes: Page,
    pub leaves: [Node; LEAVES_PER_PAGE],
}

impl Frame {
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

    pub fn record_mut(&mut self, address: u64) -> &mut Record {
        &mut self.bytes.as_chunks_mut().0[(address % RECORDS_PER_PAGE) as usize]
    }
}

pub(super) struct Cached {
    pub frame: Box<Frame>,
    /// If the file lacks committed changes to the page, the position just before the first of them.
    pub dirty_after: Option<Position>,
    page: PageIndex,
    pins: u32,
    used: bool,
}

pub(super) struct Cache {
    slots: Vec<Cached>,
    by_page: FxHashMap<PageIndex, Slot>,
    /// Exceeded only while nearly everything is pinned.
    capacity: usize,
    pinned: usize,
    hand: usize,
}

impl Cache {
    pub fn new(bytes: usize) -> Self {
        let capacity = (bytes / (size_of::<Frame>() + size_of::<Cached>())).max(1);
        Self { slots: Vec::new(), by_page: FxHashMap::default(), capacity, pinned: 0, hand: 0 }
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// So many pages leave room for those that blocks bring in.
    pub fn roomy(&self) -> usize {
        self.capacity * 7 / 8
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn pinned(&self) -> usize {
        self.pinned
    }

    /// Looks for a page without making it less likely to be evicted.
    pub fn peek(&self, page: PageIndex) -> Option<Slot> {
        self.by_page.get(&page).copied()
    }

    pub fn find(&mut self, page: PageIndex) -> Option<Slot> {
        let slot = self.peek(page)?;
        self[slot].used = true;
        Some(slot)
    }

    pub fn insert(&mut self, page: PageIndex, frame: Box<Frame>) -> Slot {
        let cached = Cached { frame, dirty_after: None, page, pins: 0, used: true };
        let at = match self.victim() {
            Some(at) => {
                self.by_page.remove(&std::mem::replace(&mut self.slots[at], cached).page);
                at
            }
            None => {
                self.slots.push(cached);
                self.slots.len() - 1
            }
        };
        let slot = Slot(at.try_into().expect("a cache is smaller than 16 TiB"));
        self.by_page.insert(page, slot);
        slot
    }

    pub fn pin(&mut self, slot: Slot) {
        self.pinned += usize::from(self[slot].pins == 0);
        self[slot].pins += 1;
    }

    pub fn unpin(&mut self, slot: Slot) {
        self[slot].pins -= 1;
        self.pinned -= usize::from(self[slot].pins == 0);
    }

    /// Gives back what was taken beyond the capacity.
    pub fn shrink(&mut self) {
        while self.slots.len() > self.capacity
            && let Some(cached) = self.slots.pop_if(|cached| cached.pins == 0)
        {
            self.by_page.remove(&cached.page);
        }
    }

    fn victim(&mut self) -> Option<usize> {
        let len = self.slots.len();
        // With so few to choose from, the hand would go round for nearly every page.
        if len < self.capacity || len - self.pinned <= len / 32 {
            return None;
        }
        // Slots beyond the capacity are left alone if others will do, so that they can be given back.
        let within = if self.pinned < self.capacity - self.capacity / 32 { self.capacity } else { len };
        loop {
            self.hand = (self.hand + 1) % within;
            let cached = &mut self.slots[self.hand];
            if cached.pins == 0 && !std::mem::take(&mut cached.used) {
                return Some(self.hand);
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
