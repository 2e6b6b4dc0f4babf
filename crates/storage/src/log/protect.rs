//! Gives each closed segment its [parity], and checks that parity when the segment is read again.
//!
//! It goes a stripe at a time, on the scrub's thread, and holds no lock while it does. So no vote waits for it.

use std::cell::Cell;

use crate::data_dir::DataDir;
use crate::disk::frame::{self, Frame};
use crate::disk::parity::{self, Parity, STRIPE_BYTES, Sectors};
use crate::error::Result;
use crate::file_names::{SegmentName, UNFINISHED};
use crate::log::catalog::{Segment, Stage};
use crate::log::open_segment::OpenSegment;
use crate::log::scrub::uncache;
use crate::log::{bridges, seams};
use crate::{Advice, StoreError, disk};

/// One reading of a segment on the disk. It checks the frames, and mends what it can. A closed segment has a durable parity
/// when it ends, which matches every byte.
pub struct Walk {
    /// The segment that it reads.
    pub name: SegmentName,
    /// The next stripe, and the next frame.
    stripe: u64,
    offset: u64,
    /// It is `None` for a segment that is still growing.
    parity: Option<Parity>,
    /// The name under which a new parity is made.
    draft: Option<String>,
    has_written: bool,
}

impl Walk {
    /// Begins to read a segment. No other walk that is under way may have the same `scratch` name.
    pub fn begin(dir: &DataDir, segment: &Segment, scratch: &str) -> Result<Self> {
        let name = segment.name.to_string();
        if segment.open_index().is_none() && !frame::is_whole(&*dir.open(&segment.index_name())?)? {
            return Err(StoreError::Damaged(name));
        }
        let mut walk =
            Self { name: segment.name, stripe: 0, offset: 0, parity: None, draft: None, has_written: false };
        if !segment.is_growing() {
            walk.parity = Some(match Parity::open(dir.disk(), &name)? {
                Some((_, parity)) => parity,
                None => {
                    let (file, draft) = (dir.open(&name)?, format!("{scratch}{UNFINISHED}"));
                    // Its last witness may not have been synced, and a parity counts only for one size.
                    file.sync()?;
                    Parity::new(dir.disk().create(walk.draft.insert(draft))?, &name, file.size()?)
                }
            });
        }
        Ok(walk)
    }

    /// About how many bytes it has read.
    pub fn bytes_read(&self) -> u64 {
        self.offset
    }

    /// Reads one more stripe, and says whether that was the last. A growing segment is read only up to the leaf `until`. It
    /// fails with [`StoreError::Damaged`] if the parity does not mend what it meets.
    pub fn step(&mut self, dir: &DataDir, segment: &Segment, until: u64) -> Result<bool> {
        let name = self.name.to_string();
        let index = dir.index_of(segment)?;
        let until = if self.parity.is_some() { segment.leaves.end } else { segment.leaves.end.min(until) };
        let (_, last) = index.record(until - 1)?.ok_or_else(|| StoreError::Damaged(name.clone()))?;
        let (mut sectors, mut is_protected) = self.read_stripe(dir)?;
        // Frames that hold no entry count too. Without its first ones a segment loses entries when it is next scanned.
        let (file, has_met_damage) = (dir.open(&name)?, Cell::new(false));
        while self.offset <= last && self.offset < (self.stripe + 1) * STRIPE_BYTES {
            let read = || {
                let frame = Frame::read(&*file, self.offset)?;
                has_met_damage.update(|met| met || frame.is_none());
                Ok(frame)
            };
            let frame = parity::read_or_mend(dir.disk(), &name, read)?;
            self.offset = frame.ok_or_else(|| StoreError::Damaged(name.clone()))?.end();
        }
        // A new parity matches no stripe, which is no sign of rot, and looking for rot reads the whole segment. So that is done
        // only for the bytes after the last entry, whose frames were not read.
        let is_in_doubt =
            !is_protected && self.parity.is_some() && (self.draft.is_none() || self.offset > last);
        if (is_in_doubt && parity::mend(dir.disk(), &name)?) || has_met_damage.get() {
            (sectors, is_protected) = self.read_stripe(dir)?;
        }
        self.stripe += 1;
        let Some(parity) = &self.parity else { return Ok(self.offset > last) };
        if let Some(sectors) = sectors.filter(|_| !is_protected) {
            parity.write(&sectors)?;
            self.has_written = true;
        }
        if self.stripe < parity.stripes() {
            return Ok(false);
        } else if self.offset <= last {
            return Err(StoreError::Damaged(name));
        }
        if self.has_written {
            parity.sync()?;
        }
        if let Some(draft) = &self.draft {
            dir.disk().rename(draft, &parity::name_for(&name))?;
            dir.disk().sync_dir()?;
            // It may have been pruned meanwhile.
            if dir.disk().open(&name)?.is_none() {
                dir.disk().remove(&parity::name_for(&name))?;
            }
        }
        Ok(true)
    }

