//! Whether the network is committing, and how fast, as all the clients of a process see it together.
//!
//! While a leader is being replaced, every validator is slow. Resending then would double the load just when the
//! backlog must clear. So a submission counts as lost only once it is late *and* a later one has been answered.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use epochal_protocol::{Position, Time};

use super::health::Health;
use super::limits;

/// Shared by the clients of one network. It has no lock: when two threads race, one sample is lost.
///
/// Times and durations are in microseconds.
#[derive(Debug, Default)]
pub struct Progress {
    /// The smoothed latency and its mean deviation, as in RFC 6298. Samples are many, so the gains are lower.
    mean: AtomicU64,
    deviation: AtomicU64,
    /// The highest position that a receipt has proved, and when that was first seen.
    head: AtomicU64,
    head_seen: AtomicU64,
    /// When the latest of the submissions that have been committed was sent.
    newest_committed: AtomicU64,
    last_receipt: AtomicU64,
    last_probe: AtomicU64,
    /// Which validator gave the latest receipt, and its latency.
    source: AtomicUsize,
    source_latency: AtomicU64,
    /// The latency of the latest receipt from another validator, and when that came.
    rival_latency: AtomicU64,
    rival_heard: AtomicU64,
}

impl Progress {
    /// The latency of the latest receipts.
    pub(super) fn usual(&self) -> Duration {
        Duration::from_micros(self.mean.load(Relaxed))
    }

    /// Notes that a validator has given a receipt after this latency. Returns the latest latency of any other, if that is recent.
    pub(super) fn rival_latency(&self, now: Time, validator: &Health, latency: Duration) -> Option<Duration> {
        let source = std::ptr::from_ref(validator).addr();
        let before = self.source_latency.swap(latency.as_micros() as u64, Relaxed);
        if ![0, source].contains(&self.source.swap(source, Relaxed)) {
            self.rival_latency.store(before, Relaxed);
            self.rival_heard.store(self.last_receipt.load(Relaxed), Relaxed);
        }
        let is_recent = now < Time(self.rival_heard.load(Relaxed)) + limits::MIN_TIMEOUT;
        is_recent.then(|| Duration::from_micros(self.rival_latency.load(Relaxed)))
    }

    /// A latency that is unusually long at present.
    pub fn timeout(&self) -> Duration {
        let micros = self.mean.load(Relaxed) * 3 / 2 + 4 * self.deviation.load(Relaxed);
        Duration::from_micros(micros).clamp(limits::MIN_TIMEOUT, limits::MAX_TIMEOUT)
    }

    /// Records a receipt for a submission that was sent at `sent`, proved under a ledger head at `head`.
    pub(super) fn on_receipt(&self, now: Time, sent: Time, head: Position) {
        self.last_receipt.store(now.0, Relaxed);
        if self.head.fetch_max(head.0, Relaxed) < head.0 {
            self.head_seen.store(now.0, Relaxed);
        }
        // A request that already had its entry is answered at once, even while nothing commits.
        if self.head_seen.load(Relaxed) < sent.0 {
            return;
        }
        self.newest_committed.fetch_max(sent.0, Relaxed);
        let (latency, mean) = ((now - sent).as_micros() as u64, self.mean.load(Relaxed));
        self.deviation.store((15 * self.deviation.load(Relaxed) + mean.abs_diff(latency)) / 16, Relaxed);
        self.mean.store((31 * mean + latency) / 32, Relaxed);
    }

    /// When the latest of the submissions that have been committed was sent.
    pub(super) fn newest_committed(&self) -> Time {
        Time(self.newest_committed.load(Relaxed))
    }

    /// Whether any submission has lately had its receipt.
    pub(super) fn is_live(&self, now: Time) -> bool {
        let last = Time(self.last_receipt.load(Relaxed));
        last > Time(0) && now < last + limits::MIN_TIMEOUT
    }

    /// Returns true if the last probe was at least `gap` ago. The caller may then resend one call.
    pub(super) fn claim_probe(&self, now: Time, gap: Duration) -> bool {
        let claim = |last| (Time(last) + gap <= now).then_some(now.0);
        self.last_probe.fetch_update(Relaxed, Relaxed, claim).is_ok()
    }
}
