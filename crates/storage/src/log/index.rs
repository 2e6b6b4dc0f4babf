//! One segment's index: position to record, request to position, and the upper nodes of the log tree.
//!
//! It grows in memory with its segment, and is then written out once, off the voting path.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::log_tree::{Frontier, NewNodes, Subtree};
use epochal_protocol::{Entry, Hash, RequestId, Sender, Sequence};
use parking_lot::RwLock;

use crate::disk::sorted_table::{self, Cursor, SortedTable, TableWriter};
use crate::error::Result;
use crate::log::seam_finder::SeamFinder;
use crate::{Disk, DiskFile};

/// Nodes below this level of the log tree are recomputed from their entries. It is part of the format.
pub const LOWEST_KEPT_LEVEL: u32 = 5;

/// How far a client's request may well be logged from where its sequence would put it. More costs only time.
const USUAL_DISORDER: usize = 4096;

/// One past a subtree's last leaf, and its level: the order in which subtrees are completed.
type NodeKey = (u64, u8);

/// The leaves under a node of the log tree.
pub fn leaves_of(subtree: Subtree) -> Range<u64> {
    subtree.index << subtree.level..(subtree.index + 1) << subtree.level
}

/// The index of a segment that is not yet sealed, in memory.
pub struct OpenIndex {
    start: Frontier,
    end: u64,
    /// Each record's first leaf, and its offset.
    records: Vec<(u64, u64)>,
    nodes: Vec<(NodeKey, Hash)>,
    /// In the order of the log, so that adding one is a push. Leaves count from `start`.
    requests: BTreeMap<Sender, Vec<(Sequence, u32)>>,
    /// They have a file of their own.
    seams: SeamFinder,
}

impl OpenIndex {
    /// An empty index for a segment that follows the log tree `start`.
    pub fn new(start: Frontier) -> Self {
        Self {
            end: start.leaves(),
            start,
            records: Vec::new(),
            nodes: Vec::new(),
            requests: BTreeMap::new(),
            seams: SeamFinder::default(),
        }
    }

    /// The leaves that have been indexed.
    pub fn leaves(&self) -> Range<u64> {
        self.start.leaves()..self.end
    }

    /// The segment's [seams](super::seams) so far.
    pub fn seams(&self) -> &[(Subtree, Hash)] {
        &self.seams.found
    }

    /// Adds the next entries, which are among those of the record at `offset`.
    pub fn add(&mut self, offset: u64, entries: &[Entry], new_nodes: &NewNodes) {
        let begins_record = self.records.last().is_none_or(|&(_, last)| last != offset);
        self.seams.add(new_nodes, begins_record);
        if begins_record {
            self.records.push((self.end, offset));
        }
        for entry in entries {
            debug_assert_eq!(entry.position.0, self.end + 1, "a segment has no gap");
            if let Some((request, _)) = entry.request() {
                let RequestId { sender, sequence } = request.id();
                self.requests
                    .entry(sender)
                    .or_default()
                    .push((sequence, (self.end - self.start.leaves()) as u32));
            }
            self.end += 1;
            for level in LOWEST_KEPT_LEVEL..=self.end.trailing_zeros() {
                let hash = new_nodes.get(Subtree { level, index: (self.end >> level) - 1 });
                self.nodes.push(((self.end, level as u8), hash.expect("these entries completed it")));
            }
        }
    }

    /// The requests ascend, and are all one sender's.
    fn find(&self, ids: &[RequestId]) -> BTreeMap<RequestId, u32> {
        let (sender, mut found) = (ids[0].sender, BTreeMap::new());
        let used = self.requests.get(&sender).map_or(&[][..], Vec::as_slice);
        let mut sought = Vec::from_iter(ids.iter().map(|id| id.sequence));
        // A client uses each sequence once, and nearly in order. So each search starts where its sequence should be.
        if matches!(sender, Sender::Client(_)) {
            sought.retain(|&sequence| {
                let likely = used.partition_point(|&(other, _)| other < sequence);
                let near = [0, USUAL_DISORDER].into_iter().find_map(|reach| {
                    let near = &used[likely.saturating_sub(reach)..used.len().min(likely + reach + 1)];
                    near.iter().find(|(other, _)| *other == sequence)
                });
                found.extend(near.map(|&(_, nth)| (RequestId { sender, sequence }, nth)));
                near.is_none()
            });
        }
        let (Some(&least), Some(&most)) = (sought.first(), sought.last()) else { return found };
        for &(sequence, nth) in used.iter().rev() {
            if (least..=most).contains(&sequence) && sought.binary_search(&sequence).is_ok() {
                found.entry(RequestId { sender, sequence }).or_insert(nth);
                if found.len() == ids.len() {
                    break;
                }
            }
        }
        found
    }

    /// Writes the index as a file of sorted tables.
    pub fn write(&self, disk: &dyn Disk, name: &str) -> Result<()> {
        let (writer, head) = self.tables();
        writer.finish(&head, disk, name)
    }

    /// The requests among these leaves, ascending.
    pub fn requests_among(&self, leaves: &Range<u64>) -> Vec<RequestId> {
        let all = self.requests.iter().flat_map(|(&sender, used)| {
            let among =
                used.iter().filter(|(_, nth)| leaves.contains(&(self.start.leaves() + u64::from(*nth))));
            among.map(move |&(sequence, _)| RequestId { sender, sequence })
        });
        let mut ids = Vec::from_iter(all);
        ids.sort_unstable();
        ids
    }

