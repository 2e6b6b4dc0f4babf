//! Byzantine validators that act at random.
//!
//! Each runs an honest replica and tampers with the messages that it sends. It holds its own voting key, and knows
//! every header that anyone has signed.

use std::sync::Arc;

use epochal_consensus::ViewCertificate;
use epochal_protocol::{
    Block, BlockRef, Certifiable, CertifiedCheckpoint, Checkpoint, Committee, Epoch, Header, Height, Payload,
    Proposal, Qc, QuorumSignature, Rank, Request, Tc, Time, Timeout, View, VotingSecret, codec,
};
use epochal_replica::Message;
use epochal_storage::{FaultyDisk, Store};

use crate::{MachineId, World};

/// How far back a forger looks for parents and justifies.
const RECENT: usize = 8;

/// A way of tampering with messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Signs well-formed blocks with any parent, justify and `last` flag.
    ForgeBlocks,
    /// Begins each of its terms on some recent QC other than the highest.
    Rewind,
    /// Signs blocks that no one should accept, and sends false shares and certificates.
    ForgeSignatures,
    /// Reports a QC that nobody has, in every timeout.
    Boast,
    /// Flips a bit in some messages, of whatever kind.
    Garble,
    /// Tells only some of its peers.
    Withhold,
}

/// The state of a machine that tampers.
pub(crate) struct Liar {
    lie: Lie,
    /// Its seat's key, for the epoch in which it last looked.
    key: Option<(Arc<Committee>, VotingSecret)>,
}

impl World {
    /// Makes a machine tamper with its messages from now on.
    pub fn lie(&mut self, id: MachineId, lie: Lie) {
        self.note(id, &format!("began to lie: {lie:?}"));
        self.machines[id].liar = Some(Liar { lie, key: None });
    }

    /// Sends each peer the true message, a forgery, both or neither.
    pub(crate) fn send_lies(&mut self, id: MachineId, peers: &[MachineId], truth: &Message) {
        let lie = self.machines[id].liar.as_ref().expect("a liar").lie;
        // A true header that went ahead of a carried payload would undo the lie about its block.
        if matches!((lie, truth), (Lie::ForgeBlocks | Lie::ForgeSignatures | Lie::Rewind, Message::Header(_)))
        {
            return;
        }
        let lies = match lie {
            Lie::Rewind | Lie::Boast => self.forge(id, lie, truth),
            _ if !self.rng.percent(30) => None,
            Lie::Withhold => Some(Vec::new()),
            Lie::Garble => self.garble(truth).map(|garbled| vec![garbled]),
            Lie::ForgeBlocks | Lie::ForgeSignatures => self.forge(id, lie, truth),
        };
        let (deceived, truth_first) = match lie {
            Lie::Rewind | Lie::Boast => (100, false),
            Lie::Withhold => (50, false),
            _ => (self.rng.one_of([50, 100]), self.rng.percent(40)),
        };
        for &peer in peers {
            let lies = lies.as_ref().filter(|_| self.rng.percent(deceived));
            if lies.is_none() || truth_first {
                self.carry(id, peer, truth);
            }
            lies.into_iter().flatten().for_each(|lie| self.carry(id, peer, lie));
        }
    }

    /// The message with one bit flipped, if it still decodes.
    fn garble(&mut self, truth: &Message) -> Option<Message> {
        let mut bytes = codec::encode(truth);
        let at = self.rng.within(0..=bytes.len() as u64 - 1) as usize;
        bytes[at] ^= 1 << self.rng.within(0..=7);
        codec::decode(&bytes).ok()
    }

