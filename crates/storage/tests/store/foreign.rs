//! History counts only if it leads to a certified head, whichever way it came.

use std::sync::Arc;

use epochal_ledger::{HistoryPolicy, NamedArchive};
use epochal_protocol::*;
use epochal_storage::{
    ArchiveReport, Committed, Disk, FaultyDisk, Lane, Options, Store, StoreError, Task, TaskResult, Trusted,
    TrustedHome, copy_data, restore_data, verify_archive, verify_archive_of, verify_backup, verify_data,
};

use crate::archive::{indexes, pruning};
use crate::chain::{BLOCKS, CHAIN, Chain, RIVAL, TRIAL, voting_key};
use crate::node::{Node, options};
use crate::public::{tend, volumes, with_public};

/// How many epochs the folders of these tests have checkpoints for.
pub const EPOCHS: usize = 3;

/// The checkpoint that the founder would sign after this one, at this head.
fn child(parent: &Checkpoint, head: LedgerHead) -> Arc<CertifiedCheckpoint> {
    let ledger_head = LedgerHead { epoch: parent.epoch().next(), ..head };
    let (child, committee) = (
        Checkpoint { ledger_head, previous: parent.digest(), ..parent.clone() },
        parent.next_committee().unwrap(),
    );
    let share = voting_key(1).share(&child.message(&committee));
    let signed =
        SignatureAggregator::new(child).add(&committee, SeatIndex(0), &share, &mut Default::default());
    Arc::new(signed.unwrap().into_inner())
}

/// The checkpoints after a chain's genesis, all at its last head.
pub fn checkpoints(chain: &Chain) -> Vec<Arc<CertifiedCheckpoint>> {
    let head = chain.ledger_head(BLOCKS);
    let first = child(&chain.checkpoint, head);
    std::iter::successors(Some(first), |last| Some(child(&last.checkpoint, head))).take(EPOCHS).collect()
}

/// A folder with the blocks of a chain up to a height, whose segments end after these heights. One that is whole has its checkpoints.
pub fn folder(chain: &Chain, height: usize, salt: u64, ends: impl Fn(usize) -> bool) -> FaultyDisk {
    let disk = FaultyDisk::new(0);
    Store::init(Arc::new(disk.clone()), &chain.genesis, std::iter::empty()).unwrap();
    let open = || {
        let options = Options { segment_bytes: 1 << 20, salt, ..options() };
        let (store, recovered) =
            Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), options).unwrap();
        (store, recovered.state.unwrap().ledger)
    };
    let (mut store, mut ledger) = open();
    for (at, block) in (1..=height).zip(&chain.blocks) {
        let execution = ledger.execute(Epoch(1), block.header().time, block.payload.requests()).unwrap();
        ledger.commit().unwrap();
        let id = block.header().id();
        let executions = Vec::from_iter((!execution.entries.is_empty()).then_some((Some(id), execution)));
        let commit = Committed { executions, commit_proof: Some(chain.commit_proof(at)) };
        let mut tasks = vec![Task::Append(id, block.clone()), Task::Commit(commit)];
        tasks.extend(checkpoints(chain).into_iter().filter(|_| at == BLOCKS).map(Task::Keep));
        tasks.push(Task::Sync);
        store.run::<u64>(Lane::Log, tasks, drop).unwrap();
        if ends(at) || at == height {
            (store, ledger) = open();
        }
    }
    while store.protect().unwrap() {}
    disk
}

/// A whole chain, in segments of four blocks.
fn whole(chain: &Chain) -> FaultyDisk {
    folder(chain, BLOCKS, 0, |height| height % 4 == 0)
}

pub fn bytes(disk: &FaultyDisk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap().unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).map(|()| bytes).unwrap()
}

pub fn write(disk: &FaultyDisk, name: &str, bytes: &[u8]) {
    disk.create(name).unwrap().write_at(0, bytes).unwrap();
}

/// The offset and the length of each frame of a file.
pub fn frames(bytes: &[u8]) -> Vec<(usize, usize)> {
    let at = |offset: usize| {
        let length = 32 + u32::from_le_bytes(*bytes.get(offset + 24..)?.first_chunk()?) as usize;
        (length > 32 && offset + length <= bytes.len()).then_some((offset, length))
    };
    std::iter::successors(at(0), |(offset, length)| at(offset + length)).collect()
}

