//! The client API, generated from `proto/epochal/v1/epochal.proto`.

#![allow(clippy::all, reason = "generated code")]

include!(concat!(env!("OUT_DIR"), "/epochal.v1.rs"));
include!(concat!(env!("OUT_DIR"), "/epochal.v1.serde.rs"));

/// The most calls in one message of a stream of batches.
pub const MAX_BATCH_CALLS: usize = 1024;

/// The header with which a node refuses a call that came without TLS.
pub const NEEDS_TLS_HEADER: &str = "epochal-needs-tls";
