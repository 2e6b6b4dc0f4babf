//! Which checkpoints this node believes, and so which committee it takes to be sitting.
//!
//! A validator is sure of a checkpoint that it has signed. Any other could have been made with retired keys, so it first
//! hears its committee out, and any strangers too. What it believes is a [`Trust`], which the shell saves.

mod checkpoints;
mod hearing;
mod keeper;
mod saved;
mod strangers;

pub(crate) use checkpoints::{check_version, starting_trust};
pub(crate) use hearing::HEARING;
pub(crate) use keeper::{OwnClose, TrustKeeper};
pub use saved::{Trust, is_off_chain, is_past_close};
