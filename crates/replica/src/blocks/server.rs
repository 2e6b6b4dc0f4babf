//! Serves blocks to the peers that ask for them: at a limited rate, divided among members by bytes.
//!
//! When links are congested everyone asks at once, and answering them all would congest ours until no vote got out.
//! Each node key has at most one request of each kind waiting.
//!
//! A quorum may need the vote of a validator with little stake, and so wait for the blocks that it lacks. More weight would not
//! help it: it has one request waiting, so it gets one reply in a round, and every Byzantine seat can make a round a reply longer.
//! A seat's first request for a block is therefore also served out of turn, unless its vote shows that it holds the block.
//! Such replies take at most half of a busy server, and give no member more than the heaviest seat could have had in turn.

use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;

use epochal_consensus::{BlockTree, Safety};
use epochal_protocol::limits::MAX_PAYLOAD_BYTES;
use epochal_protocol::{BlockRef, PublicKey, Qc, Time};

use super::pending::PendingBlocks;
use crate::context::Context;
use crate::peers::serving_queue::{ServingQueue, Turn};
use crate::peers::{Flow, FlowKey};
use crate::{Message, limits};

/// What each message of a reply is charged beside its length, since even a small one takes time.
const OVERHEAD_BYTES: usize = 4 << 10;
/// The payloads in the largest reply.
const REPLY_BYTES: usize = limits::PAGE_BYTES + MAX_PAYLOAD_BYTES;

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
            // The peer will ask again. It must not count a report that may be from an old record.
            Self::Report { .. } if safety.may_be_a_copy() => Vec::new(),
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

/// Whether a peer signed the high QC, at or above this block. A voter holds all that leads to its vote.
fn has_voted_for(cx: &Context, high_qc: &Qc, peer: &PublicKey, block: BlockRef) -> bool {
    block.height <= high_qc.vote_data.block.height
        && high_qc.quorum.signers().any(|seat| cx.committee[seat].node_key == *peer)
}

/// What one seat has been sent.
#[derive(Debug, Default)]
struct Served {
    /// The latest blocks, newest first.
    blocks: VecDeque<BlockRef>,
    /// The bytes out of turn in this period and the last, and the most that those may add up to.
    out_of_turn: [usize; 2],
    allowance: usize,
}

/// The requests that wait, and the rate at which they are answered.
#[derive(Debug)]
pub(crate) struct BlockServer {
    queue: ServingQueue<(PublicKey, BlockRequest)>,
    seats: BTreeMap<PublicKey, Served>,
    /// The seats that wait for blocks, and those of them that have done so since before this period. It ends when each of those
    /// members has been answered. Any of its keys counts, or a seat could hide behind its observers and prolong the period for ever.
    asking: BTreeMap<PublicKey, FlowKey>,
    asking_earlier: BTreeMap<PublicKey, FlowKey>,
    /// The seats whose waiting request may be served out of turn, oldest first.
    urgent: VecDeque<(FlowKey, PublicKey)>,
    /// The bytes to be served in turn before any more are served out of turn.
    owed_in_turn: usize,
}

impl Default for BlockServer {
    fn default() -> Self {
        Self {
            queue: ServingQueue::new(limits::SERVED_BLOCKS_MIB_PER_SECOND, limits::WAITING_PEER_REQUESTS),
            seats: BTreeMap::new(),
            asking: BTreeMap::new(),
            asking_earlier: BTreeMap::new(),
            urgent: VecDeque::new(),
            owed_in_turn: 0,
        }
    }
}

impl BlockServer {
    /// Takes the node keys of the committee, each with its member's flow.
    pub fn set_seats(&mut self, seats: impl Iterator<Item = (PublicKey, Flow)>) {
        let weights = Vec::from_iter(seats.map(|(key, flow)| (key, flow.weight.max(1) as usize)));
        let heaviest = weights.iter().map(|&(_, weight)| weight).max().unwrap_or(1);
        let lightest = weights.iter().map(|&(_, weight)| weight).min().unwrap_or(1);
        let mut earlier = std::mem::take(&mut self.seats);
        for (key, weight) in weights {
            // How much more the heaviest seat can be sent in turn, while the lightest pays for one reply.
            let allowance = REPLY_BYTES * (heaviest - weight) / lightest;
            self.seats.insert(key, Served { allowance, ..earlier.remove(&key).unwrap_or_default() });
        }
    }

