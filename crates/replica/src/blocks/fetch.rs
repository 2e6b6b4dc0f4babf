//! Asks peers for the blocks near the head that did not come by themselves.
//!
//! The lowest missing block is asked for again and again, of one peer at a time. Those above it that a leader has withheld
//! are asked for meanwhile, each of another peer, since Byzantine members can leave us only a small share of any one server.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_consensus::{BlockTree, Safety};
use epochal_protocol::{BlockRef, Height, PublicKey, Time};

use super::pending::PendingBlocks;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::{Peers, Service};
use crate::{Message, Milestone};

/// What a peer may take to answer, beside the round trip.
pub(super) const SERVICE_TIME: Duration = Duration::from_millis(30);
/// How much of the QC latency a silence is allowed at first. It doubles with each attempt. That latency includes our own
/// waits, so allowing all of it would let Byzantine relays make each round longer than the last.
const FIRST_ALLOWANCE: Duration = Duration::from_millis(100);

/// The fetch that is under way, if any.
#[derive(Debug, Default)]
pub(crate) struct BlockFetcher {
    fetch: Option<Fetch>,
    /// The other blocks that have been asked for. No two of the same peer, which keeps only our latest request.
    ahead: BTreeMap<BlockRef, Ahead>,
    /// Who had not answered when we turned to another block, and since when. Their silence must still count against them.
    abandoned: BTreeMap<PublicKey, Time>,
}

#[derive(Debug)]
struct Ahead {
    peer: PublicKey,
    since: Time,
    /// How long the peer is given. It doubles with each that is asked.
    patience: Duration,
}

#[derive(Debug)]
struct Fetch {
    block: BlockRef,
    next_attempt: Time,
    attempts: u32,
    /// The peer that was asked last, and when, until it answers.
    asked: Option<(PublicKey, Time)>,
    /// The height of the high QC at the last attempt. Zero until there has been one.
    certified: Height,
}

/// Whether a missing block will not come by itself, given the `earlier` fetch that has just ended.
fn is_withheld(safety: &Safety, earlier: Option<&Fetch>, missing: BlockRef, is_seen: bool) -> bool {
    // The last block came because we asked for it, so its ancestors will not come by themselves either.
    let is_ancestor = earlier.is_some_and(|fetch| fetch.attempts > 0 && missing.height < fetch.block.height);
    // A certified block of which we have not even seen a header has had its time, if we have meanwhile fetched another, or
    // have given up on its leader.
    let high_qc = &safety.high_qc().vote_data;
    let is_overdue = earlier.is_some_and(|fetch| missing.height <= fetch.certified)
        || (missing.height <= high_qc.block.height && safety.has_timed_out_since(high_qc.view));
    is_ancestor || (is_overdue && !is_seen)
}

/// Those who signed the high QC.
fn connected_voters(cx: &Context, safety: &Safety, peers: &Peers) -> Vec<PublicKey> {
    let voters = safety.high_qc().quorum.signers().map(|seat| cx.committee[seat].node_key);
    voters.filter(|key| peers.is_connected(key)).collect()
}

impl BlockFetcher {
    /// Whether several peers have been asked for one block in vain.
    pub fn is_failing(&self) -> bool {
        self.fetch.as_ref().is_some_and(|fetch| fetch.attempts > 2)
    }

    pub fn cancel(&mut self) {
        self.fetch = None;
        self.ahead.clear();
    }

    /// Whether to [ask](Self::ask) for it now. Shards that are merely slow keep coming, for up to a few QC latencies,
    /// and asking meanwhile would feed the congestion that delays them. But there is no waiting for a block that its leader
    /// has evidently kept from us, since the next leader may need our vote before its own time runs out.
    pub fn poll(
        &mut self,
        cx: &Context,
        safety: &Safety,
        pending: &PendingBlocks,
        missing: BlockRef,
        qc_latency: Duration,
        out: &mut Outbox,
    ) -> bool {
        let arrival_times = pending.arrival_times(missing);
        let attempts =
            self.fetch.as_ref().filter(|fetch| fetch.block == missing).map_or(0, |fetch| fetch.attempts);
        let allowance = qc_latency.min(FIRST_ALLOWANCE.saturating_mul(2u32.saturating_pow(attempts)));
        let interval = SERVICE_TIME + cx.round_trip + allowance;
        let first_seen = arrival_times.map_or(cx.now, |(first_seen, _)| first_seen);
        let mut fetch = match self.fetch.take() {
            Some(fetch) if fetch.block == missing => fetch,
            earlier => {
                if let Some((peer, since)) = earlier.as_ref().and_then(|fetch| fetch.asked) {
                    self.abandoned.entry(peer).or_insert(since);
                }
                let is_withheld = is_withheld(safety, earlier.as_ref(), missing, arrival_times.is_some());
                Fetch::new(missing, if is_withheld { first_seen } else { first_seen + interval })
            }
        };
        if let Some((_, last_shard)) = arrival_times {
            let latest = first_seen + 3 * (SERVICE_TIME + cx.round_trip + qc_latency);
            fetch.next_attempt = fetch.next_attempt.max((last_shard + interval).min(latest));
        }
        let is_due = out.poll_every(interval, &mut fetch.next_attempt);
        fetch.attempts += u32::from(is_due);
        self.fetch = Some(fetch);
        is_due
    }

