//! The layout of the ledger's own records, which fill the half of the address space below the accounts.
//!
//! The header is at address 0, and the directory's digest and the table of currencies follow it. Everything else is
//! allocated from a heap that grows upward after them, so the region stays dense however
//! many clients, members and epochs there are.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::limits::MAX_CURRENCIES;
use epochal_protocol::state_tree::{FIRST_ACCOUNT, FIRST_CURRENCY, RECORDS_PER_LEAF, Record};
use epochal_protocol::{
    ClientId, DIRECTORY_RECORD, FIRST_SEGMENT, KeyTag, LIST_RECORDS, SPACED, Segments, Sender, codec,
};

use crate::state::{Damage, State};

pub const HEADER_RECORDS: u64 = DIRECTORY_RECORD;
const FIRST_ON_HEAP: u64 = FIRST_CURRENCY + MAX_CURRENCIES as u64;

/// Read access to one version of the state.
pub trait Records {
    fn record(&mut self, address: u64) -> Result<Record, Damage>;

    /// The records of the leaf that begins at this address.
    fn leaf(&mut self, address: u64) -> Result<Leaf, Damage> {
        let mut leaf = Leaf::default();
        (address..).zip(&mut leaf).try_for_each(|(at, record)| self.record(at).map(|read| *record = read))?;
        Ok(leaf)
    }

    /// Whether this tag is used while its sender's count is at this number, if these records keep that apart from the tree.
    fn recall_tag(&mut self, _: (Sender, KeyTag), _count: u64) -> Option<Result<bool, Damage>> {
        None
    }

    /// The value that [`spread`] laid over `width` records.
    fn gather<T: BorshDeserialize>(&mut self, address: u64, width: u64) -> Result<T, Damage>
    where
        Self: Sized,
    {
        let records: Vec<_> =
            (address..address + width).map(|at| self.record(at)).collect::<Result<_, _>>()?;
        T::deserialize(&mut records.as_flattened())
            .map_err(|error| Damage::new(format!("the record at {address} cannot be decoded: {error}")))
    }
}

/// The records of one leaf of the state's tree.
pub type Leaf = [Record; RECORDS_PER_LEAF as usize];

/// The speculative tip.
impl Records for State {
    fn record(&mut self, address: u64) -> Result<Record, Damage> {
        self.get(address)
    }

    fn leaf(&mut self, address: u64) -> Result<Leaf, Damage> {
        let mut leaf = Leaf::default();
        self.get_run(address, &mut leaf).map(|()| leaf)
    }
}

/// The state without its speculative writes.
pub struct Committed<'a>(pub &'a mut State);

impl Records for Committed<'_> {
    fn record(&mut self, address: u64) -> Result<Record, Damage> {
        self.0.committed(address)
    }
}

/// A value's encoding, padded with zeros to `width` records.
pub fn spread(value: &impl BorshSerialize, width: u64) -> Vec<Record> {
    let mut bytes = codec::encode(value);
    let room = width as usize * size_of::<Record>();
    assert!(bytes.len() <= room, "the limits keep every value within its slot");
    bytes.resize(room, 0);
    bytes.as_chunks().0.to_vec()
}

/// Adds the writes that turn `old`, or else zeros, into `new` in the `width` records from `at`.
pub fn differences<T: BorshSerialize>(
    at: u64,
    width: u64,
    new: &T,
    old: Option<&T>,
    into: &mut Vec<(u64, Record)>,
) {
    let pairs =
        spread(new, width).into_iter().zip(old.map_or_else(|| spread(&(), width), |old| spread(old, width)));
    into.extend(
        (at..).zip(pairs).filter(|(_, (new, old))| new != old).map(|(address, (new, _))| (address, new)),
    );
}

/// The same for each slot of a list. It skips the values that the two lists share.
pub fn list_differences<T: BorshSerialize>(
    addresses: impl Iterator<Item = u64>,
    width: u64,
    new: &[Arc<T>],
    old: Option<&Vec<Arc<T>>>,
    into: &mut Vec<(u64, Record)>,
) {
    for (index, (address, new)) in addresses.zip(new).enumerate() {
        let old = old.and_then(|old| old.get(index));
        if !old.is_some_and(|old| Arc::ptr_eq(old, new)) {
            differences(address, width, new, old, into);
        }
    }
}

/// A bump allocator of records. It holds the first address that has not been allocated.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Heap(u64);

impl Default for Heap {
    fn default() -> Self {
        Self(FIRST_ON_HEAP)
    }
}

impl Heap {
    /// Whether a member's request may still take from the heap. Members get the lower half. No request takes
    /// over 2^38 records, so much of the upper half is left for closes, which cannot be refused.
    pub fn is_open_to_members(self) -> bool {
        self.0 < FIRST_ACCOUNT / 2
    }

