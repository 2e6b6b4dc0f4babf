//! Keeps what a damaged segment had of the entries that it has lost, until their gap is filled.
//!
//! An entry takes two records, its block and its commit, and a block is the same bytes at every node. So holders that have all lost an
//! entry may still have it between them. One that has the commit gathers the others' copies of the block, sound or not, and
//! [combines](super::splicing) them. The commit says which log tree its entries lead to, so no copy is trusted.
//!
//! Entries that were fetched have no block. Their damaged records are [aligned by position](super::fill_remains) and combined in the
//! same way, and the log tree on both sides of the gap judges the result.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_ledger::grow_log_tree;
use epochal_protocol::limits::MAX_PAYLOAD_BYTES;
use epochal_protocol::log_tree::{Frontier, RangeProof, cover};
use epochal_protocol::{Block, Entry, Hash, Position, ProvedEntries, Time};

use crate::data_dir::{DataDir, SegmentFile};
use crate::disk;
use crate::disk::frame::{self, Frames};
use crate::error::Result;
use crate::file_names::{Kind, REMAINS, SegmentName};
use crate::log::reader::Reader;
use crate::log::record::{LogRecord, Step};
use crate::log::{fill_remains, splicing};

/// No block's record is longer.
const MAX_BLOCK_BYTES: u64 = MAX_PAYLOAD_BYTES as u64 * 3 / 2;
/// How many of peers' copies of a block are combined. Older ones give way, so a false one does not stay.
const MAX_OFFERS: usize = 4;
/// No block has this time. Among peers, it stands for the fetched entries from a position on.
const FETCHED: Time = Time(0);

/// One frame of a file of remains.
#[derive(BorshSerialize, BorshDeserialize)]
enum Piece {
    /// The steps of an intact commit, and the log tree after them.
    Commit(Vec<Step>, Frontier),
    /// The record of the block of this time, and whether it passed its checksum.
    Block(Time, bool, Vec<u8>),
    /// The leaves of some damaged records of a fill segment, and what is left of their entries.
    Fetched(Range<u64>, Vec<u8>),
}

/// Durably keeps what a damaged segment has left of the `lost` leaves. It began at the leaf `first`, if that is known, and once
/// reached `until`.
pub fn keep(
    dir: &DataDir,
    segment: &SegmentFile,
    lost: &[Range<u64>],
    first: Option<u64>,
    until: u64,
) -> Result<()> {
    if segment.name.kind == Kind::Log {
        return keep_logged(dir, segment, lost, until);
    }
    let runs = fill_remains::damaged_runs(segment, first, until)?;
    let Some(((lowest, _), (highest, _))) = runs.first().zip(runs.last()) else { return Ok(()) };
    let leaves = lowest.start..highest.end;
    save(dir, segment.name, leaves, runs.into_iter().map(|(leaves, run)| Ok(Piece::Fetched(leaves, run))))
}

/// Durably keeps the blocks of this segment, past which a state sync is about to take the log. They may be all that is left of the
/// `skipped` leaves.
pub fn keep_blocks(
    dir: &DataDir,
    beside: SegmentName,
    skipped: Range<u64>,
    blocks: Vec<Block>,
) -> Result<()> {
    if skipped.is_empty() || blocks.is_empty() {
        return Ok(());
    }
    let piece = |block: Block| {
        Ok(Piece::Block(block.header().time, true, borsh::to_vec(&LogRecord::Block(Box::new(block)))?))
    };
    save(dir, beside, skipped, blocks.into_iter().map(piece))
}

/// Durably writes a file of remains beside a segment, to be kept until none of these leaves is missing.
fn save(
    dir: &DataDir,
    beside: SegmentName,
    leaves: Range<u64>,
    pieces: impl Iterator<Item = Result<Piece>>,
) -> Result<()> {
    let name = beside.beside(&leaves, REMAINS);
    disk::write_whole(dir.disk(), &name, |file| {
        let mut frames = Frames::at(0);
        for piece in pieces {
            frames.push(&piece?);
            frames.write(file)?;
        }
        Ok(())
    })?;
    dir.disk().sync_dir()?;
    dir.remains().insert(name, leaves);
    Ok(())
}

