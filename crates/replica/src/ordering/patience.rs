//! How long to wait where the back-off is not enough, because a validator that the quorum needs is very slow.
//!
//! Validators say how slow they are, and may lie. So a claim by itself gains nothing: it is granted only as far as
//! failures that this node has seen bear it out.
//!
//! - What the quickest quorum claims is granted up to one and a half times what leaders with a blocking set of stake each used in their latest turns. One of
//!   those is honest, whatever the others did with their turns.
//! - Byzantine validators can make up that quorum and never vote. So the slowest claim of all is granted too, but only
//!   to a leader that has proposed, and for no more than a part of the *drought*.
//! - Some slowness shows in no claim, such as that of a crowded block server. So a tiny part of the drought is always granted.
//!
//! The drought is the time of the views since there was last a reason for hope: a step-down, or a validator that connects
//! and may be what the quorum lacked. Byzantine validators can give both, so each member's count only now and then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::{Committee, MemberId};

use crate::quantile::ByStake;

/// The slowest claim is granted up to one part in so many of the drought. A validator that has just returned needs the rest
/// for catching up, while views must fail and so should be short.
const FOR_THE_SLOWEST: u32 = 4;
/// After an hour this makes 3.5 s, which is about where the back-off ends.
const WITHOUT_A_CLAIM: u32 = 1024;
/// After so long a drought, a slow clock may be to blame. The allowance for it starts as long, and doubles six times in each such span.
const CLOCK_SUSPECTED: Duration = Duration::from_secs(30);
const CLOCK_DOUBLINGS: u32 = 6;
/// The views for which that allowance outlasts the drought, so that requests are placed too.
const CLOCK_VIEWS: u32 = 16;

/// What failed views have shown. It is kept by member and outlasts a close, or attackers could reset it by closing epochs.
#[derive(Debug, Default)]
pub(crate) struct Patience {
    /// The time that each leader used in its latest turn, and the most that a blocking set each have.
    used: BTreeMap<MemberId, Duration>,
    used_by_a_blocking_set: Duration,
    drought: Duration,
    /// The part of the present view that came before a validator's return, and so belongs to the drought which that ended.
    before_return: Duration,
    /// The leaders that have ended a drought. None does so again until a blocking set has.
    have_stepped_down: BTreeSet<MemberId>,
    /// The time of all views since that last happened, and what it must be before a member's connection counts again.
    failing: Duration,
    next_return: BTreeMap<MemberId, Duration>,
    /// The allowance for a slow clock, and the views for which it still holds.
    for_clocks: (Duration, u32),
}

impl Patience {
    /// The view of this leader has ended. It `lasted` so long, and `used` so much of that beyond any term that it served.
    pub fn end_view(&mut self, committee: &Committee, leader: MemberId, used: Duration, lasted: Duration) {
        self.used.insert(leader, used);
        self.weigh(committee);
        let since_return = lasted.saturating_sub(std::mem::take(&mut self.before_return));
        self.drought = self.drought.saturating_add(since_return);
        self.failing = self.failing.saturating_add(lasted);
        self.for_clocks = match self.drought.checked_sub(CLOCK_SUSPECTED) {
            Some(beyond) => {
                let doublings = beyond.div_duration_f64(CLOCK_SUSPECTED / CLOCK_DOUBLINGS) as u32;
                (CLOCK_SUSPECTED.saturating_mul(2_u32.saturating_pow(doublings)), CLOCK_VIEWS)
            }
            None => (self.for_clocks.0, self.for_clocks.1.saturating_sub(1)),
        };
    }

    /// This leader has served everyone for a while, and stays. That is as good as a turn that ends in a step-down.
    pub fn on_renewed(&mut self, committee: &Committee, leader: MemberId) {
        (self.drought, self.before_return) = (Duration::ZERO, Duration::ZERO);
        self.end_view(committee, leader, Duration::ZERO, Duration::ZERO);
    }

    /// Weighs the leaders' times by the stakes of this committee.
    pub fn weigh(&mut self, committee: &Committee) {
        let used = ByStake::of(committee, |seat| self.used.get(&seat.member).copied());
        self.used_by_a_blocking_set = used.reached_by(committee.blocking());
    }

    /// The `last` block of this leader has been committed. Returns whether that ends the drought.
    pub fn on_stepped_down(&mut self, committee: &Committee, leader: MemberId) -> bool {
        let counts = self.have_stepped_down.insert(leader);
        if committee.weigh_members(self.have_stepped_down.iter().copied()) >= committee.blocking() {
            self.have_stepped_down.clear();
            self.next_return.clear();
            self.failing = Duration::ZERO;
        }
        if counts {
            self.drought = Duration::ZERO;
        }
        counts
    }

    /// This validator has connected, so far `into_view`. A link can break again and again, so that next counts when the failures
    /// have lasted twice as long.
    pub fn on_returned(&mut self, member: MemberId, into_view: Duration) {
        if self.next_return.get(&member).is_none_or(|&next| self.failing >= next) {
            self.next_return.insert(member, self.failing.saturating_mul(2));
            (self.drought, self.before_return) = (Duration::ZERO, into_view);
        }
    }

    /// How much is granted of the time that the quickest `quorum` claims to need, and that the `slowest` seat does.
    pub fn grant(&self, quorum: Duration, slowest: Duration) -> Duration {
        let claimed = quorum.max(slowest.min(self.drought / FOR_THE_SLOWEST));
        claimed.min(self.used_by_a_blocking_set * 3 / 2)
    }