/// Makes a frame's checksum good again, as anybody can.
pub fn seal(bytes: &mut [u8], (offset, length): (usize, usize)) {
    let frame = &mut bytes[offset..offset + length];
    let marker = u64::from_le_bytes(*frame.first_chunk().unwrap());
    let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&frame[16..], marker ^ offset as u64);
    frame[8..16].copy_from_slice(&checksum.to_le_bytes());
}

/// Writes a backup's list anew.
pub fn list_again(backup: &FaultyDisk) {
    backup.remove("backup.list").unwrap();
    let line = |name: String| format!("{name} {}\n", bytes(backup, &name).len());
    let lines = String::from_iter(backup.list().unwrap().into_iter().map(line));
    write(backup, "backup.list", format!("format 2\n{lines}end\n").as_bytes());
}

/// The files of the segment that has this index.
pub fn files_of(disk: &FaultyDisk, index: &str) -> Vec<String> {
    let segment = index.split('.').next().unwrap();
    disk.list().unwrap().into_iter().filter(|name| name.contains(segment)).collect()
}

fn copy_files(from: &FaultyDisk, to: &FaultyDisk, names: &[String]) {
    names.iter().for_each(|name| write(to, name, &bytes(from, name)));
}

fn backup_of(disk: &FaultyDisk) -> FaultyDisk {
    let backup = FaultyDisk::new(0);
    copy_data(disk, Arc::new(backup.clone()), |_| ()).unwrap();
    backup
}

fn restore(backup: &FaultyDisk) -> Result<FaultyDisk, StoreError> {
    let restored = FaultyDisk::new(0);
    restore_data(backup, Arc::new(restored.clone()), |_| ()).map(|_| restored)
}

/// Does all the work that a node does by itself, and what an operator's wait until it is whole asks of it. Says whether that wait ends.
pub fn is_whole(node: &mut Node) -> bool {
    let mut last = None;
    for _ in 0..40 {
        node.store.want_pruned_read_back();
        _ = node.store.archive();
        while node.store.protect().unwrap() | node.store.reread().unwrap() {}
        node.is_done_reading = false;
        for result in node.run(Lane::Background, Vec::new()).unwrap() {
            if let TaskResult::Archives(report) = result {
                last = Some(report);
            }
        }
        if node.is_done_reading {
            last = Some(ArchiveReport { is_readable: true, ..ArchiveReport::default() });
        }
        if node.gap.is_none() && last.is_some_and(|it| it.is_readable && !it.is_reading_back) {
            return true;
        }
    }
    false
}

pub fn reading_back(options: Options) -> Options {
    Options { reads_back: true, ..options }
}

/// Runs a node beside peers until it is whole. All that it serves meanwhile must be true, and in the end it must serve everything.
fn assert_heals(disk: &FaultyDisk, options: Options) {
    let mut node = Node::open_with(disk, reading_back(options)).unwrap();
    node.serves_all(BLOCKS);
    while !is_whole(&mut node) {
        assert!(node.gap.is_some(), "it is not whole, and asks for nothing");
        while node.backfill().unwrap() {}
    }
    assert!(node.serves_all(BLOCKS));
}

/// A true folder that also holds a longer segment of a trial network, which covers the second true one and parts of two others.
fn with_stray() -> FaultyDisk {
    let (disk, trial) = (whole(&CHAIN), folder(&TRIAL, 12, 1, |height| [2, 11].contains(&height)));
    copy_files(&trial, &disk, &files_of(&trial, &indexes(&trial)[1]));
    disk
}

#[test]
fn a_stray_segment_is_never_served_and_costs_no_true_one() {
    let (disk, before) = (with_stray(), indexes(&whole(&CHAIN)));
    let mut node = Node::open_with(&disk, reading_back(options())).unwrap();
    node.serves_all(BLOCKS);
    let everything = Position(1)..CHAIN.ledger_head(BLOCKS).position.next();
    assert!(CHAIN.entries.starts_with(&node.store.entries(everything, usize::MAX).unwrap()));
    assert!(is_whole(&mut node) && node.serves_all(BLOCKS), "with no peer");
    let (foreign, own): (Vec<_>, _) =
        indexes(&disk).into_iter().partition(|name| name.starts_with("foreign-"));
    assert_eq!((foreign.len(), own), (1, before));
    assert_eq!(node.store.foreign().len(), 1);
}

