//! A block's way in: from the first sight of its header, by stripes or whole, until it joins the chain.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochal_protocol::{
    Block, BlockRef, Header, Height, Invalid, Offence, Payload, Proposal, PublicKey, Rank, Time, Verified,
    View,
};

use crate::job::{Verdict, Work};
use crate::outbox::stage;
use crate::{Message, Milestone, Replica, Stripe, Task, limits};

/// Blocks that are known of and not yet linked. Each has its leader's signature and a valid justify.
#[derive(Debug, Default)]
pub(crate) struct Arrivals {
    pub blocks: BTreeMap<BlockRef, Arrival>,
    /// Every place that the present leader, or the next, has filled.
    offered: BTreeMap<Rank, BlockRef>,
    relayed: Rank,
    pub fetch: Option<Fetch>,
}

/// The block that is being waited for.
#[derive(Debug)]
pub(crate) struct Fetch {
    pub block: BlockRef,
    pub next: Time,
    pub tries: u32,
}

impl Fetch {
    pub fn is_failing(&self) -> bool {
        self.tries > 2
    }
}

#[derive(Debug)]
pub(crate) struct Arrival {
    pub proposal: Verified<Proposal>,
    /// When it was first seen, and when its latest stripe came.
    pub since: Time,
    pub fed: Time,
    pub body: Body,
    /// It came from our own disk, so we may have voted for it, and must not forget it.
    stored: bool,
}

#[derive(Debug)]
pub(crate) enum Body {
    Gathering(BTreeMap<u16, Bytes>),
    /// Its stripes were no use. It can only be fetched whole.
    Garbled,
    Unchecked(Payload),
    Checking,
    Valid(Payload),
    Invalid,
}

impl Arrival {
    pub fn parent(&self) -> BlockRef {
        BlockRef { height: Height(self.proposal.header.height.0 - 1), id: self.proposal.header.parent }
    }

    pub fn is_incomplete(&self) -> bool {
        match &self.body {
            Body::Gathering(held) => {
                self.proposal.header.striping.as_ref().is_none_or(|s| held.len() < s.needed.into())
            }
            Body::Garbled => true,
            _ => false,
        }
    }
}

impl Arrivals {
    pub fn judged(&mut self, block: BlockRef, verdict: Verdict) {
        if let Some(arrival) = self.blocks.get_mut(&block) {
            arrival.body = match verdict {
                Verdict::Valid(payload) => Body::Valid(payload),
                Verdict::Invalid => Body::Invalid,
                Verdict::Garbled => Body::Garbled,
            };
        }
    }

    /// The highest block that the leader of this view has offered.
    pub fn newest(&self, view: View) -> Option<BlockRef> {
        let term = Rank { view, height: Height(0) }..=Rank { view, height: Height(u64::MAX) };
        self.offered.range(term).next_back().map(|(_, block)| *block)
    }

    /// Whether the leader of this view has signed a block that no honest leader would.
    pub fn discredit(&self, view: View) -> bool {
        let mut own = self.blocks.values().filter(|arrival| arrival.proposal.header.view == view);
        own.any(|arrival| matches!(arrival.body, Body::Invalid | Body::Garbled))
    }

    /// The block and its ancestors, newest first, down to the first that has not arrived.
    pub fn trail(&self, block: BlockRef) -> impl Iterator<Item = BlockRef> {
        std::iter::successors(Some(block), |at| self.blocks.get(at).map(Arrival::parent))
    }

