//! The state machine itself. It holds the subsystems, and passes what one returns on to the next. The decisions are made
//! in the subsystems, whose state is private, and none holds another.
//!
//! [`Replica::take_steps`] is the table of contents. [`inputs`] says where each event goes, [`calls`] and [`links`] wire
//! up clients and peers, [`signing`] the cosigner, and [`checkpoints`] trust. [`questions`]
//! answers what takes several subsystems to know.

mod calls;
mod checkpoints;
mod inputs;
mod links;
mod questions;
mod signing;

use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::cosigning::Pairing;
use epochal_consensus::{Safety, ViewCertificate};
use epochal_ledger::Damage;
use epochal_protocol::{
    CertifiedCheckpoint, CommitProof, Entropy, Epoch, Invalid, Position, PublicKey, Request, SecretKey,
    SeededRng, Time, Vote,
};
use rand::Rng;

use crate::blocks::{Slot, SmallShardEngine};
use crate::bottleneck::LimitedTime;
use crate::context::Context;
use crate::cosigner_link::CosignerLink;
use crate::epoch::{Laggards, Lagging, Reconfiguration, Standing};
use crate::execution::{ExecutorHandle, Fatal};
use crate::limits::fraction;
use crate::mempool::Requests;
use crate::ordering::{self, Env, Expiry, Next, Orderer, Outcome, Pacemaker, Service, Supply};
use crate::outbox::Outbox;
use crate::peers::{
    Budgets, PING_PERIOD, Participation, Peers, Prober, Reach, StandIns, Suspicion, Sweep, Turn,
};
use crate::queries::{Balances, EpochGate, GateKeeper, Inquiry, ReadIndex, Reads, Trail};
use crate::record_checks::RecordChecks;
use crate::streams::TrafficClass;
use crate::sync::{CatchUp, Readiness, ReplayEnd, Serving, Startup};
use crate::trust::{self, TrustKeeper};
use crate::{
    Action, Committed, Event, Message, Milestone, Peer, Recovered, RecoveredState, SiteName, Task, Trust,
    Tuning,
};

/// A replica is woken more often than this, for its pings if for nothing else.
const LONGEST_SLEEP: Duration = fraction(PING_PERIOD, 5, 4);
/// After a pause or a leap of its clock of this length, a node may be a resumed snapshot, and challenges the committee again.
const LONG_ABSENCE: Duration = Duration::from_secs(30);

/// What a replica is given, as opposed to what it finds on its disks.
pub struct Setup {
    /// The key by which peers know this node.
    pub node_key: SecretKey,
    /// As of the last [`Action::Trust`], or else from a checkpoint that was given out of band.
    pub trust: Trust,
    /// Peers to keep in touch with, whatever the committee: for good, or until this node has entered some epoch.
    pub seeds: Vec<(Peer, Option<Epoch>)>,
    /// Where the operator says that this node runs.
    pub site: Option<SiteName>,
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
    // What is lent to every subsystem.
    cx: Context,
    safety: Safety,
    peers: Peers,
    out: Outbox,

    requests: Requests,
    ordering: Orderer,
    pacemaker: Pacemaker,
    epoch: Reconfiguration,
    trust: TrustKeeper,
    catch_up: CatchUp,
    serving: Serving,
    startup: Startup,

    lagging: Lagging,
    laggards: Laggards,

    // Clients' reads.
    gate_keeper: GateKeeper,
    epoch_gate: EpochGate,
    inquiry: Inquiry,
    trail: Trail,
    read_index: ReadIndex,
    reads: Reads,
    balances: Balances,

    // Links.
    cosigner: CosignerLink,
    record_checks: RecordChecks,
    budgets: Budgets,
    stand_ins: StandIns,
    prober: Prober,
    reach: Reach,
    turn: Turn,
    sweep: Sweep,
    participation: Participation,

    limited: LimitedTime,
    has_failed: bool,
}

impl Replica {
    /// Resumes from what the disks hold. Fails if the trusted checkpoint rules that out.
    pub fn new(setup: Setup, recovered: Recovered, now: Time) -> Result<Self, Invalid> {
        SmallShardEngine::prepare();
        let Setup { node_key, trust, seeds, site, tuning, mut rng, entropy, pairing } = setup;
        let trust = trust::starting_trust(trust, &recovered)?;
        let latest = trust.latest().clone();
        let Recovered { mut signing, state, last_commit, checkpoints, gaps, evidence, has_turn } = recovered;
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
            site,
            tuning,
            checkpoint: latest.clone(),
            committee,
            distance: Duration::ZERO,
            round_trip: Duration::ZERO,
            usual_pace: Duration::ZERO,
            epoch_length: Duration::MAX,
            full_term: Duration::ZERO,
        };

