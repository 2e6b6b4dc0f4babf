//! The facts that every part may read. Only the replica changes them.

use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::limits::MAX_COSTLY_REQUESTS;
use epochal_protocol::{
    CertifiedCheckpoint, CommitProof, Committee, DEFAULT_TERM_SECONDS, Epoch, LedgerHead, PublicKey, Qc,
    STAYS_FROM_VERSION, SecretKey, Time, View,
};

use crate::tuning::FEW_SEATS;
use crate::{SiteName, Tuning};

/// A message to many peers is not repeated sooner than this for each of them.
pub(crate) const REPEAT_PER_COPY: Duration = Duration::from_millis(8);
/// How often a message of the handover is repeated while it has had no effect.
pub(crate) const RESEND_PERIOD: Duration = Duration::from_millis(500);

/// The first protocol version in which seats complain before they object.
const COMPLAINTS_FROM_VERSION: u32 = 5;

/// Who this node is, what time it is, and which committee sits.
pub(crate) struct Context {
    pub now: Time,
    pub node_key: SecretKey,
    /// The name by which its peers know it: the public half of `node_key`, or the key of the seat for which it stands in.
    pub me: PublicKey,
    /// The site that it declares. `Peers::sites` says which it counts as.
    pub site: Option<SiteName>,
    pub tuning: Tuning,
    /// The checkpoint that began this epoch, and the committee that it names.
    pub checkpoint: Arc<CertifiedCheckpoint>,
    pub committee: Arc<Committee>,
    /// The round trip within which a quorum lies. It follows links that have turned slow.
    pub distance: Duration,
    /// The same without queues, up to the longest that timeouts allow for.
    pub round_trip: Duration,
    /// The time between blocks. It stands still while a roll call is open, so that the grace cannot shrink past the summonses.
    pub usual_pace: Duration,
    /// How long an epoch lasts, by the committed ledger's rules.
    pub epoch_length: Duration,
    /// How long a leader stays while nobody objects. It is zero where every term is short.
    pub full_term: Duration,
}

impl Context {
    /// Takes the term that the ledger sets, if there is a ledger and it sets one. It may be of an earlier protocol version.
    pub fn set_full_term(&mut self, seconds: Option<u32>) {
        let stays = self.checkpoint.checkpoint.next_version >= STAYS_FROM_VERSION;
        let seconds = if stays { seconds.unwrap_or(DEFAULT_TERM_SECONDS) } else { 0 };
        self.full_term = Duration::from_secs(seconds.into());
    }

    /// Whether leaders stay, and every seat knows of [complaints](crate::Condition) and of the patience that goes with them.
    pub fn has_complaints(&self) -> bool {
        !self.full_term.is_zero() && self.checkpoint.checkpoint.next_version >= COMPLAINTS_FROM_VERSION
    }

    /// The least silence for which a leader is given up: two round trips, with a floor for the delays of a busy machine.
    pub fn least_silence(&self) -> Duration {
        (Duration::from_millis(self.tuning.timeout_ms) / 2).max(2 * self.round_trip)
    }

    pub fn epoch(&self) -> Epoch {
        self.committee.epoch()
    }

    /// Whether this node votes for a seat that has yet to move to its node key.
    pub fn stands_in(&self) -> bool {
        self.me != self.node_key.public()
    }

    /// The number of validators in the committee.
    pub fn seats(&self) -> usize {
        self.committee.seats().len()
    }

    /// Whether the number of messages is what limits this committee.
    pub fn is_large(&self) -> bool {
        self.seats() > FEW_SEATS
    }

    /// Whether even one validator cannot take a message from every seat for each block.
    pub fn is_vast(&self) -> bool {
        self.tuning.is_vast(self.seats())
    }

    /// How long to wait before a message to every seat is sent again, if a small committee would wait for `least`.
    ///
    /// The usual reason for a missing answer is that the others are busy with everyone's first copy. If repeats came at
    /// a fixed period, they would outrun a large committee's answers, and its queues would never drain.
    pub fn repeat_period(&self, least: Duration) -> Duration {
        least.max(REPEAT_PER_COPY * self.seats() as u32)
    }

    /// This node's part of a span, if the seats take turns in it.
    pub fn own_turn_in(&self, span: Duration) -> Duration {
        span * self.committee.seat_of(&self.me).map_or(0, |seat| seat.0.into()) / self.seats() as u32
    }

    /// The node key of a view's leader.
    pub fn leader(&self, view: View) -> PublicKey {
        self.committee[self.committee.leader(view)].node_key
    }

    /// Whether this node is the leader of a view.
    pub fn leads(&self, view: View) -> bool {
        self.leader(view) == self.me
    }

    /// The ledger from which this epoch started.
    pub fn initial_head(&self) -> LedgerHead {
        self.checkpoint.checkpoint.ledger_head
    }

    /// The certificate in a commit proof, if it is of this epoch.
    pub fn qc_in<'a>(&self, commit_proof: &'a CommitProof) -> Option<&'a Qc> {
        match commit_proof {
            CommitProof::Commit(qc) if qc.vote_data.epoch == self.epoch() => Some(qc),
            _ => None,
        }
    }

    /// How long honest leaders need to place a large committee's answers to the roll call. Waits for an answer are that much
    /// longer, or every seat would take the queue for censorship, and tell every other.
    pub fn answers_take(&self) -> Duration {
        let blocks = if self.is_large() { self.seats().div_ceil(MAX_COSTLY_REQUESTS) } else { 0 };
        let least = self.least_pace();
        blocks as u32 * if self.is_vast() { (3 * least).max(2 * self.usual_pace) } else { 2 * least }
    }

    /// The shortest time between two blocks.
    pub fn least_pace(&self) -> Duration {
        self.tuning.pace(self.seats())
    }
}
