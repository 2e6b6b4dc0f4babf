//! The messages between peers. The link authenticates the sender, and the replica verifies everything else.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_consensus::ViewCertificate;
use epochal_protocol::limits::MAX_SEATS;
use epochal_protocol::{
    Block, BlockRef, CertifiedCheckpoint, Epoch, Evidence, Hash, Invalid, MemberId, Payload, Position,
    Proposal, ProvedEntries, Qc, QuorumSignature, Rank, Request, SeatIndex, SignatureShare, StandIn, Time,
    Timeout, View, Vote, VoteData,
};

use crate::limits;
use crate::site::{Audience, MAX_SITES};
use crate::streams::TrafficClass;
use crate::{Condition, Grievance, Shard, SiteName, StateSyncMessage};

/// A message from one node to another. The order of the variants is part of the wire format. The tags 27 to 31
/// are no longer in use.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, strum::IntoStaticStr)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Message {
    /// Requests from the sender's mempool, for the leader.
    Forward {
        /// The requests, which the leader verifies again.
        requests: Payload,
        /// So many at the front go ahead of the others from the same member. That costs no other member anything.
        light: u32,
    },
    /// A whole block: a small one from its leader, or any that was asked for.
    Block(Block),
    /// One shard of an erasure-coded block, from the leader to a relay or from a relay to everyone.
    Shard(Shard),
    /// A vote or a confirmation.
    Vote(Vote),
    /// A QC or a TC, which may advance the recipient's view or commit a block.
    Certificate(ViewCertificate),
    /// The sender has given up on a view.
    Timeout {
        /// Its signed timeout.
        timeout: Timeout,
        /// Its highest QC, which ranks no lower than the timeout reports.
        high_qc: Qc,
    },

    /// A member's answer to the roll call, for every validator to hear.
    Answer(Request),
    /// A signature on the checkpoint, with the certificate that commits the close.
    CheckpointShare {
        /// The checkpoint's digest.
        digest: Hash,
        /// The sender's signature on it.
        share: SignatureShare,
        /// The commit certificate, for a recipient that has not yet seen the close commit.
        commit_proof: Qc,
    },

    /// Asks for a pong, which echoes the number. That is random, so that no pong can be sent ahead of its ping.
    Ping(u64, PeerStatus),
    /// Answers a ping or, without a number, announces the sender's status unasked.
    Pong(Option<u64>, PeerStatus),
    /// Asks for the peer's latest certificates. A node sends it when it starts, since its own disk may be stale.
    Challenge {
        /// The sender's epoch.
        epoch: Epoch,
        /// Random, so that the sender will know that the report is fresh.
        nonce: u64,
    },
    /// Answers a challenge.
    Report {
        /// The sender's epoch.
        epoch: Epoch,
        /// The challenge's nonce.
        nonce: u64,
        /// The certificates of the sender's view, high QC and highest commit.
        certificates: Vec<ViewCertificate>,
    },

    /// Asks for a block and its ancestors, `count` in all, newest first.
    FetchBlocks {
        /// The blocks' epoch.
        epoch: Epoch,
        /// The highest block that is wanted.
        newest: BlockRef,
        /// How many blocks are wanted. The peer may send fewer.
        count: u64,
    },
    /// Asks for consecutive certified checkpoints.
    FetchCheckpoints {
        /// The epoch that the first one closed.
        from: Epoch,
        /// The most to send.
        limit: u8,
    },
    /// Answers [`Self::FetchCheckpoints`], oldest first.
    Checkpoints(Vec<Arc<CertifiedCheckpoint>>),
    /// Asks for a range of entries with a Merkle proof. The peer may send only the first part of the range.
    FetchEntries {
        /// The first position.
        from: Position,
        /// The last position.
        through: Position,
        /// The length of the log under whose root they must be proved.
        under: Position,
    },
    /// Answers [`Self::FetchEntries`].
    Entries {
        /// The first position that was asked for.
        from: Position,
        /// The length that was asked for. A lower one means that the sender is behind, and not that it lacks old
        /// history.
        under: Position,
        /// The entries, or `None` if the sender does not have them.
        proved: Option<ProvedEntries>,
    },
    /// A request or a response of state sync.
    StateSync(StateSyncMessage),

    /// Something waits for a block, so nobody should rest in the present view.
    Wake,
    /// Proof that a validator has equivocated, so that everyone can skip its views.
    Evidence(Box<Evidence>),
    /// A block's header alone, sent ahead of its shards because the recipient probably holds the payload already.
    Header(Box<Proposal>),
    /// The sender's term as leader is ending with a backlog. Terms are longer while most do.
    Backlog {
        /// The term's epoch.
        epoch: Epoch,
        /// Its view.
        view: View,
    },
    /// The few requests that the sender has long waited to see placed, for every validator to keep. It replaces the
    /// sender's last such list.
    Overdue(Payload),
    /// The sender has committed the opening of a roll call that calls the recipient, and has not heard its answer.
    RollCall {
        /// The epoch that it will close.
        epoch: Epoch,
        /// How far the sender has committed.
        position: Position,
    },
    /// The sender has the node key that waits for a seat, and also that seat's voting key. So its link is the seat's.
    StandIn(StandIn),
    /// The sender has fallen far behind. That counts if its member asks for more stake.
    Lagging,
    /// The seats of the sender's site that it has lately seen relay, for the next leader, which cannot see that from afar.
    Relayers {
        /// The epoch by which the seats are numbered.
        epoch: Epoch,
        /// The seats.
        seats: Vec<SeatIndex>,
    },
    /// The votes that a collector has from its site so far. It replaces that collector's last sum of the same votes.
    Sum(VoteData, QuorumSignature) = 32,
    /// The leader of this view has waited in vain for sums, and wants the votes themselves.
    Solicit(Epoch, View),
    /// A quorum's signature on the checkpoint, from a collector to its site.
    CheckpointSum {
        /// The signature.
        quorum: QuorumSignature,
        /// The commit certificate, for a recipient that has not yet seen the close commit.
        commit_proof: Qc,
    },
    /// The seated members whose validators the sender cannot reach. It replaces the sender's last such list on this link.
    OutOfReach(Vec<MemberId>),
    /// The sender's operator wants to stop it, and asks who stays. The number names the attempt.
    WhoStays(u32),
    /// The answer of a node that has no turn to stop, and is not trying for one.
    Staying(u32),
    /// Asks for the recipient's high QC, for a read that must miss nothing final. The number is a nonce.
    AskHighQc(u64),
    /// The answer. It is not verified, since a false one can only keep its sender out of a quorum, or be a liar's part of one.
    HighQc {
        /// That of the question.
        nonce: u64,
        /// The sender's epoch.
        epoch: Epoch,
        /// The rank of its high QC.
        rank: Rank,
    },
    /// Asks for what is left of a block whose entries the recipient has lost too. Only a peer that has any answers.
    FetchRemains {
        /// The position of one of the lost entries.
        around: Position,
        /// The block's time.
        time: Time,
    },
    /// Answers [`Self::FetchRemains`].
    Remains {
        /// The time that was asked for.
        time: Time,
        /// The block's record as the sender's disk had it, rot and all.
        block: Vec<u8>,
    },
    /// Answers [`Self::FetchEntries`]: the sender is too busy, and has dropped the request.
    EntriesNotNow {
        /// The first position that was asked for.
        from: Position,
        /// The length that was asked for.
        under: Position,
    },
    /// The sender wants this view's leader to step down. It needs no proof, since it gives the leader no less than a short term.
    Objection {
        /// The view's epoch.
        epoch: Epoch,
        /// The view.
        view: View,
        /// Why.
        grievance: Grievance,
    },
    /// How the sender is faring under this view's leader.
    Condition {
        /// The view's epoch.
        epoch: Epoch,
        /// The view.
        view: View,
        /// What it says.
        condition: Condition,
    },
}

