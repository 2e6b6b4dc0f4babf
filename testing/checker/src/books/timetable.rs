//! When the ledger must make entries of its own: at the end of each day, and as holds expire.

use epochal_protocol::{BusinessDays, Content, Entry, HoldId, Motion, Operation, Time};

const EXPIRIES_PER_BLOCK: usize = 512;

pub struct Timetable {
    /// The rule of which day a time is in is the protocol's own. The command's tests hold it against a database of time zones.
    days: BusinessDays,
    cutoff: Time,
    /// The time of the latest entry, and how many holds have expired at that time.
    block: (Time, usize),
}

fn next_cutoff(days: &BusinessDays, time: Time) -> Time {
    let day_us = days.day_seconds * 1_000_000;
    if days.changes.is_empty() { Time((time.0 / day_us + 1) * day_us) } else { days.day_of(time).period.end }
}

impl Timetable {
    pub fn new(day_seconds: u64, genesis: Time) -> Self {
        let days = BusinessDays { day_seconds, ..BusinessDays::in_utc(0) };
        Self { cutoff: next_cutoff(&days, genesis), days, block: (genesis, 0) }
    }

    /// Follows a request that was done at this time.
    pub fn follow_motion(&mut self, operation: &Operation, now: Time) {
        if let Operation::Approve(Motion::SetCutoff(change)) = operation {
            self.days.changes.retain(|other| other.from != change.from);
            self.days.changes.push(change.clone());
            self.days.changes.sort_by_key(|it| it.from);
            self.cutoff = next_cutoff(&self.days, now);
        }
    }

    /// Checks that the entry is the one that is due, if any is. `first_due` is the open hold that expires first.
    pub fn follow(&mut self, entry: &Entry, first_due: Option<(Time, HoldId)>) -> Result<(), String> {
        if self.block.0 != entry.time {
            self.block = (entry.time, 0);
        }
        let cutoff = self.cutoff;
        if entry.time >= cutoff {
            self.cutoff = next_cutoff(&self.days, entry.time);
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
