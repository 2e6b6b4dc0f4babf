//! The requests that this node needs on the log for its own sake, sent again and again until they are there: its answer
//! to the roll call, the answers that it waits for, `close`, its claims about the history, accusations, and a request
//! for a rekeying close.

use std::time::Duration;

use epochal_consensus::Safety;
use epochal_ledger::{Directory, Snapshot};
use epochal_protocol::{MemberId, Operation, Payload, Position, Request, RequestId, Sender, Sequence, Time};

use super::Endorser;
use crate::Message;
use crate::context::Context;
use crate::mempool::{Leader, overdue};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::sync::Vouchable;

const RESEND_PERIOD: Duration = Duration::from_millis(1000);

/// The requests that are not yet on the log.
#[derive(Debug, Default)]
pub(crate) struct OwnRequests {
    /// The member whose validator this node is. An observer has none, and says nothing.
    member: Option<MemberId>,
    /// The member for which it answers roll calls. While a new node key waits, only the node with that key has one.
    answers_for: Option<MemberId>,
    uncommitted: Vec<Request>,
    sent_to: Option<Leader>,
    next_resend: Time,
    /// Since when there has been any.
    waiting_since: Time,
    /// The ledger has changed since they were last held against it.
    is_stale: bool,
    /// What the node could vouch for then.
    vouchable: Vouchable,
    /// The revision of its latest withdrawal, unless it could claim the history since.
    withdrew_at: Option<u64>,
    has_asked_for_rekeying: bool,
}

fn resend_period(cx: &Context) -> Duration {
    RESEND_PERIOD + cx.answers_take()
}

fn is_answer(request: &Request) -> bool {
    matches!(request.operation(), Operation::Answer { .. })
}

impl OwnRequests {
    pub fn member(&self) -> Option<MemberId> {
        self.member
    }

    /// A node whose key waits answers only once it holds the history. Its answer shuts out the node that it replaces,
    /// which may have the only copy. One with the seat's voting key is that very node, and does not wait.
    pub fn answers_for(&self, safety: &Safety) -> Option<MemberId> {
        self.answers_for
            .filter(|&member| self.member.is_some() || self.vouchable.history || safety.holds_key_of(member))
    }

    /// Whether this node has anything to say on the log.
    pub fn has_member(&self) -> bool {
        self.member.or(self.answers_for).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.uncommitted.is_empty()
    }

    pub fn contains(&self, request: &Request) -> bool {
        self.uncommitted.contains(request)
    }

    /// How many of them are answers to the roll call.
    pub fn answers(&self) -> usize {
        self.uncommitted.iter().filter(|request| is_answer(request)).count()
    }

    /// Members, or what they have said, have changed on the committed ledger.
    pub fn on_governance(&mut self, cx: &Context, ledger: &Snapshot) {
        let ours =
            ledger.contacts().into_iter().find(|contact| contact.node_key == cx.me && !contact.observer);
        (self.member, self.is_stale) = (ours.map(|contact| contact.member), true);
        self.answers_for = ledger.answered_for_by(cx.node_key.public());
    }

    /// If the ledger or what is `vouchable` has changed, drops the requests that are of no more use or no longer true,
    /// and returns true. It then brings its claims on the ledger into line with what is `vouchable`.
    pub fn refresh(
        &mut self,
        cx: &Context,
        directory: &mut Directory,
        vouchable: Vouchable,
        out: &mut Outbox,
    ) -> bool {
        if !std::mem::take(&mut self.is_stale) && self.vouchable == vouchable {
            return false;
        }
        self.vouchable = vouchable;
        let ledger = directory.committed();
        let claims = self
            .member
            .map(|member| [self.history_claim(ledger, member), self.archives_claim(ledger, member)]);
        let mut claims = Vec::from_iter(claims.into_iter().flatten().flatten());
        self.uncommitted.retain(|request| match request.operation() {
            claim @ (Operation::HoldHistory { .. } | Operation::VouchArchives { .. }) => {
                claims.extract_if(.., |wanted| *wanted == claim).count() > 0
            }
            _ => true,
        });
        claims.iter().for_each(|claim| self.sign(cx, claim, out));
        self.drop_useless(directory);
        true
    }

    /// Drops the requests that the committed ledger would skip.
    pub fn drop_useless(&mut self, directory: &mut Directory) {
        self.uncommitted.retain(|request| directory.why_skipped(request).is_none());
    }

    /// The `HoldHistory` that ought to be on its way to the log, if any.
    fn history_claim(&mut self, ledger: &Snapshot, member: MemberId) -> Option<Operation> {
        let (holds, epoch, revision) = ledger.history_claim(member)?;
        let wanted = ledger.history_wanted(member).map(|(_, through)| through);
        if self.vouchable.history {
            self.withdrew_at = None;
            let through = wanted?.min(self.vouchable.reread);
            return (through > holds).then_some(Operation::HoldHistory { epoch, through, revision });
        }
        // A claim that was signed before the loss may still be on its way, so one withdrawal is due even with none logged.
        let is_due = holds > Position(0)
            || (wanted.is_some() && *self.withdrew_at.get_or_insert(revision) == revision);
        if is_due {
            self.withdrew_at = Some(revision);
        }
        is_due.then_some(Operation::HoldHistory { epoch, through: Position(0), revision })
    }

