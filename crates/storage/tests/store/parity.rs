//! Closed segments, their archived copies, checkpoints and public volumes mend rot from their own parity, with no peer's help.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::{Epoch, Position};
use epochal_storage::{
    Archive, ArchivedLog, Disk, DiskFile, FaultyDisk, Lane, Options, StoreError, Task, TaskResult, copy_data,
    restore_data, verify_archive, verify_data,
};

use crate::archive::{archived, indexes, lose_parity, pruning};
use crate::chain::{BLOCKS, CHAIN};
use crate::node::{Node, finished, founded};
use crate::public::{checked_through, forgetful, served, tend, volumes, with_public};
use crate::reread::{long_log_in, would_vouch};

fn bytes(disk: &FaultyDisk, name: &str) -> Option<Vec<u8>> {
    disk.size_of(name).unwrap().map(|size| disk.get(name, 0..size).unwrap())
}

fn named(disk: &FaultyDisk, starts: &[&str]) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| starts.iter().any(|it| name.starts_with(it))).collect()
}

fn protect(node: &Node) -> Result<(), StoreError> {
    while node.store.protect()? {}
    Ok(())
}

/// The whole chain in closed segments, as a release without parity left it, and then with the parity that a start has added.
fn protected() -> FaultyDisk {
    let disk = finished();
    (0..2).for_each(|_| drop(Node::open(&disk).unwrap()));
    assert!(named(&disk, &["parity-"]).is_empty(), "a lane made parity");
    protect(&Node::open(&disk).unwrap()).unwrap();
    disk.synced_copy()
}

fn closed_segments(disk: &FaultyDisk) -> Vec<String> {
    indexes(disk).iter().map(|index| index.split('.').next().unwrap().to_owned()).collect()
}

#[test]
fn a_bad_byte_anywhere_in_a_closed_segment_costs_no_read_and_no_gap() {
    let start = protected();
    for name in closed_segments(&start) {
        for offset in (0..start.size_of(&name).unwrap().unwrap()).step_by(331) {
            let disk = start.copy(offset);
            assert!(disk.corrupt(&name, offset));
            let mut node = Node::open(&disk).unwrap();
            assert!(node.serves_all(BLOCKS) && would_vouch(&mut node), "{name} at {offset}");
            assert!(bytes(&disk.synced_copy(), &name) == bytes(&start, &name), "{name} at {offset}");
        }
    }
}

#[test]
fn the_scrub_mends_any_segment_checkpoint_or_parity_that_nobody_reads() {
    let start = protected();
    let all = [closed_segments(&start), named(&start, &["checkpoint-", "parity-"])].concat();
    for name in &all {
        let disk = start.copy(0);
        let mut node = Node::open(&disk).unwrap();
        let size = start.size_of(name).unwrap().unwrap();
        assert!(disk.corrupt(name, size / 2) && disk.corrupt(name, size / 2 + size / 4));
        for _ in 0..150 {
            node.store.scrub().unwrap();
            protect(&node).unwrap();
        }
        assert!(node.run(Lane::Background, Vec::new()).unwrap().is_empty() && node.gap.is_none(), "{name}");
        assert!(all.iter().all(|name| bytes(&disk, name) == bytes(&start, name)), "{name}");
    }
}

#[test]
fn a_start_mends_its_checkpoints_and_the_effects_that_it_must_redo() {
    let disk = founded(0);
    let mut node = Node::open(&disk).unwrap();
    while node.committed < BLOCKS {
        let mut tasks = node.next_tasks();
        tasks.push(Task::Sync);
        node.run(Lane::Log, tasks).unwrap();
        node.run(Lane::Background, Vec::new()).unwrap();
    }
    protect(&node).unwrap();
    (0..8000).step_by(50).for_each(|offset| assert!(disk.corrupt(&closed_segments(&disk)[1], offset)));
    assert!(disk.corrupt("checkpoint-0000000000", 50));
    let node = Node::open(&disk).unwrap();
    assert_eq!((node.committed, node.checkpoints), (BLOCKS, Some((Epoch(0), Epoch(0)))));
}

