//! Whether the present view's leader may stay. See journal 2700.
//!
//! A leader stays for the *full term* that the governors have set, unless somebody objects. An objection needs no proof and no
//! signature, so it gives the leader no less than the *short term* that it would have had under rotation:
//!
//! | Who has objected | The leader steps down | A voter gives up on it |
//! |---|---|---|
//! | Anyone | when it has led for [`TENURE`] | a grace later |
//! | A blocking set | when its short term is over | the same, but it objects too |
//! | A quorum | the same | when the short term's turn is over |
//!
//! A voter must never know of more than an honest leader will hear, or liars could have that leader timed out. So whoever hears an
//! objection passes it on to the leader, and a voter hurries only for a quorum, in which a blocking set is honest and has told the leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::{PublicKey, SeatIndex, Time, View};

use crate::context::{Context, RESEND_PERIOD};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Grievance, Message};

/// What a leader is sure of against fewer than a blocking set. A liar that objects to everyone then brings a bad leader less often,
/// and a censor of a few banks holds them this long.
pub(super) const TENURE: Duration = Duration::from_secs(2);
/// Every seat is a source of false alarms, so each is more patient in a larger committee.
const PATIENCE_PER_SEAT: Duration = Duration::from_millis(60);
const MOST_PATIENCE: Duration = Duration::from_secs(1);
/// The seats of a vast committee object in turn, this far apart, and only until they have heard another.
const TURN_PER_SEAT: Duration = Duration::from_millis(1);

/// How long a node bears a fault before it [objects alone](super::complaints), at the least.
pub(super) fn patience(cx: &Context) -> Duration {
    MOST_PATIENCE.min(PATIENCE_PER_SEAT * cx.seats() as u32)
}

/// When the present view was last renewed.
#[derive(Debug, Default)]
pub(super) struct Renewal {
    /// The view of the last commit, and the span of its block.
    pub committed: (View, u64),
    pub at: Time,
}

/// The objections of one view.
#[derive(Debug)]
pub(crate) struct Stay {
    view: View,
    began: Time,
    /// When the view's first block was seen.
    first_block: Option<Time>,
    /// When the first objection came, when a blocking set had objected, and when a quorum had.
    first: Option<Time>,
    blocking: Option<Time>,
    quorum: Option<Time>,
    objectors: BTreeSet<SeatIndex>,
    stake: u128,
    /// Who has objected to the next view already. Nodes enter it at different times.
    early: BTreeMap<PublicKey, Grievance>,
    own: Option<Grievance>,
    own_turn: Option<Time>,
    next_send: Time,
}

impl Stay {
    pub fn new(view: View, now: Time) -> Self {
        Self {
            view,
            began: now,
            first_block: None,
            first: None,
            blocking: None,
            quorum: None,
            objectors: BTreeSet::new(),
            stake: 0,
            early: BTreeMap::new(),
            own: None,
            own_turn: None,
            next_send: now,
        }
    }

    pub fn enter(&mut self, cx: &Context, view: View) {
        let left = std::mem::replace(self, Self::new(view, cx.now));
        for (from, grievance) in left.early {
            self.on_objection(cx, from, left.view.next(), grievance);
        }
    }

    /// A block of this view has been seen.
    pub fn on_block(&mut self, now: Time) {
        self.first_block.get_or_insert(now);
    }

    /// Takes the objection of a node of some member. Returns whether it is news.
    pub fn on_objection(&mut self, cx: &Context, from: PublicKey, view: View, grievance: Grievance) -> bool {
        let is_hearsay = grievance == Grievance::Hearsay;
        if cx.full_term.is_zero() || (is_hearsay && !cx.leads(view)) {
            return false;
        }
        if view != self.view {
            return view == self.view.next() && self.early.insert(from, grievance).is_none() && !is_hearsay;
        }
        let is_first = self.first.is_none();
        self.first.get_or_insert(cx.now);
        let Some(seat) =
            cx.committee.seat_of(&from).filter(|&seat| !is_hearsay && self.objectors.insert(seat))
        else {
            return is_first;
        };
        self.stake += cx.committee.weigh([seat]);
        if self.stake >= cx.committee.blocking() {
            self.blocking.get_or_insert(cx.now);
        }
        if self.stake >= cx.committee.quorum() {
            self.quorum.get_or_insert(cx.now);
        }
        true
    }

