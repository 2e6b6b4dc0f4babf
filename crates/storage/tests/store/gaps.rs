//! What a node says of a history that has lost a part, and what it can still prove of the rest.

use epochal_protocol::Position;
use epochal_storage::{Disk, FaultyDisk, Lane, Task};

use crate::archive::indexes;
use crate::chain::{BLOCKS, CHAIN};
use crate::node::{Node, finished};

/// A disk whose state needs no segment, and whose segments have all been protected. Also their names, oldest first.
pub fn settled() -> (FaultyDisk, Vec<String>) {
    let disk = finished();
    let node = Node::open(&disk).unwrap();
    while node.store.protect().unwrap() {}
    let segments = indexes(&disk).iter().map(|index| index.split('.').next().unwrap().to_owned()).collect();
    (disk, segments)
}

/// The positions outside the node's gaps for which it gives no proof under the head.
pub fn unproved(node: &mut Node) -> Vec<u64> {
    let (head, gaps) = (CHAIN.ledger_head(BLOCKS), node.store.gaps());
    let held = (1..=head.position.0).filter(|&at| !gaps.iter().any(|gap| gap.contains(&Position(at))));
    held.filter(|&at| node.read(at, head.position, 1).is_none_or(|page| page.verify(&head).is_err()))
        .collect()
}

#[test]
fn lost_segments_take_no_other_entrys_proof_with_them() {
    let (start, segments) = settled();
    for lost in (1..=3).flat_map(|count| segments[..segments.len() - 1].windows(count)) {
        let disk = start.copy(0);
        lost.iter().for_each(|name| disk.remove(name).unwrap());
        let mut node = Node::open(&disk).unwrap();
        assert!(node.gap.is_some());
        assert_eq!(unproved(&mut node), [0; 0], "without {:?}", node.gap);
    }
}

#[test]
fn entries_that_were_fetched_up_to_a_gap_can_be_proved_after_a_restart() {
    let (disk, segments) = settled();
    segments[..segments.len() - 1].iter().for_each(|name| disk.remove(name).unwrap());
    disk.remove("bridges").unwrap();
    let mut node = Node::open(&disk).unwrap();
    let page = CHAIN.proved_entries(Position(1), Position(54), CHAIN.entries.len() as u64);
    node.run(Lane::Background, vec![Task::Backfill(page)]).unwrap();
    node.run(Lane::Background, Vec::new()).unwrap();
    let mut node = Node::open(&disk).unwrap();
    assert_eq!(node.gap.as_ref().map(|gap| gap.start), Some(Position(54)));
    assert_eq!(unproved(&mut node), [0; 0]);
}

/// Rots one record of each closed segment in turn, beyond its parity. Gives where each gap begins, and what else is then unproved.
fn after_losing_a_record() -> Vec<(u64, Vec<u64>)> {
    let (start, segments) = settled();
    let outcomes = Vec::from_iter(
        segments[..segments.len() - 1].iter().flat_map(|name| [(name, 3000), (name, 6000)]).filter_map(
            |(name, offset)| {
                let disk = start.copy(0);
                disk.remove(&format!("parity-{name}")).unwrap();
                disk.corrupt(name, offset);
                let mut node = Node::open(&disk).unwrap();
                node.serves_all(BLOCKS);
                node.run(Lane::Background, Vec::new()).unwrap();
                Some((node.gap.clone()?.start.0, unproved(&mut node)))
            },
        ),
    );
    assert!(outcomes.len() > 3);
    outcomes
}

#[test]
fn a_lost_record_takes_the_proofs_of_fewer_than_32_entries_before_it() {
    for (gap, unproved) in after_losing_a_record() {
        assert!(unproved.iter().all(|&at| at < gap && gap - at < 32), "{unproved:?} before {gap}");
    }
}

#[test]
fn a_lost_record_takes_no_other_entrys_proof_with_it() {
    for (gap, unproved) in after_losing_a_record() {
        assert!(unproved.is_empty(), "{unproved:?} cannot be proved, though the gap begins at {gap}");
    }
}

#[test]
fn a_node_with_a_closed_segment_that_was_cut_short_never_takes_its_history_for_whole() {
    let (start, segments) = settled();
    assert!(!segments.is_empty());
    for name in segments {
        let disk = start.copy(0);
        let file = disk.open(&name).unwrap().unwrap();
        file.set_size(file.size().unwrap() / 4).unwrap();
        let mut node = Node::open(&disk).unwrap();
        assert!(!node.is_readable);
        node.run(Lane::Background, Vec::new()).unwrap();
        assert!(node.gap.is_some(), "{name}");
    }
}

#[test]
fn a_sector_that_rots_in_the_open_segment_of_the_only_holder_is_mended() {
    let disk = crate::node::founded(0);
    let options = epochal_storage::Options { segment_bytes: 1 << 20, ..crate::node::options() };
    let mut node = Node::open_with(&disk, options.clone()).unwrap();
    node.run_to(BLOCKS).unwrap();
    while node.store.protect().unwrap() {}
    assert!(node.serves_all(BLOCKS));
    drop(node);
    let segments = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
    let open = segments.max_by_key(|name| disk.open(name).unwrap().unwrap().size().unwrap()).unwrap();
    (4096..8192).for_each(|offset| assert!(disk.corrupt(&open, offset)));
    assert!(
        Node::open_with(&disk, options).unwrap().serves_all(BLOCKS),
        "an entry of the open segment is lost"
    );
}

