//! Ordering as a whole: from headers, votes and timeouts to a tree of certified blocks.
//!
//! The [`Orderer`] knows nothing of where requests come from. A leader is told its [`Supply`], and is handed the
//! requests for each block that it [opens](Next::Open). What the rest of the node must hear of comes out as [`Outcome`]s.

mod relaying;
mod resting;
mod staying;
mod vast;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochal_consensus::{BlockSizeLimit, BlockTree, Counted, Safety, ViewCertificate};
use epochal_ledger::Execution;
use epochal_protocol::limits::MAX_PAYLOAD_BYTES;
use epochal_protocol::{
    Block, BlockId, BlockRef, Checkpoint, CommitProof, Equivocation, Evidence, Height, Invalid, LedgerHead,
    MemberId, Payload, Proposal, PublicKey, Qc, Rank, Request, SeatIndex, Tc, Time, Timeout, Verified, View,
    Vote,
};

use super::carryover::Carryover;
use super::collector::{Collector, Source};
use super::evidence::{Accuser, accused_seat};
use super::leader_updates::{pass_tc_on, send_in_place_of_vote, send_new_view};
use super::lull::Lull;
use super::pacemaker::Pacemaker;
use super::proposer::{Content, HandoverBlock, Proposer, Supply};
use super::routes;
use super::solicitation::Solicitation;
use super::stay::Renewal;
use super::tc_check::TcCheck;
use super::unverified::Unverified;
use super::view_budget::ViewBudget;
use super::voter::{Voter, commits_entries};
use crate::blocks::{
    self, BlockBody, BlockBuilder, BlockFetcher, Dealer, HeldBlocks, PendingBlocks, RelayDuty, Shard,
    Shortfall, Slot, Verdict,
};
use crate::bottleneck::Limit;
use crate::context::Context;
use crate::execution::{ExecutorHandle, Fatal};
use crate::job::Work;
use crate::limits::{CARRIED_BYTES, CARRIED_SPAN};
use crate::mempool::Leader;
use crate::outbox::Outbox;
use crate::peers::{Peers, Suspicion};
use crate::trace::stage;
use crate::{Message, Milestone, ObjectionStatus};

/// What the orderer borrows for one call, and the outcomes of that call.
pub(crate) struct Env<'a> {
    pub cx: &'a Context,
    pub safety: &'a mut Safety,
    pub pacemaker: &'a mut Pacemaker,
    pub peers: &'a mut Peers,
    pub out: &'a mut Outbox,
    /// These hold even if the call fails, since a false message can carry a true certificate.
    pub outcomes: Vec<Outcome>,
}

/// Something that has happened in ordering, and concerns another subsystem.
#[derive(Debug)]
pub(crate) enum Outcome {
    /// This node has begun to lead.
    TermBegan,
    /// It will propose no more blocks in this term.
    TermEnded,
    /// Nobody has objected for a while, and the leader, who may be this node, stays.
    Renewed,
    /// It has sent out a block with this many bytes of requests.
    Published { bytes: usize },
    /// The present or the next leader, who may be this node, has proposed this many.
    Proposed { bytes: usize },
    /// A QC outranks all before it. It `is_own` if this node has collected the votes.
    HighQc { qc: Verified<Qc>, is_own: bool },
    /// This leader should be pinged, since it or this node may lack the certificate that opens its view.
    MayLackView(PublicKey),
    /// The relays of this node's site keep leaving it short, which every seat must hear.
    ShortOfShards,
    /// A seat has been proved to equivocate, for the first time in this epoch.
    Accused(Box<Evidence>),
}

/// A leader's next block.
pub(crate) enum Next {
    /// It is ready to be [proposed](Orderer::propose).
    Built(BlockBody),
    /// It may carry requests, and should be [built](Orderer::build) now.
    Open(Slot),
    /// The body for this slot has been begun, and our own queue can fill another behind it.
    Ahead(Slot),
}

/// Owns the blocks above the last commit, and this node's part in certifying them.
pub(crate) struct Orderer {
    epoch: EpochState,
    carryover: Carryover,
    shortfall: Shortfall,
    block_size: BlockSizeLimit,
    builder: BlockBuilder,
    budget: ViewBudget,
    /// The process is about to stop.
    has_resigned: bool,
    is_checking_qc: bool,
    objections: BTreeMap<MemberId, ObjectionStatus>,
}

/// The parts whose state is of one epoch. The value is replaced whole at a handover, so none can be forgotten.
struct EpochState {
    tree: BlockTree,
    pending: PendingBlocks,
    dealer: Dealer,
    relay_duty: RelayDuty,
    /// The next leader's shards, to be relayed when its view begins.
    early_shards: Vec<Shard>,
    fetcher: BlockFetcher,
    unverified: Unverified,
    voter: Voter,
    proposer: Proposer,
    collector: Collector,
    solicitation: Solicitation,
    /// The latest whole block that this node has passed on to its site.
    passed_on: Rank,
    lull: Lull,
    renewal: Renewal,
    /// This node's latest vote, and when it was last sent.
    last_vote: Option<(Vote, Time)>,
    /// How often this node has sent its timeout in the present view.
    timeouts_sent: u32,
    /// Seats that have sent a false signature share. Theirs are not counted again.
    forgers: BTreeSet<SeatIndex>,
    tc_check: TcCheck,
    accuser: Accuser,
}

