//! The disk's part in state sync: writing chunks, and rolling them forward with the effects that follow them.
//!
//! Effects are appended to the [`journal`] as they arrive. Their words then wait in memory, in [`pending`], and a
//! chunk is rewritten only once it has gathered enough of them to be worth one long write. Whatever still waits at
//! the end is redone in memory, as after a crash.
//!
//! From the first chunk that is written to the last task, the file is marked as invalid. The journal says how far the sync has got, so one
//! that is interrupted goes on from there and hashes only the chunks that were in flight. It keeps two invariants:
//!
//! 1. A chunk is recorded as done, or as holding a position, only after its pages and their hashes are synced.
//! 2. A word reaches the pages only after its effects are synced in the journal, so a resumed sync knows every word
//!    that may be there without its hash.

pub mod journal;
mod pending;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use epochal_ledger::{
    CHUNK_DEPTH, CacheMemory, ChunkIndex, Effects, Held, PAGES_PER_CHUNK, PageIndex, ProvedChunk, Tip,
};
use epochal_protocol::{Hash, Position};

use crate::data_dir::DataDir;
use crate::error::Result;
use crate::salvage_task::{SalvageNeed, SalvageOffer};
use crate::state::file::StateFile;
use crate::state::pages::ChunkBuffer;
use crate::state::salvage::Salvage;
use crate::state::sync_effects;
use crate::state::watermarks::Watermarks;
use crate::task::{EffectsMark, SyncBegun, SyncProgress, SyncStart};
use crate::{Disk, StoreError};
use journal::{Journal, Record};
use pending::Pending;

/// A state sync that is under way.
pub struct StateSync {
    journal: Journal,
    /// In a repair, how much of this node's own log the rest of the file reflects. Those effects are redone at the
    /// end, so until then no later word may be written, and none may be dropped.
    repairs: Option<Watermarks>,
    /// Where the effects in the journal begin.
    first: Option<Position>,
    /// As last recorded.
    progress: Option<SyncProgress>,
    /// The journal's offsets of the runs that do not yet join the earlier effects, newest first.
    unjoined: Vec<u64>,
    /// Effects that are in the journal but not yet in `pending`, oldest first.
    spans: VecDeque<Span>,
    pending: Pending,
    buffer: ChunkBuffer,
    /// For the ledger that the sync will give.
    pub memory: CacheMemory,
    /// The file's oldest watermark and the chunk that was found damaged, if this began with either.
    filed: Option<Position>,
    suspect: Option<ChunkIndex>,
    /// The attempt at salvage that runs beside it. It rests on the file as it is, so a write ends it.
    salvage: Option<Salvage>,
    /// The hashes that it has taken before its first write. Until then the saved ones are kept, since they show a salvage
    /// which pages have rotted.
    unsaved: BTreeMap<ChunkIndex, Vec<Hash>>,
}

/// The effects between two certified positions.
struct Span {
    until: Position,
    /// The journal's offsets of its runs, newest first.
    runs: Vec<u64>,
}

/// What is left to redo when all chunks are in.
pub struct Remainder {
    /// How much of the log the file reflects.
    pub marks: Watermarks,
    /// The position after which the effects come from peers, and not from this node's log.
    pub first: Position,
    /// The last value of every word from those effects that the file may lack.
    pub effects: Vec<Effects>,
    /// For the ledger's cache.
    pub memory: CacheMemory,
}

