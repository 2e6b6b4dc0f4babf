//! A roll call waits a little for a member that asks for more stake and is still catching up.
//!
//! Its join or rise, and every leave, wait until it answers a roll call, which it does only near the head. So it says that it
//! [lags](Lagging), and each validator [keeps its grace open](Laggards) meanwhile. Nobody can tell whether it really lags,
//! so the wait is bounded, and only the close waits. Ordering never does.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_ledger::Snapshot;
use epochal_protocol::{Epoch, PublicKey, Time};

use crate::context::{Context, RESEND_PERIOD};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Message, limits};

/// The message counts until its repeat is this late.
const SLACK: Duration = RESEND_PERIOD.saturating_mul(2);
/// A roll call waits no longer than this, nor than one part in so many of an epoch.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
const WAITS_IN_AN_EPOCH: u32 = 10;
/// A member lags from a fifth of the entries, or a quarter of the bytes, at which it would no longer answer a summons.
const FAR_ENTRIES: u64 = limits::SHORT_REPLAY / 5;
const FAR_BYTES: u64 = 32 << 20;

/// How often the message is repeated. Two thousand copies a second would keep a slow node of a vast committee behind.
fn period(cx: &Context) -> Duration {
    if cx.is_vast() { cx.repeat_period(RESEND_PERIOD) } else { RESEND_PERIOD }
}

/// A validator's side.
#[derive(Debug, Default)]
pub(crate) struct Laggards {
    /// The nodes that would answer for a join or a rise, and until when one of them is taken to lag.
    gaining: BTreeSet<PublicKey>,
    lags_until: Time,
    /// How long the open roll call may wait.
    patience: Duration,
    may_seat: bool,
}

impl Laggards {
    /// Members, or what they have said, have changed on the committed ledger.
    pub fn on_governance(&mut self, ledger: &Snapshot) {
        self.may_seat = ledger.roll_call().is_some_and(|roll_call| !roll_call.rekeys_only);
        self.patience = LONGEST_WAIT.min(ledger.epoch_length() / WAITS_IN_AN_EPOCH);
        self.gaining = ledger.gaining_nodes();
    }

    /// A peer says that it lags.
    pub fn on_lagging(&mut self, cx: &Context, from: &PublicKey) {
        if self.gaining.contains(from) {
            self.lags_until = cx.now + period(cx) + SLACK;
        }
    }

    /// Until when we keep open a roll call that we saw open at that time.
    ///
    /// A rekeying is urgent, unless it is the one that replaces a migrated network's keys, as it is if ours `is_whole`. That one opens as
    /// soon as a quorum has started, and a bank that misses it can ask for no other for an hour. So it waits for every seat.
    pub fn awaited_until(&self, opened_at: Time, is_whole: bool) -> Time {
        match (self.may_seat, is_whole) {
            (true, _) => self.lags_until.min(opened_at + self.patience),
            (false, true) => opened_at + self.patience,
            (false, false) => opened_at,
        }
    }
}

/// The side of a node that is behind. It may not know what its member has asked for, so the validators judge that.
#[derive(Debug, Default)]
pub(crate) struct Lagging {
    /// It has followed the head since it started, or has seen an epoch end in which it was summoned. Until then it may
    /// just be new, and no close waits for it.
    is_entitled: bool,
    summoned_in: Option<Epoch>,
    is_lagging: bool,
    next: Time,
}

/// Where a node stands.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Standing {
    pub is_awake: bool,
    pub is_live: bool,
    pub is_summoned: bool,
    pub is_far: bool,
}

impl Lagging {
    /// Whether a node is far behind if it lacks so many entries, of this mean size.
    pub fn is_far(entries: u64, mean_bytes: u64) -> bool {
        entries > FAR_ENTRIES || entries.saturating_mul(mean_bytes) > FAR_BYTES
    }

    /// Tells the validators, from when the node is far behind until it is near and executes blocks again.
    pub fn poll(&mut self, cx: &Context, standing: Standing, peers: &Peers, out: &mut Outbox) {
        self.is_entitled |= standing.is_awake || self.summoned_in.is_some_and(|epoch| epoch < cx.epoch());
        if standing.is_summoned {
            self.summoned_in = Some(cx.epoch());
        }
        self.is_lagging = self.is_entitled && (standing.is_far || (self.is_lagging && !standing.is_live));
        if self.is_lagging && out.poll_every(period(cx), &mut self.next) {
            out.send_all(peers.connected_seats(cx), Message::Lagging);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Fixture;

    #[test]
    fn only_an_open_roll_call_waits_and_for_a_minute_or_a_tenth_of_an_epoch_at_most() {
        let (mut fixture, mut laggards) = (Fixture::new(), Laggards::default());
        let (opened_at, length) = (fixture.cx.now, fixture.ledger.committed().epoch_length());
        laggards.lags_until = Time::NEVER;
        laggards.on_governance(fixture.ledger.committed());
        assert_eq!(laggards.awaited_until(opened_at, false), opened_at);
        fixture.open_roll_call();
        laggards.on_governance(fixture.ledger.committed());
        assert_eq!(laggards.awaited_until(opened_at, false) - opened_at, LONGEST_WAIT.min(length / 10));
    }

    #[test]
    fn a_new_node_says_nothing_until_it_has_missed_a_roll_call_and_then_goes_on_until_it_is_live() {
        let (mut fixture, mut lagging) = (Fixture::new(), Lagging::default());
        fixture.connect_all();
        let mut tells = |fixture: &mut Fixture, standing| {
            fixture.advance(RESEND_PERIOD);
            lagging.poll(&fixture.cx, standing, &fixture.peers, &mut fixture.out);
            !fixture.sent().is_empty()
        };
        let near = Standing { is_awake: false, is_live: false, is_summoned: false, is_far: false };
        let far = Standing { is_far: true, ..near };
        assert!(!tells(&mut fixture, Standing { is_summoned: true, ..far }) && !tells(&mut fixture, far));
        fixture.enter_next_epoch();
        assert!(tells(&mut fixture, far) && tells(&mut fixture, near));
        assert!(!tells(&mut fixture, Standing { is_live: true, ..near }) && !tells(&mut fixture, near));
    }

    #[test]
    fn a_vast_committee_is_told_less_often_and_waits_from_one_message_to_the_next() {
        let (mut f, mut lagging) = (Fixture::with_stakes(&[1; 250]), Lagging::default());
        f.cx.tuning.vast_seats = 32;
        f.connect_all();
        let mut laggards = Laggards { gaining: [f.cx.me].into(), ..Laggards::default() };
        let far = Standing { is_awake: true, is_live: false, is_summoned: false, is_far: true };
        let mut told = 0;
        for _ in 0..12 {
            lagging.poll(&f.cx, far, &f.peers, &mut f.out);
            for _ in f.sent() {
                told += 1;
                laggards.on_lagging(&f.cx, &f.cx.me);
            }
            f.advance(RESEND_PERIOD);
            assert!(laggards.lags_until > f.cx.now);
        }
        assert_eq!(told, 3);
    }

    #[test]
    fn a_few_large_batches_are_as_far_as_many_transfers() {
        assert!(!Lagging::is_far(1000, 250) && !Lagging::is_far(100_000, 0));
        assert!(Lagging::is_far(1000, 48 << 10) && Lagging::is_far(100_001, 0));
    }
}