#[test]
fn a_power_loss_at_any_write_while_a_stray_is_set_aside_costs_no_true_entry() {
    let start = with_stray().copy(0);
    for writes in 0.. {
        let disk = start.copy(writes);
        let mut node = Node::open(&disk).unwrap();
        while node.store.reread().unwrap() {}
        disk.fail_after(writes);
        let is_finished = node.run(Lane::Background, Vec::new()).is_ok();
        disk.lose_power();
        let mut node = Node::open_with(&disk, reading_back(options())).unwrap();
        assert!(is_whole(&mut node) && node.serves_all(BLOCKS), "write {writes}");
        if is_finished {
            break;
        }
    }
}

#[test]
fn a_backup_with_a_stray_segment_neither_passes_nor_restores_even_if_its_list_names_it() {
    let (backup, mixed) = (backup_of(&whole(&CHAIN)), with_stray());
    let strays = mixed
        .list()
        .unwrap()
        .into_iter()
        .filter(|name| name.contains("log-") && backup.open(name).unwrap().is_none());
    copy_files(&mixed, &backup, &Vec::from_iter(strays));
    assert!(matches!(restore(&backup), Err(StoreError::Unlisted(_))));
    list_again(&backup);
    assert!(matches!(restore(&backup), Err(StoreError::Mixed(..))));
    let problems = verify_backup(&backup, &CHAIN.checkpoint).unwrap().problems;
    assert!(problems.iter().any(|problem| problem.contains("are of different logs")), "{problems:?}");
}

#[test]
fn a_segment_that_was_swapped_for_a_rivals_is_not_restored_and_a_node_replaces_it() {
    let rival = whole(&RIVAL);
    for index in &indexes(&rival)[..3] {
        let (disk, backup) = (whole(&CHAIN), backup_of(&whole(&CHAIN)));
        [&disk, &backup].iter().for_each(|to| copy_files(&rival, to, &files_of(&rival, index)));
        list_again(&backup);
        assert!(matches!(restore(&backup), Err(StoreError::Mixed(..))), "{index}");
        assert_heals(&disk, options());
    }
}

#[test]
fn a_pruned_segment_of_a_rival_is_found_before_the_node_is_whole() {
    let ([disk, rival], [archive, theirs]) = ([whole(&CHAIN), whole(&RIVAL)], [0, 1].map(FaultyDisk::new));
    for (disk, archive) in [(&disk, &archive), (&rival, &theirs)] {
        let store =
            Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), pruning(archive)).unwrap().0;
        while store.archive().unwrap() {}
    }
    let manifest =
        rival.list().unwrap().into_iter().filter(|name| name.ends_with(".manifest")).nth(1).unwrap();
    copy_files(&theirs, &archive, &files_of(&theirs, &manifest));
    copy_files(&rival, &disk, &[manifest]);
    assert_heals(&disk, pruning(&archive));
}

#[test]
fn a_log_that_retired_keys_signed_is_replaced_once_the_true_state_has_been_copied() {
    for has_proved_it in [false, true] {
        let disk = folder(&RIVAL, 4, 0, |_| true);
        let (store, _) =
            Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), reading_back(options()))
                .unwrap();
        while has_proved_it && store.protect().unwrap() {}
        let mut node = crate::copy::copied_into(store);
        node.run_to(BLOCKS).unwrap();
        while !is_whole(&mut node) {
            assert!(node.gap.is_some());
            while node.backfill().unwrap() {}
        }
        assert!(node.serves_all(BLOCKS));
    }
}

#[test]
fn a_node_does_not_vouch_for_a_leaver_until_it_has_met_a_swapped_segment() {
    let (disk, rival) = (whole(&CHAIN), whole(&RIVAL));
    copy_files(&rival, &disk, &files_of(&rival, &indexes(&rival)[1]));
    let mut node = Node::open(&disk).unwrap();
    let mut tasks = vec![Task::Reread(CHAIN.ledger_head(BLOCKS).position)];
    let mut is_reread = |_: &usize| {
        let reports = node.run(Lane::Background, std::mem::take(&mut tasks)).unwrap();
        node.store.reread().unwrap();
        reports.iter().any(|report| matches!(report, TaskResult::Reread(_)))
    };
    assert!((0..10).any(|round| is_reread(&round)));
    assert!(node.gap.is_some());
}

