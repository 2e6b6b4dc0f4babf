//! The index behind account statements, feeds and lists of accounts. It owns `statements/` in the home.
//!
//! It is a set of *runs*: sorted, immutable, checksummed files, each for one range of the log, as in a log-structured merge tree.
//! A run follows from its entries and from who owns their accounts, so the index executes nothing and keeps no copy of the state.
//! It stores how each balance changed, and a query works back from the balance that the ledger proves.
//!
//! Blocks become runs as they commit. Any range that no run covers is a *hole*, and is filled from the log. That one mechanism
//! serves after a crash, an overload, rot, a state sync, an upgrade, and for an index that is switched on late.
//!
//! The replica knows nothing of the index and never waits for it, and if it fails the node goes on.
//!
//! | Module | Owns |
//! |---|---|
//! | `table`, `rows`, `run`, `folder`, `archiving` | the files |
//! | `shelf` | which runs there are, their holes, and which are due to be merged |
//! | `intake`, `building` | committed blocks, until they are runs |
//! | `filling`, `old_store` | filling holes, from the log or from the index of an earlier release |
//! | `merging`, `scrub`, `session` | the threads, and what follows a failure |
//! | `lines`, `lists`, `paging`, `readers`, `held_proofs` | queries |

mod archiving;
mod building;
mod error;
mod filling;
mod folder;
mod held_proofs;
mod index;
mod intake;
mod lines;
mod lists;
mod merging;
mod old_store;
mod paging;
mod readers;
mod rows;
mod run;
mod scrub;
mod session;
mod shelf;
mod table;
#[cfg(test)]
mod tests;

pub(crate) use folder::set_store_aside;
pub use index::Index;
pub use paging::{FeedForm, FeedPage, FeedQuery, Page, Proved, Query};
