//! The local record of what was uploaded, against which the archive's answers are checked.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::mending::Mending;
use crate::data_dir::DataDir;
use crate::disk::frame::{self, Frames};
use crate::error::Result;
use crate::file_names::{INDEX, SegmentName};
use crate::log::catalog::Segment;
use crate::log::scrub;
use crate::{Archive, Disk, DiskFile, StoreError, disk};

/// The unit in which the archive is read and checked. It is part of the format.
pub const CHUNK_BYTES: u64 = 512 << 10;
/// How many chunks the scrub reads in one step.
const CHUNKS_AT_ONCE: u64 = 2;
/// How often a read is tried before a wrong answer is blamed on the object and not on the network.
pub const READ_ATTEMPTS: usize = 2;

/// The digests of a segment and of its index.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Manifest(pub [Digest; 2]);

/// The name and size of one object, and the hash of each of its chunks.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Digest {
    /// The name of the object.
    pub name: String,
    /// Its size, in bytes.
    pub size: u64,
    chunks: Vec<[u8; 32]>,
}

/// How closely the archive is compared with a manifest.
#[derive(Clone, Copy, PartialEq)]
pub enum Check {
    /// Each object has the right size, and can be read: an archive may give the size of one whose bytes it refuses. This
    /// takes four small requests.
    Sizes,
    /// Every byte is read back too.
    Contents,
}

impl Manifest {
    /// Hashes a segment and its index, and names their objects after those hashes. So an upload can replace an object only
    /// with the bytes that it was meant to have.
    pub fn of(segment: &Segment, file: &dyn DiskFile, index: &dyn DiskFile) -> Result<Self> {
        let mut both = [Digest::of(String::new(), file)?, Digest::of(String::new(), index)?];
        let name = SegmentName { digest: Some(Digest::of_both(&both)), ..segment.name };
        (both[0].name, both[1].name) = (name.to_string(), name.beside(&segment.leaves, INDEX));
        Ok(Self(both))
    }

    /// Reads a manifest. Gives `None` if it is missing or damaged, or if its hashes are not those that its objects are named after.
    pub fn load(disk: &dyn Disk, name: &str) -> Result<Option<Self>> {
        let manifest = disk.open(name)?.map(|file| frame::load::<Self>(&*file, 0)).transpose()?.flatten();
        Ok(manifest.filter(|Self(both)| {
            let named = SegmentName::parse(&both[0].name);
            named.is_some_and(|named| named.digest.is_none_or(|digest| digest == Digest::of_both(both)))
        }))
    }

    /// Reads the manifest of a segment that ought to have one.
    pub fn expected(dir: &DataDir, segment: &Segment) -> Result<Self> {
        let name = segment.manifest_name();
        Self::load(dir.disk(), &name)?.ok_or(StoreError::Damaged(name))
    }

    /// Writes the manifest durably.
    pub fn save(&self, disk: &dyn Disk, name: &str) -> Result<()> {
        let mut frames = Frames::at(0);
        frames.push(self);
        disk::write_whole(disk, name, |file| frames.write(file))?;
        Ok(disk.sync_dir()?)
    }

    /// Whether the archive holds both objects. An archive that cannot be reached is an error, not a no.
    pub fn matches(&self, archive: &dyn Archive, check: Check) -> Result<bool> {
        for digest in &self.0 {
            if archive.size_of(&digest.name).map_err(StoreError::Archive)? != Some(digest.size) {
                return Ok(false);
            }
            match check {
                Check::Sizes => _ = archive.get(&digest.name, 0..1).map_err(StoreError::Archive)?,
                Check::Contents if !digest.is_readable(archive)? => return Ok(false),
                Check::Contents => {}
            }
        }
        Ok(true)
    }
}

/// Has the next reads of a pruned segment's manifest and objects pass by the page cache.
pub fn uncache(dir: &DataDir, archive: &dyn Archive, segment: &Segment) -> Result<()> {
    scrub::uncache(dir, &segment.manifest_name())?;
    let manifest = Manifest::load(dir.disk(), &segment.manifest_name())?;
    manifest.iter().flat_map(|manifest| &manifest.0).for_each(|digest| archive.uncache(&digest.name));
    Ok(())
}

/// Checks the next few chunks of a pruned segment, moves `offset` past them, and says whether they were the last. Offsets run
/// through the segment, and on through its index. It calls `on_rot` if the parity had to mend them.
pub fn read_back(
    dir: &DataDir,
    archive: &Arc<dyn Archive>,
    segment: &Segment,
    offset: &mut u64,
    on_rot: impl FnOnce(),
) -> Result<bool> {
    if *offset == 0 {
        uncache(dir, &**archive, segment)?;
    }
    let damaged = || StoreError::Damaged(segment.name.to_string());
    let Manifest([file, index]) = Manifest::expected(dir, segment)?;
    let (digest, start) = if *offset < file.size { (&file, *offset) } else { (&index, *offset - file.size) };
    *offset +=
        digest.fetch_or_mend(archive, start, CHUNKS_AT_ONCE, on_rot)?.ok_or_else(damaged)?.len() as u64;
    Ok(*offset >= file.size + index.size)
}

