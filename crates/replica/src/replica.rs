//! The state machine itself. It holds the parts, gives each event to those that it concerns, and passes what one part
//! returns on to the next. The decisions are made in the parts, and no part knows another's state.
//!
//! [`Replica::take_steps`] is the table of contents.

use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::cosigning::{self, Pairing};
use epochal_consensus::{Counted, Progress, Safety, Signed, ViewCertificate};
use epochal_ledger::{Contact, Damage, Skip};
use epochal_protocol::{
    Block, BlockRef, CertifiedCheckpoint, Checkpoint, CommitProof, Entropy, Epoch, Equivocation, Hash,
    Invalid, LogPage, Operation, Position, Proposal, ProvedEntries, PublicKey, Qc, Receipt, Request,
    RequestId, SeatIndex, SecretKey, SeededRng, Sender, Tc, Time, Timeout, TrustError, Verified, View, Vote,
    VoteData,
};
use rand::Rng;

use crate::blocks::{self, BlockBody, BlockRequest, BlockServer, Shard, Slot, SmallShardEngine, Verdict};
use crate::context::Context;
use crate::cosigner_link::CosignerLink;
use crate::epoch::{self, CheckpointFetcher, EpochState, Heard, Hearing, Wait};
use crate::execution::{ExecutorHandle, Fatal, Lag, ReceiptBatch};
use crate::job::{Checker, Finding, Work};
use crate::mempool::{
    Forwarder, Leader, Mempool, OverdueRequests, OverdueSender, Payer, ProposalQueue, ReadAllowances,
    SendAllowances, Unchecked,
};
use crate::mode::{Mode, ReplayEnd};
use crate::ordering::{
    self, Collector, Content, Distance, Election, Expiry, HandoverBlock, Lagging, Source, Standing, Supply,
    Throttle, Timing, Voter,
};
use crate::outbox::{Outbox, stage};
use crate::peers::{
    LinkChange, MAX_ROUND_TRIP, Participation, Peers, Prober, StandIns, Strangers, Suspicion,
};
use crate::queries::{Balances, Gate, GateInputs, GateKeeper, OpenCall, Reads, Routed};
use crate::status_sources::StatusSources;
use crate::sync::{
    Asker, Backfill, DeferredFetches, HistoryRequest, HistoryServer, Readiness, Repairs, Replay, Startup,
    StateSyncClient, StateSyncServer,
};
use crate::{
    Action, CallError, CallId, Command, Committed, ConnectionId, Event, JobResult, Message, Milestone, Peer,
    PeerStatus, Recovered, RecoveredState, Report, Requester, Response, StateSyncAnswer, StateSyncMessage,
    StateSyncProgress, StateSyncResult, Status, Task, TaskResult, Trust, Tuning, limits,
};

/// A replica is woken more often than this, for its pings if for nothing else.
const LONGEST_SLEEP: Duration = Duration::from_millis(500);
/// After a pause or a leap of its clock of this length, a validator goes through the rules for starting again.
const LONG_ABSENCE: Duration = Duration::from_secs(30);

/// What a replica is given, as opposed to what it finds on its disks.
pub struct Setup {
    /// The key by which peers know this node.
    pub node_key: SecretKey,
    /// As of the last [`Action::Trust`], or else from a checkpoint that was given out of band.
    pub trust: Trust,
    /// Peers to keep in touch with, whatever the committee: for good, or until this node has entered some epoch.
    pub seeds: Vec<(Peer, Option<Epoch>)>,
    /// The operator's settings.
    pub tuning: Tuning,
    /// The source of voting keys, nonces and every random choice.
    pub rng: SeededRng,
    /// What each voting key takes besides, so that nothing in memory leads back to an erased one.
    pub entropy: Entropy,
    /// The cosigner that this node names. Without one it only observes.
    pub pairing: Option<Pairing>,
}

/// One validator or observer. Give it each event with [`Self::handle`], then carry out what [`Self::advance`] returns.
pub struct Replica {
    cx: Context,
    entropy: Entropy,
    out: Outbox,
    mode: Mode,
    safety: Safety,
    cosigner: CosignerLink,
    trust: Trust,
    epoch: EpochState,
    startup: Startup,
    hearing: Hearing,

    mempool: Mempool,
    forwarder: Forwarder,
    proposal_queue: ProposalQueue,
    may_read: ReadAllowances,
    may_send: SendAllowances,
    overdue_sender: OverdueSender,
    overdue: OverdueRequests,
    timing: Timing,
    lag: Lag,
    lagging: Lagging,
    throttle: Throttle,
    election: Election,
    gate_keeper: GateKeeper,
    reads: Reads,
    balances: Balances,

    peers: Peers,
    stand_ins: StandIns,
    strangers: Strangers,
    prober: Prober,
    participation: Participation,

    backfill: Backfill,
    /// The last vote on the signing record at the start. The disk may have lost any block that it voted for until then.
    vote_before_start: Option<VoteData>,
    deferred: DeferredFetches,
    block_server: BlockServer,
    history_server: HistoryServer,
    state_server: StateSyncServer,
    repairs: Repairs,
    last_state_sync: Option<StateSyncProgress>,
    /// No block has been committed since that sync.
    has_just_synced: bool,

    /// The process is about to stop.
    has_resigned: bool,
    has_halted: bool,
}

impl Replica {
    /// Resumes from what the disks hold. Fails if the trusted checkpoint rules that out.
    pub fn new(setup: Setup, recovered: Recovered, now: Time) -> Result<Self, Invalid> {
        SmallShardEngine::prepare();
        let Setup { node_key, trust, seeds, tuning, mut rng, entropy, pairing } = setup;
        let trust = epoch::starting_trust(trust, &recovered)?;
        let latest = trust.latest().clone();
        let Recovered { mut signing, state, checkpoints, gaps } = recovered;
        if let Some((keyring, _)) = &mut signing {
            trust.vouched_for().for_each(|checkpoint| keyring.retire_by(checkpoint));
        }
        let (me, committee) = (node_key.public(), trust.light_client().committee().clone());
        let safety =
            Safety::resume(CertifiedCheckpoint::clone(&latest), committee.clone(), me, signing, pairing);
        let cx = Context {
            now,
            node_key,
            me,
            tuning,
            checkpoint: latest.clone(),
            committee,
            distance: Duration::ZERO,
            round_trip: Duration::ZERO,
        };

        let logged = state.as_ref().map(|state| state.ledger.tip().ledger_head.position).unwrap_or_default();
        let (startup, mempool) = (Startup::new(now, &mut rng), Mempool::new(rng.next_u64()));
        let mut out = Outbox::new(cx.committee.network(), rng, logged, now);
        let (mut mode, mut blocks) = (Mode::StateSync(None), Vec::new());
        if let Some(state) = state {
            match ExecutorHandle::open(state.ledger, state.commit_proof, now, &mut out) {
                Ok(executor) => (mode, blocks) = (Mode::with(&cx, Box::new(executor)), state.blocks),
                Err(damage) => tracing::error!("{damage}; checking every page against the peers'"),
            }
        }
        let last_commit = mode.executor().and_then(ExecutorHandle::commit_proof).cloned();
        let mut replica = Self {
            entropy,
            startup,
            cosigner: CosignerLink::default(),
            hearing: Hearing::new(now),
            out,
            epoch: EpochState::new(&cx, &safety, last_commit.as_ref()),
            mempool,
            forwarder: Forwarder::default(),
            proposal_queue: ProposalQueue::default(),
            may_read: ReadAllowances::default(),
            may_send: SendAllowances::default(),
            overdue_sender: OverdueSender::default(),
            overdue: OverdueRequests::default(),
            timing: Timing::default(),
            lag: Lag::default(),
            lagging: Lagging::default(),
            throttle: Throttle::default(),
            election: Election::default(),
            gate_keeper: GateKeeper::default(),
            reads: Reads::default(),
            balances: Balances::default(),
            peers: Peers::new(seeds),
            stand_ins: StandIns::default(),
            strangers: Strangers::default(),
            prober: Prober::default(),
            participation: Participation::default(),
            backfill: Backfill::new(gaps, checkpoints, latest.clone()),
            vote_before_start: safety.last_vote(),
            deferred: DeferredFetches::default(),
            block_server: BlockServer::default(),
            history_server: HistoryServer::default(),
            state_server: StateSyncServer::new(&cx.tuning.copy),
            repairs: Repairs::default(),
            last_state_sync: None,
            has_just_synced: false,
            has_resigned: false,
            has_halted: false,
            cx,
            mode,
            safety,
            trust,
        };
        replica.out.store(Task::Keep(latest));
        replica.find_stand_ins();
        replica.stop_if_in_doubt();
        replica.record_epoch();
        replica.on_governance();
        if replica.mode.executor().is_none() {
            replica.begin_state_sync();
        }
        // The data can be a commit or two ahead of the signing record.
        if let Some(qc) = last_commit.as_ref().and_then(|commit_proof| replica.cx.qc_in(commit_proof)) {
            replica.verify_qc(qc)?;
        }
        replica.reload(blocks);
        Ok(replica)
    }

    /// Takes note of an event. What follows from it comes out of [`Self::advance`].
    pub fn handle(&mut self, now: Time, event: Event) {
        if self.has_halted {
            return;
        }
        self.set_time(now);
        self.out.begin_event(now);
        match event {
            Event::Message { from, message } => self.on_message(from, message),
            Event::Stranger { from, message } => self.on_stranger(from, message),
            Event::Connected(peer) => self.change_links(|stand_ins| stand_ins.on_connected(peer)),
            Event::Disconnected(peer) => self.change_links(|stand_ins| stand_ins.on_disconnected(peer)),
            Event::Call { call_id, connection, call } => {
                self.reads.on_call(OpenCall::new(call_id, connection, call, now))
            }
            Event::JobDone(result) => self.on_job_done(result),
            Event::TaskDone(result) => self.on_task_done(result),
            Event::Report(report) => self.on_executor_report(report),
            Event::CosignerLink(is_up) => self.cosigner.on_link(is_up, &mut self.safety),
            Event::Cosigned(answer) => self.on_cosigned(answer),
            Event::Resign => {
                self.has_resigned = true;
                self.epoch.proposer.resign(now);
            }
        }
    }

    /// Does all that can now be done. The actions should be on their way before it is called again.
    pub fn advance(&mut self, now: Time) -> Vec<Action> {
        self.timing.on_delay(self.out.deadline(), now);
        self.set_time(now);
        self.out.begin_step(now);
        if !self.has_halted
            && let Err(fatal) = self.take_steps()
        {
            self.on_fatal(fatal);
        }
        if !self.has_halted {
            self.cosigner.poll(now, &mut self.safety, &mut self.out);
        }
        let mut actions = self.out.take_actions();
        actions.iter_mut().for_each(|action| self.stand_ins.address(action));
        actions
    }

    /// When to call [`Self::advance`] if nothing happens before.
    pub fn deadline(&self) -> Time {
        self.out.deadline()
    }

    /// The member to whom a shell should charge the time that a peer's messages take, with its weight.
    pub fn flow_of(&self, peer: &PublicKey) -> epochal_flow::Flow<u64> {
        let flow = self.peers.flow(peer);
        epochal_flow::Flow { key: flow.key.number(), weight: flow.weight }
    }

    /// A shell tells of each message that it has read from a link, before that is handled. It keeps the link's credit for
    /// one that has [forwarded](Message::forwarded) requests while the peer is [overdrawn](Self::overdrawn_until).
    pub fn charge(&mut self, now: Time, peer: &PublicKey, message: &Message) {
        if let Some(requests) = message.forwarded() {
            // One observer's pong says nothing of the others' links.
            let payer = self.payer(peer);
            let name = self.stand_ins.name_of(*peer).filter(|_| matches!(payer, Payer::Node(_)));
            let since = name.and_then(|name| self.peers.last_answered(&name)).unwrap_or_default();
            self.may_read.charge(now, since, payer, requests.bytes().len());
        }
    }

    /// Until when a peer has forwarded more than it may. That time can come nearer with any turn.
    pub fn overdrawn_until(&self, peer: &PublicKey) -> Time {
        self.may_read.overdrawn_until(self.payer(peer))
    }

    fn payer(&self, peer: &PublicKey) -> Payer {
        match self.deferred.is_observer(peer) {
            true => Payer::Observers(self.peers.flow(peer).key),
            false => Payer::Node(*peer),
        }
    }

    /// The settings, which may be changed while the replica runs.
    pub fn tuning_mut(&mut self) -> &mut Tuning {
        &mut self.cx.tuning
    }

    /// Some waits give the others time to contradict what this node believes. A pause, or a leap of its clock, gives them none.
    fn set_time(&mut self, now: Time) {
        let lost = (now - self.cx.now).saturating_sub(LONGEST_SLEEP);
        if !lost.is_zero() {
            self.hearing.postpone(lost);
            self.strangers.postpone(lost);
            self.may_send.postpone(lost);
            self.may_read.on_paused(now, lost);
        }
        if now - self.cx.now >= epoch::HEARING {
            self.hearing.ask_again(now);
            self.strangers.begin_anew(now);
        }
        if lost >= LONG_ABSENCE && self.safety.has_key() {
            self.startup.ask_again(now, &mut self.out.rng);
        }
        self.cx.now = now;
    }

