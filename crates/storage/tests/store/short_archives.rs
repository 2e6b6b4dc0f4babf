//! What is said of an archive that lacks a part, and what can be proved without that part.

use std::sync::Arc;

use epochal_storage::{Disk, FaultyDisk, Lane, Options, pruned_and_missing};

use crate::archive::{archived, indexes, pruning};
use crate::chain::{BLOCKS, CHAIN};
use crate::node::{Node, finished};

/// Deletes two segments from an archive, and runs the node until it has missed them.
fn after_a_loss(disk: &FaultyDisk, archive: &FaultyDisk) -> Node {
    indexes(archive)[2..4].iter().for_each(|index| archive.remove(index.split('.').next().unwrap()).unwrap());
    let mut node = Node::open_on(Arc::new(disk.clone()), pruning(archive)).unwrap();
    node.store.archive().unwrap();
    node.run(Lane::Background, Vec::new()).unwrap();
    node
}

#[test]
fn an_archive_lacks_what_its_node_has_missed_in_it_until_peers_have_replaced_that() {
    let (disk, archive) = (finished(), FaultyDisk::new(0));
    archived(&disk, pruning(&archive)).unwrap();
    let mut node = after_a_loss(&disk, &archive);
    assert_eq!(pruned_and_missing(&disk, Some(&archive)).unwrap(), [node.gap.clone().unwrap()]);
    while node.backfill().unwrap() {}
    assert_eq!(pruned_and_missing(&disk, Some(&archive)).unwrap(), []);
}

#[test]
fn segments_that_were_pruned_without_bridges_get_them_after_a_start() {
    let (disk, archive) = (finished(), FaultyDisk::new(0));
    archived(&disk, pruning(&archive)).unwrap();
    disk.remove("bridges").unwrap();
    let node = Node::open_with(&disk, Options { reads_back: true, ..pruning(&archive) }).unwrap();
    node.store.archive().unwrap();
    while node.store.protect().unwrap() {}
    let (mut node, head) = (after_a_loss(&disk, &archive), CHAIN.ledger_head(BLOCKS));
    for position in 1..node.gap.clone().unwrap().start.0 {
        node.read(position, head.position, 1).expect("it has no proof").verify(&head).unwrap();
    }
}

/// Runs a node that has lost its manifests, until it has tried all that its archive lists.
fn without_manifests(disk: &FaultyDisk, archive: &FaultyDisk) -> Node {
    let manifests = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".manifest"));
    manifests.for_each(|name| disk.remove(&name).unwrap());
    let mut node = Node::open_with(disk, pruning(archive)).unwrap();
    for _ in 0..100 {
        node.store.archive().unwrap();
        node.run(Lane::Background, Vec::new()).unwrap();
    }
    node
}

#[test]
fn segments_whose_manifests_are_gone_are_taken_back_from_the_archive_only_if_they_are_true() {
    let (disk, archive) = (finished(), FaultyDisk::new(0));
    archived(&disk, pruning(&archive)).unwrap();
    let mut node = without_manifests(&disk, &archive);
    assert!(node.gap.is_none() && node.serves_all(BLOCKS), "a gap that the archive holds");

    let index = &indexes(&archive)[2];
    for object in [index, index.split('.').next().unwrap()] {
        let rotten = archive.copy(0);
        rotten.remove(&format!("parity-{}", object.replace('.', "-"))).unwrap();
        assert!(rotten.corrupt(object, 100));
        let gap = without_manifests(&disk.copy(0), &rotten).gap.unwrap();
        assert!(index.ends_with(&format!("-{}.index", gap.end.0 - 1)), "{gap:?}");
    }
}
