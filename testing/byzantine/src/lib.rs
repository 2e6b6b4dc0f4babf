//! Byzantine validators, for the simulator and the lab. The `epochal` binary does not link this crate.
//!
//! A [`ByzantineNode`] wraps an honest replica, and rewrites, delays or drops its events and actions. Each named
//! behaviour is a [`Lie`]. The node keeps every voting key that its replica ever had, so it can sign anything.

#![warn(missing_docs)]

mod amplify;
mod byzantine_node;
mod crowd;
mod leader;
mod lie;
mod long_chain;
mod retired_keys;
mod server;
mod site;
mod staying;
mod stuff;
mod voter;
mod whisper;

pub use amplify::incompressible_transfer;
pub use byzantine_node::ByzantineNode;
pub use crowd::{Crowder, observer_keys};
pub use lie::Lie;
pub use retired_keys::RetiredKeys;
