//! Write-back: decides when dirty pages are written to the state file.
//!
//! The log holds every block's effects, so a page need not be written promptly. A cursor sweeps the dirty
//! pages in file order, once per [`CYCLE`]. However often a page changes, it is written once per cycle, and a
//! restart redoes about one cycle of effects. The cursor speeds up only when the cache is short of room,
//! when a full cycle would leave too much to redo, or when the log has lost effects.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{Hash, Position, Time};

use super::page_set::PageSet;
use super::{Changes, Page, PageIndex};

const CYCLE: Duration = Duration::from_secs(300);
/// A cycle also ends once this many records have changed, which bounds the time to restart at any throughput.
const CYCLE_RECORDS: u64 = 30_000_000;
/// Moving the start of recovery costs a sync of the state file, so it is not done with every batch.
const REDO_INTERVAL: Duration = Duration::from_secs(5);
/// A smaller batch waits for more pages, or for the end of the cycle.
const MIN_BATCH: usize = 64;
/// Copying a batch takes the executor's thread about a microsecond a page.
pub(super) const MAX_BATCH: usize = 512;
/// One batch is in flight at a time, and each waits for a sync of the log. With syncs 20 ms apart, this many pages allow
/// 100,000 cold transfers a second. Only batches without contents can be so large.
pub(super) const MAX_BATCH_OF_HASHES: usize = 4096;

/// A batch of pages to write to the state file.
pub struct Flush {
    /// Each page's committed content and hash, in ascending order.
    pub pages: Vec<(PageIndex, Update, Hash)>,
    /// The log must be synced through this position before the pages are written (the write-ahead rule).
    pub as_of: Position,
    /// Once these and all earlier pages are synced, recovery needs only the effects after this position.
    pub redo_from: Option<Position>,
}

/// What a page in the file should become.
pub enum Update {
    /// The page's full content.
    Whole(Arc<Page>),
    /// A delta to apply to the page in the file, because the cache no longer holds the rest of it.
    Changes(Changes),
    /// Whatever the effects make of it, for a source that [follows them](super::PageSource::follows_effects).
    Effects,
}

/// A token which says that the pages of a [`Flush`] can be read back. It is for `State::flushed`.
#[derive(Debug)]
pub struct Flushed(());

impl Flush {
    /// The full content of the pages to write. `read` must return the file's content of the given pages, to
    /// which the deltas are applied.
    pub fn whole_pages<E>(
        &self,
        read: impl FnOnce(&[PageIndex]) -> Result<Vec<Page>, E>,
    ) -> Result<Vec<(PageIndex, Arc<Page>, Hash)>, E> {
        let delta_only = self.pages.iter().filter(|(_, update, _)| matches!(update, Update::Changes(_)));
        let mut filed = read(&Vec::from_iter(delta_only.map(|(index, ..)| *index)))?.into_iter();
        let mut whole = |update: &Update| match update {
            Update::Whole(page) => page.clone(),
            Update::Changes(changes) => {
                let mut page = filed.next().expect("each page was read");
                changes.apply(&mut page);
                Arc::new(page)
            }
            Update::Effects => unreachable!("a source that follows the effects asks for no contents"),
        };
        Ok(self.pages.iter().map(|(index, update, hash)| (*index, whole(update), *hash)).collect())
    }

    /// Declares that the pages have been written.
    pub fn done(self) -> Flushed {
        Flushed(())
    }
}

impl std::fmt::Debug for Flush {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Flush")
            .field("pages", &self.pages.len())
            .field("as_of", &self.as_of)
            .field("redo_from", &self.redo_from)
            .finish()
    }
}

/// The set of dirty pages, and the pacing of their writes.
pub(super) struct WriteBack {
    cursor: PageIndex,
    /// The dirty pages that this cycle will write, and those left for the next.
    ahead: PageSet,
    behind: PageSet,
    /// How many pages became dirty just after each position.
    ages: BTreeMap<Position, usize>,
    cycle: Option<Cycle>,
    redo_from: Position,
    redo_moved: Time,
    /// Changes up to here may be in memory alone.
    unlogged: Position,
}