    /// The next stripe of a closed segment, unless a sector cannot be read, and whether the parity already matches it.
    fn read_stripe(&self, dir: &DataDir) -> Result<(Option<Sectors>, bool)> {
        let Some(parity) = self.parity.as_ref().filter(|parity| self.stripe < parity.stripes()) else {
            return Ok((None, false));
        };
        match Sectors::read(&*dir.open_strictly(&self.name.to_string())?, self.stripe) {
            Ok(sectors) => parity.matches(&sectors).map(|matches| (Some(sectors), matches)),
            Err(error) if disk::is_eio(&error) => Ok((None, false)),
            Err(error) => Err(error.into()),
        }
    }
}

/// Makes or checks the parity that is due: the checkpoints' first, then the closed segments' from the newest back, and then the
/// open segment's. After that it reads back the segments that the start found.
#[derive(Default)]
pub struct Protector {
    closed: Option<(Segment, Walk)>,
    open: OpenSegment,
}

impl Protector {
    /// Protects a few checkpoints and a stripe's worth of segments, and says whether there may be more to do.
    /// Pruned segments wait until the archive `is_within_reach`.
    pub fn step(&mut self, dir: &DataDir, is_within_reach: bool) -> Result<bool> {
        let has_more_checkpoints = dir.checkpoints().protect_some()?;
        let (mut budget, mut has_followed) = (STRIPE_BYTES, false);
        while budget > 0 {
            let (segment, walk) = match self.closed.take() {
                Some((segment, walk)) => (segment, Some(walk)),
                None => {
                    let due = dir.catalog().pop_parity_due();
                    if due.is_none() && !std::mem::replace(&mut has_followed, true) {
                        self.follow_log(dir)?;
                    }
                    let Some(segment) =
                        due.map_or_else(|| next_unread(dir, is_within_reach), |due| Ok(Some(due)))?
                    else {
                        return Ok(has_more_checkpoints);
                    };
                    (segment, None)
                }
            };
            match self.advance(dir, &segment, walk) {
                // Each file costs two syncs, however short it is, unless it is only read back.
                Ok(bytes) => {
                    budget =
                        budget.saturating_sub(bytes.max(STRIPE_BYTES / if has_followed { 64 } else { 4 }))
                }
                Err(StoreError::Damaged(_)) => dir.catalog().suspect_on_disk(&segment),
                Err(error) => return Err(error),
            }
            if self.closed.is_none() {
                dir.catalog().unread().remove(&segment.leaves.start);
            }
        }
        Ok(true)
    }

    fn follow_log(&mut self, dir: &DataDir) -> Result<()> {
        let Some(segment) = ({ dir.catalog().open_log_segment() }) else { return Ok(()) };
        match self.open.step(dir, &segment) {
            Err(StoreError::Damaged(_)) => dir.catalog().suspect_on_disk(&segment),
            // A read error may pass, and the next step tries again.
            Err(StoreError::Io(error)) if disk::is_eio(&error) => {}
            stepped => stepped?,
        }
        Ok(())
    }

    /// Takes one step in a segment, and says how many bytes that read.
    fn advance(&mut self, dir: &DataDir, segment: &Segment, walk: Option<Walk>) -> Result<u64> {
        let current = dir.catalog().current(segment).cloned();
        let Some(segment) = current else { return Ok(0) };
        let was_bridged = dir.bridge_file().spans(dir.disk(), &segment.leaves)?;
        bridges::keep_over(dir, &segment)?;
        if matches!(segment.stage, Stage::Pruned) {
            return Ok(if was_bridged { 0 } else { STRIPE_BYTES / 4 });
        }
        let mut walk = walk.map_or_else(|| Walk::begin(dir, &segment, "protect"), Ok)?;
        let before = walk.bytes_read();
        let is_done = walk.step(dir, &segment, u64::MAX)?;
        let bytes = walk.bytes_read() - before;
        if !is_done {
            self.closed = Some((segment, walk));
            return Ok(bytes);
        }
        seams::keep_all(dir, &segment)?;
        if let Some(parity) = dir.disk().open(&parity::name_for(&segment.name.to_string()))? {
            parity.advise(Advice::Done);
            // Old history would otherwise fill the page cache. A segment that is not proved is about to be hashed.
            let is_proved = dir.catalog().lineage.is_proved(segment.name);
            if is_proved && dir.catalog().segments_from(segment.leaves.end).nth(1).is_some() {
                dir.open(&segment.name.to_string())?.advise(Advice::Done);
            }
        }
        Ok(bytes)
    }
}

/// The next segment to read back, which is dropped from the page cache for that.
fn next_unread(dir: &DataDir, is_within_reach: bool) -> Result<Option<Segment>> {
    let Some(segment) = ({ dir.catalog().next_unread() }) else { return Ok(None) };
    if matches!(segment.stage, Stage::Pruned) {
        return Ok(is_within_reach.then_some(segment));
    }
    [segment.name.to_string(), segment.index_name()].iter().try_for_each(|name| uncache(dir, name))?;
    Ok(Some(segment))
}
