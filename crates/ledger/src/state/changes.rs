//! A page's delta: the records in which it may differ from the file. A typical delta takes about a thirtieth
//! of the page's memory.

use bytemuck::{Pod, Zeroable};
use epochal_protocol::state_tree::Record;

use super::page::{Page, RECORDS_PER_PAGE};

/// A bitmap of a page's records.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Which(u128);

impl Which {
    /// Returns whether the record is new to it.
    #[inline]
    pub fn insert(&mut self, address: u64) -> bool {
        let before = self.0;
        self.0 |= 1 << (address % RECORDS_PER_PAGE);
        self.0 != before
    }

    /// The indexes of the set bits, in ascending order.
    fn places(self) -> impl Iterator<Item = usize> {
        let rest = std::iter::successors(Some(self.0), |bits| Some(bits & bits.wrapping_sub(1)));
        rest.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize)
    }
}

/// The changed records of one page. The values are absolute, so applying them is idempotent, and it does not
/// matter which of them the file has already.
#[derive(Clone, Debug)]
pub struct Changes {
    which: Which,
    records: Box<[Record]>,
}

impl Changes {
    pub(super) fn of(page: &Page, which: Which) -> Self {
        Self { which, records: which.places().map(|place| page.as_chunks().0[place]).collect() }
    }

    /// Gives a new value to one of the records that it holds.
    pub(super) fn set(&mut self, address: u64, record: Record) {
        let nth = self.which.places().position(|place| place as u64 == address % RECORDS_PER_PAGE);
        self.records[nth.expect("the record was written")] = record;
    }

    pub(super) fn which(&self) -> Which {
        self.which
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&*self.records)
    }

    /// Each word of the changed records, with its offset in the page.
    pub fn words(&self) -> impl Iterator<Item = (usize, [u8; 8])> {
        self.which.places().zip(&self.records).flat_map(|(place, record)| {
            (place * size_of::<Record>()..).step_by(8).zip(record.as_chunks().0.iter().copied())
        })
    }

    /// Brings the file's page up to date.
    pub fn apply(&self, page: &mut Page) {
        self.which
            .places()
            .zip(&self.records)
            .for_each(|(place, record)| page.as_chunks_mut().0[place] = *record);
    }
}
