//! Blocks on their way into the block tree: from the first sight of a header, by shards or whole, until they are valid
//! and their parents are in the tree.
//!
//! Every block here has its leader's signature and a valid justify. What a Byzantine leader can make us keep is
//! bounded by admission: a block is taken only if it leads to a QC, or is the first that the present leader, or the
//! next, has put at its height, or is the only one at a recent height that we have missed. A block of a past view is
//! neither checked nor stored until it is seen to lead to a QC. Eviction is only for blocks that can be done without.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochal_consensus::{BlockTree, Safety};
use epochal_protocol::limits::MAX_VIEW_BYTES;
use epochal_protocol::{
    Block, BlockId, BlockRef, Header, Height, Invalid, Payload, Proposal, Rank, Time, Verified, View,
};

use super::erasure::Shard;
use super::payload_part::Verdict;
use crate::context::Context;
use crate::job::Work;
use crate::outbox::Outbox;
use crate::trace::stage;
use crate::{Milestone, Task, limits};

/// The blocks that are known of and are not yet in the tree.
#[derive(Debug, Default)]
pub(crate) struct PendingBlocks {
    blocks: BTreeMap<BlockRef, Pending>,
    /// The first block seen at each height of the present view and the next.
    proposed: BTreeMap<Rank, BlockRef>,
    /// The first proposal admitted in each place above the last commit. It outlasts its block and its view, since a
    /// rival can arrive after the one was abandoned or the other has ended.
    signed: BTreeMap<(Height, View), Proposal>,
}

#[derive(Debug)]
struct Pending {
    proposal: Verified<Proposal>,
    body: Body,
    first_seen: Time,
    last_shard: Time,
    /// It came from our own disk, so we may have voted for it, and must not forget it.
    is_stored: bool,
    /// It has been seen to lead to a QC. The mark stays when the high QC moves to a block that has yet to arrive.
    is_certified: bool,
}

#[derive(Debug)]
enum Body {
    Gathering(BTreeMap<u16, Bytes>),
    /// Its shards were no true coding. It can only be fetched whole.
    Undecodable,
    Unchecked(Payload),
    Checking,
    Valid(Payload),
    Invalid,
}

/// What a header that we have not seen before amounts to. Its signature has not been checked.
#[derive(Debug)]
pub(crate) struct Sighting {
    /// Another block at the same height of the same view.
    pub rival: Option<Proposal>,
    /// Whether the block should be verified and [admitted](PendingBlocks::admit).
    pub is_wanted: bool,
    /// Whether it is of the present view or the next, and none has been admitted at its height there.
    pub is_first: bool,
}

impl Pending {
    fn new(proposal: Verified<Proposal>, body: Body, now: Time) -> Self {
        Self { proposal, body, first_seen: now, last_shard: Time(0), is_stored: false, is_certified: false }
    }

    fn header(&self) -> &Header {
        &self.proposal.header
    }

    fn parent(&self) -> BlockRef {
        BlockRef { height: Height(self.header().height.0 - 1), id: self.header().parent }
    }

    fn lacks_body(&self) -> bool {
        match &self.body {
            Body::Gathering(held) => {
                self.header().coding.as_ref().is_none_or(|coding| held.len() < coding.needed.into())
            }
            Body::Undecodable => true,
            _ => false,
        }
    }
}

impl PendingBlocks {
    pub fn contains(&self, block: BlockRef) -> bool {
        self.blocks.contains_key(&block)
    }

    /// Judges a new header without checking any signature, so that repeating a useless one costs us next to nothing.
    pub fn sight(&mut self, at: BlockRef, header: &Header, safety: &Safety, tree: &BlockTree) -> Sighting {
        let view = safety.view();
        let passed = Rank { view, height: tree.root().height };
        while self.proposed.first_key_value().is_some_and(|(rank, _)| *rank < passed) {
            self.proposed.pop_first();
        }
        let is_first = (header.view == view || header.view == view.next())
            && !self.proposed.contains_key(&header.rank());
        let leads_to_qc =
            || self.certified_goals(safety, tree).any(|goal| self.ancestry(goal).any(|block| block == at));
        let rival = self
            .signed
            .get(&(header.height, header.view))
            .filter(|first| first.header.id() != at.id)
            .cloned();
        let is_wanted = is_first || self.fills_gap(header, safety, tree) || leads_to_qc();
        Sighting { rival, is_wanted, is_first }
    }

