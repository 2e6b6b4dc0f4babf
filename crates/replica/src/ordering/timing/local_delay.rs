//! How long this node has lately kept itself waiting, for a thread or its disk. A node that is so slow
//! cannot expect a leader to be quicker. Unlike the length of a round, this is not the leader's to stretch.

use std::time::Duration;

use epochal_protocol::Time;

use super::pacer::LONGEST_ROUND;

/// A delay fades over this many times its length. Under a shortage they vary so much that a mean would mislead.
const FADING: u32 = 10;

#[derive(Debug, Default)]
pub(crate) struct LocalDelay {
    faded_by: Time,
}

impl LocalDelay {
    /// Something has just come, after this `delay`.
    pub fn note(&mut self, delay: Duration, now: Time) {
        self.faded_by = self.faded_by.max(now + FADING * delay.min(LONGEST_ROUND));
    }

    pub fn at(&self, now: Time) -> Duration {
        (self.faded_by - now) / FADING
    }
}
