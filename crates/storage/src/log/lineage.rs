//! Shows that the segments which a start found lead to the head of the log, and sets aside those that do not.
//!
//! An *anchor* is a root that the log is known to have had at some length: the head's, or one from a peer's verified proof. The
//! segment below an anchor is [hashed](super::hashing). If it reaches that root it is *proved*, and the root at its start is the next
//! anchor. If not it is *foreign*, and its leaves become a gap.
//!
//! It keeps three invariants:
//!
//! 1. A proof that draws on a segment which is not yet proved is verified before it is served. So nothing waits for the hashing.
//! 2. A segment that another covers is kept until that one is proved.
//! 3. A foreign segment is renamed and never deleted, since the head that judged it may have come from a false backup too.

use std::collections::BTreeMap;

use epochal_protocol::Hash;
use epochal_protocol::log_tree::Frontier;

use crate::data_dir::{DataDir, SegmentFile};
use crate::disk::meter::Meter;
use crate::error::Result;
use crate::file_names::FOREIGN;
use crate::log::catalog::{Catalog, Segment, Stage};
use crate::log::hashing::Hashed;
use crate::log::reader::Reader;
use crate::log::seams;
use crate::{Advice, StoreError, archive};

/// One step ends once it has read this much. Each segment counts for a 64th of that at least.
const STEP_BYTES: u64 = 4 << 20;

impl Catalog {
    /// Makes the head an anchor, once a state has been found to match it.
    pub fn anchor_head(&mut self) {
        let (len, root) = self.head();
        let ends = self.segments_from(len).map(|segment| segment.leaves.end).filter(|&end| end > len);
        self.lineage.beyond_head = ends.collect();
        self.lineage.anchor(len, root);
    }

    /// Makes an anchor of the root before a segment that has these true roots, unless the one below is proved already.
    fn pass_anchor_below(&mut self, segment: &Segment, roots: &BTreeMap<u64, Hash>) {
        let start = segment.leaves.start;
        if start > 0 && !self.holding(start - 1).is_some_and(|below| self.lineage.is_proved(below.name)) {
            self.lineage.anchor(start, roots[&start]);
        }
    }

    /// Each anchor that has a segment below it, the highest first.
    fn anchored(&self) -> impl Iterator<Item = (u64, Hash, &Segment)> {
        let anchors = self.lineage.anchors.iter().rev();
        anchors.filter_map(|(&len, &root)| Some((len, root, self.holding(len - 1)?)))
    }

    /// Whether a segment is hashed only when the pruned ones are read back, since that downloads it.
    fn is_put_off(&self, segment: &Segment) -> bool {
        matches!(segment.stage, Stage::Pruned)
            && !self.lineage.is_proved(segment.name)
            && !self.lineage.is_in_doubt
    }

    /// Whether some segment has yet to be held against its anchor by [`step`].
    pub fn is_proving(&self) -> bool {
        self.anchored().any(|(.., segment)| !self.is_put_off(segment))
    }

    /// Whether that is so after a proof has failed.
    pub fn is_seeking_fault(&self) -> bool {
        self.lineage.is_in_doubt && self.is_proving()
    }

    /// Whether an anchor waits above a pruned segment.
    pub fn has_pruned_to_prove(&self) -> bool {
        self.anchored().any(|(.., segment)| self.is_put_off(segment))
    }
}

/// What a step may read.
#[derive(Clone, Copy)]
pub struct Reach {
    /// Whether the node's own archive answers.
    pub archive: bool,
    /// Whether a large segment may be hashed. A lane must not wait for that.
    pub large: bool,
}

