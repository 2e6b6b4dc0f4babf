//! What an operation works on, and how it fails.

use std::sync::Arc;

use epochal_protocol::state_tree::Record;
use epochal_protocol::{Outcome, Refusal, Time};

use crate::epoch::overrun;
use crate::postings::Postings;
use crate::registry::Registry;
use crate::salt::Salt;
use crate::state::{Damage, State};

/// What an operation reads and writes: the ledger in the middle of a block.
pub struct ExecutionContext<'a> {
    pub state: &'a mut State,
    pub registry: Arc<Registry>,
    /// The block's timestamp.
    pub time: Time,
    pub postings: Postings,
    /// The records that this block's notes have replaced, oldest first.
    pub replaced_notes: Vec<(u64, Record)>,
    /// The salt, which the end of the block writes back. Protocol version 1 has none.
    pub salt: Option<Salt>,
}

impl<'a> ExecutionContext<'a> {
    /// The ledger at the start of a block with this timestamp.
    pub fn new(state: &'a mut State, registry: Arc<Registry>, time: Time) -> Self {
        Self { state, registry, time, postings: Postings::default(), replaced_notes: Vec::new(), salt: None }
    }

    /// The registry, for writing. The first call in a block copies it, so that a roll-back can drop the copy.
    pub fn edit(&mut self) -> &mut Registry {
        Arc::make_mut(&mut self.registry)
    }

    /// A salt for what is at this address. It is zeros under protocol version 1.
    pub fn salt_for(&self, address: u64) -> [u8; 16] {
        self.salt.map(|salt| salt.derive(address)).unwrap_or_default()
    }

    /// The block's time, unless its epoch has [overrun].
    pub fn counted_time(&self) -> Time {
        overrun::counted_time(&self.registry.header, self.time)
    }

    /// When stake that starts unbonding now can be withdrawn.
    pub fn unbonded_at(&self) -> Time {
        self.counted_time() + self.registry.header.rules.unbonding()
    }
}

/// Why an operation failed. An operation makes all its checks before its first write, so a refusal leaves
/// nothing to undo.
pub enum Failure {
    /// The rules forbid it. The refusal is recorded in the request's entry.
    Refused(Refusal),
    /// This node's copy of the state is corrupt. No entry is made.
    Damaged(Damage),
}

/// The result of an operation.
pub type Verdict = Result<Outcome, Failure>;

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<Damage> for Failure {
    fn from(damage: Damage) -> Self {
        Self::Damaged(damage)
    }
}

/// Refuses the operation unless the condition holds.
pub fn require(condition: bool, otherwise: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(otherwise) }
}
