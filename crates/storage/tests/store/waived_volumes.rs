//! The header of a waived volume proves entries that are not waived.

use epochal_protocol::Position;
use epochal_storage::{Disk, FaultyDisk, Lane, Task};

use crate::archive::{archived, indexes, pruning};
use crate::chain::{BLOCKS, CHAIN};
use crate::node::{Node, finished, options};
use crate::public::{checked_through, forgetful, volumes, with_public};

/// It ends at position 128, so the proof of every earlier entry needs it.
const WAIVED: &str = "volume-4-000000000007";

fn tend_with_a_waiver(node: &mut Node, archived: Position) {
    for _ in 0..3 {
        let Task::Policy(mut policy) = checked_through(archived) else { unreachable!() };
        policy.waived.push(Position(113)..Position(129));
        node.run(Lane::Background, vec![Task::Policy(policy)]).unwrap();
        for nth in 0..2 {
            while node.store.tend_public_archive(nth).unwrap() {}
        }
    }
}

fn assert_proves_the_first_entry(node: &mut Node) {
    let head = CHAIN.ledger_head(BLOCKS);
    node.read(1, head.position, 1).expect("an entry before the waiver has no proof").verify(&head).unwrap();
}

fn lose_the_waived_volume(archives: &[FaultyDisk]) {
    for archive in archives {
        let names = archive.list().unwrap().into_iter().filter(|name| name.ends_with(WAIVED));
        names.for_each(|name| archive.remove(&name).unwrap());
    }
}

fn publisher(archives: &[FaultyDisk], disk: &FaultyDisk, own: &FaultyDisk) {
    archived(disk, pruning(own)).unwrap();
    let mut node = Node::open_with(disk, with_public(archives, true, pruning(own))).unwrap();
    tend_with_a_waiver(&mut node, Position(0));
}

#[test]
fn a_waived_volume_is_published_by_a_node_that_holds_it() {
    let archives = [0, 1].map(FaultyDisk::new);
    publisher(&archives, &finished(), &FaultyDisk::new(0));
    assert!(archives.iter().all(|archive| volumes(archive).contains(&WAIVED.into())));
}

#[test]
fn a_node_forgets_nothing_that_a_waived_volume_must_prove() {
    let (archives, disk, own) = ([0, 1].map(FaultyDisk::new), finished(), FaultyDisk::new(0));
    publisher(&archives, &disk, &own);
    lose_the_waived_volume(&archives);
    let mut node = Node::open_with(&disk, with_public(&archives, false, pruning(&own))).unwrap();
    tend_with_a_waiver(&mut node, CHAIN.ledger_head(BLOCKS - 3).position);
    assert_proves_the_first_entry(&mut node);
}

#[test]
fn public_archives_alone_prove_the_entries_before_a_volume_that_is_lost_for_good() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, options, end) = forgetful(&archives);
    lose_the_waived_volume(&archives);
    let mut node = Node::open_with(&disk, with_public(&archives, true, options)).unwrap();
    tend_with_a_waiver(&mut node, end);
    assert_proves_the_first_entry(&mut node);
}

#[test]
fn a_newcomer_proves_the_entries_before_volumes_that_were_lost_before_they_could_be_published() {
    let (archives, disk) = ([0, 1].map(FaultyDisk::new), finished());
    let node = Node::open(&disk).unwrap();
    while node.store.protect().unwrap() {}
    let segments =
        Vec::from_iter(indexes(&disk).iter().map(|index| index.split('.').next().unwrap().to_owned()));
    disk.remove(&segments[2]).unwrap();
    let mut node = Node::open_with(&disk, with_public(&archives, true, options())).unwrap();
    let gap = node.gap.clone().unwrap();
    let waived =
        Position((gap.start.0 - 1) / 16 * 16 + 1)..Position((gap.end.0 - 1).next_multiple_of(16) + 1);
    let Task::Policy(mut policy) = checked_through(Position(0)) else { unreachable!() };
    policy.waived.push(waived.clone());
    node.run(Lane::Background, vec![Task::Policy(policy)]).unwrap();
    while node.store.tend_public_archive(0).unwrap() {}

    [&segments[0], &segments[1], "bridges"].iter().for_each(|name| disk.remove(name).unwrap());
    let mut newcomer = Node::open_with(&disk, with_public(&archives, false, options())).unwrap();
    let head = CHAIN.ledger_head(BLOCKS);
    assert!(waived.start > Position(32));
    for position in 1..waived.start.0 {
        newcomer.read(position, head.position, 1).expect("it has no proof").verify(&head).unwrap();
    }
}