    /// The `VouchArchives` that ought to be on its way to the log, if any.
    fn archives_claim(&self, ledger: &Snapshot, member: MemberId) -> Option<Operation> {
        let ((epoch, closed_at), (revision, checked)) =
            (ledger.archives_wanted(member)?, self.vouchable.archives?);
        (checked >= closed_at).then_some(Operation::VouchArchives { epoch, revision })
    }

    /// For a node that has no voting key, or that stands in. If it has a seat, or the node key that waits for one, it asks for a rekeying
    /// close as soon as the ledger allows one.
    pub fn ask_for_rekeying(&mut self, cx: &Context, safety: &Safety, ledger: &Snapshot, out: &mut Outbox) {
        let epoch = cx.epoch();
        if !self.has_asked_for_rekeying
            && let Some(member) = self.answers_for(safety)
            && ledger.allows_rekey(member, epoch)
            // A member has one such request in an epoch, which must not go on an answer that would be skipped.
            && Endorser::of(cx, safety, ledger, member).unnamed().is_none()
        {
            self.has_asked_for_rekeying = true;
            self.sign(cx, &Operation::RequestRekey { epoch }, out);
        }
    }

    /// Adds a request in this node's name.
    pub fn sign(&mut self, cx: &Context, operation: &Operation, out: &mut Outbox) {
        if let Some(request) = self.signed(cx, operation) {
            self.add(request, cx.now, out);
        }
    }

    /// A request in this node's name, if it has a member to speak for.
    pub fn signed(&self, cx: &Context, operation: &Operation) -> Option<Request> {
        let id = RequestId { sender: Sender::Node(self.member.or(self.answers_for)?), sequence: Sequence(0) };
        Some(Request::sign(cx.committee.network(), &cx.node_key, id, operation).expect("a node may say this"))
    }

    pub fn add(&mut self, request: Request, now: Time, out: &mut Outbox) {
        if self.uncommitted.is_empty() {
            self.waiting_since = now;
        }
        // Another's answer, which is only forwarded, must not send our own to every validator again.
        if !self.uncommitted.iter().any(is_answer) {
            self.next_resend = now;
        }
        self.uncommitted.push(request);
        self.sent_to = None;
        out.wake();
    }

    /// The oldest few, for every validator to keep, once leaders have had a period in which to place them.
    pub fn listed(&self, cx: &Context) -> Vec<Request> {
        let mut listed = Vec::new();
        for request in &self.uncommitted {
            if cx.now < self.waiting_since + resend_period(cx) || !overdue::has_room(&listed, request) {
                break;
            }
            listed.push(request.clone());
        }
        listed
    }

