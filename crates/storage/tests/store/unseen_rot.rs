//! Rot that no client has read, which `verify`, `backup` and the wait for `whole` must find all the same.

use std::sync::Arc;

use epochal_storage::{
    ArchiveReport, Disk, FaultyDisk, Lane, Options, StoreError, Task, TaskResult, copy_data, missing_history,
    verify_data,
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

/// A disk whose open segment holds the whole chain and has its parity, with that segment's name and size.
fn with_open_parity() -> (FaultyDisk, String, u64) {
    let disk = founded(0);
    let mut node = Node::open_with(&disk, Options { segment_bytes: 1 << 20, ..options() }).unwrap();
    node.run_to(BLOCKS).unwrap();
    while node.store.protect().unwrap() {}
    let logs = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
    let (size, open) =
        logs.map(|name| (disk.open(&name).unwrap().unwrap().size().unwrap(), name)).max().unwrap();
    (disk, open, size)
}

#[test]
fn an_open_segment_that_was_cut_short_is_reported_and_a_backup_has_all_of_it_or_fails() {
    let (start, open, size) = with_open_parity();
    for kept in (0..size - 100).rev().step_by(4999).chain([0]) {
        let disk = start.copy(0);
        disk.open(&open).unwrap().unwrap().set_size(kept).unwrap();
        assert!(is_called_damaged(&disk, &open), "{kept} of {size}");
        match copy_data(&disk, Arc::new(FaultyDisk::new(0)), drop) {
            Ok(head) => assert_eq!(head, CHAIN.ledger_head(BLOCKS)),
            Err(error) => assert!(size - kept > 31 * 4096, "{kept} of {size}: {error}"),
        }
    }
}

#[test]
fn a_start_restores_the_end_of_the_open_segment_through_a_power_loss_at_any_write() {
    let (start, open, size) = with_open_parity();
    let sound = verify_data(&start, &CHAIN.checkpoint).unwrap();
    for (writes, seed) in (0..8).flat_map(|writes| (0..4).map(move |seed| (writes, seed))) {
        let disk = start.copy(seed);
        let file = disk.open(&open).unwrap().unwrap();
        file.set_size(size - 9000).and_then(|()| file.sync()).unwrap();
        disk.fail_after(writes);
        drop(Node::open(&disk));
        disk.lose_power();
        drop(Node::open(&disk).unwrap());
        let verdict = verify_data(&disk, &CHAIN.checkpoint).unwrap();
        assert_eq!(
            (verdict.problems, verdict.state),
            (sound.problems.clone(), Some(CHAIN.ledger_head(BLOCKS).position))
        );
    }
}

/// So it is after a start of the last release, which knows nothing of that parity.
#[test]
fn an_end_that_the_log_has_gone_on_without_is_neither_reported_nor_brought_back() {
    let (disk, open, size) = with_open_parity();
    disk.open(&open).unwrap().unwrap().set_size(size - 9000).unwrap();
    disk.rename("open-parity-1", "unknown").unwrap();
    drop(Node::open(&disk).unwrap());
    disk.rename("unknown", "open-parity-1").unwrap();
    assert!(!is_called_damaged(&disk, &open));
    drop(Node::open(&disk).unwrap());
    assert_eq!(disk.open(&open).unwrap().unwrap().size().unwrap(), size - 9000);
}

#[test]
fn an_open_segment_that_is_missing_is_reported_and_fails_a_backup() {
    let (disk, open, _) = with_open_parity();
    disk.remove(&open).unwrap();
    assert!(verify_data(&disk, &CHAIN.checkpoint).unwrap().problems.contains(&format!("{open} is missing")));
    let copied = copy_data(&disk, Arc::new(FaultyDisk::new(0)), drop);
    assert!(matches!(copied, Err(StoreError::Damaged(name)) if name == open));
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

fn is_said_to_lack_proofs(disk: &FaultyDisk) -> bool {
    missing_history(Arc::new(disk.copy(0)), options()).unwrap().iter().any(|it| it.starts_with("the proofs"))
}

/// A disk that has lost two segments, and the bridges over them.
fn without_bridges() -> FaultyDisk {
    let (disk, segments) = settled();
    segments[2..4].iter().for_each(|name| disk.remove(name).unwrap());
    disk.remove("bridges").unwrap();
    disk
}

#[test]
fn missing_bridges_over_entries_that_are_lost_are_reported() {
    assert!(is_said_to_lack_proofs(&without_bridges()));
}

#[test]
fn a_node_that_has_read_back_knows_that_it_has_lost_a_bridge() {
    let (mut node, _) = read_back(&without_bridges(), options());
    assert!(!node.is_readable || unproved(&mut node).is_empty(), "only its gap keeps it from being whole");
}

#[test]
fn a_peers_proof_of_the_entry_before_a_gap_brings_its_bridge_back_for_good() {
    let (disk, under) = (without_bridges(), CHAIN.ledger_head(BLOCKS).position);
    let (mut node, reports) = read_back(&disk, options());
    let [TaskResult::Archives(ArchiveReport { unproved: Some(last), .. })] = reports[..] else {
        panic!("{reports:?}")
    };
    let proved = CHAIN.proved_entries(last, last.next(), under.0);
    node.run(Lane::Background, vec![Task::KeepBridge(proved, under)]).unwrap();
    node.store.protect().unwrap();
    node.run(Lane::Background, Vec::new()).unwrap();
    assert!(node.is_readable && unproved(&mut node).is_empty());
    drop(node);
    disk.lose_power();
    assert!(!is_said_to_lack_proofs(&disk));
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
            is_said_to_lack_proofs(&disk) || unproved(&mut Node::open(&disk).unwrap()).is_empty(),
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
        assert!(!is_called_damaged(&disk, "bridges") && !is_said_to_lack_proofs(&disk), "without {lost:?}");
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
