//! The client API, generated from `proto/epochal/v1/epochal.proto`.

#![allow(clippy::all, reason = "generated code")]

include!(concat!(env!("OUT_DIR"), "/epochal.v1.rs"));
include!(concat!(env!("OUT_DIR"), "/epochal.v1.serde.rs"));

/// The most calls in one message of a stream of batches.
pub const MAX_BATCH_CALLS: usize = 1024;

/// So many calls or answers are sent at once, whatever [`Credit::gather_ms`] says.
pub const GATHERED_CALLS: usize = 32;

/// The most that a node asks for in [`Credit::gather_ms`], and that a client heeds.
pub const MAX_GATHER_MS: u32 = 96;

/// The header with which a node refuses a call that came without TLS.
pub const NEEDS_TLS_HEADER: &str = "epochal-needs-tls";