#[test]
fn a_false_index_does_not_pass_and_is_made_again() {
    let disk = whole(&CHAIN);
    let name = indexes(&disk).remove(1);
    let mut index = bytes(&disk, &name);
    let head = *frames(&index).last().unwrap();
    index[head.0 + 32 + 12] ^= 1;
    seal(&mut index, head);
    let backup = backup_of(&disk);
    [&disk, &backup].iter().for_each(|to| write(to, &name, &index));
    let problems = verify_backup(&backup, &CHAIN.checkpoint).unwrap().problems;
    assert_eq!(problems, [format!("{name} does not follow from its segment")]);
    assert_eq!(verify_data(&restore(&backup).unwrap(), &CHAIN.checkpoint).unwrap().problems, [""; 0]);
    let mut node = Node::open_with(&disk, reading_back(options())).unwrap();
    node.serves_all(BLOCKS);
    assert!(is_whole(&mut node) && node.serves_all(BLOCKS), "with no peer");
}

/// The checkpoints that a node serves, and the epoch from which it counts all as held.
pub fn served_checkpoints(node: &mut Node) -> (Vec<Arc<CertifiedCheckpoint>>, Option<Epoch>) {
    let read = |from| Task::ReadCheckpoints { requester: 0, from: Epoch(from), limit: 1 };
    let results = node.run(Lane::Read, (1..=EPOCHS as u64).map(read).collect()).unwrap().into_iter();
    let served = results.flat_map(|result| match result {
        TaskResult::Checkpoints { checkpoints, .. } => checkpoints,
        other => panic!("{other:?}"),
    });
    (served.collect(), node.checkpoints.map(|(_, earliest)| earliest))
}

#[test]
fn a_start_misses_a_rotten_or_foreign_checkpoint_and_the_true_one_takes_its_place() {
    let (names, true_ones) =
        (["checkpoint-0000000002", "parity-checkpoint-0000000002"].map(String::from), checkpoints(&CHAIN));
    for other in [None, Some(&*TRIAL), Some(&*RIVAL)] {
        let disk = whole(&CHAIN);
        match other {
            Some(other) => copy_files(&whole(other), &disk, &names),
            None => names.iter().for_each(|name| write(&disk, name, &vec![0; bytes(&disk, name).len()])),
        }
        assert!(copy_data(&disk, Arc::new(FaultyDisk::new(0)), |_| ()).is_err());
        let mut node = Node::open(&disk).unwrap();
        assert_eq!(
            served_checkpoints(&mut node),
            (vec![true_ones[0].clone(), true_ones[2].clone()], Some(Epoch(3)))
        );
        node.run(Lane::Log, vec![Task::Keep(true_ones[1].clone()), Task::Sync]).unwrap();
        node.run(Lane::Background, Vec::new()).unwrap();
        assert_eq!(served_checkpoints(&mut Node::open(&disk).unwrap()), (true_ones.clone(), Some(Epoch(0))));
    }
}

#[test]
fn checkpoints_that_retired_keys_signed_give_way_to_those_that_the_trusted_one_names() {
    let (disk, rival, true_ones) = (whole(&CHAIN), whole(&RIVAL), checkpoints(&CHAIN));
    disk.remove("checkpoint-0000000003").unwrap();
    copy_files(&rival, &disk, &["checkpoint-0000000001", "checkpoint-0000000002"].map(String::from));
    let mut node = Node::open(&disk).unwrap();
    node.run(Lane::Log, true_ones.iter().rev().cloned().map(Task::Keep).collect()).unwrap();
    node.run(Lane::Background, Vec::new()).unwrap();
    assert_eq!(served_checkpoints(&mut Node::open(&disk).unwrap()), (true_ones, Some(Epoch(0))));
}

#[test]
fn a_head_that_is_not_the_one_that_its_certificate_names_passes_nowhere() {
    let (backup, rival) =
        (backup_of(&folder(&CHAIN, 8, 0, |_| false)), backup_of(&folder(&RIVAL, 8, 0, |_| false)));
    // The rival's log and state, under the true certificate.
    let [theirs, ours] = [&*RIVAL, &*CHAIN].map(|chain| codec::encode(&chain.commit_proof(8)));
    for name in
        rival.list().unwrap().into_iter().filter(|name| name.starts_with("log-") && !name.contains('.'))
    {
        let mut segment = bytes(&rival, &name);
        for (offset, length) in frames(&segment) {
            if let Some(at) =
                segment[offset..offset + length].windows(theirs.len()).position(|it| it == theirs)
            {
                segment[offset + at..][..ours.len()].copy_from_slice(&ours);
                seal(&mut segment, (offset, length));
            }
        }
        write(&rival, &name, &segment);
    }
    crate::archive::lose_parity(&rival);
    list_again(&rival);
    assert_eq!(verify_backup(&backup, &CHAIN.checkpoint).unwrap().problems, [""; 0]);
    assert_eq!(
        verify_backup(&rival, &CHAIN.checkpoint).unwrap().problems,
        [StoreError::Uncertified.to_string()]
    );
    assert!(matches!(restore(&rival), Err(StoreError::Uncertified)));
    assert!(matches!(Node::open(&rival), Err(StoreError::Uncertified)));
}