impl EpochState {
    /// The tree is rooted at the ledger's last commit if that is of this epoch, and otherwise at the checkpoint.
    fn new(cx: &Context, safety: &Safety, last_commit: Option<&CommitProof>) -> Self {
        let commit = last_commit.and_then(|commit_proof| cx.qc_in(commit_proof)?.vote_data.commits);
        let tree = match commit {
            Some(commit) => BlockTree::new(commit.block, commit.ledger_head),
            None => BlockTree::new(cx.checkpoint.checkpoint.root(), cx.initial_head()),
        };
        Self {
            tree,
            pending: PendingBlocks::default(),
            dealer: Dealer::default(),
            relay_duty: RelayDuty::default(),
            early_shards: Vec::new(),
            fetcher: BlockFetcher::default(),
            unverified: Unverified::default(),
            voter: Voter::new(safety),
            proposer: Proposer::default(),
            collector: Collector::default(),
            solicitation: Solicitation::default(),
            passed_on: Rank::default(),
            lull: Lull::new(cx.now),
            renewal: Renewal::default(),
            last_vote: None,
            timeouts_sent: 0,
            forgers: BTreeSet::new(),
            tc_check: TcCheck::default(),
            accuser: Accuser::default(),
        }
    }
}

impl Orderer {
    pub fn new(cx: &Context, safety: &Safety, last_commit: Option<&CommitProof>) -> Self {
        Self {
            epoch: EpochState::new(cx, safety, last_commit),
            carryover: Carryover::default(),
            shortfall: Shortfall::default(),
            block_size: BlockSizeLimit::default(),
            builder: BlockBuilder::default(),
            budget: ViewBudget::new(cx.seats()),
            has_resigned: false,
            is_checking_qc: false,
            objections: BTreeMap::new(),
        }
    }

    /// Starts on the epoch that `cx` now names. The payloads that missed the close are kept.
    pub fn begin_epoch(&mut self, cx: &Context, safety: &Safety) {
        self.epoch = EpochState::new(cx, safety, None);
        self.builder.clear();
        self.block_size.restore();
        self.budget.begin_epoch(cx.seats());
    }

    // ---- Leading: from a supply of requests to a proposal ----

    /// Whether this node leads the view, and has not given up on it.
    pub fn may_lead(cx: &Context, safety: &Safety) -> bool {
        cx.leads(safety.view()) && !safety.has_timed_out()
    }

    /// Begins the term, if it has yet to begin and now can.
    pub fn begin_term(&mut self, env: &mut Env) {
        let EpochState { proposer, tree, .. } = &self.epoch;
        // The first block builds on the high QC's, so that has to be fetched first.
        let has_base = tree.holds(env.safety.high_qc().vote_data.block);
        if !proposer.has_term() && has_base && !self.declines_to_lead(env.pacemaker) {
            let EpochState { proposer, tree, .. } = &mut self.epoch;
            let ends = env.pacemaker.term_ends(env.cx);
            proposer.begin_term(env.cx, env.safety, tree, (ends, self.budget.for_term()), env.peers, env.out);
            env.outcomes.push(Outcome::TermBegan);
        }
    }

    pub fn end_term(&mut self, env: &mut Env) {
        if self.epoch.proposer.end_term() {
            env.outcomes.push(Outcome::TermEnded);
        }
    }

    /// Hands over as soon as it can, and begins no other term.
    pub fn resign(&mut self, now: Time) {
        self.has_resigned = true;
        self.epoch.proposer.resign(now);
    }

    /// The next block, once it is due. `waiting` requests have yet to be placed, the oldest `since` then.
    pub fn next_block(
        &mut self,
        env: &mut Env,
        supply: Supply,
        (waiting, since): (usize, Option<Time>),
    ) -> Option<Next> {
        let view = env.safety.view();
        if !env.cx.full_term.is_zero() || self.epoch.proposer.stays() {
            self.follow_stay(env);
        }
        if self.epoch.proposer.poll_backlog(env.cx, view, waiting, since, env.peers, env.out) {
            env.pacemaker.on_backlog();
        }
        let supply = self.with_building(env, supply);
        let due = self.epoch.proposer.next_due(env.cx, env.safety, env.pacemaker.timing(), supply)?;
        let slot = self.open_slot(env);
        if let Some(slot) = slot
            && self.builder.has_begun(view)
        {
            // On a fast network, a block that can take no more need not wait for those before it to be built.
            let is_full = self.block_size.has_grown() && supply.ready_bytes >= self.block_bytes();
            let ahead = (is_full && self.builder.has_room()).then_some(Next::Ahead(slot));
            return self.builder.take(view, env.out).map(Next::Built).or(ahead);
        }
        // A block that can grow no more would otherwise make the pace a limit on the rate.
        let is_largest = self.block_bytes().min(supply.ready_bytes) >= MAX_PAYLOAD_BYTES && supply.has_ready;
        (is_largest || env.out.poll(due))
            .then(|| slot.map_or_else(|| Next::Built(BlockBody::empty()), Next::Open))
    }

