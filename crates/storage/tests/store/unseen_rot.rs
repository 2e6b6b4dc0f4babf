//! Rot that no client has read, which `verify`, `backup` and the wait for `whole` must find all the same.

use std::sync::Arc;

use epochal_storage::{
    Disk, FaultyDisk, Lane, Options, StoreError, Task, TaskResult, copy_data, verify_data,
};

use crate::archive::{archived, indexes, pruning};
use crate::chain::{BLOCKS, CHAIN};
use crate::gaps::{settled, unproved};
use crate::node::{Node, finished, founded, options};

fn is_called_damaged(disk: &FaultyDisk, name: &str) -> bool {
    let problems = verify_data(disk, &CHAIN.checkpoint).unwrap().problems;
    problems.iter().any(|problem| problem.starts_with(&format!("{name} is damaged")))
}

#[test]
fn a_rotten_end_of_the_open_segment_is_no_torn_tail_if_its_parity_covers_it() {
    let disk = founded(0);
    let mut node = Node::open_with(&disk, Options { segment_bytes: 1 << 20, ..options() }).unwrap();
    node.run_to(BLOCKS).unwrap();
    while node.store.protect().unwrap() {}
    let size_of = |name: &str| disk.open(name).unwrap().unwrap().size().unwrap();
    let rot = |name: &str, from: u64| {
        disk.open(name).unwrap().unwrap().write_at(from, &vec![7; (size_of(name) - from) as usize]).unwrap();
    };
    let logs = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
    let open = logs.max_by_key(|name| size_of(name)).unwrap();
    rot(&open, size_of(&open) - 8);
    assert!(!is_called_damaged(&disk, &open), "the last witness is never synced");
    rot(&open, size_of(&open) - 3000);
    assert!(is_called_damaged(&disk, &open));

    let copy = || copy_data(&disk, Arc::new(FaultyDisk::new(0)), drop);
    assert_eq!(copy().unwrap(), CHAIN.ledger_head(BLOCKS));
    rot("open-parity-1", 2000);
    assert!(matches!(copy(), Err(StoreError::Damaged(name)) if name == open));
}

#[test]
fn a_rotten_summary_of_senders_is_reported() {
    let disk = founded(0);
    let mut node = Node::open_with(&disk, Options { segment_bytes: 1, ..options() }).unwrap();
    (1..=BLOCKS).for_each(|height| node.run_to(height).unwrap());
    let summary = disk.list().unwrap().into_iter().find(|name| name.starts_with("senders-")).unwrap();
    assert!(!is_called_damaged(&disk, &summary));
    assert!(disk.corrupt(&summary, 40) && is_called_damaged(&disk, &summary));
}

#[test]
fn a_rotten_bridge_is_reported_until_the_node_has_made_it_again() {
    let (disk, _) = settled();
    assert!(!is_called_damaged(&disk, "bridges"));
    assert!(disk.corrupt("bridges", 40) && is_called_damaged(&disk, "bridges"));
    let node = Node::open_with(&disk, Options { reads_back: true, ..options() }).unwrap();
    while node.store.protect().unwrap() {}
    assert!(!is_called_damaged(&disk, "bridges"));
}

#[test]
fn a_rotten_bridge_over_entries_that_are_lost_is_reported() {
    let (start, segments) = settled();
    segments[2..4].iter().for_each(|name| start.remove(name).unwrap());
    assert_eq!(unproved(&mut Node::open(&start).unwrap()), [0; 0]);
    for offset in (0..start.open("bridges").unwrap().unwrap().size().unwrap()).step_by(100) {
        let disk = start.copy(0);
        disk.corrupt("bridges", offset);
        assert!(
            is_called_damaged(&disk, "bridges") || unproved(&mut Node::open(&disk).unwrap()).is_empty(),
            "proofs are lost, and nothing is said"
        );
    }
}

#[test]
fn a_torn_end_of_the_bridges_is_no_damage_whichever_entries_are_lost() {
    let (start, segments) = settled();
    let bridges = start.open("bridges").unwrap().unwrap();
    bridges.write_at(bridges.size().unwrap(), &[7; 50]).unwrap();
    for lost in (1..=3).flat_map(|count| segments[..segments.len() - 1].windows(count)) {
        let disk = start.copy(0);
        lost.iter().for_each(|name| disk.remove(name).unwrap());
        assert!(!is_called_damaged(&disk, "bridges"), "without {lost:?}");
    }
}

/// Runs a node until a wait for `whole` would no longer wait for it to read. Gives all that it has reported.
fn read_back(disk: &FaultyDisk, options: Options) -> (Node, Vec<TaskResult<u64>>) {
    let mut node = Node::open_with(disk, Options { reads_back: true, ..options }).unwrap();
    node.store.want_pruned_read_back();
    while node.store.archive().unwrap() | node.store.protect().unwrap() | node.store.reread().unwrap() {}
    let reports = node.run(Lane::Background, Vec::new()).unwrap();
    assert!(!reports.iter().any(|it| matches!(it, TaskResult::Archives(report) if report.is_reading_back)));
    (node, reports)
}

#[test]
fn a_node_reads_back_until_a_rotten_page_is_mended_and_keeps_asking_for_it() {
    let (disk, _) = settled();
    read_back(&disk, options());
    let mut sound = Box::new([0; 4096]);
    disk.open("accounts.pages").unwrap().unwrap().read_at(0, &mut sound[..]).unwrap();
    let mut node = Node::open_with(&disk, Options { reads_back: true, ..options() }).unwrap();
    assert!(disk.corrupt("accounts.pages", 100));
    let (mut suspects, mut is_reading_back) = (Vec::new(), false);
    for _ in 0..25 {
        while node.store.protect().unwrap() {}
        for report in node.run(Lane::Background, Vec::new()).unwrap() {
            match report {
                TaskResult::SuspectPages(pages) => suspects.extend(pages),
                TaskResult::Archives(report) => is_reading_back = report.is_reading_back,
                _ => {}
            }
        }
        assert!(is_reading_back && !node.is_done_reading);
    }
    assert_eq!(suspects, [suspects[0]; 3]);
    node.run(Lane::Background, vec![Task::RestorePages(vec![(suspects[0], sound)])]).unwrap();
    node.store.protect().unwrap();
    node.run(Lane::Background, Vec::new()).unwrap();
    assert!(node.is_done_reading);
}

#[test]
fn a_node_that_has_read_back_knows_of_rot_in_its_archive() {
    let (disk, archive) = (finished(), FaultyDisk::new(0));
    archived(&disk, pruning(&archive)).unwrap();
    read_back(&disk, pruning(&archive));
    let segment = indexes(&archive)[2].split('.').next().unwrap().to_owned();
    for name in [format!("parity-{segment}"), segment] {
        let object = archive.open(&name).unwrap().unwrap();
        object.write_at(0, &vec![7; object.size().unwrap() as usize]).unwrap();
    }
    let (mut node, _) = read_back(&disk, pruning(&archive));
    let is_whole = node.is_readable && node.gap.is_none();
    assert!(!is_whole || node.serves_all(BLOCKS), "whole, with entries that it cannot read");
}
