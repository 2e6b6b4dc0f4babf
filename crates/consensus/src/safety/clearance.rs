//! What a node knows of its cosigner's halves: which may sign, and which are spent.

use std::collections::BTreeMap;

use epochal_protocol::{Checkpoint, Epoch, VotingKey};

use crate::SigningRecord;

/// What the node and its cosigner agreed on when the session opened.
#[derive(Debug)]
pub(super) struct Clearance {
    /// The keys whose halves the cosigner has, each with the latest epoch in which it had signed by then.
    pub signed_in: BTreeMap<VotingKey, Epoch>,
    /// The chosen record, while the node has yet to reach its epoch.
    pub ahead: Option<SigningRecord>,
}

/// The latest checkpoint that is pinned, as far as erasing needs it.
#[derive(Debug, Default)]
pub(super) struct Settled {
    /// The epoch that it begins, and the keys that it seats.
    pub begins: Epoch,
    pub seated: Vec<VotingKey>,
}

impl Settled {
    pub fn by(checkpoint: &Checkpoint) -> Self {
        let seated = checkpoint.next.iter().map(|seat| seat.voting_key).collect();
        Self { begins: checkpoint.epoch().next(), seated }
    }
}
