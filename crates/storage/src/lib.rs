//! What a replica keeps on disk.

mod disk;
#[cfg(feature = "faulty")]
mod faulty;
mod folder;

pub use disk::{Disk, DiskFile};
#[cfg(feature = "faulty")]
pub use faulty::FaultyDisk;
pub use folder::Folder;