    /// Whether all that the executor has run lies on the way to `parent`.
    pub fn is_on_branch(&self, executor: &ExecutorHandle, parent: BlockRef) -> bool {
        executor.tip().is_none_or(|tip| tip == parent || self.epoch.tree.descends(parent, tip))
    }

    /// The place of our next block, if that block may carry requests.
    fn open_slot(&self, env: &Env) -> Option<Slot> {
        let parent = self.epoch.proposer.parent_for_payload(env.cx, env.safety, env.pacemaker.timing())?;
        (!blocks::voters_may_be_full(env.safety, &self.epoch.tree)).then_some((env.safety.view(), parent))
    }

    /// Requests that are being built into a block have left the queue, and still count as ready.
    fn with_building(&self, env: &Env, supply: Supply) -> Supply {
        let is_building = self.open_slot(env).is_some_and(|(view, _)| self.builder.has_begun(view));
        if self.epoch.proposer.awaits_budget() {
            return Supply { has_ready: false, has_full_block: false, ..supply };
        }
        Supply { has_ready: is_building || supply.has_ready, ..supply }
    }

    /// Returns a small block's body at once. A large one's comes by way of [`Self::on_built`].
    pub fn build(
        &mut self,
        env: &mut Env,
        view: View,
        requests: Vec<Request>,
        is_backlogged: bool,
    ) -> Option<BlockBody> {
        let relays = Self::relays_for(env, requests.iter().map(Request::weight).sum(), is_backlogged);
        self.builder.build(view, requests, relays, env.cx.now, env.pacemaker.timing().pace(env.cx), env.out)
    }

    pub fn on_built(&mut self, ticket: u64, body: BlockBody) {
        self.builder.on_built(ticket, body);
    }

    /// Signs the next block. `left` is the supply without it.
    pub fn propose(&mut self, env: &mut Env, body: BlockBody, left: Supply) {
        let handover = match left.is_closed {
            true => Some(HandoverBlock::AfterClose),
            false => self.carryover.holds(body.hash).then_some(HandoverBlock::Carried),
        };
        let content = Content { body, left: self.with_building(env, left), handover };
        let proposed = self.epoch.proposer.propose(env.cx, env.safety, env.pacemaker.timing(), content);
        if proposed.is_last {
            env.outcomes.push(Outcome::TermEnded);
        }
        if proposed.signed.is_err() {
            self.time_out(env);
        }
        env.out.wake();
    }

    /// Our own block needs no checking, but takes the same way into the tree as any other.
    pub fn publish(&mut self, env: &mut Env, proposal: Proposal) {
        let Some(parcel) = self.epoch.proposer.publish(env.safety.view(), proposal, env.peers, env.out)
        else {
            return;
        };
        let Block { proposal, payload } = parcel.block.clone();
        let at = proposal.header.reference();
        // Voters may be sending their votes to collectors although we expect no sums, since liars can show them other sites.
        if env.cx.is_vast() {
            self.epoch.solicitation.on_published(proposal.header.rank(), env.cx.now);
        }
        env.outcomes.push(Outcome::Published { bytes: payload.bytes().len() });
        if self.on_header(env, at, &proposal) == Ok(true) {
            self.epoch.pending.on_checked(at, Verdict::Valid(payload));
        }
        self.send_block(env, parcel);
    }

    /// The payloads that have missed the close since the last call.
    pub fn take_carried(&mut self) -> impl Iterator<Item = &Payload> {
        self.carryover.take_new()
    }

    // ---- Blocks: from the network into the tree ----

    pub fn on_block(&mut self, env: &mut Env, from: PublicKey, block: Block) -> Result<(), Invalid> {
        let at = block.header().reference();
        if self.on_header(env, at, &block.proposal)? {
            self.epoch.pending.on_payload(at, block.payload)?;
            self.epoch.fetcher.on_block(env.cx, from, at, env.peers);
        }
        self.pass_on(env, from, &block.proposal.header);
        Ok(())
    }

