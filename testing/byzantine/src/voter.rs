//! Misbehaviour in votes, timeouts, checkpoint shares and answers to the roll call.

use std::sync::Arc;

use epochal_consensus::{Signed, ViewCertificate};
use epochal_protocol::{
    BlockId, BlsKey, BlsSignature, Certifiable, Checkpoint, Endorsement, Epoch, Hash, Header, Height,
    KeyOffer, Operation, Payload, PublicKey, Qc, QuorumSignature, Rank, Request, Sender, Time, Timeout, View,
    Vote, VoteData, VotingKey,
};
use epochal_replica::{Message, PeerStatus};

use crate::byzantine_node::Sending;
use crate::leader::with_forgery;
use crate::{ByzantineNode, Lie};

impl ByzantineNode {
    /// What to send in place of a message, or `None` if this behaviour leaves it alone.
    pub(crate) fn as_voter(&self, lie: Lie, to: &[PublicKey], truth: &Message) -> Option<Vec<Sending>> {
        let messages = match (lie, truth.clone()) {
            (Lie::Equivocate, Message::Vote(Vote { vote_data, .. })) => {
                vec![truth.clone(), self.vote(VoteData { last: !vote_data.last, ..vote_data })?]
            }
            (Lie::Equivocate, Message::CheckpointShare { commit_proof, .. }) => {
                let rival = Checkpoint {
                    ledger_head: commit_proof.vote_data.commits?.ledger_head,
                    ..self.latest().clone()
                };
                let share = self.key()?.share(&rival.message(&self.committee));
                vec![truth.clone(), Message::CheckpointShare { digest: rival.digest(), share, commit_proof }]
            }
            (Lie::Withhold, Message::Vote(_) | Message::Timeout { .. } | Message::CheckpointShare { .. }) => {
                Vec::new()
            }
            (Lie::Withhold, Message::Sum(..) | Message::CheckpointSum { .. }) => Vec::new(),
            (Lie::LateQc, Message::Timeout { .. } | Message::Certificate(_)) if self.hidden_qc.is_some() => {
                Vec::new()
            }
            (Lie::BadRequests, Message::Forward { requests, light }) => {
                vec![Message::Forward { requests: with_forgery(&requests)?, light }]
            }
            (Lie::FalseAge, Message::Forward { requests, .. }) => {
                vec![Message::Forward { requests, light: u32::MAX }]
            }
            (Lie::WrongStatements, Message::Vote(vote)) => vec![self.vote(misstate(vote.vote_data)?)?],
            (Lie::WrongStatements, Message::Certificate(ViewCertificate::Qc(qc))) => {
                let qc = Qc { vote_data: misstate(qc.vote_data)?, quorum: qc.quorum.clone() };
                vec![Message::Certificate(ViewCertificate::Qc(Arc::new(qc)))]
            }
            (Lie::SpoilVotes, Message::Vote(Vote { vote_data, .. })) => vec![self.spoil(vote_data)?],
            (Lie::FalseConfirmations, Message::Vote(Vote { vote_data, .. }))
                if vote_data.is_confirmation() =>
            {
                // A leader ignores a seat once it has sent an invalid share, so each view gets only one kind.
                match vote_data.view.0 % 3 {
                    0 => vec![self.spoil(vote_data)?],
                    _ => vec![self.vote(misstate(vote_data)?)?],
                }
            }
            (Lie::SpoilVotes, Message::CheckpointShare { digest, commit_proof, .. }) => {
                let share = self.key()?.share(&commit_proof.vote_data.message(&self.committee));
                vec![Message::CheckpointShare { digest, share, commit_proof }]
            }
            (Lie::SpoilVotes, Message::Sum(voted, sum)) => vec![Message::Sum(voted, inflate(sum))],
            (Lie::SpoilVotes, Message::CheckpointSum { quorum, commit_proof }) => {
                vec![Message::CheckpointSum { quorum: inflate(quorum), commit_proof }]
            }
            (Lie::RogueKeys, Message::Answer(answer)) => {
                let answer = self.rogue_answer(&answer)?;
                vec![
                    Message::Forward { requests: Payload::new([&answer]), light: 0 },
                    Message::Answer(answer),
                ]
            }
            _ => return None,
        };
        Some(messages.into_iter().map(|message| (to.to_vec(), message)).collect())
    }

