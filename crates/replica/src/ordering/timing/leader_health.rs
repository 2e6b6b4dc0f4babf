//! How the last few terms went, and what follows for the next. A slow machine holds up every client for as long as
//! it leads, so one that knows itself to be slow sits out its turn, or ends it early.
//!
//! Each validator judges only itself. Nobody has to agree, and nobody is put out of office on another's word.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_protocol::Height;

/// The views that are remembered.
const VIEWS: usize = 32;
/// Nobody sits out once this many of them had no leader. Whatever liars make us believe of ourselves, they then
/// lead at most four of every nine terms.
const MOST_VACANT: usize = VIEWS / 4;
/// A QC holds the first two thirds of the votes. We are slow if fewer than one in this many held ours, in each of
/// so many terms. Those had different leaders, so no one leader's distance or malice decides.
const SELDOM: u32 = 6;
const TERMS_LATE: usize = 4;
/// A term with fewer loaded rounds says nothing of speed.
const FEW_ROUNDS: u32 = 3;
/// A leader yields if its rounds are this many times as long as those of each of so many terms before. When the whole
/// network slows down, only the first leader does.
const MUCH_SLOWER: u32 = 2;
const TERMS_COMPARED: usize = 3;
/// The usual round is the median of this many terms, so that a few liars in a row cannot stretch it.
const TERMS_USUAL: usize = 9;

#[derive(Debug, Default)]
pub(crate) struct LeaderHealth {
    present: Term,
    /// The newest first.
    past: VecDeque<Term>,
    usual_round: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
struct Term {
    /// Whether any block was certified.
    led: bool,
    /// The rounds that moved requests on, their time in all, and those whose QC held our vote.
    rounds: u32,
    time: Duration,
    in_time: u32,
    /// The block that was timed last. A QC can be heard of twice.
    timed: Height,
}

impl Term {
    fn round(&self) -> Duration {
        self.time.checked_div(self.rounds).unwrap_or_default()
    }

    fn is_loaded(&self) -> bool {
        self.rounds >= FEW_ROUNDS
    }
}

impl LeaderHealth {
    /// A block's round has ended. We were `late` if its QC lacks our vote.
    pub fn on_round(&mut self, height: Height, round: Duration, late: bool) {
        let term = &mut self.present;
        if std::mem::replace(&mut term.timed, height) != height {
            term.rounds = term.rounds.saturating_add(1);
            term.time += round;
            term.in_time = term.in_time.saturating_add((!late).into());
        }
    }

    /// So many views have passed. Only the first was watched, so the rest count as vacant.
    pub fn end_views(&mut self, count: u64, led: bool) {
        self.present.led = led;
        for _ in 0..count.min(VIEWS as u64) {
            self.past.push_front(std::mem::take(&mut self.present));
        }
        self.past.truncate(VIEWS);
        let mut rounds: Vec<_> =
            self.terms().filter(|term| term.rounds > 0).take(TERMS_USUAL).map(Term::round).collect();
        rounds.sort();
        self.usual_round = rounds.get(rounds.len() / 2).copied().unwrap_or_default();
    }

    fn terms(&self) -> impl Iterator<Item = &Term> {
        self.past.iter().filter(|term| term.led)
    }

    /// Under the leaders before the present one, which therefore has no say in it.
    pub fn usual_round(&self) -> Duration {
        self.usual_round
    }

    pub fn should_sit_out(&self) -> bool {
        let late = |term: &&Term| term.is_loaded() && SELDOM * term.in_time < term.rounds;
        self.terms().take(TERMS_LATE).filter(late).count() == TERMS_LATE
            && self.past.len() - self.terms().count() < MOST_VACANT
    }

    /// Whether the present leader is much slower than those before it.
    pub fn should_yield(&self) -> bool {
        let faster = |term: &&Term| term.is_loaded() && MUCH_SLOWER * term.round() < self.present.round();
        self.present.is_loaded() && self.terms().take(TERMS_COMPARED).filter(faster).count() == TERMS_COMPARED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rounds(health: &mut LeaderHealth, round_ms: u64, late: bool) {
        (1..=10).for_each(|height| health.on_round(Height(height), Duration::from_millis(round_ms), late));
    }

    fn terms(health: &mut LeaderHealth, count: usize, round_ms: u64, late: bool) {
        for _ in 0..count {
            rounds(health, round_ms, late);
            health.end_views(1, true);
        }
    }

    #[test]
    fn it_takes_four_late_terms_to_sit_out_and_one_good_or_idle_term_to_come_back() {
        for is_idle in [false, true] {
            let mut health = LeaderHealth::default();
            terms(&mut health, 3, 30, true);
            assert!(!health.should_sit_out());
            terms(&mut health, 1, 30, true);
            assert!(health.should_sit_out());
            if is_idle {
                health.end_views(1, true)
            } else {
                terms(&mut health, 1, 30, false)
            }
            assert!(!health.should_sit_out());
        }
    }

    /// A lying leader can show each validator a QC of its own, which lacks just that one's vote.
    #[test]
    fn attackers_who_tell_everyone_that_it_is_late_still_lead_less_than_half_the_time() {
        let (mut health, mut by_liars, mut by_others) = (LeaderHealth::default(), 0, 0);
        for view in 0..3000 {
            if view % 3 == 0 {
                by_liars += 1;
            } else if health.should_sit_out() {
                health.end_views(1, false);
                continue;
            } else {
                by_others += 1;
            }
            terms(&mut health, 1, 30, true);
        }
        assert!(9 * by_liars <= 4 * (by_liars + by_others) + 9, "{by_liars} against {by_others}");
    }

    #[test]
    fn when_every_round_grows_long_only_the_first_leader_yields() {
        let mut health = LeaderHealth::default();
        terms(&mut health, 5, 30, false);
        let yields = [50, 300, 300, 300].map(|round_ms| {
            rounds(&mut health, round_ms, false);
            let yields = health.should_yield();
            health.end_views(1, true);
            yields
        });
        assert_eq!(yields, [false, true, false, false]);
    }

    #[test]
    fn four_slow_terms_leave_the_usual_round_alone_and_a_fifth_does_not() {
        let mut health = LeaderHealth::default();
        terms(&mut health, 9, 30, false);
        terms(&mut health, 4, 500, false);
        assert_eq!(health.usual_round().as_millis(), 30);
        terms(&mut health, 1, 500, false);
        assert_eq!(health.usual_round().as_millis(), 500);
    }
}
