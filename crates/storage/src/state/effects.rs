//! Reads effects back from the log. It skips the blocks, which are nine tenths of the bytes.

use std::cell::Cell;
use std::ops::Range;

use epochal_ledger::Effects;
use epochal_protocol::Position;

use crate::disk::frame::{self, Frame};
use crate::disk::sorted_table;
use crate::error::Result;
use crate::file_names::SegmentName;
use crate::log::index::IndexHead;
use crate::log::record::{LogRecord, Step};
use crate::parallel;
use crate::state::sync_effects;
use crate::{Advice, Disk, DiskFile, StoreError};

/// How many segments are read at once. With one, the disk would idle while each was decoded, and while its index was read.
const SEGMENTS_AT_ONCE: usize = 4;

/// A segment that may hold effects.
pub struct LogSegment {
    /// The name of its file.
    pub name: SegmentName,
    /// It holds no effects beyond this position.
    pub until: Position,
    /// The name of its index file, if it has one.
    pub index: Option<String>,
}

/// Visits in order the effects that lead from one position to another, and says whether all were there. Each comes
/// with a position at or after its own. The segments must be oldest first.
pub fn between(
    disk: &dyn Disk,
    segments: &[LogSegment],
    Range { start: mut done, end: until }: Range<Position>,
    threads: usize,
    mut visit: impl FnMut(Position, &Effects) -> Result<()>,
) -> Result<bool> {
    if let Some((span, effects)) = sync_effects::load(disk, done)?.filter(|(span, _)| span.end <= until) {
        if done < span.start && !from_log(disk, segments, done..span.start, threads, &mut visit)? {
            return Ok(false);
        }
        effects.iter().try_for_each(|effects| visit(span.end, effects))?;
        done = span.end;
    }
    from_log(disk, segments, done..until, threads, visit)
}

fn from_log(
    disk: &dyn Disk,
    segments: &[LogSegment],
    Range { start, end: until }: Range<Position>,
    threads: usize,
    mut visit: impl FnMut(Position, &Effects) -> Result<()>,
) -> Result<bool> {
    let done = Cell::new(start);
    let mut follow = |steps: Vec<Step>| {
        for step in steps {
            if step.after <= done.get() && done.get() < step.until && step.until <= until {
                visit(step.until, &step.effects)?;
                done.set(step.until);
            }
        }
        Ok(())
    };
    let is_needed = |segment: &LogSegment| done.get() < segment.until.min(until);
    let read = |(segment, after): (&LogSegment, Position)| -> Result<_> {
        let Some(file) = disk.open(&segment.name.to_string())? else { return Ok(None) };
        let steps = read_commits(&*file, &commits_after(disk, segment, after)?, threads.div_ceil(2))?;
        Ok(Some((file, steps)))
    };
    let needed = segments.iter().filter(|segment| is_needed(segment)).map(|segment| (segment, done.get()));
    parallel::ahead(threads.min(SEGMENTS_AT_ONCE), needed, read, |(segment, _), read| -> Result<()> {
        // An earlier segment may have had all that this one was read for.
        let Some((file, steps)) = (if is_needed(segment) { read? } else { None }) else { return Ok(()) };
        steps.into_iter().try_for_each(&mut follow)?;
        if is_needed(segment) {
            frame::scan(&*file, segment.name.marker, |frame| follow(steps_in(&frame)))?;
        }
        // The newest is about to be searched for the requests that clients send again.
        if done.get() < until {
            file.advise(Advice::Done);
        }
        Ok(())
    })?;
    Ok(done.get() == until)
}

/// The steps of a commit. Any other frame has none.
pub fn steps_in(frame: &Frame) -> Vec<Step> {
    if !LogRecord::is_block(frame)
        && let Some(LogRecord::Commit(_, steps)) = frame.decode()
    {
        steps
    } else {
        Vec::new()
    }
}

/// The steps of the intact commits at these offsets, in order. Decoding checks every effect, so threads share it.
fn read_commits(file: &dyn DiskFile, offsets: &[u64], threads: usize) -> Result<Vec<Vec<Step>>> {
    let shares = offsets.chunks(offsets.len().div_ceil(threads.max(1)).max(1));
    let mut steps = Vec::from_iter(shares.clone().map(|_| Vec::new()));
    parallel::for_each(shares.len(), shares.zip(&mut steps), |(offsets, steps)| -> Result<()> {
        frame::announce(file, offsets)?;
        for &offset in offsets {
            steps.extend(Frame::read(file, offset)?.iter().flat_map(steps_in));
        }
        Ok(())
    })?;
    Ok(steps)
}

/// The offsets of the commits that go beyond `done`. Gives none if there is no sound index.
fn commits_after(disk: &dyn Disk, segment: &LogSegment, done: Position) -> Result<Vec<u64>> {
    let index = segment.index.as_ref().map(|name| disk.open(name)).transpose()?.flatten();
    let read = |index: &dyn DiskFile| sorted_table::read_head::<IndexHead>(index)?.records.rows::<u64>(index);
    let records = match index.as_deref().map(read) {
        None | Some(Err(StoreError::Damaged(_))) => return Ok(Vec::new()),
        Some(records) => records?,
    };
    let ends = records.iter().skip(1).map(|&(first, _)| first).chain([segment.until.0]);
    let wanted = records.iter().zip(ends).filter(|&(_, end)| done.0 < end);
    Ok(wanted.map(|(&(_, offset), _)| offset).collect())
}
