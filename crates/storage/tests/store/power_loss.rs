//! Whatever was reported as synced is there after a power loss at any write.

use epochal_protocol::Epoch;
use epochal_storage::{Disk, Lane, StoreError, Task};

use crate::chain::BLOCKS;
use crate::node::{Node, founded};

pub fn assert_kept(node: &mut Node, (committed, appended, epoch): (usize, usize, u64), case: &str) {
    assert!(node.ledger.is_some() && node.gap.is_none(), "{case}: taken for corruption");
    assert!(node.committed >= committed && node.appended >= appended, "{case}: lost what was synced");
    assert!(node.checkpoints.is_some_and(|run| run.0 >= Epoch(epoch) && run.1 == Epoch(0)), "{case}");
    assert!(node.serves_all(node.committed), "{case}");
}

#[test]
fn a_power_loss_at_any_write_loses_nothing_that_was_synced() {
    let start = founded(0);
    for writes in 0.. {
        let mut finished = false;
        for seed in 0..3 {
            let (disk, case) = (start.copy(writes * 3 + seed), format!("write {writes}, seed {seed}"));
            disk.fail_after(writes);
            let mut promised = (0, 0, 0);
            if let Ok(mut node) = Node::open(&disk) {
                finished = node.run_to(BLOCKS).is_ok();
                promised = node.promised;
            }
            disk.lose_power();
            let mut node = Node::open(&disk).unwrap();
            assert_kept(&mut node, promised, &case);

            node.run_to(BLOCKS).unwrap();
            disk.lose_power();
            assert_kept(&mut Node::open(&disk).unwrap(), node.promised, &case);
        }
        if finished {
            assert!(writes > 100, "the run is too short to mean much");
            break;
        }
    }
}

#[test]
fn a_kill_and_then_a_power_loss_at_any_write_of_the_recovery_lose_nothing() {
    for (killed_at, writes) in (60..160).step_by(9).flat_map(|at| (0..70).map(move |writes| (at, writes))) {
        let disk = founded(killed_at * 100 + writes);
        let mut node = Node::open(&disk).unwrap();
        disk.fail_after(killed_at - 50);
        node.run_to(BLOCKS).unwrap_err();
        disk.fail_after(writes);
        // All that a start finds counts as synced.
        let promised = Node::open(&disk).map_or(node.promised, |recovered| recovered.promised);
        disk.lose_power();
        assert_kept(&mut Node::open(&disk).unwrap(), promised, &format!("{killed_at}, {writes}"));
    }
}

#[test]
fn a_full_disk_says_so_and_the_store_carries_on_once_there_is_room() {
    let disk = founded(0);
    let mut node = Node::open(&disk).unwrap();
    node.run_to(9).unwrap();
    disk.fill();
    let error = node.run_to(BLOCKS).unwrap_err();
    assert!(matches!(error, StoreError::Full(_)) && error.to_string().contains("make room"), "{error}");
    assert!(matches!(Node::open(&disk), Err(StoreError::Full(_))));

    disk.mend();
    let mut recovered = Node::open(&disk).unwrap();
    assert_kept(&mut recovered, node.promised, "full");
    recovered.run_to(BLOCKS).unwrap();
}

#[test]
fn a_batch_takes_one_sync_if_asked_and_none_if_not_even_across_segments() {
    let disk = founded(0);
    let mut node = Node::open(&disk).unwrap();
    for height in 0..BLOCKS {
        let mut tasks = node.next_tasks();
        let sync = height % 4 != 0;
        tasks.extend(sync.then_some(Task::Sync));
        let (syncs, changes) = (disk.syncs(), disk.changes());
        node.run(Lane::Log, tasks).unwrap();
        assert_eq!(disk.syncs() - syncs, u64::from(sync));
        // The write, then the sync and its witness.
        assert_eq!(disk.changes() - changes, if sync { 3 } else { 1 });
        node.run(Lane::Background, Vec::new()).unwrap();
    }
    assert!(disk.list().unwrap().iter().filter(|name| name.ends_with(".index")).count() > 3);
}