impl StateSync {
    /// Takes the file from its ledger, and begins or resumes a sync. `log_end` is where this node's own log stands, and its
    /// blocks `reach` from there.
    pub fn begin(
        disk: &dyn Disk,
        state: &mut StateFile,
        start: SyncStart,
        log_end: EffectsMark,
        reach: Position,
    ) -> Result<(Self, SyncBegun)> {
        if !state.is_in_use() {
            // A page that looks right is not fetched again, and no redo will rewrite one that a failed sync left in the cache.
            state.pages.sync_and_evict()?;
        }
        let resumed = match (start, state.marks()) {
            (SyncStart::Resume, None) => Self::resume(disk)?,
            _ => None,
        };
        let (mut sync, progress) = match (resumed, start, state.marks()) {
            (Some(sync), ..) => {
                let progress = sync.progress.clone();
                (sync, progress)
            }
            // Only one sync's closing effects can be saved, and a repair would replace some that are still needed.
            (None, SyncStart::Repair(chunk), Some(marks)) if disk.open(sync_effects::FILE)?.is_none() => {
                let mut sync = Self::new(Journal::create(disk)?);
                (sync.repairs, sync.first) = (Some(marks), Some(log_end.position));
                sync.suspect = Some(chunk);
                state.end_write_back();
                // The log still has them, and to write them could mean rewriting most of the file.
                state.pages.dirty.clear();
                let (settled, newest) = (log_end.position, log_end.position);
                (sync, Some(SyncProgress { tail: log_end, settled, newest, left: vec![(chunk, 0)] }))
            }
            (None, ..) => {
                let sync = Self::new(Journal::create(disk)?);
                state.end_write_back();
                state.pages.write_all_dirty()?;
                // Any that are left would hide the newer words of fetched pages. The watermarks still cover them.
                state.pages.dirty.clear();
                if state.marks().is_none() {
                    state.pages.forget_hashes()?;
                }
                (sync, None)
            }
        };
        sync.filed = state.redo_from();
        let file = state.pages.extents()?;
        let is_repair = sync.repairs.is_some();
        let done_chunks = match is_repair {
            true => {
                file.iter().map(|pages| pages.end.0 - pages.start.0).sum::<u64>() / PAGES_PER_CHUNK as u64
            }
            false => sync.pending.chunks() as u64,
        };
        Ok((sync, SyncBegun { file, floor: log_end.position, reach, progress, done_chunks, is_repair }))
    }

    fn new(journal: Journal) -> Self {
        Self {
            journal,
            repairs: None,
            first: None,
            progress: None,
            unjoined: Vec::new(),
            spans: VecDeque::new(),
            pending: Pending::default(),
            buffer: ChunkBuffer::default(),
            memory: CacheMemory::default(),
            filed: None,
            suspect: None,
            salvage: None,
            unsaved: BTreeMap::new(),
        }
    }

    /// Begins an attempt to salvage the state of `tip`, where the log ends.
    pub fn begin_salvage(&mut self, dir: &DataDir, tip: Tip, depth: u64) -> Result<SalvageNeed> {
        let end = tip.ledger_head.position;
        let after = Position(self.filed.map_or(end, |filed| filed.min(end)).0.saturating_sub(depth));
        self.salvage.insert(Salvage::new(dir, tip, after, self.suspect)?).step(dir, None)
    }

    /// Takes the next step of that attempt.
    pub fn continue_salvage(&mut self, dir: &DataDir, offers: Vec<SalvageOffer>) -> Result<SalvageNeed> {
        self.salvage.as_mut().map_or(Ok(SalvageNeed::Retry), |salvage| salvage.step(dir, Some(offers)))
    }

    /// Hands over that attempt, if it has found the state.
    pub fn take_salvaged(&mut self) -> Option<Salvage> {
        self.salvage.take().filter(Salvage::has_succeeded)
    }

    /// Reads the journal back. All its effects are dealt again, but a chunk takes only those that it does not hold.
    fn resume(disk: &dyn Disk) -> Result<Option<Self>> {
        let Some((journal, records)) = Journal::open(disk)? else { return Ok(None) };
        let mut sync = Self::new(journal);
        for (runs, progress, held) in records {
            sync.pending.restore(held);
            sync.unjoined = runs;
            sync.join(progress);
        }
        Ok(sync.progress.is_some().then_some(sync))
    }

    /// Hashes a chunk's pages as they are, and saves the hashes.
    pub fn hash(&mut self, state: &StateFile, chunk: ChunkIndex) -> Result<Held> {
        let (_, hashes) = state.pages.read_chunk(chunk)?;
        match state.marks() {
            Some(_) => _ = self.unsaved.insert(chunk, hashes.clone()),
            None => state.pages.save_hashes(chunk.first_page(), &hashes)?,
        }
        Ok(Held::new(hashes))
    }

