//! Reads the whole history, slowly and for ever, so that rot is found and repaired before the other copies rot too.
//!
//! It reads as a client would. So damage is mended, or puts a segment up for repair, in the usual way, on the disk or in the archive.
//! It then has each file held against its parity, which covers the bytes that no client reads.

use std::ops::Range;

use epochal_protocol::Epoch;

use crate::archive::cache::Renewal;
use crate::data_dir::DataDir;
use crate::error::Result;
use crate::file_names::SegmentName;
use crate::log::bridges;
use crate::log::catalog::Stage;
use crate::log::reader::Reader;
use crate::{Advice, archive, checkpoints};

/// The most that one step reads. At a step a second that is 340 GB a day, or 1.4 billion small entries.
const STEP_BYTES: u64 = 4 << 20;
const STEP_ENTRIES: u64 = 16_384;
/// The steps that are left out after a start and after each pass, so that a short log is not read without pause.
pub const REST_STEPS: u32 = 30;
/// The steps that are left out after one in the archive, where reads cost money.
const ARCHIVE_REST_STEPS: u32 = 7;
/// The file of bridges has 16 MiB for each terabyte of the log.
const STEPS_PER_READING_OF_BRIDGES: u64 = 600;

/// How far the scrub has got.
pub struct Scrub {
    /// The leaves that the present pass has yet to read. It ends where the log did when it began, since the log can grow
    /// faster than the scrub reads.
    pass: Option<Range<u64>>,
    /// The first pass begins at random, so that frequent restarts neglect no part of the log.
    is_first: bool,
    rest: u32,
    steps: u64,
    /// The checkpoint that was read last.
    epoch: Epoch,
    /// The segment that the present pass dropped from the page cache last.
    uncached: Option<SegmentName>,
}

impl Default for Scrub {
    fn default() -> Self {
        Self { pass: None, is_first: true, rest: REST_STEPS, steps: 0, epoch: Epoch(0), uncached: None }
    }
}

impl Scrub {
    /// Reads one checkpoint, and a little more of one segment. Pruned ones are passed over unless the archive `is_within_reach`.
    pub fn step(&mut self, dir: &DataDir, is_within_reach: bool) -> Result<()> {
        self.steps += 1;
        if self.steps.is_multiple_of(STEPS_PER_READING_OF_BRIDGES) {
            dir.bridge_file().forget();
        }
        if self.rest > 0 {
            self.rest -= 1;
            return Ok(());
        }
        self.epoch = dir.checkpoints().next_filed(self.epoch).unwrap_or_default();
        uncache(dir, &checkpoints::file_name(self.epoch))?;
        dir.checkpoints().read(self.epoch)?;
        dir.checkpoints().mark_parity_due(self.epoch);
        let catalog = dir.catalog();
        let Range { start: next, end: until } = self.pass.take().unwrap_or_else(|| {
            self.uncached = None;
            let (length, is_first) = (catalog.written().0, std::mem::take(&mut self.is_first));
            (if is_first { dir.options().salt % length.max(1) } else { 0 })..length
        });
        let Some(segment) = catalog.holding(next).or_else(|| catalog.at_or_after(next)).cloned() else {
            self.rest = REST_STEPS;
            return Ok(());
        };
        drop(catalog);
        let (first, is_pruned) = (next.max(segment.leaves.start), matches!(segment.stage, Stage::Pruned));
        let end = segment.leaves.end.min(first + STEP_ENTRIES);
        let reached = if is_pruned && !is_within_reach {
            None
        } else {
            if self.uncached.replace(segment.name) != Some(segment.name) {
                match dir.options().archive.as_ref().filter(|_| is_pruned) {
                    Some(archive) => {
                        archive::uncache(dir, &**archive, &segment)?;
                        if matches!(archive::is_protected(dir, archive, &segment), Ok(false)) {
                            dir.archive_cache().want_renewal(Renewal::Parity, segment.leaves.start);
                        }
                    }
                    None => {
                        uncache(dir, &segment.name.to_string())?;
                        uncache(dir, &segment.index_name())?;
                    }
                }
            }
            bridges::keep_over(dir, &segment)?;
            Reader::new(dir).scrub(first..end, STEP_BYTES)?
        };
        if reached == Some(segment.leaves.end) && !is_pruned && !segment.is_growing() {
            dir.catalog().mark_parity_due(segment.leaves.start);
        }
        self.pass = Some(reached.unwrap_or(segment.leaves.end)..until).filter(|left| !left.is_empty());
        if self.pass.is_none() {
            self.rest = REST_STEPS;
        } else if is_pruned {
            self.rest = ARCHIVE_REST_STEPS;
        }
        Ok(())
    }
}

/// Has the next reads of a file go to the disk. A good copy in the page cache would hide rot until the next restart.
pub fn uncache(dir: &DataDir, name: &str) -> Result<()> {
    dir.disk().open(name)?.inspect(|file| file.advise(Advice::Done));
    Ok(())
}
