//! The index behind account statements, feeds and lists of accounts, for a node that has the files that its network was founded from. It owns `statements/` in the home.
//!
//! It reads the log through the dispatcher, as any client would. The replica knows nothing of it and never waits for
//! it, and if it fails the node goes on.

mod crossing;
mod error;
mod folder;
mod following;
mod held_proofs;
mod index;
mod indexer;
mod paging;
mod store;

pub(crate) use folder::set_store_aside;
pub use index::Index;
pub use paging::{FeedPage, Page, Query};
