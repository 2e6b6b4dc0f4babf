//! Damage is never served, never stops a start, and mends once peers supply what was lost.

use std::collections::BTreeSet;

use epochal_protocol::AccountId;
use epochal_protocol::state_tree::FIRST_ACCOUNT;
use epochal_storage::{Disk, FaultyDisk, Lane, Options, StoreError, Task};

use crate::chain::{BLOCKS, CHAIN};
use crate::node::{Node, finished, founded, options};

/// Reads, lets the store repair what that showed up, and fills the gaps, until all is served.
fn mend(node: &mut Node, height: usize) {
    for _ in 0..3 {
        while node.backfill().unwrap() {}
        if node.serves_all(height) {
            return;
        }
        node.run(Lane::Background, Vec::new()).unwrap();
    }
    panic!("the history did not mend");
}

fn spread_over(disk: &FaultyDisk, step: usize, chosen: impl Fn(&str) -> bool) -> Vec<(String, u64)> {
    let names = disk.list().unwrap().into_iter().filter(|name| chosen(name));
    let offsets = |name: &str| (0..disk.open(name).unwrap().unwrap().size().unwrap()).step_by(step);
    names.flat_map(|name| offsets(&name).map(move |offset| (name.clone(), offset))).collect()
}

#[test]
fn a_bad_byte_anywhere_in_the_history_becomes_a_small_gap_that_peers_can_fill() {
    // A start brings the state file up to date, so no effects are needed any more.
    let start = finished();
    Node::open(&start).unwrap();
    Node::open(&start).unwrap();
    let last = start.list().unwrap().into_iter().rfind(|name| name.ends_with(".index")).unwrap();
    let mut gaps = 0;
    for (name, offset) in spread_over(&start, 131, |name| name.starts_with("log-") && *name <= *last) {
        let disk = start.copy(offset);
        disk.corrupt(&name, offset);
        let mut node = Node::open(&disk).unwrap();
        assert_eq!((node.committed, &node.gap), (BLOCKS, &None), "a start read {name}");
        node.serves_all(BLOCKS);
        node.run(Lane::Background, Vec::new()).unwrap();
        if let Some(gap) = &node.gap {
            assert!(!name.ends_with(".index"), "an index can be rebuilt");
            assert!(gap.end.0 - gap.start.0 <= 48, "more than two commits were lost: {gap:?}");
            gaps += 1;
        }
        mend(&mut node, BLOCKS);
        disk.lose_power();
        assert!(Node::open(&disk).unwrap().serves_all(BLOCKS), "{name} at {offset}");
    }
    assert!(gaps > 100);
}

#[test]
fn a_bad_byte_in_any_file_never_stops_a_start_or_gives_a_wrong_answer() {
    let start = finished();
    let (mut with_state, mut without) = (0, 0);
    for seed in 0..600 {
        let disk = start.copy(seed);
        disk.corrupt_any();
        let mut node = Node::open(&disk).unwrap();
        node.serves_all(BLOCKS);
        if node.ledger.is_some() {
            let height = node.committed;
            mend(&mut node, height);
            with_state += 1;
        } else {
            without += 1;
        }
    }
    assert!(without > 0 && with_state > without);
}

#[test]
fn damage_in_the_last_synced_batch_is_not_taken_for_a_torn_tail() {
    let disk = founded(0);
    let mut node = Node::open(&disk).unwrap();
    let mut tasks = node.next_tasks();
    tasks.push(Task::Sync);
    node.run(Lane::Log, tasks).unwrap();
    let size = |name: &String| disk.open(name).unwrap().unwrap().size().unwrap();
    let log =
        disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-")).max_by_key(size).unwrap();
    disk.corrupt(&log, 1500);

    // The first block is lost, and so are its entries, but not their effects or the later blocks.
    let node = Node::open(&disk).unwrap();
    assert_eq!((node.committed, node.appended), (1, 3));
    assert_eq!(node.gap.map(|gap| gap.end), Some(CHAIN.ledger_head(1).position.next()));
}

#[test]
fn damage_met_in_the_growing_segment_is_repaired_without_a_restart() {
    let disk = founded(0);
    let options = epochal_storage::Options { segment_bytes: 1 << 20, ..crate::node::options() };
    let mut node = Node::open_with(&disk, options).unwrap();
    node.run_to(10).unwrap();
    let size = |name: &String| disk.open(name).unwrap().unwrap().size().unwrap();
    let log =
        disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-")).max_by_key(size).unwrap();
    disk.corrupt(&log, 1500);
    assert!(!node.serves_all(10));

    node.run_to(BLOCKS).unwrap();
    assert!(node.gap.is_some());
    mend(&mut node, BLOCKS);
    disk.lose_power();
    assert_eq!(Node::open(&disk).unwrap().committed, BLOCKS);
}

