//! Start-up: finds the end of the log, and opens the ledger there.
//!
//! It reads the segments that have no index, which is normally only the last, and the effects that the state file
//! may lack. Recovery is idempotent: after a crash at any point in it, the next start recovers in the same way.

use std::collections::{BTreeMap, BTreeSet};

use epochal_ledger::Ledger;
use epochal_protocol::{Block, Position};

use crate::StoreError;
use crate::data_dir::{DataDir, SegmentFile};
use crate::disk::{self, frame, parity};
use crate::error::Result;
use crate::file_names::{INDEX, Kind, LOST, MANIFEST, SegmentName, SenderRanges, UNFINISHED};
use crate::log::catalog::{Segment, Stage};
use crate::log::record::Head;
use crate::log::tail::Tail;
use crate::log::{maintenance, seams};
use crate::state::effects::LogSegment;
use crate::state::file::StateFile;
use crate::state::redo::Redo;
use crate::state::watermarks::Watermarks;

/// What start-up learns from the log.
#[derive(Default)]
pub struct LogEnd {
    /// The last head that was logged, or `None` if the node has never had a state.
    pub head: Option<Head>,
    /// The logged blocks that may yet commit.
    pub blocks: Vec<Block>,
    /// The log segments on the local disk, oldest first.
    pub segments: Vec<LogSegment>,
    /// The newest segment, if it has lost records that had been synced. The head may then be older than it was.
    pub damaged: Option<SegmentName>,
}