    /// How long to wait for a QC whatever anyone claims.
    pub fn without_a_claim(&self) -> Duration {
        self.drought / WITHOUT_A_CLAIM
    }

    /// How far a leader may date its blocks back for the sake of any one clock. Byzantine validators can hide a slow clock, by
    /// showing true ones and not voting. But the slowest may be theirs, so this ends soon after the drought.
    pub fn clock_allowance(&self) -> Duration {
        let (allowance, views) = self.for_clocks;
        if views > 0 { allowance } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Fixture;

    const SECOND: Duration = Duration::from_secs(1);

    /// Four equal seats, of which the last is Byzantine.
    #[derive(Default)]
    struct Scene(Patience);

    impl Scene {
        fn end(&mut self, leader: u32, used: Duration, seconds: u32) {
            self.0.end_view(&Fixture::new().cx.committee, MemberId(leader), used, seconds * SECOND);
        }

        fn step_down(&mut self, leader: u32) {
            self.0.on_stepped_down(&Fixture::new().cx.committee, MemberId(leader));
        }

        /// The seconds that a quorum is granted which claims to need for ever.
        fn granted(&self) -> u32 {
            self.0.grant(Duration::MAX, Duration::ZERO).as_secs() as u32
        }

        /// Each of these leaders uses all the time that it is given, which is at least four seconds.
        fn run_out(&mut self, leaders: &[u32]) -> u32 {
            for &leader in leaders {
                let seconds = self.granted().max(4);
                self.end(leader, seconds * SECOND, seconds);
            }
            self.granted()
        }

        fn wait(&mut self, seconds: u32) {
            self.end(3, Duration::ZERO, seconds);
        }
    }

    #[test]
    fn no_claim_is_granted_while_only_byzantine_leaders_fail() {
        assert_eq!(Scene::default().run_out(&[3; 100]), 0);
    }

    #[test]
    fn the_grant_grows_while_honest_leaders_run_out_of_time_even_if_a_byzantine_one_is_quick() {
        let mut scene = Scene::default();
        let after_each_lap = [(); 3].map(|()| {
            scene.end(3, Duration::ZERO, 0);
            scene.run_out(&[0, 1])
        });
        assert_eq!(after_each_lap, [6, 9, 13]);
    }

    #[test]
    fn the_grant_falls_once_the_honest_leader_has_ended_a_turn_promptly() {
        let mut scene = Scene::default();
        assert_eq!(scene.run_out(&[0, 3, 0, 3, 3]), 9);
        scene.end(0, Duration::ZERO, 1);
        assert_eq!(scene.granted(), 0);
    }

    #[test]
    fn the_slowest_claim_is_granted_a_quarter_of_the_drought_which_a_return_or_a_step_down_ends() {
        for end in [
            |scene: &mut Scene| scene.0.on_returned(MemberId(2), Duration::ZERO),
            |scene: &mut Scene| scene.step_down(2),
        ] {
            let mut scene = Scene::default();
            [0, 1].into_iter().for_each(|leader| scene.end(leader, 20 * SECOND, 20));
            assert_eq!(scene.0.grant(Duration::ZERO, Duration::MAX), 10 * SECOND);
            end(&mut scene);
            assert_eq!(scene.0.grant(Duration::ZERO, Duration::MAX), Duration::ZERO);
        }
    }

    #[test]
    fn a_view_in_which_a_validator_returns_adds_only_its_remainder_to_the_drought() {
        let mut scene = Scene::default();
        scene.0.on_returned(MemberId(2), 100 * SECOND);
        scene.wait(100 + WITHOUT_A_CLAIM);
        assert_eq!(scene.0.without_a_claim(), SECOND);
    }

    #[test]
    fn a_byzantine_leader_ends_the_drought_once_and_any_other_leader_then_does_at_once() {
        let mut scene = Scene::default();
        let after_each = [3, 3, 3, 0, 3].map(|leader| {
            scene.wait(WITHOUT_A_CLAIM);
            scene.step_down(leader);
            scene.0.without_a_claim().as_secs()
        });
        assert_eq!(after_each, [0, 1, 2, 0, 0]);
    }

    #[test]
    fn links_that_keep_breaking_end_the_drought_once_each_time_that_the_failures_have_doubled() {
        let mut scene = Scene::default();
        let ends = |scene: &mut Scene| {
            Vec::from_iter((1..40).filter(|_| {
                scene.wait(WITHOUT_A_CLAIM);
                (0..4).for_each(|member| scene.0.on_returned(MemberId(member), Duration::ZERO));
                scene.0.without_a_claim().is_zero()
            }))
        };
        assert_eq!(ends(&mut scene), [1, 2, 4, 8, 16, 32]);
        scene.step_down(3);
        assert_eq!(ends(&mut scene).len(), 1, "a Byzantine leader does not renew their turns");
        scene.step_down(0);
        assert_eq!(ends(&mut scene).len(), 6);
    }

    #[test]
    fn the_allowance_for_a_slow_clock_doubles_while_views_fail_and_ends_soon_after() {
        let mut scene = Scene::default();
        let after_each = [29, 1, 5, 10].map(|seconds| {
            scene.wait(seconds);
            scene.0.clock_allowance().as_secs()
        });
        assert_eq!(after_each, [0, 30, 60, 240]);
        scene.step_down(0);
        (1..CLOCK_VIEWS).for_each(|_| scene.wait(1));
        assert_eq!(scene.0.clock_allowance().as_secs(), 240);
        scene.wait(1);
        assert_eq!(scene.0.clock_allowance(), Duration::ZERO);
    }
}
