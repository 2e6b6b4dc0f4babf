//! The messages of state sync.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_ledger::{Chunk, ChunkIndex, Held};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{CommitProof, Position};
use epochal_storage::{EffectsMark, EffectsRun, SalvageOffer, SalvageWant};

/// A request of a syncing node, or a server's answer to one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum StateSyncMessage {
    /// A request.
    Ask {
        /// Comes back in the answer.
        id: u64,
        /// A server whose ledger has not reached this position refuses.
        at_least: Position,
        /// What is asked for.
        want: Want,
    },
    /// The one answer to a request.
    Answer {
        /// That of the request.
        id: u64,
        /// What the server has to say.
        answer: StateSyncAnswer,
    },
}

/// What a syncing node can ask for.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Want {
    /// The pages of a chunk that differ from those held.
    Chunk(ChunkIndex, Held),
    /// The server's certified ledger head, and the newest of the effects between this mark and that head.
    Effects(Option<EffectsMark>),
    /// The newest of the effects between this mark and the request's `at_least`.
    OlderEffects(EffectsMark),
    /// What the server's files hold, whether or not it has a ledger.
    Salvage(SalvageWant),
}

/// A server's answer. Nothing in it is trusted until it has been verified.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum StateSyncAnswer {
    /// Answers [`Want::Chunk`].
    Chunk {
        /// The pages, with a Merkle path to the certified state root.
        chunk: Chunk,
        /// Certifies that root.
        commit_proof: CommitProof,
        /// The size of the whole state. It is not proved, and serves only to show progress.
        state_bytes: u64,
    },
    /// Answers [`Want::Effects`].
    Effects {
        /// These lead to the certified running hash. There are none if the mark has that hash already.
        effects: Option<EffectsRun>,
        /// Certifies the server's ledger head.
        commit_proof: CommitProof,
        /// The frontier of the log tree at that head.
        frontier: Frontier,
    },
    /// The server is busy, or behind.
    NotNow,
    /// The server's log does not hold those effects.
    Gone,
    /// Answers [`Want::OlderEffects`].
    OlderEffects(EffectsRun),
    /// Answers [`Want::Salvage`].
    Salvage(SalvageOffer),
}

impl StateSyncAnswer {
    /// Its size, with any pages as they are. That is what must be hashed and written, so rates count it.
    pub(crate) fn unpacked_bytes(&self) -> usize {
        let saved = if let Self::Chunk { chunk, .. } = self { chunk.saved_bytes() } else { 0 };
        borsh::object_length(self).unwrap_or(0) + saved
    }

    /// The commit proof that it carries, which has yet to be verified.
    pub(crate) fn commit_proof(&self) -> Option<&CommitProof> {
        match self {
            Self::Chunk { commit_proof, .. } | Self::Effects { commit_proof, .. } => Some(commit_proof),
            Self::NotNow | Self::Gone | Self::OlderEffects(_) | Self::Salvage(_) => None,
        }
    }
}
