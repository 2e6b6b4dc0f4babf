//! Public archives: object stores that hold the whole log in one canonical form, and outlive any one member.
//! `docs/operate/history.md` gives the design and its safety argument.
//!
//! A node's own archive holds its own segments, and only that node's manifests make them trustworthy. A public archive
//! holds [volumes](volume), which every node would write byte for byte alike and any node can verify against the log's
//! root. So a newcomer can serve, and vouch for, years of history that it never copied.
//!
//! This module keeps three invariants:
//!
//! 1. An archive is never trusted. Whatever is read from one is proved against this node's own log tree.
//! 2. An archive counts as *checked* only as far as this node has compared every byte of it with the true entries,
//!    from the position through which the ledger says that a quorum has done the same.
//! 3. The node does without old entries only while at least two archives that the ledger names are within reach,
//!    and are not known to have lost any.

mod bridge;
mod keeper;
mod order;
mod reading;
mod requests;
mod volume;

pub use keeper::{Keeper, Standing, exempt, may_forget, recorded_loss, report};
pub use order::ArchiveOrder;
pub use reading::{has_both_ends, is_intact, is_volume_of, proved_entries};
pub use requests::find_receipt;
pub use volume::Layout;
