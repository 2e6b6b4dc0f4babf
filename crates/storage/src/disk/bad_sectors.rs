//! Turns a sector that cannot be read into one that holds wrong bytes, which the checksums then find and have repaired.
//!
//! A real disk reports rot as `EIO`. No other error is taken for damage, or a want of descriptors or memory would make a node
//! drop its state. Nor is `EIO` in the newest segment of the log, or in a scratch file, which may be on its way to an
//! archive. And history is given up only a few sectors at a time, since a disk that fails altogether may come back whole.
//!
//! Recovery's search for the end of the log, and uploads to the archive, go round this: see `DataDir::open_strictly`.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Advice, Disk, DiskFile, SECTOR_BYTES, is_eio};
use crate::file_names::{INDEX, Kind, SegmentName, UNFINISHED};

const ATTEMPTS: usize = 3;
/// How many segments are tried to see whether the disk works. The newest few may be empty.
const WITNESSES: usize = 4;
/// How many sectors of history may be lost in one run of the node.
const MAX_LOST_SECTORS: usize = 64;
/// Zeros would pass for space that was never written.
const WRONG_BYTE: u8 = 0xa5;

/// A data folder whose bad sectors read as damage.
#[derive(Clone)]
pub struct BadSectors {
    disk: Arc<dyn Disk>,
    lost: Arc<Mutex<BTreeSet<(String, u64)>>>,
}

struct File {
    file: Arc<dyn DiskFile>,
    name: String,
    folder: BadSectors,
}

impl BadSectors {
    /// Wraps a data folder. It is not for the folder of the keys, in which every error is fatal.
    pub fn around(disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Self { disk, lost: Arc::default() })
    }

    fn wrap(&self, name: &str, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(File { file, name: name.into(), folder: self.clone() })
    }
}

/// Whether these bytes stand for a sector that could not be read. They must never be written back, since it may be sound.
pub fn is_unread(sector: &[u8]) -> bool {
    sector.iter().all(|&byte| byte == WRONG_BYTE)
}

/// Whether the disk itself gives a sector. The kernel answers without it for an empty file, and for one that is cached.
fn reads_from_disk(file: &dyn DiskFile, sector: u64) -> bool {
    file.advise(Advice::Done);
    file.size().is_ok_and(|size| size > 0) && file.read_at(sector * SECTOR_BYTES, &mut [0]).is_ok()
}

impl File {
    /// Reads within one sector.
    fn read_sector(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let mut read = self.file.read_at(offset, into);
        for _ in 1..ATTEMPTS {
            if read.as_ref().is_err_and(is_eio) {
                read = self.file.read_at(offset, into);
            }
        }
        if !read.as_ref().is_err_and(is_eio) || !self.may_give_up()? {
            return read;
        }
        // An outage may have ended just before the disk was seen to work.
        match self.file.read_at(offset, into) {
            Err(error) if is_eio(&error) && self.has_room_to_lose(offset / SECTOR_BYTES) => {
                tracing::warn!(%error, offset, "a sector cannot be read, and counts as damaged; replace the disk soon");
                into.fill(WRONG_BYTE);
                Ok(())
            }
            read => read,
        }
    }

    fn is_history(&self) -> bool {
        ["log-", "fill-", "checkpoint"].iter().any(|start| self.name.starts_with(start))
            && !self.name.ends_with(INDEX)
    }

    fn may_give_up(&self) -> io::Result<bool> {
        if self.name.ends_with(UNFINISHED) {
            return Ok(false);
        }
        if !self.is_history() {
            return Ok(true);
        }
        let segments = self.folder.disk.list()?.into_iter().filter_map(|name| SegmentName::parse(&name));
        let log = BTreeSet::from_iter(segments.filter(|segment| segment.kind == Kind::Log));
        let last = self.file.size()?.saturating_sub(1) / SECTOR_BYTES;
        let can_read_other = |segment: &SegmentName| {
            let file = self.folder.disk.open(&segment.to_string());
            file.is_ok_and(|file| file.is_some_and(|file| reads_from_disk(&*file, 0)))
        };
        // A file of one sector cannot show that the disk still works, so the latest segments must.
        let disk_works = match last {
            0 => log.iter().rev().take(WITNESSES).any(can_read_other),
            _ => [0, last / 2, last].into_iter().any(|sector| reads_from_disk(&*self.file, sector)),
        };
        Ok(disk_works && log.last().is_none_or(|newest| newest.to_string() != self.name))
    }

