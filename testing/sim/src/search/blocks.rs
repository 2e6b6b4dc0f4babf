//! Builds blocks of any shape, and the requests that fill them.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochal_byzantine::incompressible_transfer;
use epochal_protocol::limits::MAX_TRANSFERS;
use epochal_protocol::log_tree::{Frontier, NewNodes, RangeProof};
use epochal_protocol::{
    AccountId, Block, BlockRef, ClientId, Domain, ErasureCoding, Hash, Header, Operation, Payload, Proposal,
    Reference, Request, RequestId, Sender, Sequence, Time, Transfer, View,
};
use epochal_replica::{Message, Shard};

use super::knowledge::Knowledge;
use super::strategy::{Blocks, Coding, Contents, ParentChoice, QcChoice};
use crate::{MachineId, World};

/// The encoded size of one transfer.
const TRANSFER_BYTES: usize = 40;
/// Genuine requests are executed and kept by every node, which makes large ones slow to simulate.
const MAX_GENUINE_KIB: u32 = 4;

/// Signs the adversary's requests.
#[derive(Default)]
pub(super) struct Requests {
    next_sequence: Sequence,
    /// Payloads that get no entries can serve in many blocks.
    reusable: BTreeMap<Contents, (Payload, Hash)>,
}

impl Requests {
    /// New requests, signed with a key of this Byzantine machine's bank.
    pub fn fresh(&mut self, world: &World, machine: MachineId, contents: Contents) -> Payload {
        let bank = &world.participants.banks[world.machines[machine].bank];
        let (client, kib) = match bank.client {
            Some(client) if contents.genuine => (client, contents.kib.min(MAX_GENUINE_KIB)),
            _ => (ClientId(u32::MAX), contents.kib),
        };
        let account = bank.treasury.unwrap_or(AccountId(0));
        let genuine = Transfer { from: account, to: account, amount: 1, reference: Reference::ZERO };
        let (mut room, mut requests) = ((kib as usize) << 10, Vec::new());
        while room >= 1 << 10 {
            let transfer = if contents.genuine { genuine } else { incompressible_transfer(requests.len()) };
            // A request's key, sender and signature take less room than four transfers.
            let transfers = vec![transfer; (room / TRANSFER_BYTES - 4).min(MAX_TRANSFERS)];
            let operation = Operation::Transfers { all_or_nothing: false, transfers };
            let id = RequestId { sender: Sender::Client(client), sequence: self.next_sequence };
            self.next_sequence = self.next_sequence.next();
            let request =
                Request::sign(world.network_id, &bank.treasurer, id, &operation).expect("well formed");
            room -= request.weight();
            requests.push(request);
        }
        if let Some(last) = requests.last_mut().filter(|_| contents.spoiled) {
            *last = spoil(last);
        }
        Payload::new(&requests)
    }

    fn for_block(&mut self, world: &World, machine: MachineId, contents: Contents) -> (Payload, Hash) {
        if let Some(reusable) = self.reusable.get(&contents).filter(|_| !contents.genuine) {
            return reusable.clone();
        }
        let payload = self.fresh(world, machine, contents);
        let hash = payload.hash();
        self.reusable.insert(contents, (payload.clone(), hash));
        (payload, hash)
    }
}

/// The same request with a false signature.
pub(super) fn spoil(request: &Request) -> Request {
    let mut bytes = request.bytes().to_vec();
    let signature = bytes.len() - size_of::<epochal_protocol::Signature>();
    bytes[signature] ^= 1;
    Request::parse(bytes.into()).expect("only the signature changed")
}

/// A run of blocks that is ready to send.
pub(super) struct Run {
    pub leader: MachineId,
    pub view: View,
    pub messages: Vec<Message>,
}

