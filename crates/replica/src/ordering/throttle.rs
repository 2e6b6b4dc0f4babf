//! Backpressure for a member that asks for more stake and has fallen far behind.
//!
//! Its join or rise, and every leave, wait until it answers a roll call, which it does only near the head. Byzantine
//! leaders can order more than it is served, and withhold it all. So it says that it [lags](Lagging), and the validators
//! *throttle* the log to less than any member is served.
//!
//! It may be Byzantine, and tell only some. So each validator that it tells asks all the others for the throttle. A leader
//! heeds a blocking set, of which one is honest. A voter enforces it once a quorum has asked, and so once every honest
//! leader has heard a blocking set. The model is `spec/handover/src/throttle.rs`.
//!
//! Nobody can tell whether it really lags. So validators ask for a tenth of the time at most, and besides that only in the
//! last tenth of the epoch and during its roll call, which nobody can use up beforehand. The first tenth is only to keep
//! a node from *slipping* away from the head. One that is new, or has had an outage, would hold up every client for its whole catch-up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_ledger::Snapshot;
use epochal_protocol::{Epoch, PublicKey, Time};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Message, limits};

/// How often either message is repeated, and how long it counts.
const PERIOD: Duration = Duration::from_millis(500);
const VALID: Duration = Duration::from_millis(1500);
/// A leader heeds a request for longer than a voter enforces it.
const HEEDED: Duration = Duration::from_secs(3);
/// A voter enforces it only in views that began this long after it was asked for, beside a round trip.
const NOTICE: Duration = Duration::from_millis(250);
/// One part in so many, of all time and of the end of an epoch, may be throttled.
const SHARE: u32 = 10;
/// How much of the first can be saved up. A roll call waits no longer than this either.
const BURST: Duration = Duration::from_secs(60);
/// A member lags from a fifth of the entries, or a quarter of the bytes, at which it would no longer answer a summons.
const FAR_ENTRIES: u64 = limits::SHORT_REPLAY / 5;
const FAR_BYTES: u64 = 32 << 20;

/// A validator's side.
#[derive(Debug, Default)]
pub(crate) struct Throttle {
    /// The nodes that would answer for a join or a rise, until when one of them is taken to lag, and which said so last.
    gaining: BTreeSet<PublicKey>,
    lags_until: Time,
    laggard: Option<PublicKey>,
    /// Until when one of them is taken to be slipping.
    slips_until: Time,
    /// When the time that is kept for the next roll call begins, and how long that roll call may wait.
    reserved_from: Time,
    patience: Duration,
    next_request: Time,
    /// When each validator last asked for the throttle, and since when a quorum has without a break.
    asked: BTreeMap<PublicKey, Time>,
    agreed_since: Option<Time>,
    /// The end of the time for which any validator has asked, and when all of that will have been earned.
    charged_until: Time,
    earned_at: Time,
}

impl Throttle {
    /// Members, or what they have said, have changed on the committed ledger.
    pub fn on_governance(&mut self, ledger: &Snapshot) {
        let (scheduled_at, length) = ledger.schedule();
        let is_open = ledger.roll_call().is_some_and(|roll_call| !roll_call.rekeys_only);
        let reserve = length / SHARE;
        self.gaining = ledger.gaining_nodes();
        self.reserved_from =
            Time(if is_open { 0 } else { scheduled_at.0.saturating_sub(reserve.as_micros() as u64) });
        self.patience = if is_open { reserve.min(BURST) } else { Duration::ZERO };
    }

    /// A peer says that it lags.
    pub fn on_lagging(&mut self, cx: &Context, from: &PublicKey, is_slipping: bool) {
        if self.gaining.contains(from) {
            (self.lags_until, self.laggard) = (cx.now + VALID, Some(*from));
            if is_slipping {
                self.slips_until = self.lags_until;
            }
        }
    }

