//! Trust on disk, so that a restart forgets neither the checkpoints that were heard nor a conflict.
//!
//! Several processes may share a file. Each [merges](merge) what it has learned, and only a renewal [replaces](save) it.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use epochal_protocol::{LightClient, TrustError, codec};
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::{FlockOperation, fcntl_lock};

use crate::trust::network::now;

const MAGIC: &[u8] = b"epochal trust 1\n";

/// Replaces the file in one step, whatever it holds. That is for trust which starts afresh from a digest.
pub fn save(light_client: &LightClient, path: &Path) -> io::Result<()> {
    let _lock = lock(path)?;
    write(light_client, path)
}

/// Adds what the light client has learned to the file, and returns the result. What the file rules out is not added, so
/// this undoes neither a renewal nor a conflict that another process has saved.
pub fn merge(light_client: &LightClient, path: &Path) -> io::Result<LightClient> {
    let _lock = lock(path)?;
    let mut merged = match load(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        saved => Some(saved?),
    };
    let before = merged.as_ref().map(LightClient::save);
    merged.take_if(|saved| {
        saved.latest().epoch() < light_client.pinned().epoch()
            && matches!(saved.check(now()), Err(TrustError::Expired { .. }))
    });
    let mut merged = merged.unwrap_or_else(|| light_client.clone());
    merged.merge(light_client, now());
    if before != Some(merged.save()) {
        write(&merged, path)?;
    }
    Ok(merged)
}

/// Verifies every signature again. Expiry and a conflict show when the trust is used.
pub fn load(path: &Path) -> io::Result<LightClient> {
    let bytes = std::fs::read(path)?;
    let bytes = bytes.strip_prefix(MAGIC).ok_or_else(|| io::Error::other("it is not a trust file"))?;
    LightClient::load(codec::decode(bytes).map_err(io::Error::other)?).map_err(io::Error::other)
}

/// The lock is on a file of its own, since the trust file is replaced by a rename. It is a POSIX record lock, the one kind
/// that every SDK's language has. That belongs to the whole process, so its threads take turns first.
fn lock(path: &Path) -> io::Result<(File, MutexGuard<'static, ()>)> {
    static TURN: Mutex<()> = Mutex::new(());
    let turn = TURN.lock();
    let file = File::options().append(true).create(true).open(path.with_added_extension("lock"))?;
    fcntl_lock(&file, FlockOperation::LockExclusive)?;
    Ok((file, turn))
}

fn write(light_client: &LightClient, path: &Path) -> io::Result<()> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(&[MAGIC, &codec::encode(&light_client.save())].concat())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(folder)?.sync_all()
}