    /// Each step looks at the state and does what is due, so the order of events seldom matters. Any order of steps would
    /// be correct, since one that enables an earlier step asks for another turn. This one is the quickest.
    fn take_steps(&mut self) -> Result<(), Fatal> {
        self.follow_checkpoints();
        if self.has_halted {
            return Ok(());
        }
        if self.is_outdated() {
            self.serve_only();
            return Ok(());
        }
        self.verify_qcs();
        self.ask_after_a_stall();
        // Bring the ledger up to date, since all that follows depends on where it stands.
        if self.may_follow_epoch() {
            self.replay()?;
            self.assemble_blocks();
            self.commit()?;
        }
        self.lag.observe(
            self.cx.now,
            ordering::committed_position(&self.cx, &self.safety),
            self.mode.position(),
        );
        self.timing.on_mode(&self.cx, self.mode.is_live());
        self.close_epoch();
        self.execute();
        self.start_up();
        self.throttle();
        // Consensus, which others are waiting for.
        self.check_view_timeout();
        self.lead();
        self.vote();
        self.confirm();
        self.fetch_blocks();
        self.epoch.checkpoints.poll(&self.cx, &mut self.out);
        self.release_fetches();
        self.serve_blocks();
        self.history_server.poll(self.cx.now, &mut self.out);
        // Requests and reads. What is forwarded now can share a packet with the vote above.
        self.answer_roll_call();
        self.attend_roll_call();
        self.keep_gate();
        self.serve_new_calls();
        self.run_mempool();
        self.check_proposal_queue();
        self.exchange_overdue();
        self.serve_postponed_calls();
        self.serve_balances();
        // Background work.
        self.probe_peers();
        self.election.poll(&self.cx, &self.peers, &mut self.out);
        self.fill_in_history();
        self.sync_state();
        self.serve_state();
        if let Some(executor) = self.mode.executor_mut() {
            executor.poll(&mut self.out);
        }
        Ok(())
    }

    /// A node that is too old for its epoch takes no part in it. But it may be the only one with the checkpoint that began
    /// it, or with some of the history, so it goes on serving what it has.
    fn serve_only(&mut self) {
        self.release_fetches();
        self.serve_blocks();
        self.history_server.poll(self.cx.now, &mut self.out);
        self.serve_new_calls();
        self.mempool.announce_credit(self.cx.seats(), true, &mut self.out);
        self.serve_postponed_calls();
        self.serve_balances();
        self.probe_peers();
        self.serve_state();
        if let Some(executor) = self.mode.executor_mut() {
            executor.poll(&mut self.out);
        }
    }

    fn on_fatal(&mut self, fatal: Fatal) {
        match fatal {
            Fatal::Damage(damage) => self.repair(&damage),
            fatal => self.halt(Action::Halt(fatal.to_string())),
        }
    }

    fn halt(&mut self, last_action: Action) {
        self.has_halted = true;
        self.out.push(last_action);
    }

    // ---- Events ----

    /// Sends a message that may be for ourselves.
    fn deliver(&mut self, to: PublicKey, message: Message) {
        if to == self.cx.me {
            self.receive(to, message);
            self.out.wake();
        } else {
            self.out.send(to, message);
        }
    }

    fn on_message(&mut self, peer: PublicKey, message: Message) {
        if matches!(message, Message::Forward { .. })
            && self.may_read.has_surfeit(self.cx.now, self.payer(&peer))
        {
            // The queue is the member's, and an observer must not be able to empty it.
            if self.stand_ins.name_of(peer).is_some_and(|name| self.cx.committee.seat_of(&name).is_some()) {
                self.proposal_queue.drop_unchecked(self.peers.flow(&peer).key);
            }
            return;
        }
        match (&message, self.stand_ins.name_of(peer)) {
            // These speak of the sender's own key.
            (Message::StandIn(_) | Message::Answer(_) | Message::Lagging { .. }, Some(_)) => {
                self.receive(peer, message)
            }
            (_, Some(name)) => self.receive(name, message),
            (_, None) => {}
        }
    }

    fn receive(&mut self, from: PublicKey, message: Message) {
        self.peers.on_message(&from, self.cx.now);
        match message.epoch() {
            // Told where we are, the peer will ask for the checkpoint if it needs it.
            Some(epoch) if epoch < self.cx.epoch() => {
                if self.peers.take_hint(&from, self.cx.now) {
                    self.out.send(from, Message::Pong(None, self.peer_status()));
                }
            }
            _ if self.is_outdated() && !message.asks_for_the_past() => {}
            Some(epoch) if epoch > self.cx.epoch() => {
                self.epoch.checkpoints.ask(&self.cx, from, self.cx.epoch(), &mut self.peers, &mut self.out);
                if epoch == self.cx.epoch().next() {
                    self.epoch.early.keep(self.peers.flow(&from), from, message);
                }
            }
            _ if message.can_be_false() && self.peers.is_banned(&from, self.cx.now) => {}
            _ => {
                if let Err(invalid) = self.dispatch_or_defer(from, message) {
                    self.ban(from, invalid);
                }
            }
        }
    }

    fn dispatch_or_defer(&mut self, from: PublicKey, message: Message) -> Result<(), Invalid> {
        message.check_length()?;
        let Some(asker) = self.patient_asker(&from, &message) else { return self.dispatch(from, message) };
        let (waited, flow) = (self.timing.processor_wait(self.cx.now), self.peers.flow(&from));
        let kept = self.deferred.defer(self.cx.now, waited, asker, flow, from, message);
        kept.map_or(Ok(()), |message| self.dispatch(from, message))
    }

    /// Who is asking, if this is a fetch that can wait for a processor.
    fn patient_asker(&self, peer: &PublicKey, message: &Message) -> Option<Asker> {
        let seat_can_wait = match message {
            Message::FetchCheckpoints { .. } => false,
            Message::FetchBlocks { newest, count, .. } => self.block_server.has_sent(peer, *newest, *count),
            Message::FetchEntries { .. } | Message::StateSync(StateSyncMessage::Ask { .. }) => true,
            _ => return None,
        };
        match self.cx.committee.seat_of(peer) {
            Some(_) => seat_can_wait.then_some(Asker::Seat),
            None => self.deferred.is_observer(peer).then_some(Asker::Observer),
        }
    }

    fn release_fetches(&mut self) {
        let waited = self.timing.processor_wait(self.cx.now);
        self.deferred.observe(self.cx.now, self.mode.position());
        while let Some((from, fetch)) = self.deferred.release(self.cx.now, waited) {
            if fetch.epoch().is_none_or(|epoch| epoch == self.cx.epoch())
                && let Err(invalid) = self.dispatch(from, fetch)
            {
                self.ban(from, invalid);
            }
        }
        self.out.wake_at(self.deferred.deadline(self.cx.now, waited));
    }

    fn ban(&mut self, peer: PublicKey, invalid: Invalid) {
        if !self.peers.is_banned(&peer, self.cx.now) {
            tracing::warn!(?peer, %invalid, "a peer sent something false");
        }
        self.peers.ban(&peer, self.cx.now);
        self.peers.ban_kin(&self.cx, &peer);
    }

    fn dispatch(&mut self, from: PublicKey, message: Message) -> Result<(), Invalid> {
        let flow = || self.peers.flow(&from);
        match message {
            Message::Forward { requests, light } => {
                self.proposal_queue.push(flow(), requests, light as usize, self.cx.now, &mut self.out.secrets)
            }
            Message::Overdue(list) => self.overdue.on_list(flow().key, from, list.requests())?,
            Message::Block(block) => self.on_block(from, block)?,
            Message::Shard(shard) => self.on_shard(from, shard)?,
            Message::Header(proposal) => _ = self.on_header(proposal.header.reference(), &proposal)?,
            Message::Vote(vote) => self.on_vote(from, vote)?,
            Message::Certificate(ViewCertificate::Qc(qc)) => {
                self.epoch.unverified_qcs.push(from, qc);
                self.out.wake();
            }
            Message::Certificate(tc) => self.on_certificate(Some(from), tc)?,
            Message::Evidence(evidence) => {
                let seat = epoch::accused_seat(&self.cx, &evidence)?;
                self.epoch.governance.take_evidence(&self.cx, seat, evidence.equivocation, &mut self.out)?;
            }
            Message::Backlog { view, .. } => {
                if view == self.safety.view() && from == self.cx.leader(view) {
                    self.timing.on_backlog();
                }
            }
            Message::StandIn(_) => self.change_links(|stand_ins| stand_ins.on_claim(from)),
            Message::Collect => self.election.on_request(&self.cx, from),
            Message::Timeout { timeout, high_qc } => self.on_timeout(from, timeout, &high_qc)?,

            Message::Answer(answer) => self.on_answer(from, answer)?,
            Message::RollCall { position, .. } => {
                self.epoch.governance.roll_call.on_summons(&self.cx, &from, position)
            }
            Message::Lagging { is_slipping } => self.throttle.on_lagging(&self.cx, &from, is_slipping),
            Message::Throttle => self.throttle.on_request(&self.cx, from),
            Message::CheckpointShare { digest, share, commit_proof } => {
                if !self.epoch.handover.is_closing() {
                    self.learn_from(&commit_proof)?;
                }
                if let Some(seat) = self.cx.committee.seat_of(&from)
                    && let Some(equivocation) = self.epoch.handover.on_share(&self.cx, seat, digest, share)
                {
                    self.accuse(seat, equivocation)?;
                }
            }
            Message::Checkpoints(page) => self.on_checkpoints(from, page)?,

            Message::Ping(number, status) => {
                self.out.send(from, Message::Pong(Some(number), self.peer_status()));
                self.on_peer_status(from, status);
            }
            Message::Pong(number, status) => self.on_pong(from, number, status),
            Message::Challenge { nonce, .. } => {
                self.block_server.ask(flow(), from, BlockRequest::Report { nonce });
            }
            Message::Report { nonce, certificates, .. } => {
                certificates
                    .into_iter()
                    .try_for_each(|certificate| self.on_certificate(None, certificate))?;
                self.startup.on_report(&self.cx, &from, nonce);
            }

            Message::FetchBlocks { newest, count, .. } => {
                self.block_server.ask_for_blocks(
                    &self.cx,
                    self.safety.high_qc(),
                    flow(),
                    from,
                    newest,
                    count,
                );
            }
            Message::FetchCheckpoints { from: first, limit } => self.on_fetch_checkpoints(from, first, limit),
            Message::FetchEntries { from: first, through, under } => {
                self.on_fetch_entries(from, first, through, under)
            }
            Message::Entries { from: first, under, proved } => {
                self.peers.on_page_answered(&from);
                let replayed = self.mode.replay_mut().and_then(|replay| replay.range_at(first));
                if let Some(range) = replayed.or(self.backfill.range_at(first)) {
                    range.on_page(self.cx.now, from, under, proved, &mut self.peers, &mut self.out);
                }
            }
            Message::StateSync(message) => self.on_state_sync_message(from, message)?,
        }
        Ok(())
    }

    fn on_job_done(&mut self, JobResult { finding, began, waited }: JobResult) {
        match finding {
            Finding::Payload(block, verdict) => {
                self.timing.on_step(began, self.cx.now);
                self.timing.on_block_checked(waited, self.cx.now);
                self.epoch.pending.on_checked(block, verdict);
            }
            Finding::Receipts(receipts) => self.send_receipts(receipts),
            Finding::Requests(Checker::Mempool { job }, checked) => self.on_requests_checked(job, checked),
            Finding::Requests(Checker::ProposalQueue, checked) => {
                self.proposal_queue.on_costly_checked(checked)
            }
            Finding::Requests(Checker::Overdue, checked) => self.overdue.on_checked(checked, self.cx.now),
            Finding::Batch(batch) => self.proposal_queue.on_batch_checked(batch),
            Finding::Built(slot, body) => self.epoch.builder.on_built(slot, body),
            Finding::Entries(from, page) => match self.mode.replay_mut().filter(|replay| replay.awaits(from))
            {
                Some(replay) => replay.on_verified(&self.cx, from, page, &mut self.peers),
                None => self.backfill.on_verified(&self.cx, from, page, &mut self.peers),
            },
            Finding::StateSync(result) => {
                if let Some(client) = self.mode.state_sync_mut() {
                    client.worked(self.cx.now, result);
                }
            }
        }
    }

    fn on_task_done(&mut self, result: TaskResult) {
        match result {
            TaskResult::Logged { written, synced } => self.out.on_logged(written, synced),
            TaskResult::Signed(all) => {
                let began = self.out.on_pledges_saved(all.len());
                self.timing.on_delay(began, self.cx.now);
                self.timing.on_step(began, self.cx.now);
                all.into_iter().for_each(|signed| self.on_signed(signed));
            }
            TaskResult::Receipt { requester, receipt } => {
                self.on_read(requester, receipt.map(Response::Receipt))
            }
            TaskResult::Entries { requester, from, under, proved, bytes_read } => {
                self.on_entries_read(requester, from, under, proved, bytes_read);
            }
            TaskResult::Checkpoints { requester, checkpoints, .. } => {
                self.on_checkpoints_read(requester, checkpoints)
            }
            TaskResult::Flushed(flushed) => self.out.command(Command::Flushed(flushed)),
            TaskResult::Gaps(gaps) => {
                self.backfill.on_gaps(gaps);
                self.on_history_changed();
            }
            TaskResult::CheckpointLost(run) => {
                self.backfill.on_checkpoint_lost(run, &self.cx.checkpoint, &mut self.out)
            }
            TaskResult::Archives(archives) => self.backfill.on_archives(archives),
            TaskResult::Reread(through) => self.backfill.on_reread(through),
            TaskResult::StateSync(result) => self.on_state_sync_stored(result),
            TaskResult::StateSynced(state) => self.on_state_synced(state.map(|state| *state)),
        }
    }

