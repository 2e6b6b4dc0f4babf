//! `epochal gateway`, called over HTTP as a bank's systems would.

mod callers;
mod events;
mod harness;
mod kills;
mod orders;
mod postgres;
