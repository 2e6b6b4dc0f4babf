//! Why a node objects to a leader, and what it says short of that.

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
    /// So many have timed out that the quorum has little to spare, and they can vote again only in another view.
    TimedOut,
    /// The leader has outstayed its full term.
    TermOver,
    /// A blocking set has objected, and so some honest validator has.
    Joined,
    /// It has heard another's objection, which may have been kept from the leader.
    Hearsay,
    /// It has missed the blocks since its last vote, and can vote again only in another view. That ends with protocol version 5.
    MissedBlocks,
    /// It hears from other validators, and has long had no answer or no new QC from the leader.
    Silence,
}

impl Grievance {
    /// Whether it concerns the blocks themselves, which a leader cannot make worse for one node than for the rest.
    pub(crate) fn is_seen_by_all(self) -> bool {
        matches!(self, Self::LateCommits | Self::OldBlockTime)
    }
}

/// How a validator is faring just now. It binds nobody, and replaces whatever its sender said before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Condition {
    /// Whether the leader seems to be failing it.
    pub complains: bool,
    /// Whether blocks come about as fast as it can check and execute them.
    pub is_saturated: bool,
    /// The mean time that it has lately taken to check a block or to execute one, in microseconds. Zero means that it cannot tell.
    pub step_us: u32,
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
            Self::TimedOut => "too many validators had timed out",
            Self::TermOver => "the term was over",
            Self::Joined => "a third of the stake had objected",
            Self::Hearsay => "it had heard another object",
            Self::MissedBlocks => "it had missed blocks, and needed a new view to vote",
            Self::Silence => "the leader had fallen silent",
        })
    }
}
