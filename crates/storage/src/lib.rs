//! Durable storage for a validator: the block log and its indexes, the state file, checkpoints, the signing record
//! and the archive. `docs/internals/disk.md` lists the files. Each module gives its own format, and `tests/fixtures` pins the bytes.
//!
//! A driver opens a [`Store`], gives it batches of [`Task`]s, one [`Lane`] to a thread, and passes on the
//! [`TaskResult`]s. The crate has no clock, and starts no thread unless its [`Options`] allow it, so the
//! simulator runs it unchanged on a disk that it can break.
//!
//! | Module | Owns |
//! |---|---|
//! | `task`, `salvage_task`, `store` | the interface, and the routing of tasks to the parts below |
//! | `disk` | the [`Disk`] and [`Archive`] traits, and the checksummed structures that files are made of |
//! | `log` | segments: writing, indexing, reading with proofs, repair and backfill |
//! | `state` | the state's pages, and how much of the log they reflect |
//! | `archive` | uploading, pruning, scrubbing and reading back old segments |
//! | `public` | the public archives: publishing, checking and sampling volumes, and reading them with proofs |
//! | `signing`, `checkpoints` | the voting keys and signing record; the chain of checkpoints |
//! | `recovery`, `verify`, `backup`, `completeness` | whole-folder operations: start-up, offline verification, copying |

#![warn(missing_docs)]

mod archive;
mod backup;
mod checkpoints;
mod completeness;
mod data_dir;
mod disk;
mod error;
mod evidence;
mod file_names;
mod log;
mod origin;
mod parallel;
mod public;
mod recovery;
mod reexecution;
mod salvage_task;
mod scattered;
mod signing;
mod state;
mod store;
mod task;
mod turn;
mod verify;

pub use archive::archived_log::ArchivedLog;
pub use archive::has_archived;
pub use backup::{LIST as BACKUP_LIST, copy_data, copy_whole_data, network_of, restore_data};
pub use completeness::{history_policy, missing_history, pruned_and_missing, read_pages};
pub use data_dir::{Options, PublicArchive};
#[cfg(feature = "faulty")]
pub use disk::faulty::FaultyDisk;
pub use disk::fs::FsDisk;
pub use disk::{Advice, Archive, Disk, DiskFile};
pub use error::StoreError;
pub use origin::{Origin, PageSink};
pub use salvage_task::{OfferedPages, SalvageNeed, SalvageOffer, SalvageStep, SalvageWant};
pub use signing::CosignerFolder;
pub use store::Store;
pub use task::{
    ArchiveReport, Committed, EffectsMark, EffectsRun, Lane, Recovered, RecoveredState, StateSyncResult,
    StateSyncTask, SyncBegun, SyncProgress, SyncStart, Tags, Task, TaskResult, Unserved,
};
pub use verify::{
    Home as TrustedHome, Trusted, Verdict, verify_archive, verify_archive_of, verify_archive_under,
    verify_backup, verify_data,
};
