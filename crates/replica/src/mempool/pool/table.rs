//! Requests by their ids, stored in the order of their arrival.
//!
//! A busy node holds more than its processor's caches do. But a block's requests came at about the same time, so their records
//! lie side by side, and finding one costs a single miss in a small index. Their bytes are not touched again, and are freed a
//! page at a time.

use std::hint::black_box;

use epochal_protocol::{Request, RequestId, RequestMap};
use foldhash::fast::FixedState;

/// The most requests in a page.
const PAGE: usize = 256;
/// A page is left as it is for so many sweeps, which is long enough for nearly all requests to be committed.
const SWEEPS_SPARED: u8 = 3;

/// So many requests are [warmed](Table::warm) together. What that loads stays in the processor's nearest cache.
pub(in crate::mempool) const WARMED: usize = 64;
/// A smaller table stays in the processor's caches by itself.
const CACHED: usize = 4096;

/// A record `T` for each request. Provided that it is [swept](Self::sweep) now and then, it keeps at most twice the bytes of its
/// requests, beside those that have come in the last few sweeps.
#[derive(Debug)]
pub(super) struct Table<T> {
    /// The [`place`] of each.
    index: RequestMap<u32, FixedState>,
    pages: Vec<Page<T>>,
    /// The pages that are empty, and the one that is being filled.
    free: Vec<u32>,
    open: Option<u32>,
}

#[derive(Debug)]
struct Page<T> {
    /// A request that has left stays here, and its record is `None`.
    requests: Vec<Request>,
    records: Vec<Option<T>>,
    held: usize,
    sweeps: u8,
}

/// A page's number and a slot in it, as one number.
fn place(page: u32, slot: usize) -> u32 {
    page * PAGE as u32 + slot as u32
}

fn page_and_slot(place: u32) -> (usize, usize) {
    (place as usize / PAGE, place as usize % PAGE)
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self::new(0)
    }
}

impl<T> Page<T> {
    const EMPTY: Self = Self { requests: Vec::new(), records: Vec::new(), held: 0, sweeps: 0 };

    fn iter(&self) -> impl Iterator<Item = (&Request, &T)> {
        self.requests
            .iter()
            .zip(&self.records)
            .filter_map(|(request, record)| Some((request, record.as_ref()?)))
    }

    fn is_mostly_gone(&self) -> bool {
        let held: usize = self.iter().map(|(request, _)| request.weight()).sum();
        2 * held < self.requests.iter().map(Request::weight).sum()
    }
}

impl<T> Table<T> {
    /// The seed must be secret, so that no client can choose sequences that collide.
    pub fn new(seed: u64) -> Self {
        let index = RequestMap::with_hasher(FixedState::with_seed(seed));
        Self { index, pages: Vec::new(), free: Vec::new(), open: None }
    }

    pub fn len(&self) -> usize {
        self.index.len()
    }

    pub fn get(&self, id: RequestId) -> Option<(&Request, &T)> {
        let (page, slot) = page_and_slot(self.index.get(id)?);
        let Page { requests, records, .. } = &self.pages[page];
        Some((&requests[slot], records[slot].as_ref()?))
    }

    pub fn get_mut(&mut self, id: RequestId) -> Option<(&Request, &mut T)> {
        let (page, slot) = page_and_slot(self.index.get(id)?);
        let Page { requests, records, .. } = &mut self.pages[page];
        Some((&requests[slot], records[slot].as_mut()?))
    }

    /// Brings the records of these requests into the processor's cache, and changes nothing.
    ///
    /// The processor waits for many loads at once only if little lies between them. So the misses of these short loops overlap,
    /// where those of the longer ones that follow would come one after another (group prefetching: Chen et al., 2004).
    pub fn warm(&self, ids: impl Iterator<Item = RequestId>) {
        if self.len() < CACHED {
            return;
        }
        let mut places = [None; WARMED];
        places.iter_mut().zip(ids).for_each(|(place, id)| *place = self.index.get(id));
        for (page, slot) in places.into_iter().flatten().map(page_and_slot) {
            black_box(self.pages[page].records[slot].is_some());
        }
    }

    /// All of them, in an order that depends only on what was added and removed.
    pub fn iter(&self) -> impl Iterator<Item = (&Request, &T)> {
        self.pages.iter().flat_map(Page::iter)
    }