    fn on_executor_report(&mut self, report: Report) {
        match (report, self.mode.executor_mut()) {
            (Report::Balances(answers), _) => {
                self.balances.on_proved(answers.len());
                answers.into_iter().for_each(|(call_id, answer)| self.reply(call_id, answer));
            }
            (Report::Drafted(request, draft), _) => {
                self.state_server.drafted(self.cx.now, request, draft).emit(&mut self.out)
            }
            (Report::Failed(fatal), _) => self.on_fatal(fatal),
            (Report::Closed, _) => self.out.on_ledger_closed(),
            // The rest is about a ledger that we have given up meanwhile.
            (_, None) => {}
            (Report::Executed(serial, execution, update), Some(executor)) => {
                self.timing.on_step(executor.take_start(serial, self.cx.now), self.cx.now);
                if let Some((at, execution)) = executor.on_executed(serial, execution, update, &mut self.out)
                {
                    let (at, governs) = (*at, execution.governs);
                    self.epoch.tree.executed(at, execution.ledger_head);
                    // A node that lags learns that much later what has been placed.
                    let latency = self.timing.qc_latency() + self.lag.at(self.cx.now);
                    self.mempool.on_executed(self.cx.now, &execution.entries, latency);
                    if let Some(node) = self.epoch.tree.get(at) {
                        self.epoch.carryover.on_executed(&node.block, self.is_closed());
                    }
                    if governs && !self.proposed_node_keys().is_empty() {
                        self.choose_peers();
                    }
                }
            }
            (Report::Replayed(execution, update), Some(executor)) => {
                self.timing.on_step(executor.on_replayed(execution, update, self.cx.now), self.cx.now)
            }
            (Report::Pages(pages), Some(executor)) => {
                pages.into_iter().for_each(|(page, content)| executor.directory().supply(page, content));
                self.reads.mark_dirty();
            }
            (Report::Flush(flush), Some(executor)) => executor.on_flush(flush),
            (Report::Room { is_congested, block_pages, state_bytes }, Some(executor)) => {
                executor.on_room(is_congested, block_pages, state_bytes)
            }
            (Report::Warm, Some(executor)) => executor.on_warm(),
        }
    }

    fn on_cosigned(&mut self, answer: cosigning::Answer) {
        let (progress, asked_at) = self.cosigner.on_answer(self.cx.now, answer, &mut self.safety);
        if let Some(asked_at) = asked_at {
            self.timing.on_delay(asked_at, self.cx.now);
            self.timing.on_step(asked_at, self.cx.now);
        }
        if self.peers.set_displaced(self.cosigner.is_displaced()) {
            self.choose_peers();
        }
        self.on_progress(progress);
    }

    fn on_progress(&mut self, Progress { released, has_opened }: Progress) {
        if has_opened {
            self.on_record_taken_up();
            // A refusal has shown that another copy of this node has run.
            if self.cosigner.note_opened() {
                self.startup.ask_again(self.cx.now, &mut self.out.rng);
            }
            self.out.reached(Milestone::CosignerOpened);
        }
        released.into_iter().for_each(|signed| self.on_signed(signed));
    }

    /// The record may be the cosigner's, and know of more than this node's own did.
    fn on_record_taken_up(&mut self) {
        self.vote_before_start = self.safety.last_vote().or(self.vote_before_start);
        for qc in self.safety.commit_qc().into_iter().chain([self.safety.high_qc()]) {
            self.epoch.voter.observe(qc.clone(), self.epoch.tree.root().height);
        }
        self.follow_view();
    }

    /// The signing record is on both disks, so the signature may leave, unless its epoch has passed meanwhile.
    fn on_signed(&mut self, signed: Signed) {
        if let Signed::Recorded(recorded) = signed {
            let progress = self.safety.on_recorded(recorded);
            return self.on_progress(progress);
        }
        self.out.push(Action::Released(signed.clone()));
        let epoch = self.cx.epoch();
        match signed {
            Signed::Vote(vote) if vote.vote_data.epoch == epoch => self.send_vote(vote),
            Signed::Proposal(proposal) if proposal.header.epoch == epoch => self.publish(proposal),
            Signed::Timeout(timeout) if timeout.epoch == epoch => {
                let message = Message::Timeout { timeout, high_qc: Qc::clone(self.safety.high_qc()) };
                self.out.send_all(self.peers.connected_seats(&self.cx), message.clone());
                self.deliver(self.cx.me, message);
            }
            Signed::Checkpoint { epoch: closed, digest, share } if closed == epoch => {
                self.out.reached(Milestone::SignedCheckpoint);
                self.epoch.handover.on_signed(&self.cx, digest, share);
            }
            Signed::Answer(answer) => {
                self.on_answer(self.cx.node_key.public(), answer.clone()).expect("it is an answer");
                self.epoch.governance.own_requests.add(answer, self.cx.now, &mut self.out);
            }
            _ => {}
        }
    }

    // ---- Admission: from a client's call to the leader's queue ----

    /// The cheap checks come first, so that a resend or a stranger costs no signature check.
    fn submit(&mut self, call_id: CallId, connection: ConnectionId, request: Request) {
        if matches!(request.id().sender, Sender::Node(_)) {
            let why = "nodes do not send their requests through the client API";
            self.reply(call_id, Err(CallError::Malformed(why)));
        } else if let Some(skip) = self.why_skipped(&request) {
            self.explain(call_id, connection, request.id(), skip);
        } else {
            self.mempool.submit(Unchecked { call_id, connection, judged_at: self.mode.position() }, request);
        }
    }

    fn on_requests_checked(&mut self, job: u64, checked: Vec<Result<Verified<Request>, Request>>) {
        for (call, request) in self.mempool.take_checked(job).into_iter().zip(checked) {
            let Ok(request) = request else {
                self.reply(call.call_id, Err(CallError::BadSignature));
                continue;
            };
            // A resend may have been committed while its signature was being checked.
            if self.mode.position() != call.judged_at
                && let Some(skip) = self.why_skipped(&request)
            {
                self.explain(call.call_id, call.connection, request.id(), skip);
            } else {
                self.mempool.hold(call, request);
            }
        }
    }

    /// Nothing is silently dropped: what is overdue is sent again, or its client is told why not.
    fn run_mempool(&mut self) {
        let is_stalled = !self.mempool.is_empty() && self.is_stalled();
        self.mempool.announce_credit(self.cx.seats(), is_stalled, &mut self.out);
        self.mempool.check_signatures(self.cx.now, self.timing.pace(&self.cx), &mut self.out);
        if self.mempool.is_empty() {
            return;
        }
        let lag = self.lag.at(self.cx.now);
        for request in self.mempool.poll_overdue(self.cx.now, lag, self.mode.is_live(), &mut self.out) {
            let Some(skip) = self.why_skipped(&request) else { continue };
            // These calls have had their turn, so what is left to do for them is the node's own work.
            for call_id in self.mempool.remove(request.id()) {
                self.explain(call_id, ConnectionId::default(), request.id(), skip);
            }
        }
        self.forward();
    }

    fn forward(&mut self) {
        let leader = self.forwarder.steady(self.next_leader(), self.cx.now);
        if self.forwarder.follow(leader) {
            self.mempool.requeue_forwarded();
        } else if !self.out.poll(self.forwarder.next_forward()) {
            return;
        }
        // Votes queue behind what we forward, so a leader that makes small blocks gets as much less.
        let scale = |full| self.epoch.block_size.of(full);
        let room =
            if leader.key == self.cx.me { usize::MAX } else { self.may_send.room(self.cx.now, &leader.key) };
        for message in self.mempool.take_forwards(self.cx.now, self.cx.seats(), room, scale) {
            self.send_forward(leader, message);
            self.forwarder.on_forwarded(&self.cx, self.timing.pace(&self.cx));
        }
        self.out.poll(self.may_send.ready_at(&leader.key));
    }

    /// If the leader may have handed over by the time that the requests arrive, whoever will lead by then gets a copy.
    fn send_forward(&mut self, leader: Leader, message: Message) {
        if self.is_term_ending() {
            let passed = self.epoch.view_timer.terms_in_transit(&self.cx, &self.timing);
            let later = self.cx.leader(View(self.safety.view().next().0.saturating_add(passed)));
            if later != leader.key && self.may_send.room(self.cx.now, &later) > 0 {
                self.forward_to(later, message.clone());
            }
        }
        self.forward_to(leader.key, message);
    }

    fn forward_to(&mut self, leader: PublicKey, message: Message) {
        if let Some(requests) = message.forwarded().filter(|_| leader != self.cx.me) {
            self.may_send.charge(self.cx.now, leader, requests.bytes().len());
        }
        self.deliver(leader, message);
    }

    /// Checks signatures a little ahead of the blocks that will carry them, if we lead or are about to.
    fn check_proposal_queue(&mut self) {
        // A payload that missed the close may be larger than a throttled view.
        if self.epoch.handover.is_closing()
            && self.next_leader().key == self.cx.me
            && !self.throttle.binds_leader(&self.cx)
        {
            for payload in self.epoch.carryover.take_new() {
                self.proposal_queue.push_carried(payload, self.cx.now, &mut self.out.rng);
            }
        }
        if self.proposal_queue.is_unused() {
            return;
        }
        let succeeds = || self.is_term_ending() && self.cx.leads(self.safety.view().next());
        let is_next = || self.next_leader().key == self.cx.me || succeeds();
        if !self.epoch.proposer.is_leading() && !is_next() {
            self.proposal_queue.expire(self.cx.now, &mut self.out);
            return;
        }
        let (pace, block_bytes) = (self.timing.pace(&self.cx), self.epoch.block_bytes());
        self.proposal_queue.check_signatures(&self.cx, pace, block_bytes, &mut self.out);
        let Some(executor) = self.mode.executor_mut() else { return };
        self.proposal_queue.check_costly(executor.directory(), &mut self.out);
    }

    /// Lists our overdue requests with every validator, and has those checked that are listed with us.
    fn exchange_overdue(&mut self) {
        let own_requests = &self.epoch.governance.own_requests;
        let list = || [own_requests.listed(self.cx.now), self.mempool.listed()].concat();
        if let Some(message) =
            self.overdue_sender.poll(&self.cx, self.may_send.listed_rate(), list, &mut self.out)
        {
            self.out.send_all(self.peers.connected_seats(&self.cx), message.clone());
            self.deliver(self.cx.me, message);
        }
        if let Some(executor) = self.mode.executor_mut() {
            self.overdue.poll(|request| executor.directory().why_skipped(request).is_some(), &mut self.out);
        }
    }

    /// Why the committed ledger would give the request no entry, if that is known. Otherwise execution will judge.
    fn why_skipped(&mut self, request: &Request) -> Option<Skip> {
        self.mode.executor_mut()?.directory().why_skipped(request)
    }

    fn explain(&mut self, call_id: CallId, connection: ConnectionId, id: RequestId, skip: Skip) {
        let routed = match CallError::for_skip(skip) {
            // A stale ledger would decline, for good, a sender or a key that it has yet to hear of.
            Some(error) if error.retry_after().is_none() && !self.gate().is_open() => {
                Routed::Reply(Err(self.gate().why_not()))
            }
            Some(error) => Routed::Reply(Err(error)),
            None => self.reads.find_receipt(call_id, connection, id, self.mode.executor()),
        };
        self.finish_call(call_id, routed);
    }

    // ---- Leading: from the queue to a QC ----

    fn lead(&mut self) {
        let may_lead = self.cx.leads(self.safety.view()) && self.can_vote() && !self.safety.has_timed_out();
        if !may_lead || self.epoch.handover.is_closing() {
            return;
        }
        if self.safety.has_lost_term() {
            return self.time_out();
        }
        // The first block builds on the high QC's, so that has to be fetched first.
        let has_base = self.epoch.tree.holds(self.safety.high_qc().vote_data.block);
        if !self.epoch.proposer.has_term() && has_base && !self.declines_to_lead() {
            self.begin_term();
        }
        let (view, waiting) = (self.safety.view(), self.proposal_queue.backlog());
        let since = self.proposal_queue.unplaced_since();
        if self.epoch.proposer.poll_backlog(&self.cx, view, waiting, since, &self.peers, &mut self.out) {
            self.timing.on_backlog();
        }
        let due = self.epoch.proposer.next_due(&self.cx, &self.safety, &self.timing, self.supply());
        if let Some(due) = due
            && let Some(body) = self.next_body(due)
        {
            self.propose(body);
            self.out.wake();
        }
    }

    fn begin_term(&mut self) {
        let ends = self.epoch.view_timer.term_ends(&self.cx, &self.timing);
        self.epoch.proposer.begin_term(
            &self.cx,
            &self.safety,
            &self.epoch.tree,
            (ends, self.epoch.budget),
            &self.peers,
            &mut self.out,
        );
        self.overdue.begin_term();
        for answer in self.epoch.governance.roll_call.heard() {
            self.proposal_queue.push_answer(answer.clone(), self.cx.now);
        }
    }