/// Where a node claims to be. It is unverified, so it only prompts a request or a hint, and never moves the view or
/// the epoch.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    /// Its epoch.
    pub epoch: Epoch,
    /// The digest of the checkpoint that began that epoch.
    pub checkpoint: Hash,
    /// Its view.
    pub view: View,
    /// Whether it would propose if it were the leader. If not, others time out of its views at once.
    pub can_lead: bool,
    /// Whether it would vote. If not, it is in no quorum however quick it is.
    pub can_vote: bool,
    /// The longest that its disk, its workers or its executor have lately taken for one step, in milliseconds.
    pub delay_ms: u32,
    /// How long its disk or its cosigner takes to record a vote at best, in milliseconds.
    pub sync_ms: u16,
    /// What its clock shows.
    pub clock: Time,
    /// Whether it has made up for anything that it lost, and so counts towards the margin. Only operators act on it.
    pub is_whole: bool,
    /// The site that its configuration names. The first ping on a link thus declares it.
    pub site: Option<SiteName>,
    /// How far the log was committed when it last rested, or a short term ago if leaders stay. Its view may be much older, so that
    /// vouches for no reader who knows less.
    pub floor: Position,
    /// Whether that site's relays have left it short, so that it wants shards from the others too.
    pub is_short_of_shards: bool,
}