    /// Sends the answer itself and hides it from the replica, which would repeat it and put it in its own blocks.
    pub(crate) fn whisper(&mut self, signed: &mut Signed) {
        let Signed::Answer(answer) = signed else { return };
        let audience = self.signers.audience(self.other_seats());
        self.outbox.push_front((self.now, (audience, Message::Answer(answer.clone()))));
        self.told += 1;
        *signed = Signed::Recorded(Default::default());
    }

    fn vote(&self, vote_data: VoteData) -> Option<Message> {
        Some(Message::Vote(Vote { vote_data, share: self.key()?.share(&vote_data.message(&self.committee)) }))
    }

    fn spoil(&self, vote_data: VoteData) -> Option<Message> {
        let share = self.key()?.share(&self.latest().message(&self.committee));
        Some(Message::Vote(Vote { vote_data, share }))
    }

    fn rogue_answer(&self, truth: &Request) -> Option<Request> {
        let Operation::Answer { epoch, key, mut possession, newest_version } = truth.operation() else {
            return None;
        };
        let victim = self.committee.seats().iter().find(|seat| seat.node_key != self.node_key.public())?;
        let mut bls = victim.voting_key.bls;
        match self.told % 3 {
            0 => {
                (bls, possession) = (BlsKey::ZERO, BlsSignature::ZERO);
                (bls.0[0], possession.0[0]) = (0xc0, 0xc0);
            }
            // This bit is the sign of a compressed point.
            1 => bls.0[0] ^= 0x20,
            _ => {}
        }
        let Sender::Node(member) = truth.id().sender else { return None };
        let (key, offer) =
            (VotingKey { bls, ..key }, KeyOffer::RollCall(self.committee.network(), member, epoch));
        let cosigner = self.cosigner_key.as_ref().filter(|_| truth.endorsement().is_some());
        let endorsement = cosigner.map(|cosigner| Endorsement::sign(cosigner, key, offer));
        let answer = Operation::Answer { epoch, key, possession, newest_version }.endorsed(endorsement);
        Request::sign(self.committee.network(), &self.node_key, truth.id(), &answer).ok()
    }

    /// Sends messages for distant views and epochs. Their signatures are valid, so that the sender is not banned.
    pub(crate) fn flood(&mut self) -> Option<()> {
        let seat = self.committee.seat_of(&self.node_key.public()).filter(|_| self.tells(Lie::Flood))?;
        let (epoch, justify) = (self.committee.epoch(), Qc::root(&self.committee).into_inner());
        let view = (self.view.0 + 100 + self.told..).map(View).find(|&view| self.leads(view))?;
        let timeout = Timeout::sign(&self.committee, seat, self.key()?, view, Rank::default());
        let header = Header {
            epoch,
            view,
            height: Height(u64::MAX - self.told),
            parent: BlockId::ZERO,
            time: self.now,
            last: false,
            confirm: false,
            justify: justify.clone(),
            payload_hash: Hash::ZERO,
            payload_len: 0,
            coding: None,
        };
        for epoch in [epoch, epoch.next(), Epoch(u64::MAX - self.told % 2)] {
            let block = self.sign_block(Header { epoch, ..header.clone() }, Payload::default())?;
            self.announce(Message::Block(block));
            self.announce(Message::Timeout {
                timeout: Timeout { epoch, ..timeout },
                high_qc: justify.clone(),
            });
            self.announce(Message::Pong(
                None,
                PeerStatus {
                    epoch,
                    checkpoint: Hash::ZERO,
                    view,
                    can_lead: true,
                    is_whole: true,
                    sync_ms: 0,
                    is_short_of_shards: false,
                    site: None,
                    floor: Default::default(),
                    can_vote: true,
                    delay_ms: 0,
                    clock: Time(0),
                },
            ));
        }
        Some(())
    }

    pub(crate) fn latest(&self) -> &Checkpoint {
        self.checkpoints.values().next_back().expect("it starts with one")
    }
}

/// Changes the state root that a vote commits. A confirmation stays a confirmation, so that the leader counts it
/// among the honest ones.
fn misstate(mut vote_data: VoteData) -> Option<VoteData> {
    let confirms = vote_data.is_confirmation();
    let commit = vote_data.commits.as_mut()?;
    commit.ledger_head.state_root.0[0] ^= 1;
    if !confirms {
        commit.block.height = commit.block.height.next();
    }
    Some(vote_data)
}

/// Names nearly every seat as a signer.
fn inflate(mut sum: QuorumSignature) -> QuorumSignature {
    sum.signers.iter_mut().rev().skip(1).for_each(|byte| *byte = u8::MAX);
    sum
}
