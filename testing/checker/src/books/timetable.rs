//! When the ledger must make entries of its own: at the end of each day, and as holds expire.

use epochal_protocol::{Content, Entry, HoldId, Time};

const EXPIRIES_PER_BLOCK: usize = 512;

pub struct Timetable {
    day_us: u64,
    cutoff: Time,
    /// The time of the latest entry, and how many holds have expired at that time.
    block: (Time, usize),
}

impl Timetable {
    pub fn new(day_seconds: u64, genesis: Time) -> Self {
        let day_us = day_seconds * 1_000_000;
        Self { day_us, cutoff: Time((genesis.0 / day_us + 1) * day_us), block: (genesis, 0) }
    }

    /// Checks that the entry is the one that is due, if any is. `first_due` is the open hold that expires first.
    pub fn follow(&mut self, entry: &Entry, first_due: Option<(Time, HoldId)>) -> Result<(), String> {
        if self.block.0 != entry.time {
            self.block = (entry.time, 0);
        }
        let cutoff = self.cutoff;
        if entry.time >= cutoff {
            self.cutoff = Time((entry.time.0 / self.day_us + 1) * self.day_us);
            let is_day_end = entry.content == Content::DayEnd { cutoff };
            return is_day_end
                .then_some(())
                .ok_or_else(|| format!("the day that ended at {cutoff} has no entry"));
        }
        let overdue =
            first_due.filter(|(expires, _)| *expires <= entry.time && self.block.1 < EXPIRIES_PER_BLOCK);
        match (&entry.content, overdue) {
            (Content::DayEnd { .. }, _) => Err(format!("a day ends before its cut-off, {cutoff}")),
            (Content::Expired(hold) | Content::SaltedExpired(hold, _), Some((_, id))) if hold.id == id => {
                self.block.1 += 1;
                Ok(())
            }
            (Content::Expired(hold) | Content::SaltedExpired(hold, _), _) => {
                Err(format!("hold {} expires out of turn", hold.id))
            }
            (_, Some((_, id))) => Err(format!("hold {id} should have expired first")),
            (_, None) => Ok(()),
        }
    }
}
