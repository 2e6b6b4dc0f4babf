//! How many requests a node lets wait for a block: about as many as it gets into blocks in a second.
//!
//! More would settle no sooner. Taking them in spends processors that the blocks need, and they are forwarded
//! again to each new leader. They wait more cheaply with their clients.

use std::time::Duration;

use epochal_protocol::Time;

use crate::limits;

pub(crate) const REVIEW_PERIOD: Duration = Duration::from_millis(250);
/// The rate is taken over this many reviews, since full blocks come in bunches.
const REVIEWS: usize = 4;
/// A request may take two rounds to reach a block. This much more keeps the leaders supplied.
const SLACK: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(crate) struct Appetite {
    /// How many were placed in blocks since the last review, and between each two before.
    placed: [usize; REVIEWS + 1],
    /// Since when too many have been waiting.
    exceeded: Option<Time>,
}

/// What the network is like just now.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Conditions {
    pub seats: usize,
    pub round: Duration,
}

impl Appetite {
    pub fn placed(&mut self, count: usize) {
        self.placed[0] += count;
    }

    pub fn review(&mut self) {
        self.placed.rotate_right(1);
        self.placed[0] = 0;
    }

    /// How many were placed in about one review's time.
    pub fn latest(&self) -> usize {
        self.placed[0].max(self.placed[1])
    }

    /// Whether too many are waiting, and have been for longer than the rate takes to catch up with a burst. While
    /// nothing is placed, none are too many: a queue that grew in a pause will drain at once when that ends.
    pub fn is_sated(&mut self, waiting: usize, Conditions { seats, round }: Conditions, now: Time) -> bool {
        let horizon = SLACK + 2 * round;
        let spans = horizon.div_duration_f64(REVIEWS as u32 * REVIEW_PERIOD);
        let enough = (self.placed.iter().sum::<usize>() as f64 * spans) as usize;
        if self.latest() == 0 || waiting <= enough.max(limits::ALWAYS_WELCOME / seats) {
            self.exceeded = None;
            return false;
        }
        now - *self.exceeded.get_or_insert(now) >= REVIEW_PERIOD + round
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEAR: Conditions = Conditions { seats: 64, round: Duration::from_millis(100) };

    /// Each step is one review's time: how many were placed in it, and how many were waiting at its end.
    fn refusals(conditions: Conditions, steps: &[(usize, usize)]) -> Vec<usize> {
        let (mut appetite, mut now) = (Appetite::default(), Time(0));
        let refuses = |&nth: &usize| {
            let (placed, waiting) = steps[nth];
            now = now + REVIEW_PERIOD;
            appetite.placed(placed);
            appetite.review();
            appetite.is_sated(waiting, conditions, now)
        };
        (0..steps.len()).filter(refuses).collect()
    }

    #[test]
    fn an_overload_is_refused_within_a_second_and_only_until_the_queue_is_short() {
        assert_eq!(refusals(NEAR, &[(100, 300), (100, 500), (100, 700), (100, 600), (100, 250)]), [2, 3]);
    }

    #[test]
    fn a_burst_that_the_network_absorbs_is_not_refused() {
        assert!(refusals(NEAR, &[(10, 5), (10, 2000), (2000, 2000), (2000, 2000), (2000, 2000)]).is_empty());
    }

    #[test]
    fn neither_a_pause_nor_its_end_is_refused() {
        let steps = [(100, 50), (0, 150), (0, 250), (0, 350), (0, 450), (50, 500), (300, 300), (350, 50)];
        assert!(refusals(NEAR, &steps).is_empty());
    }

    #[test]
    fn long_rounds_and_small_committees_let_more_wait() {
        let steps = [(100, 800); 12];
        assert!(!refusals(NEAR, &steps).is_empty());
        assert!(refusals(Conditions { round: Duration::from_secs(1), ..NEAR }, &steps).is_empty());
        assert!(refusals(Conditions { seats: 4, ..NEAR }, &steps).is_empty());
    }
}
