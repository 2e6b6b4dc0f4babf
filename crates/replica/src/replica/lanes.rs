//! How [lanes] are wired: from a node to its hub, from hubs into the store, and from the store into blocks.

use std::time::Duration;

use epochal_protocol::limits::MAX_PAYLOAD_BYTES;
use epochal_protocol::{BlockRef, Invalid, Payload, Proposal, PublicKey, Qc, Request};

use super::Replica;
use crate::blocks::{self, BlockBody, Slot};
use crate::job::Work;
use crate::lanes::{self, BatchName, BatchShard, Lanes, Taken};
use crate::limits::fraction;
use crate::mempool::proposal_queue;
use crate::ordering::{Orderer, Supply};
use crate::peers::RELAY_MEMORY;
use crate::{Message, Milestone};

/// How often hubs are told who relays in our site. Two such messages may be lost before a hub forgets.
const VOUCHING_PERIOD: Duration = fraction(RELAY_MEMORY, 3, 10);

impl Replica {
    // ---- From a node to its hub, and on to everyone ----

    /// Forwards what is due to our hub, and returns whether we have one.
    pub(super) fn forward_to_hub(&mut self, pace: Duration) -> bool {
        let can_lead = self.cx.tuning.lanes && self.can_lead();
        let Self { cx, peers, out, requests, lanes: Lanes { choice, store, .. }, .. } = self;
        let has_unnamed = |hub: &PublicKey| store.has_unnamed(hub);
        let Some(hub) = choice.poll(cx, peers, (pace, requests.has_overdue()), can_lead, has_unnamed, out)
        else {
            return false;
        };
        for message in requests.take_for_hub(cx, hub, |full| self.ordering.scale(full)) {
            // No batch may hold a costly request.
            let costly =
                message.forwarded().into_iter().flat_map(Payload::requests).filter(|it| it.is_costly());
            let costly = Payload::new(costly);
            if !costly.requests().is_empty() {
                self.send_or_deliver(self.next_leader().key, Message::Forward { requests: costly, light: 0 });
            }
            self.lanes.choice.on_forwarded(self.cx.now);
            self.send_or_deliver(hub, message);
        }
        if hub != self.cx.me && self.lanes.choice.poll_ping(&mut self.out) {
            self.ping(vec![hub]);
        }
        true
    }

    /// How much longer a request may take by way of a hub before it is overdue. In an overload batches queue for the leader, and it would
    /// help nobody to send their requests again, or to blame the hub.
    pub(super) fn delay_in_lanes(&self) -> Duration {
        let waited = self.lanes.store.wait_for_leader(self.cx.now);
        waited.map_or(Duration::ZERO, |waited| waited + self.pacemaker.timing().qc_latency())
    }

    fn send_or_deliver(&mut self, to: PublicKey, message: Message) {
        if to == self.cx.me { self.deliver_to_self(message) } else { self.out.send(to, message) }
    }

    pub(super) fn on_for_hub(&mut self, from: PublicKey, requests: Payload, light: u32) {
        if lanes::may_be_hub(&self.cx, &self.peers, &self.cx.me) {
            self.lanes.hub.push(self.cx.now, self.peers.flow(&from), requests, light as usize, &mut self.out);
        }
    }

    pub(super) fn run_hub(&mut self) {
        let Self { cx, out, lanes: Lanes { hub, store, .. }, .. } = self;
        if hub.is_unused() {
            return;
        }
        let (pace, block_bytes) = (self.pacemaker.timing().pace(cx), self.ordering.block_bytes());
        hub.check(cx, pace, block_bytes, out);
        if hub.is_due(block_bytes, out)
            && store.is_within(&cx.me, 1)
            && let Some(executor) = self.catch_up.live_mut()
            && let Some(requests) = hub.cut(cx.now, pace, block_bytes, executor)
        {
            let bytes: usize = requests.iter().map(Request::weight).sum();
            // Whether relays are worth while depends on what all the lanes send together.
            let in_all = MAX_PAYLOAD_BYTES.min(bytes * self.peers.sites().all().count());
            let relays = self.order(|_, env| Orderer::relays_for(env, in_all, false));
            match blocks::is_built_inline(bytes, pace) {
                true => self.spread_batch(BlockBody::new(&requests, relays)),
                false => self.out.work(Work::Cut(requests, relays)),
            }
        }
    }