    /// A node that lags learns of a new view from one link while blocks of the old one are still queued on others. If it
    /// dropped those it would have to replay, since peers do not serve blocks that they have committed.
    fn fills_gap(&self, header: &Header, safety: &Safety, tree: &BlockTree) -> bool {
        let depth = safety.high_qc().vote_data.block.height.0.checked_sub(header.height.0);
        let next_held = self.blocks.range(BlockRef { height: header.height, id: BlockId::ZERO }..).next();
        header.view < safety.view()
            && header.height > tree.head().height
            && depth.is_some_and(|depth| depth < limits::PENDING_BLOCKS as u64 / 2)
            && next_held.is_none_or(|(at, _)| at.height > header.height)
    }

    /// Takes in a wanted header whose justify has been verified, and makes room for it.
    pub fn admit(
        &mut self,
        cx: &Context,
        at: BlockRef,
        proposal: Verified<Proposal>,
        sighting: &Sighting,
        safety: &Safety,
        tree: &BlockTree,
    ) {
        assert!(sighting.is_wanted);
        stage("sighted", at.height);
        if sighting.is_first {
            self.proposed.insert(proposal.header.rank(), at);
        }
        self.signed.retain(|(_, view), _| safety.view().0.saturating_sub(view.0) < limits::VIEWS_WITH_RIVALS);
        self.remember(&proposal);
        self.mark_certified(proposal.header.justify.vote_data.block);
        self.blocks.insert(at, Pending::new(proposal, Body::Gathering(BTreeMap::new()), cx.now));

        let mut goals: Vec<_> = self.certified_goals(safety, tree).collect();
        goals.iter().for_each(|&goal| self.mark_certified(goal));
        goals.extend(self.to_vote_for(safety));
        self.evict(&goals, replay_height(cx, safety));
    }

    /// Takes back a block from our own disk, where only valid ones go.
    pub fn reload(&mut self, proposal: Verified<Proposal>, payload: Payload, now: Time) {
        let at = proposal.header.reference();
        self.remember(&proposal);
        self.blocks
            .insert(at, Pending { is_stored: true, ..Pending::new(proposal, Body::Valid(payload), now) });
    }

    fn remember(&mut self, proposal: &Proposal) {
        let place = (proposal.header.height, proposal.header.view);
        self.signed.entry(place).or_insert_with(|| proposal.clone());
    }

    fn mark_certified(&mut self, mut at: BlockRef) {
        while let Some(pending) = self.blocks.get_mut(&at) {
            pending.is_certified = true;
            at = pending.parent();
        }
    }

    /// Forgets blocks until the limits are kept: first those that lead to none of the goals, and then the lowest.
    ///
    /// A certified block above `replayed` is never forgotten, since it can be had in no other form, and every later
    /// view may have to build on it. The validity rules bound the weight of those (see `Qc::opens_window`).
    fn evict(&mut self, goals: &[BlockRef], replayed: Height) {
        let is_needed = |at: &BlockRef, pending: &Pending| {
            pending.is_stored || (pending.is_certified && at.height > replayed)
        };
        let spare = self.blocks.iter().filter(|(at, pending)| !is_needed(at, pending));
        let mut spare: Vec<_> =
            spare.map(|(at, pending)| (*at, pending.header().payload_len as usize)).collect();
        let wanted: BTreeSet<_> = goals.iter().flat_map(|&goal| self.ancestry(goal)).collect();
        spare.sort_by_key(|(at, _)| wanted.contains(at));
        let (mut count, mut bytes) = (spare.len(), spare.iter().map(|(_, size)| size).sum::<usize>());
        for (at, size) in spare {
            if count > limits::PENDING_BLOCKS || bytes > limits::PENDING_BLOCK_BYTES {
                self.blocks.remove(&at);
                (count, bytes) = (count - 1, bytes - size);
            }
        }
    }

    /// Takes a block's payload, if it is awaited.
    pub fn on_payload(&mut self, at: BlockRef, payload: Payload) -> Result<(), Invalid> {
        let Some(pending) = self.blocks.get_mut(&at).filter(|pending| pending.lacks_body()) else {
            return Ok(());
        };
        let header = pending.header();
        if payload.bytes().len() != header.payload_len as usize || payload.hash() != header.payload_hash {
            return Err(Invalid::Shape("the payload is not the header's"));
        }
        pending.body = Body::Unchecked(payload);
        Ok(())
    }

