//! Lanes: a second way for a block's payload to reach the validators, which is on if [`Tuning::lanes`](crate::Tuning::lanes) is.
//!
//! A node sends its requests to a *hub* in its own site. The hub checks them, cuts a *batch* on each beat, and spreads it to everyone.
//! A hub's batches are its *lane*. A leader makes a block of whole batches and sends only their names, from which each validator puts
//! the payload together again. The block itself is the same as if it had come whole, so nothing after dissemination knows of lanes.
//!
//! Neither safety nor progress rests on any of this. A request that is overdue goes to the leader instead, and a validator that
//! lacks a batch is sent the block in the usual way.

mod batch;
mod check;
mod hub;
mod hub_choice;
mod named;
mod repair;
mod store;

pub use batch::{BatchHeader, BatchName, BatchShard};
pub(crate) use batch::{MAX_NAMES, join};
pub(crate) use check::{Arrived, LaneCheck, LaneVerdicts, join_certified};
pub(crate) use hub_choice::may_be_hub;
pub(crate) use store::Taken;

/// The parts, which the replica wires together.
#[derive(Debug, Default)]
pub(crate) struct Lanes {
    pub choice: hub_choice::HubChoice,
    pub hub: hub::Hub,
    pub store: store::BatchStore,
    pub named: named::NamedBlocks,
    pub repair: repair::Repair,
    /// When the hubs are next told who relays in our site.
    pub next_vouching: epochal_protocol::Time,
}

#[cfg(test)]
mod tests;
