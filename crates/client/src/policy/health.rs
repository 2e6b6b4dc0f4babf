//! What all the clients of a process know of one validator, so that one of them finds it dead and the rest need not.

use std::sync::atomic::{AtomicI64, AtomicU8, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use epochal_protocol::Time;

use super::limits;

/// A handle on a validator. Two handles stand for the same validator if they share one [`Health`].
pub trait Validator: Clone {
    /// What the process knows of it.
    fn health(&self) -> &Health;

    /// Whether the client has it from the directory. It may then be the same member as one that the client was given.
    fn is_listed(&self) -> bool {
        false
    }

    /// Whether both handles stand for the same validator.
    fn is(&self, other: &Self) -> bool {
        std::ptr::eq(self.health(), other.health())
    }
}

/// Why a validator is ejected, from the least grave to the gravest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// It cannot be reached, has fallen silent, or says that it cannot serve.
    Down = 1,
    /// It takes submissions and gets none committed, while other validators do.
    Slow,
    /// It gave an answer that did not verify.
    Byzantine,
}

impl Fault {
    fn ejection(self) -> Duration {
        match self {
            Self::Down => limits::EJECT_DOWN,
            Self::Slow => limits::EJECT_SLOW,
            Self::Byzantine => limits::EJECT_BYZANTINE,
        }
    }
}

/// One validator's standing. Every call on every thread reads it, so it has no lock.
///
/// Time alone never ends an ejection, because a client that went back to a frozen validator would pay with a timeout.
/// It takes a health check, or a receipt that no other validator can have brought about.
#[derive(Debug, Default)]
pub struct Health {
    /// A [`Fault`], or zero.
    fault: AtomicU8,
    next_check: AtomicU64,
    /// When it last gave a receipt that no other validator can have brought about.
    last_served: AtomicU64,
    /// When it last stated its credit on any stream.
    last_heard: AtomicU64,
    congested_until: AtomicU64,
    /// By how many microseconds its receipts have lately come later than all validators' together.
    lag: AtomicI64,
    straggles_until: AtomicU64,
}

impl Health {
    /// Why it is ejected, if it is.
    pub fn fault(&self) -> Option<Fault> {
        let code = self.fault.load(Relaxed);
        [Fault::Down, Fault::Slow, Fault::Byzantine].into_iter().find(|&fault| fault as u8 == code)
    }

    /// Keeps all clients away from it, unless it is already ejected for something as grave.
    pub fn eject(&self, now: Time, fault: Fault) {
        if self.fault.fetch_max(fault as u8, Relaxed) < fault as u8 {
            self.next_check.store((now + fault.ejection()).0, Relaxed);
        }
    }

    /// It has passed a health check.
    pub fn reinstate(&self) {
        self.fault.store(0, Relaxed);
    }

    /// Returns true to one caller when a health check is due. That caller must make it.
    pub(super) fn claim_check(&self, now: Time) -> bool {
        let postpone = |due| (due <= now.0).then_some((now + limits::EJECT_DOWN).0);
        self.fault().is_some() && self.next_check.fetch_update(Relaxed, Relaxed, postpone).is_ok()
    }

    /// It has given a receipt after `latency`, while the process's receipts took `usual`. Comparing at the same moment keeps a
    /// slow leader, who delays everyone, from counting against it. [`Self::on_served`] must follow.
    pub(super) fn on_latency(&self, now: Time, latency: Duration, usual: Duration) {
        let elapsed = now - Time(self.last_served.load(Relaxed));
        let bar = (usual / limits::STRAGGLER_PARTS).max(limits::LEAST_LAG).as_micros() as i64;
        // No one receipt may decide, however late it is and however long the silence before it was.
        let sample = (latency.as_micros() as i64 - usual.as_micros() as i64).clamp(-4 * bar, 4 * bar);
        let gain = elapsed.min(limits::TICK / 2).div_duration_f64(limits::LAG_MEMORY);
        let before = self.lag.load(Relaxed);
        let lag = before + (gain * (sample - before) as f64) as i64;
        self.lag.store(lag.min(bar), Relaxed);
        if lag > bar && sample > bar {
            self.straggles_until.store((now + limits::EJECT_SLOW).0, Relaxed);
        }
    }

    pub(super) fn on_served(&self, now: Time) {
        self.last_served.store(now.0, Relaxed);
        if matches!(self.fault(), Some(Fault::Down | Fault::Slow)) {
            self.reinstate();
        }
    }

    pub(super) fn on_heard(&self, now: Time) {
        self.last_heard.store(now.0, Relaxed);
    }

    pub(super) fn last_heard(&self) -> Time {
        Time(self.last_heard.load(Relaxed))
    }

    /// It grants a client too little, or keeps one waiting while it serves others.
    pub(super) fn on_congestion(&self, now: Time) {
        self.congested_until.store((now + limits::CONGESTION_LIFE).0, Relaxed);
    }

    /// Whether it has more submissions than it can take. A validator that lies about that only keeps clients away.
    pub(super) fn is_congested(&self, now: Time) -> bool {
        now.0 < self.congested_until.load(Relaxed)
    }

    /// Whether it serves, but later than the others.
    pub(super) fn straggles(&self, now: Time) -> bool {
        now.0 < self.straggles_until.load(Relaxed)
    }

    /// Whether the process is being served well by it at present. In an overload that is true of none, so no client moves.
    pub(super) fn is_prompt(&self, now: Time) -> bool {
        self.has_served(now, limits::MAX_TIMEOUT)
            && self.fault().is_none()
            && !self.is_congested(now)
            && !self.straggles(now)
    }

    /// Whether it has given any client a receipt of its own making within the timeout.
    pub(super) fn has_served(&self, now: Time, timeout: Duration) -> bool {
        now < Time(self.last_served.load(Relaxed)) + timeout
    }
}
