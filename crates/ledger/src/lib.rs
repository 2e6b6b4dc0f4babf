//! The replicated state machine: what each request does to the accounts, the clients and the committee.
//!
//! Execution is deterministic and does no I/O except through a [`PageSource`]. `docs/reference/ledger.md` gives the
//! rules in prose.
//!
//! - `ledger` and `execution` turn a block's requests into log entries, and `eligibility` decides which
//!   requests get one. Read these first.
//! - `block_hashing` hashes a block, on any thread, while the next one runs.
//! - `operations/` has the rules of what clients, operators and governors can ask for.
//! - `epoch/` has reconfiguration: the roll call, the choice of the next committee, evidence of
//!   equivocation, and the close that follows a disaster.
//! - `registry`, `member`, `profiles`, `notes`, `replay_window`, `hold_table`, `lists` and `layout` define the ledger's own records.
//! - `snapshot` and `directory` let another thread follow all of it but the accounts.
//! - `state/` keeps all records in pages under one Merkle tree.

#![warn(missing_docs)]

mod block_hashing;
mod context;
mod directory;
mod eligibility;
mod epoch;
mod execution;
mod exporting;
mod genesis;
mod genesis_directory;
mod history_policy;
mod hold_shares;
mod hold_table;
mod key_books;
mod layout;
mod lazy;
mod ledger;
pub mod limits;
mod lists;
mod member;
mod notes;
mod operations;
mod parallel;
mod postings;
mod profiles;
mod registry;
mod replay_window;
mod rules;
mod salt;
mod simd_hash;
mod snapshot;
mod state;
mod status;
mod stored_scheme;
mod supply_check;
mod tag_answers;
mod tags;

pub use block_hashing::{BlockHashing, Execution, grow_log_tree};
pub use directory::{Directory, DirectoryUpdate};
pub use eligibility::Skip;
pub use epoch::disaster::FreshKeys;
pub use epochal_protocol::Sequences;
pub use genesis::*;
pub use genesis_directory::{GenesisDirectory, GenesisListing};
pub use history_policy::{HistoryPolicy, NamedArchive};
pub use ledger::*;
pub use lists::regrow_feeds;
pub use parallel::share_hashing_within_pool;
pub use postings::{FeedGrowth, GrownList, Posting};
pub use replay_window::WindowView;
pub use rules::*;
pub use snapshot::{Snapshot, Tip};
pub use state::*;
pub use status::*;
pub use supply_check::Imbalance;
pub use tags::{InheritedTags, KeyQuota, TagAnswer, TagReadAhead};