/// Builds a run of blocks, unless the adversary does not lead such a view.
pub(super) fn build(
    world: &mut World,
    known: &mut Knowledge,
    requests: &mut Requests,
    blocks: &Blocks,
) -> Option<Run> {
    let view = known.own_view(blocks.view)?;
    let (leader, key) = known.own_leader(view).map(|own| (own.machine, own.key.clone()))?;
    let (justify, freshest) = (known.qc(blocks.justify, view), known.qc(QcChoice::Highest(0), view));
    let chosen = match blocks.parent {
        ParentChoice::Justified => None,
        ParentChoice::Tip => known.tip,
        ParentChoice::Recent(age) => known.headers.iter().nth_back(age.into()).map(|(block, _)| *block),
    };
    let mut parent: BlockRef = chosen.unwrap_or(justify.vote_data.block);
    let clock = Time(world.now.0 + 1000 * u64::from(blocks.ahead_ms));
    let mut time = known.header(parent).map_or(clock, |header| header.time.max(clock));
    let (payload, payload_hash) = requests.for_block(world, leader, blocks.contents);
    let shards = blocks.coding.map(|coding| Shards::new(&payload, coding));

    let mut messages = Vec::new();
    for nth in 0..=blocks.extra_blocks {
        let is_top = nth == blocks.extra_blocks;
        time = time.next();
        let header = Header {
            epoch: known.committee.epoch(),
            view,
            height: parent.height.next(),
            parent: parent.id,
            time,
            last: is_top && blocks.last,
            confirm: is_top,
            justify: if is_top && blocks.top_is_fresh { freshest.clone() } else { justify.clone() },
            payload_hash,
            payload_len: payload.bytes().len() as u32,
            coding: shards.as_ref().map(|shards| shards.coding.clone()),
        };
        parent = header.reference();
        world.safety_checker.saw_header(&header);
        if blocks.contents.spoiled && header.payload_len > 0 {
            world.safety_checker.taint(parent.id, "a forged request");
        } else if blocks.justify == QcChoice::Forged && header.justify == justify {
            world.safety_checker.taint(parent.id, "a forged justify");
        }
        known.learn_header(&header);
        let proposal = Proposal::sign(world.network_id, header, &key);
        match &shards {
            Some(shards) => messages.extend(shards.under(&proposal)),
            None => messages.push(Message::Block(Block { proposal, payload: payload.clone() })),
        }
    }
    known.tip = Some(parent);
    if blocks.top_down {
        messages.reverse();
    }
    Some(Run { leader, view, messages })
}

/// The shards of one payload that are to be sent.
struct Shards {
    coding: ErasureCoding,
    sent: Vec<(u16, Bytes, RangeProof)>,
}

impl Shards {
    fn new(payload: &Payload, coding: Coding) -> Self {
        let needed = u16::from(coding.data.max(1));
        let total = needed + u16::from(coding.parity);
        let len = ErasureCoding::shard_len(payload.bytes().len(), needed.into());
        let mut padded = payload.bytes().to_vec();
        padded.resize(len * usize::from(total), 0);
        let padded = Bytes::from(padded);
        let shards: Vec<_> = padded.chunks(len).map(|shard| padded.slice_ref(shard)).collect();
        let mut tree = NewNodes::new(Frontier::default());
        shards.iter().for_each(|shard| tree.push(Domain::SHARD.hash(shard)));

        let indices = (0..total).cycle().skip(coding.first.into()).take(coding.sent.into());
        let sent = indices.map(|index| {
            let leaf = u64::from(index);
            let proof =
                RangeProof::build(leaf..leaf + 1, total.into(), |subtree| tree.get(subtree).ok_or(()));
            (index, shards[usize::from(index)].clone(), proof.expect("the whole tree is held"))
        });
        Self { sent: sent.collect(), coding: ErasureCoding { needed, total, root: tree.after().root() } }
    }

    fn under(&self, proposal: &Proposal) -> impl Iterator<Item = Message> {
        self.sent.iter().cloned().map(|(index, bytes, proof)| {
            Message::Shard(Shard {
                proposal: proposal.clone(),
                index,
                bytes,
                proof,
                audience: epochal_replica::Audience::EVERYONE,
            })
        })
    }
}