/// Fills the catalog from `names`, a listing of the folder, and finds the end of the log.
pub fn read_log(dir: &DataDir, names: &[String]) -> Result<LogEnd> {
    let segments: BTreeSet<_> = names.iter().filter_map(|name| SegmentName::parse(name)).collect();
    let has = |file: &str| names.binary_search_by(|name| name.as_str().cmp(file)).is_ok();
    let mut sealed = BTreeMap::new();
    let found = names.iter().filter_map(|name| SegmentName::parse(name.split('.').next()?));
    found.for_each(|name| dir.catalog().lineage.doubt(name));
    for name in names {
        match SegmentName::parse_beside(name, INDEX) {
            Some((segment, leaves)) if segments.contains(&segment) && !sealed.contains_key(&segment) => {
                sealed.insert(segment, leaves);
            }
            Some(_) => dir.disk().remove(name)?,
            None if name.ends_with(UNFINISHED) => dir.disk().remove(name)?,
            None if parity::protected_by(name).or(seams::segment_of(name)).is_some_and(|file| !has(file)) => {
                dir.disk().remove(name)?
            }
            None => {}
        }
    }
    for (name, leaves) in names.iter().filter_map(|name| SegmentName::parse_beside(name, MANIFEST)) {
        if !segments.contains(&name) {
            dir.catalog().unread().extend(dir.options().reads_back.then_some(leaves.start));
            dir.catalog().insert(Segment { name, leaves, stage: Stage::Pruned });
        }
    }
    for (name, leaves) in names.iter().filter_map(|name| SegmentName::parse_beside(name, LOST)) {
        dir.catalog().lost().insert(name, leaves);
    }
    names
        .iter()
        .filter_map(|name| SenderRanges::parse(name))
        .for_each(|summary| dir.catalog().add_summary(&summary));
    let (mut end, mut found_head) = (LogEnd::default(), false);
    let tail = Tail::of(dir.disk(), names)?;
    end.damaged = tail.lost;
    for segment in tail.segments {
        if parity::Growing::restore_end(dir.disk(), &segment.to_string())? {
            end.damaged = Some(segment);
        }
    }
    if let Some(name) = end.damaged {
        tracing::warn!("{name} is missing or cut short, so the log ends earlier than it did");
    }
    for &name in segments.iter().rev() {
        let may_hold_head = name.kind == Kind::Log && !found_head;
        let (mut until, mut index) = (Position(0), None);
        match sealed.remove(&name) {
            Some(leaves) if !may_hold_head => {
                (until, index) = (Position(leaves.end), Some(name.beside(&leaves, INDEX)));
                let segment = Segment { name, leaves, stage: Stage::Sealed };
                if !has(&segment.parity_name()) {
                    dir.catalog().mark_parity_due(segment.leaves.start);
                }
                if dir.options().reads_back {
                    dir.catalog().unread().insert(segment.leaves.start);
                }
                dir.catalog().unmeasured().push(segment.clone());
                dir.catalog().insert(segment);
            }
            stale_index => {
                stale_index.map_or(Ok(()), |leaves| dir.disk().remove(&name.beside(&leaves, INDEX)))?;
                // The newest segment of a backup can be shorter than what was archived of it later. No other can.
                let uploaded = |extension| {
                    let all = names.iter().filter_map(|file| SegmentName::parse_beside(file, extension));
                    all.filter(|(of, _)| *of == name && !may_hold_head)
                        .map(|(_, leaves)| leaves)
                        .max_by_key(|it| it.end)
                };
                let reached =
                    [MANIFEST, LOST].into_iter().filter_map(uploaded).map(|leaves| leaves.end).max();
                // Wrong bytes at the end of the log would pass for a torn tail, and what was promised would be forgotten.
                let open = if may_hold_head { DataDir::open_strictly } else { DataDir::open };
                let segment = SegmentFile { name, file: open(dir, &name.to_string())? };
                // The last run may have ended on a failed sync.
                let synced = frame::synced_length(&*segment.file, name.marker)?;
                disk::write_again(&*dir.open_strictly(&name.to_string())?, synced)?;
                let scan = maintenance::adopt(dir, &segment, None, reached.unwrap_or(0))?;
                if let Some(leaves) = uploaded(MANIFEST).filter(|_| scan.damaged) {
                    dir.catalog().insert(Segment { name, leaves, stage: Stage::Pruned });
                }
                scan.checkpoints.iter().for_each(|checkpoint| dir.checkpoints().add_logged(checkpoint));
                until = scan.head.as_ref().map_or(until, Head::position);
                if may_hold_head
                    && (scan.damaged || parity::Growing::shows_damage(dir.disk(), &name.to_string())?)
                {
                    end.damaged = Some(name);
                }
                if may_hold_head && scan.begun {
                    (end.head, end.blocks, found_head) = (scan.head, scan.blocks, true);
                }
            }
        }
        end.segments.extend((name.kind == Kind::Log).then_some(LogSegment { name, until, index }));
    }
    if end.head.as_ref().is_some_and(|head| !head.is_consistent()) {
        return Err(StoreError::Uncertified);
    }
    end.segments.reverse();
    end.blocks.retain(|block| end.head.as_ref().is_none_or(|head| head.awaits(block.header())));
    Ok(end)
}

/// Opens the ledger at the log's head. Gives `None` if the state must be synced or salvaged, and leaves its watermarks as they are.
pub fn read_state(
    dir: &DataDir,
    state: &mut StateFile,
    log: &LogEnd,
    marks: Watermarks,
) -> Result<Option<Ledger>> {
    let redo = log.head.as_ref().map(|head| Redo { dir, segments: &log.segments, marks, tip: &head.tip });
    let run = || redo.as_ref().map_or(Ok(None), |redo| redo.run(state));
    let mut redone = run()?;
    if redone.is_none() && mend_segments_after(dir, log, marks.oldest())? {
        state.pages.dirty.clear();
        redone = run()?;
    }
    let Some((ledger, marks)) = redone else {
        tracing::warn!("the state does not match the log, and must be mended with the help of peers");
        return Ok(None);
    };
    state.resume(dir, marks)?;
    Ok(Some(ledger))
}

/// Mends the segments that hold effects after a position, and says whether any had rotted.
fn mend_segments_after(dir: &DataDir, log: &LogEnd, position: Position) -> Result<bool> {
    let mut needed = log.segments.iter().filter(|segment| segment.until > position);
    needed.try_fold(false, |any, segment| Ok(parity::mend(dir.disk(), &segment.name.to_string())? || any))
}