    /// Those who forwarded what is queued still hold it, and will send it to the next leader.
    fn end_term(&mut self) {
        if self.epoch.proposer.end_term() {
            self.proposal_queue.clear();
        }
    }

    /// The place of our next block, if that block may carry requests.
    fn open_slot(&self) -> Option<Slot> {
        let parent = self.epoch.proposer.parent_for_payload(&self.cx, &self.safety, &self.timing)?;
        (!blocks::voters_may_be_full(&self.safety, &self.epoch.tree)).then_some((self.safety.view(), parent))
    }

    /// The body of our next block, once it is `due` and has been built.
    fn next_body(&mut self, due: Time) -> Option<BlockBody> {
        let slot = self.open_slot();
        if let Some(slot) = slot.filter(|&slot| self.epoch.builder.has_begun(slot)) {
            self.epoch.builder.hurry(slot, &mut self.out);
            return self.epoch.builder.take(slot);
        }
        if !self.out.poll(due) {
            return None;
        }
        let (Some(slot @ (_, parent)), Some(executor)) = (slot, self.mode.executor_mut()) else {
            return Some(BlockBody::empty());
        };
        let on_branch =
            executor.tip().is_none_or(|tip| tip == parent || self.epoch.tree.descends(parent, tip));
        let block_bytes = self.epoch.block_bytes();
        let requests = self.proposal_queue.fill_block(&mut self.overdue, executor, on_branch, block_bytes);
        let (weight, is_backlogged) =
            (requests.iter().map(Request::weight).sum(), self.proposal_queue.has_full_block());
        let timeout = self.peer_timeout();
        let relays = blocks::choose_relays(
            &self.cx,
            &self.safety,
            &self.peers,
            timeout,
            weight,
            is_backlogged,
            &mut self.out.rng,
        );
        self.epoch.builder.build(
            slot,
            requests,
            relays,
            self.cx.now,
            self.timing.pace(&self.cx),
            &mut self.out,
        )
    }

    fn propose(&mut self, body: BlockBody) {
        let handover = match self.is_closed() {
            true => Some(HandoverBlock::AfterClose),
            false => self.epoch.carryover.holds(body.hash).then_some(HandoverBlock::Carried),
        };
        let content = Content { body, left: self.supply(), handover };
        let proposed = self.epoch.proposer.propose(&self.cx, &mut self.safety, &self.timing, content);
        if proposed.is_last {
            self.proposal_queue.clear();
        }
        if proposed.signed.is_err() {
            self.time_out();
        }
    }

    /// Our own block needs no checking, but takes the same way into the tree as any other.
    fn publish(&mut self, proposal: Proposal) {
        let published = self.epoch.proposer.publish(self.safety.view(), proposal, &self.peers, &mut self.out);
        let Some(Block { proposal, payload }) = published else { return };
        let at = proposal.header.reference();
        self.may_read.on_proposed(self.cx.now, payload.bytes().len());
        if self.on_header(at, &proposal) == Ok(true) {
            self.epoch.pending.on_checked(at, Verdict::Valid(payload));
        }
    }

    fn on_vote(&mut self, from: PublicKey, vote: Vote) -> Result<(), Invalid> {
        self.participation.on_vote(&self.cx, &from, vote.vote_data.view, self.safety.view());
        let is_ours = self.election.is_collector() || Collector::is_for_leader(&self.cx, &vote);
        let (Some(seat), true) = (self.cx.committee.seat_of(&from), is_ours) else { return Ok(()) };
        match self.epoch.collector.count(&self.cx, &self.safety, seat, vote, &mut self.epoch.forgers) {
            Counted::Nothing => {}
            Counted::Twice(votes) => {
                self.accuse(seat, Equivocation::TwoVotes(votes, self.cx.committee.checkpoint()))?
            }
            Counted::Certified(qc) => {
                stage(
                    if qc.vote_data.is_confirmation() { "sealed" } else { "certified" },
                    qc.vote_data.block.height,
                );
                self.observe_qc(*qc, Source::Own);
            }
        }
        Ok(())
    }

    fn announce(&mut self, qc: &Qc, source: Source) {
        let EpochState { collector, tree, .. } = &mut self.epoch;
        let to = match collector.is_for_everyone(&self.cx, &self.safety, tree, qc) {
            true => self.peers.connected(),
            false => self.election.qc_recipients(&self.cx, &self.peers, source),
        };
        self.out.send_all(to, Message::certificate(qc));
        ordering::send_in_place_of_vote(&self.cx, &self.safety, qc, source, &mut self.out);
    }

    // ---- Blocks: from the network into the tree ----

    fn on_block(&mut self, from: PublicKey, Block { proposal, payload }: Block) -> Result<(), Invalid> {
        let at = proposal.header.reference();
        if self.on_header(at, &proposal)? {
            self.epoch.pending.on_payload(at, payload)?;
            self.epoch.fetcher.on_block(&self.cx, from, at, &mut self.peers);
        }
        Ok(())
    }

    fn on_shard(&mut self, from: PublicKey, shard: Shard) -> Result<(), Invalid> {
        let at = shard.proposal.header.reference();
        let is_relayed = from != self.cx.leader(shard.proposal.header.view);
        if self.on_header(at, &shard.proposal)?
            && self.epoch.pending.on_shard(at, &shard, is_relayed, self.cx.now)?
            && is_relayed
        {
            self.peers.on_relayed(&from, self.cx.now);
        }
        if !is_relayed
            && let Some(shard) =
                self.epoch.pending.take_relay(at, shard, self.safety.view(), &self.epoch.tree)?
        {
            blocks::relay(&self.cx, from, shard, &self.peers, &mut self.out);
        }
        Ok(())
    }

    /// Admits a header if its block is of use, and returns whether the block is now pending.
    fn on_header(&mut self, at: BlockRef, proposal: &Proposal) -> Result<bool, Invalid> {
        if at.height <= self.epoch.tree.root().height || self.epoch.tree.holds(at) {
            return Ok(false);
        }
        if self.epoch.pending.contains(at) {
            return Ok(true);
        }
        let header = &proposal.header;
        // A QC proves itself, so it is worth having even from a block that is not.
        self.learn_from(&header.justify)?;
        let mut sighting = self.epoch.pending.sight(at, header, &self.safety, &self.epoch.tree);
        let leader = self.cx.committee.leader(header.view);
        if let Some(rival) = sighting.rival.take()
            && !self.epoch.governance.accuser.has_accused(leader)
        {
            let second = proposal.clone().verify(&self.cx.committee)?.into_inner();
            self.accuse(leader, Equivocation::TwoBlocks(Box::new([rival, second])))?;
        }
        if !sighting.is_wanted {
            return Ok(false);
        }
        // What we keep and pass on must hold a QC that we have verified, and one that we hold already saves a pairing.
        let mut proposal = proposal.clone();
        if let Some(known) = self.epoch.voter.known(&header.justify) {
            proposal.header.justify = Qc::clone(known);
        }
        let proposal = proposal.verify(&self.cx.committee)?;
        self.verify_qc(&header.justify)?;
        self.timing.on_header(at, header, self.safety.view(), self.cx.now);
        self.epoch.view_timer.on_header(header, self.cx.now);
        // What an old block added to our bucket at its leader may have overflowed long ago, and one that we have evicted has
        // been counted.
        if sighting.is_first {
            self.may_send.on_proposed(&self.cx.leader(header.view), header.payload_len as usize);
        }
        self.epoch.pending.admit(&self.cx, at, proposal, &sighting, &self.safety, &self.epoch.tree);
        if let Some(payload) = self.epoch.carryover.get(header) {
            self.epoch.pending.on_checked(at, Verdict::Valid(payload.clone()));
        }
        Ok(self.epoch.pending.contains(at))
    }

    /// Takes back the blocks that our own disk holds above the last commit.
    fn reload(&mut self, blocks: Vec<Block>) {
        for Block { proposal, payload } in blocks {
            if let Ok(proposal) = proposal.verify(&self.cx.committee)
                && self.verify_qc(&proposal.header.justify).is_ok()
            {
                self.epoch.pending.reload(proposal, payload, self.cx.now);
            }
        }
    }

    fn assemble_blocks(&mut self) {
        let EpochState { pending, tree, .. } = &mut self.epoch;
        pending.prune(tree.root().height);
        if matches!(&self.mode, Mode::Live(executor) if !executor.is_congested())
            && !self.out.is_log_congested()
        {
            pending.assemble(&self.cx, &self.safety, tree, &mut self.out);
        }
    }

    fn fetch_blocks(&mut self) {
        let EpochState { fetcher, pending, tree, .. } = &mut self.epoch;
        match pending.lowest_missing(&self.safety, tree) {
            Some(missing) if self.mode.is_live() => {
                if fetcher.poll(
                    &self.cx,
                    &self.safety,
                    pending,
                    missing,
                    self.timing.qc_latency(),
                    &mut self.out,
                ) {
                    fetcher.ask(&self.cx, &self.safety, tree, pending, &mut self.peers, &mut self.out);
                }
            }
            _ => fetcher.cancel(),
        }
    }

    fn serve_blocks(&mut self) {
        let EpochState { pending, tree, .. } = &self.epoch;
        let reply = |request: BlockRequest| request.reply(&self.cx, &self.safety, tree, pending);
        for (peer, message) in self.block_server.serve(self.cx.now, reply) {
            self.out.send(peer, message);
        }
        self.out.wake_at(self.block_server.deadline());
    }

    // ---- Voting, certificates and views ----

    fn vote(&mut self) {
        if self.can_vote() {
            let is_throttled = self.throttle.binds_view(&self.cx, self.epoch.view_timer.entered());
            let budget = self.epoch.budget.throttled(is_throttled);
            Voter::vote(&self.cx, &mut self.safety, &self.epoch.tree, budget, &mut self.out);
        }
    }

    fn confirm(&mut self) {
        if self.can_vote() && self.epoch.voter.take_confirmation(&self.safety, &self.epoch.tree) {
            Voter::confirm(&mut self.safety, &self.epoch.tree);
        }
    }

    fn send_vote(&mut self, vote: Vote) {
        let voted = vote.vote_data;
        stage(if voted.is_confirmation() { "confirmed" } else { "voted" }, voted.block.height);
        let mut to = self.election.vote_recipients(&self.cx, &self.peers, &voted);
        let is_for_us = to.contains(&self.cx.me);
        self.participation.on_vote(&self.cx, &self.cx.me, voted.view, self.safety.view());
        if self.participation.take_announcement(self.cx.now) {
            to = self.peers.connected();
        }
        to.retain(|peer| *peer != self.cx.me);
        self.out.send_all(to, Message::Vote(vote.clone()));
        if is_for_us {
            self.deliver(self.cx.me, Message::Vote(vote));
        }
        self.forwarder.on_vote_sent();
    }

    fn verify_qcs(&mut self) {
        for (from, qc) in self.epoch.unverified_qcs.take() {
            if !self.peers.is_banned(&from, self.cx.now)
                && let Err(invalid) = self.on_certificate(Some(from), ViewCertificate::Qc(qc))
            {
                self.ban(from, invalid);
            }
        }
    }

    /// Takes a certificate that a peer has sent alone, or that came inside another message.
    fn on_certificate(
        &mut self,
        from: Option<PublicKey>,
        certificate: ViewCertificate,
    ) -> Result<(), Invalid> {
        match certificate {
            ViewCertificate::Qc(qc) if Voter::is_news(&self.safety, &qc) => {
                let source = Source::of(&self.cx, from, &qc);
                self.observe_qc(Qc::clone(&qc).verify(&self.cx.committee)?, source);
            }
            ViewCertificate::Tc(tc) if Voter::is_tc_news(&self.safety, &tc) => {
                self.observe_tc(Tc::clone(&tc).verify(&self.cx.committee)?);
            }
            _ => {}
        }
        Ok(())
    }

    /// Verifies a QC only if it would be news.
    fn learn_from(&mut self, qc: &Qc) -> Result<(), Invalid> {
        if Voter::is_news(&self.safety, qc) { self.verify_qc(qc) } else { Ok(()) }
    }

    fn verify_qc(&mut self, qc: &Qc) -> Result<(), Invalid> {
        if self.epoch.voter.known(qc).is_none() {
            self.observe_qc(qc.clone().verify(&self.cx.committee)?, Source::Carried);
        }
        Ok(())
    }

    fn observe_qc(&mut self, qc: Verified<Qc>, source: Source) {
        if Voter::is_news(&self.safety, &qc) {
            self.announce(&qc, source);
            self.election.on_qc(&self.cx, source, &self.peers);
        }
        if qc.rank() > self.safety.high_qc().rank() {
            self.timing.on_qc(&self.cx, &qc, source, &self.safety);
            // The QCs that a node meets while it starts up may be of any age.
            if self.is_ready() {
                self.participation.on_qc(&self.cx, &qc, source == Source::Own);
            }
            if qc.vote_data.view >= self.safety.view() {
                self.epoch.view_timer.on_progress(self.cx.now);
            }
        }
        self.safety.observe_qc(&qc);
        self.epoch.collector.prune(&self.safety);
        self.epoch.voter.observe(qc, self.epoch.tree.root().height);
        self.follow_view();
    }

    fn observe_tc(&mut self, tc: Verified<Tc>) {
        self.observe_qc(tc.high_qc(), Source::Carried);
        self.safety.observe_tc(tc);
        self.follow_view();
    }

