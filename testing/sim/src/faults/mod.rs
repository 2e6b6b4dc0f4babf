//! What can go wrong, and how much of it at once.

pub(crate) mod attackers;
pub(crate) mod bound;
pub(crate) mod disaster;
pub(crate) mod injection;
pub(crate) mod phase;
mod rot;
pub mod rot_storm;
pub(crate) mod tampering;