    /// Admits a header if its block is of use, and returns whether the block is now pending.
    pub fn on_header(&mut self, env: &mut Env, at: BlockRef, proposal: &Proposal) -> Result<bool, Invalid> {
        if at.height <= self.epoch.tree.root().height || self.epoch.tree.holds(at) {
            return Ok(false);
        }
        if self.epoch.pending.contains(at) {
            return Ok(true);
        }
        let (cx, header) = (env.cx, &proposal.header);
        // A QC proves itself, so it is worth having even from a block that is not.
        self.learn_from(env, &header.justify)?;
        let mut sighting = self.epoch.pending.sight(at, header, env.safety, &self.epoch.tree);
        let leader = cx.committee.leader(header.view);
        if let Some(rival) = sighting.rival.take()
            && !self.epoch.accuser.has_accused(leader)
        {
            let second = proposal.clone().verify(&cx.committee)?.into_inner();
            self.accuse(env, leader, Equivocation::TwoBlocks(Box::new([rival, second])))?;
        }
        if !sighting.is_wanted {
            return Ok(false);
        }
        // What we keep and pass on must hold a QC that we have verified, and one that we hold already saves a pairing.
        let mut proposal = proposal.clone();
        if let Some(known) = self.epoch.voter.known(&header.justify) {
            proposal.header.justify = Qc::clone(known);
        }
        let proposal = proposal.verify(&cx.committee)?;
        self.verify_qc(env, &header.justify)?;
        env.pacemaker.on_header(cx, at, header, env.safety.view());
        if header.view == env.safety.view() {
            self.epoch.lull.on_header(header, cx.now);
            // Nothing else comes from a vast committee's leader, whose pongs can queue behind everyone's requests.
            if cx.is_vast() && sighting.is_first {
                env.peers.on_message(&cx.leader(header.view), cx.now);
            }
        }
        // A block that we have evicted has been counted.
        if sighting.is_first {
            env.outcomes.push(Outcome::Proposed { bytes: header.payload_len as usize });
        }
        self.epoch.pending.admit(cx, at, proposal, &sighting, env.safety, &self.epoch.tree);
        if let Some(payload) = self.carryover.get(header) {
            self.epoch.pending.on_checked(at, Verdict::Valid(payload.clone()));
        }
        Ok(self.epoch.pending.contains(at))
    }

    pub fn on_payload_checked(&mut self, at: BlockRef, verdict: Verdict) {
        self.epoch.pending.on_checked(at, verdict);
    }

    /// Takes back the blocks that our own disk holds above the last commit.
    pub fn reload(&mut self, env: &mut Env, blocks: Vec<Block>) {
        for Block { proposal, payload } in blocks {
            if let Ok(proposal) = proposal.verify(&env.cx.committee)
                && self.verify_qc(env, &proposal.header.justify).is_ok()
            {
                self.epoch.pending.reload(proposal, payload, env.cx.now);
            }
        }
    }

    /// Moves pending blocks into the tree, if the executor `has_room` for them and the log has too.
    pub fn assemble_blocks(&mut self, env: &mut Env, has_room: bool) {
        let EpochState { pending, tree, dealer, .. } = &mut self.epoch;
        pending.prune(tree.root().height);
        dealer.prune(env.safety);
        if has_room && !env.out.is_log_congested() {
            pending.assemble(env.safety, tree, env.out);
        }
    }

    /// Asks for the blocks that have not come by themselves. Only a node that `is_live` could execute them.
    pub fn fetch_blocks(&mut self, env: &mut Env, is_live: bool) {
        let Env { cx, safety, pacemaker, peers, out, .. } = env;
        let EpochState { fetcher, pending, tree, .. } = &mut self.epoch;
        match pending.lowest_missing(safety, tree) {
            Some(missing) if is_live => {
                if fetcher.poll(cx, safety, pending, missing, pacemaker.timing().qc_latency(), out) {
                    fetcher.ask(cx, safety, tree, pending, peers, out);
                }
            }
            _ => fetcher.cancel(),
        }
    }

    // ---- Votes ----

    pub fn vote(&mut self, env: &mut Env) {
        self.epoch.voter.vote(env.cx, env.safety, &self.epoch.tree, &self.budget, env.out);
        if let Some((vote, sent)) = &mut self.epoch.last_vote
            && vote.vote_data.view == env.safety.view()
            && vote.vote_data.rank() > env.safety.high_qc().rank()
            && !env.cx.leads(vote.vote_data.view)
            && let Some(period) = env.pacemaker.vote_period(env.cx)
            && env.out.poll(*sent + period)
        {
            *sent = env.cx.now;
            env.out.send(env.cx.leader(vote.vote_data.view), Message::Vote(vote.clone()));
        }
    }

    pub fn confirm(&mut self, env: &mut Env) {
        if self.epoch.voter.take_confirmation(env.safety, &self.epoch.tree) {
            Voter::confirm(env.safety, &self.epoch.tree);
        }
    }

    /// Sends our vote to those who collect it, and to these `witnesses`. Returns whether this node collects it too.
    pub fn send_vote(&mut self, env: &mut Env, vote: &Vote, witnesses: Vec<PublicKey>) -> bool {
        let voted = vote.vote_data;
        if !voted.is_confirmation() {
            self.epoch.last_vote = Some((vote.clone(), env.cx.now));
        }
        stage(if voted.is_confirmation() { "confirmed" } else { "voted" }, voted.block.height);
        let others = witnesses.into_iter().chain(self.epoch.solicitation.wanted_by(env.cx, &voted));
        let mut to = routes::distinct(routes::for_vote(env.cx, env.peers, &voted).into_iter().chain(others));
        let is_for_us = to.contains(&env.cx.me);
        to.retain(|peer| *peer != env.cx.me);
        env.out.send_all(to, Message::Vote(vote.clone()));
        is_for_us
    }

    /// Keeps a vote until the next step, by when a certificate may have made it needless.
    pub fn defer_vote(&mut self, cx: &Context, peers: &Peers, from: PublicKey, vote: Vote) {
        if routes::counts_vote(cx, peers, &vote.vote_data) {
            self.epoch.unverified.push_vote(from, vote);
        }
    }

