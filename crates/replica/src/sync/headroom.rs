//! How much of its full rate a bulk transfer may use without delaying votes.
//!
//! State sync and backfill share links and processors with consensus traffic, and TCP would fill every queue on the
//! way. So they steer their rate by the queueing delay that pings meet, in the manner of LEDBAT (RFC 6817).

use std::time::Duration;

/// The queueing delay that the rate is steered towards.
const TARGET_DELAY: Duration = Duration::from_millis(12);
/// One ping changes the rate by at most this fraction, since a single sample says little.
const GAIN: f64 = 0.05;
/// The least share of the full rate, so that peers cannot stop a transfer by answering pings late.
const MIN_SHARE: f64 = 0.2;

/// A fraction of the full rate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Headroom(f64);

impl Headroom {
    pub const FULL: Self = Self(1.0);
    pub const LEAST: Self = Self(MIN_SHARE);

    /// A ping took this much longer than the fastest to that peer.
    pub fn delayed(&mut self, by: Duration) {
        let off_target = (1.0 - by.div_duration_f64(TARGET_DELAY)).max(-1.0);
        self.0 = (self.0 * (1.0 + GAIN * off_target)).clamp(MIN_SHARE, 1.0);
    }

    pub fn share(self) -> f64 {
        self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_ping_moves_the_share_a_little_and_many_stop_at_its_bounds() {
        let mut headroom = Headroom::FULL;
        headroom.delayed(Duration::from_secs(60));
        assert_eq!(headroom.share(), 1.0 - GAIN);
        for (delay, bound) in [(2 * TARGET_DELAY, MIN_SHARE), (Duration::ZERO, 1.0)] {
            (0..100).for_each(|_| headroom.delayed(delay));
            assert_eq!(headroom.share(), bound);
        }
    }
}