    /// Whether a file is this index.
    pub fn is_written_in(&self, file: &dyn DiskFile) -> Result<bool> {
        let (writer, head) = self.tables();
        writer.would_write(&head, file)
    }

    fn tables(&self) -> (TableWriter, IndexHead) {
        let requests = self.requests.iter().flat_map(|(&sender, used)| {
            let mut used = used.clone();
            used.sort_unstable();
            used.into_iter().map(move |(sequence, leaf)| (RequestId { sender, sequence }, leaf))
        });
        let mut writer = TableWriter::new();
        let head = IndexHead {
            start: self.start.clone(),
            records: writer.table(self.records.iter().copied()),
            nodes: writer.table(self.nodes.iter().copied()),
            requests: writer.table(requests),
        };
        (writer, head)
    }
}

/// The head of an index file: the log tree before the segment, and the directory of each table.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct IndexHead {
    start: Frontier,
    /// Maps each record's first leaf to its offset in the segment.
    pub records: SortedTable<u64>,
    nodes: SortedTable<NodeKey>,
    /// Maps each request to its place in the segment.
    pub requests: SortedTable<RequestId>,
}

/// A segment's index, in memory or on disk.
pub enum Index {
    Open(Arc<RwLock<OpenIndex>>),
    Sealed(Box<SealedIndex>),
}

/// An index file that is open for lookups.
pub struct SealedIndex {
    file: Arc<dyn DiskFile>,
    head: IndexHead,
    records: RefCell<Cursor<u64, u64>>,
    nodes: RefCell<Cursor<NodeKey, Hash>>,
}

impl Index {
    /// Opens an index file, reading only its head.
    pub fn sealed(file: Arc<dyn DiskFile>) -> Result<Self> {
        let head = sorted_table::read_head(&*file)?;
        Ok(Self::Sealed(Box::new(SealedIndex {
            file,
            head,
            records: RefCell::default(),
            nodes: RefCell::default(),
        })))
    }

    /// The log tree just before the segment.
    pub fn start(&self) -> Frontier {
        match self {
            Self::Open(index) => index.read().start.clone(),
            Self::Sealed(index) => index.head.start.clone(),
        }
    }

    /// The first leaf and the offset of the record that holds `leaf`.
    pub fn record(&self, leaf: u64) -> Result<Option<(u64, u64)>> {
        match self {
            Self::Open(index) => Ok(sorted_table::floor(&index.read().records, leaf).copied()),
            Self::Sealed(index) => {
                index.head.records.floor(&*index.file, leaf, &mut index.records.borrow_mut())
            }
        }
    }

    /// A subtree that the segment completed, if it is high enough to be kept.
    pub fn node(&self, subtree: Subtree) -> Result<Option<Hash>> {
        let key = (leaves_of(subtree).end, subtree.level as u8);
        let row = match self {
            Self::Open(index) => sorted_table::floor(&index.read().nodes, key).copied(),
            Self::Sealed(index) => {
                index.head.nodes.floor(&*index.file, key, &mut index.nodes.borrow_mut())?
            }
        };
        Ok(row.filter(|row| row.0 == key).map(|row| row.1))
    }

    /// All the subtrees that it keeps.
    pub fn nodes(&self) -> Result<Vec<(Subtree, Hash)>> {
        let rows = match self {
            Self::Open(index) => index.read().nodes.clone(),
            Self::Sealed(index) => index.head.nodes.rows(&*index.file)?,
        };
        let subtree = |(end, level): NodeKey| Subtree { level: level.into(), index: (end >> level) - 1 };
        Ok(rows.into_iter().map(|(key, hash)| (subtree(key), hash)).collect())
    }

    /// The leaf of each of the ascending `ids` that is in this segment. A node's own requests all share one id, for
    /// which this gives the last.
    pub fn find(&self, ids: &[RequestId]) -> Result<BTreeMap<RequestId, u64>> {
        let found = match self {
            Self::Open(index) => {
                // The lock is taken anew for each sender, since the log lane may want it.
                ids.chunk_by(|a, b| a.sender == b.sender).flat_map(|ids| index.read().find(ids)).collect()
            }
            Self::Sealed(index) => index.head.requests.get_each(&*index.file, ids)?,
        };
        let start = self.start().leaves();
        Ok(found.into_iter().map(|(id, nth)| (id, start + u64::from(nth))).collect())
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::ClientId;

    use super::*;

    #[test]
    fn a_request_is_found_however_far_it_was_logged_from_its_place_in_the_sequence() {
        let sender = Sender::Client(ClientId(0));
        let mut logged = Vec::from_iter(0..4 * USUAL_DISORDER as u64);
        logged.swap(3, 3 * USUAL_DISORDER);
        logged[100..600].reverse();
        let mut index = OpenIndex::new(Frontier::default());
        index.requests.insert(sender, logged.iter().copied().map(Sequence).zip(0..).collect());

        let sought = [0, 3, 150, 599, 700, 3 * USUAL_DISORDER as u64, u64::MAX];
        let ids = sought.map(|sequence| RequestId { sender, sequence: Sequence(sequence) });
        let found = index.find(&ids).into_iter().map(|(id, nth)| [id.sequence.0, logged[nth as usize]]);
        assert!(found.eq(sought[..6].iter().map(|&sequence| [sequence; 2])));
    }
}