    pub fn take_deferred_votes(&mut self) -> Vec<(PublicKey, Vote)> {
        self.epoch.unverified.take_votes()
    }

    pub fn on_vote(&mut self, env: &mut Env, from: PublicKey, vote: Vote) -> Result<(), Invalid> {
        let Some(seat) = env.cx.committee.seat_of(&from) else { return Ok(()) };
        let voted = vote.vote_data;
        match self.epoch.collector.count(env.cx, env.safety, seat, vote, &mut self.epoch.forgers) {
            Counted::Nothing => self.epoch.collector.on_counted(env.cx, env.safety, env.peers, &voted),
            Counted::Twice(votes) => {
                self.accuse(env, seat, Equivocation::TwoVotes(votes, env.cx.committee.checkpoint()))?
            }
            Counted::Certified(qc) => self.on_certified(env, *qc),
        }
        Ok(())
    }

    fn on_certified(&mut self, env: &mut Env, qc: Verified<Qc>) {
        stage(if qc.vote_data.is_confirmation() { "sealed" } else { "certified" }, qc.vote_data.block.height);
        self.observe_qc(env, qc, Source::Own);
    }

    // ---- Certificates and views ----

    /// Keeps a QC that came alone until the next step, by when a higher one may have made its pairing needless.
    pub fn defer_qc(&mut self, from: PublicKey, qc: Arc<Qc>, out: &mut Outbox) {
        self.epoch.unverified.push(from, qc);
        out.wake();
    }

    /// The QCs to verify on this thread. If workers verify them, it gives one the most useful instead, unless one has such a job.
    pub fn take_deferred_qcs(&mut self, env: &mut Env) -> Vec<(PublicKey, Arc<Qc>)> {
        let mut qcs = self.epoch.unverified.take();
        if !env.cx.tuning.qcs_on_workers {
            return qcs;
        }
        qcs.retain(|(from, qc)| Voter::is_news(env.safety, qc) && !env.peers.is_banned(from, env.cx.now));
        let mut senders = BTreeSet::new();
        for (from, qc) in qcs {
            if !std::mem::replace(&mut self.is_checking_qc, true) {
                env.out.work(Work::Qc(from, qc, env.cx.committee.clone()));
            } else if senders.insert((from, qc.vote_data.is_confirmation())) {
                // Each peer's best of either kind waits, which bounds them.
                self.epoch.unverified.push(from, qc);
            }
        }
        Vec::new()
    }

    /// Takes a certificate that a peer has sent alone, or that came inside another message.
    pub fn on_certificate(
        &mut self,
        env: &mut Env,
        from: PublicKey,
        is_alone: bool,
        certificate: ViewCertificate,
    ) -> Result<(), Invalid> {
        let cx = env.cx;
        match certificate {
            ViewCertificate::Qc(qc) if Voter::is_news(env.safety, &qc) => {
                let source = Source::of(cx, is_alone.then_some(from), &qc);
                self.observe_qc(env, Qc::clone(&qc).verify(&cx.committee)?, source);
            }
            ViewCertificate::Tc(tc) if Voter::is_tc_news(env.safety, &tc) => {
                let verified = self.epoch.tc_check.verify(cx, env.peers, &from, &tc, env.out)?;
                if is_alone {
                    pass_tc_on(cx, env.peers, from, tc, env.out);
                }
                self.observe_tc(env, verified);
            }
            _ => {}
        }
        Ok(())
    }

    pub fn on_qc_checked(
        &mut self,
        env: &mut Env,
        from: PublicKey,
        qc: Result<Box<Verified<Qc>>, Invalid>,
    ) -> Result<(), Invalid> {
        self.is_checking_qc = false;
        let qc = *qc?;
        if qc.vote_data.epoch == env.cx.epoch() {
            let source = Source::of(env.cx, Some(from), &qc);
            self.observe_qc(env, qc, source);
        }
        Ok(())
    }

    /// Verifies a QC only if it would be news.
    pub fn learn_from(&mut self, env: &mut Env, qc: &Qc) -> Result<(), Invalid> {
        if Voter::is_news(env.safety, qc) { self.verify_qc(env, qc) } else { Ok(()) }
    }

    pub fn learn_from_proof(&mut self, env: &mut Env, commit_proof: &CommitProof) -> Result<(), Invalid> {
        env.cx.qc_in(commit_proof).map_or(Ok(()), |qc| self.learn_from(env, qc))
    }

    pub fn verify_qc(&mut self, env: &mut Env, qc: &Qc) -> Result<(), Invalid> {
        if self.epoch.voter.known(qc).is_none() {
            self.observe_qc(env, qc.clone().verify(&env.cx.committee)?, Source::Carried);
        }
        Ok(())
    }

    fn observe_qc(&mut self, env: &mut Env, qc: Verified<Qc>, source: Source) {
        if Voter::is_news(env.safety, &qc) {
            self.announce(env, &qc, source);
        }
        if qc.rank() > env.safety.high_qc().rank() {
            env.pacemaker.on_high_qc(env.cx, &qc, source, env.safety);
            env.outcomes.push(Outcome::HighQc { qc: qc.clone(), is_own: source == Source::Own });
        }
        env.safety.observe_qc(&qc);
        self.epoch.collector.prune(env.safety);
        self.epoch.voter.observe(qc, self.epoch.tree.root().height);
        self.follow_view(env);
    }

