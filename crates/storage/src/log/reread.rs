//! One quick pass over the whole history, before this node claims to hold it for a member that has left. Another, over only what
//! it has pruned, is for an operator who waits until it is whole.
//!
//! A segment is read from the disk if it is there, and otherwise from the node's own archive. Its parity is read too, and is made
//! if it is missing or has rotted, so that later rot mends itself. Damage beyond the parity puts the segment up for repair.
//! One that is not yet [proved](lineage) is hashed as well.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::{Epoch, Position};

use crate::data_dir::DataDir;
use crate::disk::frame::{self, Frames};
use crate::error::Result;
use crate::file_names::{Kind, SegmentName};
use crate::log::catalog::{Segment, Stage};
use crate::log::protect::Walk;
use crate::log::scrub::uncache;
use crate::log::{lineage, seams};
use crate::{Archive, StoreError, archive, disk};

/// The file that holds the leaves which an unfinished pass has yet to read. A pass can take days, and so must outlive restarts.
pub const FILE: &str = "reread";

/// About the most that one step reads.
const STEP_BYTES: u64 = 4 << 20;
/// The checkpoints that one step reads. Each is a file.
const STEP_CHECKPOINTS: usize = 64;
/// After so many failures in a row, the archive is taken to refuse the bytes.
const MAX_FAILURES: u32 = 10;
/// After so many failures in a row to upload a parity, the pass goes on without it.
const MAX_RENEWALS: u32 = 3;

enum Cursor {
    Local(Walk),
    /// How many of a pruned segment's bytes have been read, and whether its parity had to mend any.
    Pruned(SegmentName, u64, bool),
}

/// How far the present pass has got.
#[derive(Default)]
pub struct Reread {
    /// The leaves that it has yet to read. It is never begun anew, or frequent departures could keep it from ending.
    pass: Option<Range<u64>>,
    /// The checkpoints that it has yet to read.
    epochs: Vec<Epoch>,
    /// Where it is in the present segment.
    cursor: Option<Cursor>,
    /// How often in a row the archive has failed to give the next bytes.
    failures: u32,
    /// Whether its latest step stopped for want of the archive, or until a segment has ended.
    is_waiting: bool,
    /// What was left of a pass when the node last stopped. It is taken up if a leaver still waits.
    saved: Option<Range<u64>>,
    /// Where the next pass is to end.
    pub wanted: Option<Position>,
    is_of_pruned_only: bool,
}

impl Reread {
    /// Finds what an earlier run [saved](save). If that is damaged, or is of another archive, the pass begins anew.
    pub fn open(dir: &DataDir) -> Result<Self> {
        let saved = dir.disk().open(FILE)?.map(|file| frame::load(&*file, 0)).transpose()?.flatten();
        let saved = saved.filter(|(_, _, read_at): &(u64, u64, String)| read_at == archive_location(dir));
        Ok(Self { saved: saved.map(|(next, until, _)| next..until), ..Self::default() })
    }

    /// Passes that leave out the segments on the disk.
    pub fn of_pruned() -> Self {
        Self { is_of_pruned_only: true, ..Self::default() }
    }