#[test]
fn a_pass_before_a_release_leaves_every_closed_segment_and_checkpoint_with_sound_parity() {
    let sound = protected();
    let parities = named(&sound, &["parity-"]);
    for is_missing in [true, false] {
        let disk = sound.copy(0);
        for name in &parities {
            if is_missing { disk.remove(name).unwrap() } else { assert!(disk.corrupt(name, 300)) }
        }
        assert!(would_vouch(&mut Node::open(&disk).unwrap()));
        disk.lose_power();
        assert!(parities.iter().all(|name| bytes(&disk, name) == bytes(&sound, name)));
    }
}

#[test]
fn a_power_loss_at_any_write_while_parity_is_made_leaves_none_that_is_partial() {
    let (sound, start) = (protected(), protected());
    lose_parity(&start);
    for writes in 0.. {
        let disk = start.copy(writes);
        let node = Node::open(&disk).unwrap();
        disk.fail_after(writes);
        let is_finished = protect(&node).is_ok();
        disk.lose_power();
        protect(&Node::open(&disk).unwrap()).unwrap();
        assert!(named(&sound, &["parity-"]).iter().all(|name| bytes(&disk, name) == bytes(&sound, name)));
        if is_finished {
            break;
        }
    }
}

#[test]
fn a_segment_of_several_stripes_is_protected_a_stripe_at_a_time_and_mended_in_each() {
    let (disk, mut node, end) = long_log_in(10 << 20);
    let name = closed_segments(&disk).remove(0);
    let sound = bytes(&disk, &name).unwrap();
    let steps = (1..).find(|_| !node.store.protect().unwrap()).unwrap();
    assert!(sound.len() > 8 << 20 && steps > 2, "{} bytes in {steps} steps", sound.len());
    (0..sound.len() as u64).step_by(150_000).for_each(|offset| assert!(disk.corrupt(&name, offset)));
    assert!((1..=end.0).step_by(10).all(|from| node.read(from, end, 10).is_some()));
    assert!(bytes(&disk, &name) == Some(sound));
}

#[test]
fn a_segment_that_has_just_closed_is_not_read_whole_for_each_stripe_and_its_parity_has_no_rot() {
    let disk = founded(0);
    let mut node =
        Node::open_with(&disk, Options { segment_bytes: 24 << 20, ..crate::node::options() }).unwrap();
    let empty = |_| Task::Commit(epochal_storage::Committed { executions: Vec::new(), commit_proof: None });
    for height in 1.. {
        protect(&node).unwrap();
        node.run(Lane::Log, (0..8000).map(empty).collect()).unwrap();
        node.run_to(height).unwrap();
        node.run(Lane::Background, Vec::new()).unwrap();
        if !closed_segments(&disk).is_empty() {
            break;
        }
    }
    let name = closed_segments(&disk).remove(0);
    let sound = bytes(&disk, &name).unwrap();
    assert!(disk.corrupt(&name, 10 << 20));
    let before = disk.bytes_moved();
    protect(&node).unwrap();
    let passes = (disk.bytes_moved() - before) as f64 / sound.len() as f64;
    assert!(passes < 6.0, "it was read {passes} times");
    assert!(disk.corrupt(&name, 10 << 20));
    assert!(node.serves_all(node.committed));
    protect(&Node::open_with(&disk, Options { reads_back: true, ..crate::node::options() }).unwrap())
        .unwrap();
    assert!(bytes(&disk, &name) == Some(sound));
}

#[test]
fn the_parity_of_a_checkpoint_that_an_operator_has_deleted_is_deleted_too() {
    let disk = protected();
    assert_eq!(named(&disk, &["parity-checkpoint-0000000002"]).len(), 1);
    disk.remove("checkpoint-0000000002").unwrap();
    Node::open(&disk).unwrap();
    assert!(named(&disk, &["parity-checkpoint-0000000002"]).is_empty());
}