    fn announce(&mut self, env: &mut Env, qc: &Qc, source: Source) {
        let EpochState { collector, proposer, tree, .. } = &mut self.epoch;
        let (view, is_summed) = (qc.vote_data.view, routes::sums_votes(env.cx, env.peers));
        let is_under_way =
            (is_summed || proposer.is_leading()) && tree.head().height > qc.vote_data.block.height;
        let to = match collector.is_for_everyone(env.cx, env.safety, tree, qc) {
            // Only receipts must not wait for a site's collectors, if no later block will bring as much.
            true if is_summed && (is_under_way || !commits_entries(env.cx, env.safety, qc)) => {
                routes::for_every_seat(env.cx, env.peers, qc.rank())
            }
            true => routes::for_leaders_qc(env.cx, env.peers, is_under_way),
            false if is_summed => routes::for_summed_qc(env.cx, env.peers, &qc.vote_data),
            false if source == Source::Own => routes::for_own_qc(env.cx, env.peers, qc.rank()),
            false => Vec::new(),
        };
        env.out.send_all(to, Message::certificate(qc));
        if !is_summed || self.epoch.solicitation.is_for(view) {
            send_in_place_of_vote(env.cx, env.safety, qc, source, env.out);
        }
    }

    fn observe_tc(&mut self, env: &mut Env, tc: Verified<Tc>) {
        self.observe_qc(env, tc.high_qc(), Source::Carried);
        env.safety.observe_tc(tc);
        self.follow_view(env);
    }

    /// The safety rules have taken up a record, whose certificates have not come this way.
    pub fn on_record_taken_up(&mut self, env: &mut Env) {
        for qc in env.safety.commit_qc().into_iter().chain([env.safety.high_qc()]) {
            self.epoch.voter.observe(qc.clone(), self.epoch.tree.root().height);
        }
        self.follow_view(env);
    }

    /// Tells the parts if a certificate has moved the view.
    fn follow_view(&mut self, env: &mut Env) {
        if !env.pacemaker.follow_view(env.cx, env.safety) {
            return;
        }
        match env.safety.view_certificate() {
            ViewCertificate::Tc(_) => self.budget.on_failed(),
            ViewCertificate::Qc(qc) if qc.vote_data.last => self.budget.on_stepped_down(),
            ViewCertificate::Qc(_) => {}
        }
        let view = env.safety.view();
        self.budget.on_view();
        if env.cx.leads(view) && self.declines_to_lead(env.pacemaker) && !self.has_resigned {
            tracing::warn!(
                "this node is slower than a quorum of the others, so it sits out its turn as leader"
            );
        }
        env.outcomes.extend(send_new_view(env.cx, env.safety, env.peers, env.out).map(Outcome::MayLackView));
        self.epoch.lull.on_view(env.cx.now);
        self.epoch.timeouts_sent = 0;
        self.report_on_relays(env, view.next(), 0);
        self.relay_early_shards(env);
        self.epoch.collector.prune(env.safety);
        self.end_term(env);
        env.out.reached(Milestone::EnteredView(view));
        env.out.wake();
    }

    /// Requests have waited in vain for a block, which may have been too large for the links.
    pub fn on_abandoned(&mut self) {
        self.block_size.abandoned();
    }

    pub fn time_out(&mut self, env: &mut Env) {
        if env.safety.time_out().is_err() {
            return;
        }
        let copies = self.timeout_recipients(env.cx, env.safety, env.peers).len();
        if env.pacemaker.on_timed_out(env.cx, copies, env.out) {
            let view = env.safety.view();
            let declined = match env.cx.leader(view) {
                leader if leader == env.cx.me => self.declines_to_lead(env.pacemaker),
                leader => env.peers.has_declined(&leader, env.cx.epoch(), env.cx.now),
            };
            let leader = env.cx.committee[env.cx.committee.leader(view)].member;
            env.out.reached(Milestone::TimedOut { view, leader, declined });
        }
    }

    /// Sends our timeout to the peers who should have it.
    pub fn send_timeout(&mut self, env: &mut Env, timeout: Timeout) {
        let before = self.epoch.timeouts_sent;
        let to = routes::for_timeout(env.cx, env.peers, timeout.view, before);
        env.out.send_all(to, Message::Timeout { timeout, high_qc: Qc::clone(env.safety.high_qc()) });
        if timeout.view == env.safety.view() {
            self.epoch.timeouts_sent = before.saturating_add(1);
        }
    }

    /// Those who will be sent our next timeout.
    pub fn timeout_recipients(&self, cx: &Context, safety: &Safety, peers: &Peers) -> Vec<PublicKey> {
        routes::for_timeout(cx, peers, safety.view(), self.epoch.timeouts_sent)
    }

