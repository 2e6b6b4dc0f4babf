//! The facts that every part may read. Only the replica changes them.

use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{
    CertifiedCheckpoint, CommitProof, Committee, Epoch, LedgerHead, PublicKey, Qc, SecretKey, Time, View,
};

use crate::{SiteName, Tuning};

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
    /// How long an epoch lasts, by the committed ledger's rules.
    pub epoch_length: Duration,
}

impl Context {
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

    /// The shortest time between two blocks.
    pub fn least_pace(&self) -> Duration {
        self.tuning.pace(self.seats())
    }
}