    /// What to send in place of this message, if the lie applies to it.
    fn forge(&mut self, id: MachineId, lie: Lie, truth: &Message) -> Option<Vec<Message>> {
        let (committee, key) = self.voting_key(id, truth.epoch()?)?;
        let seat = committee.seat_of(&self.machines[id].node_key)?;
        match (lie, truth.clone()) {
            (Lie::ForgeBlocks | Lie::ForgeSignatures, Message::Block(block))
                if committee.leader(block.header().view) == seat =>
            {
                let blocks = match lie {
                    Lie::ForgeBlocks => self.forge_branch(block.header(), &key),
                    _ => vec![self.forge_invalid(block, &committee, &key)],
                };
                // Down and up again, since a rival is kept only once a block above it has made it wanted.
                Some(blocks.iter().rev().chain(&blocks).cloned().map(Message::Block).collect())
            }
            (Lie::Rewind, Message::Block(block)) if committee.leader(block.header().view) == seat => {
                let (truth, payload) = (block.proposal.header, block.payload);
                let recent = self
                    .safety_checker
                    .latest_headers(truth.epoch)
                    .take(RECENT)
                    .map(|header| &header.justify);
                let older =
                    recent.filter(|qc| qc.rank() < truth.justify.rank() && qc.vote_data.view < truth.view);
                let justify = self.rng.pick(older)?.clone();
                let BlockRef { height, id: parent } = justify.vote_data.block;
                let header = Header { height: height.next(), parent, justify, last: false, ..truth };
                Some(vec![Message::Block(self.sign_block(header, payload, &key))])
            }
            (Lie::ForgeSignatures, Message::Vote(mut vote)) if self.rng.percent(10) => {
                vote.share = key.share(&Qc::root(&committee).vote_data.message(&committee));
                Some(vec![Message::Vote(vote)])
            }
            (Lie::ForgeSignatures, Message::Vote(vote)) if self.rng.percent(5) => {
                let view = vote.vote_data.view;
                let high_qc = self.safety_checker.header(vote.vote_data.block.id)?.justify.clone();
                let own = Timeout::sign(&committee, seat, &key, view, high_qc.rank());
                let copies = self.rng.one_of([1, 3 * committee.seats().len()]);
                let tc = Tc::new(view, vec![own; copies], high_qc);
                Some(vec![Message::Certificate(ViewCertificate::Tc(Arc::new(tc)))])
            }
            (Lie::ForgeSignatures, Message::Vote(vote)) if self.rng.percent(5) => {
                let ledger_head = vote.vote_data.commits?.ledger_head;
                let (previous, next) = (committee.checkpoint(), vec![committee[seat].clone()]);
                let latest = self.history.latest_checkpoint().checkpoint.clone();
                let checkpoint = Checkpoint { ledger_head, next, previous, ..latest };
                let coup = CertifiedCheckpoint { checkpoint, quorum: false_quorum(&committee, &key) };
                Some(vec![Message::Checkpoints(vec![Arc::new(coup)])])
            }
            (Lie::Boast, Message::Timeout { timeout, high_qc }) => {
                let boast = Rank { view: timeout.view, height: Height(u64::MAX) };
                let timeout = Timeout::sign(&committee, seat, &key, timeout.view, boast);
                Some(vec![Message::Timeout { timeout, high_qc }])
            }
            (Lie::ForgeSignatures, Message::CheckpointShare { digest, commit_proof, .. }) => {
                let share = key.share(&commit_proof.vote_data.message(&committee));
                Some(vec![Message::CheckpointShare { digest, share, commit_proof }])
            }
            _ => None,
        }
    }

    /// Up to three empty blocks, each the parent of the next, beside the true one or on top of it.
    fn forge_branch(&mut self, truth: &Header, key: &VotingSecret) -> Vec<Block> {
        let recent: Vec<_> = self.safety_checker.latest_headers(truth.epoch).take(RECENT).cloned().collect();
        let justifies = || recent.iter().map(|header| &header.justify).chain([&truth.justify]);
        let mut justify = match self.rng.percent(50) {
            true => &truth.justify,
            false => self.rng.pick(justifies()).expect("there is the true one"),
        };
        let mut parent = match self.rng.within(0..=4) {
            0 | 1 => justify.vote_data.block,
            2 => BlockRef { height: Height(truth.height.0 - 1), id: truth.parent },
            3 => truth.reference(),
            _ => self.rng.pick(&recent).unwrap_or(truth).reference(),
        };
        let mut blocks = Vec::new();
        for nth in 1..=self.rng.within(1..=3) {
            let payload = Payload::default();
            let header = Header {
                height: parent.height.next(),
                parent: parent.id,
                time: Time(truth.time.0 + nth),
                last: self.rng.percent(if justify.vote_data.view == truth.view { 25 } else { 5 }),
                justify: justify.clone(),
                payload_hash: payload.hash(),
                payload_len: 0,
                coding: None,
                ..truth.clone()
            };
            parent = header.reference();
            blocks.push(self.sign_block(header, payload, key));
            justify = self.rng.pick(justifies()).filter(|_| self.rng.percent(30)).unwrap_or(justify);
        }
        blocks
    }

