//! How fast to fetch chunks: as fast as the link allows without delaying votes.
//!
//! Requests are paced at the rate that the [`Headroom`] allows. The window follows from Little's law, so distance does
//! not lower the rate.

use std::time::Duration;

use epochal_flow::RateLimiter;
use epochal_ledger::CHUNK_BYTES;
use epochal_protocol::Time;

use crate::sync::headroom::Headroom;

/// The bounds on the chunks in flight. The upper one bounds their memory.
const MIN_WINDOW: usize = 16;
const MAX_WINDOW: usize = 128;
/// The window is this much larger than the mean calls for, so that the rate binds and the window does not.
const WINDOW_HEADROOM: f64 = 1.5;

/// The rate and the window of requests for chunks.
#[derive(Debug)]
pub struct Pace {
    limiter: RateLimiter,
    full_mib_per_second: u32,
    headroom: Headroom,
    /// A moving average of the size of an answer, refusals included. Each request is charged this much.
    answer_bytes: usize,
}

impl Pace {
    pub fn new(mib_per_second: u32) -> Self {
        let limiter = RateLimiter::new(mib_per_second);
        Self {
            limiter,
            full_mib_per_second: mib_per_second,
            headroom: Headroom::FULL,
            answer_bytes: CHUNK_BYTES,
        }
    }

    /// A ping took this much longer than the fastest to that peer.
    pub fn delayed(&mut self, by: Duration) {
        self.headroom.delayed(by);
    }

    pub fn on_request(&mut self, now: Time) {
        self.limiter.charge(now, (self.answer_bytes as f64 / self.share()) as usize);
    }

    pub fn on_answer(&mut self, bytes: usize) {
        self.answer_bytes = (7 * self.answer_bytes + bytes.min(CHUNK_BYTES)) / 8;
    }

    /// How many chunks may be in flight, if a request takes this long on average.
    pub fn window(&self, latency: Duration) -> usize {
        let bytes_per_second = self.share() * f64::from(self.full_mib_per_second) * f64::from(1 << 20);
        let chunks = WINDOW_HEADROOM * bytes_per_second * latency.as_secs_f64() / CHUNK_BYTES as f64;
        let wanted = MIN_WINDOW.max(chunks as usize);
        wanted.min(MAX_WINDOW)
    }

    pub fn share(&self) -> f64 {
        self.headroom.share()
    }

    /// When the next request may be sent.
    pub fn ready_at(&self) -> Time {
        self.limiter.ready_at()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chunks_in_ten_seconds(pace: &mut Pace, from: Time) -> usize {
        let ask = |pace: &mut Pace| {
            let now = pace.ready_at().max(from);
            (now - from < Duration::from_secs(10)).then(|| pace.on_request(now))
        };
        std::iter::from_fn(|| ask(pace)).count()
    }

    #[test]
    fn late_pings_slow_a_sync_but_never_stop_it_and_prompt_ones_restore_it() {
        let mut pace = Pace::new(80);
        (0..200).for_each(|_| pace.delayed(Duration::from_secs(1)));
        assert!((160..=162).contains(&chunks_in_ten_seconds(&mut pace, Time(1_000_000))));
        (0..200).for_each(|_| pace.delayed(Duration::from_millis(1)));
        assert!((800..=805).contains(&chunks_in_ten_seconds(&mut pace, Time(20_000_000))));
    }

    #[test]
    fn the_window_fills_a_gigabit_link_when_a_chunk_takes_eight_long_round_trips() {
        let latency = 8 * Duration::from_millis(80);
        assert!(Pace::new(120).window(latency) as f64 / latency.as_secs_f64() >= 120.0);
    }
}
