//! A leader's term: when to propose, what the header says, and how the block leaves.
//!
//! A leader's blocks form one branch, on top of the high QC that it held when its term began.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_consensus::{BlockTree, Safety, SafetyError, ViewCertificate};
use epochal_protocol::{Block, BlockRef, Header, Height, Proposal, Qc, Time, View};

use super::leader_updates::send_tc;
use super::timing::Timing;
use super::view_budget::TermBudget;
use super::{routes, slew};
use crate::blocks::{BlockBody, Parcel, Shards, is_long_stall};
use crate::bottleneck::Limit;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::{MAX_ROUND_TRIP, Peers};
use crate::trace::{self, stage};
use crate::{Confirm, Message};

/// Beside checking a block of this many bytes, one more pairing is little, however scarce processors are.
const LARGE_BLOCK_BYTES: usize = 192 << 10;
/// Where large blocks follow one another fast, confirming no more often than this keeps the cost to a few percent.
const LARGE_BLOCK_PERIOD: Duration = Duration::from_millis(50);
/// From this round trip on, many blocks fit in a round, and a confirmation saves more than a sooner block could.
const FAR: Duration = Duration::from_millis(30);
/// A leader has a backlog if what is waiting would take it longer than this to place.
const BACKLOG_DELAY: Duration = Duration::from_millis(50);
/// What other nodes held for a leader has reached it by this time into its term. The most distant need a round trip.
const OPENING: Duration = MAX_ROUND_TRIP.saturating_add(Duration::from_millis(50));
/// Its checks are waited for only if they have had this much of the term, so a short term waits for no check but its first.
const SLOW_CHECK: Duration = Duration::from_millis(750);
/// What has ended a rest is probably a request, which should not wait behind an empty block.
const WAKING: Duration = Duration::from_millis(25);
/// Proposals that may be with the cosigner at once, so that the round trip to it does not set the pace.
const MAX_UNSIGNED: usize = 4;

/// Proposes blocks while this node leads.
#[derive(Debug, Default)]
pub(crate) struct Proposer {
    term: Option<Term>,
}

#[derive(Debug)]
struct Term {
    began: Time,
    ends: Time,
    rested_until: Time,
    /// The justify until one of our own blocks is certified. A QC of an earlier view that comes late is off our
    /// branch, and may even stand higher than the block that would carry it.
    base: Qc,
    base_time: Time,
    /// Our latest block, its time, and the height of its justify.
    tip: BlockRef,
    tip_time: Time,
    justified: Height,
    proposed_at: Option<Time>,
    /// What the latest block had to do with a handover.
    handover: Option<HandoverBlock>,
    /// Whether the latest block was left empty on purpose, so that the next need not wait.
    left_empty: bool,
    /// Our blocks that a client may be waiting on, and that no proposal has yet set out to commit.
    awaited: VecDeque<Height>,
    /// Whether the last leader stepped down in good order, and neither it nor we have left any request uncommitted. Such a
    /// term needs only its first block and its `last`, whose votes commit the first.
    is_idle: bool,
    /// The requests in our blocks so far, and the bytes of their payloads.
    placed: usize,
    bytes: usize,
    budget: TermBudget,
    /// The committed bytes that add to the budget.
    earned: usize,
    /// Whether it still earns more. A term that has spent its budget then waits for more, and does not end.
    stays: bool,
    /// Whether we have yet to see if the term is leaving a backlog.
    is_unjudged: bool,
    /// Whether the `last` block has been proposed.
    is_over: bool,
    /// When we last asked for a block to be confirmed.
    confirmed_at: Time,
    /// The blocks whose signatures have yet to be released, oldest first, and the latest whose signature has been.
    unsigned: VecDeque<Unsigned>,
    published: BlockRef,
    has_published: bool,
}

#[derive(Debug)]
struct Unsigned {
    at: BlockRef,
    body: BlockBody,
    handover: Option<HandoverBlock>,
}

