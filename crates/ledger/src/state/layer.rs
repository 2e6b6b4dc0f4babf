//! A block's undo log: the value that each record had before the block first wrote it.

use std::ops::Range;

use epochal_protocol::state_tree::{RECORDS_PER_LEAF, Record};

use super::cache::Slot;
use super::page::PageIndex;

/// A record's value before a speculative write. Each holds a pin on its page.
#[derive(Clone, Copy)]
pub(super) struct Replaced {
    pub address: u64,
    /// Where its page was then.
    pub slot: Slot,
    pub old: Record,
}

impl Replaced {
    pub fn page(&self) -> PageIndex {
        PageIndex::of(self.address)
    }
}

/// Divides ascending writes by their pages.
pub(super) fn by_page(writes: &[Replaced]) -> impl Iterator<Item = &[Replaced]> {
    writes.chunk_by(|a, b| a.page() == b.page())
}

/// Divides ascending writes by their leaves.
pub(super) fn by_leaf(writes: &[Replaced]) -> impl Iterator<Item = &[Replaced]> {
    writes.chunk_by(|a, b| a.address / RECORDS_PER_LEAF == b.address / RECORDS_PER_LEAF)
}

/// Those of some ascending writes that are in a range of addresses.
pub(super) fn within(writes: &[Replaced], range: Range<u64>) -> &[Replaced] {
    let rest = &writes[writes.partition_point(|replaced| replaced.address < range.start)..];
    &rest[..rest.iter().take_while(|replaced| replaced.address < range.end).count()]
}
