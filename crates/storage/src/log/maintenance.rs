//! What the background lane does to segments: sealing, repairing and deleting them.
//!
//! Repair never deletes an intact entry before it has been copied and synced, nor effects that recovery may need.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochal_protocol::Position;
use parking_lot::RwLock;

use crate::StoreError;
use crate::data_dir::{DataDir, SegmentFile};
use crate::disk::{frame, parity};
use crate::error::Result;
use crate::log::backfill::Backfill;
use crate::log::catalog::{Segment, Stage};
use crate::log::hashing::Hashed;
use crate::log::scan::{Scan, scan_segment};
use crate::log::{bridges, lineage, remains, seams};

/// The archived position moves by a whole epoch at once, and flushes must not wait for all those deletions.
const FORGOTTEN_AT_ONCE: usize = 64;
/// Each takes three small reads, and neither a start nor a flush may wait for those of a long history.
const MEASURED_AT_ONCE: usize = 256;

/// Writes the indexes of finished segments to disk, and frees their memory.
pub fn seal(dir: &DataDir) -> Result<()> {
    let unsealed = dir.catalog().take_unsealed();
    for segment in unsealed {
        let current = dir.catalog().current(&segment).cloned();
        let Some(Segment { stage: Stage::Finished(index), name, leaves }) = current else { continue };
        let sealed = Segment { name, leaves, stage: Stage::Sealed };
        if let Some(file) = dir.disk().open(&name.to_string())? {
            file.sync()?;
            dir.keep_cached(file);
        }
        index.read().write(dir.disk(), &sealed.index_name())?;
        dir.catalog().insert(sealed);
    }
    Ok(())
}

/// Scans a segment that has no writer, and lists it in the catalog. If it is damaged beyond its parity, its intact entries are copied
/// to fill segments and it is discarded. So it is if it ends before the leaf `until`, which it once reached. `first` is the leaf at
/// which it began, if that is known.
pub fn adopt(dir: &DataDir, segment: &SegmentFile, first: Option<u64>, until: u64) -> Result<Scan> {
    segment.file.sync()?;
    parity::mend(dir.disk(), &segment.name.to_string())?;
    let Hashed { runs, index, scan: mut found, .. } = Hashed::of(segment, &BTreeSet::new())?;
    found.damaged |= runs.len() > 1 || runs.first().map_or(0, |run| run.leaves.end) < until;
    match index.filter(|_| !found.damaged) {
        Some(index) => dir.catalog().insert(Segment::finished(segment.name, Arc::new(RwLock::new(index)))),
        None => {
            if found.damaged {
                tracing::warn!(
                    "{} is damaged; keeping what is good, and asking peers for the rest",
                    segment.name
                );
                let (mut salvage, mut lost, mut next) =
                    (Backfill::salvaging(dir, segment.name), Vec::new(), 0);
                scan_segment(segment, |_, entries, new_nodes| {
                    lost.extend(Some(next..new_nodes.before().leaves()).filter(|gap| !gap.is_empty()));
                    next = new_nodes.after().leaves();
                    salvage.add(dir, entries, new_nodes)
                })?;
                lost.push(next..u64::MAX);
                seams::bridge(dir, segment.name, &lost)?;
                let reached = found.head.as_ref().map_or(0, |head| head.position().0);
                remains::keep(dir, segment, &lost, first, until.max(reached))?;
                salvage.finish(dir)?;
            }
            let effects_until =
                found.head.as_ref().filter(|_| found.damaged).map_or(0, |head| head.position().0);
            dir.catalog().discard(Segment {
                name: segment.name,
                leaves: 0..effects_until,
                stage: Stage::Sealed,
            });
        }
    }
    Ok(found)
}