#[test]
fn verify_proves_what_parity_mends_and_a_backup_comes_out_whole() {
    let start = protected();
    let sound = verify_data(&start, &CHAIN.checkpoint).unwrap();
    for name in [&closed_segments(&start)[1], "checkpoint-0000000000"] {
        let disk = start.copy(0);
        assert!(disk.corrupt(name, 100));
        let verdict = verify_data(&disk, &CHAIN.checkpoint).unwrap();
        assert!(verdict.problems.contains(&format!("{name} is damaged, but its parity mends it")));
        assert_eq!((&verdict.proved, disk.changes()), (&sound.proved, 0));
        let backup = FaultyDisk::new(0);
        copy_data(&disk, Arc::new(backup.clone()), |_| ()).unwrap();
        assert!(bytes(&backup, name) == bytes(&start, name));

        let (disk, parity) = (start.copy(0), format!("parity-{name}"));
        assert!(disk.corrupt(&parity, 100));
        assert!(
            verify_data(&disk, &CHAIN.checkpoint).unwrap().problems.contains(&format!("{parity} is damaged"))
        );
    }
}

/// A disk with all but one segment pruned, and its archive.
fn pruned() -> (FaultyDisk, FaultyDisk) {
    let (disk, archive) = (founded(0), FaultyDisk::new(0));
    archived(&disk, pruning(&archive)).unwrap();
    (disk, archive)
}

fn is_same(archive: &FaultyDisk, sound: &FaultyDisk) -> bool {
    sound.list().unwrap().iter().all(|name| bytes(archive, name) == bytes(sound, name))
}

#[test]
fn rot_in_every_archived_object_at_once_costs_no_read_and_is_mended_in_the_archive() {
    let (disk, sound) = pruned();
    let archive = sound.copy(0);
    named(&archive, &["log-"]).iter().for_each(|name| assert!(archive.corrupt(name, 100)));

    let [verdict, expected] =
        [&archive, &sound].map(|it| verify_archive(Arc::new(it.clone()), &CHAIN.checkpoint).unwrap());
    let mended = verdict.problems.iter().filter(|problem| problem.ends_with("its parity mends it"));
    assert_eq!((mended.count(), verdict.proved), (named(&archive, &["log-"]).len(), expected.proved));
    let audited =
        |it: &FaultyDisk| ArchivedLog::open(Arc::new(it.clone())).unwrap().entries_from(Position(1)).unwrap();
    assert!(audited(&archive) == audited(&sound) && !audited(&sound).is_empty());

    let mut node = Node::open_with(&disk, pruning(&archive)).unwrap();
    assert!(node.serves_all(BLOCKS));
    (0..40).for_each(|_| _ = node.store.archive().unwrap());
    node.run(Lane::Background, Vec::new()).unwrap();
    assert!(node.gap.is_none() && is_same(&archive, &sound));
}

#[test]
fn an_archive_gains_the_parity_that_it_lacks_and_replaces_what_has_rotted() {
    let (start, sound) = pruned();
    for (is_missing, is_released) in [(true, false), (false, false), (true, true), (false, true)] {
        let (disk, archive) = (start.copy(0), sound.copy(0));
        // The last segment is on the disk too, and a pass reads it there.
        for name in named(&archive, &["parity-"]).iter().rev().skip(2) {
            if is_missing { archive.remove(name).unwrap() } else { assert!(archive.corrupt(name, 300)) }
        }
        let mut node = Node::open_with(&disk, pruning(&archive)).unwrap();
        while node.store.archive().unwrap() {}
        if is_released {
            assert!(would_vouch(&mut node));
        } else {
            for _ in 0..400 {
                node.store.scrub().unwrap();
                node.store.archive().unwrap();
            }
        }
        assert!(is_same(&archive, &sound), "{is_missing}, {is_released}");
    }
}

