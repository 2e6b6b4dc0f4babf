//! The rules of what clients, operators and governors can ask for.
//!
//! Each operation takes an `ExecutionContext`, makes all its checks, and only then writes. The requests of
//! nodes are handled in `epoch`.

pub mod accounts;
pub mod availability;
pub mod clients;
pub mod details;
pub mod holds;
pub mod keys;
pub mod listings;
pub mod motions;
pub mod netting;
pub mod nodes;
pub mod participants;
pub mod quota;
pub mod returns;
pub mod scheme;
pub mod spending;
pub mod stake;
pub mod supply;
