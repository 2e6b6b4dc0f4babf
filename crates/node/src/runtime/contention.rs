//! How scarce processors are, as the workers find it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Several times what it takes to wake a thread on an idle core.
const HIGH: Duration = Duration::from_micros(300);
/// Each job has this fraction of the weight.
const SMOOTHING: u64 = 16;
/// After this long without a job, the last ones say nothing of the present.
const STALE: Duration = Duration::from_secs(1);

/// A moving average of how long jobs have waited for a processor.
pub struct Contention {
    origin: Instant,
    mean_micros: AtomicU64,
    /// When the latest job ended, from the origin.
    latest_micros: AtomicU64,
}

impl Default for Contention {
    fn default() -> Self {
        Self { origin: Instant::now(), mean_micros: 0.into(), latest_micros: 0.into() }
    }
}

impl Contention {
    /// A job has ended, and had `waited` so long.
    pub fn record(&self, waited: Duration, now: Instant) {
        let [mean, sample] = [self.wait(now), waited].map(|span| span.as_micros() as u64);
        // Workers may overwrite one another's samples, which an average can do without.
        self.mean_micros.store((mean * (SMOOTHING - 1) + sample) / SMOOTHING, Relaxed);
        self.latest_micros.store((now - self.origin).as_micros() as u64, Relaxed);
    }

    /// The mean wait of the latest jobs, unless they were long ago.
    pub fn wait(&self, now: Instant) -> Duration {
        let [mean, latest] = [&self.mean_micros, &self.latest_micros]
            .map(|micros| Duration::from_micros(micros.load(Relaxed)));
        if now < self.origin + latest + STALE { mean } else { Duration::ZERO }
    }

    /// What that wait exceeds any by that a machine with idle cores has.
    pub fn excess(&self, now: Instant) -> Duration {
        self.wait(now).saturating_sub(HIGH)
    }

    /// An idle worker is not an idle core, if other threads or processes keep the machine busy. Signatures cost more in
    /// smaller batches, so sharing a small block among workers would then only add to the overload.
    pub fn is_high(&self, now: Instant) -> bool {
        self.wait(now) > HIGH
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contention_is_high_while_jobs_wait_for_a_processor_and_falls_when_they_do_not() {
        let (contention, now) = (Contention::default(), Instant::now());
        let is_high_after = |micros| {
            (0..64).for_each(|_| contention.record(Duration::from_micros(micros), now));
            contention.is_high(now)
        };
        assert_eq!([60, 2000, 60, 2000].map(is_high_after), [false, true, false, true]);
        assert!(!contention.is_high(now + STALE));
    }
}