/// A segment's object that hashes its chunks as a reader passes them, so that it is downloaded once.
pub struct Digesting(Arc<dyn DiskFile>, Mutex<Digest>);

impl Digesting {
    /// Wraps an object that keeps the chunks which were read last.
    pub fn new(file: Arc<dyn DiskFile>) -> Result<Self> {
        let digest = Digest { name: String::new(), size: file.size()?, chunks: Vec::new() };
        Ok(Self(file, Mutex::new(digest)))
    }

    /// The digest that its name must have, if this is its index.
    pub fn finish(&self, index: &dyn DiskFile) -> Result<u128> {
        let mut own = self.1.lock();
        own.extend(&*self.0, u64::MAX)?;
        Ok(Digest::of_both(&[own.clone(), Digest::of(String::new(), index)?]))
    }
}

impl DiskFile for Digesting {
    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, into)?;
        self.1.lock().extend(&*self.0, offset + into.len() as u64)
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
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

impl Digest {
    /// Hashes a file that is to be uploaded under this name.
    pub fn of(name: String, file: &dyn DiskFile) -> Result<Self> {
        let mut digest = Self { name, size: file.size()?, chunks: Vec::new() };
        digest.extend(file, u64::MAX)?;
        Ok(digest)
    }

    /// Hashes the further chunks that begin before an offset.
    fn extend(&mut self, file: &dyn DiskFile, until: u64) -> io::Result<()> {
        let mut chunk = Vec::new();
        for start in
            (self.chunks.len() as u64 * CHUNK_BYTES..until.min(self.size)).step_by(CHUNK_BYTES as usize)
        {
            chunk.resize(CHUNK_BYTES.min(self.size - start) as usize, 0);
            file.read_at(start, &mut chunk)?;
            self.chunks.push(*blake3::hash(&chunk).as_bytes());
        }
        Ok(())
    }

    /// What the names of a segment and its index end with. It does not cover those names.
    fn of_both(both: &[Self; 2]) -> u128 {
        let nameless = both.each_ref().map(|it| ("", it.size, &it.chunks));
        let hash = blake3::hash(&epochal_protocol::codec::encode(&nameless));
        u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// Uploads the file that was hashed. It counts as uploaded only once all of it has been read back.
    pub fn upload(&self, archive: &dyn Archive, file: &dyn DiskFile) -> Result<()> {
        archive.put(&self.name, file).map_err(StoreError::Archive)?;
        if !self.is_readable(archive)? {
            return Err(StoreError::Archive(io::Error::other(format!("{} came back changed", self.name))));
        }
        Ok(())
    }

    /// Like [`Self::fetch`], but it mends rotten or unreadable chunks from the object's parity, and then calls `on_rot`.
    pub fn fetch_or_mend(
        &self,
        archive: &Arc<dyn Archive>,
        start: u64,
        chunks: u64,
        on_rot: impl FnOnce(),
    ) -> Result<Option<Vec<u8>>> {
        let mend = || Ok(self.fetch(&Mending(archive.clone()), start, chunks)?.inspect(|_| on_rot()));
        match self.fetch(&**archive, start, chunks) {
            Ok(None) => mend(),
            // A refusal may pass, so one that the parity cannot make up for is still no loss.
            Err(refusal) => mend()?.map(Some).ok_or(refusal),
            sound => sound,
        }
    }

    /// Fetches up to `chunks` chunks, from the one that begins at `start`. Gives `None` if the object is gone or
    /// has changed.
    fn fetch(&self, archive: &dyn Archive, start: u64, chunks: u64) -> Result<Option<Vec<u8>>> {
        let end = self.size.min(start + chunks * CHUNK_BYTES);
        for _ in 0..READ_ATTEMPTS {
            let bytes = match archive.get(&self.name, start..end) {
                Ok(bytes) => bytes,
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                // A read beyond the end of a truncated object is refused too, and that is a loss.
                Err(_) if archive.size_of(&self.name).is_ok_and(|size| size != Some(self.size)) => continue,
                Err(error) => return Err(StoreError::Archive(error)),
            };
            let mut numbered = bytes.chunks(CHUNK_BYTES as usize).zip((start / CHUNK_BYTES) as usize..);
            if bytes.len() as u64 == end - start
                && numbered.all(|(chunk, nth)| self.chunks.get(nth) == Some(blake3::hash(chunk).as_bytes()))
            {
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }

    fn is_readable(&self, archive: &dyn Archive) -> Result<bool> {
        archive.uncache(&self.name);
        let mut start = 0;
        while start < self.size {
            let chunks = archive.read_bytes().div_ceil(CHUNK_BYTES);
            if self.fetch(archive, start, chunks)?.is_none() {
                return Ok(false);
            }
            start += chunks * CHUNK_BYTES;
        }
        Ok(true)
    }
}
