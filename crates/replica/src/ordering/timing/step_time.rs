//! How long this node takes to check or to execute the mean block, with all its waits for a processor.
//!
//! Every validator takes the same steps for the same blocks, so the figures compare their machines as they are now, with their
//! neighbours' work and their hosts' stalls. A leader has more to do than a voter, and all wait for it. So a seat that is
//! *sluggish* beside a quorum does not begin a term that could last a minute. See journal 3020.

use std::time::Duration;

use epochal_protocol::Time;

use super::pacer::LONGEST_ROUND;

/// The time constant of the mean.
const MEMORY: Duration = Duration::from_secs(8);
/// One stall would decide a mean of fewer.
const FEW_STEPS: f64 = 48.0;
/// A node becomes sluggish at the first multiple of the quorum's figure, and stays so down to the second.
const MULTIPLES: [f64; 2] = [1.5, 1.25];
/// Leading makes any node slower, but not by this much.
const FAR: u32 = 4;
/// A difference of less than this says little of a machine.
const NOISE: Duration = Duration::from_micros(250);

/// How a node compares with a quorum.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub(crate) enum Speed {
    /// It should not even finish a term.
    Crawling,
    Sluggish,
    #[default]
    Fit,
}

#[derive(Debug, Default)]
pub(super) struct StepTime {
    /// The time and the number of the steps, both faded as of `noted_at`.
    time: Duration,
    steps: f64,
    noted_at: Time,
    /// The mean at the latest comparisons, which go back as far as the others' figures do.
    earlier: [Duration; 4],
    speed: Speed,
}

impl StepTime {
    pub fn note(&mut self, took: Duration, now: Time) {
        let kept = MEMORY.div_duration_f64(MEMORY + (now - std::mem::replace(&mut self.noted_at, now)));
        (self.time, self.steps) =
            (self.time.mul_f64(kept) + took.min(LONGEST_ROUND), self.steps * kept + 1.0);
    }

    /// It is zero until there have been enough steps to tell.
    pub fn mean(&self) -> Duration {
        if self.steps < FEW_STEPS { Duration::ZERO } else { self.time.div_f64(self.steps) }
    }

    /// Takes the figure of the quickest quorum of the other seats, if that is known.
    pub fn compare(&mut self, quorum: Option<Duration>) {
        // A surge must not make us slow beside what the others said before it.
        let own = self.earlier.into_iter().fold(self.mean(), Duration::min);
        self.earlier.rotate_right(1);
        self.earlier[0] = self.mean();
        let multiple = MULTIPLES[usize::from(self.speed != Speed::Fit)];
        self.speed = match quorum {
            Some(quorum) if own > FAR * (quorum + NOISE) => Speed::Crawling,
            Some(quorum) if own > quorum.mul_f64(multiple) + NOISE => Speed::Sluggish,
            _ => Speed::Fit,
        };
    }

    pub fn speed(&self) -> Speed {
        self.speed
    }
}

#[cfg(test)]
mod tests {
    use super::Speed::*;
    use super::*;
    use crate::testing::millis;

    #[test]
    fn a_node_is_sluggish_only_well_beyond_a_known_quorum_and_does_not_waver_at_the_edge() {
        let mut steps = StepTime::default();
        (0..100).for_each(|step| steps.note(millis(15), Time(0) + millis(10 * step)));
        for _ in 0..4 {
            steps.compare(Some(millis(1)));
            assert_eq!(steps.speed(), Fit, "that figure may be from before the load");
        }
        let verdicts = [Some(10), Some(8), Some(10), Some(12), Some(3), None].map(|quorum| {
            steps.compare(quorum.map(millis));
            steps.speed()
        });
        assert_eq!(verdicts, [Fit, Sluggish, Sluggish, Fit, Crawling, Fit]);
    }
}