/// What the proposal queue has to offer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Supply {
    pub has_full_block: bool,
    /// The weight of the requests that have been checked.
    pub ready_bytes: usize,
    pub has_ready: bool,
    /// More will be ready soon.
    pub is_checking: bool,
    /// A whole job of requests has yet to begin being checked.
    pub has_waiting_job: bool,
    /// Nothing has been checked yet for this term.
    pub awaits_first_check: bool,
    /// Overdue requests are listed, and no block of this term could take any.
    pub awaits_first_overdue: bool,
    /// When the oldest check that is unfinished, or whose requests are not all in blocks, was first waited for.
    pub unplaced_since: Option<Time>,
    /// The next payload is one that missed the last epoch's close.
    pub has_carried: bool,
    /// Our branch has closed the epoch, so what we propose now is only spread for the next.
    pub is_closed: bool,
}

/// What goes into the next block.
#[derive(Debug)]
pub(crate) struct Content {
    pub body: BlockBody,
    /// What is left in the queue.
    pub left: Supply,
    pub handover: Option<HandoverBlock>,
}

/// A block that requests wait for in a handover. It is always confirmed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum HandoverBlock {
    /// It follows the close, so its commit is the close's too.
    AfterClose,
    /// It repeats a payload of the last epoch.
    Carried,
}

/// A block that has just been proposed.
#[derive(Debug)]
pub(crate) struct Proposed {
    pub is_last: bool,
    /// Whether it was signed. It is [published](Proposer::publish) when the signature is released.
    pub signed: Result<(), SafetyError>,
}

impl Supply {
    /// A leader that is short of processors may need longer than a term to check its first requests. If it stepped down in
    /// good order, so would every other, and nothing would ever commit. It stays until they are checked, or until it is
    /// timed out, which makes the timeouts back off.
    ///
    /// Any peer can make the first batch a trivial one. A short term then ends with a backlog, and so leads to long ones. A long
    /// term has nothing to lead to, so it also stays until the requests of its opening are checked and in blocks. A leader that is
    /// merely overloaded has long placed those.
    ///
    /// A leader that overstays leaves the next no time, and a third of the stake could so keep two thirds of the terms from
    /// reporting a backlog. A term with unplaced requests therefore stays until it can be judged.
    ///
    /// A step-down stops timeouts from growing, so it must have placed an overdue request if there is one. Attackers could
    /// otherwise vote only in the terms that end a stall with empty blocks.
    ///
    /// Nor does a leader step down once it has closed the epoch. That would only interrupt the spreading of what missed it.
    fn lets_term_end(self, term: &Term) -> bool {
        let is_stuck =
            |since: Time| since < term.began + OPENING && since.max(term.began) + SLOW_CHECK < term.ends;
        let is_held = self.unplaced_since.is_some_and(|since| term.is_unjudged || is_stuck(since));
        let has_begun = !self.awaits_first_check && !self.awaits_first_overdue;
        term.is_full() || (has_begun && !is_held && !self.is_closed)
    }
}

impl Term {
    /// A view's first block is empty if the validity rules demand it. After a timeout it is empty in any case, because
    /// all that is uncommitted waits for its QC.
    fn next_is_empty(&self, cx: &Context, safety: &Safety, timing: &Timing) -> bool {
        let after_timeout = matches!(safety.view_certificate(), ViewCertificate::Tc(_));
        let is_hurried = after_timeout && timing.window(cx, false) > 1;
        self.is_full()
            || (self.proposed_at.is_none() && (is_hurried || !self.base.opens_window(safety.view())))
    }

    /// The first proposal waits for the disks. Others that were signed meanwhile would be stale by the time that they left.
    fn has_room_to_sign(&self) -> bool {
        self.unsigned.len() < if self.has_published { MAX_UNSIGNED } else { 1 }
    }

    /// Whether another payload could take the view beyond what validators vote for. The term then ends at once.
    fn is_full(&self) -> bool {
        let budget = self.budget.with(self.earned);
        self.bytes + budget.block > budget.term
    }

