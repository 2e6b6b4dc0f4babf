//! Two nodes that have both lost some entries, and have each piece of them between them.

use std::ops::Range;
use std::sync::Arc;

use epochal_ledger::Genesis;
use epochal_protocol::Position;
use epochal_storage::{Disk, FaultyDisk, Lane, Options, Task, TaskResult};

use crate::chain::{BLOCKS, CHAIN};
use crate::copy::synced_past_blocks;
use crate::gaps::settled;
use crate::node::{Node, options};

const BLOCK: u8 = 0;
const COMMIT: u8 = 3;
const FILL: u8 = 4;

/// Where the frames of a segment lie that hold records of this kind.
fn frames(disk: &FaultyDisk, segment: &str, kind: u8) -> Vec<Range<u64>> {
    let file = disk.open(segment).unwrap().unwrap();
    let (mut found, mut offset, mut start) = (Vec::new(), 0, [0; 33]);
    while offset < file.size().unwrap() {
        file.read_at(offset, &mut start).unwrap();
        let end = offset + 32 + u64::from(u32::from_le_bytes(start[24..28].try_into().unwrap()));
        found.extend((start[32] == kind).then_some(offset..end));
        offset = end;
    }
    found
}

/// The node of a damaged disk, once it has met and repaired the damage, and has then lost its power.
fn after_repair(disk: &FaultyDisk) -> Node {
    let mut node = Node::open(disk).unwrap();
    assert!(!node.serves_all(BLOCKS));
    node.run(Lane::Background, Vec::new()).unwrap();
    drop(node);
    disk.lose_power();
    let node = Node::open(disk).unwrap();
    assert!(node.gap.is_some());
    node
}

/// A node that has met and repaired this `damage` to each record of a kind in one segment, and has then lost its power.
fn damaged(kind: u8, damage: impl Fn(Range<u64>) -> Range<u64>) -> (FaultyDisk, Node) {
    let (disk, segments) = settled();
    disk.remove(&format!("parity-{}", segments[2])).unwrap();
    let file = disk.open(&segments[2]).unwrap().unwrap();
    for bytes in frames(&disk, &segments[2], kind).into_iter().map(damage) {
        file.write_at(bytes.start, &vec![0; (bytes.end - bytes.start) as usize]).unwrap();
    }
    file.sync().unwrap();
    let node = after_repair(&disk);
    (disk, node)
}

/// Has a node mend all that it can with what a peer has left, as `passed_on`.
fn mend(node: &mut Node, peer: &mut Node, passed_on: impl Fn(Vec<u8>) -> Vec<u8>) {
    let mut offer = None;
    for _ in 0..4 * BLOCKS {
        let Some(from) = node.gap.clone().map(|gap| gap.start) else { return };
        let results = node.run(Lane::Background, vec![Task::Mend { from, offer: offer.take() }]).unwrap();
        for result in results {
            if let TaskResult::Mending(Some((around, time))) = result
                && let Some(TaskResult::Remains { block, .. }) = peer
                    .run(Lane::Read, vec![Task::ReadRemains { requester: 0, around, time }])
                    .unwrap()
                    .pop()
            {
                offer = block.map(|block| (time, passed_on(block)));
            }
        }
    }
}

fn first_half(frame: Range<u64>) -> Range<u64> {
    frame.start..frame.start.midpoint(frame.end)
}

fn second_half(frame: Range<u64>) -> Range<u64> {
    frame.start.midpoint(frame.end)..frame.end
}

fn has_remains(disk: &FaultyDisk) -> bool {
    disk.list().unwrap().iter().any(|name| name.ends_with(".remains"))
}

#[test]
fn blocks_that_have_each_lost_another_half_at_two_nodes_give_their_entries() {
    let ((disk, mut node), (_, mut peer)) = (damaged(BLOCK, first_half), damaged(BLOCK, second_half));
    assert!(has_remains(&disk));
    mend(&mut node, &mut peer, |block| block);
    assert!(node.gap.is_none() && node.serves_all(BLOCKS) && !has_remains(&disk));
    drop(node);
    disk.lose_power();
    assert!(Node::open(&disk).unwrap().serves_all(BLOCKS));
}

#[test]
fn the_commits_of_one_node_and_the_blocks_of_another_give_their_entries() {
    let ((_, mut node), (_, mut peer)) = (damaged(BLOCK, |all| all), damaged(COMMIT, |all| all));
    mend(&mut node, &mut peer, |block| block);
    assert!(node.gap.is_none() && node.serves_all(BLOCKS));
}

