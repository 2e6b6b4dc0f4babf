//! Start-up: finds the end of the log, and brings the state file up to it.
//!
//! It reads the segments that have no index, which is normally the last alone, and the effects that the
//! state file may lack. A crash at any point leaves what the next start can recover in the same way.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use epochal_ledger::{Effects, Ledger, PAGE_BYTES, Tip, page_hashes};
use epochal_protocol::{Block, Position};

use crate::catalog::{Segment, Stage};
use crate::deferral::Marks;
use crate::error::Result;
use crate::names::{INDEX, Kind, MANIFEST, SegmentName, Summary, UNFINISHED};
use crate::pages::{PAGES_AT_ONCE, Pages};
use crate::patches::Patches;
use crate::record::{Head, LogRecord};
use crate::state_file::StateFile;
use crate::volume::Volume;
use crate::{Advice, Disk, frame, upkeep};

#[derive(Default)]
pub struct LogEnd {
    pub head: Option<Head>,
    pub blocks: Vec<Block>,
    /// The log segments, oldest first, each with a position beyond which it holds no effects.
    pub segments: Vec<(SegmentName, Position)>,
}

/// Fills the catalog.
pub fn read_log(volume: &Volume, names: &[String]) -> Result<LogEnd> {
    let segments: BTreeSet<_> = names.iter().filter_map(|name| SegmentName::parse(name)).collect();
    let mut sealed = BTreeMap::new();
    for name in names {
        match SegmentName::parse_beside(name, INDEX) {
            Some((segment, leaves)) if segments.contains(&segment) && !sealed.contains_key(&segment) => {
                sealed.insert(segment, leaves);
            }
            Some(_) => volume.disk.remove(name)?,
            None if name.ends_with(UNFINISHED) => volume.disk.remove(name)?,
            None => {}
        }
    }
    for (name, leaves) in names.iter().filter_map(|name| SegmentName::parse_beside(name, MANIFEST)) {
        if !segments.contains(&name) {
            volume.catalog.lock().insert(Segment { name, leaves, stage: Stage::Pruned });
        }
    }
    names
        .iter()
        .filter_map(|name| Summary::parse(name))
        .for_each(|summary| volume.catalog.lock().add_summary(&summary));
    let (mut end, mut found_head) = (LogEnd::default(), false);
    for &name in segments.iter().rev() {
        let may_hold_head = name.kind == Kind::Log && !found_head;
        let mut until = Position(0);
        match sealed.remove(&name) {
            Some(leaves) if !may_hold_head => {
                until = Position(leaves.end);
                volume.catalog.lock().insert(Segment { name, leaves, stage: Stage::Sealed });
            }
            stale_index => {
                stale_index.map_or(Ok(()), |leaves| volume.disk.remove(&name.beside(&leaves, INDEX)))?;
                let survey = upkeep::adopt(volume, &volume.open_segment(name)?)?;
                survey.checkpoints.iter().for_each(|checkpoint| _ = volume.checkpoints.add(checkpoint));
                until = survey.head.as_ref().map_or(until, Head::position);
                if may_hold_head && survey.begun {
                    (end.head, end.blocks, found_head) = (survey.head, survey.blocks, true);
                }
            }
        }
        end.segments.extend((name.kind == Kind::Log).then_some((name, until)));
    }
    end.segments.reverse();
    end.blocks.retain(|block| end.head.as_ref().is_none_or(|head| head.awaits(block.header())));
    Ok(end)
}

/// The ledger at the log's head. Nothing if the state must be copied from peers.
pub fn read_state(
    volume: &Volume,
    state: &mut StateFile,
    log: &LogEnd,
    marks: Marks,
) -> Result<Option<Ledger>> {
    let (mut ledger, defers) = (None, state.outgrows(volume.options.cache_bytes)?);
    if let Some(head) = &log.head
        && match defers {
            true => recall(volume, &state.pages, log, marks, head.position())?,
            false => redo(volume, state, log, marks.oldest()..head.position())?,
        }
    {
        ledger = open_ledger(volume, &state.pages, &head.tip)?;
        if ledger.is_none() {
            tracing::warn!("the saved page hashes do not give the logged state root; hashing the pages");
            state.pages.rehash()?;
            ledger = open_ledger(volume, &state.pages, &head.tip)?;
        }
    }
    if ledger.is_none() {
        tracing::warn!("the state does not match the log, and must be copied from peers");
    }
    match ledger.as_ref().map(|ledger| ledger.tip().statement.position) {
        Some(head) if defers => state.defer(Marks { hashes: head, ..marks })?,
        head => state.set_redo_from(head)?,
    }
    Ok(ledger)
}

