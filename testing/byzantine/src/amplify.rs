//! The `amplify` attack: a leader codes its blocks so that relays must send as much as possible.
//!
//! It cuts the largest valid payloads into as few shards as it can, and makes every peer a relay of the same one.

use epochal_protocol::limits::{MAX_PAYLOAD_BYTES, MAX_SHARDS, MAX_TRANSFERS, WINDOW};
use epochal_protocol::log_tree::{Frontier, NewNodes, RangeProof};
use epochal_protocol::{
    AccountId, ClientId, Domain, ErasureCoding, Header, Operation, Payload, Proposal, Reference, Request,
    RequestId, Sender, Sequence, Transfer,
};
use epochal_replica::{Message, Shard};

use crate::ByzantineNode;
use crate::byzantine_node::Sending;

/// A transfer for the `nth` request of a payload. It differs in every byte from that of the request before, so the
/// payload's encoding is as long as it can be.
pub fn incompressible_transfer(nth: usize) -> Transfer {
    let byte = [0x55, 0xaa][nth % 2];
    let number = u64::from_le_bytes([byte; 8]);
    Transfer {
        from: AccountId(number),
        to: AccountId(number),
        amount: number,
        reference: Reference([byte; 16]),
    }
}

impl ByzantineNode {
    /// Replaces a view's first block with a window of large ones, and sends no other block of that view.
    pub(crate) fn amplify(&mut self, truth: &Message) -> Option<Vec<Sending>> {
        let first = match truth {
            Message::Block(block) => block.header(),
            Message::Shard(shard) => &shard.proposal.header,
            _ => return None,
        };
        if first.epoch != self.committee.epoch() || !self.leads(first.view) {
            return None;
        }
        if self.amplified.replace((first.epoch, first.view)) == Some((first.epoch, first.view)) {
            return Some(Vec::new());
        }
        let payload = self.largest_payload()?;
        // In its first view it asks for more than any rule should allow, and after that for the most that they do.
        let is_first_attempt = self.told == 0;
        let coded = |needed| self.shard_of(first.clone(), &payload, needed);
        let mut shard = (2..MAX_SHARDS as u16)
            .filter_map(coded)
            .find(|shard| is_first_attempt || shard.proposal.clone().verify(&self.committee).is_ok())?;

        let mut sendings = Vec::new();
        for _ in 0..WINDOW {
            sendings.push((self.other_seats(), Message::Shard(shard.clone())));
            let parent = shard.proposal.header;
            let (height, time) = (parent.height.next(), parent.time.next());
            let header = Header { height, parent: parent.id(), time, ..parent };
            shard.proposal = Proposal::sign(self.committee.network(), header, self.key()?);
        }
        Some(sendings)
    }

    /// Well signed requests of a sender that does not exist, so that the ledger would skip them all.
    fn largest_payload(&self) -> Option<Payload> {
        let id = RequestId { sender: Sender::Client(ClientId(u32::MAX)), sequence: Sequence(0) };
        let sign = |nth| {
            let transfers = vec![incompressible_transfer(nth); MAX_TRANSFERS];
            let operation = Operation::Transfers { all_or_nothing: false, transfers };
            Request::sign(self.committee.network(), &self.node_key, id, &operation).ok()
        };
        let pair = [sign(0)?, sign(1)?];
        Some(Payload::new(pair.iter().cycle().take(MAX_PAYLOAD_BYTES / pair[0].weight())))
    }

    /// The first of `needed + 1` shards. A relay cannot tell from one shard that they are no coding of the payload.
    fn shard_of(&self, header: Header, payload: &Payload, needed: u16) -> Option<Shard> {
        let total = needed + 1;
        let bytes = vec![0; ErasureCoding::shard_len(payload.bytes().len(), needed.into())];
        let (leaf, mut tree) = (Domain::SHARD.hash(&bytes), NewNodes::new(Frontier::default()));
        (0..total).for_each(|_| tree.push(leaf));
        let header = Header {
            coding: Some(ErasureCoding { needed, total, root: tree.after().root() }),
            payload_hash: payload.hash(),
            payload_len: payload.bytes().len() as u32,
            ..header
        };
        let proof = RangeProof::build(0..1, total.into(), |subtree| tree.get(subtree).ok_or(())).ok()?;
        let proposal = Proposal::sign(self.committee.network(), header, self.key()?);
        Some(Shard {
            proposal,
            index: 0,
            bytes: bytes.into(),
            proof,
            audience: epochal_replica::Audience::EVERYONE,
        })
    }
}
