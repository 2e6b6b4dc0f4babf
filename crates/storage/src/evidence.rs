//! The evidence of equivocation that has yet to reach the log. Each accused key has a file of one frame.

use epochal_protocol::{Evidence, VotingKey};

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

/// Reads the evidence in these files and makes it durable. It deletes what was torn or has rotted.
pub fn recover(disk: &dyn Disk, names: &[String]) -> Result<Vec<Evidence>> {
    let mut all = Vec::new();
    for name in names.iter().filter(|name| name.starts_with(PREFIX)) {
        let file = disk::existing(disk, name)?;
        if let Some(frame) = Frame::read(&*file, 0)? {
            all.push(frame.decode().ok_or_else(|| StoreError::Foreign(name.clone()))?);
            disk::write_again(&*file, 0)?;
            file.sync()?;
        } else {
            disk.remove(name)?;
        }
    }
    Ok(all)
}
