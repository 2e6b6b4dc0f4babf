//! The time and the randomness that the policy is given.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::Duration;

use epochal_protocol::Time;
use tokio::time::Instant;

/// The clock is monotonic, and starts well above zero, which the policy takes for "never".
const START: Time = Time(86_400_000_000);

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn now() -> Time {
    START + ORIGIN.elapsed()
}

pub fn instant_of(time: Time) -> Instant {
    *ORIGIN + (time - START)
}

/// When a call with this deadline ends.
pub fn expiry(began: Time, deadline: Duration) -> Instant {
    instant_of(began) + deadline.min(crate::limits::MAX_DEADLINE)
}

/// A number that differs with each call, for jitter.
pub fn seed() -> u64 {
    RandomState::new().hash_one(())
}
