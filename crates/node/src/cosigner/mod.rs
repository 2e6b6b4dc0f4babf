//! The shell round a [`Cosigner`](epochal_consensus::cosigning::Cosigner), and a node's ways to reach one.
//!
//! - [`home`] is the cosigner's folder, [`server`] its process, and [`admin`] its metrics.
//! - [`link`] is a running node's connection to it, and [`exchange`] that of a command while the node is stopped.
//! - [`wire`] is what crosses a connection, and [`advice`] what an operator is told when there is none.
//!
//! The rules, and all retries and checks of answers, are in the pure crates. Nothing here bears on safety but the order of
//! the cosigner's writes.

mod admin;
mod advice;
pub mod exchange;
pub mod home;
pub mod link;
mod server;
mod wire;
