//! Tells whose log an archive holds, so that no node writes into another network's.
//!
//! The objects themselves say so: a checkpoint names its network, and the requests in a volume are signed for theirs. So an
//! archive needs no label, which could be lost or be left out of a copy.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use epochal_protocol::{CertifiedCheckpoint, NetworkId};

use super::Remote;
use crate::data_dir::DataDir;
use crate::disk::frame;
use crate::error::Result;
use crate::{Archive, StoreError, checkpoints, public};

/// Refuses an archive if the first of these objects that shows a network shows another. Says whether any showed this node's.
pub fn check_network(
    dir: &DataDir,
    archive: &Arc<dyn Archive>,
    sizes: &BTreeMap<String, u64>,
) -> Result<bool> {
    let refusal = |why| StoreError::Archive(io::Error::other(why));
    let (ours, _) =
        dir.checkpoints().latest_run()?.ok_or_else(|| refusal("this node has no checkpoint yet"))?;
    for (name, &size) in sizes {
        let is_ours = match checkpoints::epoch_of(name) {
            Some(_) => network_in(archive, name, size)?.map(|theirs| theirs == ours.checkpoint.network),
            None => public::is_volume_of(dir, archive, name, ours.checkpoint.network)?,
        };
        match is_ours {
            Some(true) => return Ok(true),
            Some(false) => return Err(refusal("it holds the log of another network")),
            None => {}
        }
    }
    Ok(false)
}

/// Refuses a node's own archive if it holds another network's log just now. Another disk can be mounted in its place at any time, so
/// every write comes after this. It reads one checkpoint, and lists the archive only if that is not there.
pub fn check_before_write(dir: &DataDir, archive: &Arc<dyn Archive>) -> Result<()> {
    let name = dir.checkpoints().first_filed().map(checkpoints::file_name).unwrap_or_default();
    let size = if name.is_empty() { None } else { archive.size_of(&name).map_err(StoreError::Archive)? };
    if !check_network(dir, archive, &size.map(|size| (name, size)).into_iter().collect())? {
        check_network(dir, archive, &archive.objects().map_err(StoreError::Archive)?.into_iter().collect())?;
    }
    Ok(())
}

/// The network that a checkpoint's object names, unless it is damaged.
fn network_in(archive: &Arc<dyn Archive>, name: &str, size: u64) -> Result<Option<NetworkId>> {
    match frame::load::<CertifiedCheckpoint>(&Remote::unchecked(archive.clone(), name.into(), size), 0) {
        Ok(theirs) => Ok(theirs.map(|theirs| theirs.checkpoint.network)),
        Err(error @ StoreError::Archive(_)) => Err(error),
        Err(_) => Ok(None),
    }
}