    /// Whether confirming the next block is worth the pairing that it costs every validator. It always is for a block
    /// whose QC will come after the term has ended, since no block of ours will carry that QC.
    fn wants_confirmation(&self, cx: &Context, timing: &Timing, content: &Content) -> bool {
        let (bytes, is_backlogged) = (content.body.weight, content.left.has_full_block);
        let is_ending = cx.now + timing.qc_latency() >= self.ends || content.handover.is_some();
        let is_large = bytes >= LARGE_BLOCK_BYTES && cx.now - self.confirmed_at >= LARGE_BLOCK_PERIOD;
        match cx.tuning.confirm {
            Confirm::Never => false,
            Confirm::Ending => is_ending,
            // Confirmations double the work of its collectors, so they stop once rounds queue for long enough to slow the pace.
            Confirm::Gainful if cx.is_vast() => {
                is_ending || (bytes > 0 && timing.pace(cx) <= timing.beat(cx))
            }
            Confirm::Gainful => is_ending || is_large || (!is_backlogged && timing.favours_confirming(cx)),
            Confirm::Always => true,
        }
    }
}

impl Proposer {
    /// Whether a term has begun in this view, even if its `last` block has been proposed.
    pub fn has_term(&self) -> bool {
        self.term.is_some()
    }

    /// Whether more blocks will be proposed in this view.
    pub fn is_leading(&self) -> bool {
        self.term.as_ref().is_some_and(|term| !term.is_over)
    }

    /// Begins a term on the high QC's block, which must be in the tree. After a timeout, voters need our TC to accept it.
    pub fn begin_term(
        &mut self,
        cx: &Context,
        safety: &Safety,
        tree: &BlockTree,
        (ends, budget): (Time, TermBudget),
        peers: &Peers,
        out: &mut Outbox,
    ) {
        send_tc(safety, || routes::for_every_seat(cx, peers, safety.view()), out);
        let base = safety.high_qc().vote_data.block;
        assert!(self.term.is_none() && tree.holds(base));
        let mut uncommitted = tree.ancestry(base).take_while(|node| node.at.height > tree.root().height);
        let is_idle = matches!(safety.view_certificate(), ViewCertificate::Qc(qc) if qc.vote_data.last)
            && uncommitted.all(|node| node.header().payload_len == 0);
        self.term = Some(Term {
            is_idle,
            began: cx.now,
            ends,
            rested_until: Time(0),
            base: Qc::clone(safety.high_qc()),
            base_time: tree.time_of(base),
            tip: base,
            tip_time: tree.time_of(base),
            justified: base.height,
            proposed_at: None,
            handover: None,
            left_empty: false,
            awaited: VecDeque::new(),
            placed: 0,
            bytes: 0,
            budget,
            earned: 0,
            stays: false,
            is_unjudged: true,
            is_over: false,
            confirmed_at: Time(0),
            unsigned: VecDeque::new(),
            published: base,
            has_published: false,
        });
    }

    /// The network has rested until `now`, and the term begins afresh.
    pub fn on_rested(&mut self, now: Time, ends: Time) {
        if let Some(term) = &mut self.term {
            (term.rested_until, term.ends) = (now, ends);
        }
    }

    /// Whether the term was last [known](Self::follow) to be earning more budget.
    pub fn stays(&self) -> bool {
        self.term.as_ref().is_some_and(|term| term.stays)
    }

    /// The term `ends` then at the latest. So many of its bytes have been committed and have `earned` more, unless objections have stopped that.
    pub fn follow(&mut self, now: Time, ends: Time, earned: Option<usize>) {
        if let Some(term) = &mut self.term {
            (term.earned, term.stays) = (term.earned.max(earned.unwrap_or(0)), earned.is_some());
            term.ends = term.ends.min(if term.is_full() && !term.stays { now } else { ends });
        }
    }

    /// Whether no more requests can be proposed until some have been committed.
    pub fn awaits_budget(&self) -> bool {
        self.term.as_ref().is_some_and(|term| term.stays && term.is_full())
    }

    /// The term's budget, if it has added to that.
    pub fn earned_budget(&self) -> Option<TermBudget> {
        self.term.as_ref().filter(|term| term.earned > 0).map(|term| term.budget.with(term.earned))
    }

    /// Makes the next block the `last`.
    pub fn resign(&mut self, now: Time) {
        if let Some(term) = &mut self.term {
            term.ends = now;
        }
    }

    /// Forgets the term, and returns whether it was cut short.
    pub fn end_term(&mut self) -> bool {
        self.term.take().is_some_and(|term| !term.is_over)
    }

