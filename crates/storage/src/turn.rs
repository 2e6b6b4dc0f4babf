//! An empty file that says that the node has its turn to stop, so that a crash does not give that back unknown to its operator.

use crate::Disk;
use crate::error::Result;

/// Its name. A backup leaves it out.
pub const FILE: &str = "turn";

/// Durably records whether the node has its turn.
pub fn keep(disk: &dyn Disk, has_turn: bool) -> Result<()> {
    match (has_turn, disk.open(FILE)?) {
        (true, _) => crate::disk::open_or_create(disk, FILE)?.sync()?,
        (false, Some(_)) => disk.remove(FILE)?,
        (false, None) => return Ok(()),
    }
    Ok(disk.sync_dir()?)
}
