//! Whether recent leaders have kept up with the load.
//!
//! A change of leader empties the pipeline of blocks, and throws away what the last leader had checked and not yet placed. That
//! costs little while there is capacity to spare, and short terms then bound the harm that a bad leader can do. Without
//! spare capacity it can cost most of the throughput. So a leader reports if its term ends with a backlog, and terms are
//! long while most of the recent ones did.
//!
//! The reports cannot be checked. The most that false ones can do, or a flood that makes them true, is to keep terms long.

use std::collections::VecDeque;

const TERMS: usize = 9;

/// Owns the record of which terms ended with a backlog.
#[derive(Debug, Default)]
pub(super) struct Backlogs {
    present: bool,
    /// The newest first.
    past: VecDeque<bool>,
}

/// How many of the recent terms ended with a backlog.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Demand {
    Low,
    /// One short of most, so a validator that has heard one more report than this one finds it high.
    Borderline,
    High,
}

impl Backlogs {
    pub fn on_report(&mut self) {
        self.present = true;
    }

    /// The present view has ended. One whose leader was absent says nothing of the load.
    pub fn end_view(&mut self, was_led: bool) {
        let had_backlog = std::mem::take(&mut self.present);
        if was_led {
            self.past.push_front(had_backlog);
            self.past.truncate(TERMS);
        }
    }

    pub fn demand(&self) -> Demand {
        match self.past.iter().filter(|had_backlog| **had_backlog).count() {
            count if count > TERMS / 2 => Demand::High,
            count if count == TERMS / 2 => Demand::Borderline,
            _ => Demand::Low,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Demand::*;
    use super::*;

    fn after(backlogs: &mut Backlogs, had_backlog: bool, was_led: bool) -> Demand {
        if had_backlog {
            backlogs.on_report();
        }
        backlogs.end_view(was_led);
        backlogs.demand()
    }

    #[test]
    fn it_takes_five_terms_to_raise_the_demand_and_five_to_lower_it() {
        let mut backlogs = Backlogs::default();
        assert_eq!([true; 5].map(|had| after(&mut backlogs, had, true)), [Low, Low, Low, Borderline, High]);
        assert_eq!(
            [false; 6].map(|had| after(&mut backlogs, had, true)),
            [High, High, High, High, Borderline, Low]
        );
    }

    #[test]
    fn a_leader_that_gets_nothing_certified_has_no_say() {
        let mut backlogs = Backlogs::default();
        assert!((0..TERMS).all(|_| after(&mut backlogs, true, false) == Low));
        assert!((0..3).all(|_| after(&mut backlogs, true, true) == Low));
    }
}
