//! What the trust file and the files beside it share: the trust file's encoding, locks, and durable replacement.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use epochal_protocol::{Hash, SavedTrust, codec};
use parking_lot::{ReentrantMutex, ReentrantMutexGuard};

use crate::record_lock::lock_exclusively;

pub const MAGIC: &[u8] = b"epochal trust 1\n";

/// What a trust file holds, with no signature verified.
pub fn decode(path: &Path) -> io::Result<(SavedTrust, Vec<Hash>)> {
    let bytes = std::fs::read(path)?;
    let bytes = bytes.strip_prefix(MAGIC).ok_or_else(|| match bytes.starts_with(b"epochal trust ") {
        true => io::Error::other("it is in a format that this version cannot read; upgrade this program"),
        false => io::Error::other("it is not a trust file"),
    })?;
    codec::decode(bytes).map_err(io::Error::other)
}

/// The lock is on a file of its own, since the trust file is replaced by a rename. It is a POSIX record lock, the one kind
/// that every SDK's language has. That belongs to the whole process, so its threads take turns first. Only a renewal holds
/// two: the position file's, and then the trust file's.
pub fn lock(path: &Path) -> io::Result<(File, ReentrantMutexGuard<'static, ()>)> {
    static TURN: ReentrantMutex<()> = ReentrantMutex::new(());
    let turn = TURN.lock();
    let file = File::options().append(true).create(true).open(path.with_added_extension("lock"))?;
    lock_exclusively(&file)?;
    Ok((file, turn))
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Replaces a small file in one step, and returns once that is durable. The caller holds a lock that covers it.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    // A process that was killed may have left one.
    let _ = std::fs::remove_file(&draft);
    let mut file = File::create_new(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    std::fs::rename(&draft, path)?;
    File::open(folder_of(path))?.sync_all()
}
