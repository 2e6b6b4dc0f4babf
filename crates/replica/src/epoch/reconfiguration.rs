//! The end of an epoch as a whole: this node's part in the roll call, what it says on the log, and the checkpoint.

use epochal_consensus::Safety;
use epochal_ledger::{RollCall, Snapshot};
use epochal_protocol::{
    Checkpoint, Entropy, Evidence, Invalid, MemberId, Operation, Position, PublicKey, Request, Sender, Time,
};

use super::Endorser;
use super::accusations::Accusations;
use super::early::EarlyMessages;
use super::handover::Handover;
use super::lagging::Laggards;
use super::own_requests::OwnRequests;
use super::roll_call::RollCallState;
use crate::context::Context;
use crate::execution::ExecutorHandle;
use crate::mempool::Leader;
use crate::outbox::Outbox;
use crate::peers::{Flow, Peers};
use crate::sync::Vouchable;
use crate::{Message, Milestone, limits};

/// Owns all that leads up to one epoch's checkpoint. The value is replaced whole when the next epoch begins.
pub(crate) struct Reconfiguration {
    entropy: Entropy,
    /// These two follow the ledger, and are dropped with it.
    roll_call: RollCallState,
    own_requests: OwnRequests,
    handover: Handover,
    early: EarlyMessages,
    accusations: Accusations,
}

impl Reconfiguration {
    pub fn new(entropy: Entropy, evidence: Vec<Evidence>) -> Self {
        let (roll_call, own_requests, handover, early) = Default::default();
        Self { entropy, roll_call, own_requests, handover, early, accusations: Accusations::new(evidence) }
    }

    /// Keeps a message of the next epoch until that begins.
    pub fn keep_early(&mut self, flow: Flow, from: PublicKey, message: Message) {
        self.early.keep(flow, from, message);
    }

    /// Starts afresh, and returns the messages that came early. Accusations are carried over, since one of signing two
    /// checkpoints is always made after the close.
    pub fn begin_next(&mut self) -> impl Iterator<Item = (PublicKey, Message)> + use<> {
        let old = std::mem::replace(self, Self::new(self.entropy, Vec::new()));
        self.accusations = old.accusations;
        old.early.into_messages()
    }

    // ---- Speaking on the log ----

    pub fn on_governance(&mut self, cx: &Context, ledger: &Snapshot, out: &mut Outbox) {
        self.own_requests.on_governance(cx, ledger);
        self.roll_call.on_governance(cx, ledger, out);
    }

    pub fn on_ledger_dropped(&mut self) {
        (self.roll_call, self.own_requests) = Default::default();
    }

    pub fn accuse(&mut self, evidence: Box<Evidence>, out: &mut Outbox) {
        self.accusations.add(evidence, out);
    }

    pub fn has_own_requests(&self) -> bool {
        !self.own_requests.is_empty()
    }

    /// What to forward to the leader, if that is new or it is time to send again.
    pub fn poll_own_requests(
        &mut self,
        cx: &Context,
        leader: Leader,
        peers: &Peers,
        out: &mut Outbox,
    ) -> Option<Message> {
        self.own_requests.poll(cx, leader, peers, out)
    }

    /// Those of the node's own requests that every validator should keep.
    pub fn overdue(&self, cx: &Context) -> Vec<Request> {
        self.own_requests.listed(cx)
    }

    // ---- The roll call ----

    pub fn on_summons(&mut self, cx: &Context, from: &PublicKey, position: Position) {
        self.roll_call.on_summons(cx, from, position);
    }