/// Keeps the commits that lie among the `lost` leaves, and every block that no other commit accounts for.
fn keep_logged(dir: &DataDir, segment: &SegmentFile, lost: &[Range<u64>], until: u64) -> Result<()> {
    let (mut commits, mut times, mut intact, mut first) =
        (Vec::new(), BTreeMap::new(), BTreeSet::new(), None);
    frame::scan(&*segment.file, segment.name.marker, |frame| {
        intact.insert(frame.offset);
        match frame.decode() {
            Some(LogRecord::Block(block)) => _ = times.insert(frame.offset, block.header().time),
            Some(LogRecord::Begin(Some(head))) => first = Some(head.position().0),
            Some(LogRecord::Commit(_, steps)) => {
                let blocks = steps.iter().filter_map(Step::block);
                if steps.first().is_some_and(|step| lost.iter().any(|gap| gap.contains(&step.after.0))) {
                    times.extend(blocks);
                    commits.push(frame.offset);
                } else {
                    blocks.for_each(|(offset, _)| _ = times.remove(&offset));
                }
            }
            _ => {}
        }
        Ok(())
    })?;
    let first = first.unwrap_or(0);
    let mut ranges =
        lost.iter().map(|gap| gap.start.max(first)..gap.end.min(until)).filter(|it| !it.is_empty());
    let Some(lowest) = ranges.next().filter(|_| !(commits.is_empty() && times.is_empty())) else {
        return Ok(());
    };
    let leaves = lowest.start..ranges.next_back().map_or(lowest.end, |highest| highest.end);
    let commit = |offset| {
        Ok(match frame::load(&*segment.file, offset)? {
            Some(LogRecord::Commit(head, steps)) => Some(Piece::Commit(steps, head.tip.frontier)),
            _ => None,
        })
    };
    let size = segment.file.size()?;
    let block = |(offset, time): (u64, Time)| {
        let next = intact.range(offset + 1..).next().map_or(size, |&next| next);
        let body = frame::unchecked_body(&*segment.file, offset..next.min(offset + MAX_BLOCK_BYTES))?;
        Ok(Piece::Block(time, intact.contains(&offset), body))
    };
    let commits = commits.into_iter().map(commit).filter_map(Result::transpose);
    save(dir, segment.name, leaves, commits.chain(times.into_iter().map(block)))
}

/// Deletes the remains whose entries are all held again, or are left to the public archives.
pub fn sweep(dir: &DataDir) -> Result<()> {
    let gaps = Vec::from_iter(dir.catalog().missing());
    let is_spent = |_: &String, leaves: &mut Range<u64>| {
        !gaps.iter().any(|gap| gap.start < leaves.end && leaves.start < gap.end)
    };
    let spent = Vec::from_iter(dir.remains().extract_if(.., is_spent));
    Ok(spent.iter().try_for_each(|(name, _)| dir.disk().remove(name))?)
}

/// Visits the pieces that were kept around a position, and says how many bytes that read.
fn each_piece(dir: &DataDir, around: Position, mut visit: impl FnMut(Piece)) -> Result<u64> {
    let (mut names, mut bytes) = (dir.remains().clone(), 0);
    names.retain(|_, leaves| leaves.start < around.0 && around.0 <= leaves.end);
    for name in names.keys() {
        let Some(file) = dir.disk().open(name)? else { continue };
        bytes += file.size()?;
        frame::each_intact(&*file, |frame| {
            frame.decode().into_iter().for_each(&mut visit);
            Ok(())
        })?;
    }
    Ok(bytes)
}

