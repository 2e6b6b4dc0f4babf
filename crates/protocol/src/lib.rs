//! What every party must agree on: keys, committees, requests, blocks, certificates and proofs, and the
//! [`LightClient`] that verifies them. `docs/internals/protocol.md` describes the protocol, and `docs/reference/formats.md` the
//! bytes.
//!
//! A client signs a [`Request`]. A leader orders it in a [`Block`], whose execution gives it an [`Entry`] in
//! the log and yields a [`LedgerHead`]. A quorum of the [`Committee`] signs that head in a [`Qc`], and the
//! client's [`Receipt`] proves the entry under it. Each epoch ends with a [`Checkpoint`], which names the
//! next committee.
//!
//! Nothing here reads a clock, a file or a socket. Randomness is passed as an argument.

#![warn(missing_docs)]

#[macro_use]
mod newtype;

mod access;
mod account;
mod account_statement;
mod aggregator;
mod block;
mod bls;
mod business_days;
mod certificate;
mod checkpoint;
pub mod codec;
mod committee;
pub mod compact;
mod currency;
mod curves;
mod date;
mod details;
mod directory;
mod ed25519;
mod endorsement;
mod entry;
mod evidence;
mod fence;
mod hash;
mod header;
mod hold;
mod key_book;
mod light_client;
pub mod limits;
mod list;
mod listing;
pub mod log_tree;
pub mod meter;
mod motion;
mod movement;
mod name;
mod netting;
pub mod notes;
mod operation;
mod possession;
mod posting;
mod proofs;
mod recent_joins;
mod records;
mod request;
mod request_map;
mod scattered;
mod scheme;
mod signing_domain;
mod slot;
mod spending;
mod stand_in;
pub mod state_tree;
mod time_zone;
mod timeout;
mod transfer;
mod units;
mod verified;
mod voting_key;

pub use access::*;
pub use account::*;
pub use account_statement::*;
pub use aggregator::*;
pub use block::*;
pub use bls::*;
pub use business_days::*;
pub use certificate::*;
pub use checkpoint::*;
pub use committee::*;
pub use currency::*;
pub use curves::TOY_SIGNATURES;
pub use date::Date;
pub use details::*;
pub use directory::*;
pub use ed25519::*;
pub use endorsement::*;
pub use entry::*;
pub use evidence::*;
pub use fence::*;
pub use hash::*;
pub use header::*;
pub use hold::*;
pub use key_book::*;
pub use light_client::*;
pub use list::*;
pub use listing::*;
pub use motion::*;
pub use movement::*;
pub use name::*;
pub use netting::*;
pub use operation::*;
pub use possession::*;
pub use posting::*;
pub use proofs::*;
pub use records::*;
pub use request::*;
pub use request_map::*;
pub use scattered::*;
pub use scheme::*;
pub use signing_domain::*;
pub use slot::*;
pub use spending::*;
pub use stand_in::*;
pub use time_zone::{ClockChange, SummerTime, TimeZone};
pub use timeout::*;
pub use transfer::*;
pub use units::*;
pub use verified::*;
pub use voting_key::*;

/// The newest protocol version that this code can run.
pub const VERSION: u32 = 5;

/// The source of every secret key and every weight in batch verification. The node seeds it from the
/// operating system, and the simulator from its seed.
pub type SeededRng = rand_chacha::ChaCha12Rng;
