//! Tests of the repository itself.

mod circles;
mod crates;
mod sdk;
mod workspace;