    /// Makes room by forgetting blocks that lead to none of the goals, or failed views would crowd out the
    /// certified ones below them. Then the lowest go: a node that is so far behind will replay them as entries.
    fn insert(&mut self, at: BlockRef, arrival: Arrival, goals: &[BlockRef]) {
        let fresh = |blocks: &BTreeMap<BlockRef, Arrival>| {
            let sizes = blocks.iter().filter(|(_, arrival)| !arrival.stored);
            sizes.map(|(at, arrival)| (*at, arrival.proposal.header.payload_len as usize)).collect::<Vec<_>>()
        };
        let mut held = fresh(&self.blocks);
        let wanted: BTreeSet<_> = goals.iter().flat_map(|&goal| self.trail(goal)).collect();
        held.sort_by_key(|(at, _)| wanted.contains(at));
        let (mut count, mut bytes) = (held.len(), held.iter().map(|(_, size)| size).sum::<usize>());
        for (spare, size) in held {
            if count >= limits::ARRIVALS || bytes >= limits::ARRIVAL_BYTES {
                self.blocks.remove(&spare);
                (count, bytes) = (count - 1, bytes - size);
            }
        }
        self.blocks.insert(at, arrival);
    }
}

impl Replica {
    pub(crate) fn on_block(&mut self, block: Block) -> Result<(), Invalid> {
        let Block { proposal, payload } = block;
        let at = proposal.header.reference();
        if let Some(arrival) = self.sight(at, &proposal)?.filter(|arrival| arrival.is_incomplete()) {
            if payload.bytes().len() != proposal.header.payload_len as usize
                || payload.hash() != proposal.header.payload_hash
            {
                return Err(Invalid::Shape("the payload is not the header's"));
            }
            arrival.body = Body::Unchecked(payload);
        }
        Ok(())
    }

    pub(crate) fn on_stripe(&mut self, from: PublicKey, stripe: Stripe) -> Result<(), Invalid> {
        let header = &stripe.proposal.header;
        let at = header.reference();
        let now = self.out.now;
        let from_leader = from == self.leader_of(header.view);
        let relay = from_leader && header.rank() > self.arrivals.relayed;
        if let Some(arrival) = self.sight(at, &stripe.proposal)?.filter(|arrival| arrival.is_incomplete())
            && let Body::Gathering(held) = &mut arrival.body
        {
            stripe.verify()?;
            if held.insert(stripe.index, stripe.bytes.clone()).is_none() && !from_leader {
                arrival.fed = now;
                self.peers.update(&from, |known| known.relayed = Some(now));
            }
        }
        // We pass on the header that we verified: the leader could have spoiled the signature in this copy.
        let arrival = self.arrivals.blocks.get(&at).map(|arrival| &*arrival.proposal);
        let verified = arrival.or_else(|| self.ordering.chain.get(at).map(|link| &link.block.proposal));
        if relay && header.view <= self.safety.view() && verified == Some(&stripe.proposal) {
            stripe.verify()?;
            self.arrivals.relayed = header.rank();
            let mut others = self.peers.connected();
            others.retain(|peer| *peer != from);
            self.out.send_all(others, Message::Stripe(stripe));
        }
        Ok(())
    }

    /// Our own block needs no checking, but takes the same way in.
    pub(crate) fn accept_own(&mut self, block: Block) {
        if let Ok(Some(arrival)) = self.sight(block.header().reference(), &block.proposal) {
            arrival.body = Body::Valid(block.payload);
        }
    }

    /// Takes back a block from our own disk, where only valid ones go.
    pub(crate) fn reload(&mut self, block: Block) {
        let at = block.header().reference();
        if let Ok(proposal) = block.proposal.verify(&self.committee)
            && self.verify_qc(&proposal.header.justify).is_ok()
        {
            let arrival = Arrival {
                proposal,
                since: self.out.now,
                fed: Time(0),
                body: Body::Valid(block.payload),
                stored: true,
            };
            self.arrivals.blocks.insert(at, arrival);
        }
    }