/// Holds a few more segments against their anchors, and says whether there were any.
pub fn step(dir: &DataDir, reach: Reach) -> Result<bool> {
    anchor_passed(dir)?;
    let mut spent = 0;
    while spent < STEP_BYTES {
        let catalog = dir.catalog();
        // The reading back mends a segment first, and leaves it in the page cache.
        let is_due = |(.., segment): &(u64, Hash, &Segment)| {
            !catalog.is_suspect(segment.leaves.start)
                && match segment.stage {
                    Stage::Pruned => reach.archive && !catalog.is_put_off(segment),
                    _ => !catalog.is_unread(segment.leaves.start),
                }
        };
        let Some((len, root, segment)) = catalog.anchored().find(is_due) else { break };
        let (segment, is_proved) = (segment.clone(), catalog.lineage.is_proved(segment.name));
        drop(catalog);
        let size = dir.disk().open(&segment.name.to_string())?.map_or(Ok(0), |file| file.size())?;
        if !is_proved && !reach.large && size > STEP_BYTES {
            break;
        }
        let meter = Meter::default();
        let judged = if is_proved {
            compare(dir, &segment, (len, root))
        } else {
            judge(dir, &segment, (len, root), &meter).map(|()| true)
        };
        match judged {
            Ok(true) => spent += meter.total().max(STEP_BYTES / 64),
            Err(StoreError::Damaged(_)) if matches!(segment.stage, Stage::Pruned) => {
                dir.catalog().suspect(&segment);
                spent += STEP_BYTES / 64;
            }
            Err(StoreError::Damaged(_)) => {
                dir.catalog().suspect_on_disk(&segment);
                spent += STEP_BYTES / 64;
            }
            Ok(false) | Err(StoreError::Archive(_)) => break,
            Err(error) => return Err(error),
        }
    }
    Ok(spent > 0)
}

/// Anchors the segments that lay beyond the head, as the log reaches them.
fn anchor_passed(dir: &DataDir) -> Result<()> {
    let catalog = dir.catalog();
    let ((len, root), Some(&end)) = (catalog.head(), catalog.lineage.beyond_head.first()) else {
        return Ok(());
    };
    let is_entered =
        len > 0 && catalog.holding(len - 1).is_some_and(|it| !catalog.lineage.is_proved(it.name));
    drop(catalog);
    if len >= end {
        let root = Reader::new(dir).root_after(end)?;
        let lineage = &mut dir.catalog().lineage;
        lineage.beyond_head.remove(&end);
        root.into_iter().for_each(|root| lineage.anchor(end, root));
    } else if is_entered && dir.catalog().lineage.is_in_doubt {
        dir.catalog().lineage.anchor(len, root);
    }
    Ok(())
}

/// Holds a proved segment against an anchor, and says whether it could. They differ only if the head that proved it was false, and a
/// copy of the state has replaced that.
fn compare(dir: &DataDir, segment: &Segment, (len, root): (u64, Hash)) -> Result<bool> {
    let Some(own) = Reader::new(dir).root_in(segment.clone(), len)? else { return Ok(false) };
    let mut catalog = dir.catalog();
    if own == root {
        catalog.lineage.anchors.remove(&len);
    } else {
        let below = catalog.segments_from(0).take_while(|it| it.leaves.start < len);
        Vec::from_iter(below.map(|it| it.name)).into_iter().for_each(|name| catalog.lineage.doubt(name));
        catalog.lineage.raise_doubt();
    }
    Ok(true)
}

/// Hashes a segment, and proves it or puts it up to be set aside.
fn judge(dir: &DataDir, segment: &Segment, (len, root): (u64, Hash), meter: &Meter) -> Result<()> {
    let end = segment.leaves.end;
    let at_end = if len == end { Some(root) } else { Reader::new(dir).root_after(end)? };
    let (roots, _) = hash(dir, segment, len, meter)?;
    let mut catalog = dir.catalog();
    if catalog.current(segment).is_none() {
        return Ok(());
    }
    if roots[&len] == root && at_end.is_none_or(|root| roots[&end] == root) {
        catalog.lineage.anchors.remove(&len);
        catalog.pass_anchor_below(segment, &roots);
        if at_end.is_some() {
            catalog.accept(segment.name);
        }
    } else {
        catalog.lineage.foreign.insert(segment.name);
        catalog.suspect(segment);
    }
    Ok(())
}