    /// Returns what to forward to the leader, if that is new or it is time to send again. Our own answer goes to every
    /// validator instead, so that no leader can quietly leave it out. In a vast committee it first goes only to each leader, and
    /// the others summon it if it does not reach the log.
    pub fn poll(&mut self, cx: &Context, leader: Leader, peers: &Peers, out: &mut Outbox) -> Option<Message> {
        let is_due = out.poll_every(resend_period(cx), &mut self.next_resend);
        if self.sent_to.replace(leader) == Some(leader) && !is_due {
            return None;
        }
        let is_own_answer = |request: &&Request| is_answer(request) && request.key() == cx.node_key.public();
        let (own_answers, mut others): (Vec<_>, Vec<_>) = self.uncommitted.iter().partition(is_own_answer);
        let is_for_leader = cx.is_vast() && cx.now < self.waiting_since + resend_period(cx);
        for answer in own_answers {
            if is_for_leader && leader.key != cx.me {
                out.send(leader.key, Message::Answer(answer.clone()));
            } else if is_due && !is_for_leader {
                out.send_all(peers.connected_seats(cx), Message::Answer(answer.clone()));
            }
        }
        // A leader takes only a few costly requests from us at a time, and the close waits for the answers.
        others.sort_by_key(|request| !is_answer(request));
        (!others.is_empty()).then(|| Message::Forward { requests: Payload::new(others), light: 0 })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use epochal_protocol::{Epoch, View};

    use super::*;
    use crate::testing::{Fixture, millis, node, operator_key};

    const CLOSE: Operation = Operation::Close { epoch: Epoch(1) };

    fn own_requests(fixture: &Fixture) -> OwnRequests {
        let mut own = OwnRequests::default();
        own.on_governance(&fixture.cx, fixture.ledger.committed());
        own
    }

    /// What is forwarded to the leader of this view.
    fn forwarded(own: &mut OwnRequests, fixture: &mut Fixture, view: u64) -> Vec<Request> {
        let Fixture { cx, peers, out, .. } = fixture;
        let leader = Leader { epoch: cx.epoch(), view: View(view), key: cx.leader(View(view)) };
        match own.poll(cx, leader, peers, out) {
            Some(Message::Forward { requests, .. }) => requests.requests().to_vec(),
            Some(other) => panic!("{other:?} is not for the leader"),
            None => Vec::new(),
        }
    }

    fn refresh(own: &mut OwnRequests, fixture: &mut Fixture, holds_history: bool) {
        own.on_governance(&fixture.cx, fixture.ledger.committed());
        own.refresh(
            &fixture.cx,
            &mut fixture.ledger.directory().unwrap(),
            Vouchable { history: holds_history, reread: Position(u64::MAX), archives: None },
            &mut fixture.out,
        );
    }

    #[test]
    fn a_request_goes_to_each_new_leader_and_again_each_period_until_it_is_on_the_log() {
        let mut fixture = Fixture::new();
        fixture.open_roll_call();
        let (mut own, close) = (own_requests(&fixture), [fixture.node_request(0, &CLOSE)]);
        own.sign(&fixture.cx, &CLOSE, &mut fixture.out);
        assert_eq!(forwarded(&mut own, &mut fixture, 1), close);
        fixture.advance(RESEND_PERIOD - millis(1));
        assert_eq!(forwarded(&mut own, &mut fixture, 1), []);
        assert_eq!(forwarded(&mut own, &mut fixture, 2), close);
        fixture.advance(millis(1));
        assert_eq!(forwarded(&mut own, &mut fixture, 2), close);

        refresh(&mut own, &mut fixture, true);
        assert!(!own.is_empty());
        fixture.commit(&close);
        refresh(&mut own, &mut fixture, true);
        assert!(own.is_empty());
    }

    #[test]
    fn our_own_answer_goes_to_every_validator_and_other_answers_go_first_to_the_leader() {
        let mut fixture = Fixture::new();
        fixture.connect_all();
        let mut own = own_requests(&fixture);
        let (close, ours, theirs) = (fixture.node_request(0, &CLOSE), fixture.answer(0), fixture.answer(1));
        for request in [&close, &ours, &theirs] {
            own.add(request.clone(), fixture.cx.now, &mut fixture.out);
        }
        assert_eq!(forwarded(&mut own, &mut fixture, 1), [theirs, close]);
        let [(to, Message::Answer(answer))] = &fixture.sent()[..] else { panic!("no answer was sent") };
        assert_eq!((to, answer), (&BTreeSet::from([1, 2, 3].map(node)), &ours));
    }

    #[test]
    fn a_node_that_is_no_members_validator_signs_nothing() {
        let mut fixture = Fixture::new();
        (fixture.cx.me, fixture.cx.node_key) = (node(9), crate::testing::node_key(9));
        let mut own = own_requests(&fixture);
        own.sign(&fixture.cx, &CLOSE, &mut fixture.out);
        assert!(own.is_empty());
    }

    #[test]
    fn the_history_is_claimed_once_and_only_while_it_is_held() {
        let mut fixture = Fixture::new();
        let id = RequestId { sender: Sender::Operator(MemberId(3)), sequence: Sequence(0) };
        let leave = Request::sign(fixture.cx.committee.network(), &operator_key(3), id, &Operation::Leave);
        fixture.commit(&[leave.unwrap()]);
        fixture.open_roll_call();
        fixture.commit(&[0, 1, 2, 3].map(|seat| fixture.answer(seat)));
        fixture.enter_next_epoch();

        let mut own = own_requests(&fixture);
        let mut view = 0;
        // Refreshes twice, and gives the position and revision of the one claim that is then on its way.
        let mut pending = |fixture: &mut Fixture, holds_history| {
            (0..2).for_each(|_| refresh(&mut own, fixture, holds_history));
            view += 1;
            match &forwarded(&mut own, fixture, view)[..] {
                [] => None,
                [claim] => match claim.operation() {
                    Operation::HoldHistory { through, revision, .. } => {
                        Some((through.0 > 0, revision, claim.clone()))
                    }
                    other => panic!("{other:?} is no claim"),
                },
                _ => panic!("more than one claim"),
            }
        };
        assert!(matches!(pending(&mut fixture, true), Some((true, 0, _))));
        let Some((false, 0, withdrawal)) = pending(&mut fixture, false) else { panic!("no withdrawal") };
        fixture.commit(&[withdrawal]);
        assert!(pending(&mut fixture, false).is_none());
        let Some((true, 1, claim)) = pending(&mut fixture, true) else { panic!("no claim") };
        fixture.commit(&[claim]);
        assert!(pending(&mut fixture, true).is_none());
        assert!(matches!(pending(&mut fixture, false), Some((false, 2, _))));
    }
}
