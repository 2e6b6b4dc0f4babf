//! How long this node's ledger trails the commits that it has heard of.
//!
//! A commit certificate shows that a quorum has executed its block, so only a node that is slower than the quorum lags.

use std::time::Duration;

use epochal_protocol::{Position, Time};

/// A longer lag is an outage, and says no more about the next moment than this one would.
const LONGEST: Duration = Duration::from_secs(4);

/// Times one commit at a time, from when it is known until the ledger has reached it.
#[derive(Debug, Default)]
pub(crate) struct Lag {
    awaited: Option<(Position, Time)>,
    /// What the last one took.
    latest: Duration,
}

impl Lag {
    /// The log is `known` to be committed up to one position, and our ledger has `reached` another.
    pub fn observe(&mut self, now: Time, known: Position, reached: Position) {
        if known <= reached {
            *self = Self::default();
            return;
        }
        if let Some((_, since)) = self.awaited.take_if(|(awaited, _)| *awaited <= reached) {
            self.latest = now - since;
        }
        self.awaited.get_or_insert((known, now));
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
}
