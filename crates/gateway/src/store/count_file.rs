//! The file beside a folder store's databases that says how many commits its orders have had. It is the folder's lock too.
//!
//! Only a second copy can show that a journal has lost its end. The count is written after a commit is durable, so it is never ahead.
//! It is not synced, since orders would wait twice as long: after a power loss it may be behind, and then vouches for less.

use std::fs::{File, TryLockError};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::store::database::OpenError;

pub const NAME: &str = "orders.count";

pub struct CountFile(File);

impl CountFile {
    /// Locks the folder, and reads the count. A file that is new, or that is damaged itself, vouches for nothing.
    pub fn open(folder: &Path) -> Result<(Self, u64), OpenError> {
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(folder.join(NAME))?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::Locked,
            TryLockError::Error(error) => error.into(),
        })?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let count = bytes.first_chunk().map_or(0, |count| u64::from_le_bytes(*count));
        Ok((Self(file), if bytes.starts_with(&encode(count)) { count } else { 0 }))
    }

    pub fn write(&self, count: u64) -> std::io::Result<()> {
        self.0.write_all_at(&encode(count), 0)
    }
}

/// The count, and its complement.
fn encode(count: u64) -> Vec<u8> {
    [count, !count].map(u64::to_le_bytes).concat()
}