    /// Tells the parts if a certificate has moved the view.
    fn follow_view(&mut self) {
        let (view, left) = (self.safety.view(), self.epoch.view_timer.view());
        if view == left {
            return;
        }
        self.epoch.view_timer.enter(&self.cx, &self.timing, view);
        match self.safety.view_certificate() {
            ViewCertificate::Tc(tc) => {
                self.epoch.budget.on_failed();
                self.epoch.view_timer.on_failed(&self.cx, tc.view);
            }
            ViewCertificate::Qc(qc) if qc.vote_data.last => self.epoch.budget.on_handed_over(),
            ViewCertificate::Qc(_) => {}
        }
        self.timing.on_views_ended(
            view.0 - left.0,
            self.safety.high_qc().vote_data.view >= left,
            self.cx.now,
        );
        if self.cx.leads(view) && self.declines_to_lead() && !self.has_resigned {
            tracing::warn!(
                "this node's votes keep coming too late to count, so it sits out its turn as leader"
            );
        }
        ordering::send_new_view(&self.cx, &self.safety, &mut self.out);
        self.epoch.collector.prune(&self.safety);
        self.end_term();
        self.out.reached(Milestone::EnteredView(view));
        self.out.wake();
    }

    fn check_view_timeout(&mut self) {
        if self.readiness() == Readiness::Asking || !self.can_sign() || self.epoch.handover.is_closing() {
            return;
        }
        let leader = self.cx.leader(self.safety.view());
        let waiting = self.has_requests_in_flight();
        if leader != self.cx.me
            && self.epoch.view_timer.poll_probe(&self.cx, &self.timing, waiting, &mut self.out)
        {
            self.ping(vec![leader]);
        }
        let suspicion = self.suspicion_of_leader();
        let Some(expiry) = self.epoch.view_timer.poll(&self.cx, &self.timing, suspicion, &mut self.out)
        else {
            return;
        };
        if expiry == Expiry::NoProgress && waiting {
            self.epoch.block_size.abandoned();
        }
        self.time_out();
        if expiry == Expiry::Resend {
            // Whichever of two nodes is in the earlier view will be sent the way into the later.
            self.ping(self.peers.connected_seats(&self.cx));
        }
    }

    fn time_out(&mut self) {
        if self.safety.time_out().is_err() {
            return;
        }
        if self.epoch.view_timer.on_timed_out(&self.cx, &self.timing, &mut self.out) {
            let view = self.safety.view();
            let declined = match self.cx.leader(view) {
                leader if leader == self.cx.me => self.declines_to_lead(),
                leader => self.peers.has_declined(&leader, self.cx.epoch(), self.cx.now),
            };
            self.out.reached(Milestone::TimedOut { view, declined });
        }
    }

    fn on_timeout(&mut self, from: PublicKey, timeout: Timeout, high_qc: &Qc) -> Result<(), Invalid> {
        self.participation.on_timeout(&self.cx.committee, &from, self.cx.now);
        if self.cx.committee.seat_of(&from) != Some(timeout.seat) {
            return Err(Invalid::Signers);
        }
        self.learn_from(high_qc)?;
        if let Some(tc) = self.epoch.view_timer.on_timeout(&self.cx, timeout, self.safety.high_qc())? {
            self.observe_tc(tc);
        }
        Ok(())
    }

    // ---- Execution and commit ----

    /// Has blocks executed while their votes travel, so that the next vote finds the outcome that it must sign. Any that
    /// are on another branch are undone first.
    fn execute(&mut self) {
        let Mode::Live(executor) = &self.mode else { return };
        let goal = self.epoch.voter.execution_goal(&self.safety, &self.epoch.tree);
        if executor.last_sent().unwrap_or(self.epoch.tree.root()) == goal {
            return;
        }
        let branch = self.epoch.tree.path_to(goal);
        let sent = executor.sent_of(&branch);
        if sent < branch.len() {
            self.roll_back_to(sent);
        }
        let executor = self.mode.executor_mut().expect("live");
        for &at in &branch[sent..] {
            executor.execute(
                at,
                &self.epoch.tree.get(at).expect("on the branch").block,
                self.cx.now,
                &mut self.out,
            );
        }
    }

    fn roll_back_to(&mut self, kept: usize) {
        let Some(executor) = self.mode.executor_mut() else { return };
        for undone in executor.roll_back_to(kept, &mut self.out) {
            self.mempool.on_rolled_back(&undone.entries);
        }
    }

    /// Acts on the highest commit certificate whose block has been executed, and answers those who were waiting.
    fn commit(&mut self) -> Result<(), Fatal> {
        let Mode::Live(executor) = &mut self.mode else { return Ok(()) };
        let next = self.epoch.voter.next_commit(&self.epoch.tree, |block| executor.has_executed(block));
        let Some((qc, commit)) = next else { return Ok(()) };
        let commit_proof = CommitProof::Commit(Arc::new(qc.clone()));
        if self.epoch.tree.ledger_head(commit.block) != Some(commit.ledger_head) {
            return Err(Fatal::Diverged(commit.ledger_head.position));
        }
        let executions = executor.commit(commit.block.height, &commit_proof, self.cx.now, &mut self.out);
        self.has_just_synced = false;
        if !self.mempool.is_empty() {
            match ReceiptBatch::gather(&executions, &commit_proof, |id| self.mempool.remove(id)) {
                Some(batch) if batch.is_large() => self.out.work(Work::Receipts(batch)),
                Some(batch) => self.send_receipts(batch.prove()),
                None => {}
            }
        }
        if executions.iter().any(|(_, execution)| !execution.entries.is_empty()) {
            self.tell_those_left_out();
        }
        self.on_committed(Committed { executions, commit_proof: Some(commit_proof) });
        Ok(())
    }

    /// A validator that has timed out in a view which goes on committing may be getting nothing from the leader. Its
    /// clients would wait for their receipts until that turn was over.
    fn tell_those_left_out(&mut self) {
        let Some(qc) = self.safety.commit_qc() else { return };
        for seat in self.epoch.view_timer.timed_out() {
            let peer = self.cx.committee[seat].node_key;
            if peer != self.cx.me && self.peers.take_hint(&peer, self.cx.now) {
                self.out.send(peer, Message::certificate(qc));
            }
        }
    }

    fn send_receipts(&mut self, receipts: Vec<(CallId, Receipt)>) {
        receipts
            .into_iter()
            .for_each(|(call_id, receipt)| self.reply(call_id, Ok(Response::Receipt(receipt))));
    }

    /// Follows up on what the ledger has just committed, from blocks or from a replay.
    fn on_committed(&mut self, committed: Committed) {
        if let Some(CommitProof::Commit(qc)) = &committed.commit_proof {
            self.epoch.on_commit(&self.cx, qc, &committed.executions, &mut self.timing);
        }
        if !committed.executions.is_empty() {
            self.out.reached(Milestone::Committed(self.mode.position()));
        }
        let governs = committed.executions.iter().any(|(_, execution)| execution.governs);
        self.out.store(Task::Commit(committed));
        self.out.wake();
        self.reads.mark_dirty();
        if governs {
            self.on_governance();
        }
    }

    // ---- Reads ----

    fn keep_gate(&mut self) {
        // A certificate that commits nothing can bring the node into a view whose past it does not know.
        let committed_in = self.safety.commit_qc().map_or(View(0), |qc| qc.vote_data.view);
        let (inputs, view) = (self.gate_inputs(), self.safety.view().min(committed_in.next()));
        self.gate_keeper.update(inputs, || self.peers.level_at(&self.cx, view));
        if self.gate_keeper.poll_inquiry(inputs, &mut self.out) {
            self.ping(self.peers.connected_seats(&self.cx));
        }
    }

    fn serve_call(&mut self, call: OpenCall, gate: Gate) {
        let (call_id, readiness) = (call.id, self.readiness());
        let routed = self.reads.route(&self.cx, call, self.mode.executor_mut(), readiness, gate);
        self.finish_call(call_id, routed);
    }

    fn finish_call(&mut self, call_id: CallId, routed: Routed) {
        match routed {
            Routed::Waiting => {}
            Routed::Reply(result) => self.reply(call_id, result),
            Routed::Status => self.reply(call_id, Ok(Response::Status(Box::new(self.status())))),
            Routed::Submit(request, connection) => self.submit(call_id, connection, request),
            Routed::Balance(query) => self.balances.push(query),
        }
    }

    fn serve_new_calls(&mut self) {
        let gate = self.gate();
        for call in self.reads.take_new(&mut self.out) {
            self.serve_call(call, gate);
        }
    }

    fn serve_postponed_calls(&mut self) {
        let gate = self.gate();
        for call in self.reads.take_postponed(self.readiness(), gate, &mut self.out) {
            self.serve_call(call, gate);
        }
        self.reads.feed_disk(&mut self.out);
        self.out.wake_at(self.reads.deadline());
    }

    fn serve_balances(&mut self) {
        let batch =
            self.balances.take_batch(self.cx.now, self.mempool.rate_of_queue(self.cx.now), &mut self.out);
        let (position, is_readable) = (self.mode.position(), self.gate().is_open());
        self.balances.prove(&self.cx, batch, position, is_readable, &mut self.out);
    }

    fn on_read(&mut self, call_id: CallId, found: Option<Response>) {
        let result = self.reads.on_read(found);
        self.reply(call_id, result);
    }

    fn reply(&mut self, call_id: CallId, result: Result<Response, CallError>) {
        self.out.reply(&self.cx, self.mode.position(), call_id, result);
    }

    // ---- The end of an epoch ----

    /// The committee has changed, or members or what they have said on the log.
    fn on_governance(&mut self) {
        self.find_stand_ins();
        self.choose_peers();
        self.state_server.share_with(self.cx.seats());
        let seats = self.cx.committee.seats().iter();
        self.block_server.set_seats(seats.map(|seat| (seat.node_key, self.peers.flow(&seat.node_key))));
        self.read_governance();
    }

    /// Finds out which node keys may stand in for a seat, and stands in if ours is one and we have the voting key. That lasts
    /// for the rest of the epoch, so that no signature on its way to the disk finds the seat gone.
    fn find_stand_ins(&mut self) {
        let ledger = self.mode.executor().map(ExecutorHandle::committed);
        let allowed = ledger.map(|ledger| ledger.waiting_node_keys(&self.cx.committee)).unwrap_or_default();
        self.change_links(|stand_ins| stand_ins.allow(allowed));
        if let Some(seat_key) = self.stand_ins.seat_key_for(&self.cx.me)
            && let Some(seat) = self.cx.committee.seat_of(&seat_key)
            && self.safety.holds_key_of(self.cx.committee[seat].member)
        {
            self.go_by(seat_key);
            self.claim_seat(self.peers.connected());
        }
    }

    fn go_by(&mut self, name: PublicKey) {
        self.cx.me = name;
        self.safety.set_node_key(name);
    }

    fn claim_seat(&mut self, peers: Vec<PublicKey>) {
        if self.cx.stands_in()
            && let Some(proof) = self.safety.prove_stand_in(self.cx.node_key.public())
        {
            self.out.send_all(peers, Message::StandIn(proof));
        }
    }

    fn read_governance(&mut self) {
        if let Some(executor) = self.mode.executor() {
            self.throttle.on_governance(executor.committed());
            self.backfill.on_policy(executor.committed().history_policy(), &mut self.out);
            self.epoch.governance.own_requests.on_governance(&self.cx, executor.committed());
            self.epoch.governance.roll_call.on_governance(&self.cx, executor.committed(), &mut self.out);
        }
    }

    /// Says so if we lag, and slows the log for another that does. A term keeps the budget with which it began.
    fn throttle(&mut self) {
        let (position, roll_call) = (self.mode.position(), &self.epoch.governance.roll_call);
        let mean_bytes = self.mode.replay_mut().map_or(0, |replay| replay.mean_bytes());
        let head = ordering::committed_position(&self.cx, &self.safety);
        // A node's first copy of the state has no position yet. It is not behind while it keeps up with the effects.
        let is_only_new = !self.startup.is_awake()
            && self.last_state_sync.is_none()
            && self.mode.state_sync_mut().is_some_and(|client| !client.is_outrun(head));
        let is_beyond = |distance| {
            let is_beyond =
                |head: Position| Distance::of(head.0.saturating_sub(position.0), mean_bytes) > distance;
            is_beyond(head) || roll_call.is_summoned(&self.cx, is_beyond)
        };
        let standing = Standing {
            is_awake: self.startup.is_awake(),
            is_live: self.mode.is_live(),
            is_summoned: roll_call.is_summoned(&self.cx, |_| true),
            is_far: !is_only_new && is_beyond(Distance::Near),
            is_lost: is_beyond(Distance::Far),
        };
        self.lagging.poll(&self.cx, standing, &self.peers, &mut self.out);
        self.throttle.poll(&self.cx, &self.peers, &mut self.out);
        if !self.epoch.proposer.has_term() {
            self.epoch.budget = self.epoch.budget.throttled(self.throttle.binds_leader(&self.cx));
        }
    }

