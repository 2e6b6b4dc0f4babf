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
use crate::{Disk, StoreError};

const FILE: &str = "bridges";

/// One frame of the file.
#[derive(BorshSerialize, BorshDeserialize)]
struct Record {
    /// The first leaf and the end of the segment that these nodes span, unless they are from elsewhere.
    segment: Option<(u64, u64)>,
    /// Each node's level, index and hash.
    nodes: Vec<(u32, u64, Hash)>,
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

impl BridgeFile {
    /// Whether it has the nodes that span the segment of these leaves.
    pub fn spans(&self, disk: &dyn Disk, leaves: &Range<u64>) -> Result<bool> {
        let mut spanned = self.spanned.lock();
        if spanned.is_none() {
            let mut segments = BTreeSet::new();
            each_record(disk, |record| segments.extend(record.segment))?;
            *spanned = Some(segments);
        }
        Ok(spanned.as_ref().is_some_and(|all| all.contains(&(leaves.start, leaves.end))))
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
        each_record(disk, |record| {
            let nodes = record.nodes.into_iter().map(|(level, index, hash)| (Subtree { level, index }, hash));
            wanted.extend(nodes.filter(|&(subtree, _)| ends_in(&gaps, subtree)));
        })?;
        *read_for = gaps;
        Ok(Some(wanted))
    }
}

fn append(disk: &dyn Disk, segment: Option<(u64, u64)>, nodes: Vec<(Subtree, Hash)>) -> Result<()> {
    let file = match disk.open(FILE)? {
        Some(file) => file,
        None => disk.create(FILE).and_then(|file| disk.sync_dir().map(|()| file))?,
    };
    let nodes = nodes.into_iter().map(|(Subtree { level, index }, hash)| (level, index, hash)).collect();
    let mut frames = Frames::at(file.size()?);
    frames.push(&Record { segment, nodes });
    frames.sync(&*file)
}

fn ends_in(gaps: &[Range<u64>], subtree: Subtree) -> bool {
    gaps.iter().any(|gap| gap.contains(&(leaves_of(subtree).end - 1)))
}

fn each_record(disk: &dyn Disk, mut visit: impl FnMut(Record)) -> Result<()> {
    let Some(file) = disk.open(FILE)? else { return Ok(()) };
    frame::each_intact(&*file, |frame| {
        frame.decode().map(&mut visit).ok_or_else(|| StoreError::Foreign(FILE.into()))
    })
}
