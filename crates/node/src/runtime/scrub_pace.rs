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
/// A log of over about 600,000 transfers a second outruns full speed. So parity takes one more step between pauses for every so
/// many segments that wait for it, up to a limit.
const SEGMENTS_PER_STEP: usize = 4;
const MOST_STEPS: usize = 4;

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

    /// How many steps of making parity go between two pauses, while so many segments wait for theirs.
    pub fn steps_of_parity(backlog: usize) -> usize {
        (1 + backlog / SEGMENTS_PER_STEP).min(MOST_STEPS)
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

    /// The segments that lack parity after an hour in which the log grows at this rate, if each step takes 10 ms.
    fn backlog_after_an_hour(mib_per_second: f64) -> usize {
        let (mut pace, mut seconds, mut mib) = (ScrubPace::default(), 0.0, 0.0_f64);
        while seconds < 3600.0 {
            let steps = ScrubPace::steps_of_parity(mib as usize / 64) as f64;
            let turn = pace.next_pause().as_secs_f64() + 0.01 * steps;
            (seconds, mib) = (seconds + turn, (mib + turn * mib_per_second - 4.0 * steps).max(0.0));
        }
        mib as usize / 64
    }

    #[test]
    fn parity_keeps_up_with_a_million_transfers_a_second_and_a_close_does_not_hurry_it() {
        assert!(backlog_after_an_hour(135.0) <= 12);
        assert_eq!(ScrubPace::steps_of_parity(2), 1);
    }

    #[test]
    fn an_hour_of_work_ends_about_a_minute_later() {
        assert_eq!(seconds_for(3600 * 80), 3666);
    }
}
