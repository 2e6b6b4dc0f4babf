//! How long it is since an honest leader may last have handed over in good order. Timeouts grow with that, without limit.
//!
//! Byzantine validators can hide a slow quorum, by answering quickly and not voting. Failed views are then all that shows it.
//! But a lost quorum fails views too, and long timeouts would only slow its return. So this growth is very slow, and ends
//! with the first good view.
//!
//! Byzantine leaders can have good views while all honest ones fail. So each leader stops the clock only once, until a
//! blocking set has done so.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_protocol::{Committee, SeatIndex};

/// After an hour the allowance is 3.5 s, which is about where the pacemaker's back-off ends.
const SLOWNESS: u32 = 1024;

/// The time of the views since the clock was last reset.
#[derive(Debug, Default)]
pub(crate) struct FailureClock {
    elapsed: Duration,
    have_reset: BTreeSet<SeatIndex>,
}

impl FailureClock {
    pub fn on_view_ended(&mut self, lasted: Duration) {
        self.elapsed = self.elapsed.saturating_add(lasted);
    }

    /// The `last` block of this leader has been certified.
    pub fn on_handed_over(&mut self, committee: &Committee, leader: SeatIndex) {
        if self.have_reset.insert(leader) {
            self.elapsed = Duration::ZERO;
        }
        if committee.weigh(self.have_reset.iter().copied()) >= committee.blocking() {
            self.have_reset.clear();
        }
    }

    /// How long to wait for a QC, on these grounds alone.
    pub fn allowance(&self) -> Duration {
        self.elapsed / SLOWNESS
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
            clock.on_handed_over(&committee, SeatIndex(leader));
            clock.allowance().as_secs()
        });
        assert_eq!(after_each, [0, 1, 2, 0, 0]);
    }
}
