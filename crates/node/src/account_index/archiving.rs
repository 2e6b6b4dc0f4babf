//! Moves the oldest runs to the node's archive, and reads them there.
//!
//! An archived run leaves a *stub* under its own name: a small run with each account's total, each list's ends and upper links, and
//! the blocks' times. So a query asks the archive only about the runs in which its account or client has rows.
//!
//! An object that is lost or damaged is like any other such run, and is made again from the log.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use epochal_storage::Archive;
use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3;

use super::error::{IndexError, Result};

/// The archive is read in chunks of this size, and so many are kept. A query that ran out of time gets further at its next try.
const CHUNK_BYTES: u64 = 32 << 10;
const CACHED_CHUNKS: usize = 1024;
/// A file is hashed in parts of this size. A larger read could time out on a narrow link, and the archive then rests for the log too.
const PART_BYTES: u64 = 1 << 20;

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

    fn of(bytes: u64, mut read: impl FnMut(std::ops::Range<u64>) -> Result<Vec<u8>>) -> Result<Self> {
        let mut hasher = Xxh3::new();
        for start in (0..bytes).step_by(PART_BYTES as usize) {
            hasher.update(&read(start..bytes.min(start + PART_BYTES))?);
        }
        Ok(Self { digest: hasher.digest128(), bytes })
    }
}

impl RunArchive {
    pub fn new(archive: Arc<dyn Archive>) -> Arc<Self> {
        Arc::new(Self { archive, chunks: Mutex::default() })
    }

    /// Uploads a run's file, and returns once the archive has given every byte of it back.
    pub fn upload(
        &self,
        run: &str,
        file: &dyn epochal_storage::DiskFile,
        is_closing: &dyn Fn() -> bool,
    ) -> Result<Object> {
        let unreadable = |error| IndexError::Unreadable(run.into(), error);
        let go_on = || if is_closing() { Err(IndexError::Closing) } else { Ok(()) };
        let object = Object::of(file.size().map_err(unreadable)?, |range| {
            let mut part = vec![0; (range.end - range.start) as usize];
            file.read_at(range.start, &mut part).map_err(unreadable)?;
            go_on().map(|()| part)
        })?;
        let name = object.name(run);
        self.archive.put(&name, file).map_err(IndexError::Archive)?;
        self.archive.uncache(&name);
        let back = Object::of(object.bytes, |range| {
            go_on().and(self.archive.get(&name, range).map_err(IndexError::Archive))
        })?;
        self.chunks.lock().retain(|chunk| chunk.0 != object.digest);
        let differs =
            || IndexError::Archive(io::Error::other(format!("it gave other bytes back for {name}")));
        if back.digest == object.digest { Ok(object) } else { Err(differs()) }
    }

    /// So many bytes of an object.
    pub fn read(&self, run: &str, object: Object, offset: u64, len: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(len);
        while bytes.len() < len {
            let at = offset + bytes.len() as u64;
            let chunk = self.chunk(run, object, at - at % CHUNK_BYTES)?;
            let rest = chunk.get((at % CHUNK_BYTES) as usize..).filter(|rest| !rest.is_empty());
            let rest = rest.ok_or_else(|| IndexError::Damaged(run.into()))?;
            bytes.extend_from_slice(&rest[..rest.len().min(len - bytes.len())]);
        }
        Ok(bytes)
    }

    fn chunk(&self, run: &str, object: Object, start: u64) -> Result<Bytes> {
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
        let (chunk, mut chunks) = (Bytes::from(chunk), self.chunks.lock());
        if chunks.len() == CACHED_CHUNKS {
            chunks.pop_front();
        }
        chunks.push_back((object.digest, start, chunk.clone()));
        Ok(chunk)
    }
}
