//! Block dissemination: how a block gets from its leader into every validator's block tree.
//!
//! A small block goes straight to everyone. A large one is erasure coded, and each shard goes to one relay in each site, which
//! passes it to everyone there. A busy leader sends only its own site's relays theirs, and those send the others'.
//! Whatever does not come by itself is fetched.

mod body;
mod builder;
mod dealer;
mod erasure;
mod fetch;
mod held;
mod parcel;
mod payload_part;
mod pending;
mod relay_choice;
mod relay_duty;
mod relay_plan;
mod relays;
mod server;
mod shortfall;
mod small_shards;

pub(crate) use body::{BlockBody, Slot};
pub(crate) use builder::BlockBuilder;
pub(crate) use dealer::Dealer;
pub use erasure::Shard;
pub(crate) use erasure::{Shards, decode};
pub(crate) use fetch::BlockFetcher;
pub(crate) use held::HeldBlocks;
pub(crate) use parcel::Parcel;
pub use payload_part::IdleWorkers;
pub(crate) use payload_part::{PayloadPart, Verdict};
pub(crate) use pending::{PendingBlocks, is_long_stall, replay_height, voters_may_be_full};
pub(crate) use relay_choice::Choice;
pub(crate) use relay_duty::RelayDuty;
pub(crate) use relays::Relays;
pub(crate) use server::{BlockRequest, BlockServer};
pub(crate) use shortfall::Shortfall;
pub(crate) use small_shards::SmallShardEngine;

#[cfg(test)]
mod tests;
