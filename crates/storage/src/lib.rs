//! What a replica keeps on disk: the log and its indexes, the state file, checkpoints and the signing
//! record. `docs/storage.md` gives the formats, and the argument for each order of writes.
//!
//! There are no threads or clocks here. Whoever holds the [`Store`] runs its lanes.

mod archive;
mod archived_log;
mod backfill;
mod backup;
mod catalog;
mod checkpoints;
mod copy;
mod deferral;
mod disk;
mod error;
#[cfg(feature = "faulty")]
mod faulty;
mod fetched;
mod folder;
mod frame;
mod history;
mod index;
mod log;
mod names;
mod pages;
mod patches;
mod pending;
mod record;
mod recovery;
mod signing;
mod slots;
mod state_file;
mod store;
mod summary;
mod survey;
mod table;
mod upkeep;
mod verify;
mod volume;

pub use archived_log::ArchivedLog;
pub use backup::{copy_data, network_of};
pub use disk::{Advice, Archive, Disk, DiskFile};
pub use error::StoreError;
#[cfg(feature = "faulty")]
pub use faulty::FaultyDisk;
pub use folder::Folder;
pub use store::Store;
pub use verify::{Trusted, Verdict, verify_archive, verify_data};
pub use volume::Options;