    pub fn set_rate(&mut self, mib_per_second: u32) {
        self.queue.limiter.set_rate(mib_per_second);
    }

    /// Whether a seat has lately been sent, at its own request, any of the `count` blocks that end with `newest`.
    pub fn has_sent(&self, peer: &PublicKey, newest: BlockRef, count: u64) -> bool {
        let is_among = |sent: &BlockRef| {
            *sent == newest || (sent.height < newest.height && newest.height.0 - sent.height.0 < count)
        };
        self.seats.get(peer).is_some_and(|served| served.blocks.iter().any(is_among))
    }

    /// Like [`Self::ask`], for `count` blocks. A seat that may lack the newest can be served out of turn.
    pub fn ask_for_blocks(
        &mut self,
        cx: &Context,
        high_qc: &Qc,
        flow: Flow,
        peer: PublicKey,
        newest: BlockRef,
        count: u64,
    ) {
        if let Some(served) = self.seats.get(&peer) {
            self.asking.insert(peer, flow.key);
            if served.blocks.contains(&newest) || has_voted_for(cx, high_qc, &peer, newest) {
                self.urgent.retain(|(_, seat)| *seat != peer);
            } else if !self.urgent.contains(&(flow.key, peer)) {
                self.urgent.push_back((flow.key, peer));
            }
        }
        self.ask(flow, peer, BlockRequest::Blocks { newest, count });
    }

    /// Queues a request, in place of the peer's earlier one of the same kind.
    pub fn ask(&mut self, flow: Flow, peer: PublicKey, request: BlockRequest) {
        let (kind, [waiting]) = (discriminant(&request), &mut self.queue.waiting);
        waiting.remove(flow.key, |(requester, earlier)| *requester == peer && discriminant(earlier) == kind);
        for (dropped, request) in waiting.push(flow, (peer, request), 1) {
            self.on_left_queue(None, dropped, request);
        }
    }

    /// Answers as many requests as the rate allows, each with the messages that `reply` makes for it.
    pub fn serve(
        &mut self,
        now: Time,
        mut reply: impl FnMut(BlockRequest) -> Vec<Message>,
    ) -> Vec<(PublicKey, Message)> {
        let mut sends = Vec::new();
        while let Some((turn, (peer, request))) = self.pop(now) {
            let messages = reply(request);
            let bytes = OVERHEAD_BYTES * messages.len().max(1) + borsh::object_length(&messages).unwrap_or(0);
            if let Some(served) = self.seats.get_mut(&peer) {
                if let (BlockRequest::Blocks { newest, .. }, Some(Message::Block(_))) =
                    (request, messages.first())
                    && !served.blocks.contains(&newest)
                {
                    served.blocks.push_front(newest);
                    served.blocks.truncate(limits::FETCH_BLOCKS as usize);
                }
                if turn.is_none() {
                    served.out_of_turn[0] += bytes;
                }
            }
            match turn {
                Some(turn) => {
                    self.queue.charge(now, turn, bytes);
                    self.owed_in_turn = self.owed_in_turn.saturating_sub(bytes);
                }
                None => {
                    self.queue.limiter.charge(now, bytes);
                    self.owed_in_turn = bytes;
                }
            }
            self.on_left_queue(turn, peer, request);
            sends.extend(messages.into_iter().map(|message| (peer, message)));
        }
        sends
    }

    /// The next request that the rate allows, with its turn unless it is served out of turn.
    fn pop(&mut self, now: Time) -> Option<(Option<Turn>, (PublicKey, BlockRequest))> {
        if now < self.deadline() {
            return None;
        }
        let [waiting] = &mut self.queue.waiting;
        let has_room = |it: &Served| it.out_of_turn.iter().sum::<usize>() + REPLY_BYTES <= it.allowance;
        if self.owed_in_turn == 0
            && let Some(place) =
                self.urgent.iter().position(|(_, seat)| self.seats.get(seat).is_some_and(has_room))
            && let Some((key, seat)) = self.urgent.remove(place)
            && let Some(urgent) = waiting.remove(key, |(peer, request)| {
                *peer == seat && matches!(request, BlockRequest::Blocks { .. })
            })
        {
            return Some((None, urgent));
        }
        self.queue.pop(now, |_| true).map(|(turn, next)| (Some(turn), next))
    }