    /// A node answers when its own ledger calls it. It also answers a summons, if it has followed the head since it
    /// started, holds the whole state, and is within a short replay of the summoners: it will then soon be able to vote.
    fn answer_roll_call(&mut self) {
        let (is_ready, is_closing) = (self.is_ready(), self.epoch.handover.is_closing());
        let epoch::Governance { roll_call, own_requests, .. } = &mut self.epoch.governance;
        let (false, Some(member), Some(executor)) =
            (is_closing, own_requests.answers_for(&self.safety), self.mode.executor())
        else {
            return;
        };
        let is_near = |head: Position| {
            let behind = head.0.saturating_sub(executor.position().0);
            behind <= limits::SHORT_REPLAY
                && !self.cx.tuning.copy.prefers_state_sync(behind, executor.state_bytes())
        };
        let is_called = is_ready && roll_call.take_call(member);
        if is_called || (self.startup.is_awake() && roll_call.take_summons(&self.cx, is_near)) {
            self.safety.answer(member);
        }
        if let Some(pledge) = self.safety.poll_answer(&self.cx.node_key, &mut self.out.rng, self.entropy) {
            self.out.pledge(pledge);
            self.out.reached(Milestone::Answered);
        }
        roll_call.answer_summoners(&self.cx, &mut self.out);
    }

    fn attend_roll_call(&mut self) {
        let is_active = self.is_ready() && !self.epoch.handover.is_closing();
        let epoch::Governance { roll_call, own_requests, .. } = &mut self.epoch.governance;
        let (true, Some(executor)) = (is_active && own_requests.has_member(), self.mode.executor_mut())
        else {
            return;
        };
        roll_call.summon(&self.cx, executor.position(), &mut self.out);
        let directory = executor.directory();
        let has_changed = own_requests.refresh(&self.cx, directory, self.backfill.vouchable(), &mut self.out);
        if has_changed
            && let Some(member) = own_requests.member()
            && let Some((_, through)) = directory.committed().history_wanted(member)
        {
            self.backfill.reread(through, &mut self.out);
        }
        if self.safety.needs_new_key() || self.cx.stands_in() {
            own_requests.ask_for_rekeying(&self.cx, &self.safety, directory.committed(), &mut self.out);
        }
        roll_call.work_towards_close(
            &self.cx,
            directory,
            has_changed,
            &self.throttle,
            own_requests,
            &mut self.out,
        );
        if !own_requests.is_empty() {
            let leader = self.next_leader();
            if let Some(message) =
                self.epoch.governance.own_requests.poll(&self.cx, leader, &self.peers, &mut self.out)
            {
                self.send_forward(leader, message);
            }
        }
    }

    fn on_answer(&mut self, from: PublicKey, answer: Request) -> Result<(), Invalid> {
        let is_anothers = matches!(answer.operation(), Operation::Answer { .. })
            && self.peers.member_of(&from).is_some_and(|member| answer.id().sender != Sender::Node(member));
        if !is_anothers
            && self.epoch.governance.roll_call.on_answer(&self.cx, from, &answer)?
            && self.epoch.proposer.is_leading()
        {
            self.proposal_queue.push_answer(answer, self.cx.now);
        }
        Ok(())
    }

    /// Acts on an equivocation that we have seen ourselves, and tells the other validators of it.
    fn accuse(&mut self, seat: SeatIndex, equivocation: Equivocation) -> Result<(), Invalid> {
        if let Some(evidence) =
            self.epoch.governance.take_evidence(&self.cx, seat, equivocation, &mut self.out)?
        {
            self.out.send_all(self.peers.connected_seats(&self.cx), Message::Evidence(evidence));
        }
        Ok(())
    }

    fn close_epoch(&mut self) {
        if !self.epoch.handover.is_closing()
            && let Mode::Live(executor) = &self.mode
            && let Some((checkpoint, commit_qc)) = executor.committed_close(&self.cx)
        {
            self.out.reached(Milestone::CloseCommitted);
            if !self.can_sign() && self.trust.on_close(checkpoint.digest(), self.cx.now) {
                self.save_trust();
            }
            self.epoch.handover.on_close(checkpoint, commit_qc, self.cx.now);
            // From here on the queue gathers requests for the next epoch.
            self.end_term();
        }
        // Its pledge syncs the log first, so whoever signs a checkpoint can serve all that leads to it.
        if let Some(checkpoint) = self.epoch.handover.checkpoint().filter(|_| self.can_sign()) {
            _ = self.safety.sign_checkpoint(checkpoint);
        }
        let EpochState { handover, forgers, .. } = &mut self.epoch;
        if let Some(certified) = handover.poll(&self.cx, &self.peers, forgers, &mut self.out)
            && let Err(error) = self.take_checkpoint(certified)
        {
            self.epoch.checkpoints.on_rejected(&error);
        }
    }

    /// Enters the next epoch if this checkpoint begins it. One of an earlier epoch is held against the one that we know.
    ///
    /// A checkpoint that we have signed is beyond doubt. One that our ledger merely reached is not, since retired keys
    /// could have led us there, but that ledger can follow no other.
    fn take_checkpoint(&mut self, certified: CertifiedCheckpoint) -> Result<(), TrustError> {
        let (epoch, digest) = (certified.checkpoint.epoch(), certified.checkpoint.digest());
        let signed = self.safety.signed_checkpoint();
        let (own, was_wary) = (self.own_checkpoint(), self.trust.is_wary());
        if epoch == self.cx.epoch() && own.is_some_and(|own| own != digest) {
            return Err(TrustError::Overruled { pinned: epoch });
        }
        if signed == Some(digest) {
            let certified = certified.verify(&self.cx.committee)?.into_inner();
            let pinned = self.epoch.handover.take_successor(&certified.checkpoint)?;
            self.trust.pin_signed(&certified, pinned);
            if was_wary {
                self.hearing.begin_anew(self.cx.now);
            }
            self.enter_epoch(certified);
            return Ok(());
        }
        let heard = self.trust.hear(&certified, self.cx.now);
        if !was_wary && matches!(heard, Err(TrustError::Conflict(_))) {
            self.on_conflict();
        }
        if heard? {
            self.enter_epoch(certified);
        }
        Ok(())
    }

    fn on_checkpoints(
        &mut self,
        from: PublicKey,
        page: Vec<Arc<CertifiedCheckpoint>>,
    ) -> Result<(), Invalid> {
        if self.backfill.on_checkpoints(&page, self.cx.now, &mut self.out)? {
            self.on_history_changed();
        }
        for (nth, certified) in page.iter().enumerate() {
            if certified.checkpoint.epoch() == self.cx.epoch() {
                self.hearing.hold(from, &page[nth..], self.cx.now);
                self.follow_checkpoints();
                break;
            }
            if !self.take_from_peer(from, certified)? {
                return Ok(());
            }
        }
        // A page that ends before the pinned checkpoint was fetched for the backfill, which goes the other way.
        let followed = self.trust.light_client().pinned().epoch()..self.cx.epoch();
        if page.last().is_some_and(|last| followed.contains(&last.checkpoint.epoch())) {
            CheckpointFetcher::ask_for_next_page(from, &page, &mut self.out);
        }
        Ok(())
    }

    /// Whether a forged history could cost this node a key, and it has no checkpoint of its own to hold that against.
    fn must_hear_others(&self) -> bool {
        self.safety.has_key() && self.own_checkpoint().is_none()
    }

    /// Whether the ledger may follow this epoch's certificates. Retired keys could have made them if the epoch is over.
    fn may_follow_epoch(&self) -> bool {
        let has_closed = || self.strangers.shown(&self.cx).is_some() || self.trust.is_contested();
        self.hearing.is_over() && !(has_closed() && self.must_hear_others())
    }

    fn ask_after_a_stall(&mut self) {
        if self.hearing.on_commit(&self.cx, self.must_hear_others(), self.safety.committed_height()) {
            self.ping(self.peers.connected_seats(&self.cx));
            self.out.wake();
        }
    }

    fn follow_checkpoints(&mut self) {
        while !self.has_halted {
            let (waits, handover) = (self.must_hear_others(), &self.epoch.handover);
            let wait = match waits {
                false => Wait::NotAtAll,
                true if self.trust.is_wary() => Wait::ForEver,
                true => Wait::Briefly(self.strangers.shown(&self.cx)),
            };
            self.hearing.poll_opening(&self.cx, wait, &self.peers, &mut self.out);
            let (from, certified) =
                match self.hearing.poll(&self.cx, wait, |seat| handover.digest_of(seat), &mut self.out) {
                    None => return,
                    Some(Heard::Checkpoint(from, certified)) => (from, certified),
                    Some(Heard::Conflict(conflict)) => {
                        self.trust.doubt(conflict);
                        return self.on_conflict();
                    }
                };
            let taken = self.take_from_peer(from, &certified);
            if taken != Ok(true) {
                self.hearing.dismiss(&from);
            }
            if let Err(invalid) = taken {
                self.ban(from, invalid);
            }
        }
    }

    /// Returns whether the checkpoints that the peer has sent after this one are worth looking at.
    fn take_from_peer(&mut self, from: PublicKey, certified: &CertifiedCheckpoint) -> Result<bool, Invalid> {
        match self.take_checkpoint(certified.clone()) {
            Ok(()) => return Ok(true),
            // The ban spares us verifying it again and again.
            Err(TrustError::Conflict(_)) => {
                self.participation.add_rival(from);
                self.peers.ban(&from, self.cx.now);
            }
            Err(TrustError::Invalid(invalid)) => return Err(invalid),
            Err(TrustError::Diverges { from: epoch }) => {
                CheckpointFetcher::ask_now(from, epoch, &mut self.out)
            }
            Err(error) => {
                if matches!(error, TrustError::Overruled { .. }) {
                    self.participation.add_rival(from);
                }
                self.epoch.checkpoints.on_rejected(&error);
            }
        }
        Ok(false)
    }

    fn on_conflict(&mut self) {
        self.hearing.on_conflict(self.cx.now);
        self.save_trust();
        self.stop_if_in_doubt();
    }

    /// An observer that cannot tell which history is true stops. A validator goes on and refuses reads, or else the keys
    /// of a retired committee could stop the sitting one. So does one that has lost its key, and waits for another.
    fn stop_if_in_doubt(&mut self) {
        let Some(conflict) = self.trust.conflict().cloned() else { return };
        if self.cx.committee.seat_of(&self.cx.me).is_none() {
            self.halt(Action::Conflict(conflict));
        } else {
            tracing::error!("goes on voting, but serves no reads: {}", TrustError::Conflict(conflict));
        }
    }

    fn save_trust(&mut self) {
        self.out.push(Action::Trust(Box::new(self.trust.clone())));
    }

    /// The light client has moved to this checkpoint. The next epoch starts from its content alone.
    fn enter_epoch(&mut self, certified: CertifiedCheckpoint) {
        self.roll_back_to(0);
        self.end_term();
        self.timing.on_views_ended(1, true, self.cx.now);
        self.peers.retire(self.cx.committee.clone(), self.cx.now);

        self.save_trust();
        self.cx.committee = self.trust.light_client().committee().clone();
        self.cx.checkpoint = Arc::new(certified.clone());
        self.safety.begin_epoch(certified, self.cx.committee.clone());
        let early = self.epoch.begin_next(&self.cx, &self.safety).into_messages();
        let early = Vec::from_iter(early.map(|(name, message)| (self.stand_ins.peer_named(name), message)));
        self.go_by(self.cx.node_key.public());
        self.strangers.forget_stand_ins();
        self.find_stand_ins();
        self.out.store(Task::Keep(self.cx.checkpoint.clone()));
        if let Some(executor) = self.mode.executor_mut()
            && executor.head() == self.cx.initial_head()
        {
            let commit_proof = CommitProof::Checkpoint(Arc::new(self.cx.initial_head()));
            executor.adopt(&commit_proof, self.cx.now, &mut self.out).expect("it is our own head");
            self.on_committed(Committed { executions: Vec::new(), commit_proof: Some(commit_proof) });
        }
        self.mode.settle(&self.cx);
        self.record_epoch();
        self.election.begin_epoch(&self.cx, &self.peers);
        self.startup.begin_epoch(self.cx.now, &mut self.out.rng);
        self.vote_before_start = self.safety.last_vote().or(self.vote_before_start);
        self.on_governance();
        if self.must_hear_others() && self.hearing.on_news(&self.cx) {
            self.ping(self.peers.connected_seats(&self.cx));
        }
        self.out.reached(Milestone::EnteredEpoch(self.cx.epoch()));
        self.out.wake();
        early.into_iter().for_each(|(peer, message)| self.on_message(peer, message));
    }

    /// Records the latest checkpoint. One that was only heard may be forged, and the true one may seat the very key that it
    /// retires. So a key is erased only when the checkpoint that retired it is beyond doubt.
    fn record_epoch(&mut self) {
        self.safety.erase_retired_keys(self.trust.may_erase(), self.trust.light_client().pinned());
        self.out.pledge(self.safety.save());
        if let Err(why) = epoch::check_version(&self.cx) {
            tracing::error!("{why}");
        }
    }

    // ---- Catching up: startup, replay, state sync and backfill ----

    fn start_up(&mut self) {
        let committed = self.epoch.tree.root().height;
        // Once the close is committed, this committee's reports prove nothing: the next may have gone on without it.
        let is_warm = matches!(&self.mode, Mode::Live(executor) if executor.is_warm(self.cx.now));
        if is_warm && !self.epoch.handover.is_closing() {
            self.startup.on_caught_up_to(committed);
        }
        // The others may have lost a timeout that was signed before the start.
        if self.startup.poll_quorum(&self.cx, &self.safety, &self.peers, &mut self.out)
            && self.safety.has_timed_out()
        {
            self.time_out();
        }
        if self.startup.resolve_doubt(committed) {
            self.out.wake();
        }
    }

