//! Executing blocks and entries, and proving the outcome to clients.
//!
//! The ledger belongs to the [`Executor`], a state machine of its own that runs on another thread. The replica sends it
//! [`Command`]s and receives [`Report`]s, each in order, and keeps what it knows of the ledger in an [`ExecutorHandle`].
//!
//! ```text
//!                        execute, commit, roll back, replay, read                page fetches, jobs
//!   Replica's handle  ─────────────────────────────────────────────▶  Executor  ─────────────────────▶  page readers,
//!                     ◀─────────────────────────────────────────────            ◀─────────────────────  hashers
//!                        executions, proofs, flushes                             hashed pages and blocks
//! ```

mod command;
mod executor;
mod handle;
mod lag;
mod receipts;
mod replay_pace;
#[cfg(test)]
mod tests;

pub use command::{
    Command, ExecutorInput, ExecutorOutput, Fatal, Fetch, Fetched, HashJob, Hashed, Query, Report, Subject,
};
pub use executor::Executor;
pub(crate) use handle::ExecutorHandle;
pub(crate) use lag::Lag;
pub use receipts::Receipts;
