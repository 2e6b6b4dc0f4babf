//! When the validators are next asked for their checkpoints. One client does it for all.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use epochal_protocol::Time;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use tokio::time::Instant;

use crate::limits;

pub struct CheckpointPoller {
    origin: Instant,
    /// When the next is due, in milliseconds from the origin. Every call on every thread looks, so it has no lock.
    due: AtomicU64,
    begun: AtomicUsize,
    /// When the poll that last ended began. It is by the system's clock, which also runs while the machine is suspended.
    heard_since: AtomicU64,
    ended: Notify,
}

impl CheckpointPoller {
    pub fn new() -> Self {
        Self {
            origin: Instant::now(),
            due: 0.into(),
            begun: 0.into(),
            heard_since: 0.into(),
            ended: Notify::new(),
        }
    }

    fn millis(&self, time: Instant) -> u64 {
        (time - self.origin).as_millis() as u64
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.due.load(Relaxed) <= self.millis(now)
    }

    /// The number of the poll, for the one caller that is to make it.
    pub fn claim(&self, now: Instant) -> Option<usize> {
        let next = |due| (due <= self.millis(now)).then(|| self.millis(now + limits::POLL_GAP));
        self.due.fetch_update(Relaxed, Relaxed, next).ok().map(|_| self.begun.fetch_add(1, Relaxed))
    }

    /// A checkpoint that one validator gave is held against the others' at once.
    pub fn make_due(&self) {
        self.due.store(0, Relaxed);
    }

    pub fn ended(&self, began: Time) {
        self.heard_since.store(began.0, Relaxed);
        self.ended.notify_waiters();
    }

    pub fn next_end(&self) -> Notified<'_> {
        self.ended.notified()
    }

    /// Whether a poll that began lately has ended.
    pub fn is_fresh(&self, now: Time) -> bool {
        let began = Time(self.heard_since.load(Relaxed));
        (began..began + limits::POLL_STALE).contains(&now)
    }
}