    fn replay(&mut self) -> Result<(), Fatal> {
        let executions = self.mode.executor_mut().map(|executor| executor.take_replayed(self.cx.now));
        if let Some(executions) = executions.filter(|executions| !executions.is_empty()) {
            self.on_committed(Committed { executions, commit_proof: None });
        }
        if self.mode.needs_replay(&self.cx, &self.safety, &self.epoch, self.peer_timeout(), &mut self.out) {
            self.begin_replay();
        }
        let head = ordering::committed_position(&self.cx, &self.safety);
        match self.mode.advance_replay(&self.cx, head, &mut self.peers, &mut self.out)? {
            None => {}
            Some(ReplayEnd::Abandoned) => self.begin_state_sync(),
            Some(ReplayEnd::Reached(commit_proof)) => {
                self.on_committed(Committed { executions: Vec::new(), commit_proof: Some(commit_proof) });
                self.mode.settle(&self.cx);
                self.mempool.on_replayed();
                self.out.reached(Milestone::ReplayEnded);
            }
        }
        Ok(())
    }

    fn begin_replay(&mut self) {
        let Some(mut replay) = Replay::new(&self.cx, &self.safety, self.mode.position()) else { return };
        replay.follows_sync = self.has_just_synced;
        self.roll_back_to(0);
        // Between two commit proofs the ledger is of no use, so the signing record must remember the one ahead.
        self.out.pledge_as_barrier(self.safety.save());
        if replay.goal().position > self.mode.position() {
            self.out.reached(Milestone::ReplayBegan);
        }
        self.mode.begin_replay(replay);
    }

    fn repair(&mut self, damage: &Damage) {
        if self.mode.executor().is_some() {
            self.repairs.on_damage(self.cx.now, damage);
            self.begin_state_sync();
        }
    }

    /// Drops the ledger. The node keeps its blocks, its history and its signing record.
    fn begin_state_sync(&mut self) {
        self.roll_back_to(0);
        self.end_term();
        self.out.close_ledger();
        self.epoch.governance = epoch::Governance::default();
        self.mode = Mode::StateSync(None);
        // When this pledge comes back, the log lane has drained.
        self.out.pledge_as_barrier(self.safety.save());
        self.out.reached(Milestone::StateSyncBegan);
        self.out.wake();
    }

    fn sync_state(&mut self) {
        let now = self.cx.now;
        if matches!(self.mode, Mode::StateSync(None))
            && !self.out.awaits_barrier()
            && !self.out.is_closing_ledger()
        {
            let mut client =
                StateSyncClient::new(self.cx.me, &self.cx.tuning.copy, self.repairs.take_start(), now);
            self.peers.connected().into_iter().for_each(|peer| client.connected(peer));
            self.mode = Mode::StateSync(Some(Box::new(client)));
        }
        let (true, Some(client)) = (self.may_follow_epoch(), self.mode.state_sync_mut()) else { return };
        let actions = client.advance(now);
        self.out.wake_at(client.deadline());
        if client.wants_probe(now) {
            let near = self.peers.neighbours(&self.cx).into_iter();
            client.locate(near.collect(), self.cx.round_trip);
            let peer = self.peers.pick_server(&self.cx, &mut self.out.rng);
            self.ping(peer.into_iter().collect());
        }
        actions.into_iter().for_each(|action| action.emit(&mut self.out));
    }

    fn on_state_sync_message(&mut self, from: PublicKey, message: StateSyncMessage) -> Result<(), Invalid> {
        let (id, answer) = match message {
            StateSyncMessage::Ask { id, at_least, want } => {
                let refusal =
                    self.state_server.asked(self.cx.now, self.peers.flow(&from), from, id, at_least, want);
                refusal.into_iter().for_each(|refusal| refusal.emit(&mut self.out));
                return Ok(());
            }
            StateSyncMessage::Answer { id, answer } if self.mode.state_sync_mut().is_some() => (id, answer),
            StateSyncMessage::Answer { .. } => return Ok(()),
        };
        // The sync can need a commit that only its first server had heard of. If the network is also waiting for our
        // vote, the other servers will hear of it from nobody but us. So any that refuses, or answers from before it, is told.
        if let Some(commit_proof) = answer.commit_proof() {
            self.learn_from_proof(commit_proof)?;
            let known = ordering::committed_position(&self.cx, &self.safety);
            if let Some(qc) = self.safety.commit_qc()
                && commit_proof.ledger_head().is_some_and(|head| head.position < known)
                && self.peers.take_hint(&from, self.cx.now)
            {
                self.out.send(from, Message::certificate(qc));
            }
        } else if let (StateSyncAnswer::NotNow, Some(qc)) = (&answer, self.safety.commit_qc()) {
            self.out.send(from, Message::certificate(qc));
        }
        let client = self.mode.state_sync_mut().expect("just seen");
        client.answered(self.cx.now, from, id, answer, self.trust.light_client());
        Ok(())
    }

    fn learn_from_proof(&mut self, commit_proof: &CommitProof) -> Result<(), Invalid> {
        self.cx.qc_in(commit_proof).map_or(Ok(()), |qc| self.learn_from(qc))
    }

    fn on_state_sync_stored(&mut self, result: StateSyncResult) {
        match (result, self.mode.state_sync_mut()) {
            (StateSyncResult::Served(chunk, delivery), _) => {
                match self.state_server.served(chunk, delivery) {
                    Ok(answer) => answer.emit(&mut self.out),
                    Err(damage) => self.repair(&damage),
                }
            }
            (StateSyncResult::Effects { requester, run, bytes_read }, _) => {
                self.state_server
                    .on_effects_read(self.cx.now, run, bytes_read, requester)
                    .emit(&mut self.out);
            }
            (result, Some(client)) => client.stored(self.cx.now, result),
            (_, None) => {}
        }
    }

    fn on_state_synced(&mut self, state: Option<RecoveredState>) {
        let Some(client) = self.mode.state_sync_mut() else { return };
        let opened = state.and_then(|RecoveredState { ledger, commit_proof, blocks }| {
            Some((ExecutorHandle::open(ledger, None, self.cx.now, &mut self.out).ok()?, commit_proof, blocks))
        });
        let Some((executor, commit_proof, blocks)) = opened else {
            tracing::error!("the copied pages do not give the certified root; the disk may be failing");
            return client.begin_pass();
        };
        let progress = client.progress(self.cx.now).finished();
        tracing::info!("copied the state: {progress}");
        (self.last_state_sync, self.has_just_synced) = (Some(progress), true);

        // The network has gone on since that commit, perhaps to another epoch. A replay joins the two up.
        self.out.on_logged(executor.position(), executor.position());
        self.mode = Mode::Replaying(Box::new(executor), None);
        if let Some(commit_proof) = commit_proof {
            self.learn_from_proof(&commit_proof).expect("it was verified when it came");
        }
        self.reload(blocks);
        self.on_governance();
        self.out.reached(Milestone::StateSyncEnded);
    }

    fn fill_in_history(&mut self) {
        if self.backfill.has_work() && self.is_ready() {
            let (head, timeout) = (self.mode.executor().expect("ready").head(), self.peer_timeout());
            self.backfill.poll(&self.cx, head, &mut self.peers, timeout, &mut self.out);
        }
    }

    fn on_history_changed(&mut self) {
        if self.backfill.is_complete() {
            self.out.reached(Milestone::HistoryComplete);
            self.read_governance();
        }
    }

    // ---- Serving those who catch up ----

    fn serve_state(&mut self) {
        let proved = self
            .mode
            .executor()
            .and_then(|executor| Some((executor.committed().tip(), executor.commit_proof()?)));
        let mut actions = self.state_server.expire(self.cx.now);
        actions.extend(self.state_server.advance(self.cx.now, proved));
        self.out.wake_at(self.state_server.deadline());
        actions.into_iter().for_each(|action| action.emit(&mut self.out));
    }

    fn on_fetch_entries(&mut self, peer: PublicKey, from: Position, through: Position, under: Position) {
        let request = HistoryRequest::Entries { from, through, under };
        match request.refusal(self.mode.position()) {
            Some(refusal) => self.out.send(peer, refusal),
            None => self.history_server.ask(self.peers.flow(&peer), peer, request),
        }
    }

    /// The latest is what everyone wants at a handover, so it is served from memory, as blocks are.
    fn on_fetch_checkpoints(&mut self, peer: PublicKey, from: Epoch, limit: u8) {
        let (flow, latest) = (self.peers.flow(&peer), self.cx.checkpoint.checkpoint.epoch());
        if from == latest {
            self.block_server.ask(flow, peer, BlockRequest::LatestCheckpoint);
        } else if from < latest {
            let limit = limits::CHECKPOINT_PAGE.min(limit.into());
            self.history_server.ask(flow, peer, HistoryRequest::Checkpoints { from, limit });
        }
    }

    fn on_entries_read(
        &mut self,
        requester: Requester,
        from: Position,
        under: Position,
        proved: Option<ProvedEntries>,
        bytes_read: u64,
    ) {
        match requester {
            Requester::Peer(peer) => {
                let bytes = borsh::object_length(&proved).unwrap_or(0).max(bytes_read as usize);
                self.history_server.finished(self.cx.now, peer, bytes);
                self.out.send(peer, Message::Entries { from, under, proved });
            }
            Requester::Client { call_id, commit_proof } => {
                let page =
                    proved.zip(commit_proof).map(|(proved, commit_proof)| LogPage { proved, commit_proof });
                self.on_read(call_id, page.map(Response::Log));
            }
        }
    }

    fn on_checkpoints_read(&mut self, requester: Requester, page: Vec<Arc<CertifiedCheckpoint>>) {
        match requester {
            Requester::Peer(peer) => {
                self.history_server.finished(self.cx.now, peer, borsh::object_length(&page).unwrap_or(0));
                if !page.is_empty() {
                    self.out.send(peer, Message::Checkpoints(page));
                }
            }
            Requester::Client { call_id, .. } => {
                let is_caught_up = self.gate().is_open();
                self.on_read(
                    call_id,
                    (!page.is_empty()).then_some(Response::Checkpoints { page, is_caught_up }),
                );
            }
        }
    }

    // ---- Peers ----

    fn choose_peers(&mut self) {
        let members = self.mode.executor().map(|executor| executor.committed().members());
        let observers = Vec::from_iter(members.into_iter().flatten().map(|member| member.observers));
        self.may_send
            .share_among(observers.iter().find(|keys| keys.contains(&self.cx.me)).map_or(1, Vec::len));
        self.deferred.set_observers(observers.into_iter().flatten());
        let contacts = self.mode.executor().map(|executor| executor.committed().contacts());
        let mut contacts = contacts.unwrap_or_else(|| epoch::leavers(&self.cx, &self.trust));
        // Nobody dials a waiting key, so two stand-ins would never meet.
        for contact in contacts.iter_mut().filter(|_| self.cx.stands_in()) {
            let seat_key = self.stand_ins.seat_key_for(&contact.node_key);
            if let Some(seat) = seat_key.and_then(|key| self.cx.committee.seat_of(&key)) {
                contact.address = Some(self.cx.committee[seat].address.clone());
            }
        }
        contacts.extend(self.proposed_node_keys());
        contacts.extend(self.strangers.stand_ins(&self.cx));
        self.peers.choose(&self.cx, contacts, &mut self.out);
    }

    fn proposed_node_keys(&self) -> Vec<Contact> {
        self.mode.executor().map(|executor| executor.proposed_node_keys(&self.cx)).unwrap_or_default()
    }

    fn change_links(&mut self, change: impl FnOnce(&mut StandIns) -> Vec<LinkChange>) {
        for change in change(&mut self.stand_ins) {
            match change {
                LinkChange::Up(name) => self.on_connected(name),
                LinkChange::Down(name) => self.on_disconnected(name),
            }
        }
    }

    fn on_connected(&mut self, peer: PublicKey) {
        self.claim_seat(vec![peer]);
        if !self.peers.is_measured(&peer) {
            self.prober.on_new_peer(peer);
        }
        self.peers.on_connected(peer);
        self.epoch.view_timer.on_connected(&self.cx, &peer);
        self.participation.set_whole(peer, false);
        self.participation.on_connected(&self.cx.committee, &peer, self.safety.view(), self.cx.now);
        self.ping(vec![peer]);
        self.startup.challenge(&self.cx, vec![peer], &mut self.out);
        if let Some(client) = self.mode.state_sync_mut() {
            client.connected(peer);
        }
    }

    fn on_disconnected(&mut self, peer: PublicKey) {
        self.peers.on_disconnected(&peer);
        self.overdue.on_disconnected(&peer);
        self.hearing.on_disconnected(&peer);
        self.participation.remove_rival(&peer);
        self.participation.set_whole(peer, false);
        if let Some(client) = self.mode.state_sync_mut() {
            client.disconnected(self.cx.now, peer);
        }
    }

