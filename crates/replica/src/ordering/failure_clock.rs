//! How long it is since an honest leader may last have handed over in good order. Timeouts grow with that, without limit.
//!
//! Some slowness shows in no ping, such as that of a crowded block server. Failed views are then all that shows it.
//! But a lost quorum fails views too, and long timeouts would only slow its return. So this growth is very slow, and ends
//! with the first good view.
//!
//! Byzantine leaders can have good views while all honest ones fail. So each leader stops the clock only once, until a
//! blocking set has done so. A validator that connects may be what the quorum lacked, and stops it too. But an honest link
//! can break again and again, so it does that again only once the failures have lasted twice as long.
//!
//! They can hide a slow clock, by showing true ones and not voting. So after a long run of failures leaders heed the slowest clock of all, further
//! back the longer the run. That clock may be a Byzantine one, so this lasts only for a few views after the run.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::{Committee, MemberId};

/// After an hour the allowance is 3.5 s, which is about where the pacemaker's back-off ends.
const SLOWNESS: u32 = 1024;
/// A shorter allowance is within the ordinary timeouts.
const WORTH_A_TURN: Duration = Duration::from_millis(250);
/// After so long without a handover, a slow clock may be to blame. The allowance for it starts as long, and doubles in each period.
const CLOCK_SUSPECTED: Duration = Duration::from_secs(30);
const CLOCK_DOUBLING: Duration = Duration::from_secs(5);
/// The views for which that allowance outlasts the failures, so that requests are placed too.
const CLOCK_VIEWS: u32 = 16;

/// The time of the views since the clock was last reset.
#[derive(Debug, Default)]
pub(crate) struct FailureClock {
    elapsed: Duration,
    have_reset: BTreeSet<MemberId>,
    /// The time of the views since a blocking set last handed over, and what it must be before a member's connection counts again.
    failing: Duration,
    next_start: BTreeMap<MemberId, Duration>,
    /// The allowance for a slow clock, and the views for which it still holds.
    for_clocks: (Duration, u32),
}

impl FailureClock {
    pub fn on_view_ended(&mut self, lasted: Duration) {
        self.elapsed = self.elapsed.saturating_add(lasted);
        self.failing = self.failing.saturating_add(lasted);
        self.for_clocks = match self.elapsed.checked_sub(CLOCK_SUSPECTED) {
            Some(beyond) => {
                let doublings = beyond.div_duration_f64(CLOCK_DOUBLING) as u32;
                (CLOCK_SUSPECTED.saturating_mul(2_u32.saturating_pow(doublings)), CLOCK_VIEWS)
            }
            None => (self.for_clocks.0, self.for_clocks.1.saturating_sub(1)),
        };
    }

    /// The `last` block of this leader has been committed. Returns whether that counts.
    pub fn on_handed_over(&mut self, committee: &Committee, leader: MemberId) -> bool {
        let counts = self.have_reset.insert(leader);
        if committee.weigh_members(self.have_reset.iter().copied()) >= committee.blocking() {
            self.have_reset.clear();
            self.next_start.clear();
            self.failing = Duration::ZERO;
        }
        if counts {
            self.elapsed = Duration::ZERO;
        }
        counts
    }

    /// This validator has just connected. The views in which it catches up must fail if it is needed, so they should be short.
    pub fn on_started(&mut self, member: MemberId) {
        // While all is well there is nothing to reset, and a turn would be wasted.
        if self.allowance() >= WORTH_A_TURN
            && self.next_start.get(&member).is_none_or(|&next| self.failing >= next)
        {
            self.next_start.insert(member, self.failing.saturating_mul(2));
            self.elapsed = Duration::ZERO;
        }
    }

    /// How long to wait for a QC, on these grounds alone.
    pub fn allowance(&self) -> Duration {
        self.elapsed / SLOWNESS
    }

    /// How far a leader may date its blocks back for the sake of any one clock.
    pub fn clock_allowance(&self) -> Duration {
        let (allowance, views) = self.for_clocks;
        if views > 0 { allowance } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Fixture;

    #[test]
    fn a_byzantine_leader_resets_it_once_and_any_other_leader_then_does_at_once() {
        let (committee, mut clock) = (Fixture::new().cx.committee, FailureClock::default());
        let after_each = [3, 3, 3, 0, 3].map(|leader| {
            clock.on_view_ended(SLOWNESS * Duration::from_secs(1));
            clock.on_handed_over(&committee, MemberId(leader));
            clock.allowance().as_secs()
        });
        assert_eq!(after_each, [0, 1, 2, 0, 0]);
    }

    #[test]
    fn links_that_keep_breaking_reset_it_once_each_time_that_the_failures_have_doubled() {
        let (committee, mut clock) = (Fixture::new().cx.committee, FailureClock::default());
        let resets = |clock: &mut FailureClock| {
            Vec::from_iter((1..40).filter(|_| {
                clock.on_view_ended(SLOWNESS * Duration::from_secs(1));
                (0..4).for_each(|member| clock.on_started(MemberId(member)));
                clock.allowance().is_zero()
            }))
        };
        assert!(resets(&mut clock).iter().filter(|&&at| at > 20).count() <= 4);
        clock.on_handed_over(&committee, MemberId(3));
        assert!(resets(&mut clock).len() <= 4, "a Byzantine leader does not renew their turns");
        clock.on_handed_over(&committee, MemberId(0));
        assert_eq!(resets(&mut clock)[..4], [1, 2, 3, 4]);
    }

    #[test]
    fn the_allowance_for_a_slow_clock_doubles_while_views_fail_and_ends_soon_after() {
        let (committee, mut clock) = (Fixture::new().cx.committee, FailureClock::default());
        let after_each = [29, 1, 5, 10].map(|seconds| {
            clock.on_view_ended(Duration::from_secs(seconds));
            clock.clock_allowance().as_secs()
        });
        assert_eq!(after_each, [0, 30, 60, 240]);
        clock.on_handed_over(&committee, MemberId(0));
        (1..CLOCK_VIEWS).for_each(|_| clock.on_view_ended(Duration::from_secs(1)));
        assert_eq!(clock.clock_allowance().as_secs(), 240);
        clock.on_view_ended(Duration::from_secs(1));
        assert_eq!(clock.clock_allowance(), Duration::ZERO);
    }
}
