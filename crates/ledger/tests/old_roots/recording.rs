//! The format of `histories.lz4`. The recorder shares this file.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{Epoch, LedgerHead, MemberId, Position, Request, Time, VotingKey};

/// All that was done to one ledger.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct History {
    /// As JSON.
    pub genesis: String,
    pub steps: Vec<Step>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Step {
    Execute(Epoch, Time, Vec<Request>, Roots),
    Recover(Epoch, Time, BTreeMap<MemberId, VotingKey>, Roots),
    Commit,
    RollBack,
}

/// A ledger head, with only the start of each hash.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roots {
    pub position: Position,
    pub log: u64,
    pub state: u64,
    pub effects: u64,
}

impl Roots {
    pub fn of(head: LedgerHead) -> Self {
        let [log, state, effects] = [head.log_root, head.state_root, head.effects_hash]
            .map(|hash| u64::from_be_bytes(hash.0.as_chunks().0[0]));
        Self { position: head.position, log, state, effects }
    }
}