struct Cycle {
    began: Time,
    records: u64,
    /// The share of the cycle, from 0 to 1, whose writes have been issued.
    paced: f64,
}

impl Cycle {
    fn share_gone(&self, now: Time) -> f64 {
        (now - self.began).div_duration_f64(CYCLE).max(self.records as f64 / CYCLE_RECORDS as f64)
    }
}

impl WriteBack {
    pub fn new(at: Position) -> Self {
        Self {
            cursor: PageIndex(0),
            ahead: PageSet::default(),
            behind: PageSet::default(),
            ages: BTreeMap::new(),
            cycle: None,
            redo_from: at,
            redo_moved: Time(0),
            unlogged: at,
        }
    }

    pub fn dirty(&self) -> usize {
        self.ahead.len() + self.behind.len()
    }

    /// Notes a clean page's first committed change.
    pub fn mark(&mut self, page: PageIndex, after: Position) {
        if page < self.cursor { &mut self.behind } else { &mut self.ahead }.insert(page);
        *self.ages.entry(after).or_default() += 1;
    }

    /// Notes how many records a committed block changed.
    pub fn count(&mut self, records: usize) {
        self.cycle.iter_mut().for_each(|cycle| cycle.records += records as u64);
    }

    /// Makes pages due at once, until recovery needs no effects up to a position.
    pub fn hurry_through(&mut self, position: Position) {
        self.unlogged = self.unlogged.max(position);
    }

    /// Takes the pages that are due, up to `most`. The caller reports each to [`Self::cleaned`].
    pub fn due(&mut self, now: Time, hurry: bool, most: usize) -> Vec<PageIndex> {
        if self.ahead.is_empty() {
            std::mem::swap(&mut self.ahead, &mut self.behind);
            self.cursor = PageIndex(0);
            self.cycle = None;
        }
        if self.ahead.is_empty() {
            return Vec::new();
        }
        let cycle = self.cycle.get_or_insert(Cycle { began: now, records: 0, paced: 0.0 });
        let gone = cycle.share_gone(now);
        let count = if hurry || gone >= 1.0 || self.redo_from < self.unlogged {
            cycle.paced = gone;
            most
        } else {
            let share_per_page = (1.0 - cycle.paced) / self.ahead.len() as f64;
            let owed = ((gone - cycle.paced) / share_per_page) as usize;
            let count = if owed < MIN_BATCH { 0 } else { owed.min(most) };
            cycle.paced += share_per_page * count as f64;
            count
        };
        let pages: Vec<_> = std::iter::from_fn(|| self.ahead.pop_first()).take(count).collect();
        self.cursor = pages.last().map_or(self.cursor, |last| PageIndex(last.0 + 1));
        pages
    }

    pub fn cleaned(&mut self, dirty_after: Position) {
        let count = self.ages.get_mut(&dirty_after).expect("every dirty page is counted");
        *count -= 1;
        if *count == 0 {
            self.ages.remove(&dirty_after);
        }
    }

    /// A later position from which recovery can redo, if there is one and [`REDO_INTERVAL`] has passed or it ends a hurry.
    pub fn redo_from(&mut self, now: Time, committed: Position) -> Option<Position> {
        let oldest = self.ages.keys().next().map_or(committed, |&after| after);
        let ends_hurry = self.redo_from < self.unlogged && self.unlogged <= oldest;
        (oldest > self.redo_from && (ends_hurry || now - self.redo_moved >= REDO_INTERVAL)).then(|| {
            (self.redo_from, self.redo_moved) = (oldest, now);
            oldest
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_traffic_ends_a_lap_early_and_at_an_even_pace() {
        let mut write_back = WriteBack::new(Position(0));
        (0..10_000).for_each(|page| write_back.mark(PageIndex(page), Position(0)));
        write_back.due(Time(0), false, MAX_BATCH);
        for hundredth in 1..=100 {
            write_back.count(CYCLE_RECORDS as usize / 100);
            write_back.due(Time(0), false, MAX_BATCH);
            assert!(
                write_back.dirty().abs_diff(10_000 - 100 * hundredth) <= MIN_BATCH,
                "{}",
                write_back.dirty()
            );
        }
        assert_eq!(write_back.dirty(), 0);
    }
}
