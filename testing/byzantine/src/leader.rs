//! Misbehaviour as the leader of a view.

use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::ViewCertificate;
use epochal_protocol::log_tree::{Frontier, NewNodes, RangeProof};
use epochal_protocol::{
    Block, Domain, ErasureCoding, Header, Payload, Proposal, PublicKey, Request, Time, View, Vote,
};
use epochal_replica::{Message, Shard};

use crate::byzantine_node::Sending;
use crate::long_chain::LongChain;
use crate::{ByzantineNode, Lie};

impl ByzantineNode {
    /// What to send in place of one of its own blocks or shards, or `None` if this behaviour leaves it alone.
    pub(crate) fn as_leader(&mut self, lie: Lie, to: &[PublicKey], truth: &Message) -> Option<Vec<Sending>> {
        let (header, payload) = match truth {
            Message::Block(block) => (block.header(), block.payload.clone()),
            Message::Shard(shard) => (&shard.proposal.header, Payload::default()),
            // A true header that went ahead of a carried payload would undo the lie about its block.
            Message::Header(proposal) => {
                let is_own =
                    proposal.header.epoch == self.committee.epoch() && self.leads(proposal.header.view);
                let is_about_blocks = matches!(
                    lie,
                    Lie::Equivocate | Lie::Withhold | Lie::Slow | Lie::BadRequests | Lie::WrongTimes
                );
                return (is_own && is_about_blocks).then(Vec::new);
            }
            _ => return None,
        };
        if header.epoch != self.committee.epoch() || !self.leads(header.view) {
            return None;
        }
        let instead = |block| vec![(to.to_vec(), Message::Block(block))];
        let odd_view = header.view.0 % 2 == 1;
        match lie {
            Lie::Equivocate => {
                let rival =
                    self.sign_block(Header { time: header.time.next(), ..header.clone() }, payload)?;
                // The halves overlap in one peer, who gets the evidence.
                let (some, others) = (&to[..=to.len() / 2], &to[to.len() / 2..]);
                Some(vec![(some.to_vec(), truth.clone()), (others.to_vec(), Message::Block(rival))])
            }
            Lie::Withhold if odd_view => Some(Vec::new()),
            Lie::Withhold => Some(vec![(to[to.len() / 3..].to_vec(), truth.clone())]),
            Lie::Slow => {
                let late = (self.now + self.timeout * 4 / 5, (to.to_vec(), truth.clone()));
                self.outbox.extend((!header.last).then_some(late));
                Some(Vec::new())
            }
            Lie::BadStripes => self.miscode(header, payload, to),
            Lie::BadRequests => self.sign_block(header.clone(), with_forgery(&payload)?).map(instead),
            Lie::WrongTimes => {
                let time = if odd_view { Time(0) } else { header.time + Duration::from_secs(86_400 * 365) };
                self.sign_block(Header { time, ..header.clone() }, payload).map(instead)
            }
            Lie::LateQc if header.justify.vote_data.view == header.view => {
                self.hidden_qc = Some(header.justify.clone());
                Some(Vec::new())
            }
            _ => None,
        }
    }

    /// Begins a long chain in place of a view's first block. While there is one, the attacker neither votes nor serves.
    pub(crate) fn build_long_chain(&mut self, truth: &Message) -> Option<Vec<Sending>> {
        let header = match truth {
            Message::Block(block) => block.header(),
            Message::Shard(shard) => &shard.proposal.header,
            Message::Vote(_) | Message::Timeout { .. } | Message::Certificate(_) => {
                return self.long_chain.as_ref().map(|_| Vec::new());
            }
            _ => return None,
        };
        if (header.epoch, header.view) == (self.committee.epoch(), self.view)
            && self.leads(header.view)
            && header.justify.vote_data.view < header.view
            && self.long_chain.as_ref().is_none_or(|chain| chain.view() < header.view)
        {
            let (chain, messages) = LongChain::begin(&self.committee, self.key()?.clone(), header.clone());
            let audience = self.long_chain.insert(chain).audience(&self.committee);
            return Some(messages.into_iter().map(|message| (audience.clone(), message)).collect());
        }
        self.long_chain.as_ref().map(|_| Vec::new())
    }

    pub(crate) fn count_for_long_chain(&mut self, from: &PublicKey, vote: &Vote) {
        let (Some(chain), Some(seat)) = (&mut self.long_chain, self.committee.seat_of(from)) else { return };
        for message in chain.on_vote(&self.committee, seat, vote) {
            self.outbox.push_back((self.now, (chain.audience(&self.committee), message)));
        }
    }

