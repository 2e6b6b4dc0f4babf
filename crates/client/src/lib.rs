//! The Rust SDK. It believes no validator: all that it returns as fact was verified under a [`Network`]'s
//! trust. `docs/pay/rust.md` is the guide.
//!
//! ```no_run
//! # use std::time::Duration;
//! # use epochal_client::{Client, Profile, Signer};
//! # use epochal_protocol::*;
//! # async fn pay(key: SecretKey, transfer: Transfer) -> Result<(), Box<dyn std::error::Error>> {
//! let (profile, timeout) = (Profile::read("localnet/epochal.toml")?, Duration::from_secs(30));
//! let client = Client::open(&profile, timeout).await?;
//! let me = Sender::Client(profile.client.ok_or("the profile names no client")?);
//! let signer = Signer::new(client.network().id(), key, me, client.sequences(me, timeout).await?.next);
//!
//! let request = signer.transfer(transfer)?;
//! // Store `request.bytes()` here. After a crash, `Request::parse` them and submit again.
//! let saved = client.submit(&request, timeout).await?;
//! println!("{:?} at position {}", saved.outcome(), saved.entry.position);
//! # Ok(()) }
//! ```
//!
//! | Module | Owns |
//! |---|---|
//! | `client`, `submitted`, `signer`, `follower` | the calls that a program makes |
//! | `opening` | profiles, and clients that keep their trust and position on disk |
//! | `books`, `period`, `feed`, `outbox` | currencies, proved statements, a client's feed, and idempotency keys |
//! | `directory`, `sealing`, `sealer` | the members' listings, and payments' sealed details |
//! | `bundler` | one signature for concurrent transfers |
//! | [`resolver`] | the search for queued payments that can settle together |
//! | `trust` | the light client, and all verification of certificates |
//! | `transport` | connections, streams and timers, which carry out what the policy decides |
//! | [`policy`] | flow control, failover and retries, as a pure state machine |
//! | [`vouching`] | whose word rules out retired keys, as a pure state machine |
//!
//! Without the default feature `transport` there are only those two and the resolver, which is how the simulator uses the crate.

#![warn(missing_docs)]

#[cfg(all(feature = "transport", not(unix)))]
compile_error!(
    "the Epochal client needs Linux or another Unix, for its locks on files; on Windows, use WSL or the gateway"
);

pub mod policy;
pub mod resolver;
pub mod vouching;

#[cfg(feature = "transport")]
mod books;
#[cfg(feature = "transport")]
mod bundler;
#[cfg(feature = "transport")]
mod canvass;
#[cfg(feature = "transport")]
mod client;
#[cfg(feature = "transport")]
mod directory;
#[cfg(feature = "transport")]
mod durable;
#[cfg(feature = "transport")]
mod error;
#[cfg(feature = "transport")]
mod feed;
#[cfg(feature = "transport")]
mod feed_page;
#[cfg(feature = "transport")]
mod feed_scan;
#[cfg(feature = "transport")]
mod follower;
#[cfg(feature = "transport")]
mod heads;
#[cfg(feature = "transport")]
mod imported;
#[cfg(feature = "transport")]
mod key_book;
#[cfg(feature = "transport")]
mod limits;
#[cfg(feature = "transport")]
mod notes;
#[cfg(feature = "transport")]
mod opening;
#[cfg(feature = "transport")]
mod outbox;
#[cfg(feature = "transport")]
mod paging;
#[cfg(feature = "transport")]
mod period;
#[cfg(feature = "transport")]
mod read_ahead;
#[cfg(feature = "transport")]
mod record_lock;
#[cfg(feature = "transport")]
mod returns;
#[cfg(feature = "transport")]
mod sealer;
#[cfg(feature = "transport")]
mod sealing;
#[cfg(feature = "transport")]
mod sequences;
#[cfg(feature = "transport")]
mod signer;
#[cfg(feature = "transport")]
mod signing_key;
#[cfg(feature = "transport")]
mod statement_page;
#[cfg(feature = "transport")]
mod submitted;
#[cfg(feature = "transport")]
mod transport;
#[cfg(feature = "transport")]
mod trust;
#[cfg(feature = "transport")]
mod verified;

#[cfg(feature = "transport")]
pub use {
    books::Listing,
    bundler::{Bundle, BundleError, Bundled, BundledReceipt, Bundler, StoreError},
    client::{Client, status, status_with},
    epochal_api::problem::Code,
    epochal_api::{GetStatusRequest, StatusResponse},
    epochal_protocol::Sequences,
    error::{Error, Rejection, Stage},
    feed::{Feed, FeedItem, FeedPage},
    feed_page::FeedEntry,
    follower::Follower,
    imported::{import_operation, imported_from, imported_sequence},
    key_book::VerifiedBook,
    notes::{AccountLimits, Allowance},
    opening::{Profile, ProfileError, Session, through_outage},
    outbox::{Imported, OldFolders, Outbox, OutboxError, Pick, UsedTwice, lost_among, reference_of},
    period::{Cut, Period, ProvedPeriod, StatementError},
    record_lock::{Locker, PerProcess, set_lock_timeout, set_locker},
    sealer::Sealer,
    sealing::{DecryptionKey, SealError, seal},
    signer::{ExpandedKey, Signer, randomised_body},
    signing_key::{ExternalKey, SignError, SigningKey},
    statement_page::Lines,
    submitted::Submitted,
    transport::access::Options,
    trust::file as trust_file,
    trust::network::{Network, now},
    trust::seen::{Seen, SeenFile},
    verified::{Run, VerifiedBalance, VerifiedReceipt},
};

/// One list of `sdk/files.json`, which every SDK's tests read.
#[cfg(all(test, feature = "transport"))]
fn shared_cases(name: &str) -> Vec<serde_json::Value> {
    let text = std::fs::read(concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/files.json")).unwrap();
    serde_json::from_slice::<serde_json::Value>(&text).unwrap()[name].as_array().unwrap().clone()
}

#[cfg(feature = "transport")]
const _: () = assert!(!epochal_protocol::TOY_SIGNATURES, "the SDK must never be built with toy signatures");
