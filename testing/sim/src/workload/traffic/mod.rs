//! Open-loop load from many clients, as the lab offers it.
//!
//! Transfers fall due at random, whatever became of those before. A polite client hands each to the Rust SDK's policy, which
//! decides when and where to send it. Rude clients send at their own rate and ignore every reply. All calls pass
//! through the nodes' links, threads and credit, so the plan must have hardware.

mod answers;
mod driver;
mod polite;
mod polls;
mod population;
mod rude;
mod state;

pub use self::population::Population;
pub(crate) use self::population::{Accounts, BALANCE, RUDE_CLIENTS};
pub use self::state::{Timing, TrafficStats};
pub(crate) use self::state::{Traffic, TrafficEvent};