    /// The place for this block's body, if the block is of use and not yet linked.
    fn sight(&mut self, at: BlockRef, proposal: &Proposal) -> Result<Option<&mut Arrival>, Invalid> {
        let chain = &self.ordering.chain;
        if at.height <= chain.root().height || chain.holds(at) {
            return Ok(None);
        }
        if !self.arrivals.blocks.contains_key(&at) {
            let proposal = proposal.clone().verify(&self.committee)?;
            self.learn_from(&proposal.header.justify)?;
            if self.is_offer(at, &proposal) || self.is_wanted(at) {
                self.verify_qc(&proposal.header.justify)?;
                stage("sighted", at.height);
                self.cadence.sighted(at, self.out.now);
                if proposal.header.last && self.leader_of(proposal.header.view.next()) == self.me() {
                    self.ordering.baton.open(at);
                }
                let body = Body::Gathering(BTreeMap::new());
                let goals: Vec<_> = self.goals().collect();
                self.arrivals.insert(
                    at,
                    Arrival { proposal, since: self.out.now, fed: Time(0), body, stored: false },
                    &goals,
                );
            }
        }
        Ok(self.arrivals.blocks.get_mut(&at))
    }

    /// Whether this is the first block that the present leader, or the next, has put in a place within
    /// its window. That bounds what a liar can make us keep.
    fn is_offer(&mut self, at: BlockRef, proposal: &Proposal) -> bool {
        let Header { view, height, justify, .. } = &proposal.header;
        let ours = self.safety.view();
        if (*view != ours && *view != ours.next())
            || height.0 - justify.ballot.block.height.0 > limits::WINDOW
        {
            return false;
        }
        let passed = Rank { view: ours, height: self.ordering.chain.root().height };
        while self.arrivals.offered.first_key_value().is_some_and(|(rank, _)| *rank < passed) {
            self.arrivals.offered.pop_first();
        }
        let first = *self.arrivals.offered.entry(proposal.header.rank()).or_insert(at);
        if let Some(rival) = self.proposal_at(first).filter(|_| first != at).cloned() {
            self.accuse(
                self.committee.leader(*view),
                Offence::TwoBlocks(Box::new([rival, proposal.clone()])),
            );
        }
        first == at
    }

    fn proposal_at(&self, block: BlockRef) -> Option<&Proposal> {
        let linked = self.ordering.chain.get(block).map(|link| &link.block.proposal);
        linked.or_else(|| self.arrivals.blocks.get(&block).map(|arrival| &*arrival.proposal))
    }

    /// Has complete blocks checked, and links the valid ones whose parents are linked. A block of the next
    /// view waits for that view, or its leader could draw the head away from the present one.
    pub(crate) fn assemble_blocks(&mut self) {
        let root = self.ordering.chain.root().height;
        while self.arrivals.blocks.first_key_value().is_some_and(|(at, _)| at.height <= root) {
            self.arrivals.blocks.pop_first();
        }
        if !self.is_anchored() || self.is_congested() {
            return;
        }
        let (view, mut work) = (self.safety.view(), Vec::new());
        self.arrivals.blocks.retain(|&at, arrival| {
            if arrival.is_incomplete() {
                return true;
            }
            match std::mem::replace(&mut arrival.body, Body::Checking) {
                Body::Gathering(held) => {
                    self.out.reached(Milestone::RebuiltFromStripes);
                    work.push((at, Work::Stripes(at, Box::new(arrival.proposal.header.clone()), held)));
                }
                Body::Unchecked(payload) if !payload.requests().is_empty() => {
                    work.push((at, Work::Payload(at, payload)))
                }
                Body::Unchecked(payload) | Body::Valid(payload)
                    if self.ordering.chain.holds(arrival.parent())
                        && arrival.proposal.header.view <= view =>
                {
                    let block = Block { proposal: Proposal::clone(&arrival.proposal), payload };
                    if self.ordering.chain.link(at, block.clone()) {
                        stage("linked", at.height);
                        if !arrival.stored {
                            self.out.store(Task::Append(at.id, block));
                        }
                        return false;
                    }
                    arrival.body = Body::Invalid;
                }
                unchanged => arrival.body = unchanged,
            }
            true
        });
        for (at, work) in work {
            stage("complete", at.height);
            self.work(work);
        }
    }
}
