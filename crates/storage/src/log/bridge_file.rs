//! The file of the nodes by which proofs cross gaps. It is frames, and is only appended to.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::Hash;
use epochal_protocol::log_tree::Subtree;
use parking_lot::Mutex;

use crate::disk::frame::{self, Frame, Frames};
use crate::error::Result;
use crate::log::index::leaves_of;
use crate::{Disk, DiskFile, StoreError, disk};

/// Its name.
pub const FILE: &str = "bridges";

/// One frame of the file, or of one of [seams](super::seams).
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The first leaf and the end of the segment that these nodes span, unless they are from elsewhere.
    pub segment: Option<(u64, u64)>,
    /// Each node's level, index and hash.
    nodes: Vec<(u32, u64, Hash)>,
}

impl Record {
    /// A record of these nodes.
    pub fn new(segment: Option<(u64, u64)>, nodes: Vec<(Subtree, Hash)>) -> Self {
        Self {
            segment,
            nodes: nodes.into_iter().map(|(Subtree { level, index }, hash)| (level, index, hash)).collect(),
        }
    }

    /// Its nodes.
    pub fn into_nodes(self) -> impl Iterator<Item = (Subtree, Hash)> {
        self.nodes.into_iter().map(|(level, index, hash)| (Subtree { level, index }, hash))
    }

    /// Durably adds it to a file.
    pub fn append_to(&self, file: &dyn DiskFile) -> Result<()> {
        let mut frames = Frames::at(file.size()?);
        frames.push(self);
        frames.sync(file)
    }
}

/// What is known of the file.
#[derive(Default)]
pub struct BridgeFile {
    /// The segments that it spans, once it has been read for them.
    spanned: Mutex<Option<BTreeSet<(u64, u64)>>>,
    /// The gaps for which it was last read. Whoever writes it holds this lock.
    read_for: Mutex<Vec<Range<u64>>>,
}

/// Refuses a file in a later format, to which nothing may be appended.
pub fn check_format(disk: &dyn Disk) -> Result<()> {
    disk.open(FILE)?.map_or(Ok(()), |file| Frame::read(&*file, 0).map(drop))
}

/// Whether damage has taken the nodes that span any of the segments with these leaves. A bad frame alone does not show that, since
/// it stays in the file after its nodes have been added again.
pub fn has_lost_any(disk: &dyn Disk, segments: impl Iterator<Item = Range<u64>>) -> Result<bool> {
    let Some(file) = disk.open(FILE)? else { return Ok(false) };
    if frame::intact_length(&*file)? == file.size()? {
        return Ok(false);
    }
    let known = BridgeFile::default();
    segments
        .filter(|leaves| leaves.start > 0)
        .try_fold(false, |any, leaves| Ok(any || !known.spans(disk, &leaves)?))
}

impl BridgeFile {
    /// Whether it has the nodes that span the segment of these leaves.
    pub fn spans(&self, disk: &dyn Disk, leaves: &Range<u64>) -> Result<bool> {
        let mut spanned = self.spanned.lock();
        if spanned.is_none() {
            let mut segments = BTreeSet::new();
            each_record(disk, FILE, |record| segments.extend(record.segment))?;
            *spanned = Some(segments);
        }
        Ok(spanned.as_ref().is_some_and(|all| all.contains(&(leaves.start, leaves.end))))
    }

    /// Has the file read again when it is next needed. A sector that could not be read may have come back, and another may have
    /// rotted.
    pub fn forget(&self) {
        self.spanned.lock().take();
        self.read_for.lock().clear();
    }

    /// Durably adds those nodes.
    pub fn add_segment(
        &self,
        disk: &dyn Disk,
        leaves: &Range<u64>,
        nodes: Vec<(Subtree, Hash)>,
    ) -> Result<()> {
        let segment = (leaves.start, leaves.end);
        self.spanned.lock().iter_mut().for_each(|all| _ = all.insert(segment));
        let _writing = self.read_for.lock();
        append(disk, Some(segment), nodes)
    }

    /// Durably adds those of these nodes that end in one of the gaps.
    pub fn add_for_gaps(
        &self,
        disk: &dyn Disk,
        gaps: &[Range<u64>],
        mut nodes: Vec<(Subtree, Hash)>,
    ) -> Result<()> {
        nodes.retain(|&(subtree, _)| ends_in(gaps, subtree));
        if nodes.is_empty() {
            return Ok(());
        }
        let mut read_for = self.read_for.lock();
        read_for.clear();
        append(disk, None, nodes)
    }

    /// The nodes that end in these gaps, unless it has given them all already.
    pub fn read_if_new(
        &self,
        disk: &dyn Disk,
        gaps: Vec<Range<u64>>,
    ) -> Result<Option<BTreeMap<Subtree, Hash>>> {
        if gaps.is_empty() {
            return Ok(None);
        }
        let mut read_for = self.read_for.lock();
        if gaps.iter().all(|gap| read_for.iter().any(|old| old.start <= gap.start && gap.end <= old.end)) {
            return Ok(None);
        }
        let mut wanted = BTreeMap::new();
        each_record(disk, FILE, |record| {
            wanted.extend(record.into_nodes().filter(|&(subtree, _)| ends_in(&gaps, subtree)));
        })?;
        *read_for = gaps;
        Ok(Some(wanted))
    }
}

fn append(disk: &dyn Disk, segment: Option<(u64, u64)>, nodes: Vec<(Subtree, Hash)>) -> Result<()> {
    Record::new(segment, nodes).append_to(&*disk::open_or_create(disk, FILE)?)
}

fn ends_in(gaps: &[Range<u64>], subtree: Subtree) -> bool {
    gaps.iter().any(|gap| gap.contains(&(leaves_of(subtree).end - 1)))
}

/// Visits the intact records of a file, if it exists.
pub fn each_record(disk: &dyn Disk, name: &str, mut visit: impl FnMut(Record)) -> Result<()> {
    let Some(file) = disk.open(name)? else { return Ok(()) };
    frame::each_intact(&*file, |frame| {
        frame.decode().map(&mut visit).ok_or_else(|| StoreError::Foreign(name.into()))
    })
}
