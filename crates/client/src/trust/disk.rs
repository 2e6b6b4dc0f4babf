//! What the trust file and the files beside it share: the trust file's encoding, locks, and durable replacement.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use epochal_protocol::{Hash, SavedTrust, codec};

use crate::durable::{folder_of, sync_folder_of};
use crate::record_lock::{Taken, Turn, lock_exclusively, lock_timeout};

pub const MAGIC: &[u8] = b"epochal trust 1\n";

/// The trust file's own name, if this is a symbolic link to it. Its locks, position and renewal record are beside that name.
///
/// It fails if the link dangles, or if the first release left a position beside the link, which nobody would read.
/// It fails too if the file has a hard link, since a renewal under one name would not reach the programs that use the other.
pub fn resolve(path: &Path) -> io::Result<PathBuf> {
    if path.metadata().is_ok_and(|file| file.is_file() && file.nlink() > 1) {
        return Err(io::Error::other(format!(
            "{} has a hard link, which a renewal of trust would not reach; keep one name, and make the others symbolic links",
            path.display()
        )));
    }
    if !path.is_symlink() {
        return Ok(path.into());
    }
    let unusable = |error| io::Error::other(format!("cannot follow the link {}: {error}", path.display()));
    let real = path.canonicalize().map_err(unusable)?;
    let folder = folder_of(path).canonicalize().map_err(unusable)?;
    let (old, new) = (path.with_extension("seen"), real.with_extension("seen"));
    let name = old.file_name().unwrap_or_default();
    if folder.join(name) == new {
        return Ok(real);
    }
    for file in std::fs::read_dir(folder).map_err(unusable)? {
        let found = file.map_err(unusable)?.file_name();
        let text = found.to_string_lossy();
        // A note's name goes on after a hyphen.
        if let Some(rest) = text.strip_prefix(&*name.to_string_lossy())
            && (rest.is_empty() || rest.starts_with('-'))
        {
            return Err(io::Error::other(format!(
                "a position was kept beside the link {}; stop its programs, and move {} to {}{rest}; \
                 if both exist, keep the one with the later epoch, or else the higher position",
                path.display(),
                path.with_file_name(&found).display(),
                new.display()
            )));
        }
    }
    Ok(real)
}

/// What a trust file holds, with no signature verified.
pub fn decode(path: &Path) -> io::Result<(SavedTrust, Vec<Hash>)> {
    let bytes = std::fs::read(path)?;
    let bytes = bytes.strip_prefix(MAGIC).ok_or_else(|| match bytes.starts_with(b"epochal trust ") {
        true => io::Error::other("it is in a format that this version cannot read; upgrade this program"),
        false => io::Error::other("it is not a trust file"),
    })?;
    codec::decode(bytes).map_err(io::Error::other)
}

/// Locks a trust file.
pub fn lock(path: &Path) -> io::Result<(File, Taken<'static>)> {
    static TURN: Turn = Turn::new();
    lock_in(&TURN, path)
}

/// Locks a position's file. Only a renewal holds both locks, and it takes this one first.
pub fn lock_position(path: &Path) -> io::Result<(File, Taken<'static>)> {
    static TURN: Turn = Turn::new();
    lock_in(&TURN, path)
}

/// The lock is on a file of its own, since the file is replaced by a rename.
fn lock_in(turn: &'static Turn, path: &Path) -> io::Result<(File, Taken<'static>)> {
    let turn = turn.take(lock_timeout())?;
    let file = File::options().append(true).create(true).open(path.with_added_extension("lock"))?;
    lock_exclusively(&file, lock_timeout())?;
    Ok((file, turn))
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
    sync_folder_of(path)
}