    /// Takes a shard, and returns whether it was awaited. Only one that was `relayed` suggests that more are coming.
    pub fn on_shard(
        &mut self,
        at: BlockRef,
        shard: &Shard,
        relayed: bool,
        now: Time,
    ) -> Result<bool, Invalid> {
        let Some(pending) = self.blocks.get_mut(&at).filter(|pending| pending.lacks_body()) else {
            return Ok(false);
        };
        let Body::Gathering(held) = &mut pending.body else { return Ok(false) };
        if held.contains_key(&shard.index) {
            return Ok(false);
        }
        shard.verify()?;
        held.insert(shard.index, shard.bytes.clone());
        if relayed {
            pending.last_shard = now;
        }
        Ok(true)
    }

    /// The shard to relay, given one that came from its block's leader. It carries the proposal that we verified, since the
    /// leader could have spoiled a signature in this copy to get us banned.
    pub fn to_relay(
        &self,
        at: BlockRef,
        shard: Shard,
        view: View,
        tree: &BlockTree,
    ) -> Result<Option<Shard>, Invalid> {
        let Some(proposal) = self.proposal(at, tree).filter(|proposal| proposal.header.view <= view) else {
            return Ok(None);
        };
        let shard = Shard { proposal: proposal.clone(), ..shard };
        shard.verify()?;
        Ok(Some(shard))
    }

    /// How many shards of a block are held and how many are needed, while they are being gathered.
    pub fn gathered(&self, at: BlockRef) -> Option<(usize, usize)> {
        let pending = self.blocks.get(&at)?;
        let Body::Gathering(held) = &pending.body else { return None };
        Some((held.len(), pending.header().coding.as_ref()?.needed.into()))
    }

    /// Takes the verdict on a block's payload.
    pub fn on_checked(&mut self, at: BlockRef, verdict: Verdict) {
        if let Some(pending) = self.blocks.get_mut(&at) {
            pending.body = match verdict {
                Verdict::Valid(payload) => Body::Valid(payload),
                Verdict::Invalid => Body::Invalid,
                Verdict::Undecodable => Body::Undecodable,
            };
        }
    }

    /// Forgets the blocks at or below a committed height.
    pub fn prune(&mut self, committed: Height) {
        while self.blocks.first_key_value().is_some_and(|(at, _)| at.height <= committed) {
            self.blocks.pop_first();
        }
        while self.signed.first_key_value().is_some_and(|((height, _), _)| *height <= committed) {
            self.signed.pop_first();
        }
    }

    /// Has complete blocks checked, and moves the valid ones whose parents are there into the tree and onto the disk.
    /// A block of the next view waits for that view even to be checked, or its leader could take the workers, and
    /// draw the head, away from the present one.
    ///
    /// A certified block is taken on its quorum's word, as its entries would be in a replay: a blocking set of honest validators has
    /// checked it, and our vote is no longer wanted. So a node that cannot check signatures as fast as they come stays near the head.
    /// It begins no check while one that a QC has overtaken is still running, since the next is likely to be overtaken too.
    pub fn assemble(&mut self, safety: &Safety, tree: &mut BlockTree, out: &mut Outbox) {
        let view = safety.view();
        self.certified_goals(safety, tree).for_each(|goal| self.mark_certified(goal));
        let running = self.blocks.values().filter(|pending| matches!(pending.body, Body::Checking));
        let is_overtaken = running.clone().any(|pending| pending.is_certified);
        let room = if is_overtaken { 0 } else { limits::CHECKING_BLOCKS.saturating_sub(running.count()) };
        let mut checks = Vec::new();
        let (is_full, is_long_stall) = (is_full(safety, tree), is_long_stall(safety));
        let (mut count, mut bytes) = tree.uncommitted_of(view);
        self.blocks.retain(|&at, pending| {
            let is_of_use = pending.header().view == view || pending.is_certified || pending.is_stored;
            let more = pending.header().payload_len as usize;
            let is_spare = is_long_stall && count >= limits::BLOCKS_FOR_A_COMMIT;
            let has_room = !is_spare && (more == 0 || (!is_full && bytes + more <= MAX_VIEW_BYTES));
            if pending.lacks_body() || !is_of_use || !(has_room || pending.is_certified || pending.is_stored)
            {
                return true;
            }
            let is_vouched_for = pending.is_certified;
            let may_check = checks.len() < room;
            match std::mem::replace(&mut pending.body, Body::Checking) {
                Body::Gathering(held) if is_vouched_for || may_check => {
                    out.reached(Milestone::RebuiltFromShards);
                    let work = if is_vouched_for { Work::CertifiedShards } else { Work::Shards };
                    checks.push((at, work(at, Box::new(pending.header().clone()), held)));
                }
                Body::Unchecked(payload) if !payload.requests().is_empty() && !is_vouched_for => {
                    if may_check {
                        checks.push((at, Work::Payload(at, payload)));
                    } else {
                        pending.body = Body::Unchecked(payload);
                    }
                }
                Body::Unchecked(payload) | Body::Valid(payload)
                    if tree.holds(pending.parent()) && pending.header().view <= view =>
                {
                    let block = Block { proposal: Proposal::clone(&pending.proposal), payload };
                    if tree.insert(at, block.clone()) {
                        stage("linked", at.height);
                        if pending.header().view == view {
                            (count, bytes) = (count + 1, bytes + more);
                        }
                        if !pending.is_stored {
                            out.store(Task::Append(at.id, block));
                        }
                        return false;
                    }
                    pending.body = Body::Invalid;
                }
                unchanged => pending.body = unchanged,
            }
            true
        });
        for (at, check) in checks {
            stage("complete", at.height);
            out.work(check);
        }
    }

