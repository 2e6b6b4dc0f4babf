//! How fast the scrub's thread works through what it has been given.
//!
//! A close gives every validator a segment to protect at the same moment, and perhaps the history to read again for a leaver. At
//! full speed that takes a sixth of a core from each, just as the new committee settles in. Nothing but a leaver's release waits
//! for this work, so it begins slowly. It gathers speed while it lasts, so it keeps up with any log that it kept up with at full
//! speed, and the longest pass ends only about a minute later.

use std::time::Duration;

/// The pause after each 4 MiB at first, which makes 8 MiB/s.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
/// At full speed the history is read no faster than a newcomer fetches it.
const LEAST_PAUSE: Duration = Duration::from_millis(50);
/// Each pause is shorter than the last by one part in so many.
const QUICKENING: u32 = 200;

/// The pace of one spell of work.
#[derive(Debug)]
pub struct ScrubPace {
    pause: Duration,
}

impl Default for ScrubPace {
    fn default() -> Self {
        Self { pause: FIRST_PAUSE }
    }
}

impl ScrubPace {
    /// How long to rest after a step that has left more to do.
    pub fn next_pause(&mut self) -> Duration {
        self.pause = (self.pause - self.pause / QUICKENING).max(LEAST_PAUSE);
        self.pause
    }

    /// Whether the work has lasted so long that the search for rot should give way to it.
    pub fn is_at_full_speed(&self) -> bool {
        self.pause == LEAST_PAUSE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds_for(mib: u32) -> u64 {
        let mut pace = ScrubPace::default();
        (0..mib / 4).map(|_| pace.next_pause()).sum::<Duration>().as_secs()
    }

    #[test]
    fn six_seconds_of_work_are_spread_over_more_than_forty() {
        assert_eq!(seconds_for(6 * 80), 44);
    }

    #[test]
    fn an_hour_of_work_ends_about_a_minute_later() {
        assert_eq!(seconds_for(3600 * 80), 3666);
    }
}