/// Hashes a closed segment out of turn, and proves it if it leads to the head by way of the later ones. Otherwise the fault may be in any of
/// those, so it is sought from the head down. Says how many bytes that read.
pub fn prove_alone(dir: &DataDir, segment: &Segment) -> Result<u64> {
    let meter = Meter::default();
    let (roots, end) = hash(dir, segment, segment.leaves.end, &meter)?;
    let head = dir.catalog().head();
    let is_proved = Reader::new(dir).leads_to(&end, head)? == Some(true);
    let mut catalog = dir.catalog();
    if is_proved {
        catalog.accept(segment.name);
        catalog.pass_anchor_below(segment, &roots);
    } else {
        catalog.lineage.raise_doubt();
    }
    Ok(meter.total())
}

/// A closed segment's roots at both ends and at `len`, and the tree after it. It fails with [`StoreError::Damaged`] unless the segment
/// is whole, and its index follows from it. A summary that hides any of its requests is deleted.
fn hash(
    dir: &DataDir,
    segment: &Segment,
    len: u64,
    meter: &Meter,
) -> Result<(BTreeMap<u64, Hash>, Frontier)> {
    let name = segment.name.to_string();
    let file = archive::open(dir, segment, &name, meter)?;
    let mut hashed = Hashed::of(&SegmentFile { name: segment.name, file: file.clone() }, &[len].into())?;
    // Old history would otherwise fill the page cache.
    if dir.catalog().segments_from(segment.leaves.end).nth(1).is_some() {
        file.advise(Advice::Done);
    }
    let Some((_, index)) = hashed.whole(&segment.leaves) else { return Err(StoreError::Damaged(name)) };
    if segment.open_index().is_none()
        && !index.is_written_in(&*archive::open(dir, segment, &segment.index_name(), meter)?)?
    {
        tracing::warn!("{} does not follow from its segment", segment.index_name());
        if matches!(segment.stage, Stage::Pruned) {
            // The archive has the bytes that the manifest names, so a search would take it back.
            dir.catalog().lineage.foreign.insert(segment.name);
        }
        return Err(StoreError::Damaged(segment.index_name()));
    }
    let summaries = dir.catalog().summaries_among(&segment.leaves);
    for summary in summaries {
        if dir.disk().open(&summary.name())?.map_or(Ok(false), |file| summary.hides_any(&*file, index))? {
            summary.forget(dir)?;
        }
    }
    Ok((hashed.runs.swap_remove(0).roots, hashed.end))
}

/// Durably renames the files of a foreign segment, which the catalog no longer lists, and deletes what was made from them.
pub fn set_aside(dir: &DataDir, segment: &Segment) -> Result<()> {
    tracing::warn!(
        "{} does not lead to the certified log. Its files are renamed to {FOREIGN}*, and peers are asked for positions {} to {}",
        segment.name,
        segment.leaves.start + 1,
        segment.leaves.end
    );
    let summaries = dir.catalog().summaries_among(&segment.leaves);
    summaries.iter().try_for_each(|summary| summary.forget(dir))?;
    dir.archive_cache().forget_nodes();
    // The segment goes last. A start that finds it alone takes it in, and finds it foreign again.
    let beside =
        [seams::name_for(segment.name), segment.parity_name(), segment.manifest_name(), segment.index_name()];
    for name in beside.into_iter().chain([segment.name.to_string()]) {
        if dir.disk().open(&name)?.is_some() {
            dir.disk().rename(&name, &format!("{FOREIGN}{name}"))?;
        }
    }
    dir.disk().sync_dir()?;
    dir.catalog().lineage.set_aside.push(segment.leaves.clone());
    Ok(())
}
