//! Reads an archived object as if it were a local file.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use super::manifest::{CHUNK_BYTES, Digest, Manifest};
use crate::archive::cache::{ArchiveCache, Renewal};
use crate::data_dir::DataDir;
use crate::disk::meter::Meter;
use crate::error::Result;
use crate::log::catalog::{Segment, Stage};
use crate::{Archive, DiskFile, StoreError};

/// One of a segment's two files, from this disk if it is still here and otherwise from the archive.
pub fn open(dir: &DataDir, segment: &Segment, name: &str, meter: &Meter) -> Result<Arc<dyn DiskFile>> {
    // A file beside a segment that was taken back from the archive is damaged, and is kept only for its effects.
    if !matches!(segment.stage, Stage::Pruned)
        && let Some(file) = dir.disk().open(name)?
    {
        return Ok(meter.watch(file));
    }
    let Manifest([file, index]) = Manifest::expected(dir, segment)?;
    let digest = if name == segment.index_name() { index } else { file };
    let unset = || StoreError::Archive(io::Error::other(format!("{name} was pruned, but no archive is set")));
    Ok(meter.watch(Arc::new(Remote {
        archive: dir.options().archive.clone().ok_or_else(unset)?,
        name: digest.name.clone(),
        size: digest.size,
        digest: Some((digest, segment.leaves.start)),
        held: dir.archive_cache().clone(),
        meter: meter.clone(),
        max_bytes: u64::MAX,
    })))
}

/// An object in the archive, read a chunk at a time.
///
/// A read fails with [`StoreError::Damaged`] if the object is gone or has changed, and with
/// [`StoreError::Archive`] if the archive cannot be reached.
pub struct Remote {
    archive: Arc<dyn Archive>,
    name: String,
    size: u64,
    /// What the manifest says of it, and its segment's first leaf.
    digest: Option<(Digest, u64)>,
    held: Arc<ArchiveCache>,
    /// Counts whole chunks as they are fetched, however little of them is used.
    meter: Meter,
    /// Once the meter has reached this, the rest of the object counts as damaged.
    max_bytes: u64,
}

impl Remote {
    /// Opens an object without a manifest, for a reader that verifies what it finds by other means.
    pub fn unchecked(archive: Arc<dyn Archive>, name: String, size: u64) -> Self {
        Self {
            archive,
            name,
            size,
            digest: None,
            held: Arc::default(),
            meter: Meter::default(),
            max_bytes: u64::MAX,
        }
    }

    /// Counts what it fetches on this meter, and fetches no more than so many bytes further.
    pub fn limited(self, meter: &Meter, bytes: u64) -> Self {
        Self { meter: meter.clone(), max_bytes: meter.total() + bytes, ..self }
    }

    fn fetch(&self, start: u64) -> Result<Vec<u8>> {
        let end = self.size.min(start + CHUNK_BYTES);
        let damaged = || StoreError::Damaged(format!("the archive's {}", self.name));
        if self.meter.total() >= self.max_bytes {
            return Err(damaged());
        }
        self.meter.add(end - start);
        let chunk = match &self.digest {
            Some((digest, leaf)) => digest
                .fetch_or_mend(&self.archive, start, 1, || self.held.want_renewal(Renewal::Rot, *leaf))?,
            None => Some(self.archive.get(&self.name, start..end).map_err(StoreError::Archive)?),
        };
        chunk.filter(|chunk| chunk.len() as u64 == end - start).ok_or_else(damaged)
    }
}

impl DiskFile for Remote {
    fn read_at(&self, mut offset: u64, mut into: &mut [u8]) -> io::Result<()> {
        while !into.is_empty() && offset < self.size {
            let start = offset - offset % CHUNK_BYTES;
            let held = self.held.take(&self.name, start);
            let chunk = held.map_or_else(|| self.fetch(start).map_err(io::Error::other), Ok)?;
            let copied = io::Read::read(&mut &chunk[(offset - start) as usize..], into)?;
            (offset, into) = (offset + copied as u64, &mut into[copied..]);
            self.held.keep(&self.name, start, chunk);
        }
        into.fill(0);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.size)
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
