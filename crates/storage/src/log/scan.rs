//! Reads a whole segment, to rebuild what was in memory or to find what is still good in it.

use std::sync::Arc;

use epochal_ledger::grow_log_tree;
use epochal_protocol::log_tree::{Frontier, NewNodes};
use epochal_protocol::{Block, CertifiedCheckpoint, Entry, LedgerHead};

use crate::StoreError;
use crate::data_dir::SegmentFile;
use crate::disk::frame;
use crate::error::Result;
use crate::log::record::{self, Head, LogRecord};

/// What a scan of one segment found, apart from its entries.
#[derive(Default)]
pub struct Scan {
    /// Whether anything that had been synced is lost.
    pub damaged: bool,
    /// Whether a log segment got as far as the end of its preamble.
    pub begun: bool,
    /// The last head in the segment.
    pub head: Option<Head>,
    /// The blocks that may yet commit after that head.
    pub blocks: Vec<Block>,
    /// The checkpoints in the segment.
    pub checkpoints: Vec<Arc<CertifiedCheckpoint>>,
}

/// Whether these entries bear the positions that follow a tree.
fn are_placed(entries: &[Entry], before: &Frontier) -> bool {
    let after = |nth: usize| before.leaves().checked_add(nth as u64 + 1);
    entries.iter().enumerate().all(|(nth, entry)| Some(entry.position.0) == after(nth))
}

/// Reads every record of a segment. It calls `found` with the offset, the entries and the new tree nodes of each
/// record whose place in the log tree is known.
pub fn scan_segment(
    SegmentFile { name, file }: &SegmentFile,
    mut found: impl FnMut(u64, Vec<Entry>, &NewNodes) -> Result<()>,
) -> Result<Scan> {
    let (mut scan, mut blocks) = (Scan::default(), Vec::new());
    let lost_frames = frame::scan(&**file, name.marker, |frame| {
        match frame.decode() {
            Some(LogRecord::Block(block)) => blocks.push((frame.offset, *block)),
            Some(LogRecord::Checkpoint(checkpoint)) => scan.checkpoints.push(checkpoint),
            Some(LogRecord::Begin(head)) => (scan.begun, scan.head) = (true, head.map(|head| *head)),
            Some(LogRecord::Commit(head, steps)) => {
                if !steps.is_empty() {
                    let grown = scan.head.take().zip(record::entries_of(&steps, &**file, &blocks)?);
                    let grown = grown.filter(|(before, entries)| {
                        let LedgerHead { position, log_root, .. } = before.tip.ledger_head;
                        before.tip.frontier.matches(position.0, &log_root)
                            && are_placed(entries, &before.tip.frontier)
                    });
                    match grown
                        .map(|(before, entries)| (grow_log_tree(before.tip.frontier, &entries), entries))
                    {
                        Some((new_nodes, entries)) if *new_nodes.after() == head.tip.frontier => {
                            found(frame.offset, entries, &new_nodes)?;
                        }
                        _ => scan.damaged = true,
                    }
                }
                blocks.retain(|(_, block)| head.awaits(block.header()));
                (scan.begun, scan.head) = (true, Some(*head));
            }
            Some(LogRecord::Fill(before, entries))
                if before.peaks().count() == before.leaves().count_ones() as usize
                    && are_placed(&entries, &before) =>
            {
                let new_nodes = grow_log_tree(before, &entries);
                found(frame.offset, entries, &new_nodes)?;
            }
            Some(LogRecord::Witness) => {}
            Some(LogRecord::Fill(..)) | None => return Err(StoreError::Foreign(name.to_string())),
        }
        Ok(())
    })?;
    scan.damaged |= lost_frames;
    scan.blocks = blocks.into_iter().map(|(_, block)| block).collect();
    Ok(scan)
}