    fn has_room_to_lose(&self, sector: u64) -> bool {
        if !self.is_history() {
            return true;
        }
        let mut lost = self.folder.lost.lock();
        lost.insert((self.name.clone(), sector));
        lost.len() <= MAX_LOST_SECTORS
    }
}

impl DiskFile for File {
    fn read_at(&self, mut offset: u64, mut into: &mut [u8]) -> io::Result<()> {
        match self.file.read_at(offset, into) {
            Err(error) if is_eio(&error) => {}
            read => return read,
        }
        while !into.is_empty() {
            let (sector, rest) =
                into.split_at_mut(into.len().min((SECTOR_BYTES - offset % SECTOR_BYTES) as usize));
            self.read_sector(offset, sector)?;
            (offset, into) = (offset + sector.len() as u64, rest);
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, bytes)
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_size(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn advise(&self, advice: Advice) {
        self.file.advise(advice);
    }
}

impl Disk for BadSectors {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap(name, self.disk.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        Ok(self.disk.open(name)?.map(|file| self.wrap(name, file)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync_dir(&self) -> io::Result<()> {
        self.disk.sync_dir()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::FaultyDisk;
    use crate::disk::EIO;

    const SECTORS: u64 = 256;

    /// A file of ones, in which reading these sectors gives that error.
    struct Rotten(Range<u64>, i32);

    impl DiskFile for Rotten {
        fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
            into.fill(1);
            let is_bad = offset < self.0.end * SECTOR_BYTES
                && self.0.start * SECTOR_BYTES < offset + into.len() as u64;
            if is_bad { Err(io::Error::from_raw_os_error(self.1)) } else { Ok(()) }
        }
        fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
            unreachable!()
        }
        fn size(&self) -> io::Result<u64> {
            Ok(SECTORS * SECTOR_BYTES)
        }
        fn set_size(&self, _: u64) -> io::Result<()> {
            unreachable!()
        }
        fn sync(&self) -> io::Result<()> {
            unreachable!()
        }
    }

    #[test]
    fn only_a_few_sectors_of_old_history_and_any_of_the_state_count_as_damage() {
        const EMFILE: i32 = 24;
        let [old, newest] =
            [1, 2].map(|number| SegmentName::parse(&format!("log-{number}-7")).unwrap().to_string());
        let wrong_sectors = |name: &str, file: Rotten, sectors: u64| {
            let folder = BadSectors { disk: Arc::new(FaultyDisk::new(0)), lost: Arc::default() };
            [&old, &newest].into_iter().for_each(|name| _ = folder.create(name).unwrap());
            let mut bytes = vec![0; (sectors * SECTOR_BYTES) as usize];
            folder.wrap(name, Arc::new(file)).read_at(0, &mut bytes).ok()?;
            Some(bytes.iter().filter(|&&byte| byte != 1).count() as u64 / SECTOR_BYTES)
        };
        assert_eq!(wrong_sectors(&old, Rotten(3..5, EIO), SECTORS), Some(2));
        assert_eq!(wrong_sectors("accounts.pages", Rotten(0..SECTORS, EIO), SECTORS), Some(SECTORS));
        assert_eq!(wrong_sectors("accounts.pages", Rotten(3..5, EMFILE), SECTORS), None);
        assert_eq!(wrong_sectors(&newest, Rotten(3..5, EIO), SECTORS), None);
        assert_eq!(wrong_sectors(&old, Rotten(3..100, EIO), SECTORS), None);
        assert_eq!(wrong_sectors(&old, Rotten(0..SECTORS, EIO), 1), None);
    }
}