    /// At the end of the term, tells the others if the requests that are `waiting` amount to a backlog, and returns whether
    /// they do. By Little's law, their wait is their number over the rate of this term. A peer can make that
    /// number small and the rate high, so a request that has waited for a quarter of the term counts as well. A distant
    /// member's may come after two thirds of it. Only members that are further still send theirs ahead.
    ///
    /// Every term begins with what the last one left, so one that is cut very short is not judged.
    pub fn poll_backlog(
        &mut self,
        cx: &Context,
        view: View,
        waiting: usize,
        unplaced_since: Option<Time>,
        peers: &Peers,
        out: &mut Outbox,
    ) -> bool {
        let Some(term) = self.term.as_mut().filter(|term| term.is_unjudged && !term.is_over) else {
            return false;
        };
        term.is_unjudged = !out.poll(term.ends.max(term.began + 2 * BACKLOG_DELAY));
        let work = |requests: usize, span: Duration| requests as u128 * span.as_micros();
        let lasted = cx.now - term.began;
        let is_slow = unplaced_since.is_some_and(|since| cx.now - since > BACKLOG_DELAY.max(lasted / 4));
        let has_backlog =
            !term.is_unjudged && (is_slow || work(waiting, lasted) > work(term.placed, BACKLOG_DELAY));
        if has_backlog {
            out.send_all(peers.connected(), Message::Backlog { epoch: cx.epoch(), view });
        }
        has_backlog
    }

    /// When the next block is due, unless the window is full.
    pub fn next_due(&self, cx: &Context, safety: &Safety, timing: &Timing, supply: Supply) -> Option<Time> {
        let term = self.term.as_ref().filter(|term| !term.is_over && term.has_room_to_sign())?;
        let Some(previous) = term.proposed_at else { return Some(cx.now) };
        let high_qc = &safety.high_qc().vote_data;
        let has_own_qc = high_qc.view == safety.view();
        let certified = if has_own_qc { high_qc.block.height } else { term.justified };
        let has_window = (has_own_qc || term.base.opens_window(safety.view())) && !is_long_stall(safety);
        let window = if has_window { timing.window(cx, supply.has_full_block) } else { 1 };
        if term.tip.height.0.saturating_sub(certified.0) >= window {
            return None;
        }

        let pace = if supply.has_full_block { cx.least_pace() } else { timing.pace(cx) };
        let would_commit = term.awaited.front().is_some_and(|&awaited| awaited <= certified);
        let wait = match (supply.has_ready, would_commit) {
            (true, _) if term.left_empty || supply.has_carried => Duration::ZERO,
            // The next epoch will propose all of these at once, and each costs it a QC, so they should be few.
            (true, _)
                if supply.is_closed
                    && term.handover == Some(HandoverBlock::AfterClose)
                    && !supply.has_full_block =>
            {
                pace.max(cx.round_trip / 2)
            }
            // In one site a block waits to carry a QC, whose votes commit it. Across sites that is left to confirmations.
            (true, _) if certified > term.justified || supply.has_full_block || cx.round_trip >= FAR => pace,
            (true, _) => 2 * pace,
            // An empty block would commit a little sooner, and cost as much as the one that is about to be ready.
            (false, true) if supply.is_checking => 2 * pace,
            (false, true) => Duration::ZERO,
            (false, false) => {
                Duration::from_millis(cx.tuning.heartbeat_ms).max(term.rested_until + WAKING - previous)
            }
        };
        let due = previous + wait;
        Some(if has_own_qc && supply.lets_term_end(term) { term.ends.min(due) } else { due })
    }

    /// What the next block is waiting for, if a term has begun.
    pub fn limit(&self, cx: &Context, safety: &Safety, timing: &Timing, supply: Supply) -> Option<Limit> {
        let term = self.term.as_ref()?;
        let is_early = term.proposed_at.is_some_and(|at| cx.now < at + timing.pace(cx));
        let reasons = [
            (term.is_full(), Limit::ViewBudget),
            (term.is_over, Limit::LeaderChange),
            (!term.has_room_to_sign(), Limit::Proposing),
            (self.next_due(cx, safety, timing, supply).is_none(), Limit::BlocksInFlight),
            (supply.has_ready || (supply.is_checking && is_early), Limit::Pace),
            (supply.is_checking, Limit::LeaderChecks),
        ];
        Some(reasons.into_iter().find(|(applies, _)| *applies).map_or(Limit::Requests, |(_, limit)| limit))
    }