    /// Whether it will be open to members after any few hundred requests of clients. Between them those take at most a little
    /// more than it has already, since a table grows by doubling once it is full.
    pub fn is_far_from_full(self) -> bool {
        self.0 < FIRST_ACCOUNT / 16
    }

    /// Gives out this many records of zeros, and returns the address of the first.
    ///
    /// # Panics
    /// If they would lie on the accounts. That takes over 10^8 closes of the largest committee, after members
    /// have used up their half.
    pub fn take(&mut self, records: u64) -> u64 {
        assert!(records <= FIRST_ACCOUNT - self.0, "the heap ends where the accounts begin");
        self.0 += records;
        self.0 - records
    }

    /// Leaves records unused, up to the next multiple of this many.
    pub fn align(&mut self, records: u64) {
        self.take(self.0.next_multiple_of(records) - self.0);
    }
}

/// A list of slots of `WIDTH` records that never move. Each segment has twice the slots of the one before.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Table<const WIDTH: u64> {
    len: u64,
    segments: Vec<u64>,
}

impl<const WIDTH: u64> Table<WIDTH> {
    pub fn segments(&self) -> Segments<'_> {
        Segments(self.len, &self.segments)
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    /// The address of a slot, if it has been added.
    pub fn slot(&self, index: impl Into<u64>) -> Option<u64> {
        let index = index.into();
        let (segment, offset) = (index < self.len).then(|| Segments::locate(index))?;
        Some(self.segments[segment] + offset * WIDTH)
    }

    pub fn slots(&self) -> impl Iterator<Item = u64> {
        (0..self.len).filter_map(|index| self.slot(index))
    }

    /// Adds a slot of zeros, and returns its address.
    pub fn push(&mut self, heap: &mut Heap) -> u64 {
        let (segment, offset) = Segments::locate(self.len);
        if offset == 0 {
            self.segments.push(heap.take((FIRST_SEGMENT << segment) * WIDTH));
        }
        self.len += 1;
        self.segments[segment] + offset * WIDTH
    }

    /// Adds slots of zeros until there are at least this many.
    pub fn grow_to(&mut self, len: u64, heap: &mut Heap) {
        while self.len < len {
            self.push(heap);
        }
    }
}

/// The table of clients. Each segment is followed by an annex with their lists.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ClientTable {
    len: u64,
    segments: Vec<u64>,
}

impl ClientTable {
    pub fn segments(&self) -> Segments<'_> {
        Segments(self.len, &self.segments)
    }

    pub fn is_in_annex(&self, address: u64) -> bool {
        let after = self.segments.partition_point(|&segment| Segments::spacing(segment).0 <= address);
        after.checked_sub(1).is_some_and(|segment| {
            let (first, width) = Segments::spacing(self.segments[segment]);
            (width..width + 2 * LIST_RECORDS).contains(&((address - first) / (FIRST_SEGMENT << segment)))
        })
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    /// The address of a client's slot, if it has been added.
    #[inline]
    pub fn slot(&self, id: u32) -> Option<u64> {
        Some(self.segments().of_client(ClientId(id))?.0)
    }

    /// Adds a slot of zeros, and returns its address. If that takes a new segment and it `is_spaced`, the annex is the segment's
    /// sibling in the state tree, so the proof of a slot has no hash of only some of the lists.
    pub fn push(&mut self, heap: &mut Heap, is_spaced: bool) -> u64 {
        let (segment, offset) = Segments::locate(self.len);
        if offset == 0 {
            let mark = if is_spaced { SPACED } else { 0 };
            let records = (FIRST_SEGMENT << segment) * (Segments::spacing(mark).1 + 2 * LIST_RECORDS);
            heap.align(if is_spaced { records } else { 1 });
            self.segments.push(heap.take(records) + mark);
        }
        self.len += 1;
        self.slot((self.len - 1) as u32).expect("it has just been added")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the heap ends")]
    fn the_heap_never_gives_out_an_accounts_record() {
        Heap::default().take(FIRST_ACCOUNT - FIRST_ON_HEAP + 1);
    }

    #[test]
    fn tables_that_grow_side_by_side_never_share_a_record() {
        let (mut heap, mut wide, mut narrow) =
            (Heap::default(), Table::<3>::default(), Table::<1>::default());
        let mut taken = std::collections::BTreeSet::from_iter(0..FIRST_ON_HEAP);
        for index in 0..1000u64 {
            let (a, b) = (wide.push(&mut heap), narrow.push(&mut heap));
            assert_eq!(
                (wide.slot(index), narrow.slot(index), wide.slot(index + 1)),
                (Some(a), Some(b), None)
            );
            assert!([a, a + 1, a + 2, b].into_iter().all(|address| taken.insert(address)));
        }
        assert!(heap.0 < 2 * taken.len() as u64);
    }
}
