//! Reads the whole history, slowly and for ever, so that rot is found and repaired before the other copies rot too.
//!
//! It reads as a client would. So damage puts a segment up for repair in the usual way, on the disk or in the archive.

use std::collections::BTreeSet;
use std::ops::Range;

use epochal_protocol::{Epoch, Position};

use crate::data_dir::DataDir;
use crate::error::Result;
use crate::log::catalog::Stage;
use crate::log::reader::Reader;
use crate::{Advice, checkpoints};

/// The most that one step reads. At a step a second that is 340 GB a day, or 1.4 billion small entries.
const STEP_BYTES: u64 = 4 << 20;
const STEP_ENTRIES: u64 = 16_384;
/// The checkpoints that one step of a [`Reread`] reads. Each is a file.
const STEP_CHECKPOINTS: usize = 64;
/// The steps that are left out after a start and after each pass, so that a short log is not read without pause.
const REST_STEPS: u32 = 30;
/// The steps that are left out after one in the archive, where reads cost money.
const ARCHIVE_REST_STEPS: u32 = 7;

/// How far the scrub has got.
pub struct Scrub {
    /// The leaves that the present pass has yet to read. It ends where the log did when it began, since the log can grow
    /// faster than the scrub reads.
    pass: Option<Range<u64>>,
    /// The first pass begins at random, so that frequent restarts neglect no part of the log.
    is_first: bool,
    rest: u32,
    /// The checkpoint that was read last.
    epoch: Epoch,
}

impl Default for Scrub {
    fn default() -> Self {
        Self { pass: None, is_first: true, rest: REST_STEPS, epoch: Epoch(0) }
    }
}

impl Scrub {
    /// Reads one checkpoint, and a little more of one segment. Pruned ones are passed over unless the archive `is_within_reach`.
    pub fn step(&mut self, dir: &DataDir, is_within_reach: bool) -> Result<()> {
        if self.rest > 0 {
            self.rest -= 1;
            return Ok(());
        }
        self.epoch = dir.checkpoints().next_filed(self.epoch).unwrap_or_default();
        dir.checkpoints().read(self.epoch)?;
        let catalog = dir.catalog();
        let Range { start: next, end: until } = self.pass.take().unwrap_or_else(|| {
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
            Reader::new(dir).scrub(first..end, STEP_BYTES)?
        };
        self.pass = Some(reached.unwrap_or(segment.leaves.end)..until).filter(|left| !left.is_empty());
        if self.pass.is_none() {
            self.rest = REST_STEPS;
        } else if is_pruned {
            self.rest = ARCHIVE_REST_STEPS;
        }
        Ok(())
    }
}

/// One quick pass over the checkpoints, and the entries of which the disk has this node's only copy, before it claims to hold them.
#[derive(Default)]
pub struct Reread {
    /// The leaves that the present pass has yet to read. It is never begun anew, or frequent departures could keep it from ending.
    pass: Option<Range<u64>>,
    /// The checkpoints that it has yet to read.
    epochs: Vec<Epoch>,
    /// Where the next pass is to end.
    pub wanted: Option<Position>,
}

impl Reread {
    /// Whether there is more to read.
    pub fn is_busy(&self) -> bool {
        self.pass.is_some() || self.wanted.is_some()
    }

    /// Reads a little more. If that ends a pass, it gives how far that went.
    pub fn step(&mut self, dir: &DataDir) -> Result<Option<Position>> {
        if self.pass.is_none()
            && let Some(through) = self.wanted.take()
        {
            (self.pass, self.epochs) = (Some(0..through.0), dir.checkpoints().filed_except(&BTreeSet::new()));
        }
        for epoch in self.epochs.drain(self.epochs.len().saturating_sub(STEP_CHECKPOINTS)..) {
            uncache(dir, &checkpoints::file_name(epoch))?;
            dir.checkpoints().read(epoch)?;
        }
        let pass = self.pass.take_if(|_| self.epochs.is_empty());
        let Some(Range { start: mut next, end: until }) = pass else { return Ok(None) };
        let mut reader = Reader::new(dir);
        while next < until && reader.bytes_read() < STEP_BYTES {
            let catalog = dir.catalog();
            let Some(segment) = catalog.holding(next).or_else(|| catalog.at_or_after(next)).cloned() else {
                return Ok(Some(Position(until)));
            };
            drop(catalog);
            let leaves = next.max(segment.leaves.start)..segment.leaves.end.min(until);
            let reached = match segment.stage {
                Stage::Archived | Stage::Pruned => None,
                _ => {
                    if leaves.start == segment.leaves.start {
                        uncache(dir, &segment.name.to_string())?;
                        uncache(dir, &segment.index_name())?;
                    }
                    reader.scrub(leaves, STEP_BYTES)?
                }
            };
            next = reached.unwrap_or(segment.leaves.end).max(next + 1);
        }
        self.pass = Some(next..until).filter(|left| !left.is_empty());
        Ok(self.pass.is_none().then_some(Position(until)))
    }
}

/// Has the next reads of a file go to the disk. A good copy in the page cache would hide rot until the next restart.
fn uncache(dir: &DataDir, name: &str) -> Result<()> {
    dir.disk().open(name)?.inspect(|file| file.advise(Advice::Done));
    Ok(())
}
