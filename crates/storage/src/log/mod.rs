//! The log: blocks and commits as this node saw them, in segments, from which every entry can be read and proved.
//!
//! This module owns the segments, their indexes and the catalog of them. A segment passes through these stages:
//!
//! ```text
//! Growing -> Finished -> Sealed -> Archived -> Pruned
//!            (no more    (index    (also in    (only in
//!             writes)    on disk)  archive)    archive)
//! ```
//!
//! It keeps five invariants:
//!
//! 1. A segment has one writer in its life. Nothing is appended after a restart, so nothing follows a torn tail.
//! 2. Each log segment stands alone: it begins with the head and with all the blocks that may yet commit.
//! 3. Damage is never served. A read that meets it tries the segment's parity, and failing that marks the segment as suspect.
//!    Repair then keeps what is good, and the remains of the rest.
//! 4. Whatever is missing is reported as a gap, which the caller fills from peers.
//! 5. A segment counts only if it [leads to the head](lineage). Until that is shown, each proof that draws on it is verified.
//!
//! Inside this module entries are numbered as leaves of the log tree: position `p` is leaf `p - 1`.

pub mod anchors;
pub mod backfill;
pub mod bridge_check;
pub mod bridge_file;
pub mod bridges;
pub mod catalog;
pub mod effects_reader;
pub mod fill_remains;
pub mod hashing;
pub mod index;
pub mod lineage;
pub mod maintenance;
pub mod open_segment;
pub mod protect;
pub mod reader;
pub mod record;
pub mod remains;
pub mod reread;
pub mod scan;
pub mod scrub;
pub mod seam_finder;
pub mod seams;
pub mod sender_ranges;
pub mod splicing;
pub mod tail;
pub mod writer;