        let logged = state.as_ref().map(|state| state.ledger.tip().ledger_head.position).unwrap_or_default();
        let (startup, requests) = (Startup::new(now, &mut rng), Requests::new(rng.next_u64()));
        let mut out = Outbox::new(cx.committee.network(), rng, logged, now);
        let (catch_up, blocks) = CatchUp::new(&cx, &safety, state, gaps, checkpoints, &mut out);
        let executed = catch_up.executor().and_then(ExecutorHandle::commit_proof).cloned();
        let mut replica = Self {
            requests,
            ordering: Orderer::new(&cx, &safety, executed.as_ref()),
            pacemaker: Pacemaker::new(safety.view(), now),
            epoch: Reconfiguration::new(entropy, evidence),
            trust: TrustKeeper::new(trust, now),
            catch_up,
            serving: Serving::new(&cx),
            startup,
            lagging: Lagging::default(),
            laggards: Laggards::default(),
            gate_keeper: GateKeeper::default(),
            epoch_gate: EpochGate::default(),
            inquiry: Inquiry::default(),
            trail: Trail::default(),
            read_index: ReadIndex::default(),
            reads: Reads::default(),
            balances: Balances::default(),
            cosigner: CosignerLink::default(),
            record_checks: RecordChecks::default(),
            budgets: Budgets::default(),
            stand_ins: StandIns::default(),
            prober: Prober::default(),
            reach: Reach::default(),
            turn: Turn::new(has_turn),
            sweep: Sweep::default(),
            participation: Participation::default(),
            limited: LimitedTime::default(),
            has_failed: false,
            cx,
            safety,
            peers: Peers::new(seeds),
            out,
        };
        replica.out.store(Task::Keep(latest));
        replica.find_stand_ins();
        replica.trust.stop_if_in_conflict(&replica.cx, &mut replica.out);
        replica.record_epoch();
        replica.on_governance();
        if replica.catch_up.executor().is_none() {
            replica.begin_state_sync();
        }
        // The data can be a commit or two ahead of the signing record.
        if let Some(qc) = last_commit.as_ref().and_then(|commit_proof| replica.cx.qc_in(commit_proof)) {
            replica.order(|ordering, env| ordering.verify_qc(env, qc))?;
        }
        replica.order(|ordering, env| ordering.reload(env, blocks));
        Ok(replica)
    }

    /// Takes note of an event. What follows from it comes out of [`Self::advance`].
    pub fn handle(&mut self, now: Time, event: Event) {
        if !self.has_halted() {
            self.set_time(now);
            self.out.begin_event(now);
            self.on_event(event);
        }
    }

    /// Does all that can now be done. The actions should be on their way before it is called again.
    pub fn advance(&mut self, now: Time) -> Vec<Action> {
        self.pacemaker.on_delay(self.out.deadline(), now);
        self.set_time(now);
        self.out.begin_step(now);
        if !self.has_halted()
            && let Err(fatal) = self.take_steps()
        {
            self.on_fatal(fatal);
        }
        if !self.has_halted() {
            self.record_checks.poll(&mut self.safety, &mut self.out);
            self.cosigner.poll(now, &mut self.safety, &mut self.out);
        }
        let mut actions = self.out.take_actions();
        for action in &mut actions {
            self.stand_ins.address(action);
            if let Action::Send { to, message } = action
                && let Some(class) = message.class_of_answer()
            {
                to.iter().for_each(|peer| self.budgets.on_asked(now, &self.peers, peer, class));
            }
        }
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

    /// Charges a peer's budget for a message of this length, or else says when to try again. That time can come nearer with any
    /// turn. A shell keeps the credit of each message that it has had handled until this succeeds.
    pub fn pay(
        &mut self,
        now: Time,
        peer: &PublicKey,
        class: TrafficClass,
        length: usize,
    ) -> Result<(), Time> {
        self.budgets.pay(now, &self.peers, peer, class, length)
    }

    /// The settings, which may be changed while the replica runs.
    pub fn tuning_mut(&mut self) -> &mut Tuning {
        &mut self.cx.tuning
    }

    /// Some waits give the others time to contradict what this node believes. A pause, or a leap of its clock, gives them none.
    fn set_time(&mut self, now: Time) {
        let lost = (now - self.cx.now).saturating_sub(LONGEST_SLEEP);
        self.trust.on_time(self.cx.now, now, lost);
        if lost >= LONG_ABSENCE && self.safety.has_key() {
            self.startup.ask_again(now, &mut self.out.rng);
            self.reads.on_resumed(now);
        }
        self.cx.now = now;
    }

    /// Each step looks at the state and does what is due, so the order of events seldom matters. Any order of steps would
    /// be correct, since one that enables an earlier step asks for another turn. This one is the quickest.
    fn take_steps(&mut self) -> Result<(), Fatal> {
        self.follow_checkpoints();
        if self.has_halted() {
            return Ok(());
        }
        if self.is_outdated() {
            self.serve_only();
            return Ok(());
        }
        self.verify_qcs();
        self.order(Orderer::exchange_sums);
        self.ask_after_a_stall();
        // Bring the ledger up to date, since all that follows depends on where it stands.
        if self.may_follow_epoch() {
            self.replay()?;
            self.assemble_blocks();
            self.commit()?;
        }
        self.catch_up.observe_lag(&self.cx, &self.safety);
        self.pacemaker.on_mode(&self.cx, self.catch_up.is_live());
        self.time_recorders();
        self.close_epoch();
        self.execute();
        self.start_up();
        self.report_lag();
        // Consensus, which others are waiting for.
        self.rest();
        self.check_view_timeout();
        self.object();
        self.lead();
        self.vote();
        self.confirm();
        self.fetch_blocks();
        self.trust.fetch_checkpoints(&self.cx, &mut self.out);
        self.serve_fetches();
        // Requests and reads. What is forwarded now can share a packet with the vote above.
        self.answer_roll_call();
        self.attend_roll_call();
        self.keep_gate();
        self.serve_new_calls();
        self.run_mempool();
        self.check_proposal_queue();
        self.exchange_overdue();
        self.serve_postponed_calls();
        self.serve_read_index();
        self.serve_balances();
        // Background work.
        self.probe_peers();
        self.fill_in_history();
        self.sync_state();
        self.serving.serve_state(self.cx.now, self.catch_up.executor(), &mut self.out);
        if let Some(executor) = self.catch_up.executor_mut() {
            executor.poll(&mut self.out);
        }
        self.measure_limits();
        Ok(())
    }

    fn measure_limits(&mut self) {
        let Self { cx, safety, pacemaker, requests, .. } = &*self;
        let leaders =
            cx.leads(safety.view()).then(|| self.ordering.limit(cx, safety, pacemaker, self.supply()));
        let executors = self.catch_up.executor().and_then(ExecutorHandle::limit);
        let limits = requests.limits().into_iter().chain([leaders.flatten(), executors]);
        self.limited.observe(self.cx.now, limits.flatten());
    }

    /// A node that is too old for its epoch takes no part in it. But it may be the only one with the checkpoint that began
    /// it, or with some of the history, so it goes on serving what it has.
    fn serve_only(&mut self) {
        self.serve_fetches();
        self.serve_new_calls();
        self.requests.announce_credit(&self.cx, true, &mut self.out);
        self.serve_postponed_calls();
        self.serve_read_index();
        self.serve_balances();
        self.probe_peers();
        self.serving.serve_state(self.cx.now, self.catch_up.executor(), &mut self.out);
        if let Some(executor) = self.catch_up.executor_mut() {
            executor.poll(&mut self.out);
        }
    }

    fn on_fatal(&mut self, fatal: Fatal) {
        match fatal {
            Fatal::Damage(damage) => self.repair(&damage),
            fatal => {
                self.has_failed = true;
                self.out.push(Action::Halt(fatal.to_string()));
            }
        }
    }

    // ---- Requests: from a client's call to the leader's queue ----

    fn run_mempool(&mut self) {
        let (now, pace) = (self.cx.now, self.pacemaker.timing().pace(&self.cx));
        let is_stalled = self.requests.holds_any() && self.is_stalled();
        self.requests.announce_credit(&self.cx, is_stalled, &mut self.out);
        self.requests.check_signatures(now, pace, &mut self.out);
        if !self.requests.holds_any() {
            return;
        }
        let (lag, is_live) = (self.catch_up.lag(now), self.catch_up.is_live());
        let (may_queue, executor) =
            (self.pacemaker.is_wait_explained(&self.cx), self.catch_up.executor_mut());
        for refusal in self.requests.review(now, may_queue, lag, is_live, executor, &mut self.out) {
            self.refuse(refusal);
        }
        let (route, scale) = (self.route(), |full| self.ordering.scale(full));
        for message in self.requests.forward(&self.cx, route, pace, scale, &mut self.out) {
            self.deliver_to_self(message);
        }
    }

    /// Checks signatures a little ahead of the blocks that will carry them, if we lead or are about to.
    fn check_proposal_queue(&mut self) {
        if self.epoch.is_closing() && self.next_leader().key == self.cx.me {
            for payload in self.ordering.take_carried() {
                self.requests.push_carried(payload, self.cx.now, &mut self.out);
            }
        }
        if self.requests.is_queue_unused() {
            return;
        }
        let succeeds = || self.is_term_ending() && self.cx.leads(self.safety.view().next());
        if self.ordering.is_leading() || self.next_leader().key == self.cx.me || succeeds() {
            let (pace, bytes) = (self.pacemaker.timing().pace(&self.cx), self.ordering.block_bytes());
            self.requests.check_queue(&self.cx, pace, bytes, self.catch_up.executor_mut(), &mut self.out);
        } else {
            self.requests.expire_queue(self.cx.now, &mut self.out);
        }
    }

    /// Lists our overdue requests with every validator, and has those checked that are listed with us.
    fn exchange_overdue(&mut self) {
        let own = || self.epoch.overdue(&self.cx);
        if let Some(message) = self.requests.poll_overdue_list(&self.cx, own, &mut self.out) {
            self.send_to_committee(message);
        }
        if let Some(executor) = self.catch_up.executor_mut() {
            self.requests.check_overdue(executor, &mut self.out);
        }
    }

    // ---- Ordering ----

    /// Calls on the orderer with all that it borrows, and tells the other subsystems what has come of that.
    fn order<T>(&mut self, call: impl FnOnce(&mut Orderer, &mut Env) -> T) -> T {
        let Self { cx, safety, pacemaker, peers, out, .. } = self;
        let mut env = Env { cx, safety, pacemaker, peers, out, outcomes: Vec::new() };
        let result = call(&mut self.ordering, &mut env);
        for outcome in env.outcomes {
            match outcome {
                Outcome::TermBegan => self.requests.begin_term(self.epoch.answers(), self.cx.now),
                Outcome::TermEnded => self.requests.end_term(),
                Outcome::Renewed => self.requests.renew_term(),
                Outcome::Published { bytes } => self.budgets.on_published(self.cx.now, bytes),
                Outcome::Proposed { bytes } => self.budgets.on_proposed(self.cx.now, bytes),
                // The QCs that a node meets while it starts up may be of any age.
                Outcome::HighQc { .. } if !self.is_ready() => {}
                Outcome::HighQc { qc, is_own } => self.participation.on_qc(&self.cx, &qc, is_own),
                Outcome::MayLackView(leader) => self.ping(vec![leader]),
                Outcome::ShortOfShards => self.ping(self.peers.connected_seats(&self.cx)),
                Outcome::Accused(evidence) => self.epoch.accuse(evidence, &mut self.out),
            }
        }
        result
    }

    fn object(&mut self) {
        if self.cx.full_term.is_zero() || self.epoch.is_closing() {
            return;
        }
        let replay = self.catch_up.replayed_until().zip(self.catch_up.executor_mut());
        let missing = replay.and_then(|(until, it)| self.requests.poll_missing(until, it, &mut self.out));
        // What misses the close waits for the next epoch, whatever the leader does.
        let (executor, is_open) = (self.catch_up.executor(), !self.is_closed());
        let service = Service {
            is_ready: self.is_ready(),
            has_ledger: executor.is_some(),
            is_executing: executor.is_some_and(ExecutorHandle::is_at_work),
            lag: self.catch_up.lag(self.cx.now),
            missing: missing.filter(|_| is_open),
            with_leader: self.requests.with_leader().filter(|_| is_open),
            first_listed: self.requests.first_listed().filter(|_| is_open),
            has_own_overdue: is_open && !self.epoch.overdue(&self.cx).is_empty(),
        };
        let member = self.epoch.member();
        self.order(|ordering, env| ordering.object(env, service, member));
    }

    fn rest(&mut self) {
        let is_waiting = self.requests.holds_any()
            || (self.ordering.is_leading() && !self.requests.is_queue_unused())
            || self.epoch.has_own_requests()
            || self.epoch.open_roll_call().is_some()
            || self.is_closed()
            || self.startup.readiness(true) == Readiness::Writable;
        self.order(|ordering, env| ordering.rest(env, is_waiting));
    }

    fn lead(&mut self) {
        if !(Orderer::may_lead(&self.cx, &self.safety) && self.can_vote()) || self.epoch.is_closing() {
            return;
        }
        if self.safety.has_lost_term() {
            return self.time_out();
        }
        self.order(Orderer::begin_term);
        if self.ordering.is_resting() {
            return;
        }
        let (supply, backlog) = (self.supply(), self.requests.backlog());
        let body = match self.order(|ordering, env| ordering.next_block(env, supply, backlog)) {
            None => None,
            Some(Next::Built(body)) => Some(body),
            Some(Next::Open(slot)) => {
                let requests = self.fill_block(slot);
                let is_backlogged = self.supply().has_full_block;
                self.order(|ordering, env| ordering.build(env, slot.0, requests, is_backlogged))
            }
            Some(Next::Ahead(slot)) => {
                let requests = self.fill_block(slot);
                self.order(|ordering, env| ordering.build(env, slot.0, requests, true))
            }
        };
        if let Some(body) = body {
            let left = self.supply();
            self.order(|ordering, env| ordering.propose(env, body, left));
        }
    }

    fn supply(&self) -> Supply {
        self.requests.supply(self.is_closed())
    }

    fn fill_block(&mut self, (_, parent): Slot) -> Vec<Request> {
        let executor = self.catch_up.executor_mut().expect("a node that can vote is live");
        let on_branch = self.ordering.is_on_branch(executor, parent);
        self.requests.fill_block(executor, on_branch, self.ordering.block_bytes())
    }

    fn assemble_blocks(&mut self) {
        let has_room = self.catch_up.live().is_some_and(|executor| !executor.is_congested());
        self.order(|ordering, env| ordering.assemble_blocks(env, has_room));
    }

    fn fetch_blocks(&mut self) {
        let is_live = self.catch_up.is_live();
        self.order(|ordering, env| ordering.fetch_blocks(env, is_live));
    }

    fn vote(&mut self) {
        if self.can_vote() {
            self.order(|ordering, env| ordering.vote(env));
        }
    }

    fn confirm(&mut self) {
        if self.can_vote() {
            self.order(Orderer::confirm);
        }
    }

    fn send_vote(&mut self, vote: Vote) {
        self.participation.on_vote(&self.cx, &self.cx.me, vote.vote_data.view, self.safety.view());
        let witnesses = self.participation.take_witnesses(&self.cx, || self.peers.connected());
        if self.order(|ordering, env| ordering.send_vote(env, &vote, witnesses)) {
            self.deliver_to_self(Message::Vote(vote));
        }
        self.requests.on_vote_sent(ordering::routes::sums_votes(&self.cx, &self.peers));
    }

    fn verify_qcs(&mut self) {
        for (from, qc) in self.order(Orderer::take_deferred_qcs) {
            let certificate = ViewCertificate::Qc(qc);
            if !self.peers.is_banned(&from, self.cx.now)
                && let Err(invalid) =
                    self.order(|ordering, env| ordering.on_certificate(env, from, true, certificate))
            {
                self.ban(from, invalid);
            }
        }
        for (from, vote) in self.ordering.take_deferred_votes() {
            if !self.peers.is_banned(&from, self.cx.now)
                && let Err(invalid) = self.order(|ordering, env| ordering.on_vote(env, from, vote))
            {
                self.ban(from, invalid);
            }
        }
    }

    fn check_view_timeout(&mut self) {
        if self.readiness() == Readiness::Asking || !self.can_sign() || self.epoch.is_closing() {
            return;
        }
        let leader = self.cx.leader(self.safety.view());
        let waiting = self.requests.holds_any() || self.ordering.has_uncertified_payload(&self.safety);
        if leader != self.cx.me
            && self.pacemaker.poll_probe(&self.cx, waiting || self.ordering.was_woken(), &mut self.out)
        {
            let mut quiet = vec![leader];
            if self.pacemaker.expects_blocks(&self.cx) {
                quiet.extend(self.prober.watch_early(&self.cx, self.safety.view(), &self.peers));
            }
            self.ping(quiet);
        }
        if self.pacemaker.poll_census(&self.cx, &mut self.out) {
            self.ping(self.peers.connected_seats(&self.cx));
        }
        // If no quorum can execute blocks, the next leader can do no better, and to skip each at once would race through the views.
        let suspicion = if self.catch_up.is_live() || self.peers.can_commit_without_us(&self.cx) {
            self.ordering.suspicion_of_leader(&self.cx, &self.safety, &self.pacemaker, &self.peers)
        } else {
            None
        };
        let lacks_quorum = self.pacemaker.lacks_quorum(&self.cx, &self.peers, &mut self.out);
        let suspicion = suspicion.or(lacks_quorum.then_some(Suspicion::Likely));
        let Some(expiry) = self.pacemaker.poll(&self.cx, suspicion, &mut self.out) else { return };
        if expiry == Expiry::NoProgress && waiting {
            self.ordering.on_abandoned();
        }
        // A timeout rules out confirming an earlier view's block, so the `last` block before an absent leader would wait for the next.
        self.confirm();
        self.time_out();
        if expiry == Expiry::Resend {
            // Whichever of two nodes is in the earlier view will be sent the way into the later.
            self.ping(self.ordering.timeout_recipients(&self.cx, &self.safety, &self.peers));
        }
    }

    fn time_out(&mut self) {
        self.order(Orderer::time_out);
    }

    // ---- Execution and commit ----

    fn execute(&mut self) {
        if let Some(executor) = self.catch_up.live_mut() {
            let undone = self.ordering.execute(&self.safety, executor, self.cx.now, &mut self.out);
            self.requests.on_rolled_back(&undone);
        }
    }

    /// Undoes all that has been executed and is not committed.
    fn roll_back(&mut self) {
        if let Some(executor) = self.catch_up.executor_mut() {
            self.requests.on_rolled_back(&executor.roll_back_to(0, &mut self.out));
        }
    }

    /// Acts on the highest commit certificate whose block has been executed, and answers those who were waiting.
    fn commit(&mut self) -> Result<(), Fatal> {
        let Some(executor) = self.catch_up.live_mut() else { return Ok(()) };
        let Some((height, commit_proof)) = self.ordering.next_commit(executor)? else { return Ok(()) };
        let executions = executor.commit(height, &commit_proof, self.cx.now, &mut self.out);
        self.catch_up.on_block_committed();
        self.requests.on_committed(&executions, &commit_proof, &mut self.out);
        if executions.iter().any(|(_, execution)| !execution.entries.is_empty()) {
            self.order(|ordering, env| ordering.tell_those_left_out(env));
        }
        self.on_committed(Committed { executions, commit_proof: Some(commit_proof) });
        Ok(())
    }

    /// Follows up on what the ledger has just committed, from blocks or from a replay.
    fn on_committed(&mut self, committed: Committed) {
        if let Some(CommitProof::Commit(qc)) = &committed.commit_proof {
            self.order(|ordering, env| ordering.on_commit(env, qc, &committed.executions));
        }
        if !committed.executions.is_empty() {
            self.out.reached(Milestone::Committed(self.catch_up.position()));
        }
        self.serving.on_committed(&self.cx, &committed);
        let governs = committed.executions.iter().any(|(_, execution)| execution.governs);
        self.out.store(Task::Commit(committed));
        self.out.wake();
        self.reads.mark_dirty();
        if governs {
            self.on_governance();
        }
    }

    // ---- The end of an epoch ----

    /// The committee has changed, or members or what they have said on the log.
    fn on_governance(&mut self) {
        self.find_stand_ins();
        self.choose_peers();
        self.serving.set_seats(&self.cx, &self.peers);
        self.read_governance();
    }

    fn read_governance(&mut self) {
        self.catch_up.on_governance(&mut self.out);
        self.cx
            .set_full_term(self.catch_up.executor().and_then(|executor| executor.committed().term_seconds()));
        if let Some(executor) = self.catch_up.executor() {
            self.cx.epoch_length = executor.committed().epoch_length();
            self.laggards.on_governance(executor.committed());
            self.epoch.on_governance(&self.cx, executor.committed(), &mut self.out);
        }
    }

    /// Tells the validators if we are far behind, so that a roll call waits for us.
    fn report_lag(&mut self) {
        let (position, mean_bytes) = (self.catch_up.position(), self.catch_up.mean_bytes());
        let head = ordering::committed_position(&self.cx, &self.safety);
        // A node's first copy of the state has no position yet. It is not behind while it keeps up with the effects.
        let is_only_new = !self.startup.is_awake() && self.catch_up.keeps_up_with_first_copy(head);
        let is_far = |head: Position| Lagging::is_far(head.0.saturating_sub(position.0), mean_bytes);
        let standing = Standing {
            is_awake: self.startup.is_awake(),
            is_live: self.catch_up.is_live(),
            is_summoned: self.epoch.is_summoned(&self.cx, |_| true),
            is_far: !is_only_new && (is_far(head) || self.epoch.is_summoned(&self.cx, is_far)),
        };
        self.lagging.poll(&self.cx, standing, &self.peers, &mut self.out);
    }

    fn answer_roll_call(&mut self) {
        // A newcomer whose trust has expired would refuse the checkpoint that seats it.
        if self.cx.committee.seat_of(&self.cx.me).is_none() && self.on_conflict().is_some() {
            return;
        }
        let is_ready = self.is_ready();
        let Self { cx, safety, startup, out, .. } = self;
        if let Some(executor) = self.catch_up.executor() {
            self.epoch.answer_roll_call(cx, safety, startup.is_awake(), executor, is_ready, out);
        }
    }

    fn attend_roll_call(&mut self) {
        if !(self.is_ready() && self.epoch.can_attend()) {
            return;
        }
        let Self { cx, safety, laggards, catch_up, out, .. } = self;
        let vouchable = catch_up.vouchable();
        let executor = catch_up.executor_mut().expect("a node that is ready is live");
        let has_changed = self.epoch.attend_roll_call(cx, executor, vouchable, out);
        if has_changed && let Some(member) = self.epoch.member() {
            catch_up.reread_history(member, out);
        }
        let executor = catch_up.executor_mut().expect("a node that is ready is live");
        self.epoch.work_towards_close(cx, safety, executor, has_changed, laggards, out);
        if self.epoch.has_own_requests() {
            let route = self.route();
            if let Some(message) =
                self.epoch.poll_own_requests(&self.cx, route.leader, &self.peers, &mut self.out)
                && let Some(message) = self.requests.send_forward(&self.cx, route, message, &mut self.out)
            {
                self.deliver_to_self(message);
            }
        }
    }

    fn on_answer(&mut self, from: PublicKey, answer: Request) -> Result<(), Invalid> {
        if self.epoch.on_answer(&self.cx, &self.peers, from, &answer)? && self.ordering.is_leading() {
            self.requests.push_answer(answer, self.cx.now);
        }
        Ok(())
    }

    fn close_epoch(&mut self) {
        let can_sign = self.can_sign();
        if let Some(executor) = self.catch_up.live()
            && let Some(checkpoint) = self.epoch.close(&self.cx, executor, &mut self.out)
        {
            if !can_sign {
                self.trust.on_close(checkpoint.digest(), self.cx.now, &mut self.out);
            }
            // From here on the queue gathers requests for the next epoch.
            self.order(Orderer::end_term);
        }
        // Its pledge syncs the log first, so whoever signs a checkpoint can serve all that leads to it.
        if let Some(checkpoint) = self.epoch.checkpoint().filter(|_| can_sign) {
            _ = self.safety.sign_checkpoint(checkpoint);
        }
        if let Some(checkpoint) = self.epoch.checkpoint().filter(|_| !can_sign) {
            _ = self.safety.open_first_term(checkpoint);
        }
        if let Some(quorum) = self.safety.recorded_close() {
            self.epoch.handover().on_recorded_sum(&self.cx, quorum);
        }
        let forgers = self.ordering.forgers();
        if let Some(certified) = self.epoch.handover().poll(&self.cx, &self.peers, forgers, &mut self.out)
            && let Err(error) = self.take_checkpoint(certified)
        {
            self.trust.on_rejected(&error);
        }
    }

    /// The light client has moved to this checkpoint. The next epoch starts from its content alone.
    fn enter_epoch(&mut self, certified: CertifiedCheckpoint) {
        self.roll_back();
        self.order(Orderer::end_term);
        self.peers.retire(self.cx.committee.clone(), self.cx.now);

        self.trust.begin_epoch(&mut self.out);
        self.cx.committee = self.trust.trust().light_client().committee().clone();
        self.cx.checkpoint = Arc::new(certified.clone());
        self.safety.begin_epoch(certified, self.cx.committee.clone());
        self.ordering.begin_epoch(&self.cx, &self.safety);
        self.pacemaker.begin_epoch(&self.cx, self.safety.view());
        let early = self.epoch.begin_next();
        let early = Vec::from_iter(early.map(|(name, message)| (self.stand_ins.peer_named(name), message)));
        self.go_by(self.cx.node_key.public());
        self.find_stand_ins();
        self.out.store(Task::Keep(self.cx.checkpoint.clone()));
        if let Some(committed) = self.catch_up.adopt_checkpoint(&self.cx, &mut self.out) {
            self.on_committed(committed);
        }
        self.catch_up.settle(&self.cx);
        self.record_epoch();
        self.startup.begin_epoch(self.cx.now, &mut self.out.rng);
        self.catch_up.on_record_taken_up(&self.safety);
        self.on_governance();
        if self.trust.on_entered_epoch(&self.cx, self.own_close()) {
            self.ping_every_seat();
        }
        self.out.reached(Milestone::EnteredEpoch(self.cx.epoch()));
        self.out.wake();
        early.into_iter().for_each(|(peer, message)| self.on_message(peer, message));
    }

    /// Records the latest checkpoint. One that was only heard may be forged, and the true one may seat the very key that it
    /// retires. So a key is erased only when the checkpoint that retired it is pinned.
    fn record_epoch(&mut self) {
        let trust = self.trust.trust();
        self.safety.erase_retired_keys(trust.may_erase(), trust.light_client().pinned());
        self.out.pledge(self.safety.save());
        if let Err(why) = trust::check_version(&self.cx) {
            tracing::error!("{why}");
        }
    }

    // ---- Catching up: startup, replay, state sync and backfill ----

    fn start_up(&mut self) {
        let committed = self.ordering.committed_height();
        // Once the close is committed, this committee's reports prove nothing: the next may have gone on without it.
        let is_warm = self.catch_up.live().is_some_and(|executor| executor.is_warm(self.cx.now));
        if is_warm && !self.epoch.is_closing() {
            self.startup.on_caught_up_to(committed);
        }
        // The others may have lost a timeout that was signed before the start. And until the view's timer knows of it, the
        // node neither votes nor asks for a view in which it could. Its cosigner may come later than the quorum's reports.
        let has_quorum = self.startup.poll_quorum(&self.cx, &self.safety, &self.peers, &mut self.out);
        let is_untold = self.readiness() != Readiness::Asking && !self.pacemaker.has_timed_out();
        if self.safety.has_timed_out() && (has_quorum || (is_untold && self.can_sign())) {
            self.time_out();
        }
        if self.startup.on_committed(committed) {
            self.out.wake();
        }
    }

    fn replay(&mut self) -> Result<(), Fatal> {
        if let Some(committed) = self.catch_up.take_replayed(self.cx.now) {
            self.on_committed(committed);
        }
        let (blocks, timeout) = (self.ordering.blocks(), self.pacemaker.peer_timeout(&self.cx));
        if let Some(replay) =
            self.catch_up.plan_replay(&self.cx, &self.safety, blocks, timeout, &mut self.out)
        {
            self.roll_back();
            // Between two commit proofs the ledger is of no use, so the signing record must remember the one ahead.
            self.out.pledge_as_barrier(self.safety.save());
            self.catch_up.begin_replay(replay, &mut self.out);
        }
        match self.catch_up.advance_replay(&self.cx, &self.safety, &mut self.peers, &mut self.out)? {
            None => {}
            Some(ReplayEnd::Abandoned) => self.begin_state_sync(),
            Some(ReplayEnd::Reached(commit_proof)) => {
                self.on_committed(Committed { executions: Vec::new(), commit_proof: Some(commit_proof) });
                self.catch_up.settle(&self.cx);
                self.requests.on_replayed();
                self.out.reached(Milestone::ReplayEnded);
            }
        }
        Ok(())
    }

    fn repair(&mut self, damage: &Damage) {
        if self.catch_up.on_damage(self.cx.now, damage) {
            self.begin_state_sync();
        }
    }

    fn begin_state_sync(&mut self) {
        self.roll_back();
        self.order(Orderer::end_term);
        self.catch_up.begin_state_sync(&mut self.out);
        self.epoch.on_ledger_dropped();
        // When this pledge comes back, the log lane has drained.
        self.out.pledge_as_barrier(self.safety.save());
        self.out.reached(Milestone::StateSyncBegan);
        self.out.wake();
    }

    fn sync_state(&mut self) {
        if self.catch_up.executor().is_none() {
            let (may_follow, status) = (self.may_follow_epoch(), self.peer_status());
            self.catch_up.sync_state(&self.cx, may_follow, status, &mut self.peers, &mut self.out);
        }
    }

    fn on_state_synced(&mut self, state: Option<RecoveredState>) {
        let Some((commit_proof, blocks)) = self.catch_up.on_state_synced(&self.cx, state, &mut self.out)
        else {
            return;
        };
        if let Some(commit_proof) = commit_proof {
            self.order(|ordering, env| ordering.learn_from_proof(env, &commit_proof))
                .expect("it was verified when it came");
        }
        self.order(|ordering, env| ordering.reload(env, blocks));
        self.on_governance();
        self.out.reached(Milestone::StateSyncEnded);
    }

    fn fill_in_history(&mut self) {
        if self.catch_up.has_history_to_fetch() && self.is_ready() {
            let timeout = self.pacemaker.peer_timeout(&self.cx);
            self.catch_up.fill_in_history(&self.cx, &mut self.peers, timeout, &mut self.out);
        }
    }

    fn on_history_changed(&mut self) {
        if self.catch_up.backfill().is_complete() {
            self.out.reached(Milestone::HistoryComplete);
            self.read_governance();
        }
    }

    fn serve_fetches(&mut self) {
        self.serving.serve_log(&self.cx, &self.safety, self.ordering.blocks(), &mut self.out);
    }
}
