//! Write-back of single words, which wait in memory as *dirty words*. Every read of the file applies them.
//!
//! *Rounds* write them out, one band of chunks at a time, in long writes. There are two sources of dirty words.
//!
//! - A start leaves dirty all that the file lacks, so that no client waits for pages to be read or written. Rounds then
//!   write those within about a flush cycle.
//! - In a state that is far larger than its cache, nearly every transfer evicts two pages, each with one changed account,
//!   and disks are at their worst with small scattered writes. So writes are *deferred*: evicted pages are dropped, and
//!   only their hashes are saved. Rounds keep a pace that leaves a few words for each page by the time they reach it.
//!
//! The words of a page that cannot be read stay dirty, and hold its band's watermark back, so that the log keeps their effects.

use std::collections::VecDeque;
use std::sync::Arc;

use epochal_ledger::{Effects, PAGES_PER_CHUNK, PageHashes, PageIndex};
use epochal_protocol::Position;
use parking_lot::Mutex;

use crate::error::Result;
use crate::state::pages::{ChunkBuffer, Pages};
use crate::state::watermarks::{BANDS, Watermarks};
use crate::task::Committed;

/// Rounds advance for each word that becomes dirty, which bounds their memory. They also advance for words that change
/// again, and for commits, which bounds the log that a start must read.
const REPEATS_PER_WORD: f64 = 2.0;
const PAGES_PER_COMMIT: f64 = 8.0;
/// Where writes are not deferred, the words that a start left dirty are written within this many commits, or changes of
/// a page. At full load either is about a flush cycle.
const COMMITS_TO_DRAIN: f64 = 16_000.0;
const CHANGES_TO_DRAIN: f64 = 20_000_000.0;
/// In a hurry, rounds advance by so many more pages each time that the lane runs. A flush waits for no more than that.
const HURRIED_PAGES: f64 = 2048.0;

/// Carries what blocks changed from the log lane to the background lane, which empties it whenever it runs. It is inert
/// while there is no ledger.
#[derive(Clone, Default)]
pub struct ChangeQueue(Arc<Mutex<Option<Changes>>>);

/// What has committed since the queue was last emptied.
#[derive(Default)]
pub struct Changes {
    /// For each block, oldest first: the position at which it ends, its effects and the hashes of their pages.
    pub blocks: Vec<(Position, Effects, PageHashes)>,
    /// How many commits there were, with or without entries.
    pub commits: usize,
}

impl ChangeQueue {
    /// Queues the changes of a commit.
    pub fn note(&self, committed: &Committed) {
        if let Some(changes) = &mut *self.0.lock() {
            let executions = committed.executions.iter().map(|(_, execution)| execution);
            changes.blocks.extend(
                executions
                    .map(|run| (run.ledger_head.position, run.effects.clone(), run.page_hashes.clone())),
            );
            changes.commits += 1;
        }
    }

    /// Empties the queue, and says whether it is to take changes from now on.
    pub fn reset(&self, is_open: bool) {
        *self.0.lock() = is_open.then(Changes::default);
    }

    /// Takes all that is queued.
    pub fn take(&self) -> Changes {
        self.0.lock().as_mut().map(std::mem::take).unwrap_or_default()
    }
}

/// What becomes of the pages that the ledger flushes.
#[derive(Clone, Copy, Debug)]
pub enum Writes {
    /// They are written, in a state of so many pages.
    Direct { pages: u64 },
    /// Their changed words become dirty, and rounds advance by a page for so many of those.
    Deferred { words_per_page: u32 },
}

/// The progress and the pace of the rounds.
pub struct WriteBack {
    /// The watermarks that will hold once the pages have been synced.
    pub marks: Watermarks,
    /// Whether flushed pages are written or deferred.
    pub writes: Writes,
    /// The file and the dirty words together hold every effect up to this position.
    position: Position,
    /// Where writes are deferred, the effects that are not yet dirty words. Flushes drain them, and the ledger flushes at
    /// least once in each cycle through its cache.
    unflushed: VecDeque<(Position, Effects)>,
    round: Option<Round>,
    /// Where each band's last round began. The band that has waited longest is next, so a held one starves no other.
    visited: [Position; BANDS],
    /// The bands that have had an unreadable page since their last whole round began.
    held: [bool; BANDS],
    /// How many pages the rounds are due to advance.
    owed: f64,
    /// The words that changed up to here may be in memory alone.
    pub unlogged: Position,
    buffer: ChunkBuffer,
}

/// The writing of one band.
struct Round {
    band: usize,
    next: PageIndex,
    began_at: Position,
    is_whole: bool,
}