    /// A peer, or this node, asks for the throttle. One honest validator is enough to have leaders heed it, with the
    /// Byzantine ones' help. So all are charged for what any asks, or each in turn could be made to spend its own time.
    pub fn on_request(&mut self, cx: &Context, from: PublicKey) {
        if cx.committee.seat_of(&from).is_none() {
            return;
        }
        self.asked.insert(from, cx.now);
        let added = (cx.now + HEEDED) - self.charged_until.max(cx.now);
        self.charged_until = cx.now + HEEDED;
        self.earned_at = (self.earned_at.max(cx.now) + SHARE * added).min(cx.now + SHARE * (BURST + HEEDED));
    }

    /// Asks for the throttle while a member lags and there is time left, and notes whether a quorum does.
    pub fn poll(&mut self, cx: &Context, peers: &Peers, out: &mut Outbox) {
        let has_time = cx.now >= self.reserved_from
            || (cx.now < self.slips_until && self.earned_at <= cx.now + SHARE * BURST);
        if cx.now < self.lags_until
            && has_time
            && cx.committee.seat_of(&cx.me).is_some()
            && out.poll_every(PERIOD, &mut self.next_request)
        {
            out.send_all(peers.connected_seats(cx), Message::Throttle);
            self.on_request(cx, cx.me);
        }
        self.asked.retain(|_, at| cx.now - *at < HEEDED);
        let is_agreed = self.stake_asking(cx, VALID) >= cx.committee.quorum();
        if is_agreed && self.agreed_since.is_none() {
            let member = self.laggard.and_then(|node| peers.member_of(&node));
            tracing::warn!(?member, "the log is throttled for a member that asks for more stake, and lags");
        }
        self.agreed_since = is_agreed.then(|| self.agreed_since.unwrap_or(cx.now));
    }

    /// Whether a term of ours that began now would be throttled.
    pub fn binds_leader(&self, cx: &Context) -> bool {
        self.stake_asking(cx, HEEDED) >= cx.committee.blocking()
    }

    /// Whether we hold the leader to it, in a view that we `entered` then.
    pub fn binds_view(&self, cx: &Context, entered: Time) -> bool {
        self.agreed_since.is_some_and(|since| entered >= since + NOTICE + cx.round_trip)
    }

    /// Until when we keep open a roll call that we saw open at that time, for the sake of a member that lags.
    pub fn holds_roll_call_until(&self, opened_at: Time) -> Time {
        self.lags_until.min(opened_at + self.patience)
    }

    fn stake_asking(&self, cx: &Context, within: Duration) -> u128 {
        let asking = self.asked.iter().filter(|&(_, &at)| cx.now - at < within);
        cx.committee.weigh(asking.filter_map(|(key, _)| cx.committee.seat_of(key)))
    }
}

/// The side of a node that is behind. It may not know what its member has asked for, so the validators judge that.
#[derive(Debug, Default)]
pub(crate) struct Lagging {
    /// It has followed the head since it started, or has seen an epoch end in which it was summoned. Until then it may
    /// just be new, and nobody is slowed for it.
    is_entitled: bool,
    summoned_in: Option<Epoch>,
    is_lagging: bool,
    /// It has been near the head, and has not been lost since.
    has_kept_up: bool,
    next: Time,
}

/// Where a node stands.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Standing {
    pub is_awake: bool,
    pub is_live: bool,
    pub is_summoned: bool,
    pub is_far: bool,
    pub is_lost: bool,
}

/// How far a node is behind.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) enum Distance {
    Near,
    Far,
    /// Too far to answer a summons.
    Lost,
}

impl Distance {
    /// That of so many entries, of this mean size.
    pub fn of(entries: u64, mean_bytes: u64) -> Self {
        let exceeds =
            |times| entries > times * FAR_ENTRIES || entries.saturating_mul(mean_bytes) > times * FAR_BYTES;
        match (exceeds(1), exceeds(limits::SHORT_REPLAY / FAR_ENTRIES)) {
            (false, _) => Self::Near,
            (true, false) => Self::Far,
            (true, true) => Self::Lost,
        }
    }
}

