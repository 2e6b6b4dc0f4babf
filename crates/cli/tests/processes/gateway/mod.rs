//! `epochal gateway`, called over HTTP as a bank's systems would.

mod callers;
mod events;
mod guide;
pub mod harness;
mod iso20022;
mod kills;
mod orders;
mod postgres;
mod restores;