/// Such a segment counts as archived only some steps after a start, and may be pruned long before a scrub comes to it.
#[test]
fn a_start_gives_parity_to_every_archived_segment_that_the_disk_still_holds() {
    let (disk, archive) = (founded(0), FaultyDisk::new(0));
    let options = Options { keep_segments: None, ..pruning(&archive) };
    archived(&disk, options.clone()).unwrap();
    let sound = archive.copy(0);
    lose_parity(&archive);
    let node = Node::open_with(&disk, options).unwrap();
    while node.store.archive().unwrap() {}
    // Each step renews one segment.
    indexes(&sound).iter().for_each(|_| _ = node.store.archive().unwrap());
    assert_eq!(named(&archive, &["parity-"]), named(&sound, &["parity-"]));
    assert!(is_same(&archive, &sound));
}

/// An archive that takes no parity.
#[derive(Debug)]
struct Refusing(FaultyDisk);

impl Archive for Refusing {
    fn put(&self, name: &str, file: &dyn DiskFile) -> io::Result<()> {
        if name.starts_with("parity-") { Err(io::Error::other("403")) } else { self.0.put(name, file) }
    }
    fn get(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        self.0.get(name, bytes)
    }
    fn size_of(&self, name: &str) -> io::Result<Option<u64>> {
        self.0.size_of(name)
    }
    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.objects()
    }
}

#[test]
fn old_history_that_cannot_be_given_parity_does_not_hold_up_a_release_for_ever() {
    let (disk, archive) = pruned();
    lose_parity(&archive);
    let options = Options { archive: Some(Arc::new(Refusing(archive.clone()))), ..pruning(&archive) };
    let mut node = Node::open_with(&disk, options).unwrap();
    while node.store.archive().unwrap() {}
    node.run(Lane::Background, vec![Task::Reread(CHAIN.ledger_head(BLOCKS).position)]).unwrap();
    let has_ended = (0..100).any(|_| {
        node.store.reread().unwrap();
        matches!(node.run(Lane::Background, Vec::new()).unwrap().last(), Some(TaskResult::Reread(_)))
    });
    assert!(has_ended && node.is_readable && node.gap.is_none());
}

#[test]
fn a_volume_that_rots_in_every_public_archive_is_still_served_and_is_restored() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, options, end) = forgetful(&archives);
    let sound = archives[0].copy(0);
    for archive in &archives {
        for name in &volumes(archive)[..4] {
            assert!(archive.corrupt(name, 60) && archive.corrupt(name, 2300));
        }
    }
    let mut node = Node::open_with(&disk, with_public(&archives, true, options)).unwrap();
    assert_eq!(served(&mut node), CHAIN.ledger_head(BLOCKS).position.0);
    assert_eq!(tend(&mut node, end, 400).unwrap().sound, 2);
    assert!(archives.iter().all(|archive| is_same(archive, &sound)));
}

/// The header of a volume of 16 entries, which ends in zeros.
const HEADER_BYTES: usize = 8 + 64 * 32 + 4 * 40;

fn rewrite(archive: &FaultyDisk, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut volume = bytes(archive, name).unwrap();
    edit(&mut volume);
    archive.create(name).unwrap().write_at(0, &volume).unwrap();
}

#[test]
fn volumes_without_a_number_are_read_compared_and_given_parity_as_they_are() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, options, end) = forgetful(&archives);
    for archive in &archives {
        lose_parity(archive);
        for name in volumes(archive) {
            rewrite(archive, &name, |volume| {
                volume[..16].fill(0);
                volume[..HEADER_BYTES].rotate_left(16);
            });
        }
    }
    let old = archives[0].copy(0);
    let mut member =
        Node::open_with(&finished(), with_public(&archives, false, crate::node::options())).unwrap();
    assert!(tend(&mut member, Position(0), 3).unwrap().checked < Some(end), "they have no parity yet");

    let mut publisher = Node::open_with(&disk, with_public(&archives, true, options)).unwrap();
    assert_eq!(tend(&mut publisher, end, 5).unwrap().sound, 2);
    assert!(is_same(&archives[0], &old));
    assert!(tend(&mut member, Position(0), 3).unwrap().checked >= Some(end));
    archives.iter().for_each(|archive| assert!(archive.corrupt(&volumes(archive)[0], 2300)));
    assert_eq!(served(&mut publisher), CHAIN.ledger_head(BLOCKS).position.0);
}