    /// Whether the leader of this view has signed a block that no honest leader would.
    pub fn discredits(&self, view: View) -> bool {
        let mut own = self.blocks.values().filter(|pending| pending.header().view == view);
        own.any(|pending| matches!(pending.body, Body::Invalid | Body::Undecodable))
    }

    /// Whether a worker is checking any block.
    pub fn is_checking(&self) -> bool {
        self.blocks.values().any(|pending| matches!(pending.body, Body::Checking))
    }

    /// How many blocks above this height have some of their shards here, and not yet enough.
    pub fn gathering_above(&self, height: Height) -> u32 {
        let has_begun =
            |pending: &Pending| matches!(&pending.body, Body::Gathering(held) if !held.is_empty());
        let above = self.blocks.iter().filter(|(at, _)| at.height > height);
        above.filter(|(_, pending)| has_begun(pending) && pending.lacks_body()).count() as u32
    }

    /// The headers, lowest first.
    pub fn headers(&self) -> impl Iterator<Item = &Header> {
        self.blocks.values().map(Pending::header)
    }

    /// When a block was first seen, and when a relay last sent a shard of it.
    pub fn arrival_times(&self, block: BlockRef) -> Option<(Time, Time)> {
        self.blocks.get(&block).map(|pending| (pending.first_seen, pending.last_shard))
    }

    /// Whether the block has not been seen, or has been seen without enough to make up its payload.
    fn is_missing(&self, block: BlockRef) -> bool {
        self.blocks.get(&block).is_none_or(Pending::lacks_body)
    }

    /// The lowest height at which a block is missing between the tree and this one, if any is.
    ///
    /// A QC often overtakes its block, and then the chain cannot be followed down from there. The blocks that we hold at
    /// lower heights are assumed to be on it. If they are not, fetching will show that.
    pub fn gap_below(&self, block: BlockRef, tree: &BlockTree) -> Option<Height> {
        let missing = self
            .ancestry(block)
            .take_while(|&at| !tree.holds(at))
            .filter(|&at| self.is_missing(at))
            .last()?;
        let mut absent = tree.head().height.next();
        for (at, pending) in &self.blocks {
            if at.height == absent && !pending.lacks_body() {
                absent = absent.next();
            }
        }
        Some(missing.height.min(absent))
    }

    /// The lowest missing block on the way to the committed block, or else the certified one, or else the proposed one.
    pub fn lowest_missing(&self, safety: &Safety, tree: &BlockTree) -> Option<BlockRef> {
        let goals =
            [committed_block(safety), Some(safety.high_qc().vote_data.block), self.to_vote_for(safety)];
        let is_outside = |at: &BlockRef| at.height > tree.root().height && !tree.holds(*at);
        let lowest =
            |goal| self.ancestry(goal).take_while(is_outside).filter(|&at| self.is_missing(at)).last();
        goals.into_iter().flatten().find_map(lowest)
    }

