//! How long this node's ledger trails the commits that it has heard of.
//!
//! A commit certificate shows that a quorum has executed its block, so only a node that is slower than the quorum lags.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_protocol::{Position, Time};

/// A longer lag is an outage, and says no more about the next moment than this one would.
const LONGEST: Duration = Duration::from_secs(4);
/// While the ledger is behind, how far the log is known to be committed is noted so often, for up to five minutes.
const MARK_PERIOD: Duration = Duration::from_millis(250);
const MOST_MARKS: usize = 1200;

/// Times one commit at a time, from when it is known until the ledger has reached it.
#[derive(Debug, Default)]
pub(crate) struct Lag {
    awaited: Option<(Position, Time)>,
    /// What the last one took.
    latest: Duration,
    /// The latest time by which the node had heard of no commit that its ledger now lacks, and what it had heard of at later times.
    seen_until: Time,
    marks: VecDeque<(Position, Time)>,
}

impl Lag {
    /// The log is `known` to be committed up to one position, and our ledger has `reached` another.
    pub fn observe(&mut self, now: Time, known: Position, reached: Position) {
        if known <= reached {
            *self = Self { seen_until: now, ..Self::default() };
            return;
        }
        while let Some((_, at)) = self.marks.pop_front_if(|(marked, _)| *marked <= reached) {
            self.seen_until = at;
        }
        if self.marks.len() < MOST_MARKS && self.marks.back().is_none_or(|&(_, at)| now - at >= MARK_PERIOD) {
            self.marks.push_back((known, now));
        }
        if let Some((_, since)) = self.awaited.take_if(|(awaited, _)| *awaited <= reached) {
            self.latest = now - since;
        }
        self.awaited.get_or_insert((known, now));
    }

    /// A time by which the node had heard of no commit that its ledger now lacks, however long ago that is.
    pub fn seen_until(&self) -> Time {
        self.seen_until
    }

    /// The lag at present. It is zero whenever the ledger has caught up.
    pub fn at(&self, now: Time) -> Duration {
        self.awaited.map_or(Duration::ZERO, |(_, since)| self.latest.max(now - since).min(LONGEST))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lag_follows_a_ledger_that_stays_behind_and_ends_when_that_catches_up() {
        let mut lag = Lag::default();
        let mut at = |millis: u64, known, reached| {
            lag.observe(Time(1000 * millis), Position(known), Position(reached));
            lag.at(Time(1000 * millis)).as_millis()
        };
        let steps = [
            at(0, 10, 0),
            at(500, 20, 5),
            at(900, 30, 10),
            at(1000, 40, 20),
            at(9000, 50, 20),
            at(9001, 50, 50),
        ];
        assert_eq!(steps, [0, 500, 900, 900, 4000, 0]);
    }

    #[test]
    fn a_ledger_that_is_far_behind_has_seen_what_was_known_when_the_log_was_where_it_is_now() {
        let mut lag = Lag::default();
        for second in 1..=60 {
            lag.observe(Time(1_000_000 * second), Position(30 * second), Position(10 * second));
            assert_eq!(lag.seen_until(), Time(1_000_000 * (second / 3)));
        }
    }
}
