//! Proves entries that lie apart in the log, as those of a statement or a feed do.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use epochal_protocol::{CommitProof, Entry, Hash, Position, Receipt, ScatteredEntries};
use parking_lot::Mutex;

use crate::data_dir::DataDir;
use crate::error::Result;
use crate::log::reader::Reader;
use crate::{parallel, public};

/// A turn ends after so many records, or so many bytes of entries. Other readers then get theirs, and a caller with a slow
/// disk has something to show before its time is up.
const MAX_RECORDS: usize = 32;
const MAX_ENTRY_BYTES: usize = 1 << 20;
/// A thread takes at most so many entries at a time, from one stretch of so many leaves. Each piece may read a block again.
const PIECE_ENTRIES: usize = 512;
const PIECE_LEAVES: u64 = 1 << 15;
/// With fewer entries than this, starting another thread costs more than it saves.
const ENTRIES_PER_THREAD: usize = 32;

/// The receipts of the first of these positions. An archive may take seconds over one read, so a turn makes only one.
pub fn prove_each(
    dir: &DataDir,
    reader: &mut Reader,
    positions: &[Position],
    commit_proof: &CommitProof,
) -> Result<Vec<Receipt>> {
    let Some(under) = commit_proof.ledger_head().map(|head| head.position) else { return Ok(Vec::new()) };
    let (mut receipts, mut records, mut bytes) = (Vec::new(), 0, 0);
    for &position in positions {
        let leaf = position.0.saturating_sub(1);
        if !reader.has_read(leaf) {
            records += if reader.is_local(leaf) { 1 } else { MAX_RECORDS };
        }
        if records > MAX_RECORDS || bytes >= MAX_ENTRY_BYTES {
            break;
        }
        let Some(mut proved) = public::proved_entries(dir, reader, position, under, 1, 0)? else { break };
        let Some(entry) = proved.entries.pop() else { break };
        bytes += borsh::object_length(&entry)?;
        receipts.push(Receipt { entry, proof: proved.proof, commit_proof: commit_proof.clone() });
    }
    Ok(receipts)
}

/// An entry, with the hashes that cover the leaves between the one before and it.
struct Reached {
    entry: Entry,
    before: Vec<Hash>,
    bytes: usize,
}

/// The first of these positions with one proof. Threads take pieces in order, so little is read that does not fit.
pub fn prove_together(
    dir: &DataDir,
    positions: &[Position],
    under: Position,
    (max_bytes, threads): (usize, usize),
    is_due: impl Fn() -> bool + Sync,
) -> Result<Option<ScatteredEntries>> {
    let is_within = positions.first() > Some(&Position(0)) && positions.last() <= Some(&under);
    if !is_within || !positions.is_sorted_by(|a, b| a < b) || under > dir.catalog().written() {
        return Ok(None);
    }
    let stretches = positions.chunk_by(|a, b| a.0 / PIECE_LEAVES == b.0 / PIECE_LEAVES);
    let pieces = Vec::from_iter(stretches.flat_map(|stretch| stretch.chunks(PIECE_ENTRIES)));
    let (taken, bytes, done) = (AtomicUsize::new(0), AtomicUsize::new(0), Mutex::new(Vec::new()));
    let work = |reader: &mut Reader| -> Result<()> {
        while bytes.load(Relaxed) < max_bytes && (taken.load(Relaxed) == 0 || !is_due()) {
            let nth = taken.fetch_add(1, Relaxed);
            let Some(piece) = pieces.get(nth) else { break };
            let after = nth.checked_sub(1).and_then(|earlier| pieces[earlier].last());
            let reached = reach(reader, after.copied().unwrap_or_default(), piece, max_bytes)?;
            let is_cut = reached.len() < piece.len();
            bytes
                .fetch_add(if is_cut { max_bytes } else { reached.iter().map(|it| it.bytes).sum() }, Relaxed);
            done.lock().push((nth, is_cut, reached));
        }
        Ok(())
    };
    let (threads, mut reader) =
        (threads.min(pieces.len()).min(positions.len().div_ceil(ENTRIES_PER_THREAD)), Reader::new(dir));
    match threads {
        0 | 1 => work(&mut reader)?,
        _ => parallel::for_each(threads, 0..threads, |_| work(&mut Reader::new(dir)))?,
    }

    let (mut done, mut proved, mut bytes) = (done.into_inner(), ScatteredEntries::default(), 0);
    done.sort_unstable_by_key(|(nth, ..)| *nth);
    done.truncate(done.iter().position(|(_, is_cut, _)| *is_cut).map_or(usize::MAX, |cut| cut + 1));
    for reached in done.into_iter().flat_map(|(.., reached)| reached) {
        bytes += reached.bytes;
        if bytes > max_bytes && !proved.entries.is_empty() {
            break;
        }
        proved.entries.push(reached.entry);
        proved.between.extend(reached.before);
    }
    let Some(last) = proved.entries.last().map(|last| last.position.0) else { return Ok(None) };
    // Reading it lets its group be hashed at once.
    reader.local_entry(last - 1)?;
    let Some(after) = reader.held_cover(last..under.0, last - 1)? else { return Ok(None) };
    proved.between.extend(after);
    Ok(Some(proved))
}

/// Reads positions that follow the one `after`, until one cannot be had or they exceed `max_bytes`.
fn reach(
    reader: &mut Reader,
    mut after: Position,
    positions: &[Position],
    max_bytes: usize,
) -> Result<Vec<Reached>> {
    let (mut all, mut total) = (Vec::with_capacity(positions.len()), 0);
    for &position in positions {
        let leaf = position.0 - 1;
        let entry =
            if reader.has_read(leaf) { reader.held_entry(leaf)? } else { reader.local_entry(leaf)? };
        let Some(entry) = entry.filter(|_| total < max_bytes) else { break };
        let before =
            if after.0 == leaf { Some(Vec::new()) } else { reader.held_cover(after.0..leaf, leaf)? };
        let Some(before) = before else { break };
        let bytes = borsh::object_length(&entry)? + size_of_val(&before[..]);
        all.push(Reached { entry, before, bytes });
        (after, total) = (position, total + bytes);
    }
    Ok(all)
}