#[test]
fn a_false_copy_of_a_block_gives_no_entry_and_does_not_spoil_a_later_one() {
    let ((_, mut node), (_, mut peer)) = (damaged(BLOCK, second_half), damaged(BLOCK, first_half));
    mend(&mut node, &mut peer, |mut block| {
        // That is in the signature of the last request.
        let at = block.len() - 10;
        block[at] ^= 1;
        block
    });
    assert!(node.gap.is_some() && !node.serves_all(BLOCKS));
    mend(&mut node, &mut peer, |block| block);
    assert!(node.gap.is_none() && node.serves_all(BLOCKS));
}

/// A node that has fetched the entries of one segment again, in records of a `page` each. It has then lost four bytes of so many
/// `records` from the second on, so far `back` from their ends, and its power.
fn with_damaged_fills(page: u64, records: usize, back: u64) -> Node {
    let (disk, segments) = settled();
    disk.remove(&segments[2]).unwrap();
    let mut node = Node::open(&disk).unwrap();
    while let Some(Range { start, end }) = node.gap.clone() {
        let page = CHAIN.proved_entries(start, end.min(Position(start.0 + page)), CHAIN.entries.len() as u64);
        node.run(Lane::Background, vec![Task::Backfill(page)]).unwrap();
    }
    let name = disk.list().unwrap().into_iter().find(|name| name.starts_with("fill-")).unwrap();
    let file = disk.open(&name).unwrap().unwrap();
    for frame in &frames(&disk, &name, FILL)[1..=records] {
        file.write_at(frame.end - back, &[0xff; 4]).unwrap();
    }
    file.sync().unwrap();
    after_repair(&disk)
}

#[test]
fn fetched_entries_that_two_nodes_grouped_differently_are_put_together_and_a_false_copy_gives_none() {
    let (mut node, mut peer) = (with_damaged_fills(4, 2, 20), with_damaged_fills(7, 1, 500));
    // Each first fetches what the other still serves.
    let (start, until) = (node.gap.clone().unwrap().start, peer.gap.clone().unwrap().start);
    assert!(start < until);
    let page = CHAIN.proved_entries(start, until, CHAIN.entries.len() as u64);
    node.run(Lane::Background, vec![Task::Backfill(page)]).unwrap();
    let gap = node.gap.clone();

    mend(&mut node, &mut peer, |run| vec![7; run.len()]);
    assert_eq!(node.gap, gap);
    mend(&mut node, &mut peer, |run| run);
    assert!(node.gap.is_none() && node.serves_all(BLOCKS), "{:?} is left of {gap:?}", node.gap);
}

/// Lets a node execute the blocks that it has for its gap, and gives the positions at which it wants the gap cut.
fn execute_blocks(node: &mut Node) -> Vec<Position> {
    let from = node.gap.clone().unwrap().start;
    node.run(Lane::Background, vec![Task::Mend { from, offer: None }]).unwrap();
    while node.store.reread().unwrap() {}
    let results = node.run(Lane::Background, Vec::new()).unwrap().into_iter();
    results
        .flat_map(|result| if let TaskResult::GapCuts(cuts) = result { cuts } else { Vec::new() })
        .collect()
}

/// A node that a sync has taken past the blocks that it held, and that has then lost its power and started with this genesis.
fn past_its_blocks(genesis: Genesis) -> (FaultyDisk, Node) {
    let disk = synced_past_blocks();
    disk.lose_power();
    let node = Node::open_with(&disk, Options { origin: Some(Arc::new(genesis)), ..options() }).unwrap();
    (disk, node)
}

#[test]
fn the_blocks_that_a_sync_has_passed_give_their_entries_once_the_rest_of_the_gap_is_filled() {
    let (disk, mut node) = past_its_blocks(CHAIN.genesis.clone());
    let gap = node.gap.clone().unwrap();
    let cut = *execute_blocks(&mut node).iter().max().unwrap();
    assert!(gap.start < cut && cut < gap.end && node.gap == Some(gap.clone()), "nothing can judge them yet");

    let rest = CHAIN.proved_entries(cut, gap.end, gap.end.0 - 1);
    node.run(Lane::Background, vec![Task::Backfill(rest)]).unwrap();
    execute_blocks(&mut node);
    assert!(node.gap.is_none() && node.serves_all(node.committed));
    assert!(!has_remains(&disk) && !disk.list().unwrap().iter().any(|name| name.starts_with("replayed-")));
}

#[test]
fn a_wrong_genesis_gives_no_entry_and_stops_no_node() {
    let mut genesis = CHAIN.genesis.clone();
    genesis.accounts.iter_mut().for_each(|run| run.balance = 0);
    let (disk, mut node) = past_its_blocks(genesis);
    let gap = node.gap.clone();
    assert_eq!((execute_blocks(&mut node), &node.gap), (Vec::new(), &gap));
    assert!(has_remains(&disk));
}
