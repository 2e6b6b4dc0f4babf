//! The steps of a salvage, and what peers exchange for one. `state::salvage` gives the design.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_ledger::{ChunkIndex, Effects, Held, Page};
use epochal_protocol::Position;

/// One step of a salvage, for the store to take.
#[derive(Debug, BorshSerialize)]
pub enum SalvageStep {
    /// Begins an attempt, in place of any other.
    Begin {
        /// Peers' files may be older than this node's, so it gathers the effects of so many more entries than its own lacks.
        depth: u64,
    },
    /// Goes on, with peers' answers to the last [`SalvageNeed::Ask`].
    Continue(Vec<SalvageOffer>),
    /// Writes the state that was found, and opens it. `TaskResult::StateSynced` follows,
    /// unless state sync has written to the file meanwhile.
    Adopt,
}

/// What a salvage needs next.
#[derive(Debug)]
pub enum SalvageNeed {
    /// Answers from a few peers.
    Ask(SalvageWant),
    /// Another step.
    Continue,
    /// To be adopted: it has found the state.
    Adopt,
    /// Another attempt.
    Retry,
}

/// What a node that is salvaging its state asks its peers for.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum SalvageWant {
    /// The newest of the effects between two positions.
    Effects {
        /// No earlier effects are wanted.
        after: Position,
        /// The end of the newest block that is wanted.
        until: Position,
    },
    /// The pages of a chunk that differ from those held.
    Pages(ChunkIndex, Held),
}

/// Pages of one chunk, by their places in it.
pub type OfferedPages = BTreeMap<u8, Box<Page>>;

/// The answer to a [`SalvageWant`]. Any of it may be old, rotten or false.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct SalvageOffer {
    /// Of consecutive blocks, newest first, each with the position just before its first entry.
    pub effects: Vec<(Position, Effects)>,
    /// The pages that differ, by their places in the chunk.
    pub pages: OfferedPages,
    /// Those of them that fail the peer's own saved hashes.
    pub doubted: BTreeSet<u8>,
}

impl std::fmt::Debug for SalvageOffer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "SalvageOffer({} blocks, {} pages)", self.effects.len(), self.pages.len())
    }
}
