//! State sync: fetching the state from peers while it changes. `docs/internals/state.md` gives the argument.
//!
//! No one takes a snapshot. The [`StateSyncClient`] asks many peers for chunks, each of which is proved against
//! whatever its server had committed at the time, so the file comes to hold words of many ages. Meanwhile it
//! fetches the certified effects from a position older than any of them. Effects are absolute, so applying them in
//! order brings every word to the same position.
//!
//! A chunk carries only the pages that differ from the file's, so an empty disk, an old one and a damaged one are all
//! the same case. Servers read effects from their logs and the store records the client's progress, so neither a
//! pause nor a crash loses what has been fetched.
//!
//! If every peer is damaged too, none can prove a chunk. The [`Salvager`] then pieces the state together from what they hold.

mod check;
mod client;
mod effects_tail;
mod last_copy;
pub(super) mod limits;
mod mender;
mod message;
mod pace;
mod plan;
mod progress;
mod repairs;
mod salvager;
mod server;
mod sources;
#[cfg(test)]
mod tests;
mod work;

pub(crate) use check::{StateSyncJob, StateSyncJobResult};
pub(crate) use client::StateSyncClient;
pub use limits::StateSyncTuning;
pub(crate) use mender::Mender;
pub use message::{StateSyncAnswer, StateSyncMessage, Want};
pub use progress::StateSyncProgress;
pub(crate) use repairs::Repairs;
pub(crate) use salvager::Salvager;
pub(crate) use server::StateSyncServer;
