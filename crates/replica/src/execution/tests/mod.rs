//! The executor, without a replica.

mod congestion;
mod fetches;
mod hashers;