    pub(super) fn spread_batch(&mut self, body: BlockBody) {
        let (name, batch) = self.lanes.hub.spread(&self.cx, &self.peers, body, &mut self.out);
        self.budgets.on_published(self.cx.now, batch.bytes().len());
        self.lanes.store.on_own(&self.cx, name, batch);
        self.lanes.choice.on_batch(self.cx.me);
        self.out.wake();
    }

    pub(super) fn on_batch(&mut self, hub: PublicKey, batch: Payload) {
        if self.lanes.store.on_whole(&self.cx, &self.peers, hub, batch) {
            self.lanes.choice.on_batch(hub);
        }
    }

    pub(super) fn on_batch_shard(&mut self, from: PublicKey, shard: BatchShard) -> Result<(), Invalid> {
        let hub = shard.header.hub;
        if self.lanes.store.on_shard(&self.cx, &mut self.peers, from, shard, &mut self.out)? {
            self.lanes.choice.on_batch(hub);
        }
        Ok(())
    }

    // ---- Leading ----

    pub(super) fn begin_term_in_lanes(&mut self) {
        let Lanes { store, named, repair, .. } = &mut self.lanes;
        let branch = self.ordering.blocks().tree.path_to(self.safety.high_qc().vote_data.block);
        store.begin_term(branch.into_iter().flat_map(|at| named.names(at)));
        repair.begin_term();
    }

    /// What there is to propose. Batches that would miss the close are left for the next epoch.
    pub(super) fn supply(&self) -> Supply {
        let own = self.requests.supply(self.is_closed());
        let batched = if own.is_closed { 0 } else { self.lanes.store.ready_bytes() };
        Supply {
            has_ready: own.has_ready || batched > 0,
            has_full_block: own.has_full_block
                || proposal_queue::is_full(batched, self.ordering.block_bytes()),
            ready_bytes: own.ready_bytes.max(batched),
            ..own
        }
    }

    /// The requests for a block. It is made either of batches or from our own queue, which goes first and then has every other block.
    pub(super) fn fill_block(&mut self, (_, parent): Slot) -> Vec<Request> {
        let (own, bytes) = (self.requests.supply(self.is_closed()), self.ordering.block_bytes());
        let executor = self.catch_up.executor_mut().expect("a node that can vote is live");
        let on_branch = self.ordering.is_on_branch(executor, parent);
        let Taken { names, mut requests, loose } =
            match own.is_closed || (own.has_ready && !self.lanes.repair.was_unnamed()) {
                true => Taken::default(),
                false => self
                    .lanes
                    .store
                    .take(proposal_queue::room(executor, bytes), proposal_queue::screen(executor, on_branch)),
            };
        if names.is_empty() {
            requests = self.requests.fill_block(executor, on_branch, bytes);
        }
        for (hub, loose) in loose {
            self.requests.on_forward(
                self.cx.now,
                self.peers.flow(&hub),
                Payload::new(&loose),
                0,
                &mut self.out,
            );
        }
        self.lanes.repair.on_filled(&requests, names);
        requests
    }

    /// Sends out the block whose proposal is now on record, or else the names of its batches.
    pub(super) fn publish(&mut self, proposal: Proposal) {
        let Some(parcel) = self.order(|ordering, env| ordering.publish(env, proposal)) else { return };
        let Lanes { store, named, repair, .. } = &mut self.lanes;
        let Some(names) = repair.take_names(&parcel.block.payload) else {
            return self.order(|ordering, env| ordering.send_block(env, parcel));
        };
        named
            .insert(self.cx.now, parcel.block.header(), names.clone(), store)
            .expect("our batches make our block");
        repair.publish(self.cx.now, parcel, names, &self.peers, &mut self.out);
    }

