//! The generic cell rate algorithm (GCRA) of ITU-T I.371, in its virtual scheduling form. It behaves like a token
//! bucket, and needs only one timestamp.

use std::time::Duration;

use epochal_protocol::Time;

/// How far the flow may run ahead of its rate: GCRA's tolerance.
const BURST: Duration = Duration::from_millis(50);

/// Keeps a flow of bytes to a rate. Bytes are charged after they are sent, so a message of any size can pass, and
/// the next one waits correspondingly longer.
#[derive(Debug)]
pub struct RateLimiter {
    bytes_per_second: u64,
    /// When all that has been charged is paid for: GCRA's theoretical arrival time.
    paid: Time,
}

impl RateLimiter {
    /// A limiter that is ready at once. A rate of zero counts as one.
    pub fn new(mib_per_second: u32) -> Self {
        Self { bytes_per_second: u64::from(mib_per_second.max(1)) << 20, paid: Time(0) }
    }

    /// Changes the rate for what is charged from now on.
    pub fn set_rate(&mut self, mib_per_second: u32) {
        *self = Self { paid: self.paid, ..Self::new(mib_per_second) };
    }

    /// The present rate.
    pub fn bytes_per_second(&self) -> u64 {
        self.bytes_per_second
    }

    /// Records that so many bytes have been sent.
    pub fn charge(&mut self, now: Time, bytes: usize) {
        let micros = (bytes as u64).saturating_mul(1_000_000) / self.bytes_per_second;
        self.paid = self.paid.max(now) + Duration::from_micros(micros);
    }

    /// When more may be sent.
    pub fn ready_at(&self) -> Time {
        Time(self.paid.0.saturating_sub(BURST.as_micros() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(60_000_000);

    #[test]
    fn a_greedy_sender_gets_the_rate_and_one_burst_however_long_it_was_idle() {
        let (mut limiter, mut now, mut sent) = (RateLimiter::new(10), START, 0);
        while now - START < Duration::from_secs(10) {
            limiter.charge(now, 1 << 20);
            sent += 1;
            now = now.max(limiter.ready_at());
        }
        assert_eq!(sent, 101);
    }

    #[test]
    fn a_message_larger_than_the_burst_passes_and_delays_the_next() {
        let mut limiter = RateLimiter::new(1);
        assert!(limiter.ready_at() <= START);
        limiter.charge(START, 2 << 20);
        assert_eq!(limiter.ready_at() - START, Duration::from_secs(2) - BURST);
    }
}
