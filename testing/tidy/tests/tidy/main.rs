//! Tests of the repository itself.

mod circles;
mod crates;
mod files;
mod sdk;
mod workspace;
