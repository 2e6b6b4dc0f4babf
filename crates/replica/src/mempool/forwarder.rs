//! Decides to which leader requests go, and when.

use std::time::Duration;

use epochal_protocol::{Checkpoint, Epoch, PublicKey, Time, View};

use crate::context::Context;

/// Dead leaders that are looked past in choosing where to forward.
const LEADERS_SKIPPED: u64 = 8;
/// The least time between two returns to a leader that had been passed over.
const RETURN_PERIOD: Duration = Duration::from_millis(500);

/// A view, and the node that leads it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Leader {
    pub epoch: Epoch,
    pub view: View,
    pub key: PublicKey,
}

impl Leader {
    /// Who will make the next block that could take a request: the first leader from view `first` on that is not
    /// suspected. Once the close is committed it is one of the next epoch, so that requests travel and are checked
    /// while the checkpoint is being signed.
    pub fn next(
        cx: &Context,
        first: View,
        closed: Option<&Checkpoint>,
        is_up: impl Fn(&Self) -> bool,
    ) -> Self {
        let of_next_epoch =
            |view| Some(Self { epoch: cx.epoch().next(), view, key: closed?.next_leader(view)?.node_key });
        let of_this_epoch = |view| Self { epoch: cx.epoch(), view, key: cx.leader(view) };
        let views = |first: u64| (first..first.saturating_add(LEADERS_SKIPPED)).map(View);
        let next_epoch = views(1).filter_map(of_next_epoch);
        next_epoch
            .chain(views(first.0).map(of_this_epoch))
            .find(is_up)
            .unwrap_or_else(|| of_this_epoch(first))
    }
}

/// Remembers who has what was forwarded.
#[derive(Debug, Default)]
pub(crate) struct Forwarder {
    leader: Option<Leader>,
    next_forward: Time,
    next_return: Time,
}

impl Forwarder {
    /// The leader to [follow](Self::follow), which is the `best` unless that would be a second return in a short time.
    ///
    /// Each change has the whole window sent again, and a Byzantine leader decides whether it is suspected. It could
    /// otherwise fill our link to the next leader, ahead of our votes, with one small message for each window.
    pub fn steady(&mut self, best: Leader, now: Time) -> Leader {
        match self.leader {
            Some(followed) if (best.epoch, best.view) < (followed.epoch, followed.view) => {
                if now < self.next_return {
                    return followed;
                }
                self.next_return = now + RETURN_PERIOD;
                best
            }
            _ => best,
        }
    }

    /// Returns whether this is another leader than the one who has what was forwarded.
    pub fn follow(&mut self, leader: Leader) -> bool {
        self.leader.replace(leader) != Some(leader)
    }

    /// Until then, only a vote or a new leader makes us forward.
    pub fn next_forward(&self) -> Time {
        self.next_forward
    }

    /// In a large committee, requests wait to share a packet with the next vote.
    pub fn on_forwarded(&mut self, cx: &Context, pace: Duration) {
        if cx.is_large() {
            self.next_forward = cx.now + 3 * pace / 2;
        }
    }

    /// Votes that are summed do not go to the leader, which could not take a message from every seat for each of them.
    pub fn on_vote_sent(&mut self, is_summed: bool) {
        if !is_summed {
            self.next_forward = Time(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, millis, next_checkpoint};
    use crate::tuning::FEW_SEATS;

    #[test]
    fn suspected_leaders_are_passed_over_unless_all_are() {
        let Fixture { cx, .. } = Fixture::new();
        assert_eq!(Leader::next(&cx, View(5), None, |leader| leader.view > View(6)).view, View(7));
        assert_eq!(Leader::next(&cx, View(5), None, |_| false).view, View(5));
    }

    #[test]
    fn once_the_close_is_committed_requests_go_to_the_next_epochs_first_leader() {
        let Fixture { cx, .. } = Fixture::new();
        let closed = next_checkpoint(&cx.checkpoint.checkpoint, 0).checkpoint;
        let leader = Leader::next(&cx, View(5), Some(&closed), |_| true);
        assert_eq!((leader.epoch, leader.view), (cx.epoch().next(), View(1)));
    }

    #[test]
    fn a_leader_is_new_in_each_view_even_if_it_is_the_same_node() {
        let leader = Leader::next(&Fixture::new().cx, View(1), None, |_| true);
        let mut forwarder = Forwarder::default();
        let is_new = [1, 1, 2].map(|view| forwarder.follow(Leader { view: View(view), ..leader }));
        assert_eq!(is_new, [true, false, true]);
    }

    #[test]
    fn a_leader_that_was_passed_over_is_returned_to_once_in_a_period() {
        let (Fixture { cx, .. }, mut forwarder) = (Fixture::new(), Forwarder::default());
        let mut follow = |view, now| {
            let leader = forwarder.steady(Leader::next(&cx, View(view), None, |_| true), now);
            forwarder.follow(leader);
            leader.view.0
        };
        assert_eq!([1, 2, 1, 2, 1, 3].map(|view| follow(view, cx.now)), [1, 2, 1, 2, 2, 3]);
        assert_eq!(follow(1, cx.now + RETURN_PERIOD), 1);
    }

    #[test]
    fn requests_wait_for_the_next_vote_only_in_a_large_committee() {
        for (seats, waits) in [(FEW_SEATS, false), (FEW_SEATS + 1, true)] {
            let (Fixture { cx, .. }, mut forwarder) =
                (Fixture::with_stakes(&vec![1; seats]), Forwarder::default());
            forwarder.on_forwarded(&cx, millis(10));
            assert_eq!(forwarder.next_forward() > cx.now, waits);
            forwarder.on_vote_sent(false);
            assert!(forwarder.next_forward() <= cx.now);
        }
    }
}
