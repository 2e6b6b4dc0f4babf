//! Lets a large committee rest while nobody pays. Every block costs each validator a pairing, two signatures and three syncs.
//!
//! A node *rests* for a while after each commit, if the view has carried no request and nothing waits. Meanwhile the leader proposes
//! nothing, and nobody times it out. When the rest ends, the term and the timeouts begin afresh. Each node decides alone, and a
//! node that does not rest only keeps the usual timeouts.
//!
//! A request ends the leader's rest, and its block ends everyone's. The request's node also *wakes* the others, since it cannot
//! time the leader out without them. If no block follows, each tells the leader, or a Byzantine peer could wake all but an honest one.

use std::time::Duration;

use epochal_consensus::{BlockTree, Safety};
use epochal_protocol::{Header, Position, Time, View};

use super::routes;
use super::voter::committed_position;
use crate::Message;
use crate::context::Context;
use crate::limits::fraction;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::trust::HEARING;

/// The time between commits in a lull. After a gap of a [hearing](crate::trust), every node would ping every other.
pub(crate) const REST: Duration = fraction(HEARING, 2, 3);
/// No rest follows a commit this late in a view, unless its leader stays. So leaders still take turns, and none holds the ledger's time back for long.
const LONGEST_LULL: Duration = Duration::from_secs(7);
/// Under a leader that stays, a node may rest again once nothing has stirred it for this long. The leader waits for twice as long,
/// since a node that is awake would time out a leader that rests.
const STIRRED: Duration = Duration::from_millis(500);
/// An honest leader answers a request with a block within this long.
const PATIENCE: Duration = Duration::from_millis(50);

/// Whether this node rests, in one epoch.
#[derive(Debug, Default)]
pub(crate) struct Lull {
    view_began: Time,
    committed_at: Time,
    payload_seen: Time,
    state: State,
    rested_at: Position,
    /// A peer has woken this node since the last step, which may bring the view that it meant.
    is_woken: bool,
    /// Whether the leader stays, and when this node last came to be awake.
    is_staying: bool,
    stirred_at: Time,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum State {
    /// It would rest if there had just been a commit.
    #[default]
    Idle,
    Resting,
    /// Something of its own waits. It wakes the others at this time.
    Waiting(Time),
    /// A peer has woken it, and no block has come since. It tells the leader at this time, unless it has.
    Woken(Option<Time>),
    /// Nobody rests again in this view, or for a while if the leader stays.
    Awake,
}

impl Lull {
    pub fn new(now: Time) -> Self {
        Self { view_began: now, payload_seen: now, ..Self::default() }
    }

    pub fn is_resting(&self) -> bool {
        self.state == State::Resting
    }

    /// Whether a peer has said that work waits, and the leader has proposed nothing since.
    pub fn awaits_block(&self) -> bool {
        matches!(self.state, State::Woken(_))
    }

    /// How far the log was committed when this node last rested. No earlier view has committed more.
    pub fn rested_at(&self) -> Position {
        self.rested_at
    }

    pub fn on_view(&mut self, now: Time) {
        (self.view_began, self.state) = (now, State::Idle);
    }

    pub fn on_commit(&mut self, now: Time) {
        self.committed_at = now;
    }

    /// Takes a header that the present view's leader has signed.
    pub fn on_header(&mut self, header: &Header, now: Time) {
        if header.payload_len > 0 {
            (self.state, self.payload_seen, self.stirred_at) = (State::Awake, now, now);
        } else if self.state == State::Woken(None) {
            (self.state, self.stirred_at) = (State::Awake, now);
        }
    }

    pub fn set_staying(&mut self, is_staying: bool) {
        self.is_staying = is_staying;
    }

    pub fn on_woken(&mut self) {
        self.is_woken = true;
    }

    /// Decides whether to rest, and wakes the others if something of this node's own `is_waiting`.
    pub fn poll(
        &mut self,
        cx: &Context,
        safety: &Safety,
        tree: &BlockTree,
        is_waiting: bool,
        peers: &Peers,
        out: &mut Outbox,
    ) {
        let (view, is_woken) = (safety.view(), std::mem::take(&mut self.is_woken));
        if self.state == State::Awake && self.is_staying && cx.is_large() {
            if is_woken && cx.leads(view) {
                self.stirred_at = cx.now;
            }
            if out.poll(self.stirred_at + if cx.leads(view) { 2 * STIRRED } else { STIRRED }) {
                self.state = State::Idle;
            }
        }
        self.state = match self.state {
            _ if !cx.is_large() => State::Awake,
            State::Woken(Some(due)) if out.poll(due) => {
                out.send_all(routes::towards_leader(cx, peers, view), Message::Wake);
                State::Woken(None)
            }
            State::Woken(_) | State::Awake => return,
            _ if is_woken => {
                out.send_all(routes::onward(cx, peers, view), Message::Wake);
                State::Woken((!cx.leads(view)).then_some(cx.now + PATIENCE))
            }
            // Nobody rests before the view's first QC.
            _ if safety.high_qc().vote_data.view < view => State::Idle,
            State::Waiting(due) if is_waiting && out.poll(due) => {
                out.send_all(routes::for_every_seat(cx, peers, view), Message::Wake);
                self.stirred_at = cx.now;
                State::Awake
            }
            State::Waiting(_) if is_waiting => return,
            _ if is_waiting => State::Waiting(cx.now + self.patience(cx, view)),
            _ if self.may_rest(safety, tree) && !out.poll(self.committed_at + REST) => {
                self.rested_at = committed_position(cx, safety);
                State::Resting
            }
            _ => State::Idle,
        };
        if let State::Waiting(due) | State::Woken(Some(due)) = self.state {
            out.wake_at(due);
        }
    }

    fn may_rest(&self, safety: &Safety, tree: &BlockTree) -> bool {
        let mut uncommitted = tree.ancestry(tree.head()).take_while(|node| node.at != tree.root());
        let certified = safety.high_qc().vote_data.block;
        (self.is_staying || !safety.has_timed_out())
            && (tree.head() == certified || tree.descends(tree.head(), certified))
            && (self.is_staying || self.committed_at < self.view_began + LONGEST_LULL)
            && uncommitted.all(|node| node.header().payload_len == 0)
    }

    /// Seats wait for different times, so that the first spares the others their messages. While there is traffic, all first
    /// give the leader time to answer, or nearly every view would begin with them.
    fn patience(&self, cx: &Context, view: View) -> Duration {
        let seats = cx.seats() as u64;
        let place =
            cx.committee.seat_of(&cx.me).map_or(seats, |seat| (u64::from(seat.0) + view.0 % seats) % seats);
        let for_leader =
            if cx.now - self.payload_seen < REST { cx.round_trip + PATIENCE } else { Duration::ZERO };
        for_leader + PATIENCE / 2 * place as u32 / seats as u32
    }
}