impl Message {
    /// The name of its variant.
    pub fn kind(&self) -> &'static str {
        self.into()
    }

    /// Refuses a list of things to verify that is longer than an honest peer would send.
    pub(crate) fn check_length(&self) -> Result<(), Invalid> {
        match self {
            Self::Checkpoints(page) if page.len() > limits::CHECKPOINT_PAGE => {
                Err(Invalid::Shape("too many checkpoints"))
            }
            Self::Report { certificates, .. } if certificates.len() > 3 => {
                Err(Invalid::Shape("a report holds at most three certificates"))
            }
            Self::Sum(_, quorum) | Self::CheckpointSum { quorum, .. }
                if quorum.signers.len() > MAX_SEATS.div_ceil(8) =>
            {
                Err(Invalid::Signers)
            }
            Self::Relayers { seats, .. } if seats.len() > MAX_SEATS => Err(Invalid::Shape("too many relays")),
            Self::OutOfReach(members) if members.len() > MAX_SEATS => Err(Invalid::Shape("too many members")),
            Self::Shard(Shard { audience: Audience::Outside(sites), .. }) if sites.len() > MAX_SITES => {
                Err(Invalid::Shape("too many sites"))
            }
            Self::Shard(Shard { audience: Audience::Planned(plan), .. }) if plan.is_too_long() => {
                Err(Invalid::Shape("too many relays"))
            }
            _ => Ok(()),
        }
    }

    /// The requests that it asks the recipient to propose, if it is of a kind that does.
    pub fn forwarded(&self) -> Option<&Payload> {
        match self {
            Self::Forward { requests, .. } | Self::Overdue(requests) => Some(requests),
            _ => None,
        }
    }

    /// The signed header of the block that it spreads, if it does.
    pub fn proposal(&self) -> Option<&Proposal> {
        match self {
            Self::Block(Block { proposal, .. }) | Self::Shard(Shard { proposal, .. }) => Some(proposal),
            Self::Header(proposal) => Some(proposal),
            _ => None,
        }
    }

    /// The stream that it takes, and the budget that pays for it.
    pub fn class(&self) -> TrafficClass {
        match self {
            Self::Block(_) | Self::Shard(_) | Self::Overdue(_) => TrafficClass::Payloads,
            Self::Forward { .. } => TrafficClass::Requests,
            Self::FetchEntries { .. }
            | Self::Entries { .. }
            | Self::EntriesNotNow { .. }
            | Self::FetchRemains { .. }
            | Self::Remains { .. }
            | Self::StateSync(_) => TrafficClass::CatchUp,
            _ => TrafficClass::Votes,
        }
    }

    /// The class of the large answer that it asks for, if it does.
    pub(crate) fn class_of_answer(&self) -> Option<TrafficClass> {
        match self {
            Self::FetchBlocks { .. } => Some(TrafficClass::Payloads),
            Self::FetchEntries { .. }
            | Self::FetchRemains { .. }
            | Self::StateSync(StateSyncMessage::Ask { .. }) => Some(TrafficClass::CatchUp),
            Self::FetchCheckpoints { .. } => Some(TrafficClass::Votes),
            _ => None,
        }
    }

    /// Whether it only keeps a link alive, or asks for checkpoints, entries or the state.
    pub(crate) fn asks_for_the_past(&self) -> bool {
        matches!(
            self,
            Self::Ping(..)
                | Self::Pong(..)
                | Self::FetchCheckpoints { .. }
                | Self::FetchEntries { .. }
                | Self::FetchRemains { .. }
                | Self::StateSync(StateSyncMessage::Ask { .. })
        )
    }

    /// The only epoch in which it means anything, if there is one.
    pub fn epoch(&self) -> Option<Epoch> {
        Some(match self {
            Self::Block(block) => block.header().epoch,
            Self::Shard(shard) => shard.proposal.header.epoch,
            Self::Header(proposal) => proposal.header.epoch,
            Self::Vote(vote) => vote.vote_data.epoch,
            Self::Certificate(ViewCertificate::Qc(qc)) => qc.vote_data.epoch,
            Self::Certificate(ViewCertificate::Tc(tc)) => tc.high_qc.vote_data.epoch,
            Self::Timeout { timeout, .. } => timeout.epoch,
            Self::Evidence(evidence) => evidence.epoch(),
            Self::Sum(vote_data, _) => vote_data.epoch,
            Self::CheckpointShare { commit_proof, .. } | Self::CheckpointSum { commit_proof, .. } => {
                commit_proof.vote_data.epoch
            }
            Self::Challenge { epoch, .. }
            | Self::Report { epoch, .. }
            | Self::Solicit(epoch, _)
            | Self::FetchBlocks { epoch, .. }
            | Self::RollCall { epoch, .. }
            | Self::Relayers { epoch, .. }
            | Self::Objection { epoch, .. }
            | Self::Condition { epoch, .. }
            | Self::Backlog { epoch, .. } => *epoch,
            _ => return None,
        })
    }

    /// Whether a Byzantine peer could use it to make us verify something invalid. A banned peer's are dropped.
    pub(crate) fn can_be_false(&self) -> bool {
        self.epoch().is_some()
            || matches!(
                self,
                Self::Answer(_) | Self::Checkpoints(_) | Self::StateSync(StateSyncMessage::Answer { .. })
            )
    }

    pub(crate) fn certificate(qc: &Qc) -> Self {
        Self::Certificate(ViewCertificate::Qc(Arc::new(qc.clone())))
    }
}