    pub fn on_timeout(
        &mut self,
        env: &mut Env,
        from: PublicKey,
        timeout: Timeout,
        high_qc: &Qc,
    ) -> Result<(), Invalid> {
        if env.cx.committee.seat_of(&from) != Some(timeout.seat) {
            return Err(Invalid::Signers);
        }
        self.learn_from(env, high_qc)?;
        if let Some(tc) = env.pacemaker.on_timeout(env.cx, timeout, env.safety.high_qc())? {
            pass_tc_on(env.cx, env.peers, env.cx.me, Arc::new(Tc::clone(&tc)), env.out);
            self.observe_tc(env, tc);
        }
        Ok(())
    }

    /// A validator that has timed out in a view which goes on committing may be getting nothing from the leader. Its
    /// clients would wait for their receipts until that turn was over.
    pub fn tell_those_left_out(&self, env: &mut Env) {
        let Some(qc) = env.safety.commit_qc() else { return };
        for seat in env.pacemaker.timed_out() {
            let peer = env.cx.committee[seat].node_key;
            if peer != env.cx.me && env.peers.take_hint(&peer, env.cx.now) {
                env.out.send(peer, Message::certificate(qc));
            }
        }
    }

    // ---- Equivocation ----

    /// Acts on an equivocation that we have seen ourselves, and tells the other validators of it.
    pub fn accuse(
        &mut self,
        env: &mut Env,
        seat: SeatIndex,
        equivocation: Equivocation,
    ) -> Result<(), Invalid> {
        if let Some(evidence) = self.epoch.accuser.accuse(env.cx, seat, equivocation, env.out)? {
            env.out.send_all(env.peers.connected_seats(env.cx), Message::Evidence(evidence.clone()));
            env.outcomes.push(Outcome::Accused(evidence));
        }
        Ok(())
    }

    pub fn on_evidence(&mut self, env: &mut Env, evidence: Evidence) -> Result<(), Invalid> {
        let seat = accused_seat(env.cx, &evidence)?;
        let evidence = self.epoch.accuser.accuse(env.cx, seat, evidence.equivocation, env.out)?;
        env.outcomes.extend(evidence.map(Outcome::Accused));
        Ok(())
    }

    /// Seats whose signature shares are not to be counted, on a checkpoint any more than on a block.
    pub fn forgers(&mut self) -> &mut BTreeSet<SeatIndex> {
        &mut self.epoch.forgers
    }

    // ---- Execution and commit ----

    /// Has blocks executed while their votes travel, so that the next vote finds the outcome that it must sign. Any that
    /// are on another branch are undone first, and returned.
    pub fn execute(
        &self,
        safety: &Safety,
        executor: &mut ExecutorHandle,
        now: Time,
        out: &mut Outbox,
    ) -> Vec<Execution> {
        let EpochState { voter, tree, .. } = &self.epoch;
        let goal = voter.execution_goal(safety, tree);
        if executor.last_sent().unwrap_or(tree.root()) == goal {
            return Vec::new();
        }
        let branch = tree.path_to(goal);
        let sent = executor.sent_of(&branch);
        let undone = if sent < branch.len() { executor.roll_back_to(sent, out) } else { Vec::new() };
        for &at in &branch[sent..] {
            executor.execute(at, &tree.get(at).expect("on the branch").block, now, out);
        }
        undone
    }

    /// A block has led to this ledger head, on a branch where the epoch `is_closed` or is not.
    pub fn on_executed(&mut self, at: BlockRef, ledger_head: LedgerHead, is_closed: bool) {
        self.epoch.tree.executed(at, ledger_head);
        if let Some(node) = self.epoch.tree.get(at) {
            // The first view of the next epoch must have room for them all, and for one more block.
            let most = self.budget.for_term().term.saturating_sub(MAX_PAYLOAD_BYTES);
            let room = self.block_size.committed_in(CARRIED_SPAN).min(most).max(CARRIED_BYTES);
            self.carryover.on_executed(&node.block, is_closed, room);
        }
    }

    /// The highest commit certificate whose block has been executed, with the height that it commits.
    pub fn next_commit(&self, executor: &ExecutorHandle) -> Result<Option<(Height, CommitProof)>, Fatal> {
        let next = self.epoch.voter.next_commit(&self.epoch.tree, |block| executor.has_executed(block));
        let Some((qc, commit)) = next else { return Ok(None) };
        if self.epoch.tree.ledger_head(commit.block) != Some(commit.ledger_head) {
            return Err(Fatal::Diverged(commit.ledger_head.position));
        }
        Ok(Some((commit.block.height, CommitProof::Commit(Arc::new(qc.clone())))))
    }

    /// The ledger has committed by this certificate. `executions` are those of the blocks that made entries.
    pub fn on_commit(&mut self, env: &mut Env, qc: &Qc, executions: &[(Option<BlockId>, Execution)]) {
        let EpochState { tree, voter, lull, .. } = &mut self.epoch;
        let (commit, now) = (qc.vote_data.commits.expect("a commit certificate commits"), env.cx.now);
        for node in tree.path_to(commit.block).into_iter().filter_map(|at| tree.get(at)) {
            self.budget.on_committed(env.cx, node.header(), env.safety.view());
            if node.header().last {
                env.pacemaker.on_stepped_down(env.cx, node.header().view);
            }
        }
        env.safety.observe_commit(tree, commit.block);
        tree.commit(commit.block, commit.ledger_head);
        voter.on_committed(commit.block.height);
        lull.on_commit(now);
        self.renew(env, qc.vote_data.view, &commit);
        if !executions.is_empty() || qc.vote_data.last {
            env.pacemaker.on_commit(qc.vote_data.view);
        }
        if !executions.is_empty() {
            let entries = executions.iter().flat_map(|(_, execution)| &execution.entries);
            let transfers =
                entries.map(|entry| entry.request().map_or(0, |(request, _)| request.transfer_count()));
            self.block_size.committed(
                transfers.map(BlockSizeLimit::entries_for).sum(),
                env.cx.least_pace(),
                now,
            );
        }
    }

