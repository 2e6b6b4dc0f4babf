//! Block time while it is ahead of the clocks, which happens when clocks that were all fast are put right.
//!
//! Block time never goes back. If it stood still until the clocks reached it, no epoch would close, and clients' trust
//! would expire. So a leader lets it run at half speed, and a voter allows three quarters. The clocks still gain on it,
//! so Byzantine leaders can shorten no unbonding. The model is `spec/handover/src/block_time.rs`.

use std::time::Duration;

use epochal_protocol::Time;

use crate::context::Context;

/// The least time for a block of a term that `began` on a certified block of time `base`.
///
/// A lead of under an epoch puts off only one close. Block time then stands still, which makes it right soonest.
pub(super) fn least_time(cx: &Context, base: Time, began: Time) -> Time {
    if base - cx.now > cx.epoch_length { base + (cx.now - began) / 2 } else { base }
}

/// The times that a voter allows whatever its clock shows.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Slew {
    /// Of the certified times that it has seen, the one that now allows most, and when it saw that.
    anchor: Option<(Time, Time)>,
}

impl Slew {
    pub fn on_certified(&mut self, time: Time, now: Time) {
        if self.allows_from(time) > now {
            self.anchor = Some((time, now));
        }
    }

    /// From when, by our own clock, a block may bear this time.
    pub fn allows_from(self, time: Time) -> Time {
        let Some((certified, seen_at)) = self.anchor else { return Time(u64::MAX) };
        let step: Duration = time - certified;
        Time(seen_at.0.saturating_add((step.as_micros() * 4 / 3).try_into().unwrap_or(u64::MAX)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaders_that_take_all_that_is_allowed_move_block_time_at_three_quarters_of_the_clock() {
        let (mut slew, mut time) = (Slew::default(), Time(1_000_000));
        slew.on_certified(time, Time(0));
        for now in (0..=4000).step_by(400).map(Time) {
            while slew.allows_from(time.next()) <= now {
                time = time.next();
                slew.on_certified(time, now);
                assert!(time <= Time(1_003_000));
            }
        }
        assert_eq!(time, Time(1_003_000));
    }

    #[test]
    fn the_end_of_time_is_never_allowed() {
        let mut slew = Slew::default();
        slew.on_certified(Time(5), Time(5));
        assert_eq!(slew.allows_from(Time(u64::MAX)), Time(u64::MAX));
    }
}