    /// The latest published block that the next will descend from, if that one may carry requests.
    pub fn parent_for_payload(&self, cx: &Context, safety: &Safety, timing: &Timing) -> Option<BlockRef> {
        self.term.as_ref().filter(|term| !term.next_is_empty(cx, safety, timing)).map(|term| term.published)
    }

    /// Signs the next block, which is [due](Self::next_due).
    pub fn propose(
        &mut self,
        cx: &Context,
        safety: &mut Safety,
        timing: &Timing,
        content: Content,
    ) -> Proposed {
        let term = self.term.as_mut().expect("a block is due only in a term");
        let (view, high_qc) = (safety.view(), safety.high_qc());
        let has_own_qc = high_qc.vote_data.view == view;
        term.bytes += content.body.payload.bytes().len();
        if term.is_full() && !term.stays {
            term.ends = term.ends.min(cx.now);
        }
        let last = cx.now >= term.ends && content.left.lets_term_end(term) && has_own_qc;
        let has_requests = !content.body.payload.requests().is_empty();
        term.is_idle &= !has_requests;
        term.placed += content.body.payload.requests().len();
        // The first block is awaited for the sake of those that earlier leaders left uncommitted.
        let is_awaited = has_requests || (term.proposed_at.is_none() && !term.is_idle);
        let confirm =
            (is_awaited || (last && !term.is_idle)) && term.wants_confirmation(cx, timing, &content);
        let Content { body, handover, .. } = content;
        let least_time = slew::least_time(cx, term.base_time, term.began).max(term.tip_time.next());
        let header = Header {
            epoch: cx.epoch(),
            view,
            height: term.tip.height.next(),
            parent: term.tip.id,
            time: timing.block_time(cx.now).max(least_time),
            last,
            confirm,
            justify: if has_own_qc { Qc::clone(high_qc) } else { term.base.clone() },
            payload_hash: body.hash,
            payload_len: body.payload.bytes().len() as u32,
            coding: body.shards.as_ref().map(Shards::coding),
        };
        stage("proposed", header.height);
        trace::requests("placed", Some(header.height), body.payload.requests());
        if has_own_qc {
            term.justified = high_qc.vote_data.block.height;
            term.awaited.retain(|&height| height > term.justified);
        }
        if is_awaited {
            term.awaited.push_back(header.height);
        }
        if confirm {
            term.confirmed_at = cx.now;
        }
        term.left_empty = term.next_is_empty(cx, safety, timing);
        (term.proposed_at, term.handover) = (Some(cx.now), handover);
        (term.tip, term.tip_time, term.is_over) = (header.reference(), header.time, header.last);
        term.unsigned.push_back(Unsigned { at: term.tip, body, handover });

        Proposed { is_last: term.is_over, signed: safety.propose(header) }
    }

    /// The block to send, now that its proposal is on record, unless `view` has moved on.
    pub fn publish(
        &mut self,
        view: View,
        proposal: Proposal,
        peers: &Peers,
        out: &mut Outbox,
    ) -> Option<Parcel> {
        if proposal.header.view != view {
            return None;
        }
        let term = self.term.as_mut()?;
        // If the cosigner has refused an earlier one, the term is lost.
        let Unsigned { at, body, handover } =
            term.unsigned.pop_front_if(|oldest| oldest.at == proposal.header.reference())?;
        let BlockBody { payload, shards, relays, .. } = body;
        (term.published, term.has_published) = (at, true);
        let block = Block { proposal, payload };
        stage("published", block.header().height);
        // The payload still follows, since a Byzantine leader may have shown it to few.
        if handover == Some(HandoverBlock::Carried) {
            out.send_all(peers.connected(), Message::Header(Box::new(block.proposal.clone())));
        }
        Some(Parcel { block, shards, relays })
    }
}
