//! A start that leaves the words that it redoes in memory, and reads only the commits of the log.

use epochal_storage::{Committed, Disk, FaultyDisk, Lane, Task};

use crate::chain::{BLOCKS, CHAIN};
use crate::node::{Node, founded, hasty};

/// Its pages are still those of the genesis.
fn unflushed(seed: u64, height: usize) -> FaultyDisk {
    let disk = founded(seed);
    let mut node = Node::open(&disk).unwrap();
    while node.committed < height {
        let mut tasks = node.next_tasks();
        tasks.push(Task::Sync);
        node.run(Lane::Log, tasks).unwrap();
        node.run(Lane::Background, Vec::new()).unwrap();
    }
    disk
}

fn account_pages(disk: &FaultyDisk) -> Vec<u8> {
    let mut bytes = vec![0; 8 * 4096];
    disk.open("accounts.pages").unwrap().unwrap().read_at(0, &mut bytes).unwrap();
    bytes
}

#[test]
fn a_start_writes_no_page_and_an_idle_node_has_written_them_all_some_heartbeats_later() {
    let disk = unflushed(0, BLOCKS);
    let mut node = Node::open_with(&disk, hasty()).unwrap();
    assert!(account_pages(&disk) == account_pages(&founded(0)));
    // An ordinary start has so few pages to redo that it writes them at once.
    let written = unflushed(0, BLOCKS);
    Node::open(&written).unwrap();
    assert!(account_pages(&written) != account_pages(&disk));
    for _ in 0..100 {
        let heartbeat = Committed { executions: Vec::new(), commit_proof: Some(CHAIN.commit_proof(BLOCKS)) };
        node.run(Lane::Log, vec![Task::Commit(heartbeat)]).unwrap();
        node.run(Lane::Background, Vec::new()).unwrap();
    }
    disk.lose_power();
    assert!(account_pages(&disk) == account_pages(&written));
    // The watermarks have moved too, so a start no longer needs the oldest segment's effects.
    let names = disk.list().unwrap();
    let logs =
        Vec::from_iter(names.iter().filter(|name| name.starts_with("log-") && name.ends_with(".index")));
    assert!(logs.len() > 3);
    let oldest = logs[0].split(['.']).next().unwrap();
    names.iter().filter(|name| name.starts_with(oldest)).for_each(|name| disk.remove(name).unwrap());
    let mut node = Node::open_with(&disk, hasty()).unwrap();
    assert_eq!(node.committed, BLOCKS);
    node.assert_whole();
}

#[test]
fn power_losses_in_a_row_at_any_write_during_or_after_a_redo_lose_nothing() {
    let start = unflushed(0, 9);
    for writes in 0.. {
        let (disk, mut promised, mut finished) = (start.copy(writes), 9, false);
        for life in 0..3 {
            disk.fail_after(writes / (life + 1));
            if let Ok(mut node) = Node::open_with(&disk, hasty()) {
                assert!(node.committed >= promised, "write {writes}, life {life}");
                node.assert_whole();
                finished |= node.run_to(BLOCKS).is_ok() && life == 0;
                promised = node.promised.0;
            }
            // The second life is only killed, so the third finds writes that were never synced.
            if life == 1 { disk.mend() } else { disk.lose_power() }
        }
        let mut node = Node::open_with(&disk, hasty()).unwrap();
        assert!(node.committed >= promised && node.serves_all(promised), "write {writes}");
        node.assert_whole();
        if finished {
            assert!(writes > 60, "the run is too short to mean much");
            break;
        }
    }
}

#[test]
fn a_bad_saved_hash_or_a_bad_index_costs_a_redo_only_time() {
    let start = unflushed(0, 4);
    for hash in 0..8 {
        let disk = start.copy(hash);
        assert!(disk.corrupt("ledger.hashes", hash * 32) || disk.corrupt("accounts.hashes", hash * 32));
        assert_eq!(Node::open_with(&disk, hasty()).unwrap().committed, 4);
    }
    let disk = unflushed(0, BLOCKS);
    let indexes = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".index"));
    assert!(indexes.filter(|name| disk.corrupt(name, 80)).count() > 3);
    assert_eq!(Node::open_with(&disk, hasty()).unwrap().committed, BLOCKS);
}

#[test]
fn a_start_does_not_read_the_blocks_of_sealed_segments() {
    let disk = unflushed(0, BLOCKS);
    Node::open_with(&disk, hasty()).unwrap();
    let read_by_a_start = |disk: &FaultyDisk| {
        let before = disk.bytes_moved();
        assert_eq!(Node::open_with(disk, hasty()).unwrap().committed, BLOCKS);
        disk.bytes_moved() - before
    };
    let (blind, indexes) = (disk.copy(0), disk.list().unwrap());
    indexes.iter().filter(|name| name.ends_with(".index")).for_each(|name| _ = blind.corrupt(name, 80));
    let blocks: usize = CHAIN.blocks.iter().map(|block| block.payload.bytes().len()).sum();
    assert!(read_by_a_start(&disk) + blocks as u64 <= read_by_a_start(&blind));
}