/// What is left of the block of this time, which gave the entry at a position or a near one, and how many bytes that read. For
/// [`FETCHED`], it is what is left of the entries from that position on.
pub fn block(dir: &DataDir, around: Position, time: Time) -> Result<(Option<Vec<u8>>, u64)> {
    if time == FETCHED {
        let (found, bytes) = fetched(dir, around)?;
        return Ok((found.map(|(_, run)| run.into_iter().take(MAX_BLOCK_BYTES as usize).collect()), bytes));
    }
    let mut found = None;
    let bytes = each_piece(dir, around, |piece| match piece {
        Piece::Block(of, is_sound, body) if of == time && (is_sound || found.is_none()) => found = Some(body),
        _ => {}
    })?;
    Ok((found, bytes))
}

/// The intact blocks that were kept around a position, by ascending time.
pub fn sound_blocks(dir: &DataDir, around: Position) -> Result<Vec<Block>> {
    let mut blocks = BTreeMap::new();
    each_piece(dir, around, |piece| {
        if let Piece::Block(time, true, body) = piece
            && let Ok(LogRecord::Block(block)) = borsh::from_slice(&body)
        {
            blocks.insert((time, block.header().id()), *block);
        }
    })?;
    Ok(blocks.into_values().collect())
}

/// The position of the last of some damaged entries, and what is left of them.
type Run = (Position, Vec<u8>);

/// The run of fetched entries that begins at a position, and how many bytes that read.
fn fetched(dir: &DataDir, from: Position) -> Result<(Option<Run>, u64)> {
    let mut found = None;
    let bytes = each_piece(dir, from, |piece| match piece {
        Piece::Fetched(leaves, run) if leaves.start < from.0 && from.0 <= leaves.end => {
            found = Some((leaves, run))
        }
        _ => {}
    })?;
    let Some((leaves, run)) = found else { return Ok((None, bytes)) };
    let run = fill_remains::without(dir, leaves.start..from.0 - 1, run)?;
    Ok((run.map(|run| (Position(leaves.end), run)), bytes))
}

/// What an attempt to make entries of the remains has come to.
pub enum Outcome {
    /// They lead to the log tree after them.
    Mended(ProvedEntries),
    /// It needs more copies of the block of this time.
    Wants(Time),
    /// This node has nothing by which to judge them, or lacks the entry before.
    Nothing,
}

/// The entries that are being mended, if any are.
#[derive(Default)]
pub struct Mender(Option<Mending>);

struct Mending {
    from: Position,
    /// The last position, and the root of the log there.
    end: (Position, Hash),
    /// Their commit's steps, unless they were fetched.
    steps: Option<Vec<Step>>,
    /// By time, the copies of each block, the newest first and this node's own last.
    copies: BTreeMap<Time, VecDeque<Vec<u8>>>,
    /// The blocks that are damaged here, in the order in which they are asked for next.
    damaged: VecDeque<Time>,
}

impl Mender {
    /// Tries to make the entries from a position on, with a peer's copy of a block beside those that it has been given before.
    pub fn mend(&mut self, dir: &DataDir, from: Position, offer: Option<(Time, Vec<u8>)>) -> Result<Outcome> {
        if self.0.as_ref().is_none_or(|mending| mending.from != from) {
            self.0 = Mending::begin(dir, from)?;
        }
        let Some(mending) = &mut self.0 else { return Ok(Outcome::Nothing) };
        let Some(before) = local_frontier(dir, from.0 - 1)? else { return Ok(Outcome::Nothing) };
        if let Some((time, mut body)) = offer.filter(|(_, body)| body.len() as u64 <= MAX_BLOCK_BYTES)
            && let Some(copies) = mending.copies.get_mut(&time)
        {
            if let Some(own) = copies.back().filter(|_| time == FETCHED) {
                body.truncate(own.len());
            }
            if copies.len() > MAX_OFFERS {
                copies.remove(MAX_OFFERS - 1);
            }
            copies.push_front(body);
        }
        if let Some(entries) = mending.entries(&before) {
            self.0 = None;
            return Ok(Outcome::Mended(page_after(&before, entries)));
        }
        let Some(time) = mending.damaged.pop_front() else { return Ok(Outcome::Nothing) };
        mending.damaged.push_back(time);
        Ok(Outcome::Wants(time))
    }
}