    /// A node that `is_ready` answers when its own ledger calls it. It also answers a summons, if it has followed the head
    /// since it started, holds the whole state, and is within a short replay of the summoners: it will then soon be able
    /// to vote.
    pub fn answer_roll_call(
        &mut self,
        cx: &Context,
        safety: &mut Safety,
        is_awake: bool,
        executor: &ExecutorHandle,
        is_ready: bool,
        out: &mut Outbox,
    ) {
        let Self { roll_call, own_requests, handover, .. } = self;
        let (false, Some(member)) = (handover.is_closing(), own_requests.answers_for(safety)) else { return };
        let is_near = |head: Position| {
            let behind = head.0.saturating_sub(executor.position().0);
            behind <= limits::SHORT_REPLAY
                && !cx.tuning.copy.prefers_state_sync(behind, executor.state_bytes())
        };
        if roll_call.open().is_some() || roll_call.is_summoned(cx, is_near) {
            let endorser = Endorser::of(cx, safety, executor.committed(), member);
            // A node answers only once, so it waits while the ledger would skip that.
            if endorser.unnamed().is_none()
                && ((is_ready && roll_call.take_call(member))
                    || (is_awake && roll_call.take_summons(cx, is_near)))
            {
                safety.answer(member, endorser == Endorser::ToBeIntroduced);
            }
        }
        if let Some(pledge) = safety.poll_answer(&cx.node_key, &mut out.rng, self.entropy) {
            out.pledge(pledge);
            out.reached(Milestone::Answered);
        }
        roll_call.answer_summoners(cx, out);
    }

    /// Our own answer is signed, and must reach the log.
    pub fn on_answer_signed(&mut self, answer: Request, now: Time, out: &mut Outbox) {
        self.own_requests.add(answer, now, out);
    }

    /// Takes a node's answer, and returns whether it is news, which a leader should put in a block.
    pub fn on_answer(
        &mut self,
        cx: &Context,
        peers: &Peers,
        from: PublicKey,
        answer: &Request,
    ) -> Result<bool, Invalid> {
        let is_anothers = matches!(answer.operation(), Operation::Answer { .. })
            && peers.member_of(&from).is_some_and(|member| answer.id().sender != Sender::Node(member));
        Ok(!is_anothers && self.roll_call.on_answer(cx, from, answer)?)
    }

    /// Whether the node has a member to speak for, and the epoch still takes entries.
    pub fn can_attend(&self) -> bool {
        !self.handover.is_closing() && self.own_requests.has_member()
    }

    /// Summons those who have not answered, and says on the log what the node can vouch for. Returns whether the ledger has
    /// changed since the last call.
    pub fn attend_roll_call(
        &mut self,
        cx: &Context,
        executor: &mut ExecutorHandle,
        vouchable: Vouchable,
        out: &mut Outbox,
    ) -> bool {
        self.roll_call.summon(cx, executor.position(), out);
        let has_changed = self.own_requests.refresh(cx, executor.directory(), vouchable, out);
        self.accusations.press(cx, executor.directory(), has_changed, &mut self.own_requests, out);
        has_changed
    }

    /// Asks for a new key if the node needs one, and says `close` when the roll call has had its time.
    pub fn work_towards_close(
        &mut self,
        cx: &Context,
        safety: &Safety,
        executor: &mut ExecutorHandle,
        has_changed: bool,
        laggards: &Laggards,
        out: &mut Outbox,
    ) {
        let Self { roll_call, own_requests, .. } = self;
        let directory = executor.directory();
        if safety.needs_new_key() || cx.stands_in() {
            own_requests.ask_for_rekeying(cx, safety, directory.committed(), out);
        }
        let awaited_until = |opened_at| laggards.awaited_until(opened_at, safety.sits_with_whole_key());
        roll_call.work_towards_close(cx, directory, has_changed, awaited_until, own_requests, out);
    }

    // ---- The checkpoint ----

    /// Returns the checkpoint when the ledger has just committed the close.
    pub fn close(
        &mut self,
        cx: &Context,
        executor: &ExecutorHandle,
        out: &mut Outbox,
    ) -> Option<&Checkpoint> {
        if self.handover.is_closing() {
            return None;
        }
        let (checkpoint, commit_qc) = executor.committed_close(cx)?;
        out.reached(Milestone::CloseCommitted);
        self.handover.on_close(checkpoint, commit_qc, cx.now);
        self.handover.checkpoint()
    }

    /// The exchange of signatures on the checkpoint. It is a state machine of its own, which the roll call does not concern.
    pub fn handover(&mut self) -> &mut Handover {
        &mut self.handover
    }

