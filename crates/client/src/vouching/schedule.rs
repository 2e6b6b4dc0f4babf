//! When a profile's endpoints are next polled, and whether enough have lately vouched.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use epochal_protocol::Time;

use super::limits::{POLL_GAP, POLL_STALE, POLL_WIDTH};

/// It is shared by the clients of one profile. Every call on every thread looks, so it has no lock.
///
/// Its times are by the system's clock, which also runs while the machine is suspended.
#[derive(Debug, Default)]
pub struct Schedule {
    due: AtomicU64,
    begun: AtomicUsize,
    /// When the last poll began that found enough.
    vouched_at: AtomicU64,
    has_failed: AtomicBool,
}

impl Schedule {
    /// Starts from a poll that began at this time, and in which enough of the profile vouched.
    pub fn vouched_at(time: Time) -> Self {
        Self { vouched_at: time.0.into(), ..Self::default() }
    }

    /// The endpoints to ask, for the one caller that is to make a poll that is due. Between the polls of all, a few are
    /// asked in turn, to hear of a close sooner.
    pub fn claim<V: Clone>(&self, now: Time, profile: &[V]) -> Option<Vec<V>> {
        // The clock may have been set back.
        let is_due = |due: u64| due <= now.0 || due > (now + 2 * POLL_GAP).0;
        let next = |due| is_due(due).then_some((now + POLL_GAP).0);
        self.due.fetch_update(Relaxed, Relaxed, next).ok().filter(|_| !profile.is_empty())?;
        let (all, nth) = (profile.len(), self.begun.fetch_add(1, Relaxed));
        // Only a poll of all lets the client learn the committee, so the first is one.
        let is_recent = nth > 0 && self.is_fresh(now) && self.is_fresh(now + POLL_STALE / 2);
        let width = if is_recent { POLL_WIDTH.min(all) } else { all };
        Some(profile.iter().cycle().skip(nth * POLL_WIDTH % all).take(width).cloned().collect())
    }

    /// A checkpoint that one validator gave is held against the others' at once.
    pub fn make_due(&self) {
        self.due.store(0, Relaxed);
    }

    /// Notes the end of a poll of all the endpoints.
    pub fn on_ended(&self, began: Time, now: Time, is_enough: bool) {
        if is_enough {
            self.vouched_at.store(began.0, Relaxed);
        } else if !self.is_fresh(now) {
            self.make_due();
        }
        self.has_failed.store(!is_enough, Relaxed);
    }

    /// Whether the last poll of all the endpoints found too few that vouch.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    /// Whether a poll that began lately found enough.
    pub fn is_fresh(&self, now: Time) -> bool {
        let began = Time(self.vouched_at.load(Relaxed));
        began > Time(0) && (began..began + POLL_STALE).contains(&now)
    }
}
