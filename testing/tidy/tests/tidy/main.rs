//! Tests of the repository itself.

mod circles;
mod crates;
mod documents;
mod files;
mod known_issues;
mod sdk;
mod workspace;
