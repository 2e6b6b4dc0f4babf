//! Keeps the nodes of the log tree by which proofs cross a gap that begins inside a segment.
//!
//! Entries are lost a record at a time. An entry before a lost record needs, of the gap, only the largest subtrees that continue
//! from where that record began. Those are the segment's *seams*: a few hashes for each record, in a file beside it. They are
//! deleted when it is pruned, since an archived segment is lost whole or not at all.
//!
//! A repair hands the seams of what it has lost to the [bridges](super::bridges).

use std::ops::Range;

use crate::data_dir::DataDir;
use crate::disk::{self, frame};
use crate::error::Result;
use crate::file_names::SegmentName;
use crate::log::bridge_file::{self, Record};
use crate::log::catalog::Segment;
use crate::log::scan::scan_segment;
use crate::log::seam_finder::SeamFinder;

const PREFIX: &str = "seams-";

/// The name of the file of a segment's seams.
pub fn name_for(segment: SegmentName) -> String {
    format!("{PREFIX}{segment}")
}

/// The name of the segment whose seams have this name. Any other name gives `None`.
pub fn segment_of(name: &str) -> Option<&str> {
    name.strip_prefix(PREFIX)
}

/// Durably adds the seams of a growing segment, but for the first so many. Says how many are then saved.
pub fn save_from(dir: &DataDir, segment: &Segment, saved: usize) -> Result<usize> {
    let new = segment.open_index().map_or(Vec::new(), |index| index.read().seams()[saved..].to_vec());
    let count = saved + new.len();
    if !new.is_empty() {
        Record::new(None, new).append_to(&*disk::open_or_create(dir.disk(), &name_for(segment.name))?)?;
    }
    Ok(count)
}

/// Whether a closed segment has all its seams, intact.
pub fn are_kept(dir: &DataDir, segment: &Segment) -> Result<bool> {
    let Some(file) = dir.disk().open(&name_for(segment.name))? else { return Ok(false) };
    Ok(frame::load::<Record>(&*file, 0)?
        .is_some_and(|all| all.segment == Some((segment.leaves.start, segment.leaves.end))))
}

/// Makes sure that a closed segment has all its seams. Unless it was closed in this run, that means hashing its entries.
pub fn keep_all(dir: &DataDir, segment: &Segment) -> Result<()> {
    let remembered = dir.catalog().take_seams(segment.leaves.start);
    if are_kept(dir, segment)? {
        return Ok(());
    }
    let nodes = match remembered {
        Some(nodes) => nodes,
        None => {
            let mut seams = SeamFinder::default();
            let scan = scan_segment(&dir.open_segment(segment.name)?, |_, _, new_nodes| {
                seams.add(new_nodes, true);
                Ok(())
            })?;
            if scan.damaged {
                return Ok(());
            }
            seams.found
        }
    };
    let (name, record) =
        (name_for(segment.name), Record::new(Some((segment.leaves.start, segment.leaves.end)), nodes));
    disk::write_whole(dir.disk(), &name, |file| record.append_to(file))?;
    dir.disk().sync_dir()?;
    // It may have been pruned meanwhile.
    if dir.disk().open(&segment.name.to_string())?.is_none() {
        dir.disk().remove(&name)?;
    }
    Ok(())
}

/// Keeps as bridges those seams of a damaged segment that end among the leaves which it has lost.
pub fn bridge(dir: &DataDir, segment: SegmentName, lost: &[Range<u64>]) -> Result<()> {
    let mut nodes = Vec::new();
    bridge_file::each_record(dir.disk(), &name_for(segment), |record| nodes.extend(record.into_nodes()))?;
    dir.bridge_file().add_for_gaps(dir.disk(), lost, nodes)
}