    /// A block that no honest validator may vote for. The safety checker is told, so that it can object to a vote.
    fn forge_invalid(&mut self, truth: Block, committee: &Committee, key: &VotingSecret) -> Block {
        let Block { proposal: Proposal { mut header, .. }, mut payload } = truth;
        let how = match (
            self.rng.within(0..=2),
            self.history.entries().iter().rev().find_map(|entry| entry.request()),
        ) {
            (0, Some((request, _))) => {
                let mut bytes = request.bytes().to_vec();
                bytes[0] ^= 1;
                payload = Payload::new([&Request::parse(bytes.into()).expect("only the key changed")]);
                (header.payload_hash, header.payload_len) = (payload.hash(), payload.bytes().len() as u32);
                "a forged request"
            }
            (1, _) if header.justify.vote_data.view > View(0) => {
                header.justify.quorum = false_quorum(committee, key);
                self.safety_checker.note_forgery(header.justify.quorum.signature);
                // A block's id does not cover its justify's signature. With the votes unchanged this is still the true
                // block, which may get a vote, but must not be stored or passed on in this form.
                if header.height.0.is_multiple_of(2) {
                    return Block { proposal: Proposal::sign(self.network_id, header, key), payload };
                }
                header.justify.vote_data.last ^= true;
                "a forged justify"
            }
            _ => {
                header.time = self.safety_checker.header(header.parent).map_or(Time(0), |parent| parent.time);
                "a time no later than its parent's"
            }
        };
        self.safety_checker.taint(header.id(), how);
        self.sign_block(header, payload, key)
    }

    fn sign_block(&mut self, header: Header, payload: Payload, key: &VotingSecret) -> Block {
        self.coverage.note("block forged");
        self.safety_checker.saw_header(&header);
        Block { proposal: Proposal::sign(self.network_id, header, key), payload }
    }

    /// Reads the machine's voting key from its own disk and its cosigner's.
    fn voting_key(&mut self, id: MachineId, epoch: Epoch) -> Option<(Arc<Committee>, VotingSecret)> {
        let machine = &mut self.machines[id];
        let known = &mut machine.liar.as_mut()?.key;
        if known.as_ref().is_none_or(|(committee, _)| committee.epoch() != epoch) {
            let disks = (Arc::new(FaultyDisk::new(0)), Arc::new(machine.keys.copy(0)));
            let (keyring, _) = Store::open(disks.0, disks.1, self.plan.store.clone()).ok()?.1.signing?;
            let committee = keyring
                .checkpoint()
                .checkpoint
                .next_committee()
                .ok()
                .filter(|seated| seated.epoch() == epoch)?;
            let seated = committee[committee.seat_of(&machine.node_key)?].voting_key;
            let secret = keyring.secrets().find(|secret| secret.public() == seated)?;
            let secret = self.cosigners[machine.cosigner].halves().join(secret);
            *known = Some((Arc::new(committee), secret));
        }
        known.clone()
    }
}

/// A quorum signature that names every seat as a signer. It is a valid point, but signs another message.
fn false_quorum(committee: &Committee, key: &VotingSecret) -> QuorumSignature {
    let mut signers = vec![0; committee.seats().len().div_ceil(8)];
    committee.indices().for_each(|seat| signers[usize::from(seat.0 / 8)] |= 1 << (seat.0 % 8));
    let signature = key.prove_possession(committee.network(), Default::default(), committee.epoch());
    QuorumSignature { signers, signature }
}
