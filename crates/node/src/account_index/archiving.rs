//! Moves the oldest runs to the node's archive, and reads them there.
//!
//! An archived run leaves a *stub* under its own name: a small run with each account's total, each list's ends and upper links, and
//! the blocks' times. So a query asks the archive only about the runs in which its account or client has rows.
//!
//! The stub also has a hash of each chunk of the object, since the archive could make a run's own checksums good again. Those of
//! release 0.4.0 lack them.
//!
//! An object that is lost or damaged is like any other such run, and is made again from the log.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use epochal_storage::Archive;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::Xxh3;

use super::error::{IndexError, Result};

/// The archive is read in chunks of this size, and so many are kept. A query that ran out of time gets further at its next try.
const CHUNK_BYTES: u64 = 32 << 10;
const CACHED_CHUNKS: usize = 1024;
/// A file is hashed in parts of this size. A larger read could time out on a narrow link, and the archive then rests for the log too.
const PART_BYTES: u64 = 1 << 20;

/// How many bytes of its SHA-256 stand for a chunk.
pub const CHUNK_HASH_BYTES: usize = 16;

/// The hash of one chunk of an object.
pub type ChunkHash = [u8; CHUNK_HASH_BYTES];

fn hash_of(chunk: &[u8]) -> ChunkHash {
    *Sha256::digest(chunk).first_chunk().expect("a hash has 32 bytes")
}

/// A run that the archive has, with the hashes of its chunks.
pub struct Uploaded(pub Object, pub Vec<ChunkHash>);

/// The node's own archive, and the chunks that were last read from it.
pub struct RunArchive {
    archive: Arc<dyn Archive>,
    chunks: Mutex<VecDeque<(u128, u64, Bytes)>>,
}

/// A run's whole file in the archive.
#[derive(Clone, Copy, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Object {
    /// The XXH3 of the file. It is part of the object's name, so no other node's or log's run takes its place.
    digest: u128,
    bytes: u64,
}

impl Object {
    fn name(&self, run: &str) -> String {
        format!("statements-{run}-{:032x}", self.digest)
    }

    /// Whether a listing of the archive has this object, for the run of this name.
    pub fn is_among(&self, run: &str, listed: &BTreeMap<String, u64>) -> bool {
        listed.get(&self.name(run)) == Some(&self.bytes)
    }

    /// How many chunks it has.
    pub fn chunks(&self) -> u64 {
        self.bytes.div_ceil(CHUNK_BYTES)
    }

    fn of(bytes: u64, mut read: impl FnMut(std::ops::Range<u64>) -> Result<Vec<u8>>) -> Result<Uploaded> {
        let (mut hasher, mut chunks) = (Xxh3::new(), Vec::new());
        for start in (0..bytes).step_by(PART_BYTES as usize) {
            let part = read(start..bytes.min(start + PART_BYTES))?;
            hasher.update(&part);
            chunks.extend(part.chunks(CHUNK_BYTES as usize).map(hash_of));
        }
        Ok(Uploaded(Self { digest: hasher.digest128(), bytes }, chunks))
    }
}

impl RunArchive {
    pub fn new(archive: Arc<dyn Archive>) -> Arc<Self> {
        Arc::new(Self { archive, chunks: Mutex::default() })
    }

    /// The size of each of its objects.
    pub fn list(&self) -> Result<BTreeMap<String, u64>> {
        Ok(self.archive.objects().map_err(IndexError::Archive)?.into_iter().collect())
    }

    /// Uploads a run's file, and returns once the archive has given every byte of it back. If an earlier attempt failed only in
    /// that, the file is not sent again.
    pub fn upload(
        &self,
        run: &str,
        file: &dyn epochal_storage::DiskFile,
        is_closing: &dyn Fn() -> bool,
    ) -> Result<Uploaded> {
        let unreadable = |error| IndexError::Unreadable(run.into(), error);
        let go_on = || if is_closing() { Err(IndexError::Closing) } else { Ok(()) };
        let Uploaded(object, chunks) = Object::of(file.size().map_err(unreadable)?, |range| {
            let mut part = vec![0; (range.end - range.start) as usize];
            file.read_at(range.start, &mut part).map_err(unreadable)?;
            go_on().map(|()| part)
        })?;
        let name = object.name(run);
        let comes_back = || {
            self.archive.uncache(&name);
            let get = |range| go_on().and(self.archive.get(&name, range).map_err(IndexError::Archive));
            Object::of(object.bytes, get).map(|back| back.1 == chunks)
        };
        let is_there = self.archive.size_of(&name).map_err(IndexError::Archive)? == Some(object.bytes);
        let is_back = (is_there && comes_back()?) || {
            self.archive.put(&name, file).map_err(IndexError::Archive)?;
            comes_back()?
        };
        self.chunks.lock().retain(|chunk| chunk.0 != object.digest);
        let differs =
            || IndexError::Archive(io::Error::other(format!("it gave other bytes back for {name}")));
        if is_back { Ok(Uploaded(object, chunks)) } else { Err(differs()) }
    }

    /// So many bytes of an object. `expected` gives the hash of the chunk of a number, if the stub has those.
    pub fn read(
        &self,
        run: &str,
        object: Object,
        (offset, len): (u64, usize),
        expected: impl Fn(u64) -> Result<Option<ChunkHash>>,
    ) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(len);
        while bytes.len() < len {
            let at = offset + bytes.len() as u64;
            let chunk = self.chunk(run, object, at - at % CHUNK_BYTES, &expected)?;
            let rest = chunk.get((at % CHUNK_BYTES) as usize..).filter(|rest| !rest.is_empty());
            let rest = rest.ok_or_else(|| IndexError::Damaged(run.into()))?;
            bytes.extend_from_slice(&rest[..rest.len().min(len - bytes.len())]);
        }
        Ok(bytes)
    }

    fn chunk(
        &self,
        run: &str,
        object: Object,
        start: u64,
        expected: impl Fn(u64) -> Result<Option<ChunkHash>>,
    ) -> Result<Bytes> {
        if let Some((.., chunk)) =
            self.chunks.lock().iter().rfind(|it| (it.0, it.1) == (object.digest, start))
        {
            return Ok(chunk.clone());
        }
        let name = object.name(run);
        let chunk =
            self.archive.get(&name, start..object.bytes.min(start + CHUNK_BYTES)).map_err(|error| {
                // Only an archive that answers shows that an object is gone, or cut short.
                let is_cut = || self.archive.size_of(&name).is_ok_and(|size| size != Some(object.bytes));
                if error.kind() == ErrorKind::NotFound || is_cut() {
                    IndexError::Damaged(run.into())
                } else {
                    IndexError::Archive(error)
                }
            })?;
        if expected(start / CHUNK_BYTES)?.is_some_and(|hash| hash != hash_of(&chunk)) {
            return Err(IndexError::Damaged(run.into()));
        }
        let (chunk, mut chunks) = (Bytes::from(chunk), self.chunks.lock());
        if chunks.len() == CACHED_CHUNKS {
            chunks.pop_front();
        }
        chunks.push_back((object.digest, start, chunk.clone()));
        Ok(chunk)
    }
}