    /// The certified blocks that are known only by their headers, lowest first, if we have given up on their leaders and
    /// no shard has been relayed after `quiet_since`.
    pub fn withheld(&self, safety: &Safety, quiet_since: Time) -> impl Iterator<Item = BlockRef> {
        let is_withheld = move |pending: &Pending| {
            pending.is_certified
                && pending.lacks_body()
                && safety.has_timed_out_since(pending.header().view)
                && pending.last_shard <= quiet_since
        };
        self.blocks.iter().filter(move |(_, pending)| is_withheld(pending)).map(|(at, _)| *at)
    }

    /// A whole block to serve to a peer, from here or from the tree, and its parent.
    pub fn whole_block(&self, at: BlockRef, tree: &BlockTree) -> Option<(Block, BlockRef)> {
        if let Some(node) = tree.get(at) {
            return Some((node.block.clone(), node.parent()));
        }
        let pending = self.blocks.get(&at)?;
        let (Body::Valid(payload) | Body::Unchecked(payload)) = &pending.body else { return None };
        Some((
            Block { proposal: Proposal::clone(&pending.proposal), payload: payload.clone() },
            pending.parent(),
        ))
    }

    /// The block and its ancestors, newest first, down to the first that is not pending.
    fn ancestry(&self, block: BlockRef) -> impl Iterator<Item = BlockRef> {
        std::iter::successors(Some(block), |at| self.blocks.get(at).map(Pending::parent))
    }

    /// The present leader's highest block, unless we have timed out.
    fn to_vote_for(&self, safety: &Safety) -> Option<BlockRef> {
        if safety.has_timed_out() {
            return None;
        }
        let view = safety.view();
        let heights = Rank { view, height: Height(0) }..=Rank { view, height: Height(u64::MAX) };
        self.proposed.range(heights).next_back().map(|(_, block)| *block)
    }

    /// The certified blocks that the tree needs: the committed one, the high QC's, and the one that the leader builds on.
    fn certified_goals(&self, safety: &Safety, tree: &BlockTree) -> impl Iterator<Item = BlockRef> + use<> {
        let proposed = self.to_vote_for(safety).and_then(|block| self.proposal(block, tree));
        let justified = proposed.map(|proposal| proposal.header.justify.vote_data.block);
        [committed_block(safety), Some(safety.high_qc().vote_data.block), justified].into_iter().flatten()
    }

    fn proposal<'a>(&'a self, block: BlockRef, tree: &'a BlockTree) -> Option<&'a Proposal> {
        let in_tree = tree.get(block).map(|node| &node.block.proposal);
        in_tree.or_else(|| self.blocks.get(&block).map(|pending| &*pending.proposal))
    }
}

fn views_since_commit(safety: &Safety) -> u64 {
    safety.view().0.saturating_sub(safety.commit_qc().map_or(0, |qc| qc.vote_data.view.0))
}

/// Whether this node takes only blocks that are empty or certified.
///
/// A block that we have voted for may have a QC that we have not seen, so it is kept until a commit rules it out. Views can
/// fail for ever, so at some point no more payloads can be taken. Empty blocks are enough for a commit, which frees the rest.
fn is_full(safety: &Safety, tree: &BlockTree) -> bool {
    views_since_commit(safety) >= limits::VIEWS_ALWAYS_TAKEN
        && tree.uncommitted_bytes() >= limits::UNCOMMITTED_BYTES
}

/// Whether a leader should propose only empty blocks. Byzantine leaders may have filled its voters and not itself, but a few
/// failed views are far more likely due to leaders that are down.
pub(crate) fn voters_may_be_full(safety: &Safety, tree: &BlockTree) -> bool {
    is_full(safety, tree) || is_long_stall(safety)
}

/// Whether nothing has committed for so long that a view should add no more blocks than a commit takes.
pub(crate) fn is_long_stall(safety: &Safety) -> bool {
    views_since_commit(safety) >= limits::VIEWS_WITH_PAYLOADS
}

/// A node that lacks a block at or below this height replays entries instead of fetching it.
pub(crate) fn replay_height(cx: &Context, safety: &Safety) -> Height {
    Height(safety.committed_height().0.saturating_sub(cx.tuning.far_blocks))
}

fn committed_block(safety: &Safety) -> Option<BlockRef> {
    safety.commit_qc().and_then(|qc| qc.vote_data.commits).map(|commit| commit.block)
}
