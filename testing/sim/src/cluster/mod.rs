//! The machines, the network between them, and the keys that they run with.

pub(crate) mod cosigner;
pub(crate) mod crash;
pub(crate) mod executor;
pub(crate) mod machine;
mod message_counts;
pub(crate) mod network;
pub(crate) mod participants;
pub(crate) mod resources;
