//! The archive: an object store that holds sealed segments, so that they can be pruned from the local disk.
//!
//! This module owns the manifests and all traffic with the archive. It keeps five invariants:
//!
//! 1. The archive is never trusted. Whatever comes back is checked against a manifest on the local disk.
//! 2. A local segment is deleted only just after the archive has returned every byte of it.
//! 3. An archive that says that an object is gone makes a gap in the history, which peers fill. One that cannot
//!    be reached makes none, but the node does not vouch for the history meanwhile.
//! 4. A segment's object has its digest in its name, so no other bytes ever take its place.
//! 5. Nothing is written to an archive that holds another network's log. That is checked just before each upload.

pub mod archived_log;
mod archiver;
pub mod cache;
mod manifest;
mod mending;
mod orphans;
mod ownership;
mod remote;
mod renewal;

pub use archiver::{Archiver, Round, confirm, has_archived, next_to_prune, prune};
pub use manifest::{Digesting, Manifest, read_back, uncache};
pub use mending::{Mending, has_parity, upload_parity};
pub use ownership::{check_before_write, check_network};
pub use remote::{Remote, open};
pub use renewal::{is_protected, renew};
