//! Decides how long a stream's submissions and receipts should gather between its messages.
//!
//! A message costs both ends several times what one more call in it does, and each of thousands of clients has few calls
//! to put in one. So a thread that is getting full trades a little latency for room. It is a proportional controller: the
//! period grows with the part of the time that the thread is awake, and longer periods make that part smaller. A stream
//! whose calls wait long in any case, as under overload, can afford a longer period than one whose calls are quick.

use std::cell::RefCell;
use std::ops::Range;
use std::time::{Duration, Instant};

use epochal_api::MAX_GATHER_MS;

/// The parts of the time awake between which the period grows from nothing to its longest.
const BUSY: Range<f64> = 0.25..0.65;
/// With fewer calls a second, the period is as much shorter. The thread is then busy with something else.
const MANY_CALLS: f64 = 10_000.0;
/// On a full thread, the period is one part in so many of the time that the stream's calls take.
const LATENCY_DIVISOR: u32 = 2;
/// The least period on a full thread.
const FULL_PERIOD: Duration = Duration::from_millis(32);
/// After each of these, the pressure goes a quarter of the way to what the measurements call for.
const SAMPLE: Duration = Duration::from_millis(100);

thread_local! {
    static LOAD: RefCell<Load> = RefCell::new(Load::new(Instant::now(), 0.0));
}

/// One thread's present sample.
struct Load {
    since: Instant,
    awake_since: Instant,
    awake_before: Duration,
    calls: u64,
    /// From 0 to 1, how full of calls the thread has lately been.
    pressure: f64,
}

/// This thread has work again.
pub fn on_wake() {
    LOAD.with_borrow_mut(|load| load.awake_since = Instant::now());
}

/// This thread has run out of work.
pub fn on_sleep() {
    LOAD.with_borrow_mut(|load| load.awake_before += load.awake_since.elapsed());
}

/// This thread has read so many calls from a stream.
pub fn count_calls(calls: usize) {
    LOAD.with_borrow_mut(|load| load.calls += calls as u64);
}

/// The period for a stream of this thread, whose latest call was answered after this `latency`.
pub fn period(now: Instant, latency: Duration) -> Duration {
    LOAD.with_borrow_mut(|load| load.period(now, latency))
}

impl Load {
    fn new(now: Instant, pressure: f64) -> Self {
        Self { since: now, awake_since: now, awake_before: Duration::ZERO, calls: 0, pressure }
    }

    fn period(&mut self, now: Instant, latency: Duration) -> Duration {
        let span = now - self.since;
        let latency = if epochal_replica::probe::knob("net") { latency.saturating_sub(Duration::from_millis(240)) } else { latency };
        if span >= SAMPLE {
            let awake = (self.awake_before + (now - self.awake_since)).div_duration_f64(span);
            let fullness = ((awake - BUSY.start) / (BUSY.end - BUSY.start)).clamp(0.0, 1.0);
            let calls = (self.calls as f64 / span.as_secs_f64() / MANY_CALLS).min(1.0);
            epochal_replica::probe::line(format_args!("J gather {} {} {} 0", (self.pressure * 100.0) as u64, FULL_PERIOD.max(latency / LATENCY_DIVISOR).mul_f64(self.pressure).as_micros(), (awake * span.as_micros() as f64) as u64));
            let kept = 0.75f64.powf(span.div_duration_f64(SAMPLE));
            *self = Self::new(now, self.pressure * kept + fullness * calls * (1.0 - kept));
        }
        let period = FULL_PERIOD.max(latency / LATENCY_DIVISOR).mul_f64(self.pressure);
        Duration::from_millis((period.as_millis() as u64).min(MAX_GATHER_MS.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_gather_only_while_many_calls_keep_the_thread_busy() {
        let mut load = Load::new(Instant::now(), 0.0);
        let mut settle = |(percent_awake, calls_a_second): (u32, u64)| {
            let sample = |_, _| {
                let end = load.since + SAMPLE;
                (load.awake_since, load.calls) = (end - SAMPLE * percent_awake / 100, calls_a_second / 10);
                load.period(end, Duration::ZERO).as_millis()
            };
            (0..20).fold(0, sample)
        };
        assert_eq!([(20, 50_000), (45, 50_000), (100, 50_000), (100, 200)].map(&mut settle), [0, 15, 31, 0]);
    }

    #[test]
    fn a_stream_with_slow_calls_gathers_for_longer_but_only_on_a_busy_thread() {
        let now = Instant::now();
        let period =
            |(pressure, ms)| Load::new(now, pressure).period(now, Duration::from_millis(ms)).as_millis();
        assert_eq!([(0.5, 20), (0.5, 250), (0.5, 9000), (0.0, 9000)].map(period), [16, 62, 96, 0]);
    }
}