#[test]
fn bad_page_hashes_are_rebuilt_and_a_bad_page_is_never_read() {
    let disk = finished();
    Node::open(&disk).unwrap();
    disk.corrupt("accounts.hashes", 40);
    assert_eq!(Node::open(&disk).unwrap().committed, BLOCKS);

    // A start reads a few pages itself. If it meets the bad one, there is no state.
    let mut started = Vec::new();
    for page in 0..8 {
        let disk = disk.copy(page);
        assert!(disk.corrupt("accounts.pages", page * 4096 + 8));
        if let Some(mut ledger) = Node::open(&disk).unwrap().ledger {
            assert!(ledger.state().committed(FIRST_ACCOUNT + page * 128).is_err());
            started.push(page);
        }
    }
    assert_eq!(started, [2, 4], "a start must survive damage to the pages that it does not need");
}

/// At the full rate of transfers the log grows faster than the scrub reads, so a pass that followed its head would never end.
#[test]
fn the_growth_of_the_log_does_not_keep_the_scrub_from_its_beginning() {
    let steps_to_find_rot = |grown_to: usize| {
        let disk = founded(0);
        // The first pass begins at the last entry.
        let salt = CHAIN.ledger_head(8).position.0 - 1;
        Node::open(&disk).unwrap().run_to(8).unwrap();
        let mut node = Node::open_with(&disk, Options { salt, ..options() }).unwrap();
        let index = crate::archive::indexes(&disk).remove(0);
        let oldest = index.split('.').next().unwrap();
        (0..8000).step_by(500).for_each(|offset| _ = disk.corrupt(oldest, offset));
        // It rests for 30 steps after a start.
        (0..31).for_each(|_| node.store.scrub().unwrap());
        node.run_to(grown_to).unwrap();
        let found = (0..200).find(|_| {
            node.store.scrub().unwrap();
            node.run(Lane::Background, Vec::new()).unwrap();
            node.gap.is_some()
        });
        found.expect("it finds the rot")
    };
    assert_eq!(steps_to_find_rot(BLOCKS), steps_to_find_rot(8));
}

/// A mistake in an upgrade would otherwise delete every validator's checkpoints at once.
#[test]
fn a_checkpoint_that_is_intact_but_not_understood_stops_the_node_and_is_kept() {
    let disk = finished();
    let name = disk.list().unwrap().into_iter().rfind(|name| name.starts_with("checkpoint-")).unwrap();
    // An index begins with an intact frame that is no checkpoint.
    disk.rename(&crate::archive::indexes(&disk)[0], &name).unwrap();
    let opened = Node::open(&disk).map(drop);
    assert!(matches!(&opened, Err(StoreError::Foreign(it)) if *it == name), "{opened:?}");
    assert!(disk.open(&name).unwrap().is_some());
}

/// The node stops with every kind of file in its folder, and one of them is then lost, cut short or put back as it was before.
#[test]
fn no_file_that_is_lost_cut_or_older_stops_a_start_or_gives_a_wrong_answer() {
    let options = Options { segment_bytes: 1000, ..crate::node::hasty() };
    let (start, mut earlier) = (founded(0), Vec::new());
    for height in [5, 11, 19] {
        let mut node = Node::open_with(&start, options.clone()).unwrap();
        node.run_to(height - 1).unwrap();
        earlier.push(start.copy(0));
        node.run_to(height).unwrap();
    }
    let mut node = Node::open_with(&start, options.clone()).unwrap();
    node.run_to(BLOCKS - 1).unwrap();
    earlier.push(start.copy(0));
    node.run_to(BLOCKS).unwrap();

    let bytes_of = |disk: &FaultyDisk, name: &str| {
        let file = disk.open(name).unwrap()?;
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        Some(bytes)
    };
    for name in start.list().unwrap() {
        let whole = bytes_of(&start, &name).unwrap();
        let cut = [0, 1, 2, 3].map(|quarters| Some(whole[..whole.len() * quarters / 4].to_vec()));
        let older = earlier.iter().map(|disk| bytes_of(disk, &name));
        let damages = BTreeSet::from_iter(cut.into_iter().chain(older).chain([None]));
        for left in damages.into_iter().filter(|left| left.as_ref() != Some(&whole)) {
            println!("{name}, with {:?} of {} bytes", left.as_ref().map(Vec::len), whole.len());
            let disk = start.copy(0);
            disk.remove(&name).unwrap();
            left.inspect(|bytes| disk.create(&name).unwrap().write_at(0, bytes).unwrap());
            let mut node = Node::open_with(&disk, options.clone()).unwrap();
            let height = node.committed;
            if let Some(ledger) = &mut node.ledger {
                // A page that is not the ledger's gives an error, and is then repaired from peers.
                let mut true_ledger = Node::open(&founded(0)).unwrap();
                true_ledger.run_to(height).unwrap();
                for id in (0..ledger.accounts()).step_by(7).map(AccountId) {
                    let expected = true_ledger.ledger.as_mut().unwrap().account(id).unwrap();
                    assert!(ledger.account(id).ok().is_none_or(|account| account == expected));
                }
                mend(&mut node, height);
            }
        }
    }
}

#[test]
fn spare_segments_that_were_never_written_are_deleted_at_the_next_start() {
    let disk = finished();
    let is_spare =
        |name: &&String| name.starts_with("log-") && disk.open(name).unwrap().unwrap().size().unwrap() == 0;
    for salt in 0..4 {
        Node::open_with(&disk, Options { salt, ..options() }).unwrap();
        assert_eq!(disk.list().unwrap().iter().filter(is_spare).count(), 1);
        disk.lose_power();
    }
}