impl Mending {
    fn begin(dir: &DataDir, from: Position) -> Result<Option<Self>> {
        let mut found = None::<Self>;
        // In each file the commits come first.
        each_piece(dir, from, |piece| match (piece, &mut found) {
            (Piece::Commit(steps, after), None)
                if steps.iter().any(|it| it.after < from && from <= it.until) =>
            {
                let damaged = VecDeque::from_iter(steps.iter().filter_map(Step::block).map(|(_, time)| time));
                let copies = damaged.iter().map(|&time| (time, VecDeque::new())).collect();
                let end = (Position(after.leaves()), after.root());
                found = Some(Self { from, end, steps: Some(steps), copies, damaged });
            }
            (Piece::Block(time, is_sound, body), Some(found)) => {
                if let Some(copies) = found.copies.get_mut(&time).filter(|it| is_sound || it.is_empty()) {
                    *copies = [body].into();
                    found.damaged.retain(|&other| other != time || !is_sound);
                }
            }
            _ => {}
        })?;
        if found.is_some() { Ok(found) } else { Self::of_fetched(dir, from) }
    }

    fn of_fetched(dir: &DataDir, from: Position) -> Result<Option<Self>> {
        let (Some((last, run)), _) = fetched(dir, from)? else { return Ok(None) };
        let mut reader = Reader::new(dir);
        let root = if reader.is_pruned(last.0) { None } else { reader.held_root(last.0)? };
        let (copies, damaged) = ([(FETCHED, [run].into())].into(), [FETCHED].into());
        Ok(root.map(|root| Self { from, end: (last, root), steps: None, copies, damaged }))
    }

    /// The entries after the tree `before`, if some combination of the copies gives them.
    fn entries(&self, before: &Frontier) -> Option<Vec<Entry>> {
        let copies = Vec::from_iter(self.copies.values().map(|all| all.iter().map(Vec::as_slice).collect()));
        splicing::combinations(&copies).find_map(|bodies| {
            let entries = self.entries_in(&bodies)?;
            let is_true = grow_log_tree(before.clone(), &entries).after().matches(self.end.0.0, &self.end.1);
            is_true.then_some(entries)
        })
    }

    /// The entries that there would be if these were the records.
    fn entries_in(&self, bodies: &[Vec<u8>]) -> Option<Vec<Entry>> {
        let Some(steps) = &self.steps else {
            let mut run = &bodies[0][..];
            return (self.from.0..=self.end.0.0).map(|_| Entry::deserialize(&mut run).ok()).collect();
        };
        let (bodies, mut entries) = (BTreeMap::from_iter(self.copies.keys().zip(bodies)), Vec::new());
        for step in steps.iter().filter(|step| step.until >= self.from) {
            entries.extend(step.entries_with(step.block().map(|(_, time)| &bodies[&time][..]))?);
        }
        entries.retain(|entry| entry.position >= self.from);
        Some(entries)
    }
}

/// Entries that are known to follow the tree `before`, as a page for the backfill. It has no bridge.
pub fn page_after(before: &Frontier, entries: Vec<Entry>) -> ProvedEntries {
    ProvedEntries {
        entries,
        proof: RangeProof { before: before.peaks().map(|(_, hash)| hash).collect(), after: Vec::new() },
    }
}

/// The log tree of this length, if it follows from the disk alone. The background lane never waits for the archive.
fn local_frontier(dir: &DataDir, len: u64) -> Result<Option<Frontier>> {
    let mut reader = Reader::new(dir);
    if len > 0 && !reader.is_local(len - 1) {
        return Ok(None);
    }
    let peaks = cover(0..len).map(|peak| reader.held_node(peak, len)).collect::<Result<Option<_>>>()?;
    Ok(peaks.and_then(|peaks| Frontier::new(len, peaks)))
}