/// Nothing if the saved hashes are not those of the tip's state.
pub fn open_ledger(volume: &Volume, pages: &Arc<Pages>, tip: &Tip) -> Result<Option<Ledger>> {
    let mut failure = Ok(());
    let ledger =
        Ledger::open(pages.clone(), pages.hashes(&mut failure), tip.clone(), volume.options.cache_bytes);
    failure.map(|()| ledger.ok())
}

/// The cache is empty as yet, so the effects are gathered in its memory. The state is at most twice that size,
/// so a pass over the file costs no more than a few times what was gathered for it.
fn redo(volume: &Volume, state: &mut StateFile, log: &LogEnd, span: Range<Position>) -> Result<bool> {
    // An early pass takes words back to old values, so no band may go on claiming more than the oldest.
    if state.marks() != Some(Marks::all_at(span.start)) {
        state.set_redo_from(Some(span.start))?;
    }
    let mut patches = Patches::default();
    let whole = effects_between(&*volume.disk, &log.segments, span, |_, effects| {
        patches.add(effects);
        if patches.bytes() >= volume.options.cache_bytes / 2 { state.apply(&mut patches) } else { Ok(()) }
    })?;
    state.apply(&mut patches)?;
    Ok(whole)
}

/// The redo for a state whose writes are deferred. It makes pending again what the file lacks, and writes no
/// page. It reads only those whose saved hashes may be stale.
fn recall(volume: &Volume, pages: &Pages, log: &LogEnd, marks: Marks, head: Position) -> Result<bool> {
    let mut stale = BTreeSet::new();
    let whole = effects_between(&*volume.disk, &log.segments, marks.oldest()..head, |until, effects| {
        let mut pending = pages.pending.lock();
        effects.words().filter(|word| marks.lacks(word.0, until)).for_each(|word| _ = pending.insert(word));
        if marks.hashes < until {
            stale.extend(effects.words().map(|(page, ..)| page));
        }
        Ok(())
    })?;
    let mut buffer = vec![[0; PAGE_BYTES]; stale.len().min(PAGES_AT_ONCE)];
    for indexes in Vec::from_iter(stale).chunks(PAGES_AT_ONCE) {
        let contents = &mut buffer[..indexes.len()];
        pages.announce(indexes);
        pages.read_each(indexes, contents)?;
        pages.write_apart(&[], &Vec::from_iter(indexes.iter().copied().zip(page_hashes(&*contents))))?;
    }
    Ok(whole)
}

/// Visits in order the effects that lead from one position to another, each with the position that it ends at,
/// and says whether all were there.
pub fn effects_between(
    disk: &dyn Disk,
    segments: &[(SegmentName, Position)],
    Range { start: mut done, end: until }: Range<Position>,
    mut visit: impl FnMut(Position, &Effects) -> Result<()>,
) -> Result<bool> {
    for &(name, end) in segments {
        if end <= done || done >= until {
            continue;
        }
        let Some(file) = disk.open(&name.to_string())? else { continue };
        frame::scan(&*file, name.marker, |frame| {
            if !LogRecord::is_block(&frame)
                && let Some(LogRecord::Commit(_, steps)) = frame.decode()
            {
                for step in steps {
                    if step.after <= done && done < step.until && step.until <= until {
                        visit(step.until, &step.effects)?;
                        done = step.until;
                    }
                }
            }
            Ok(())
        })?;
        // The newest is about to be searched for the requests that clients send again.
        if done < until {
            file.advise(Advice::Done);
        }
    }
    Ok(done == until)
}
