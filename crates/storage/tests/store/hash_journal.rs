//! A start that takes the hashes of the changed pages from their journal, and so reads none of those pages.

use epochal_storage::{Disk, FaultyDisk, Lane, Options};

use crate::write_back::{ACCOUNTS, Busy, SMALL_CACHE, account_pages, founded};

/// Holds the whole state.
const LARGE_CACHE: usize = 64 << 20;

fn journaling(cache_bytes: usize) -> Options {
    Options {
        cache_bytes,
        unjournaled_hashes: 200,
        rewritten_pages: 0,
        redo_threads: 3,
        ..Options::default()
    }
}

/// A disk on which most pages have changed since they were written.
fn unflushed(blocks: usize) -> FaultyDisk {
    let (disk, _) = founded();
    let mut node = Busy::open_with(&disk, journaling(LARGE_CACHE)).unwrap();
    for _ in 0..blocks {
        node.commit().unwrap();
        node.store.run::<u64>(Lane::Background, Vec::new(), drop).unwrap();
    }
    disk
}

fn journal_files(disk: &FaultyDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("state.hashes-")).collect()
}

/// Starts, and says how many bytes that moved.
fn start(disk: &FaultyDisk) -> (Busy, u64) {
    let before = disk.bytes_moved();
    let node = Busy::open_with(disk, journaling(LARGE_CACHE)).unwrap();
    (node, disk.bytes_moved() - before)
}

#[test]
fn a_start_reads_a_small_part_of_a_state_that_has_mostly_changed_even_after_a_power_loss() {
    let disk = unflushed(150);
    let pages = account_pages(&disk);
    disk.lose_power();
    for _ in 0..2 {
        let (mut node, moved) = start(&disk);
        assert!(moved < ACCOUNTS * 32 / 4, "it moved {moved} bytes");
        node.assert_whole();
        assert!(account_pages(&disk) == pages);
    }
}

#[test]
fn a_journal_that_is_damaged_missing_or_left_from_an_earlier_life_costs_only_time() {
    let disk = unflushed(150);
    let files = journal_files(&disk);
    assert!(files.len() > 1);
    for name in &files {
        let (damaged, missing) = (disk.copy(0), disk.copy(0));
        assert!(damaged.corrupt(name, 20_000));
        missing.remove(name).unwrap();
        start(&damaged).0.assert_whole();
        start(&missing).0.assert_whole();
    }

    let later = disk.copy(0);
    start(&later).0.run(5).unwrap();
    for name in &files {
        let old = disk.open(name).unwrap().unwrap();
        let mut bytes = vec![0; old.size().unwrap() as usize];
        old.read_at(0, &mut bytes).unwrap();
        later.create(name).unwrap().write_at(0, &bytes).unwrap();
    }
    start(&later).0.assert_whole();
}

#[test]
fn the_journal_is_deleted_as_the_hashes_reach_their_places() {
    let (disk, _) = founded();
    let mut node =
        Busy::open_with(&disk, Options { unjournaled_hashes: 0, ..journaling(SMALL_CACHE) }).unwrap();
    node.run(300).unwrap();
    assert!((1..=2).contains(&journal_files(&disk).len()), "{:?}", journal_files(&disk));
}

/// The cache is over half of the state, so pages are written directly, and small enough that they are written soon.
#[test]
fn power_losses_lose_nothing_while_flushes_and_rounds_both_write_what_a_start_left_dirty() {
    let disk = unflushed(100);
    let mut reached = 0;
    for life in 0..16 {
        let mut node =
            Busy::open_with(&disk, journaling(if life % 4 == 3 { SMALL_CACHE } else { 20 << 20 })).unwrap();
        assert!(node.position() >= reached);
        node.run(if life % 2 == 0 { 50 } else { 1 }).unwrap();
        node.assert_whole();
        disk.fail_after(life * 7919 % 900);
        while node.run(1).is_ok() {
            reached = node.position();
        }
        disk.lose_power();
    }
    start(&disk).0.assert_whole();
}
