//! A hub's own lane: it queues and checks its site's requests as a leader would, and spreads them in batches.

use std::time::Duration;

use epochal_protocol::{Payload, Request, Time};

use super::batch::{BatchHeader, BatchName, BatchShard};
use crate::blocks::BlockBody;
use crate::context::Context;
use crate::execution::ExecutorHandle;
use crate::job::Work;
use crate::mempool::CheckedBatch;
use crate::mempool::overdue::OverdueRequests;
use crate::mempool::proposal_queue::ProposalQueue;
use crate::outbox::Outbox;
use crate::peers::{Flow, Peers};
use crate::{Audience, Message};

/// A block has room for so many of the largest batches, and still for one after a failed view has halved it.
const BATCHES_IN_A_BLOCK: usize = 3;
/// So many batches may be with workers at once. With one, the trip to a worker and back would limit the rate.
const MAX_BUILDING: usize = 4;
/// A leader drops the repeats within one term. A hub has no terms, and does so within this time.
const REPEATS_DROPPED: Duration = Duration::from_millis(500);

/// Owns the requests that have been sent to this node as a hub, until they are in a batch.
#[derive(Debug, Default)]
pub(crate) struct Hub {
    queue: ProposalQueue,
    next_cut: Time,
    next_forgetting: Time,
    /// The time in the latest header.
    signed_at: Time,
    /// The batches that have been cut, and not yet spread.
    building: usize,
}

impl Hub {
    pub fn push(&mut self, now: Time, flow: Flow, requests: Payload, light: usize, out: &mut Outbox) {
        self.queue.push(flow, requests, light, now, &mut out.secrets);
    }

    pub fn is_unused(&self) -> bool {
        self.queue.is_unused()
    }

    /// Has signatures checked, a little ahead of the batches that will carry them.
    pub fn check(&mut self, cx: &Context, pace: Duration, block_bytes: usize, out: &mut Outbox) {
        self.queue.expire(cx.now, out);
        if out.poll_every(REPEATS_DROPPED, &mut self.next_forgetting) {
            self.queue.forget_names();
        }
        self.queue.check_signatures(cx, pace, block_bytes, Work::ForHub, out);
    }

    pub fn on_checked(&mut self, checked: CheckedBatch) {
        self.queue.on_batch_checked(checked);
    }

    /// Whether a beat has passed since the last batch, or enough is ready for the largest.
    pub fn is_due(&self, block_bytes: usize, out: &mut Outbox) -> bool {
        let is_full = self.queue.ready_bytes() >= block_bytes / BATCHES_IN_A_BLOCK;
        self.building < MAX_BUILDING && self.queue.has_ready() && (is_full || out.poll(self.next_cut))
    }

    /// The requests for the next batch, which must then be [spread](Self::spread), unless the ledger would skip them all.
    pub fn cut(
        &mut self,
        now: Time,
        pace: Duration,
        block_bytes: usize,
        executor: &mut ExecutorHandle,
    ) -> Option<Vec<Request>> {
        let bytes = block_bytes / BATCHES_IN_A_BLOCK;
        let requests = self.queue.fill_block(&mut OverdueRequests::default(), executor, true, bytes);
        if requests.is_empty() {
            return None;
        }
        (self.next_cut, self.building) = (now + pace, self.building + 1);
        Some(requests)
    }

    /// Sends a batch to everyone, and returns it with its name.
    pub fn spread(
        &mut self,
        cx: &Context,
        peers: &Peers,
        body: BlockBody,
        out: &mut Outbox,
    ) -> (BatchName, Payload) {
        let BlockBody { payload, hash, shards, relays, .. } = body;
        self.building -= 1;
        // Peers know a node that stands in by a key with which it cannot sign.
        let Some(shards) = shards.filter(|_| !cx.stands_in()) else {
            out.send_all(peers.connected(), Message::Batch(payload.clone()));
            return (BatchName::of_whole(cx.me, &payload), payload);
        };
        self.signed_at = cx.now.max(self.signed_at.next());
        let (time, len) = (self.signed_at, payload.bytes().len() as u32);
        let header = BatchHeader { hub: cx.me, time, hash, len, coding: shards.coding() };
        let (signature, mut name) = (header.sign(cx.committee.network(), &cx.node_key), None);
        for (index, bytes, proof) in shards.proved() {
            let (header, audience) = (header.clone(), Audience::EVERYONE);
            let shard = BatchShard { header, signature, index, bytes, proof, audience };
            name.get_or_insert_with(|| shard.name());
            for (relay, audience) in relays.of_shard(index) {
                out.send(
                    relay,
                    Message::BatchShard(BatchShard { audience: audience.clone(), ..shard.clone() }),
                );
            }
        }
        (name.expect("a coding has shards"), payload)
    }
}
