//! The `long-chain` attack: a leader has a bare quorum certify as long a chain as it will, none of which commits,
//! and then falls silent. The others must fetch the whole chain before anything can commit again.
//!
//! The chain grows one window at a time. The top block of each batch carries the newest QC, so that it looks like
//! an ordinary proposal. The blocks below it carry the QC of the previous view, so a QC on them commits nothing.
//! No height is signed twice, and so the attack leaves no evidence.

use std::collections::BTreeSet;

use epochal_consensus::ViewCertificate;
use epochal_protocol::limits::WINDOW;
use epochal_protocol::{
    Block, BlockRef, Certifiable, Committee, Header, Payload, Proposal, PublicKey, Qc, SeatIndex,
    SignatureAggregator, Time, View, Vote, VoteData, VotingSecret,
};
use epochal_replica::Message;

/// The attacker stops at this many blocks, which is more than a node keeps of blocks that it can do without.
const LENGTH: u64 = 150;

/// A chain that is being built, or that is complete and has yet to be committed by an honest leader.
pub(crate) struct LongChain {
    /// The block with which an honest leader would have begun the view.
    first: Header,
    key: VotingSecret,
    tip: BlockRef,
    tip_time: Time,
    /// The votes on the block below the tip.
    aggregator: Option<SignatureAggregator<VoteData>>,
}

impl LongChain {
    /// Begins a chain in place of a view's first block, and returns what to send to its [audience](Self::audience).
    pub fn begin(committee: &Committee, key: VotingSecret, first: Header) -> (Self, Vec<Message>) {
        let (justify, tip_time) = (first.justify.clone(), first.time);
        let mut chain = Self { first, key, tip: justify.vote_data.block, tip_time, aggregator: None };
        let messages = chain.extend(committee, justify);
        (chain, messages)
    }

    pub fn view(&self) -> View {
        self.first.view
    }

    /// The validators that are shown the chain. They are a quorum with the attacker, and not without it.
    pub fn audience(&self, committee: &Committee) -> Vec<PublicKey> {
        let me = committee.leader(self.view());
        let (mut stake, mut audience) = (committee.weigh([me]), Vec::new());
        for seat in committee.indices().filter(|&seat| seat != me) {
            if stake < committee.quorum() {
                stake += committee.weigh([seat]);
                audience.push(committee[seat].node_key);
            }
        }
        audience
    }

    /// Counts a vote on the chain. Each QC goes to the audience, and lets the chain grow by another window.
    pub fn on_vote(&mut self, committee: &Committee, seat: SeatIndex, vote: &Vote) -> Vec<Message> {
        let aggregator =
            self.aggregator.as_mut().filter(|aggregator| *aggregator.subject() == vote.vote_data);
        let Some(qc) = aggregator
            .and_then(|aggregator| aggregator.add(committee, seat, &vote.share, &mut BTreeSet::new()))
        else {
            return Vec::new();
        };
        self.aggregator = None;
        let qc = qc.into_inner();
        let mut messages = vec![Message::Certificate(ViewCertificate::Qc(qc.clone().into()))];
        if qc.vote_data.block.height.0 - self.first.justify.vote_data.block.height.0 < LENGTH {
            messages.extend(self.extend(committee, qc));
        }
        messages
    }

    /// Signs blocks up to a window above `newest`, and returns them from the top down.
    fn extend(&mut self, committee: &Committee, newest: Qc) -> Vec<Message> {
        let (top, payload) = (newest.vote_data.block.height.0 + WINDOW, Payload::default());
        let mut blocks = Vec::new();
        while self.tip.height.0 < top {
            let height = self.tip.height.next();
            let header = Header {
                height,
                parent: self.tip.id,
                time: self.tip_time.next(),
                last: false,
                justify: if height.0 == top { newest.clone() } else { self.first.justify.clone() },
                payload_hash: payload.hash(),
                payload_len: 0,
                coding: None,
                ..self.first.clone()
            };
            (self.tip, self.tip_time) = (header.reference(), header.time);
            let proposal = Proposal::sign(committee.network(), header, &self.key);
            blocks.push(Block { proposal, payload: payload.clone() });
        }

        let block = blocks[blocks.len() - 2].header().reference();
        let vote_data =
            VoteData { epoch: self.first.epoch, view: self.view(), block, last: false, commits: None };
        let (me, share) = (committee.leader(self.view()), self.key.share(&vote_data.message(committee)));
        self.aggregator.insert(SignatureAggregator::new(vote_data)).add(
            committee,
            me,
            &share,
            &mut BTreeSet::new(),
        );
        blocks.into_iter().rev().map(Message::Block).collect()
    }
}
