//! What storage asks of a disk and of an object store, and the structures that it builds directly on them.
//!
//! The traits are small so that the simulator can break every part of them. Nothing in this module knows what is
//! stored. Its structures keep one invariant: bytes that were torn, misplaced or corrupted are never returned as
//! data.

pub mod bad_sectors;
pub mod double_slot;
#[cfg(feature = "faulty")]
pub mod faulty;
pub mod frame;
pub mod fs;
pub mod meter;
pub mod overlay;
pub mod parity;
pub mod sorted_table;

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::error::{Result, StoreError};
use crate::file_names::UNFINISHED;

/// The kernel reads whole pages, so one bad sector costs this much.
pub const SECTOR_BYTES: u64 = 4096;
/// The number of `EIO` on every Unix.
const EIO: i32 = 5;

/// One flat folder. Its names survive a power loss only once [`Disk::sync_dir`] has returned.
pub trait Disk: Send + Sync {
    /// Makes an empty file that only its owner can read, in place of any that had the name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Opens a file, or gives `None` if there is none of that name.
    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>>;
    /// The names of all the files, in ascending order.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Renames a file atomically, replacing any file called `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Deletes a file. Does nothing if there is no such file.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes all earlier creations, renames and deletions durable.
    fn sync_dir(&self) -> io::Result<()>;
}

/// An open file. Until [`DiskFile::sync`] returns, a power loss may keep any of the written sectors and lose the
/// rest.
pub trait DiskFile: Send + Sync {
    /// Fills `into`, with zeros where the file has a hole or has ended.
    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes`, extending the file if need be.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// The length of the file, in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Truncates the file, or extends it with zeros.
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// Makes all earlier writes durable, but for those that a failed sync covered. Linux marks such pages clean, and serves
    /// them from its cache until it evicts them. So a start must write again, or drop from the cache, whatever it cannot
    /// show to have been synced.
    fn sync(&self) -> io::Result<()>;
    /// Passes a hint to the operating system. It affects only how long other calls take.
    fn advise(&self, _advice: Advice) {}
}

/// How a file is about to be used.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Advice {
    /// Reads are scattered, so to read ahead is a waste.
    Scattered,
    /// These bytes are wanted next. Begin to read them, and do not wait.
    Soon(Range<u64>),
    /// The file is no longer worth keeping in memory.
    Done,
}

/// An object store, such as an S3 bucket. Its calls block.
pub trait Archive: Debug + Send + Sync {
    /// Uploads a file, replacing any object of that name. Returns once the object is whole and durable.
    fn put(&self, name: &str, file: &dyn DiskFile) -> io::Result<()>;
    /// Reads part of an object. It fails with [`io::ErrorKind::NotFound`] only if the archive was reached and has
    /// no such object. Any other error says nothing about the object.
    fn get(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>>;
    /// The size of an object, or `None` if the archive was reached and has no such object.
    fn size_of(&self, name: &str) -> io::Result<Option<u64>>;
    /// Every object's name and size.
    fn objects(&self) -> io::Result<Vec<(String, u64)>>;
    /// How many segments to move at once. It may change from call to call.
    fn width(&self) -> usize {
        1
    }
    /// How much to ask for at once when a whole object is read. It may change too.
    fn read_bytes(&self) -> u64 {
        1 << 20
    }
    /// Has the next reads of an object pass by this machine's page cache, where a good copy would hide rot. It is only advice.
    fn uncache(&self, _name: &str) {}
    /// Where it is. What was read in one place says nothing of a copy in another.
    fn location(&self) -> &str {
        ""
    }
}

/// Opens a file, or creates it and syncs its name.
pub fn open_or_create(disk: &dyn Disk, name: &str) -> io::Result<Arc<dyn DiskFile>> {
    match disk.open(name)? {
        Some(file) => Ok(file),
        None => disk.create(name).and_then(|file| disk.sync_dir().map(|()| file)),
    }
}

/// Opens a file that ought to exist. A missing one is reported as damage.
pub(crate) fn existing(disk: &dyn Disk, name: &str) -> Result<Arc<dyn DiskFile>> {
    disk.open(name)?.ok_or_else(|| StoreError::Damaged(name.to_owned()))
}

/// Syncs a file and drops it from the page cache, so that what is read next is what the disk holds. The system may ignore
/// that, so whatever a signature rests on is written again as well.
pub(crate) fn sync_and_evict(file: &dyn DiskFile) -> Result<()> {
    file.sync()?;
    file.advise(Advice::Done);
    Ok(())
}

/// Writes a file's bytes again from an offset on, so that the next sync covers all of them that can be read.
pub(crate) fn write_again(file: &dyn DiskFile, from: u64) -> Result<()> {
    let size = file.size()?;
    for start in (from - from % SECTOR_BYTES..size).step_by(SECTOR_BYTES as usize) {
        let sector = &mut [0; SECTOR_BYTES as usize][..SECTOR_BYTES.min(size - start) as usize];
        match file.read_at(start, sector) {
            // It is not in the cache, then.
            Err(error) if is_eio(&error) => {}
            read => read.and_then(|()| file.write_at(start, sector))?,
        }
    }
    Ok(())
}

/// Whether an error says that a sector cannot be read.
pub(crate) fn is_eio(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|named| named.source()?.downcast_ref::<io::Error>());
    cause.unwrap_or(error).raw_os_error() == Some(EIO)
}

/// Makes a file that has its name only once it is whole and synced. The name itself is not synced.
pub(crate) fn write_whole(
    disk: &dyn Disk,
    name: &str,
    write: impl FnOnce(&dyn DiskFile) -> Result<()>,
) -> Result<()> {
    let unfinished = format!("{name}{UNFINISHED}");
    let file = disk.create(&unfinished)?;
    write(&*file)?;
    file.sync()?;
    Ok(disk.rename(&unfinished, name)?)
}
