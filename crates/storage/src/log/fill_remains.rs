//! Finds the bytes of the entries in the damaged records of a fill segment.
//!
//! Nodes group fetched entries into records differently, but an entry's encoding is the same everywhere. So without the records'
//! headers, all copies are stretches of one stream of bytes, and each can be cut to begin at a given position.

use std::ops::Range;

use epochal_protocol::Hash;
use epochal_protocol::log_tree::Frontier;

use crate::DiskFile;
use crate::data_dir::{DataDir, SegmentFile};
use crate::disk::frame::{self, HEADER_BYTES};
use crate::error::Result;
use crate::log::reader::Reader;
use crate::log::record::LogRecord;

/// Each run of a segment's leaves whose records are damaged, with what is left of their entries. The segment began at the leaf
/// `first`, if that is known, and reached `until`.
pub fn damaged_runs(
    segment: &SegmentFile,
    first: Option<u64>,
    until: u64,
) -> Result<Vec<(Range<u64>, Vec<u8>)>> {
    let (mut between, mut offset, mut leaf) = (Vec::new(), 0, first);
    frame::scan(&*segment.file, segment.name.marker, |frame| {
        if let Some(LogRecord::Fill(before, entries)) = frame.decode() {
            between.push((offset..frame.offset, leaf, before.leaves()));
            (offset, leaf) = (frame.end(), Some(before.leaves() + entries.len() as u64));
        }
        Ok(())
    })?;
    between.push((offset..segment.file.size()?, leaf, until));
    let mut runs = Vec::new();
    for (bytes, start, end) in between {
        if !bytes.is_empty() && start.is_none_or(|start| start < end) {
            let (start, entries) = entries_in(&*segment.file, bytes, start)?;
            runs.extend(start.filter(|&start| start < end).map(|start| (start..end, entries)));
        }
    }
    Ok(runs)
}

/// The first leaf of the damaged records in these bytes of a file, and their entries end to end. A record's own word for its first
/// leaf is taken only for want of a better.
fn entries_in(
    file: &dyn DiskFile,
    mut bytes: Range<u64>,
    mut first: Option<u64>,
) -> Result<(Option<u64>, Vec<u8>)> {
    let (mut entries, mut known) = (Vec::new(), first);
    while !bytes.is_empty() {
        let body = frame::unchecked_body(file, bytes.clone())?;
        bytes.start += (HEADER_BYTES + body.len()) as u64;
        let claimed = body.get(1..).and_then(<[u8]>::first_chunk).map(|leaves| u64::from_le_bytes(*leaves));
        let Some(leaf) = known.take().or(claimed) else { continue };
        first.get_or_insert(leaf);
        entries.extend(body.get(bytes_before_entries(leaf)?..).unwrap_or_default());
    }
    Ok((first, entries))
}

/// How far into its record the entry at this leaf lies, if it is the record's first.
fn bytes_before_entries(leaf: u64) -> Result<usize> {
    let before = Frontier::new(leaf, vec![Hash::ZERO; leaf.count_ones() as usize])
        .expect("it has a peak for each bit");
    Ok(borsh::object_length(&LogRecord::Fill(before, Vec::new()))?)
}

/// Cuts the entries of these leaves off the start of a run. That takes their lengths, so the disk must have them again.
pub fn without(dir: &DataDir, leaves: Range<u64>, mut run: Vec<u8>) -> Result<Option<Vec<u8>>> {
    let (mut reader, mut bytes) = (Reader::new(dir), 0);
    for leaf in leaves {
        let Some(entry) = reader.local_entry(leaf)? else { return Ok(None) };
        bytes += borsh::object_length(&entry)?;
    }
    Ok((bytes < run.len()).then(|| run.split_off(bytes)))
}
