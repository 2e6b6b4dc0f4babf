//! The two links that a pair of nodes may have.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_replica::streams::TrafficClass;

/// Which of the two links a message takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Channel {
    /// Votes, blocks and all else whose latency matters.
    Consensus,
    /// State sync and old history.
    Bulk,
}

impl Channel {
    /// The link for a class of traffic, if the peer can be dialled.
    pub fn of(class: TrafficClass) -> Self {
        if class == TrafficClass::CatchUp { Self::Bulk } else { Self::Consensus }
    }
}
