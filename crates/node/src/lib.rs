//! Runs a replica as a process. The replica is a pure state machine; this crate gives it sockets, threads, clocks and files.
//!
//! ```text
//!  clients ─ api ─┐                    ┌─ workers    signatures and erasure coding, on any core
//!                 ├─ inbox ─ driver ───┼─ lanes      one thread for each lane of the store
//!  nodes ─── p2p ─┘    ▲   (replica)   └─ p2p, api   messages and replies
//!                      └── what the workers and lanes report
//! ```
//!
//! | Module | What it owns |
//! |---|---|
//! | `runtime` | the replica's thread, its workers, and the calls that wait for it |
//! | `p2p` | authenticated connections to other nodes |
//! | `cosigner` | the link to this validator's cosigner, and the cosigner's own process |
//! | `api` | the client API in gRPC and JSON, and each credential's quotas |
//! | `telemetry` | the admin port, metrics, the console and warnings |
//! | `home` | the node's directory: config, keys, trusted checkpoint and data |
//! | `account_index` | the optional index behind account statements |
//!
//! Peers and clients are served by different threads, so that no number of clients delays a vote.
//! [`run()`] wires it all together, and is the place to start reading.

#![warn(missing_docs)]

mod access;
mod account_index;
mod api;
mod cosigner;
mod error;
mod home;
mod limits;
mod own_sets;
mod p2p;
mod run;
mod runtime;
mod telemetry;

pub use api::{bank_credential_name, outcome_name};
pub use cosigner::exchange::{Exchange, read_founding_key, write_founding_key};
pub use cosigner::home::{CosignerConfig, CosignerHome};
pub use error::{Error, Result};
pub use home::config::{ApiTls, Config, History, LogFormat, Seed, Statements};
pub use home::credential::{Credential, Grant};
pub use home::data::StoppedNode;
pub use home::import::Import;
pub use home::key_file::{read_key, write_key};
pub use home::pairing::PairingFile;
pub use home::renewal::Renewal;
pub use home::{Home, HomeLock};
pub use p2p::{Build, Frame, Hello, SOFTWARE, WIRE_VERSION, WIRE_VERSIONS, WireVersion, key_in};
pub use run::{run, run_with};
pub use runtime::driver::Machine;
pub use runtime::signals::stop_signal;
pub use telemetry::admin::account_json;
pub use telemetry::logging::log_failure;
pub use telemetry::logging::start as start_logging;
pub use telemetry::succession::Lookout;

const _: () = assert!(!epochal_protocol::TOY_SIGNATURES, "the node must never be built with toy signatures");

/// Randomness from the operating system.
pub fn rng() -> epochal_protocol::SeededRng {
    let mut seed = zeroize::Zeroizing::new([0; 32]);
    entropy(&mut *seed);
    rand::SeedableRng::from_seed(*seed)
}

fn entropy(bytes: &mut [u8]) {
    getrandom::fill(bytes).expect("the operating system has randomness");
}
