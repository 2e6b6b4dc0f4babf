//! Keeps what a damaged segment had of the entries that it has lost, until their gap is filled.
//!
//! An entry takes two records, its block and its commit, and a block is the same bytes at every node. So holders that have all lost an
//! entry may still have it between them. One that has the commit gathers the others' copies of the block, sound or not, and
//! [combines](super::splicing) them. The commit says which log tree its entries lead to, so no copy is trusted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_ledger::grow_log_tree;
use epochal_protocol::limits::MAX_PAYLOAD_BYTES;
use epochal_protocol::log_tree::{Frontier, RangeProof, cover};
use epochal_protocol::{Entry, Position, ProvedEntries, Time};

use crate::data_dir::{DataDir, SegmentFile};
use crate::disk;
use crate::disk::frame::{self, Frames};
use crate::error::Result;
use crate::file_names::REMAINS;
use crate::log::reader::Reader;
use crate::log::record::{LogRecord, Step};
use crate::log::splicing;

/// No block's record is longer.
const MAX_BLOCK_BYTES: u64 = MAX_PAYLOAD_BYTES as u64 * 3 / 2;
/// How many of peers' copies of a block are combined. Older ones give way, so a false one does not stay.
const MAX_OFFERS: usize = 4;

/// One frame of a file of remains.
#[derive(BorshSerialize, BorshDeserialize)]
enum Piece {
    /// The steps of an intact commit, and the log tree after them.
    Commit(Vec<Step>, Frontier),
    /// The record of the block of this time, and whether it passed its checksum.
    Block(Time, bool, Vec<u8>),
}

/// Durably keeps the commits of a damaged segment that lie among the `lost` leaves, and every block that no other commit accounts
/// for. The segment once reached the leaf `until`.
pub fn keep(dir: &DataDir, segment: &SegmentFile, lost: &[Range<u64>], until: u64) -> Result<()> {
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
    let (name, size) = (segment.name.beside(&leaves, REMAINS), segment.file.size()?);
    disk::write_whole(dir.disk(), &name, |file| {
        let mut frames = Frames::at(0);
        for offset in commits {
            if let Some(LogRecord::Commit(head, steps)) = frame::load(&*segment.file, offset)? {
                frames.push(&Piece::Commit(steps, head.tip.frontier));
                frames.write(file)?;
            }
        }
        for (offset, time) in times {
            let next = intact.range(offset + 1..).next().map_or(size, |&next| next);
            let body = frame::unchecked_body(&*segment.file, offset..next.min(offset + MAX_BLOCK_BYTES))?;
            frames.push(&Piece::Block(time, intact.contains(&offset), body));
            frames.write(file)?;
        }
        Ok(())
    })?;
    dir.disk().sync_dir()?;
    dir.remains().insert(name, leaves);
    Ok(())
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

/// What is left of the block of this time, which gave the entry at a position or a near one, and how many bytes that read.
pub fn block(dir: &DataDir, around: Position, time: Time) -> Result<(Option<Vec<u8>>, u64)> {
    let mut found = None;
    let bytes = each_piece(dir, around, |piece| match piece {
        Piece::Block(of, is_sound, body) if of == time && (is_sound || found.is_none()) => found = Some(body),
        _ => {}
    })?;
    Ok((found, bytes))
}

/// What an attempt to make entries of the remains has come to.
pub enum Outcome {
    /// They are those that the commit recorded.
    Mended(ProvedEntries),
    /// It needs more copies of the block of this time.
    Wants(Time),
    /// This node has no commit for them, or lacks the entry before.
    Nothing,
}

/// The commit that is being mended, if any is.
#[derive(Default)]
pub struct Mender(Option<Mending>);

struct Mending {
    from: Position,
    steps: Vec<Step>,
    after: Frontier,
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
        if let Some((time, body)) = offer.filter(|(_, body)| body.len() as u64 <= MAX_BLOCK_BYTES)
            && let Some(copies) = mending.copies.get_mut(&time)
        {
            if copies.len() > MAX_OFFERS {
                copies.remove(MAX_OFFERS - 1);
            }
            copies.push_front(body);
        }
        if let Some(entries) = mending.entries(&before) {
            self.0 = None;
            let proof =
                RangeProof { before: before.peaks().map(|(_, hash)| hash).collect(), after: Vec::new() };
            return Ok(Outcome::Mended(ProvedEntries { entries, proof }));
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
                found = Some(Self { from, steps, after, copies, damaged });
            }
            (Piece::Block(time, is_sound, body), Some(found)) => {
                if let Some(copies) = found.copies.get_mut(&time).filter(|it| is_sound || it.is_empty()) {
                    *copies = [body].into();
                    found.damaged.retain(|&other| other != time || !is_sound);
                }
            }
            _ => {}
        })?;
        Ok(found)
    }

    /// The commit's entries after the tree `before`, if some combination of the copies gives them.
    fn entries(&self, before: &Frontier) -> Option<Vec<Entry>> {
        let copies = Vec::from_iter(self.copies.values().map(|all| all.iter().map(Vec::as_slice).collect()));
        splicing::combinations(&copies).find_map(|bodies| {
            let (bodies, mut entries) = (BTreeMap::from_iter(self.copies.keys().zip(&bodies)), Vec::new());
            for step in self.steps.iter().filter(|step| step.until >= self.from) {
                entries.extend(step.entries_with(step.block().map(|(_, time)| &bodies[&time][..]))?);
            }
            entries.retain(|entry| entry.position >= self.from);
            (*grow_log_tree(before.clone(), &entries).after() == self.after).then_some(entries)
        })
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
