//! Serves blocks to the peers that ask for them: at a limited rate, divided among members by bytes.
//!
//! When links are congested everyone asks at once, and answering them all would congest ours until no vote got out.
//! Each node key has at most one request of each kind waiting.
//!
//! A quorum may need the vote of a validator with little stake, and so wait for the blocks that it lacks. Each seat's first
//! request for a block therefore has the weight of the heaviest seat. Byzantine seats can ask for the same blocks, but
//! they too have that weight only once for each.

use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;

use epochal_consensus::{BlockTree, Safety};
use epochal_flow::{FairQueue, RateLimiter};
use epochal_protocol::{BlockRef, PublicKey, Time};

use super::pending::PendingBlocks;
use crate::context::Context;
use crate::peers::{Flow, FlowKey, MEAN_WEIGHT};
use crate::{Message, limits};

/// What a member of mean weight may be sent in each round of the queue.
const QUANTUM_BYTES: u32 = 64 << 10;
/// What each message of a reply is charged beside its length, since even a small one takes time.
const OVERHEAD_BYTES: usize = 4 << 10;

/// What a peer asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BlockRequest {
    /// A block and its ancestors, `count` in all, newest first.
    Blocks { newest: BlockRef, count: u64 },
    /// The checkpoint that began our epoch.
    LatestCheckpoint,
    /// The certificates that prove how far our epoch has got, for a peer that has just started.
    Report { nonce: u64 },
}

impl BlockRequest {
    /// The messages that answer it.
    pub fn reply(
        self,
        cx: &Context,
        safety: &Safety,
        tree: &BlockTree,
        pending: &PendingBlocks,
    ) -> Vec<Message> {
        match self {
            Self::Blocks { newest, count } => {
                let blocks = held_blocks(tree, pending, newest, count);
                match safety.commit_qc() {
                    // If the blocks are forgotten, our commit certificate tells the peer to replay entries instead.
                    Some(qc) if blocks.is_empty() => vec![Message::certificate(qc)],
                    _ => blocks,
                }
            }
            Self::LatestCheckpoint => vec![Message::Checkpoints(vec![cx.checkpoint.clone()])],
            Self::Report { nonce } => {
                vec![Message::Report { epoch: cx.epoch(), nonce, certificates: safety.certificates() }]
            }
        }
    }
}

/// As many of a block and its ancestors as we hold, newest first. Those that do not fit in one reply go as headers, by which
/// the peer can ask others for them.
fn held_blocks(tree: &BlockTree, pending: &PendingBlocks, newest: BlockRef, count: u64) -> Vec<Message> {
    let (mut blocks, mut at, mut bytes) = (Vec::new(), newest, 0);
    while (blocks.len() as u64) < count.min(limits::FETCH_BLOCKS)
        && let Some((block, parent)) = pending.whole_block(at, tree)
    {
        if bytes < limits::PAGE_BYTES {
            bytes += block.payload.bytes().len();
            blocks.push(Message::Block(block));
        } else {
            blocks.push(Message::Header(Box::new(block.proposal)));
        }
        at = parent;
    }
    blocks
}

/// The requests that wait, and the rate at which they are answered.
#[derive(Debug)]
pub(crate) struct BlockServer {
    waiting: FairQueue<FlowKey, (PublicKey, BlockRequest)>,
    limiter: RateLimiter,
    /// The latest blocks that each seat has been sent, newest first, and the weight of its request for any other.
    sent: BTreeMap<PublicKey, VecDeque<BlockRef>>,
    heaviest: u32,
}

impl Default for BlockServer {
    fn default() -> Self {
        Self {
            waiting: FairQueue::new(QUANTUM_BYTES / MEAN_WEIGHT, limits::WAITING_PEER_REQUESTS),
            limiter: RateLimiter::new(limits::SERVED_BLOCKS_MIB_PER_SECOND),
            sent: BTreeMap::new(),
            heaviest: 0,
        }
    }
}

impl BlockServer {
    /// Takes the node keys of the committee, each with its member's flow.
    pub fn set_seats(&mut self, seats: impl Iterator<Item = (PublicKey, Flow)>) {
        let mut earlier = std::mem::take(&mut self.sent);
        self.heaviest = 0;
        for (key, flow) in seats {
            self.sent.insert(key, earlier.remove(&key).unwrap_or_default());
            self.heaviest = self.heaviest.max(flow.weight);
        }
    }

    /// Queues a request, in place of the peer's earlier one of the same kind.
    pub fn ask(&mut self, mut flow: Flow, peer: PublicKey, request: BlockRequest) {
        if let BlockRequest::Blocks { newest, .. } = request
            && self.sent.get(&peer).is_some_and(|sent| !sent.contains(&newest))
        {
            flow.weight = self.heaviest;
        }
        let kind = discriminant(&request);
        self.waiting
            .remove(flow.key, |(requester, earlier)| *requester == peer && discriminant(earlier) == kind);
        self.waiting.push(flow, (peer, request), 1);
    }

    /// Answers as many requests as the rate allows, each with the messages that `reply` makes for it.
    pub fn serve(
        &mut self,
        now: Time,
        mut reply: impl FnMut(BlockRequest) -> Vec<Message>,
    ) -> Vec<(PublicKey, Message)> {
        let mut sends = Vec::new();
        while now >= self.limiter.ready_at()
            && let Some((flow, (peer, request))) = self.waiting.pop()
        {
            let messages = reply(request);
            let bytes = OVERHEAD_BYTES * messages.len().max(1) + borsh::object_length(&messages).unwrap_or(0);
            if let (BlockRequest::Blocks { newest, .. }, Some(Message::Block(_))) =
                (request, messages.first())
                && let Some(sent) = self.sent.get_mut(&peer).filter(|sent| !sent.contains(&newest))
            {
                sent.push_front(newest);
                sent.truncate(limits::FETCH_BLOCKS as usize);
            }
            self.waiting.charge(flow, bytes);
            self.limiter.charge(now, bytes);
            sends.extend(messages.into_iter().map(|message| (peer, message)));
        }
        sends
    }

    /// When [`Self::serve`] next has something to do.
    pub fn deadline(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.limiter.ready_at() }
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{BlockId, Height, Payload};

    use super::*;
    use crate::mempool::proposal_queue::tests::transfers;
    use crate::peers::member;

    const REQUEST: BlockRequest =
        BlockRequest::Blocks { newest: BlockRef { height: Height(1), id: BlockId::ZERO }, count: 1 };

    #[test]
    fn a_member_with_nine_keys_gets_no_more_than_a_member_with_one() {
        let (mut server, mut now, honest) = (BlockServer::default(), Time(1_000_000), PublicKey([99; 32]));
        // About a mebibyte. The server does not look inside.
        let reply = Message::Forward { requests: Payload::new(&transfers(0, 0..26, 1024)), light: 0 };
        let mut sent = Vec::new();
        while now < Time(3_000_000) {
            for observer in 0..9 {
                server.ask(member(0), PublicKey([observer; 32]), REQUEST);
            }
            server.ask(member(1), honest, REQUEST);
            sent.extend(server.serve(now, |_| vec![reply.clone()]).into_iter().map(|(peer, _)| peer));
            now = server.deadline();
        }
        assert!((31..=34).contains(&sent.len()), "{} MiB in two seconds", sent.len());
        assert!(sent.iter().filter(|peer| **peer == honest).count() >= sent.len() / 2);
        assert!(server.waiting.waiting(member(0).key).count() <= 9);
    }
}