impl Lagging {
    /// Tells the validators, from when the node is far behind until it is near and executes blocks again.
    pub fn poll(&mut self, cx: &Context, standing: Standing, peers: &Peers, out: &mut Outbox) {
        self.is_entitled |= standing.is_awake || self.summoned_in.is_some_and(|epoch| epoch < cx.epoch());
        if standing.is_summoned {
            self.summoned_in = Some(cx.epoch());
        }
        self.is_lagging = self.is_entitled && (standing.is_far || (self.is_lagging && !standing.is_live));
        let is_near = standing.is_awake && standing.is_live && !standing.is_far;
        self.has_kept_up = is_near || (self.has_kept_up && !standing.is_lost);
        if self.is_lagging && out.poll_every(PERIOD, &mut self.next) {
            out.send_all(peers.connected_seats(cx), Message::Lagging { is_slipping: self.has_kept_up });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, millis, node};

    const NEWCOMER: u16 = 9;
    const STEP: Duration = Duration::from_millis(100);

    /// A validator of four, in an epoch that is far from its end.
    fn validator() -> (Fixture, Throttle) {
        let mut fixture = Fixture::new();
        fixture.connect_all();
        let gaining = BTreeSet::from([node(NEWCOMER)]);
        (fixture, Throttle { gaining, reserved_from: Time::NEVER, ..Throttle::default() })
    }

    /// For how many of so many seconds our requests would be heeded, if the newcomer tells us once in so many steps.
    fn throttled_seconds(fixture: &mut Fixture, throttle: &mut Throttle, seconds: u32, steps: u32) -> u32 {
        let (mut throttled, mut heeded_until) = (0, Time(0));
        for step in 0..10 * seconds {
            fixture.advance(STEP);
            if step % steps == 0 {
                throttle.on_lagging(&fixture.cx, &node(NEWCOMER), true);
            }
            throttle.poll(&fixture.cx, &fixture.peers, &mut fixture.out);
            if !fixture.sent().is_empty() {
                heeded_until = fixture.cx.now + HEEDED;
            }
            throttled += u32::from(fixture.cx.now < heeded_until);
        }
        throttled / 10
    }

    #[test]
    fn a_member_that_always_says_that_it_lags_has_a_minute_and_a_tenth_of_the_time() {
        for steps in [1, 40, 100] {
            let (mut fixture, mut throttle) = validator();
            let seconds = throttled_seconds(&mut fixture, &mut throttle, 3000, steps);
            assert!((300..=365).contains(&seconds), "{seconds} s");
        }
    }

    #[test]
    fn what_another_validator_has_asked_for_is_spent_but_never_the_end_of_the_epoch() {
        let (mut fixture, mut throttle) = validator();
        for _ in 0..1000 {
            fixture.advance(millis(1000));
            throttle.on_request(&fixture.cx, node(1));
        }
        assert_eq!(throttled_seconds(&mut fixture, &mut throttle, 20, 1), 0);
        throttle.reserved_from = fixture.cx.now;
        assert_eq!(throttled_seconds(&mut fixture, &mut throttle, 1000, 1), 1000);
    }

    #[test]
    fn the_last_tenth_of_an_epoch_is_reserved_and_so_is_an_open_roll_call() {
        let (mut fixture, mut throttle) = validator();
        let (scheduled_at, length) = fixture.ledger.committed().schedule();
        throttle.on_governance(fixture.ledger.committed());
        assert_eq!((scheduled_at - throttle.reserved_from, throttle.patience), (length / 10, Duration::ZERO));
        fixture.open_roll_call();
        throttle.on_governance(fixture.ledger.committed());
        assert_eq!((throttle.reserved_from, throttle.patience), (Time(0), BURST.min(length / 10)));
    }

    #[test]
    fn a_voter_enforces_it_only_in_views_that_began_well_after_a_quorum_asked_and_stops_before_leaders_do() {
        let (mut fixture, mut throttle) = validator();
        let asked_at = fixture.cx.now;
        (1..4).for_each(|seat| throttle.on_request(&fixture.cx, node(seat)));
        let mut binds_after = |delay, entered| {
            fixture.advance(delay);
            throttle.poll(&fixture.cx, &fixture.peers, &mut fixture.out);
            (throttle.binds_leader(&fixture.cx), throttle.binds_view(&fixture.cx, entered))
        };
        assert_eq!(binds_after(Duration::ZERO, asked_at), (true, false));
        assert_eq!(binds_after(NOTICE, asked_at), (true, false));
        assert_eq!(binds_after(Duration::ZERO, asked_at + NOTICE), (true, true));
        assert_eq!(binds_after(VALID, asked_at + NOTICE), (true, false));
        assert_eq!(binds_after(HEEDED, asked_at + NOTICE), (false, false));
    }

    #[test]
    fn a_new_node_says_nothing_until_it_has_missed_a_roll_call_and_then_goes_on_until_it_is_live() {
        let (mut fixture, mut lagging) = (validator().0, Lagging::default());
        let mut tells = |fixture: &mut Fixture, standing| {
            fixture.advance(PERIOD);
            lagging.poll(&fixture.cx, standing, &fixture.peers, &mut fixture.out);
            !fixture.sent().is_empty()
        };
        let near =
            Standing { is_awake: false, is_live: false, is_summoned: false, is_far: false, is_lost: false };
        let far = Standing { is_far: true, ..near };
        assert!(!tells(&mut fixture, Standing { is_summoned: true, ..far }) && !tells(&mut fixture, far));
        fixture.enter_next_epoch();
        assert!(tells(&mut fixture, far) && tells(&mut fixture, near));
        assert!(!tells(&mut fixture, Standing { is_live: true, ..near }) && !tells(&mut fixture, near));
    }

    #[test]
    fn a_few_large_batches_are_as_far_as_many_transfers() {
        let of =
            |behind: [(u64, u64); 2]| behind.map(|(entries, mean_bytes)| Distance::of(entries, mean_bytes));
        assert_eq!(of([(1000, 250), (100_000, 0)]), [Distance::Near; 2]);
        assert_eq!(of([(1000, 48 << 10), (200_000, 0)]), [Distance::Far; 2]);
        assert_eq!(of([(4000, 48 << 10), (500_001, 0)]), [Distance::Lost; 2]);
    }

    #[test]
    fn a_node_is_slipping_only_from_when_it_was_near_until_it_is_lost() {
        let (mut fixture, mut lagging) = (validator().0, Lagging::default());
        let near =
            Standing { is_awake: true, is_live: true, is_summoned: false, is_far: false, is_lost: false };
        let far = Standing { is_far: true, ..near };
        let slips = [far, near, far, Standing { is_lost: true, ..far }, far].map(|standing| {
            fixture.advance(PERIOD);
            lagging.poll(&fixture.cx, standing, &fixture.peers, &mut fixture.out);
            fixture.sent().iter().any(|(_, sent)| matches!(sent, Message::Lagging { is_slipping: true }))
        });
        assert_eq!(slips, [false, false, true, false, false]);
    }

    #[test]
    fn one_that_is_not_slipping_has_only_the_reserved_time() {
        let (mut fixture, mut throttle) = validator();
        throttle.reserved_from = fixture.cx.now + 2 * PERIOD;
        let asks = [(); 2].map(|()| {
            fixture.advance(PERIOD);
            throttle.on_lagging(&fixture.cx, &node(NEWCOMER), false);
            throttle.poll(&fixture.cx, &fixture.peers, &mut fixture.out);
            !fixture.sent().is_empty()
        });
        assert_eq!(asks, [false, true]);
    }
}