    fn probe_peers(&mut self) {
        let can_lead_again = self.prober.note_can_lead(self.can_lead());
        if self.participation.note_whole(self.is_whole()) {
            self.out.send_all(self.peers.connected(), Message::Pong(None, self.peer_status()));
        } else if can_lead_again {
            self.out.send_all(self.peers.connected_seats(&self.cx), Message::Pong(None, self.peer_status()));
        }
        let new_peers = self.prober.poll_new_peers(&mut self.out);
        self.ping(new_peers);
        let Some(watched) = self.prober.poll_round(&self.cx, self.safety.view(), &self.peers, &mut self.out)
        else {
            return;
        };
        if self.peers.expire_retired(self.cx.now) {
            self.choose_peers();
        }
        if self.cx.stands_in() {
            self.claim_seat(self.peers.connected());
        }
        let is_asking = self.hearing.is_asking() || self.trust.is_wary();
        self.ping(if is_asking { self.peers.connected() } else { watched });
        let view_timer = &mut self.epoch.view_timer;
        let (present, slowest) = (self.peers.present_seats(&self.cx), self.peers.slowest_seat(&self.cx));
        let heeds_slowest = view_timer.on_present(&present, slowest, self.cx.now);
        self.timing.measure_quorum(&self.cx, &self.peers, heeds_slowest, view_timer.clock_allowance());
        let shortest = self.peers.quorum_round_trip(&self.cx);
        self.cx.distance = self.peers.slowed_round_trip(&self.cx).max(shortest);
        self.cx.round_trip = shortest.min(MAX_ROUND_TRIP);
        self.hear_strangers();
        self.let_doubt_lapse();
    }

    /// This follows [`Self::hear_strangers`], which has dropped the claims that waited at the conflict.
    fn let_doubt_lapse(&mut self) {
        if self.trust.is_wary()
            && !self.trust.is_contested()
            && self.hearing.is_reassured(&self.cx, &self.peers)
        {
            self.trust.lapse();
            self.hearing.begin_anew(self.cx.now);
            self.save_trust();
        }
    }

    /// A node is alone if no quorum is connected, or if nothing commits, since retired peers may hide a close. One that is
    /// wary waits for its seats, or for a digest.
    fn hear_strangers(&mut self) {
        let committee = &self.cx.committee;
        let linked = self.peers.connected_seats(&self.cx).into_iter().chain([self.cx.me]);
        let has_quorum =
            committee.weigh(linked.filter_map(|key| committee.seat_of(&key))) >= committee.quorum();
        let [is_alone, is_in_a_hearing] = [!has_quorum || self.is_stalled(), !self.may_follow_epoch()]
            .map(|holds| holds && !self.trust.is_wary());
        self.strangers.listen(self.cx.now, is_alone, is_in_a_hearing, &mut self.out);
        // What a peer has shown is heard out first.
        if self.hearing.is_pending() {
            return;
        }
        for certified in self.strangers.poll(self.cx.now) {
            if let Err(error) = self.take_checkpoint(Arc::unwrap_or_clone(certified)) {
                return self.epoch.checkpoints.on_rejected(&error);
            }
        }
        if self.strangers.let_in(self.cx.now) {
            self.choose_peers();
        }
    }

    fn on_stranger(&mut self, from: PublicKey, message: Message) {
        if let Message::StandIn(proof) = &message {
            self.strangers.on_stand_in(&self.cx, from, proof);
        }
        let own = self.own_checkpoint();
        if !self.trust.is_wary()
            && let Err(conflict) =
                self.strangers.on_message(&self.cx, (&self.trust, own), (from, message), &mut self.out)
        {
            self.trust.doubt(conflict);
            self.on_conflict();
        }
    }

    fn ping(&mut self, to: Vec<PublicKey>) {
        if !to.is_empty() {
            let status = self.peer_status();
            self.peers.ping(to, status, self.cx.now, &mut self.out);
        }
    }

    fn on_pong(&mut self, from: PublicKey, number: Option<u64>, status: PeerStatus) {
        if let Some(nonce) = number
            && let Some(queueing) = self.peers.on_pong(&from, nonce, status, self.cx.now)
        {
            match self.mode.state_sync_mut() {
                Some(client) => client.delayed(queueing),
                None => self.backfill.delayed(queueing),
            }
        }
        self.on_peer_status(from, status);
    }

    /// A peer that is ahead is asked for its checkpoints, and one in an earlier view is sent the way into ours.
    /// In a stall the other validators are sent our last commit, since no later block will tell them of it.
    fn on_peer_status(&mut self, peer: PublicKey, status: PeerStatus) {
        self.peers.on_status(&peer, status, self.cx.now);
        self.hearing.on_status(peer, status.checkpoint);
        self.participation.set_whole(peer, status.is_whole && self.peers.is_connected(&peer));
        if status.checkpoint == self.cx.committee.checkpoint() {
            self.participation.remove_rival(&peer);
            if status.view < self.safety.view() && self.peers.take_hint(&peer, self.cx.now) {
                self.out.send(peer, Message::Certificate(self.safety.view_certificate().clone()));
            } else if let Some(qc) = self.safety.commit_qc()
                && self.cx.committee.seat_of(&peer).is_some()
                && self.is_stalled()
                && self.peers.take_hint(&peer, self.cx.now)
            {
                self.out.send(peer, Message::certificate(qc));
            }
            return;
        }
        if epoch::contradicts(self.trust.light_client(), status) {
            self.participation.add_rival(peer);
        }
        if let Some(from) = CheckpointFetcher::wanted_from(&self.cx, self.trust.light_client(), status) {
            self.epoch.checkpoints.ask(&self.cx, peer, from, &mut self.peers, &mut self.out);
        }
    }

    // ---- Questions that span several parts. They change nothing. ----

    /// The digest of the checkpoint that ends this epoch, if we have signed it or our ledger has made it.
    fn own_checkpoint(&self) -> Option<Hash> {
        self.safety.signed_checkpoint().or_else(|| self.epoch.handover.checkpoint().map(Checkpoint::digest))
    }

    fn is_outdated(&self) -> bool {
        epoch::check_version(&self.cx).is_err()
    }

    fn readiness(&self) -> Readiness {
        if self.is_outdated() {
            return Readiness::CatchingUp;
        }
        let readiness = self.startup.readiness(self.mode.is_live() && !self.hearing.is_pending());
        if self.doubt().is_some() { readiness.min(Readiness::Writable) } else { readiness }
    }

    fn gate(&self) -> Gate {
        self.gate_keeper.gate(self.gate_inputs())
    }

    fn gate_inputs(&self) -> GateInputs {
        let term = self.epoch.view_timer.timeouts(&self.cx, &self.timing).term;
        let term = term.max(Duration::from_millis(self.cx.tuning.term_ms));
        GateInputs {
            now: self.cx.now,
            readiness: self.readiness(),
            position: self.mode.position(),
            committed_at: self.mode.executor().map(ExecutorHandle::committed_at).unwrap_or_default(),
            known_position: ordering::committed_position(&self.cx, &self.safety),
            turn: term.saturating_add(self.peer_timeout().saturating_mul(2)),
            least_turn: Duration::from_millis(self.cx.tuning.term_ms)
                + 2 * Duration::from_millis(self.cx.tuning.timeout_ms),
            view: (self.cx.epoch(), self.safety.view()),
        }
    }

    fn is_ready(&self) -> bool {
        self.readiness() >= Readiness::Writable
    }

    /// Why the node cannot vouch that it follows the true history, if it cannot. A validator's trust is not asked for its
    /// age, since it will be renewed by the close that the validator is about to sign.
    fn doubt(&self) -> Option<TrustError> {
        match self.trust.conflict() {
            Some(conflict) => Some(TrustError::Conflict(conflict.clone())),
            None => {
                self.trust.light_client().check(self.cx.now).err().filter(|_| self.safety.seat().is_none())
            }
        }
    }

    fn can_vote(&self) -> bool {
        self.is_ready() && self.can_sign()
    }

    fn can_sign(&self) -> bool {
        self.cosigner.can_sign(self.cx.now, &self.safety)
    }

    /// Whether the node has made up for whatever its disk may have lost, so that another's can be risked. It votes
    /// sooner, since the log must go on even if a gap can never be filled.
    ///
    /// It must hold the history. And a block must have committed at or above the last vote that it cast before it started:
    /// until then, a QC that a leader has kept to itself may depend on blocks that only the other voters still have.
    fn is_whole(&self) -> bool {
        let is_overtaken = |vote: VoteData| {
            vote.epoch < self.cx.epoch()
                || (self.safety.commit_qc().is_some_and(|qc| qc.rank() >= vote.rank())
                    && self.epoch.tree.root().height >= vote.block.height)
        };
        self.is_ready()
            && self.backfill.vouchable().history
            && self.vote_before_start.is_none_or(is_overtaken)
    }

    fn can_lead(&self) -> bool {
        self.can_vote() && !self.has_resigned && !self.declines_to_lead() && !self.safety.has_lost_term()
    }

    /// A term that has begun is always ended in good order.
    fn declines_to_lead(&self) -> bool {
        !self.epoch.proposer.has_term() && (self.has_resigned || self.timing.should_sit_out())
    }

    /// Whether the epoch has closed on the branch that has been executed.
    fn is_closed(&self) -> bool {
        self.epoch.handover.is_closing() || self.mode.executor().is_some_and(ExecutorHandle::expects_close)
    }

    /// Whether nothing has committed for longer than one failed leader would explain.
    fn is_stalled(&self) -> bool {
        let limit = 5 * self.epoch.view_timer.timeouts(&self.cx, &self.timing).stall;
        self.mode.executor().is_none_or(|executor| self.cx.now - executor.committed_at() > limit)
    }

    fn peer_timeout(&self) -> Duration {
        self.epoch.view_timer.peer_timeout(&self.cx, &self.timing)
    }

    fn supply(&self) -> Supply {
        let queue = &self.proposal_queue;
        let is_building = self.open_slot().is_some_and(|slot| self.epoch.builder.has_begun(slot));
        Supply {
            has_full_block: queue.has_full_block(),
            has_ready: is_building || queue.has_ready() || self.overdue.has_ready(),
            is_checking: queue.is_checking(),
            awaits_first_check: queue.awaits_first_check(),
            awaits_first_overdue: self.overdue.awaits_first_offer(),
            unplaced_since: queue.unplaced_since(),
            has_carried: queue.has_carried(),
            is_closed: self.is_closed(),
        }
    }

    fn next_leader(&self) -> Leader {
        let executed = self.mode.executor().and_then(ExecutorHandle::tip);
        let first = Voter::first_open_view(&self.safety, &self.epoch.tree, executed);
        Leader::next(&self.cx, first, self.epoch.handover.checkpoint(), |leader| {
            self.suspicion_of(leader).is_none()
        })
    }

    /// Whether the present term is so near its end that a later leader should be sent a copy of each request.
    fn is_term_ending(&self) -> bool {
        self.epoch.view_timer.is_ending(&self.cx, &self.timing) && !self.is_closed()
    }

    /// Nobody waits for a leader that has been proved to equivocate. The order of leaders stays as it is.
    fn suspicion_of(&self, leader: &Leader) -> Option<Suspicion> {
        let accuser = &self.epoch.governance.accuser;
        if leader.epoch == self.cx.epoch() && accuser.has_accused(self.cx.committee.leader(leader.view)) {
            return Some(Suspicion::Certain);
        }
        let timeout = self.epoch.view_timer.ping_timeout(&self.cx, &self.timing);
        self.peers.suspicion(&leader.key, leader.epoch, self.cx.now, timeout)
    }

    fn suspicion_of_leader(&self) -> Option<Suspicion> {
        let view = self.safety.view();
        if self.cx.leads(view) {
            // With nobody to hand over to, it would only race through its own views.
            (self.cx.seats() > 1 && self.declines_to_lead()).then_some(Suspicion::Certain)
        } else if self.epoch.pending.discredits(view) {
            Some(Suspicion::Certain)
        } else {
            self.suspicion_of(&Leader { epoch: self.cx.epoch(), view, key: self.cx.leader(view) })
        }
    }

    /// In blocks of this view that are not certified, or with us and so with the leader.
    fn has_requests_in_flight(&self) -> bool {
        let EpochState { tree, pending, .. } = &self.epoch;
        !self.mempool.is_empty() || Voter::has_uncertified_payload(&self.safety, tree, pending.headers())
    }

    fn peer_status(&self) -> PeerStatus {
        let (epoch, checkpoint) = (self.cx.epoch(), self.cx.committee.checkpoint());
        PeerStatus {
            epoch,
            checkpoint,
            view: self.safety.view(),
            can_lead: self.can_lead(),
            can_vote: self.can_vote(),
            delay_ms: self.timing.own_delay().as_millis().try_into().unwrap_or(u32::MAX),
            clock: self.cx.now,
            is_whole: self.is_whole(),
        }
    }

    /// What this node knows of itself and the others, for operators.
    pub fn status(&self) -> Status {
        let sources = StatusSources {
            cx: &self.cx,
            mode: &self.mode,
            safety: &self.safety,
            epoch: &self.epoch,
            timing: &self.timing,
            peers: &self.peers,
            participation: &self.participation,
            backfill: &self.backfill,
            last_state_sync: self.last_state_sync.as_ref(),
            readiness: self.readiness(),
            cosigner: self.cosigner.state(self.cx.now, &self.safety),
            is_whole: self.is_whole(),
            doubt: self.doubt(),
            is_serving: self.gate().is_open() && !self.is_stalled(),
            held_requests: self.mempool.len(),
        };
        sources.status()
    }
}