    /// The attacker takes part again once a later view has committed something.
    pub(crate) fn end_long_chain(&mut self) {
        self.long_chain.take_if(|chain| chain.view() < self.view);
    }

    /// Lets only one peer commit. The next view must then recover the commit from what the others' timeouts report.
    pub(crate) fn hide_commit(&mut self, to: &[PublicKey], truth: &Message) -> Option<Vec<Sending>> {
        match truth {
            Message::Block(_)
            | Message::Header(_)
            | Message::Shard(_)
            | Message::Certificate(_)
            | Message::Timeout { .. }
                if self.hides_commit =>
            {
                Some(Vec::new())
            }
            Message::Certificate(ViewCertificate::Qc(qc))
                if qc.vote_data.is_confirmation() && self.leads(qc.vote_data.view) =>
            {
                self.hides_commit = qc.vote_data.view == self.view;
                let confidant = to.get(self.told as usize % to.len().max(1))?;
                Some(vec![(vec![*confidant], truth.clone())])
            }
            _ => None,
        }
    }

    /// Enters a view, and reveals any hidden QC. The new leader is already choosing what to build on, so the QC
    /// comes too late for it.
    pub(crate) fn enter(&mut self, view: View) {
        (self.view, self.hides_commit) = (view, false);
        if let Some(qc) = self.hidden_qc.take() {
            self.announce(Message::Certificate(ViewCertificate::Qc(Arc::new(qc))));
        }
    }

    /// Observes a block from another leader, and may answer it with an early block of the next view.
    pub(crate) fn see(&mut self, header: &Header) {
        if header.epoch != self.committee.epoch() || self.leads(header.view) {
            return;
        }
        self.signers.count(&self.committee, &header.justify);
        // The early block builds on the justified one, which every peer already holds.
        let (view, base) = (header.view.next(), header.justify.vote_data.block);
        if self.tells(Lie::EarlyBlocks) && self.leads(view) && header.justify.vote_data.view == header.view {
            // A second block in one place would prove it an equivocator, and nobody would look at its views again.
            let place = Some((header.epoch, view, base.height));
            if place <= self.early_block {
                return;
            }
            self.early_block = place;
            let early =
                Header { view, height: base.height.next(), parent: base.id, last: false, ..header.clone() };
            self.sign_block(early, Payload::default())
                .into_iter()
                .for_each(|block| self.announce(Message::Block(block)));
        }
    }

    pub(crate) fn sign_block(&self, header: Header, payload: Payload) -> Option<Block> {
        let header = Header {
            payload_hash: payload.hash(),
            payload_len: payload.bytes().len() as u32,
            coding: None,
            ..header
        };
        Some(Block { proposal: Proposal::sign(self.committee.network(), header, self.key()?), payload })
    }

    /// Makes shards that each have a valid Merkle proof under the header, and together do not decode to its
    /// payload.
    fn miscode(&self, header: &Header, payload: Payload, to: &[PublicKey]) -> Option<Vec<Sending>> {
        const TOTAL: u16 = 3;
        let len = payload.bytes().len().div_ceil(2).max(1).next_multiple_of(2);
        let shard = |index: u16| vec![0xf0 | index as u8; len];
        let mut tree = NewNodes::new(Frontier::default());
        (0..TOTAL).for_each(|index| tree.push(Domain::SHARD.hash(&shard(index))));
        let coding = Some(ErasureCoding { needed: 2, total: TOTAL, root: tree.after().root() });
        let header = Header { coding, payload_len: payload.bytes().len() as u32, ..header.clone() };
        let proposal = Proposal::sign(self.committee.network(), header, self.key()?);
        let sending = |index: u16| {
            let leaf = u64::from(index);
            let proof =
                RangeProof::build(leaf..leaf + 1, TOTAL.into(), |subtree| tree.get(subtree).ok_or(()))
                    .ok()?;
            let shard = Shard {
                proposal: proposal.clone(),
                index,
                bytes: shard(index).into(),
                proof,
                audience: epochal_replica::Audience::EVERYONE,
            };
            Some((to.to_vec(), Message::Shard(shard)))
        };
        (0..TOTAL).map(sending).collect()
    }
}

/// The same requests, and then the first again with its signature spoiled.
pub(crate) fn with_forgery(payload: &Payload) -> Option<Payload> {
    let mut bytes = payload.requests().first()?.bytes().to_vec();
    *bytes.iter_mut().nth_back(10)? ^= 1;
    Some(Payload::new(payload.requests().iter().chain([&Request::parse(bytes.into()).ok()?])))
}
