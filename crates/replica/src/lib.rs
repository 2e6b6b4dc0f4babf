//! A whole validator as one state machine: an [`Event`] and the time go in, [`Action`]s come out.
//!
//! It has no clock, socket, thread or ambient randomness, so the simulator runs the code that ships.
//!
//! [`Replica`] only routes. The logic is in subsystems, each of which keeps its state private, takes its inputs as arguments,
//! and holds no other. A transfer passes through them in this order:
//!
//! | Folder | What it does with the transfer |
//! |---|---|
//! | `mempool` | takes it from a client, checks it, holds it, forwards it, and queues it at the leader |
//! | `ordering` | proposes it in a block, votes, collects the votes into certificates, and times out |
//! | `blocks` | brings the block to everyone, checks it, and fetches it if it does not come |
//! | `execution` | has the block executed by the [`Executor`], on another thread, commits it, and makes the receipt |
//! | `queries` | serves balances, old receipts and the log |
//!
//! `epoch` ends an epoch, and `trust` decides which checkpoint begins the next. `sync` brings back a node that was away.
//! `peers` knows who is there.

#![warn(missing_docs)]
#![allow(
    clippy::large_enum_variant,
    reason = "an event is moved once or twice, which is cheaper than boxing it"
)]

// The boundary: what goes in, and what comes out.
mod call;
mod event;
mod grievance;
mod job;
pub mod limits;
mod message;
mod site;
mod status;
pub mod streams;
mod task;
mod trace;
mod tuning;

// The router, and what it lends to every part.
mod bottleneck;
mod context;
mod outbox;
mod quantile;
mod replica;
#[cfg(test)]
mod testing;
mod watermarks;

// The subsystems, and their parts.
mod blocks;
mod cosigner_link;
mod epoch;
mod execution;
mod mempool;
mod ordering;
mod peers;
mod queries;
mod record_checks;
mod sync;
mod trust;

pub use blocks::{IdleWorkers, Shard};
pub use call::*;
pub use event::*;
pub use execution::{
    Command, Executor, ExecutorInput, ExecutorOutput, Fatal, Fetch, Fetched, HashJob, Hashed, Query,
    Receipts, Report, Subject,
};
pub use grievance::{Condition, Grievance};
pub use job::{Job, JobResult, JobStep};
pub use message::*;
pub use peers::Activity;
pub use replica::{Replica, Setup};
pub use site::{Audience, RelayPlan, SiteName};
pub use status::*;
pub use sync::state::{StateSyncAnswer, StateSyncMessage, StateSyncProgress, StateSyncTuning, Want};
pub use task::*;
pub use trust::{Trust, is_off_chain, is_past_close};
pub use tuning::{Confirm, Tuning};
