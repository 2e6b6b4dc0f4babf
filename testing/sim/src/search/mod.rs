//! An adversary that searches. `docs/internals/simulator.md` is the guide.
//!
//! One adversary controls all the Byzantine stake and its observers. A [`Strategy`] tells it what to do, in general
//! moves. A [`Trial`] runs one strategy against real replicas, and a [`Search`] breeds the strategies that did most harm.
//! All of it works at the replica's boundary: events, actions and messages.
//!
//! | modules | what they are |
//! |---|---|
//! | `strategy`, `generate`, `mutate` | strategies, and how they are drawn, bred and shrunk |
//! | `tap`, `knowledge` | what the adversary sees, and what it remembers |
//! | `adversary`, `forge`, `blocks` | when it acts, and the messages that it builds |
//! | `disruptions` | what befalls honest validators meanwhile |
//! | `monitor`, `bounds`, `memory` | what it achieves, and what it must not |
//! | `trial`, `explore`, `command` | one run, many runs, and the command line |
//!
//! # What it never tries
//!
//! - It has no Byzantine clients, and changes the committee only by evictions and one rise in stake.
//! - Only the seeds draw Byzantine members' new node keys, moves to another machine, stolen node keys and the governors'
//!   verdicts. Only scripts have links that stay slow, and histories forged with retired keys.
//! - It garbles answers to requests for entries, state and reads, but does not build them. Its parity shards are never true.
//! - It counts memory only for its own payloads and shards of 8 KiB or more, and not while they wait in the node's queues.
//! - So that a trial fits in memory, it limits what it builds and holds back, and stops once the replicas have stored 2 GiB.

mod adversary;
mod blocks;
mod bounds;
mod command;
mod disruptions;
mod explore;
mod forge;
mod generate;
mod knowledge;
mod memory;
mod monitor;
mod mutate;
mod strategy;
mod tap;
mod trial;

pub use bounds::{Measure, Scores};
pub use command::SearchOptions;
pub use explore::{Budget, Search};
pub use mutate::shrink;
pub use strategy::Strategy;
pub(crate) use tap::Tap;
pub use trial::Trial;
