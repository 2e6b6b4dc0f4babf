//! When changed pages go to the file.
//!
//! Effects are in the log, so a page need not be written soon. A cursor goes round the dirty pages in
//! file order, once a [`LAP`]. However often a page changes it is written once a lap, and a restart
//! replays about a lap of effects. The cursor hurries only when the cache is short of room.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{Hash, Position, Time};

use super::{Page, PageIndex};

const LAP: Duration = Duration::from_secs(300);
/// Moving the start of recovery costs a sync of the state file, so it is not done with every batch.
const REDO_INTERVAL: Duration = Duration::from_secs(5);
/// A smaller batch waits for more, or for the end of the lap.
const MIN_BATCH: usize = 64;
/// Copying a batch takes the replica's thread about a microsecond a page.
const MAX_BATCH: usize = 512;

/// Pages for the state file.
pub struct Flush {
    /// Ascending, with committed content only.
    pub pages: Vec<(PageIndex, Arc<Page>, Hash)>,
    /// The log must be synced this far before they are written.
    pub as_of: Position,
    /// Once these and all earlier pages are synced, recovery needs only the effects after this position.
    pub redo_from: Option<Position>,
}

/// Says that the pages of a [`Flush`] can be read back.
#[derive(Debug)]
pub struct Flushed(());

impl Flush {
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

pub(super) struct Sweep {
    cursor: PageIndex,
    /// The dirty pages that this lap will take, and those left for the next.
    ahead: BTreeSet<PageIndex>,
    behind: BTreeSet<PageIndex>,
    /// How many pages became dirty just after each position.
    ages: BTreeMap<Position, usize>,
    /// When the lap should end, and the time up to which its pace has been kept.
    lap: Option<(Time, Time)>,
    redo_from: Position,
    redo_moved: Time,
}

impl Sweep {
    pub fn new(at: Position) -> Self {
        Self {
            cursor: PageIndex(0),
            ahead: BTreeSet::new(),
            behind: BTreeSet::new(),
            ages: BTreeMap::new(),
            lap: None,
            redo_from: at,
            redo_moved: Time(0),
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

    /// Takes the pages that are due. The caller reports each to [`Self::cleaned`].
    pub fn due(&mut self, now: Time, hurry: bool) -> Vec<PageIndex> {
        if self.ahead.is_empty() {
            std::mem::swap(&mut self.ahead, &mut self.behind);
            self.cursor = PageIndex(0);
            self.lap = None;
        }
        if self.ahead.is_empty() {
            return Vec::new();
        }
        let (ends, paced) = self.lap.get_or_insert((now + LAP, now));
        let count = if hurry || now >= *ends {
            *paced = now;
            MAX_BATCH
        } else {
            let (left, ahead) = (*ends - *paced, self.ahead.len() as u32);
            let owed = (f64::from(ahead) * (now - *paced).div_duration_f64(left)) as usize;
            let count = if owed < MIN_BATCH { 0 } else { owed.min(MAX_BATCH) };
            *paced = *paced + left * count as u32 / ahead;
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

    /// A later start for recovery, if there is one and it is time to say so.
    pub fn redo_from(&mut self, now: Time, committed: Position) -> Option<Position> {
        let oldest = self.ages.keys().next().map_or(committed, |&after| after);
        (oldest > self.redo_from && now - self.redo_moved >= REDO_INTERVAL).then(|| {
            (self.redo_from, self.redo_moved) = (oldest, now);
            oldest
        })
    }
}
