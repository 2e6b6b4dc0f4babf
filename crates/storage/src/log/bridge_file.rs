//! The file of the nodes by which proofs cross gaps. It is frames, and is only appended to.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::Hash;
use epochal_protocol::log_tree::{Subtree, cover};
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

/// What damage has taken from the file. A bad frame alone shows nothing, since it stays after its nodes have been added again.
pub enum Loss {
    /// Nodes that span a segment which is still held, and from which they can be worked out again.
    OverSegment,
    /// Nodes without which no proof crosses the gap that begins at this leaf.
    OverGap(u64),
}

/// The worst loss, for a node that has bridged the `segments` with these leaves, and lacks these `gaps`.
pub fn loss(
    disk: &dyn Disk,
    mut segments: impl Iterator<Item = Range<u64>>,
    gaps: &[Range<u64>],
) -> Result<Option<Loss>> {
    let Some(file) = disk.open(FILE)? else { return Ok(None) };
    if frame::intact_length(&*file)? == file.size()? {
        return Ok(None);
    }
    // The segment after a gap begins with the peaks of all before it.
    let mut known = BTreeSet::from_iter(gaps.iter().flat_map(|gap| cover(0..gap.end)));
    let mut spanned = BTreeSet::new();
    each_record(disk, FILE, |record| {
        spanned.extend(record.segment);
        known.extend(
            record.into_nodes().map(|(subtree, _)| subtree).filter(|&subtree| ends_in(gaps, subtree)),
        );
    })?;
    let is_crossed = |gap: &Range<u64>| {
        let mut within = cover(gap.start..u64::MAX).take_while(|&subtree| leaves_of(subtree).end <= gap.end);
        within.all(|subtree| follows_from(&known, subtree))
    };
    if let Some(gap) = gaps.iter().rfind(|gap| !is_crossed(gap)) {
        return Ok(Some(Loss::OverGap(gap.start)));
    }
    let lacks = |leaves: Range<u64>| leaves.start > 0 && !spanned.contains(&(leaves.start, leaves.end));
    Ok(segments.any(lacks).then_some(Loss::OverSegment))
}

fn follows_from(known: &BTreeSet<Subtree>, subtree: Subtree) -> bool {
    let child = |nth| Subtree { level: subtree.level - 1, index: 2 * subtree.index + nth };
    known.contains(&subtree) || (subtree.level > 0 && (0..2).all(|nth| follows_from(known, child(nth))))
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