impl WriteBack {
    /// Starts the write-back at the watermark for the hashes. The words that the file lacks there must be dirty.
    pub fn new(marks: Watermarks, writes: Writes) -> Self {
        let (unflushed, buffer) = Default::default();
        Self {
            marks,
            writes,
            position: marks.hashes,
            unflushed,
            round: None,
            visited: marks.bands,
            held: [false; BANDS],
            owed: 0.0,
            unlogged: Position(0),
            buffer,
        }
    }

    /// Takes what has committed.
    pub fn note(&mut self, Changes { blocks, commits }: Changes) {
        let least = commits as f64 * PAGES_PER_COMMIT;
        self.owed += match self.writes {
            Writes::Direct { pages } => {
                let changes: usize = blocks.iter().map(|(_, _, hashes)| hashes.len()).sum();
                let share = f64::max(commits as f64 / COMMITS_TO_DRAIN, changes as f64 / CHANGES_TO_DRAIN);
                least.max(share * pages as f64)
            }
            Writes::Deferred { .. } => {
                self.unflushed.extend(blocks.into_iter().map(|(until, effects, _)| (until, effects)));
                least
            }
        };
        // A held band has had its round, and more haste would not make its page readable.
        if (0..BANDS).any(|band| self.marks.bands[band].max(self.visited[band]) < self.unlogged) {
            self.owed += HURRIED_PAGES;
        }
    }

    /// Hastens the rounds until each band has had one that began at or after a position.
    pub fn hurry_through(&mut self, position: Position) {
        self.unlogged = self.unlogged.max(position);
    }

    /// Turns the effects up to `to` into dirty words, instead of writing a flush's pages. It must go no further than the
    /// flush: a chunk that was drafted for a peer is read later, and must find its pages as they were.
    pub fn defer(&mut self, pages: &Pages, to: Position, words_per_page: u32) {
        debug_assert!(to >= self.position, "flushes come in order");
        let due = std::iter::from_fn(|| self.unflushed.pop_front_if(|(until, _)| *until <= to));
        let (fresh, repeats) = pages.dirty.add(due.map(|(_, effects)| effects));
        self.owed += (fresh as f64 + repeats as f64 / REPEATS_PER_WORD) / f64::from(words_per_page);
        self.position = to;
    }

    /// The ledger has flushed every change up to `position`.
    pub fn flushed(&mut self, position: Position) {
        debug_assert!(position >= self.marks.hashes, "watermarks only rise");
        self.marks.hashes = position;
        self.follow_flushes();
    }

    /// Where pages are written directly, a band that has no dirty words left is as far on as the flushes.
    fn follow_flushes(&mut self) {
        if let Writes::Direct { .. } = self.writes {
            let Watermarks { hashes, bands } = &mut self.marks;
            let free =
                bands.iter_mut().zip(self.held).filter(|(band, is_held)| !is_held && **band >= self.position);
            free.for_each(|(band, _)| *band = *hashes);
        }
    }

    /// Keeps a band's watermark where it is until a later round has written all its words.
    pub fn hold(&mut self, band: usize) {
        self.held[band] = true;
        self.round.iter_mut().for_each(|round| round.is_whole &= round.band != band);
    }

    /// Writes one chunk if one is due, and says how many pages that was. A band's watermark moves when its round
    /// ends, unless the band is held.
    pub fn write_next(&mut self, pages: &Pages) -> Result<Option<usize>> {
        // A deferred round keeps its pace through the file, however few of a chunk's pages it has to write.
        let least_cost = match self.writes {
            Writes::Direct { .. } => 1,
            Writes::Deferred { .. } => PAGES_PER_CHUNK,
        };
        while self.owed >= least_cost as f64 {
            let bands = &mut self.marks.bands;
            let Some(oldest) = (0..BANDS)
                .filter(|&band| self.held[band] || bands[band] < self.position)
                .min_by_key(|&band| self.visited[band])
            else {
                self.owed = 0.0;
                break;
            };
            let round = self.round.get_or_insert(Round {
                band: oldest,
                next: PageIndex(0),
                began_at: self.position,
                is_whole: true,
            });
            let words = pages.dirty.next_chunk(round.band, round.next);
            if let Some(&(last, ..)) = words.last() {
                round.next = PageIndex(last.0 + 1);
                // The disk reads the next chunk while this one is written, and while the lane does other work.
                let upcoming = pages.dirty.next_chunk(round.band, round.next);
                pages.announce_words(&upcoming);
                let (written, is_whole) = pages.write_dirty(&words, &mut self.buffer)?;
                round.is_whole &= is_whole;
                self.owed -= written.max(least_cost) as f64;
                return Ok(Some(written));
            }
            let Round { band, began_at, is_whole, .. } = *round;
            (self.round, self.visited[band], self.held[band]) = (None, began_at, !is_whole);
            if !is_whole {
                break;
            }
            bands[band] = bands[band].max(began_at);
            self.follow_flushes();
        }
        Ok(None)
    }
}
