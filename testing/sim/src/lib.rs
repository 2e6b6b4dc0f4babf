//! A deterministic simulator: many real replicas over the real store, in one thread, from one seed.
//! `docs/internals/simulator.md` is the guide.
//!
//! | Modules | What they are |
//! |---|---|
//! | `world`, `event_queue`, `plan`, `rng` | the clock, and all that a seed decides |
//! | `cluster` | the machines, the network, and the finite hardware that they may run on |
//! | `workload` | scripted clients, open-loop clients, and changes of committee |
//! | `faults` | crashes, partitions, bad disks and Byzantine validators, and the bound on them |
//! | `checkers` | the promises, checked throughout every run |
//! | `runs` | whole runs: seeds, handovers, digests, and measurements of load and latency |
//! | [`search`] | an adversary that searches for the worst that it can do |
//! | `trace`, `coverage`, `violation` | what a run reports |

#![warn(missing_docs)]

#[macro_use]
mod violation;

mod checkers;
mod cluster;
mod coverage;
mod event_queue;
mod faults;
mod plan;
mod rng;
mod runs;
pub mod search;
mod trace;
mod workload;
mod world;

pub use checkers::history::History;
pub use checkers::liveness::PROGRESS_LIMIT;
pub use cluster::crash::Crash;
pub use cluster::network::{Filter, LinkFaults};
pub use cluster::resources::{Costs, Hardware, HostSpec, Resource, RoundTrips};
pub use coverage::Coverage;
pub use epochal_byzantine::Lie as Attack;
pub use epochal_workload::{Rudeness, Skew};
pub use faults::injection::{CrashPoint, Victims};
pub use faults::phase::FaultPhase;
pub use faults::rot_storm::RotStorm;
pub use faults::tampering::Lie;
pub use plan::Plan;
pub use rng::{Rng, ms, seconds};
pub use runs::campaign::Campaign;
pub use runs::digest::Digest;
pub use runs::family::{Family, run_seed};
pub use runs::handovers::run_handovers;
pub use runs::load::{Load, Report, Span, Utilisation};
pub use runs::waits::{Trial, Waits};
pub use trace::Trace;
pub use violation::{Promise, Verdict, Violation};
pub use workload::clients::ClientOpId;
pub use workload::traffic::{Population, Timing, TrafficStats};
pub use world::World;

/// A machine's place among those of its [`World`].
pub type MachineId = usize;