    // ---- Questions. They change nothing. ----

    /// Whether the close is committed.
    pub fn is_closing(&self) -> bool {
        self.handover.is_closing()
    }

    /// The checkpoint that the ledger has made, once it has.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.handover.checkpoint()
    }

    /// The answers that have been heard, and are not on the log.
    pub fn answers(&self) -> impl Iterator<Item = &Request> {
        self.roll_call.heard()
    }

    /// Whether enough seats have summoned this node from a position that `counts`.
    pub fn is_summoned(&self, cx: &Context, counts: impl Fn(Position) -> bool) -> bool {
        self.roll_call.is_summoned(cx, counts)
    }

    pub fn open_roll_call(&self) -> Option<&RollCall> {
        self.roll_call.open()
    }

    /// The member whose node this is.
    pub fn member(&self) -> Option<MemberId> {
        self.own_requests.member()
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{Equivocation, View};

    use super::*;
    use crate::testing::{Fixture, node};

    fn in_a_roll_call() -> (Fixture, Reconfiguration) {
        let (mut fixture, mut epoch) = (Fixture::new(), Reconfiguration::new(|_| (), Vec::new()));
        fixture.open_roll_call();
        epoch.on_governance(&fixture.cx, fixture.ledger.committed(), &mut fixture.out);
        (fixture, epoch)
    }

    #[test]
    fn an_answer_is_news_once_and_only_from_its_own_member() {
        let (fixture, mut epoch) = in_a_roll_call();
        let answer = fixture.answer(1);
        let is_news = [2, 1, 1].map(|from| epoch.on_answer(&fixture.cx, &fixture.peers, node(from), &answer));
        assert_eq!(is_news, [Ok(false), Ok(true), Ok(false)]);
        assert_eq!(epoch.answers().count(), 1);
    }

    #[test]
    fn only_accusations_outlive_their_epoch_and_the_ledger() {
        let (mut fixture, mut epoch) = in_a_roll_call();
        let (root, justify) = (fixture.tree.root(), fixture.root_qc());
        let blocks = [(); 2].map(|()| fixture.block(1, root, &justify).proposal);
        let key = fixture.cx.committee[fixture.cx.committee.leader(View(1))].voting_key;
        let evidence = Box::new(Evidence { key, equivocation: Equivocation::TwoBlocks(Box::new(blocks)) });
        let (answer, accusation) =
            (fixture.answer(0), fixture.node_request(0, &Operation::Accuse(evidence.clone())));
        let Fixture { cx, ledger, out, .. } = &mut fixture;
        epoch.accuse(evidence, out);
        for lose in
            [|epoch: &mut Reconfiguration| drop(epoch.begin_next()), Reconfiguration::on_ledger_dropped]
        {
            epoch.on_answer_signed(answer.clone(), cx.now, out);
            lose(&mut epoch);
            epoch.on_governance(cx, ledger.committed(), out);
            let has_changed =
                epoch.own_requests.refresh(cx, &mut ledger.directory().unwrap(), Vouchable::default(), out);
            epoch.accusations.press(
                cx,
                &mut ledger.directory().unwrap(),
                has_changed,
                &mut epoch.own_requests,
                out,
            );
            assert!(epoch.own_requests.contains(&accusation) && !epoch.own_requests.contains(&answer));
        }
    }

    #[test]
    fn the_next_epoch_gets_its_early_messages_and_nothing_of_the_roll_call() {
        let (mut fixture, mut epoch) = in_a_roll_call();
        epoch.on_answer_signed(fixture.answer(0), fixture.cx.now, &mut fixture.out);
        epoch.keep_early(fixture.peers.flow(&node(1)), node(1), Message::Wake);
        assert!(epoch.open_roll_call().is_some() && epoch.has_own_requests());

        assert_eq!(Vec::from_iter(epoch.begin_next().map(|(from, _)| from)), [node(1)]);
        assert!(epoch.open_roll_call().is_none() && !epoch.has_own_requests());
    }
}