    /// Writes the verified pages of a chunk, which is then as of `position`.
    pub fn write(&mut self, state: &mut StateFile, chunk: &ProvedChunk, position: Position) -> Result<()> {
        if self.progress.as_ref().is_some_and(|progress| position < progress.settled) {
            return Err(StoreError::Misuse("write a chunk that is older than the effects that were dealt"));
        }
        self.salvage = None;
        if state.marks().is_some() {
            if self.repairs.is_none() {
                state.pages.forget_hashes()?;
            }
            for (chunk, hashes) in std::mem::take(&mut self.unsaved) {
                state.pages.save_hashes(chunk.first_page(), &hashes)?;
            }
            state.set_redo_from(None)?;
        }
        debug_assert!(!state.is_in_use(), "no ledger reads a file that state sync writes");
        state.write(chunk.pages())?;
        if self.repairs.is_none() {
            self.pending.set_held(chunk.index(), position);
        }
        state.settle()
    }

    /// Keeps a run of effects that comes just before the last one given, or is the newest of a span.
    pub fn keep(&mut self, effects: Vec<Effects>) -> Result<()> {
        self.unjoined.push(self.journal.append(&Record::Run(effects))?);
        Ok(())
    }

    /// Records progress durably, and then rolls chunks forward until at most `budget` bytes of words wait.
    pub fn advance(&mut self, state: &mut StateFile, progress: SyncProgress, budget: usize) -> Result<()> {
        // A repair leaves no record, so that one which is interrupted is followed by a whole pass.
        if self.repairs.is_none() {
            state.sync()?;
            self.journal.append(&Record::Progress(progress.clone(), self.pending.take_unrecorded()))?;
            self.journal.sync()?;
        }
        let settled = progress.settled;
        self.join(progress);
        self.deal(state, settled, if self.repairs.is_some() { usize::MAX } else { budget })
    }

    /// Ends the sync at `tip`, where the effects must have been joined.
    pub fn finish(mut self, state: &mut StateFile, tip: Position) -> Result<Remainder> {
        let is_complete = |progress: &SyncProgress| progress.tail.position == tip && progress.left.is_empty();
        let (Some(first), true) = (self.first, self.progress.as_ref().is_some_and(is_complete)) else {
            return Err(StoreError::Misuse("finish a state sync that lacks chunks or effects"));
        };
        self.deal(state, tip, usize::MAX)?;
        let marks = self.repairs.unwrap_or(Watermarks::all_at(first));
        Ok(Remainder { marks, first, effects: self.pending.into_effects(), memory: self.memory })
    }

    fn join(&mut self, progress: SyncProgress) {
        self.first.get_or_insert(progress.tail.position);
        if !self.unjoined.is_empty() {
            let runs = std::mem::take(&mut self.unjoined);
            self.spans.push_back(Span { until: progress.tail.position, runs });
        }
        self.progress = Some(progress);
    }

    /// Deals the words of the spans up to `settled` to the chunks that are done. The others will arrive with them.
    fn deal(&mut self, state: &mut StateFile, settled: Position, budget: usize) -> Result<()> {
        let left =
            self.progress.iter().flat_map(|progress| &progress.left).filter(|_| self.repairs.is_none());
        let mut left: Vec<_> = left.map(|&(chunk, level)| chunk.pages(level.min(CHUNK_DEPTH))).collect();
        left.sort_by_key(|pages| pages.start);
        while let Some(Span { until, runs }) = self.spans.pop_front_if(|span| span.until <= settled) {
            for offset in runs.into_iter().rev() {
                for effects in self.journal.run_at(offset)? {
                    self.pending.add(effects.words().filter(|&(page, ..)| !is_among(&left, page)), until);
                }
                while let Some(words) = self.pending.take_chunk_if_over(budget) {
                    debug_assert!(
                        self.journal.is_synced(),
                        "a word reaches the pages only after its effects"
                    );
                    state.rewrite(&words, &mut self.buffer)?;
                }
            }
            self.pending.dealt(until);
        }
        Ok(())
    }
}

fn is_among(ascending: &[Range<PageIndex>], page: PageIndex) -> bool {
    let next = ascending.partition_point(|pages| pages.end <= page);
    ascending.get(next).is_some_and(|pages| pages.start <= page)
}
