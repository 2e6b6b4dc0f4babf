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
    /// How long its latest receipts took, and how long other validators' did at the same moments.
    latency: Smoothed,
    rivals_latency: Smoothed,
    /// The fewest microseconds in which it has answered a poll, or zero.
    quickest_poll: AtomicU64,
}

/// A latency, in microseconds. Fair queues answer some calls at once even in an overload, so no one receipt tells much.
#[derive(Debug, Default)]
struct Smoothed(AtomicU64);

impl Smoothed {
    fn get(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }

    /// The sample counts for the time that has `elapsed` since the last, but never for more than half.
    fn add(&self, sample: Duration, elapsed: Duration) {
        let gain = elapsed.div_duration_f64(limits::LATENCY_MEMORY).min(0.5);
        let before = Some(self.get()).filter(|it| !it.is_zero()).unwrap_or(sample);
        self.0.store((before.mul_f64(1.0 - gain) + sample.mul_f64(gain)).as_micros() as u64, Relaxed);
    }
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

    /// It has answered a poll on a new connection in this time, which is a few round trips.
    pub fn on_polled(&self, took: Duration) {
        let took = (took.as_micros() as u64).max(1);
        _ = self
            .quickest_poll
            .fetch_update(Relaxed, Relaxed, |least| (least == 0 || took < least).then_some(took));
    }

    /// Whether it is known to be at another site than the process.
    pub(super) fn is_far(&self) -> bool {
        Duration::from_micros(self.quickest_poll.load(Relaxed)) > limits::NEAR_POLL
    }

    /// Returns true to one caller when a health check is due. That caller must make it.
    pub(super) fn claim_check(&self, now: Time) -> bool {
        let postpone = |due| (due <= now.0).then_some((now + limits::EJECT_DOWN).0);
        self.fault().is_some() && self.next_check.fetch_update(Relaxed, Relaxed, postpone).is_ok()
    }

    /// It has given a receipt after `latency`, while the process's receipts took `usual`, and the latest from another
    /// validator `rival`, if that is recent. Comparing at the same moment keeps a slow leader, who delays everyone, from counting
    /// against it. [`Self::on_served`] must follow.
    pub(super) fn on_latency(&self, now: Time, latency: Duration, usual: Duration, rival: Option<Duration>) {
        let elapsed = now - Time(self.last_served.load(Relaxed));
        self.latency.add(latency, elapsed);
        // A validator that is held against only itself would straggle whenever the whole network slowed down.
        let Some(rival) = rival else { return };
        self.rivals_latency.add(rival, elapsed);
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

    /// How long a call should take here once this straggler's clients have come. If the process does not use this validator, that is
    /// a whole poll more than at the others. But while those are slow, as in an overload, nothing says that this one has room.
    fn latency_in_place_of(&self, straggler: &Self, now: Time) -> Option<Duration> {
        if self.has_served(now, limits::MAX_TIMEOUT) {
            return Some(with_more_load(self.latency.get()));
        }
        let (poll, rivals) =
            (Duration::from_micros(self.quickest_poll.load(Relaxed)), straggler.rivals_latency.get());
        (!poll.is_zero() && rivals < limits::MIN_TIMEOUT).then(|| with_more_load(rivals) + poll)
    }

    /// Whether it should answer sooner than this straggler last did. That ends if the clients that came have slowed it, and they then
    /// go back. A network that is nearly full needs the straggler's share of the work done.
    pub(super) fn outdoes(&self, straggler: &Self, now: Time) -> bool {
        self.fault().is_none()
            && !self.is_congested(now)
            && !self.straggles(now)
            && self.latency_in_place_of(straggler, now).is_some_and(|own| own < straggler.latency.get())
    }

    /// Whether the calls that this straggler holds are worth sending here too. A copy is more work for the whole network. So that
    /// must be quick, and the straggler must take twice as long.
    pub(super) fn is_worth_copies(&self, straggler: &Self, now: Time) -> bool {
        let rivals = straggler.rivals_latency.get();
        rivals < limits::MIN_TIMEOUT
            && 2 * rivals < straggler.latency.get()
            && (!self.has_served(now, limits::MAX_TIMEOUT) || self.latency.get() < limits::MIN_TIMEOUT)
    }

    /// Whether it has given any client a receipt of its own making within the timeout.
    pub(super) fn has_served(&self, now: Time, timeout: Duration) -> bool {
        now < Time(self.last_served.load(Relaxed)) + timeout
    }
}

/// What a validator's latency may become if it is given another's clients. The slower it is, the less room it has. So a latency of
/// 200 ms grows by a sixth, and one of half a second or more doubles (journal 3090).
fn with_more_load(latency: Duration) -> Duration {
    latency.mul_f64(1.0 + latency.div_duration_f64(limits::MIN_TIMEOUT).powi(2).min(1.0))
}
