//! What a replica asks of its store and hears back: the store's own types, with the replica's tags.

use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{CommitProof, PublicKey};
use epochal_storage::Tags;
pub use epochal_storage::{Committed, Lane, Recovered, RecoveredState};

use crate::CallId;
use crate::peers::Flow;

/// Disk work that a replica asks for.
pub type Task = epochal_storage::Task<ReplicaTags>;
/// What the store reports to a replica.
pub type TaskResult = epochal_storage::TaskResult<ReplicaTags>;
/// The disk's part in one step of a state sync.
pub type StateSyncTask = epochal_storage::StateSyncTask<ReplicaTags>;
/// The result of a [`StateSyncTask`].
pub type StateSyncResult = epochal_storage::StateSyncResult<ReplicaTags>;

/// The tags by which a replica knows whom each result of the store is for.
#[derive(Debug)]
pub enum ReplicaTags {}

impl Tags for ReplicaTags {
    type Receipt = CallId;
    type Read = Requester;
    type Chunk = Delivery;
    type Offer = ChunkRequest;
}

/// Who is waiting for a read.
#[derive(Clone, Debug)]
pub enum Requester {
    /// A client's call.
    Client {
        /// The call to answer.
        call_id: CallId,
        /// The commit proof under which entries are being proved. A read of checkpoints has none.
        commit_proof: Option<CommitProof>,
    },
    /// A peer that is catching up.
    Peer(PublicKey),
}

/// Whom a chunk or a run of effects is for, and what goes with it.
#[derive(Debug)]
pub struct Delivery {
    pub(crate) peer: PublicKey,
    pub(crate) id: u64,
    pub(crate) flow: Flow,
    pub(crate) commit_proof: CommitProof,
    /// The frontier at that proof, if the effects are to go with both.
    pub(crate) frontier: Option<Frontier>,
    pub(crate) state_bytes: u64,
}

/// A peer's request for a chunk, while the executor drafts it, or for salvage, while the disk reads that.
#[derive(Debug)]
pub struct ChunkRequest {
    pub(crate) flow: Flow,
    pub(crate) peer: PublicKey,
    pub(crate) id: u64,
}

impl ChunkRequest {
    /// What goes with a chunk that was drafted under this proof, from a state of this size.
    pub(crate) fn delivery(&self, commit_proof: CommitProof, state_bytes: u64) -> Delivery {
        Delivery { peer: self.peer, id: self.id, flow: self.flow, commit_proof, frontier: None, state_bytes }
    }
}