    /// Asks one peer for the block, and for as many of its ancestors as may be missing too.
    pub fn ask(
        &mut self,
        cx: &Context,
        safety: &Safety,
        tree: &BlockTree,
        pending: &PendingBlocks,
        peers: &mut Peers,
        out: &mut Outbox,
    ) {
        let Some(fetch) = &mut self.fetch else { return };
        if let Some((silent, since)) = fetch.asked.take() {
            peers.on_not_served(Service::Blocks, &silent, cx.now - since);
        }
        let patience = SERVICE_TIME + cx.round_trip + FIRST_ALLOWANCE;
        for (silent, since) in self.abandoned.extract_if(.., |_, since| cx.now - *since > patience) {
            peers.on_not_served(Service::Blocks, &silent, cx.now - since);
        }
        fetch.certified = safety.high_qc().vote_data.block.height;
        let newest = fetch.block;
        let count =
            if pending.contains(newest) { 1 } else { newest.height.0.saturating_sub(tree.head().height.0) };
        if let Some(peer) = fetch.choose_peer(cx, safety, peers, out).filter(|peer| *peer != cx.me) {
            fetch.asked = Some((peer, cx.now));
            self.ahead.retain(|_, ahead| ahead.peer != peer);
            out.send(peer, Message::FetchBlocks { epoch: cx.epoch(), newest, count: count.max(1) });
        }
        out.reached(Milestone::FetchedBlock);
        self.ask_ahead(cx, safety, pending, peers, out);
    }

    /// Asks for each withheld block that is not on its way, as long as there are voters who have not been asked for another.
    fn ask_ahead(
        &mut self,
        cx: &Context,
        safety: &Safety,
        pending: &PendingBlocks,
        peers: &mut Peers,
        out: &mut Outbox,
    ) {
        let Some(fetch) = &self.fetch else { return };
        let interval = SERVICE_TIME + cx.round_trip + FIRST_ALLOWANCE;
        let quiet_since = Time(cx.now.0.saturating_sub(interval.as_micros() as u64));
        let withheld = Vec::from_iter(pending.withheld(safety, quiet_since));
        self.ahead.retain(|block, _| withheld.contains(block));
        let mut idle = connected_voters(cx, safety, peers);
        idle.retain(|voter| {
            fetch.asked.is_none_or(|(asked, _)| asked != *voter)
                && self.ahead.values().all(|ahead| ahead.peer != *voter)
        });
        for newest in withheld.into_iter().filter(|&block| block != fetch.block) {
            let patience = match self.ahead.get(&newest) {
                Some(ahead) if cx.now - ahead.since < ahead.patience => continue,
                Some(ahead) => 2 * ahead.patience,
                None => interval,
            };
            let Some(peer) = peers.draw_by_stake(cx, Service::Blocks, &idle, &mut out.rng) else { return };
            idle.retain(|voter| *voter != peer);
            if let Some(silent) = self.ahead.insert(newest, Ahead { peer, since: cx.now, patience }) {
                peers.on_not_served(Service::Blocks, &silent.peer, cx.now - silent.since);
            }
            out.send(peer, Message::FetchBlocks { epoch: cx.epoch(), newest, count: 1 });
        }
    }

    /// A whole block has come. If it answers our request, its sender is credited with it.
    pub fn on_block(&mut self, cx: &Context, from: PublicKey, block: BlockRef, peers: &mut Peers) {
        self.abandoned.remove(&from);
        if let Some(fetch) = &mut self.fetch
            && fetch.block == block
            && let Some((_, since)) = fetch.asked.take_if(|(asked, _)| *asked == from)
        {
            peers.on_served(cx, Service::Blocks, &from, cx.now - since);
        }
        if let Some(Ahead { since, .. }) = self.ahead.remove(&block).filter(|ahead| ahead.peer == from) {
            peers.on_served(cx, Service::Blocks, &from, cx.now - since);
        }
    }
}

impl Fetch {
    fn new(block: BlockRef, next_attempt: Time) -> Self {
        Self { block, next_attempt, attempts: 0, asked: None, certified: Height(0) }
    }

    /// Those who voted for the high QC hold all that leads to it. Above it, only the leader is sure to.
    fn choose_peer(
        &self,
        cx: &Context,
        safety: &Safety,
        peers: &Peers,
        out: &mut Outbox,
    ) -> Option<PublicKey> {
        let (high_qc, leader) = (safety.high_qc(), cx.leader(safety.view()));
        if self.block.height > high_qc.vote_data.block.height && !self.attempts.is_multiple_of(2) {
            return Some(leader);
        }
        if self.attempts.is_multiple_of(3) {
            return peers.pick_block_server(cx, &mut out.rng);
        }
        let voters = connected_voters(cx, safety, peers);
        let voter = match self.attempts {
            1 => peers.quickest(Service::Blocks, &voters, &mut out.rng),
            _ => peers.draw_by_stake(cx, Service::Blocks, &voters, &mut out.rng),
        };
        voter.or(Some(leader))
    }
}