    /// This node leads, and knows that it should not stay. Nobody else need hear of that.
    pub fn cut_short(&mut self, now: Time) {
        self.first.get_or_insert(now);
        self.blocking.get_or_insert(now);
    }

    /// Objects if this node has a `grievance`, and repeats what it has said or heard. Returns a grievance when it is first sent.
    pub fn poll(
        &mut self,
        cx: &Context,
        grievance: Option<Grievance>,
        peers: &Peers,
        out: &mut Outbox,
    ) -> Option<Grievance> {
        if cx.full_term.is_zero() {
            return None;
        }
        let joins = self.stake >= cx.committee.blocking() && cx.committee.seat_of(&cx.me).is_some();
        let grievance = grievance.or(joins.then_some(Grievance::Joined));
        let news = grievance.filter(|&grievance| self.own.is_none() && self.is_own_turn(cx, grievance, out));
        if let Some(grievance) = news {
            (self.own, self.next_send) = (news, cx.now);
            self.on_objection(cx, cx.me, self.view, grievance);
            out.wake();
        }
        let grievance = self.own.or(self.first.map(|_| Grievance::Hearsay))?;
        if out.poll_every(cx.repeat_period(RESEND_PERIOD), &mut self.next_send) {
            let mut to = peers.connected_seats(cx);
            to.retain(|seat| self.own.is_some() || *seat == cx.leader(self.view));
            out.send_all(to, Message::Objection { epoch: cx.epoch(), view: self.view, grievance });
        }
        news
    }

    /// Spares a large committee a message from all to all where one objection does as well.
    fn is_own_turn(&mut self, cx: &Context, grievance: Grievance, out: &mut Outbox) -> bool {
        let needs_any_other_view =
            matches!(grievance, Grievance::TimedOut | Grievance::MissedBlocks | Grievance::Silence);
        if self.first.is_some() && (cx.is_vast() || needs_any_other_view) {
            return false;
        }
        let turn = cx.now + cx.own_turn_in(TURN_PER_SEAT * cx.seats() as u32);
        !cx.is_vast() || out.poll(*self.own_turn.get_or_insert(turn))
    }

    pub fn began(&self) -> Time {
        self.began
    }

    /// Whether leaders stay, and nobody has objected to this one.
    pub fn is_calm(&self, cx: &Context) -> bool {
        !cx.full_term.is_zero() && self.first.is_none()
    }

    /// Whether what is committed adds to [the view's budget](super::view_budget).
    ///
    /// An objection stops that for the sake of a validator that is kept behind. But such a validator first spends its patience, so a
    /// Byzantine leader has that long anyway. An honest one gets the same, or liars' objections would end each busy term early. Voters
    /// count from its first block, since it may have entered the view long after them, and allow a little more.
    pub fn earns(&self, cx: &Context) -> bool {
        let is_early = if cx.leads(self.view) {
            cx.now - self.began < patience(cx)
        } else {
            self.first_block.is_none_or(|seen| cx.now - seen < patience(cx) * 5 / 4)
        };
        self.is_calm(cx) || (cx.has_complaints() && is_early)
    }

    /// When the leader should step down, if its short term is over by then.
    pub fn ends(&self, cx: &Context) -> Time {
        [self.end_of_tenure(), self.blocking].into_iter().flatten().fold(self.began + cx.full_term, Time::min)
    }

    /// When a voter may give up, if the short term's turn is over by then. The leader has a `grace` in which to step down, or a
    /// `brief` one once a quorum wants it gone and it has stopped placing requests, as it last did at `placed_at`. The end of the full term is no such time, since it need not be agreed on: voters
    /// then object.
    pub fn deadline(&self, cx: &Context, grace: Duration, brief: Duration, placed_at: Time) -> Time {
        if cx.full_term.is_zero() {
            return self.began;
        }
        let deadlines = [
            self.end_of_tenure().map(|end| end + grace),
            self.quorum.map(|at| (at.max(placed_at) + brief).min(at + grace)),
        ];
        deadlines.into_iter().flatten().fold(Time::NEVER, Time::min)
    }

    fn end_of_tenure(&self) -> Option<Time> {
        self.first.map(|first| first.max(self.began + TENURE))
    }
}
