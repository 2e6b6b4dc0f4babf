//! A pruned segment whose manifest has rotted, or whose objects have sectors that cannot be read, is mended with no peer.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use epochal_storage::{Archive, Disk, DiskFile, FaultyDisk, Lane, Options};

use crate::archive::{archived, lose_parity, pruning};
use crate::chain::BLOCKS;
use crate::node::{Node, finished};

/// A node's disk and its archive.
fn pruned() -> (FaultyDisk, FaultyDisk) {
    let (disk, archive) = (finished(), FaultyDisk::new(0));
    archived(&disk, pruning(&archive)).unwrap();
    (disk, archive)
}

fn tend(node: &mut Node) {
    for _ in 0..100 {
        _ = node.store.archive();
        node.run(Lane::Background, Vec::new()).unwrap();
    }
}

#[test]
fn rotten_manifests_are_made_again_from_the_archive() {
    let (disk, archive) = pruned();
    let manifests = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".manifest"));
    manifests.for_each(|name| assert!(disk.corrupt(&name, 50)));
    let mut node = Node::open_with(&disk, pruning(&archive)).unwrap();
    assert!(!node.serves_all(BLOCKS));
    tend(&mut node);
    assert!(node.gap.is_none() && node.is_readable && node.serves_all(BLOCKS));
}

/// An archive that refuses one byte of some objects, until they are uploaded again.
#[derive(Debug)]
struct BadSectors(FaultyDisk, Mutex<BTreeMap<String, u64>>);

impl Archive for BadSectors {
    fn get(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        match self.1.lock().unwrap().get(name) {
            Some(bad) if bytes.contains(bad) => Err(io::Error::from_raw_os_error(5)),
            _ => self.0.get(name, bytes),
        }
    }
    fn put(&self, name: &str, file: &dyn DiskFile) -> io::Result<()> {
        self.1.lock().unwrap().remove(name);
        self.0.put(name, file)
    }
    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.objects()
    }
    fn size_of(&self, name: &str) -> io::Result<Option<u64>> {
        self.0.size_of(name)
    }
}

fn with_bad_sectors(disk: &FaultyDisk, archive: FaultyDisk, offset: u64) -> (Node, Arc<BadSectors>) {
    let segments = archive.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
    let bad =
        Arc::new(BadSectors(archive.clone(), Mutex::new(segments.map(|name| (name, offset)).collect())));
    (Node::open_with(disk, Options { archive: Some(bad.clone()), ..pruning(&archive) }).unwrap(), bad)
}

#[test]
fn objects_with_a_sector_that_cannot_be_read_are_served_and_replaced() {
    for offset in [0, 5000] {
        let (disk, archive) = pruned();
        let (mut node, archive) = with_bad_sectors(&disk, archive, offset);
        let bad = archive.1.lock().unwrap().len();
        assert!(node.serves_all(BLOCKS));
        tend(&mut node);
        assert!(archive.1.lock().unwrap().len() < bad);
        lose_parity(&archive.0);
        let mut node =
            Node::open_with(&disk, Options { archive: Some(archive.clone()), ..pruning(&archive.0) })
                .unwrap();
        assert!(node.serves_all(BLOCKS), "{offset}");
    }
}

#[test]
fn a_sector_that_cannot_be_read_or_mended_is_no_loss() {
    let (disk, archive) = pruned();
    let parities = archive.list().unwrap().into_iter().filter(|name| name.starts_with("parity-"));
    parities.for_each(|name| archive.create(&name).unwrap().set_size(100).unwrap());
    let (mut node, _) = with_bad_sectors(&disk, archive, 0);
    assert!(!node.serves_all(BLOCKS));
    tend(&mut node);
    assert!(node.gap.is_none() && !node.is_readable);
}
