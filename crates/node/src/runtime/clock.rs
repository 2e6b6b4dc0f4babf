//! The time that the replica is given. It follows the wall clock by slewing, as NTP does, and never goes back.

use std::time::{Duration, Instant, SystemTime};

use epochal_protocol::Time;

/// While it differs from the wall clock, this clock runs fast or slow by one part in `SLEW`.
const SLEW: u32 = 16;
/// A clock that is further behind than this steps forward. A few early timeouts are better than rejecting every
/// block as being from the future.
const LEAP: Duration = Duration::from_secs(2);
/// A clock that is further ahead than this is given up. Slewing would take sixteen times as long, and all that while
/// the others would refuse this node's blocks.
const LOST: Duration = Duration::from_secs(10);

/// A monotonic clock that converges on the wall clock.
pub struct Clock {
    read_at: Instant,
    /// Since 1970.
    reading: Duration,
    is_lost: bool,
}

impl Clock {
    /// Starts at the wall clock's time.
    pub fn start() -> Self {
        Self { read_at: Instant::now(), reading: wall(), is_lost: false }
    }

    /// Reads the clock.
    pub fn now(&mut self) -> Time {
        let (now, wall) = (Instant::now(), wall());
        self.reading = follow(self.reading, now - self.read_at, wall);
        (self.read_at, self.is_lost) = (now, self.reading > wall + LOST);
        Time(0) + self.reading
    }

    /// Whether, when it was last read, the wall clock had been set back too far to follow.
    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    /// The instant at which the clock will show `time`, or `None` for [`Time::NEVER`].
    pub fn instant_of(&self, time: Time) -> Option<Instant> {
        self.read_at.checked_add(time - (Time(0) + self.reading)).filter(|_| time != Time::NEVER)
    }
}

fn wall() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn follow(reading: Duration, elapsed: Duration, wall: Duration) -> Duration {
    let (steady, slack) = (reading + elapsed, elapsed / SLEW);
    if wall > steady + LEAP { wall } else { wall.clamp(steady - slack, steady + slack) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn the_clock_slows_down_to_meet_a_wall_clock_that_was_set_back() {
        let (mut reading, mut wall) = (100 * SECOND, 95 * SECOND);
        for _ in 0..5 * SLEW {
            wall += SECOND;
            let next = follow(reading, SECOND, wall);
            assert!(next > reading);
            reading = next;
        }
        assert_eq!(reading, wall);
    }

    #[test]
    fn the_clock_hurries_after_a_small_step_forward_and_leaps_after_a_large_one() {
        assert_eq!(follow(100 * SECOND, SECOND, 102 * SECOND), 101 * SECOND + SECOND / SLEW);
        assert_eq!(follow(100 * SECOND, SECOND, 200 * SECOND), 200 * SECOND);
    }
}
