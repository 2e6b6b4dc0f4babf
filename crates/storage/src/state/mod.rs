//! The state file: the ledger's pages and their hashes, written in place. `docs/internals/state.md` gives the design.
//!
//! The log is the write-ahead log of this file. Each commit records its *effects*, the new values of the words that
//! it changed, and applying them again is harmless. The file's *watermarks* say from where they must be redone.
//!
//! This module owns the pages, the hashes and the watermarks, and keeps three invariants:
//!
//! 1. A watermark is saved only after the pages that it vouches for are synced.
//! 2. A ledger is opened only if its state root equals the one in the log.
//! 3. Once state sync has written to the file, it has no watermarks, so a crash cannot leave a partial copy that passes for a
//!    state. Until then it keeps them, whatever damage is found, since no peer may have a better one.

mod dirty_words;
pub mod effects;
pub mod file;
pub mod hash_journal;
mod latest;
pub mod pages;
mod patches;
pub mod redo;
pub mod redone_root;
pub mod salvage;
pub mod scrub;
pub mod sync;
pub mod sync_effects;
pub mod watermarks;
pub mod write_back;