    /// The name of the files in which it makes parity. The two kinds of pass can be under way together.
    fn scratch(&self) -> &'static str {
        if self.is_of_pruned_only { "reading-pruned" } else { "rereading" }
    }

    /// Whether there is more that can be read at once.
    pub fn is_busy(&self) -> bool {
        !self.is_waiting && (self.pass.is_some() || self.wanted.is_some())
    }

    /// Whether the archive keeps failing at the same bytes.
    pub fn is_refused(&self) -> bool {
        self.failures >= MAX_FAILURES
    }

    /// Reads a little more, and stops at a pruned segment if it has no `archive`. If that takes the pass further, it gives the
    /// leaves that are left, which end where the pass does.
    pub fn step(&mut self, dir: &DataDir, archive: Option<&Arc<dyn Archive>>) -> Result<Option<Range<u64>>> {
        if self.pass.is_none()
            && let Some(through) = self.wanted.take()
        {
            // One that ends later is of a log that a disaster recovery has cut short.
            let resumed = self.saved.take().filter(|left| left.end <= through.0);
            self.wanted = resumed.as_ref().is_some_and(|left| left.end < through.0).then_some(through);
            (self.pass, self.cursor) = (resumed.or(Some(0..through.0)), None);
            self.epochs = dir.checkpoints().filed_except(&BTreeSet::new());
        }
        for epoch in self.epochs.drain(self.epochs.len().saturating_sub(STEP_CHECKPOINTS)..) {
            dir.checkpoints().protect(epoch)?;
        }
        let Some(before) = self.pass.clone().filter(|_| self.epochs.is_empty()) else { return Ok(None) };
        let (mut left, mut budget) = (before.clone(), STEP_BYTES);
        self.is_waiting = false;
        while !left.is_empty() && budget > 0 && !self.is_waiting {
            let catalog = dir.catalog();
            let segment = catalog.holding(left.start).or_else(|| catalog.at_or_after(left.start)).cloned();
            drop(catalog);
            match segment.filter(|segment| segment.leaves.start < left.end) {
                Some(segment) if self.read_on(dir, archive, &segment, left.end, &mut budget)? => {
                    left.start = segment.leaves.end.min(left.end);
                }
                Some(_) => {}
                None => left.start = left.end,
            }
        }
        if left.is_empty() {
            (self.pass, self.failures) = (None, 0);
            return Ok(Some(left));
        }
        self.pass = Some(left.clone());
        Ok((left != before).then_some(left))
    }

    /// Reads on in one segment, and says whether the pass is done with it.
    fn read_on(
        &mut self,
        dir: &DataDir,
        archive: Option<&Arc<dyn Archive>>,
        segment: &Segment,
        until: u64,
        budget: &mut u64,
    ) -> Result<bool> {
        let is_pruned = matches!(segment.stage, Stage::Pruned);
        // The log lane is about to reach the departure, or to end the segment at it. Only then can it have parity.
        let is_ending = segment.is_growing()
            && segment.name.kind == Kind::Log
            && (segment.leaves.end < until || dir.catalog().has_close_after(segment.leaves.start));
        let reading = match (is_pruned, archive) {
            // This run has read every byte of one that is proved.
            _ if self.is_of_pruned_only && (!is_pruned || dir.catalog().lineage.is_proved(segment.name)) => {
                Ok(true)
            }
            (false, _) if !is_ending => self.read_local(dir, segment, until, budget),
            (true, Some(archive)) => self.read_pruned(dir, archive, segment, budget),
            _ => {
                self.is_waiting = true;
                return Ok(false);
            }
        };
        let is_done = match reading {
            Ok(is_done) => is_done,
            Err(StoreError::Damaged(_)) => {
                let mut catalog = dir.catalog();
                // Its files may have gone because it was pruned meanwhile.
                if !is_pruned && catalog.current(segment).is_some_and(|it| matches!(it.stage, Stage::Pruned))
                {
                    return Ok(false);
                }
                catalog.suspect(segment);
                true
            }
            Err(error @ StoreError::Archive(_)) => {
                (self.failures, self.is_waiting) = (self.failures.saturating_add(1), true);
                if self.failures.is_power_of_two() {
                    tracing::warn!(
                        %error,
                        "this node cannot vouch for its history until {} can be read; if its objects never can, move them aside, and \
                         peers will replace them",
                        segment.name
                    );
                }
                return Ok(false);
            }
            Err(error) => return Err(error),
        };
        self.failures = 0;
        if is_done {
            self.cursor = None;
        }
        Ok(is_done)
    }

    fn read_local(&mut self, dir: &DataDir, segment: &Segment, until: u64, budget: &mut u64) -> Result<bool> {
        let mut walk = match self.cursor.take() {
            Some(Cursor::Local(walk)) if walk.name == segment.name => walk,
            _ => {
                for name in [segment.name.to_string(), segment.index_name(), segment.parity_name()] {
                    uncache(dir, &name)?;
                }
                if !segment.is_growing() && !seams::are_kept(dir, segment)? {
                    dir.catalog().mark_parity_due(segment.leaves.start);
                }
                Walk::begin(dir, segment, self.scratch())?
            }
        };
        let before = walk.bytes_read();
        let is_done = walk.step(dir, segment, until);
        *budget = budget.saturating_sub(walk.bytes_read() - before);
        self.cursor = Some(Cursor::Local(walk));
        if matches!(is_done, Ok(true))
            && !segment.is_growing()
            && !dir.catalog().lineage.is_proved(segment.name)
        {
            lineage::prove_alone(dir, segment)?;
        }
        is_done
    }

    fn read_pruned(
        &mut self,
        dir: &DataDir,
        archive: &Arc<dyn Archive>,
        segment: &Segment,
        budget: &mut u64,
    ) -> Result<bool> {
        let (from, mut has_rotted) = match self.cursor {
            Some(Cursor::Pruned(name, offset, has_rotted)) if name == segment.name => (offset, has_rotted),
            _ => (0, false),
        };
        let (mut offset, is_proved) = (from, dir.catalog().lineage.is_proved(segment.name));
        let is_done = if is_proved || from > 0 {
            archive::read_back(dir, archive, segment, &mut offset, || has_rotted = true)?
        } else {
            // Hashing reads every byte too.
            archive::uncache(dir, &**archive, segment)?;
            offset = lineage::prove_alone(dir, segment)?;
            has_rotted = dir.archive_cache().take_rot(segment.leaves.start);
            true
        };
        if is_done && (has_rotted || !archive::is_protected(dir, archive, segment)?) {
            match archive::renew(dir, archive, segment, self.scratch()) {
                // It has been read, so an archive that takes no uploads must not hold up a release for ever.
                Err(error @ StoreError::Archive(_)) if self.failures >= MAX_RENEWALS => {
                    tracing::warn!(%error, "{} is left in the archive without a sound parity", segment.name);
                }
                renewed => renewed?,
            }
        }
        self.cursor = Some(Cursor::Pruned(segment.name, offset, has_rotted));
        *budget = budget.saturating_sub(offset - from);
        Ok(is_done)
    }
}

/// Records what a pass has left to read. All the damage that it has met must have been durably repaired, or a restart would forget it.
pub fn save(dir: &DataDir, left: &Range<u64>) -> Result<()> {
    let mut frames = Frames::at(0);
    frames.push(&(left.start, left.end, archive_location(dir)));
    disk::write_whole(dir.disk(), FILE, |file| frames.write(file))
}

fn archive_location(dir: &DataDir) -> &str {
    dir.options().archive.as_ref().map_or("", |archive| archive.location())
}

/// Deletes the record of a pass that has ended.
pub fn forget(dir: &DataDir) -> Result<()> {
    if dir.disk().open(FILE)?.is_some() {
        dir.disk().remove(FILE)?;
    }
    Ok(())
}