#[test]
fn a_record_that_the_open_segment_loses_beyond_its_parity_takes_no_other_entrys_proof() {
    let start = crate::node::founded(0);
    let options = epochal_storage::Options { segment_bytes: 1 << 20, ..crate::node::options() };
    let mut node = Node::open_with(&start, options.clone()).unwrap();
    for height in 1..=BLOCKS {
        node.run_to(height).unwrap();
        while node.store.protect().unwrap() {}
    }
    let segments = start.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
    let (size, open) =
        segments.map(|name| (start.open(&name).unwrap().unwrap().size().unwrap(), name)).max().unwrap();
    let mut gaps = std::collections::BTreeSet::new();
    for offset in (4000..size / 2).step_by(997) {
        let disk = start.copy(0);
        ["open-parity-0", "open-parity-1"].iter().for_each(|name| disk.remove(name).unwrap());
        disk.corrupt(&open, offset);
        let mut node = Node::open_with(&disk, options.clone()).unwrap();
        gaps.extend(node.gap.as_ref().map(|gap| gap.start));
        assert_eq!(unproved(&mut node), [0; 0], "without {:?}", node.gap);
    }
    assert!(gaps.len() > 3);
}

#[test]
fn an_open_segment_of_several_stripes_is_mended_in_each_though_it_rotted_while_it_grew() {
    let disk = crate::node::founded(0);
    let options = epochal_storage::Options { segment_bytes: 64 << 20, ..crate::node::options() };
    let mut node = Node::open_with(&disk, options.clone()).unwrap();
    node.run_to(1).unwrap();
    let size = |name: &String| disk.open(name).unwrap().unwrap().size().unwrap();
    let open =
        disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-")).max_by_key(size).unwrap();
    for height in 2..=BLOCKS {
        let empty =
            |_| Task::Commit(epochal_storage::Committed { executions: Vec::new(), commit_proof: None });
        node.run(Lane::Log, (0..1500).map(empty).collect()).unwrap();
        node.run_to(height).unwrap();
        while node.store.protect().unwrap() {}
        assert!(height != 4 || disk.corrupt(&open, 2000));
    }
    drop(node);
    assert!(size(&open) > 8 << 20);
    (3000..size(&open) - 600_000).step_by(500_000).for_each(|offset| assert!(disk.corrupt(&open, offset)));
    assert!(Node::open_with(&disk, options).unwrap().serves_all(BLOCKS));
    assert!(!disk.list().unwrap().iter().any(|name| name.starts_with("fill-")), "it was not mended in place");
}

#[test]
fn a_node_that_has_read_back_its_disk_knows_of_the_rot_that_nothing_else_has_read() {
    let (start, segments) = settled();
    for name in segments.iter().map(Some).chain([None]) {
        let disk = start.copy(0);
        if let Some(name) = name {
            let parity = disk.open(&format!("parity-{name}")).unwrap().unwrap();
            parity.write_at(0, &vec![7; parity.size().unwrap() as usize]).unwrap();
            (1000..6000).for_each(|offset| _ = disk.corrupt(name, offset));
        }
        let mut node =
            Node::open_with(&disk, epochal_storage::Options { reads_back: true, ..crate::node::options() })
                .unwrap();
        let is_reading_back = |node: &mut Node| {
            let reports = node.run(Lane::Background, Vec::new()).unwrap();
            matches!(reports[..], [epochal_storage::TaskResult::Archives(report)] if report.is_reading_back)
        };
        assert!(is_reading_back(&mut node));
        while node.store.protect().unwrap() {}
        assert!(!is_reading_back(&mut node));
        assert_eq!(node.gap.is_some(), name.is_some(), "{name:?}");
    }
}

#[test]
fn bridges_that_could_not_be_read_for_a_while_are_read_again() {
    let (disk, segments) = settled();
    segments[2..4].iter().for_each(|name| disk.remove(name).unwrap());
    disk.fail_reads_of(|name| name == "bridges");
    let mut node = Node::open(&disk).unwrap();
    assert!(!unproved(&mut node).is_empty());
    disk.fail_reads_of(|_| false);
    (0..600).for_each(|_| node.store.scrub().unwrap());
    node.run(Lane::Background, Vec::new()).unwrap();
    assert_eq!(unproved(&mut node), [0; 0]);
}

#[test]
fn a_gap_that_reaches_the_end_of_the_log_takes_no_earlier_proof() {
    let (disk, segments) = settled();
    for name in segments.iter().rev().take(3) {
        disk.remove(name).unwrap();
        let mut node = Node::open(&disk).unwrap();
        assert_eq!(node.gap.as_ref().unwrap().end, CHAIN.ledger_head(BLOCKS).position.next());
        assert_eq!(unproved(&mut node), [0; 0], "without {:?}", node.gap);
    }
}
