//! How much time honest leaders have been seen to need, which is the only thing that raises the ceiling on a turn.
//!
//! The pacemaker's back-off counts failed views, and Byzantine leaders can fail as many as they lead. So the back-off
//! works only below a ceiling, and the ceiling follows an order statistic: the longest time that leaders with a
//! blocking set of stake have each needed. One of those leaders is honest, whatever the others did with their turns.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::{Committee, MemberId};

/// What each leader needed in its latest turn.
#[derive(Debug, Default)]
pub(crate) struct TurnCeiling {
    needed: BTreeMap<MemberId, Duration>,
    /// How long the present view ran until we timed out in it, or else until it first committed.
    present: Option<Duration>,
    needed_by_a_blocking_set: Duration,
}

impl TurnCeiling {
    /// We have timed out so long after the view began. It needed that long even if it committed something, since that may
    /// have been only what earlier leaders left.
    pub fn on_timeout(&mut self, after: Duration) {
        self.present = Some(after);
    }

    /// The present view has committed, so long after it began. Only the first call counts.
    pub fn on_outcome(&mut self, after: Duration) {
        self.present.get_or_insert(after);
    }

    /// The view of `leader` has ended. If we saw no outcome we may have been away ourselves, so the time that it
    /// `lasted` can then only lower the leader's figure.
    pub fn end_view(&mut self, committee: &Committee, leader: MemberId, lasted: Duration) {
        let needed = self.needed.entry(leader).or_default();
        *needed = self.present.take().unwrap_or(lasted.min(*needed));
        self.weigh(committee);
    }

    /// The epoch has ended in the middle of a view, and this committee has taken over.
    pub fn on_new_committee(&mut self, committee: &Committee) {
        self.present = None;
        self.weigh(committee);
    }

    fn weigh(&mut self, committee: &Committee) {
        let mut longest_first: Vec<_> =
            self.needed.iter().map(|(&member, &needed)| (needed, member)).collect();
        longest_first.sort_by(|a, b| b.cmp(a));
        let mut stake = 0;
        let completes_a_blocking_set = longest_first.into_iter().find(|&(_, member)| {
            stake += committee.weigh_members([member]);
            stake >= committee.blocking()
        });
        self.needed_by_a_blocking_set = completes_a_blocking_set.map_or(Duration::ZERO, |(needed, _)| needed);
    }

    /// The ceiling, which is at least `lowest`. It grows by half each time that a blocking set of leaders runs into it.
    pub fn at_least(&self, lowest: Duration) -> Duration {
        lowest.max(self.needed_by_a_blocking_set * 3 / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Fixture;

    const LOWEST: Duration = Duration::from_secs(4);

    /// Each of these leaders, of four equal seats, uses all the time that it is given and commits nothing.
    fn run_out(ceiling: &mut TurnCeiling, committee: &Committee, leaders: &[u32]) -> Duration {
        for &leader in leaders {
            let turn = ceiling.at_least(LOWEST);
            ceiling.on_outcome(turn);
            ceiling.end_view(committee, MemberId(leader), turn);
        }
        ceiling.at_least(LOWEST)
    }

    #[test]
    fn less_than_a_blocking_set_never_raises_it() {
        let (committee, mut ceiling) = (Fixture::new().cx.committee, TurnCeiling::default());
        assert_eq!(run_out(&mut ceiling, &committee, &[3; 100]), LOWEST);
    }

    #[test]
    fn the_ceiling_grows_while_honest_leaders_run_out_of_time_even_if_a_byzantine_one_is_quick() {
        let (committee, mut ceiling) = (Fixture::new().cx.committee, TurnCeiling::default());
        let after_each_lap = [(); 3].map(|()| {
            ceiling.on_outcome(Duration::ZERO);
            ceiling.end_view(&committee, MemberId(3), Duration::ZERO);
            run_out(&mut ceiling, &committee, &[0, 1]).as_millis()
        });
        assert_eq!(after_each_lap, [6000, 9000, 13_500]);
    }

    #[test]
    fn the_ceiling_falls_once_the_honest_leader_commits_promptly_however_long_its_view_then_lasts() {
        let (committee, mut ceiling) = (Fixture::new().cx.committee, TurnCeiling::default());
        assert!(run_out(&mut ceiling, &committee, &[0, 3, 3, 3]) > LOWEST);
        ceiling.on_outcome(Duration::from_millis(100));
        assert_eq!(run_out(&mut ceiling, &committee, &[0]), LOWEST);
    }

    #[test]
    fn views_that_we_slept_through_do_not_raise_it() {
        let (committee, mut ceiling) = (Fixture::new().cx.committee, TurnCeiling::default());
        (0..4).for_each(|leader| ceiling.end_view(&committee, MemberId(leader), 100 * LOWEST));
        assert_eq!(ceiling.at_least(LOWEST), LOWEST);
    }
}
