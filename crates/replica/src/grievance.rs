//! Why a node objects to a leader.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The reason that an objection gives. It is for operators, and nobody checks it. The order is part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Grievance {
    /// Its requests have waited for a block while it had time to spare.
    LateRequests,
    /// The leader has served others, or later requests, and left some of its own out.
    PassedOver,
    /// Blocks have been slow to commit.
    LateCommits,
    /// Blocks were certified that it was not sent.
    WithheldBlocks,
    /// Blocks are dated well behind the validators' clocks.
    OldBlockTime,
    /// It has timed out, and can vote again only in another view.
    TimedOut,
    /// The leader has outstayed its full term.
    TermOver,
    /// A blocking set has objected, and so some honest validator has.
    Joined,
    /// It has heard another's objection, which may have been kept from the leader.
    Hearsay,
    /// It has missed the blocks since its last vote, and can vote again only in another view.
    MissedBlocks,
}

/// Completes the sentence "It objected because".
impl std::fmt::Display for Grievance {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Self::LateRequests => "its requests were late",
            Self::PassedOver => "its requests were passed over",
            Self::LateCommits => "blocks were slow to commit",
            Self::WithheldBlocks => "it was not sent blocks",
            Self::OldBlockTime => "blocks were backdated",
            Self::TimedOut => "it had timed out",
            Self::TermOver => "the term was over",
            Self::Joined => "a third of the stake had objected",
            Self::Hearsay => "it had heard another object",
            Self::MissedBlocks => "it had missed blocks, and needed a new view to vote",
        })
    }
}
