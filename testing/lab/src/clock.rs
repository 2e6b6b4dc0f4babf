//! A run's time: microseconds from the start of the measured load, negative during the warm-up.

use std::time::{Duration, SystemTime};

use epochal_protocol::Time;
use tokio::time::Instant;

pub const SECOND: i64 = 1_000_000;

/// A run's clock. It is monotonic, so that a step of the wall clock cannot distort a latency.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    made: Instant,
    made_us: i64,
}

impl Clock {
    pub fn with_zero_at(zero: Time) -> Self {
        Self { made: Instant::now(), made_us: wall_time().0.wrapping_sub(zero.0).cast_signed() }
    }

    pub fn now(self) -> i64 {
        self.made_us + self.made.elapsed().as_micros() as i64
    }

    /// The time that is left until that moment, or zero if it has passed.
    pub fn until(self, at_us: i64) -> Duration {
        span(at_us - self.now())
    }

    pub async fn reach(self, at_us: i64) {
        if at_us > self.now() {
            tokio::time::sleep_until(self.made + span(at_us - self.made_us)).await;
        }
    }
}

pub fn span(micros: i64) -> Duration {
    Duration::from_micros(micros.max(0).cast_unsigned())
}

pub fn wall_time() -> Time {
    Time(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
