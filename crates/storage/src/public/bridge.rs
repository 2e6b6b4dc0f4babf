//! A volume's *bridge*: the nodes of the log tree that it completes, from its own root upward, in a small object of their own.
//!
//! The proofs of earlier volumes' entries need them. So a volume that is lost, or could never be built, takes no proof with it.
//! Like a header, a bridge is not trusted: the proof that uses it is verified.

use std::sync::Arc;

use epochal_protocol::Hash;
use epochal_protocol::log_tree::Subtree;

use super::volume::Layout;
use crate::archive::Remote;
use crate::disk::frame;
use crate::error::Result;
use crate::file_names::UNFINISHED;
use crate::log::bridge_file::Record;
use crate::{Archive, Disk, StoreError};

/// It has at most 64 nodes.
const MAX_BYTES: u64 = 4096;

fn name(layout: Layout, volume: u64) -> String {
    format!("bridge-{}-{volume:012}", layout.level)
}

/// The nodes that a volume's bridge is to hold.
pub fn subtrees(layout: Layout, volume: u64) -> impl Iterator<Item = Subtree> {
    (0..=volume.trailing_ones()).map(move |up| Subtree { level: layout.level + up, index: volume >> up })
}

/// The nodes of a volume's bridge. There are none if it is missing or damaged.
pub fn read(archive: &Arc<dyn Archive>, layout: Layout, volume: u64) -> Result<Vec<(Subtree, Hash)>> {
    let name = name(layout, volume);
    let size = archive.size_of(&name).map_err(StoreError::Archive)?;
    let Some(size) = size.filter(|&size| size <= MAX_BYTES) else { return Ok(Vec::new()) };
    let record = frame::load::<Record>(&Remote::unchecked(archive.clone(), name, size), 0)?;
    Ok(record.into_iter().flat_map(Record::into_nodes).collect())
}

/// Makes sure that a volume's bridge has these nodes, beside any others that it has. `scratch` names a file of `disk`.
pub fn publish(
    archive: &Arc<dyn Archive>,
    layout: Layout,
    volume: u64,
    mut nodes: Vec<(Subtree, Hash)>,
    (disk, scratch): (&dyn Disk, &str),
) -> Result<()> {
    let mut published = read(archive, layout, volume)?;
    if nodes.iter().all(|node| published.contains(node)) {
        return Ok(());
    }
    published.retain(|old| nodes.iter().all(|new| new.0 != old.0));
    nodes.extend(published);
    let scratch = format!("{scratch}-bridge{UNFINISHED}");
    let file = disk.create(&scratch)?;
    Record::new(None, nodes).append_to(&*file)?;
    archive.put(&name(layout, volume), &*file).map_err(StoreError::Archive)?;
    Ok(disk.remove(&scratch)?)
}