#[test]
fn an_old_backup_is_held_against_the_log_of_the_home_that_checks_it() {
    let home = TrustedHome { heard: Vec::new(), data: Some(Arc::new(whole(&CHAIN))) };
    let trusted = Trusted::Node(Box::new(checkpoints(&CHAIN)[EPOCHS - 1].checkpoint.clone()), home);
    let verify = |chain| verify_backup(&backup_of(&folder(chain, 6, 0, |_| false)), trusted.clone()).unwrap();
    let (true_one, forged) = (verify(&CHAIN), verify(&RIVAL));
    assert_eq!((true_one.problems, true_one.unproved, true_one.proved.len()), (vec![], vec![], 1));
    assert!(forged.proved.is_empty() && forged.problems[0].contains("contradicts the home's certified log"));
}

#[test]
fn a_copy_with_a_rival_to_a_checkpoint_that_the_home_has_only_heard_does_not_pass() {
    let heard = checkpoints(&CHAIN).iter().map(|it| it.checkpoint.clone()).collect();
    let trusted = Trusted::Node(Box::new(CHAIN.checkpoint.clone()), TrustedHome { heard, data: None });
    let verify = |chain| verify_data(&whole(chain), trusted.clone()).unwrap().problems;
    assert_eq!(verify(&CHAIN), [""; 0]);
    assert_eq!(verify(&RIVAL), ["the checkpoint of epoch 1 is not of the trusted chain"]);
}

/// A folder that has uploaded all its segments and pruned none, and its archive.
pub fn uploaded(disk: FaultyDisk) -> (FaultyDisk, FaultyDisk) {
    let archive = FaultyDisk::new(0);
    let options = Options { keep_segments: None, ..pruning(&archive) };
    let (store, _) = Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), options).unwrap();
    while store.archive().unwrap() {}
    (disk, archive)
}

#[test]
fn an_archive_that_ends_early_or_has_lost_an_index_does_not_pass() {
    let (disk, archive) = uploaded(whole(&CHAIN));
    let against_home = |archive: &FaultyDisk| {
        verify_archive_of(Arc::new(disk.clone()), Arc::new(archive.clone()), &CHAIN.checkpoint)
            .unwrap()
            .problems
    };
    assert_eq!(against_home(&archive), [""; 0]);
    let short = archive.copy(0);
    indexes(&archive)[2..]
        .iter()
        .flat_map(|index| files_of(&archive, index))
        .for_each(|it| short.remove(&it).unwrap());
    assert!(against_home(&short).iter().any(|problem| problem.contains("has uploaded positions")));

    archive.remove(&indexes(&archive)[2]).unwrap();
    let problems = verify_archive(Arc::new(archive), &CHAIN.checkpoint).unwrap().problems;
    assert!(problems.iter().any(|problem| problem.contains("lacks positions")), "{problems:?}");
}

#[test]
fn a_running_node_writes_nothing_once_another_networks_archive_has_taken_the_place_of_its_own() {
    let ((_, theirs), disk, archive) =
        (uploaded(whole(&TRIAL)), folder(&CHAIN, 4, 0, |_| true), FaultyDisk::new(0));
    let mut node = Node::open_with(&disk, Options { keep_segments: None, ..pruning(&archive) }).unwrap();
    while node.store.archive().unwrap() {}
    node.store.check_own_archive().unwrap();
    archive.list().unwrap().iter().for_each(|name| archive.remove(name).unwrap());
    copy_files(&theirs, &archive, &theirs.list().unwrap());
    let changes = archive.changes();
    node.run_to(BLOCKS).unwrap();
    (0..20).for_each(|_| _ = node.store.archive());
    assert_eq!(archive.changes(), changes);
    assert!(matches!(node.store.check_own_archive(), Err(StoreError::Archive(_))));
}