/// Checks that some more of the segments that the start found reach the end of their last record, as a copy may not.
pub fn measure(dir: &DataDir) -> Result<()> {
    for segment in std::iter::from_fn(|| dir.catalog().unmeasured().pop()).take(MEASURED_AT_ONCE) {
        let is_short = dir.index_of(&segment).and_then(|index| match index.record(u64::MAX)? {
            Some((_, last)) => frame::is_cut_off(&*dir.open_segment(segment.name)?.file, last),
            None => Ok(true),
        });
        match is_short {
            Ok(false) => {}
            Ok(true) | Err(StoreError::Damaged(_)) => dir.catalog().suspect_on_disk(&segment),
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Rebuilds the segments in which reads met damage. Says where the last of them ended, if there were any.
pub fn repair(dir: &DataDir, backfill: &mut Backfill) -> Result<Option<Position>> {
    let mut repaired = None;
    let suspects = dir.catalog().suspects();
    for start in suspects {
        backfill.finish(dir)?;
        let mut catalog = dir.catalog();
        let segment = catalog.holding(start).filter(|segment| segment.leaves.start == start).cloned();
        if segment.as_ref().is_some_and(Segment::is_growing) {
            // The log lane ends it at its next sync.
            continue;
        }
        catalog.clear_suspect(start);
        let Some(segment) = segment else { continue };
        catalog.begin_repair(start);
        let is_foreign = catalog.lineage.take_foreign(segment.name);
        drop(catalog);
        repaired = repaired.max(Some(Position(segment.leaves.end)));
        if is_foreign {
            lineage::set_aside(dir, &segment)?;
            dir.catalog().end_repair();
            continue;
        }
        let nodes = match dir.index_of(&segment).and_then(|index| index.nodes()) {
            Err(StoreError::Damaged(_)) => Vec::new(),
            nodes => nodes?,
        };
        dir.disk().remove(&segment.index_name())?;
        match dir.disk().open(&segment.name.to_string())? {
            Some(file) => {
                // The archive's copy may be the only good one, so its manifest outlives any damage here.
                set_manifest_aside(dir, &segment)?;
                adopt(dir, &SegmentFile { name: segment.name, file }, Some(start), segment.leaves.end)?;
            }
            None => {
                tracing::warn!(
                    "{} is lost, or damaged in the archive; asking peers for its entries",
                    segment.name
                );
                set_manifest_aside(dir, &segment)?;
            }
        }
        bridges::keep(dir, nodes)?;
        dir.catalog().end_repair();
    }
    Ok(repaired)
}

/// Records durably that a segment is no longer known to be good. Its manifest is set aside and not deleted, so that the
/// segment can be taken back from the archive.
fn set_manifest_aside(dir: &DataDir, segment: &Segment) -> Result<()> {
    if dir.disk().open(&segment.manifest_name())?.is_some() {
        dir.disk().rename(&segment.manifest_name(), &segment.lost_name())?;
        dir.catalog().lost().insert(segment.name, segment.leaves.clone());
    }
    Ok(dir.disk().sync_dir()?)
}

/// Puts back into the history the lost segments that the archive holds after all. Says whether there were any.
pub fn take_back(dir: &DataDir, backfill: &mut Backfill) -> Result<bool> {
    let mut any = false;
    while let Some(segment) = { dir.catalog().lost().pop_found() } {
        let mut catalog = dir.catalog();
        if catalog.current(&segment).is_some_and(|held| held.leaves == segment.leaves) {
            // Only its index was damaged.
            catalog.lost().insert(segment.name, segment.leaves.clone());
            catalog.lost().searched(&segment, false);
            continue;
        }
        drop(catalog);
        // This may close the last gap, and a whole history must have been synced.
        backfill.finish(dir)?;
        dir.disk().rename(&segment.lost_name(), &segment.manifest_name())?;
        dir.disk().sync_dir()?;
        tracing::info!("the archive holds {} again", segment.name);
        dir.catalog().insert(segment);
        any = true;
    }
    Ok(any)
}

/// Forgets some of the oldest pruned segments, whose entries are left to the public archives. Their objects stay in
/// this node's own archive.
pub fn forget_exempt(dir: &DataDir) -> Result<()> {
    for _ in 0..FORGOTTEN_AT_ONCE {
        let Some(segment) = ({ dir.catalog().pop_exempt() }) else { break };
        dir.disk().remove(&segment.manifest_name())?;
        let summaries = dir.catalog().take_summaries_below(segment.leaves.end);
        summaries.iter().try_for_each(|summary| dir.disk().remove(&summary.name()))?;
    }
    Ok(())
}

/// Deletes discarded segments that hold no effects after `redo_from`, and the manifests and remains of what peers
/// have replaced.
pub fn sweep(dir: &DataDir, redo_from: Position) -> Result<()> {
    let spent = dir.catalog().take_garbage(redo_from);
    for segment in spent {
        let is_taken_back =
            dir.catalog().current(&segment).is_some_and(|held| matches!(held.stage, Stage::Pruned));
        if !is_taken_back {
            dir.disk().remove(&segment.manifest_name())?;
        }
        dir.disk().remove(&segment.index_name())?;
        dir.disk().remove(&segment.name.to_string())?;
        dir.disk().remove(&segment.parity_name())?;
        dir.disk().remove(&seams::name_for(segment.name))?;
    }
    while let Some(segment) = { dir.catalog().pop_replaced() } {
        dir.disk().remove(&segment.lost_name())?;
    }
    remains::sweep(dir)
}