/// Gives the first frame of an object a format that no release has.
fn make_later(frame: &mut [u8]) {
    let length = 32 + u32::from_le_bytes(frame[24..28].try_into().unwrap()) as usize;
    frame[28] = 99;
    let marker = u64::from_le_bytes(*frame.first_chunk().unwrap());
    let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&frame[16..length], marker);
    frame[8..16].copy_from_slice(&checksum.to_le_bytes());
}

#[test]
fn a_public_object_in_a_later_format_is_neither_a_loss_nor_replaced() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, options, end) = forgetful(&archives);
    for name in ["volume-4-000000000001", "volumes-4-0-000000000001.requests", "parity-volume-4-000000000001"]
    {
        let archives = [archives[0].copy(0), archives[1].clone()];
        rewrite(&archives[0], name, |object| match name.starts_with("volume-") {
            true => object[8..16].copy_from_slice([99u32, !99].map(u32::to_le_bytes).as_flattened()),
            false => make_later(object),
        });
        let later = archives[0].copy(0);
        let mut node = Node::open_with(&disk.copy(0), with_public(&archives, true, options.clone())).unwrap();
        let mut was_refused = false;
        for _ in 0..400 {
            node.store.tend_public_archive(0).unwrap();
            for result in node.run(Lane::Background, vec![checked_through(end)]).unwrap() {
                if let TaskResult::Archives(report) = result {
                    assert_eq!(report.damaged, 0, "{name}");
                    was_refused |= report.exempt == Position(0);
                }
            }
        }
        assert!(was_refused && is_same(&archives[0], &later), "{name}");
    }
}

#[test]
fn a_file_in_a_later_format_is_refused_and_left_as_it_is() {
    let (start, archive) = pruned();
    let keeping = || Options { keep_segments: None, ..pruning(&archive.copy(0)) };
    protect(&Node::open_with(&start, keeping()).unwrap()).unwrap();
    let is_framed = |name: &String| !name.ends_with(".pages") && !name.ends_with(".hashes");
    for name in start.list().unwrap().into_iter().filter(is_framed) {
        let disk = start.copy(0);
        if bytes(&disk, &name).unwrap().is_empty() {
            continue;
        }
        rewrite(&disk, &name, |file| make_later(file));
        let later = bytes(&disk, &name);
        let outcome = Node::open_with(&disk, keeping()).and_then(|mut node| {
            node.store.archive()?;
            node.run(Lane::Background, vec![Task::Reread(CHAIN.ledger_head(BLOCKS).position)])?;
            (0..20).try_for_each(|_| node.store.reread().map(drop))
        });
        assert!(matches!(outcome, Err(StoreError::Format(99))), "{name}: {outcome:?}");
        assert!(bytes(&disk, &name) == later, "{name}");
    }
}

#[test]
fn a_backup_whose_list_is_in_a_later_format_is_refused_and_one_without_a_number_is_restored() {
    let backup = FaultyDisk::new(0);
    copy_data(&finished(), Arc::new(backup.clone()), |_| ()).unwrap();
    let list = String::from_utf8(bytes(&backup, "backup.list").unwrap()).unwrap();
    let restore = |first_line: &str| {
        rewrite(&backup, "backup.list", |bytes| *bytes = list.replace("format 2\n", first_line).into());
        restore_data(&backup, Arc::new(FaultyDisk::new(0)), |_| ())
    };
    assert!(matches!(restore("format 3\n"), Err(StoreError::Format(3))));
    assert_eq!(restore("").unwrap(), CHAIN.ledger_head(BLOCKS));
}
