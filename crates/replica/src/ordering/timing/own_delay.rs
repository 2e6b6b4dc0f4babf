//! The longest that this node has lately taken for one step that a vote waits for: on its disk, on a worker, in its executor or in
//! catching up. It tells the other validators, who wait no longer for its sake than this calls for.

use std::time::Duration;

use epochal_protocol::{Epoch, Time};

#[derive(Debug, Default)]
pub(super) struct OwnDelay {
    /// Since the last view that ended in good order, and in the period before that.
    present: Duration,
    earlier: Duration,
    /// The epoch that the node is catching up with, and since when.
    behind: Option<(Epoch, Time)>,
}

impl OwnDelay {
    /// A step that `began` then has just ended.
    pub fn note(&mut self, began: Time, now: Time) {
        self.present = self.present.max(now - began);
    }

    /// The node is catching up with this epoch, or with none. A close ends the step, or one that closes keep behind would never end any.
    pub fn note_behind(&mut self, epoch: Option<Epoch>, now: Time) {
        if let Some((_, since)) = self.behind.take_if(|(behind, _)| Some(*behind) != epoch) {
            self.note(since, now);
        }
        self.behind = self.behind.or(epoch.map(|epoch| (epoch, now)));
    }

    /// A leader that may be honest has handed over. While those fail, nothing is forgotten.
    pub fn on_handed_over(&mut self) {
        self.earlier = std::mem::take(&mut self.present);
    }

    pub fn get(&self) -> Duration {
        self.present.max(self.earlier)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::millis;

    #[test]
    fn catching_up_counts_once_in_each_epoch() {
        let mut delay = OwnDelay::default();
        let after_each =
            [(0, Some(1)), (1, Some(1)), (2, Some(2)), (5, None), (9, None)].map(|(at, epoch)| {
                delay.note_behind(epoch.map(Epoch), Time(0) + millis(at));
                delay.get().as_millis()
            });
        assert_eq!(after_each, [0, 0, 2, 3, 3]);
    }

    #[test]
    fn two_good_views_undo_a_slow_step() {
        let mut delay = OwnDelay::default();
        delay.note(Time(0), Time(0) + millis(9000));
        let after_each_view = [(); 2].map(|()| {
            delay.on_handed_over();
            delay.get()
        });
        assert_eq!(after_each_view, [millis(9000), Duration::ZERO]);
    }
}