    /// Adds a request, whose id must be new.
    pub fn insert(&mut self, request: Request, record: T) {
        let open = self.open.filter(|&open| self.pages[open as usize].records.len() < PAGE);
        let number = open.or_else(|| self.free.pop()).unwrap_or_else(|| {
            self.pages.push(Page::EMPTY);
            self.pages.len() as u32 - 1
        });
        let page = &mut self.pages[number as usize];
        // Under a light load a page is freed long before it is full.
        if page.records.is_empty() && self.index.len() >= PAGE {
            page.requests.reserve_exact(PAGE);
            page.records.reserve_exact(PAGE);
        }
        let before = self.index.insert(request.id(), place(number, page.records.len()));
        assert!(before.is_none(), "{request:?} is held already");
        page.requests.push(request);
        page.records.push(Some(record));
        page.held += 1;
        self.open = Some(number);
    }

    pub fn remove(&mut self, id: RequestId) -> Option<T> {
        let (number, slot) = page_and_slot(self.index.remove(id)?);
        let (page, number) = (&mut self.pages[number], number as u32);
        let record = page.records[slot].take();
        page.held -= 1;
        if page.held == 0 {
            *page = Page::EMPTY;
            self.open.take_if(|open| *open == number);
            self.free.push(number);
        }
        record
    }

    /// Copies out the requests that have stayed long. Each shares the buffer of the batch that it came in, and keeps its page's
    /// others too, so one unit of credit could otherwise hold megabytes for as long as its request waited.
    pub fn sweep(&mut self) {
        self.open = None;
        for (page, number) in self.pages.iter_mut().zip(0..).filter(|(page, _)| page.held > 0) {
            let is_due =
                page.sweeps == SWEEPS_SPARED || (page.sweeps > SWEEPS_SPARED && page.is_mostly_gone());
            page.sweeps = page.sweeps.saturating_add(1);
            if !is_due {
                continue;
            }
            page.requests =
                Request::copy_all(&Vec::from_iter(page.iter().map(|(request, _)| request.clone())));
            if page.held < page.records.len() {
                page.records.retain(Option::is_some);
                for (slot, request) in page.requests.iter().enumerate() {
                    self.index.insert(request.id(), place(number, slot));
                }
            }
            page.records.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use epochal_protocol::SeededRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::mempool::proposal_queue::tests::transfers;

    #[test]
    fn it_agrees_with_a_tree_through_any_arrivals_departures_and_sweeps() {
        let (requests, mut rng) = (transfers(0, 0..1500, 1), SeededRng::seed_from_u64(1));
        let (mut table, mut tree) = (Table::default(), BTreeMap::new());
        for step in 0..40_000 {
            let request = &requests[rng.random_range(0..requests.len())];
            let is_filling = step / 5000 % 2 == 0;
            assert_eq!(table.get(request.id()), tree.get(&request.id()).map(|record| (request, record)));
            if !is_filling || rng.random_ratio(1, 4) {
                assert_eq!(table.remove(request.id()), tree.remove(&request.id()));
            } else if let std::collections::btree_map::Entry::Vacant(place) = tree.entry(request.id()) {
                table.insert(request.clone(), *place.insert(step));
            }
            if step % 700 == 0 {
                table.sweep();
                assert_eq!(BTreeMap::from_iter(table.iter().map(|(it, record)| (it.id(), *record))), tree);
            }
        }
    }

    #[test]
    fn a_request_that_stays_long_keeps_neither_the_buffer_of_its_batch_nor_those_who_left_its_page() {
        let (mut table, mut batch) = (Table::default(), Request::copy_all(&transfers(0, 0..4, 1)));
        let (refused, ids) = (batch.pop().unwrap(), Vec::from_iter(batch.iter().map(Request::id)));
        batch.into_iter().for_each(|request| table.insert(request, ()));
        assert!(!refused.bytes().is_unique());
        (0..=SWEEPS_SPARED).for_each(|_| table.sweep());
        assert!(refused.bytes().is_unique());

        ids[..2].iter().for_each(|id| table.remove(*id).unwrap());
        table.sweep();
        assert!(table.get(ids[2]).unwrap().0.bytes().is_unique());
    }
}
