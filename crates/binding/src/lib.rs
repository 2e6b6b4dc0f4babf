//! The Rust client behind a queue of bytes. The SDKs of other languages, its *hosts*, are built on it.
//!
//! Only bytes cross between the two, in Borsh, and the binding never calls its host. A host has three ways in:
//!
//! | Way | For | Runs on |
//! |---|---|---|
//! | A [`Core`] | One client's [calls](messages::Call) to the network | A thread of its own |
//! | An [`Object`] | What has state and needs no network: a key, a light client, a resolver | The caller's thread |
//! | [`compute`] | [Pure functions](messages::Function), such as hashes and sealing | The caller's thread |
//!
//! [`messages`] has every layout, and `sdk/messages.json` an example of each.
//!
//! A panic never reaches the host. On the caller's thread it becomes a [`Failure`], and in a core it ends that core. So a
//! library that holds this crate must be built to unwind.

#![warn(missing_docs)]

mod answers;
mod aside;
mod bursts;
mod calls;
mod core;
mod dispatch;
mod failure;
mod functions;
mod host_keys;
pub mod messages;
mod objects;
mod panics;
mod queue;

pub use self::answers::{Balance, Entries, Limits, Lines, Listing, ProfileRead, Statement};
pub use self::core::Core;
pub use self::failure::{Failure, Kind};
pub use self::functions::compute;
pub use self::objects::Object;
pub use self::panics::caught;
