//! The [parity] of objects, in a node's own archive or in a public one.
//!
//! Parity is trusted no more than the archive that holds it. It is tried only once an object has failed its reader's own check,
//! and what it gives must pass that check.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::disk::SECTOR_BYTES;
use crate::disk::parity::{self, Parity};
use crate::error::Result;
use crate::file_names::UNFINISHED;
use crate::{Archive, Disk, DiskFile, StoreError};

/// How far beyond its expected end a parity is read, so that the first frame of a later format is recognised.
const SLACK_BYTES: u64 = 1 << 20;

/// An archive whose objects are read as their parity would mend them. It changes nothing.
#[derive(Debug)]
pub struct Mending(pub Arc<dyn Archive>);

impl Archive for Mending {
    fn get(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        let Some(size) = self.0.size_of(name)?.filter(|&size| bytes.end <= size) else {
            return self.0.get(name, bytes);
        };
        let Some(parity) = parity_object(&self.0, name, size)? else { return self.0.get(name, bytes) };
        let parity = Parity::new(Arc::new(parity), name, size);
        let object = Object { archive: self.0.clone(), name: name.into(), size };
        let object = Arc::new(WithBadSectors(object, Mutex::default()));
        let mut read = vec![0; (bytes.end - bytes.start) as usize];
        let is_sound = parity.mended(object.clone()).read_checked(bytes.start, &mut read)?;
        // Wrong bytes would pass for a loss, which a refusal is not. And if all of several sectors are refused, the object is out of reach.
        let Reads { refusal, has_succeeded } = std::mem::take(&mut *object.1.lock());
        match refusal {
            Some(refusal) if !(is_sound && (has_succeeded || size <= SECTOR_BYTES)) => Err(refusal),
            _ => Ok(read),
        }
    }

    fn put(&self, _: &str, _: &dyn DiskFile) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn size_of(&self, name: &str) -> io::Result<Option<u64>> {
        self.0.size_of(name)
    }

    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.objects()
    }
}

/// The parity of an object of this size, if it has one.
fn parity_object(archive: &Arc<dyn Archive>, object: &str, size: u64) -> io::Result<Option<Object>> {
    let name = parity::name_for(object);
    let Some(held) = archive.size_of(&name)? else { return Ok(None) };
    Ok(Some(Object { archive: archive.clone(), name, size: held.min(Parity::size_for(size) + SLACK_BYTES) }))
}

/// Whether an object of this size has a parity of full strength, of which every byte can be read back.
pub fn has_parity(archive: &Arc<dyn Archive>, object: &str, size: u64) -> Result<bool> {
    archive.uncache(&parity::name_for(object));
    let Some(file) = parity_object(archive, object, size).map_err(StoreError::Archive)? else {
        return Ok(false);
    };
    let parity = Parity::new(Arc::new(ReadAhead(file, Mutex::default())), object, size);
    Ok(parity.is_intact()? && !parity.is_thin()?)
}

/// Uploads the parity of an object whose true bytes are in `file`. It is made in a file of `disk`, which no other thread may
/// call by the same `scratch` name.
pub fn upload_parity(
    archive: &Arc<dyn Archive>,
    object: &str,
    file: &dyn DiskFile,
    (disk, scratch): (&dyn Disk, &str),
) -> Result<()> {
    let scratch = format!("{scratch}-parity{UNFINISHED}");
    let made = disk.create(&scratch)?;
    Parity::new(made.clone(), object, file.size()?).write_all(file)?;
    archive.put(&parity::name_for(object), &*made).map_err(StoreError::Archive)?;
    if !has_parity(archive, object, file.size()?)? {
        return Err(StoreError::Archive(io::Error::other(format!(
            "the parity of {object} came back changed"
        ))));
    }
    Ok(disk.remove(&scratch)?)
}

/// An object in which the sectors that the archive refuses read as zeros, as long as there are no more than parity could mend.
struct WithBadSectors(Object, Mutex<Reads>);

/// The last read of an object that was refused, and whether any was not.
#[derive(Default)]
struct Reads {
    refusal: Option<io::Error>,
    has_succeeded: bool,
}

impl WithBadSectors {
    /// Halves a read that is refused, down to single sectors, and counts those in `bad`.
    fn read_around(&self, offset: u64, into: &mut [u8], bad: &mut usize) -> io::Result<()> {
        let Err(refusal) = self.0.read_at(offset, into) else {
            self.1.lock().has_succeeded = true;
            return Ok(());
        };
        let (first, end) = (offset / SECTOR_BYTES, (offset + into.len() as u64).div_ceil(SECTOR_BYTES));
        if end - first <= 1 {
            *bad += 1;
            if *bad > parity::MAX_SHARDS {
                return Err(refusal);
            }
            self.1.lock().refusal = Some(refusal);
            return Ok(());
        }
        let middle = first.midpoint(end) * SECTOR_BYTES;
        let (left, right) = into.split_at_mut((middle - offset) as usize);
        self.read_around(offset, left, bad)?;
        self.read_around(middle, right, bad)
    }
}

impl View for WithBadSectors {
    fn object(&self) -> &Object {
        &self.0
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.read_around(offset, into, &mut 0)
    }
}

/// An object that is read from end to end in small pieces. It keeps the bytes of its last request, with their offset.
struct ReadAhead(Object, Mutex<(u64, Vec<u8>)>);

impl View for ReadAhead {
    fn object(&self) -> &Object {
        &self.0
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let (start, held) = &mut *self.1.lock();
        if offset < *start || offset + into.len() as u64 > *start + held.len() as u64 {
            let ahead = self.0.size.saturating_sub(offset).min(self.0.archive.read_bytes());
            let mut bytes = vec![0; into.len().max(ahead as usize)];
            self.0.read(offset, &mut bytes)?;
            (*start, *held) = (offset, bytes);
        }
        into.copy_from_slice(&held[(offset - *start) as usize..][..into.len()]);
        Ok(())
    }
}

/// An object of which each read is one request, for just those bytes.
struct Object {
    archive: Arc<dyn Archive>,
    name: String,
    size: u64,
}

impl View for Object {
    fn object(&self) -> &Object {
        self
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let end = self.size.min(offset + into.len() as u64);
        into.fill(0);
        if offset < end {
            let bytes = self.archive.get(&self.name, offset..end);
            io::Read::read(
                &mut &bytes.map_err(|error| io::Error::other(StoreError::Archive(error)))?[..],
                into,
            )
            .map(drop)?;
        }
        Ok(())
    }
}

/// A way to read an object, which makes a file that cannot be written.
trait View: Send + Sync {
    fn object(&self) -> &Object;
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()>;
}

impl<T: View> DiskFile for T {
    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.read(offset, into)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.object().size)
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn set_size(&self, _: u64) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