    // ---- Questions. They change nothing. ----

    pub fn blocks(&self) -> HeldBlocks<'_> {
        let EpochState { tree, pending, fetcher, .. } = &self.epoch;
        HeldBlocks { tree, pending, fetcher }
    }

    /// The height of the last block that the ledger has committed.
    pub fn committed_height(&self) -> Height {
        self.epoch.tree.root().height
    }

    /// The bytes of requests that our next block should carry.
    pub fn block_bytes(&self) -> usize {
        self.block_size
            .bytes()
            .min(self.epoch.proposer.earned_budget().unwrap_or(self.budget.for_term()).block)
    }

    /// What our next block is waiting for, if we have a term in this view.
    pub fn limit(
        &self,
        cx: &Context,
        safety: &Safety,
        pacemaker: &Pacemaker,
        supply: Supply,
    ) -> Option<Limit> {
        let has_a_block = supply.ready_bytes >= self.block_bytes();
        Some(match self.epoch.proposer.limit(cx, safety, pacemaker.timing(), supply)? {
            Limit::Pace | Limit::Proposing if supply.has_waiting_job && !has_a_block => Limit::LeaderChecks,
            Limit::Pace | Limit::Requests if self.builder.has_begun(safety.view()) => Limit::Proposing,
            Limit::Pace if has_a_block => Limit::BlockSize,
            limit => limit,
        })
    }

    /// Shrinks an amount as much as blocks have had to shrink.
    pub fn scale(&self, full: usize) -> usize {
        self.block_size.of(full)
    }

    pub fn is_short_of_shards(&self, now: Time) -> bool {
        self.shortfall.is_short(now)
    }

    pub fn is_leading(&self) -> bool {
        self.epoch.proposer.is_leading()
    }

    /// Whether this node would take its next turn.
    pub fn is_willing_to_lead(&self, pacemaker: &Pacemaker) -> bool {
        !self.has_resigned && !self.declines_to_lead(pacemaker)
    }

    /// A term that has begun is always ended in good order.
    fn declines_to_lead(&self, pacemaker: &Pacemaker) -> bool {
        let timing = pacemaker.timing();
        !self.epoch.proposer.has_term()
            && (self.has_resigned || timing.should_sit_out() || timing.is_sluggish())
    }

    /// Whether blocks of this view carry requests, and are not certified.
    pub fn has_uncertified_payload(&self, safety: &Safety) -> bool {
        Voter::has_uncertified_payload(safety, &self.epoch.tree, self.epoch.pending.headers())
    }

    /// Who will make the next block that could take a request, given the last block that has been `executed`, and the
    /// checkpoint if the epoch has `closed`.
    pub fn next_leader(
        &self,
        cx: &Context,
        safety: &Safety,
        pacemaker: &Pacemaker,
        peers: &Peers,
        executed: Option<BlockRef>,
        closed: Option<&Checkpoint>,
    ) -> Leader {
        let first = Voter::first_open_view(safety, &self.epoch.tree, executed);
        Leader::next(cx, first, closed, |leader| self.suspicion_of(cx, pacemaker, peers, leader).is_none())
    }

    /// How sure this node is that the view will fail for want of its leader.
    pub fn suspicion_of_leader(
        &self,
        cx: &Context,
        safety: &Safety,
        pacemaker: &Pacemaker,
        peers: &Peers,
    ) -> Option<Suspicion> {
        let view = safety.view();
        if cx.leads(view) {
            // With nobody to follow it, it would only race through its own views.
            (cx.seats() > 1 && self.declines_to_lead(pacemaker)).then_some(Suspicion::Certain)
        } else if self.epoch.pending.discredits(view) {
            Some(Suspicion::Certain)
        } else {
            let leader = Leader { epoch: cx.epoch(), view, key: cx.leader(view) };
            self.suspicion_of(cx, pacemaker, peers, &leader)
        }
    }

    /// Nobody waits for a leader that has been proved to equivocate. The order of leaders stays as it is.
    fn suspicion_of(
        &self,
        cx: &Context,
        pacemaker: &Pacemaker,
        peers: &Peers,
        leader: &Leader,
    ) -> Option<Suspicion> {
        if leader.epoch == cx.epoch() && self.epoch.accuser.has_accused(cx.committee.leader(leader.view)) {
            return Some(Suspicion::Certain);
        }
        let timeout = pacemaker.ping_timeout(cx, leader.view, peers.distance(&leader.key));
        peers.suspicion(&leader.key, leader.epoch, cx.now, timeout)
    }
}