    pub(super) fn on_lacking(&mut self, from: PublicKey, block: BlockRef) {
        if self.cx.committee.seat_of(&from).is_some() {
            self.lanes.repair.on_lacking(from, block, &self.peers, &mut self.out);
        }
    }

    // ---- From names to a block ----

    pub(super) fn on_names(
        &mut self,
        from: PublicKey,
        proposal: &Proposal,
        names: Vec<BatchName>,
    ) -> Result<(), Invalid> {
        let header = &proposal.header;
        if from == self.cx.leader(header.view)
            && self.order(|ordering, env| ordering.on_header(env, header.reference(), proposal))?
        {
            self.lanes.named.insert(self.cx.now, header, names.clone(), &mut self.lanes.store)?;
            // The relays of the leader's site have probably lost these.
            for requests in self.lanes.store.take_passed_over(&self.cx.me, &names) {
                self.out.send(from, Message::Forward { requests, light: 0 });
            }
        }
        Ok(())
    }

    /// Has batches verified, and puts together the blocks that name them.
    pub(super) fn join_batches(&mut self) {
        let Self { cx, peers, out, ordering, .. } = self;
        let Lanes { store, named, repair, next_vouching, .. } = &mut self.lanes;
        let (pace, is_live) = (self.pacemaker.timing().pace(cx), self.catch_up.is_live());
        store.expire(cx.now);
        named.prune(cx.now, is_live, |at| ordering.blocks().is_uncommitted(at), store);
        repair.prune(|at| ordering.blocks().is_uncommitted(at));
        named.waiting(store).for_each(|(at, is_here)| ordering.set_in_batches(at, is_here));
        if !is_live {
            return;
        }
        // Only a leader is in a hurry for batches that no block names.
        store.check(if ordering.is_leading() { Duration::ZERO } else { pace / 2 }, out);
        while let Some((at, batches, payload)) =
            named.next_to_join(store, |at| ordering.blocks().pending.contains(at))
        {
            out.reached(Milestone::JoinedFromBatches);
            if !blocks::is_built_inline(payload.1 as usize, pace) {
                out.work(Work::Join(at, batches, payload));
            } else {
                ordering.on_joined(at, lanes::join(&batches, payload));
            }
        }
        let replayed = blocks::replay_height(cx, &self.safety);
        let is_vouched_for =
            |at: BlockRef| at.height <= replayed && ordering.blocks().pending.is_certified(at);
        while let Some((at, batches, payload)) = named.next_certified(store, is_vouched_for) {
            out.work(Work::JoinCertified(at, batches, payload));
        }
        for (block, view) in named.poll_lacking(store, 2 * cx.least_pace(), out) {
            out.reached(Milestone::LackedBatch);
            out.send(cx.leader(view), Message::Lacking { epoch: cx.epoch(), block });
            repair.on_own_lack(cx.now);
        }
        if self.safety.seat().is_some() && store.hubs().next().is_some() && cx.now >= *next_vouching {
            *next_vouching = cx.now + VOUCHING_PERIOD;
            let seats = peers.relays_seen(cx);
            if !seats.is_empty() {
                let hubs = store.hubs().filter(|hub| *hub != cx.me).collect();
                out.send_all(hubs, Message::Relayers { epoch: cx.epoch(), seats });
            }
        }
    }

    /// Drops the batches of the blocks that this certificate commits. The tree must still hold those.
    pub(super) fn retire_batches(&mut self, qc: &Qc) {
        let (tree, Lanes { store, named, .. }) = (self.ordering.blocks().tree, &mut self.lanes);
        let Some(commit) = qc.vote_data.commits else { return };
        for node in tree.path_to(commit.block).into_iter().filter_map(|at| tree.get(at)) {
            named.on_committed(self.cx.now, node.at, &node.block.payload, store);
        }
        named.prune(self.cx.now, self.catch_up.is_live(), |at| at.height > commit.block.height, store);
    }
}
