//! How the last few terms went, and what follows for the next. A slow machine holds up every client for as long as
//! it leads, so one that knows itself to be slow sits out its turn.
//!
//! Each validator judges only itself. Nobody has to agree, and nobody is put out of office on another's word.

use std::collections::VecDeque;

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
/// A term with fewer loaded rounds says nothing of speed, and is passed over. One with none shows that speed is not needed.
const FEW_ROUNDS: u32 = 3;
/// No leader can make us wait for our own processors. So a starved node needs no second term's word, and is slow if so many of the
/// last sixteen QCs came before it had even voted. That shows that a quorum is not starved too.
const OVERTAKEN: u32 = 12;

#[derive(Debug, Default)]
pub(crate) struct LeaderHealth {
    present: Term,
    /// The newest first.
    past: VecDeque<Term>,
    /// A bit for each of the latest rounds, which is set if its QC came before we had voted.
    overtaken: u16,
}

#[derive(Clone, Copy, Debug, Default)]
struct Term {
    /// Whether any block was certified.
    led: bool,
    /// The rounds that moved requests on, and those whose QC held our vote.
    rounds: u32,
    in_time: u32,
    /// The block that was timed last. A QC can be heard of twice.
    timed: Height,
}

impl Term {
    fn is_loaded(&self) -> bool {
        self.rounds >= FEW_ROUNDS
    }
}

impl LeaderHealth {
    /// A block's round has ended. We were `late` if its QC lacks our vote, and `overtaken` if we have yet to cast it.
    pub fn on_round(&mut self, height: Height, late: bool, overtaken: bool) {
        let term = &mut self.present;
        if std::mem::replace(&mut term.timed, height) != height {
            term.rounds = term.rounds.saturating_add(1);
            term.in_time = term.in_time.saturating_add((!late).into());
            self.overtaken = self.overtaken << 1 | u16::from(overtaken);
        }
    }

    /// So many views have passed. Only the first was watched, so the rest count as vacant.
    pub fn end_views(&mut self, count: u64, led: bool) {
        self.present.led = led;
        for _ in 0..count.min(VIEWS as u64) {
            self.past.push_front(std::mem::take(&mut self.present));
        }
        self.past.truncate(VIEWS);
    }

    fn terms(&self) -> impl Iterator<Item = &Term> {
        self.past.iter().filter(|term| term.led)
    }

    pub fn should_sit_out(&self, is_starved: bool) -> bool {
        let telling = self.terms().filter(|term| term.rounds == 0 || term.is_loaded());
        let late = |term: &&Term| SELDOM * term.in_time < term.rounds;
        let is_slow = (is_starved && self.overtaken.count_ones() >= OVERTAKEN)
            || telling.take(TERMS_LATE).filter(late).count() == TERMS_LATE;
        is_slow && self.has_leaders_to_spare()
    }

    pub fn has_leaders_to_spare(&self) -> bool {
        self.past.len() - self.terms().count() < MOST_VACANT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn terms(health: &mut LeaderHealth, count: usize, late: bool) {
        for _ in 0..count {
            (1..=10).for_each(|height| health.on_round(Height(height), late, late));
            health.end_views(1, true);
        }
    }

    #[test]
    fn it_takes_four_late_terms_to_sit_out_and_one_good_or_idle_term_to_come_back() {
        for is_idle in [false, true] {
            let mut health = LeaderHealth::default();
            terms(&mut health, 3, true);
            assert!(!health.should_sit_out(false));
            terms(&mut health, 1, true);
            assert!(health.should_sit_out(false));
            if is_idle {
                health.end_views(1, true)
            } else {
                terms(&mut health, 1, false)
            }
            assert!(!health.should_sit_out(false));
        }
    }

    #[test]
    fn a_starved_node_sits_out_after_twelve_overtaken_and_not_while_it_keeps_up() {
        for late in [false, true] {
            let mut health = LeaderHealth::default();
            (1..=12).for_each(|height| health.on_round(Height(height), late, late));
            assert_eq!([false, true].map(|is_starved| health.should_sit_out(is_starved)), [false, late]);
        }
    }

    /// A lying leader can show each validator a QC of its own, which lacks just that one's vote.
    #[test]
    fn attackers_who_tell_everyone_that_it_is_late_still_lead_less_than_half_the_time() {
        let (mut health, mut by_liars, mut by_others) = (LeaderHealth::default(), 0, 0);
        for view in 0..3000 {
            if view % 3 == 0 {
                by_liars += 1;
            } else if health.should_sit_out(false) {
                health.end_views(1, false);
                continue;
            } else {
                by_others += 1;
            }
            terms(&mut health, 1, true);
        }
        assert!(9 * by_liars <= 4 * (by_liars + by_others) + 9, "{by_liars} against {by_others}");
    }
}
