//! The longest that this node's disk, workers or executor have lately taken for one step of a vote. It has no limit, and is
//! told to the other validators, whose timeouts follow it if a quorum needs this node.
//!
//! Catching up is such a step too. It shows what no ping does: how slowly peers serve, and how much there is to execute.
//!
//! One long step is an outage, and says nothing of the next. So the figure at most doubles with each step in a row.

use std::time::Duration;

use epochal_protocol::{Epoch, Time};

use super::pacer::LONGEST_ROUND;

/// One outage leaves up to so many catch-ups in a row: to learn of a close, to reach that, and to reach the last commit.
const CATCH_UPS_IN_AN_OUTAGE: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct OwnDelay {
    /// Since the last view that ended in good order, and in the period before that.
    present: Duration,
    earlier: Duration,
    /// When it last rose. Steps that were under way then met the same outage.
    rose_at: Time,
    /// The epoch that the node is catching up with, and since when.
    behind: Option<(Epoch, Time)>,
    /// How many long catch-ups have been put down to an outage, since the last view that ended in good order.
    excused: u32,
}

impl OwnDelay {
    /// A step that `began` then has just ended.
    pub fn note(&mut self, began: Time, now: Time) {
        let before = self.get();
        let most = if began >= self.rose_at { 2 * before } else { before };
        self.present = self.present.max((now - began).min(most.max(LONGEST_ROUND)));
        if self.present > before && self.present >= LONGEST_ROUND {
            self.rose_at = now;
        }
    }

    /// The node is catching up with this epoch, or with none. A close ends the step, or one that closes keep behind would never end any.
    pub fn note_behind(&mut self, epoch: Option<Epoch>, now: Time) {
        if let Some((_, since)) = self.behind.take_if(|(behind, _)| Some(*behind) != epoch) {
            let is_first_sign = now - since > LONGEST_ROUND && self.get() <= LONGEST_ROUND;
            if is_first_sign && self.excused < CATCH_UPS_IN_AN_OUTAGE {
                self.excused += 1;
            } else {
                self.note(since, now);
            }
        }
        self.behind = self.behind.or(epoch.map(|epoch| (epoch, now)));
    }

    /// A leader that may be honest has stepped down. While those fail, nothing is forgotten.
    pub fn on_stepped_down(&mut self) {
        self.earlier = std::mem::take(&mut self.present);
        self.excused = 0;
    }

    pub fn get(&self) -> Duration {
        self.present.max(self.earlier)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn one_outage_counts_for_little_however_many_steps_it_held_up() {
        let mut delay = OwnDelay::default();
        (0..20).for_each(|_| delay.note(Time(1), Time(1) + HOUR));
        assert_eq!(delay.get(), LONGEST_ROUND);
    }

    #[test]
    fn catching_up_counts_once_in_each_epoch() {
        let mut delay = OwnDelay { excused: CATCH_UPS_IN_AN_OUTAGE, ..OwnDelay::default() };
        let after_each =
            [(0, Some(1)), (1, Some(1)), (2, Some(2)), (3, None), (4, None)].map(|(at, epoch)| {
                delay.note_behind(epoch.map(Epoch), Time(0) + at * HOUR);
                delay.get()
            });
        assert_eq!(after_each, [0, 0, 1, 2, 2].map(|rounds| rounds * LONGEST_ROUND));
    }

    #[test]
    fn the_catch_ups_of_one_outage_count_for_nothing_and_later_ones_do() {
        let mut delay = OwnDelay::default();
        let after_each = [0, 1, 2, 3, 4, 5].map(|at| {
            delay.note_behind(Some(Epoch(at.into())), Time(0) + at * HOUR);
            delay.get()
        });
        assert_eq!(after_each, [0, 0, 0, 0, 1, 2].map(|rounds| rounds * LONGEST_ROUND));
    }

    #[test]
    fn slow_steps_in_a_row_raise_it_without_limit_and_two_good_views_undo_that() {
        let mut delay = OwnDelay::default();
        (0..20).for_each(|step| delay.note(Time(0) + step * HOUR, Time(0) + (step + 1) * HOUR));
        let after_each_view = [(); 2].map(|()| {
            delay.on_stepped_down();
            delay.get()
        });
        assert_eq!(after_each_view, [HOUR, Duration::ZERO]);
    }
}