#[test]
fn a_gap_that_ends_inside_a_segment_of_the_archive_is_filled_from_it_but_not_from_a_rivals() {
    for (chain, is_filled) in [(&*CHAIN, true), (&*RIVAL, false)] {
        let (_, archive) = uploaded(folder(chain, BLOCKS, 1, |height| height % 7 == 0));
        let disk = whole(&CHAIN);
        indexes(&disk)[..3]
            .iter()
            .flat_map(|index| files_of(&disk, index))
            .for_each(|it| disk.remove(&it).unwrap());
        let mut node = Node::open_with(&disk, reading_back(pruning(&archive))).unwrap();
        let gap = node.gap.clone();
        assert_eq!((is_whole(&mut node), node.serves_all(BLOCKS)), (is_filled, is_filled));
        assert!(is_filled || node.gap == gap);
    }
}

/// The name that an archive must give a segment with this index, by the hashes of their bytes. Both are of one chunk.
fn object_name(local: &str, segment: &[u8], index: &[u8]) -> String {
    let digests =
        [segment, index].map(|it| (String::new(), it.len() as u64, vec![*blake3::hash(it).as_bytes()]));
    format!("{local}-{}", &blake3::hash(&codec::encode(&digests)).to_hex()[..32])
}

#[test]
fn an_archive_cannot_lead_a_node_to_false_entries_by_the_index_of_a_true_segment() {
    let ((_, archive), (rival, theirs), disk) =
        (uploaded(whole(&CHAIN)), uploaded(whole(&RIVAL)), whole(&CHAIN));
    let (local, objects) = (indexes(&disk), indexes(&archive));
    let stem = local[1].split('.').next().unwrap();
    // The true second segment, with the log tree of the rival's first before it.
    let (segment, mut index, false_index) =
        (bytes(&disk, stem), bytes(&disk, &local[1]), bytes(&rival, &local[1]));
    assert!(objects[1].starts_with(&object_name(stem, &segment, &index)));
    let [head, false_head] = [&index, &false_index].map(|it| *frames(it).last().unwrap());
    let tree = codec::encode(&RIVAL.tips[4].frontier).len();
    index[head.0 + 32..][..tree].copy_from_slice(&false_index[false_head.0 + 32..][..tree]);
    seal(&mut index, head);
    objects[..2].iter().flat_map(|it| files_of(&archive, it)).for_each(|it| archive.remove(&it).unwrap());
    let name = object_name(stem, &segment, &index);
    write(&archive, &name, &segment);
    write(&archive, &local[1].replace(stem, &name), &index);
    copy_files(&theirs, &archive, &files_of(&theirs, &indexes(&theirs)[0]));
    local[..2].iter().flat_map(|it| files_of(&disk, it)).for_each(|it| disk.remove(&it).unwrap());
    assert_heals(&disk, pruning(&archive));
}

#[test]
fn a_publisher_with_a_stray_segment_replaces_no_true_volume() {
    let (archives, end) = ([0, 1].map(FaultyDisk::new), CHAIN.ledger_head(BLOCKS).position);
    let publish = |disk: &FaultyDisk, checked| {
        tend(&mut Node::open_with(disk, with_public(&archives, true, options())).unwrap(), checked, 20);
        Vec::from_iter(volumes(&archives[0]).iter().map(|name| bytes(&archives[0], name)))
    };
    let true_volumes = publish(&whole(&CHAIN), Position(0));
    assert!(!true_volumes.is_empty() && publish(&with_stray(), end) == true_volumes);
}

#[test]
fn a_public_archive_that_is_dropped_and_added_again_is_compared_from_the_start() {
    let archives = [0, 1].map(FaultyDisk::new);
    tend(
        &mut Node::open_with(&whole(&CHAIN), with_public(&archives, true, options())).unwrap(),
        Position(0),
        3,
    );
    let mut node = Node::open_with(&whole(&CHAIN), with_public(&archives, false, options())).unwrap();
    let mut checked_by_all = |dropped, rounds| {
        let policy = HistoryPolicy {
            archives: ["0", "1"].map(NamedArchive::at).into(),
            dropped,
            ..Default::default()
        };
        let mut last = None;
        for _ in 0..=rounds {
            for result in node.run(Lane::Background, vec![Task::Policy(policy.clone())]).unwrap() {
                if let TaskResult::Archives(report) = result {
                    last = report.checked_by_all.map(|(_, position)| position.0);
                }
            }
            (0..2).for_each(|nth| _ = node.store.tend_public_archive(nth).unwrap());
        }
        last
    };
    assert!(checked_by_all(0, 100) > Some(300));
    archives[1].remove(&volumes(&archives[1])[3]).unwrap();
    assert_eq!(checked_by_all(1, 0), None, "what it had seen before still counts");
    assert_eq!(checked_by_all(1, 100), Some(63));
}
