//! The evidence of equivocation that has yet to reach the log. Each accused key has a file of one frame.

use epochal_protocol::{Evidence, VotingKey};

use crate::data_dir::DataDir;
use crate::disk::frame::{Frame, Frames};
use crate::error::Result;
use crate::{Disk, StoreError, disk};

const PREFIX: &str = "evidence-";

fn name(key: &VotingKey) -> String {
    format!("{PREFIX}{:.64}", key.bls.to_string())
}

/// Durably keeps evidence. The file has its name at once, so that it outlives a kill even before the sync is over.
pub fn keep(disk: &dyn Disk, evidence: &Evidence) -> Result<()> {
    let mut frames = Frames::at(0);
    frames.push(evidence);
    frames.sync(&*disk.create(&name(&evidence.key))?)?;
    Ok(disk.sync_dir()?)
}

/// Deletes the evidence against a key. A power cut may bring it back, which does no harm.
pub fn discard(disk: &dyn Disk, key: &VotingKey) -> Result<()> {
    if disk.open(&name(key))?.is_some() {
        disk.remove(&name(key))?;
    }
    Ok(())
}

/// Reads the evidence in these files and makes it durable. It deletes what was torn or has rotted. A file that cannot be
/// read may yet be sound, so it is left for the next start.
pub fn recover(dir: &DataDir, names: &[String]) -> Result<Vec<Evidence>> {
    let mut all = Vec::new();
    for name in names.iter().filter(|name| name.starts_with(PREFIX)) {
        let file = dir.open_strictly(name)?;
        match Frame::read(&*file, 0) {
            Ok(Some(frame)) => {
                all.push(frame.decode().ok_or_else(|| StoreError::Foreign(name.clone()))?);
                disk::write_again(&*file, 0)?;
                file.sync()?;
            }
            Ok(None) => {
                tracing::warn!(file = name, "deleting evidence that was torn or has rotted; check the disk");
                dir.disk().remove(name)?;
            }
            Err(StoreError::Io(error)) if disk::is_eio(&error) => {
                tracing::warn!(%error, file = name, "evidence cannot be read; check the disk, then restart");
            }
            Err(error) => return Err(error),
        }
    }
    Ok(all)
}