    /// A request has been answered, perhaps in a flow's `turn`, or has been dropped.
    fn on_left_queue(&mut self, turn: Option<Turn>, peer: PublicKey, request: BlockRequest) {
        if !matches!(request, BlockRequest::Blocks { .. }) {
            return;
        }
        self.asking.remove(&peer);
        self.urgent.retain(|(_, seat)| *seat != peer);
        self.asking_earlier
            .retain(|seat, key| *seat != peer && turn.is_none_or(|turn| turn.flow.key != *key));
        if self.asking_earlier.is_empty() {
            self.asking_earlier = self.asking.clone();
            self.seats.values_mut().for_each(|it| it.out_of_turn = [0, it.out_of_turn[0]]);
        }
    }

    /// When [`Self::serve`] next has something to do.
    pub fn deadline(&self) -> Time {
        self.queue.deadline(|_| true)
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{BlockId, Height, Payload};

    use super::*;
    use crate::mempool::proposal_queue::tests::transfers;
    use crate::peers::member;
    use crate::testing::{Fixture, node};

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
        assert!(server.queue.waiting[0].waiting(member(0).key).count() <= 9);
    }

    /// Seat 0 is heavy, and asks for nothing. Seats 1 and 2 have signed the high QC, and seats 3 and 4 have not. Forty members
    /// without a seat keep the server busy. Returns how many of the first 40 replies go to a light seat that keeps asking.
    fn replies_to(seat: u16, heaviest: u32, mut height: impl FnMut(u64) -> u64) -> usize {
        let mut fixture = Fixture::with_stakes(&[1, 10, 10, 1, 1]);
        let root = fixture.root_qc();
        let block = fixture.block(1, root.vote_data.block, &root);
        let mut high_qc = fixture.qc(&block).into_inner();
        high_qc.vote_data.block.height = Height(100);
        let payload = Payload::new(&transfers(0, 0..26, 1024));
        let reply = Message::Block(fixture.block_with(1, root.vote_data.block, &root, payload));

        let (mut server, mut now, mut sent) = (BlockServer::default(), Time(1_000_000), Vec::new());
        let flow = |seat: u16| Flow { weight: if seat == 0 { heaviest } else { 128 }, ..member(seat as u8) };
        server.set_seats((0..5).map(|seat| (node(seat), flow(seat))));
        (10..50).for_each(|other| server.ask(member(other), node(other.into()), REQUEST));
        // This one waits throughout, since its turn is the last.
        server.ask_for_blocks(&fixture.cx, &high_qc, member(99), node(2), block.header().reference(), 1);
        while sent.len() < 40 {
            let newest = BlockRef { height: Height(height(sent.len() as u64)), id: BlockId::ZERO };
            server.ask_for_blocks(&fixture.cx, &high_qc, flow(seat), node(seat), newest, 1);
            sent.extend(server.serve(now, |_| vec![reply.clone()]).into_iter().map(|(peer, _)| peer));
            now = server.deadline();
        }
        sent.iter().filter(|peer| **peer == node(seat)).count()
    }

    #[test]
    fn a_light_seat_that_lacks_blocks_has_every_other_reply_however_long_the_round() {
        assert_eq!(replies_to(3, 100 * 128, |n| n), 21, "twenty out of turn, and one in turn");
    }

    #[test]
    fn a_seat_is_not_served_out_of_turn_with_a_block_that_it_has_been_sent_or_has_voted_for() {
        assert_eq!(replies_to(3, 100 * 128, |_| 1), 2);
        assert_eq!(replies_to(1, 100 * 128, |n| n), 1);
        assert_eq!(replies_to(1, 100 * 128, |n| 101 + n), 21);
    }

    #[test]
    fn a_seat_is_served_out_of_turn_with_no_more_than_the_heaviest_could_have_while_another_waits() {
        assert_eq!(replies_to(3, 128, |n| n), 1);
        let replies = replies_to(3, 4 * 128, |n| n);
        assert!((3..=10).contains(&replies), "{replies} MiB, of which nine may be out of turn");
    }
}
