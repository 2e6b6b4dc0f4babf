//! Keeps a flow of bytes to a rate.

use std::time::Duration;

use epochal_protocol::Time;

/// How far the flow may run ahead of its rate.
const BURST: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub struct Throttle {
    bytes_per_second: u64,
    /// When all that has been charged is paid for.
    paid: Time,
}

impl Throttle {
    pub fn new(mib_per_second: u32) -> Self {
        Self { bytes_per_second: u64::from(mib_per_second.max(1)) << 20, paid: Time(0) }
    }

    pub fn charge(&mut self, now: Time, bytes: usize) {
        let micros = bytes as u64 * 1_000_000 / self.bytes_per_second;
        self.paid = self.paid.max(now) + Duration::from_micros(micros);
    }

    /// When more may flow.
    pub fn ready_at(&self) -> Time {
        Time(self.paid.0.saturating_sub(BURST.as_micros() as u64))
    }
}
