//! Reading the history again for a leaver, when that takes many steps.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use epochal_protocol::*;
use epochal_storage::{
    Advice, Archive, Committed, Disk, DiskFile, FaultyDisk, Lane, Options, Store, StoreError, Task,
    TaskResult,
};

use crate::archive::{archived, indexes, lose_parity, pruning};
use crate::chain::{BLOCKS, CHAIN, key};
use crate::node::{Node, finished, founded, options};

const CHECKPOINTS: u64 = 200;

/// A node with some 14 MB of log in six segments, and where that ends.
fn long_log() -> (FaultyDisk, Node, Position) {
    long_log_in(2 << 20)
}

/// The same log, in segments of this size.
pub fn long_log_in(segment_bytes: u64) -> (FaultyDisk, Node, Position) {
    long_log_with(Options { segment_bytes, ..options() })
}

/// The same log, in a store with these settings.
pub fn long_log_with(options: Options) -> (FaultyDisk, Node, Position) {
    let disk = founded(0);
    let mut node = Node::open_with(&disk, options).unwrap();
    let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference: Reference::ZERO };
    let operation = Operation::Transfers { all_or_nothing: true, transfers: vec![transfer; 1000] };
    for block in 0..35 {
        let requests = Vec::from_iter((10 * block..10 * block + 10).map(|sequence| {
            let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(sequence) };
            Request::sign(CHAIN.checkpoint.network, &key(0), id, &operation).unwrap()
        }));
        let ledger = node.ledger.as_mut().unwrap();
        let executions = vec![(None, ledger.execute(Epoch(1), Time(block + 2), &requests).unwrap())];
        ledger.commit().unwrap();
        let commit = Task::Commit(Committed { executions, commit_proof: None });
        node.run(Lane::Log, vec![commit, Task::Sync]).unwrap();
        node.run(Lane::Background, Vec::new()).unwrap();
    }
    let end = node.ledger.as_ref().unwrap().tip().ledger_head.position;
    (disk, node, end)
}

/// Takes steps until a pass is reported, with a departure before each. Gives their number, and all that was reported.
fn finish_pass(node: &mut Node, departure: Option<Position>) -> (usize, Vec<TaskResult<u64>>) {
    let mut reports = Vec::new();
    for steps in 1..20 {
        if departure.is_none() {
            node.store.reread().unwrap();
        }
        reports.extend(node.run(Lane::Background, Vec::from_iter(departure.map(Task::Reread))).unwrap());
        if matches!(reports.last(), Some(TaskResult::Reread(_))) {
            return (steps, reports);
        }
    }
    panic!("the pass does not end");
}

fn is_through(reports: &[TaskResult<u64>], end: Position) -> bool {
    matches!(reports.last(), Some(&TaskResult::Reread(through)) if through == end)
}

#[test]
fn later_departures_neither_prolong_a_pass_nor_are_covered_by_it() {
    let (_, mut node, end) = long_log();
    let first = Position(end.0 - 1);
    assert!(node.run(Lane::Background, vec![Task::Reread(first)]).unwrap().is_empty());
    let (steps, reports) = finish_pass(&mut node, Some(end));
    assert!(steps > 1 && is_through(&reports, first), "{steps}: {reports:?}");
    let (steps, reports) = finish_pass(&mut node, None);
    assert!(steps > 1 && is_through(&reports, end), "{steps}: {reports:?}");
    assert!(!node.store.reread().unwrap() && node.gap.is_none());
}

#[test]
fn a_long_pass_finds_rot_in_every_segment_and_is_not_held_up_by_the_gaps() {
    let (disk, mut node, end) = long_log();
    let mut segments = disk.list().unwrap();
    segments.retain(|name| name.starts_with("log-") && !name.contains('.'));
    segments.sort();
    // The last is a spare.
    segments.pop();
    assert!(segments.len() > 4 && node.is_readable);
    segments.iter().for_each(|name| assert!(disk.corrupt(name, 1_500_000)));
    assert!(is_through(&finish_pass(&mut node, Some(end)).1, end));
    // The segment that is being written is repaired only after the next sync.
    assert_eq!((node.store.gaps().len(), node.is_readable), (segments.len() - 1, false));
    assert!(is_through(&finish_pass(&mut node, None).1, end));
}

#[test]
fn a_pass_reads_every_checkpoint_and_reports_a_loss_first() {
    for epoch in [0, 63, 64, 65, CHECKPOINTS] {
        let disk = founded(0);
        let mut node = Node::open(&disk).unwrap();
        let keep = (1..=CHECKPOINTS).map(|epoch| Task::Keep(CHAIN.checkpoint(epoch)));
        node.run(Lane::Log, keep.chain([Task::Sync]).collect()).unwrap();
        node.run(Lane::Background, Vec::new()).unwrap();
        assert!(disk.corrupt(&format!("checkpoint-{epoch:010}"), 40));
        let (_, reports) = finish_pass(&mut node, Some(Position(1)));
        assert!(reports.iter().any(|report| matches!(report, TaskResult::CheckpointLost(_))), "{epoch}");
    }
}

/// A disk of which one file is read from a copy in the page cache, until that is evicted.
struct Cached(FaultyDisk, String, Arc<CachedFile>);
struct CachedFile {
    on_disk: Arc<dyn DiskFile>,
    in_memory: Arc<dyn DiskFile>,
    is_cached: AtomicBool,
}

impl Disk for Cached {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.create(name)
    }
    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        Ok(self.0.open(name)?.map(|file| if name == self.1 { self.2.clone() } else { file }))
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn sync_dir(&self) -> io::Result<()> {
        self.0.sync_dir()
    }
}

impl DiskFile for CachedFile {
    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        if self.is_cached.load(Relaxed) { &self.in_memory } else { &self.on_disk }.read_at(offset, into)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.on_disk.write_at(offset, bytes)
    }
    fn size(&self) -> io::Result<u64> {
        self.on_disk.size()
    }
    fn set_size(&self, size: u64) -> io::Result<()> {
        self.on_disk.set_size(size)
    }
    fn sync(&self) -> io::Result<()> {
        self.on_disk.sync()
    }
    fn advise(&self, advice: Advice) {
        self.is_cached.fetch_and(advice != Advice::Done, Relaxed);
    }
}

#[test]
fn a_pass_finds_rot_beneath_the_page_cache() {
    let sound = finished();
    let segments =
        sound.list().unwrap().into_iter().filter(|name| name.starts_with("log-") && !name.contains('.'));
    for name in [segments.min().unwrap(), "checkpoint-0000000000".into()] {
        let disk = sound.copy(0);
        let file = |disk: &FaultyDisk| disk.open(&name).unwrap().unwrap();
        let cached = CachedFile { on_disk: file(&disk), in_memory: file(&sound), is_cached: true.into() };
        let cached = Arc::new(Cached(disk.clone(), name.clone(), Arc::new(cached)));
        let mut node = Node::open_on(cached.clone(), options()).unwrap();
        node.run(Lane::Background, Vec::new()).unwrap();
        cached.2.is_cached.store(true, Relaxed);
        assert!(node.store.gaps().is_empty());
        let size = file(&disk).size().unwrap();
        (1..20).for_each(|part| assert!(disk.corrupt(&name, size * part / 20)));
        let end = node.ledger.as_ref().unwrap().tip().ledger_head.position;
        let (_, reports) = finish_pass(&mut node, Some(end));
        let has_lost_checkpoint =
            reports.iter().any(|report| matches!(report, TaskResult::CheckpointLost(_)));
        assert!(has_lost_checkpoint || !node.store.gaps().is_empty(), "{name}");
    }
}

#[test]
fn the_scrub_finds_rot_beneath_the_page_cache() {
    let sound = finished();
    for name in [segments(&sound)[0].clone(), "checkpoint-0000000000".into()] {
        let disk = sound.copy(0);
        let file = |disk: &FaultyDisk| disk.open(&name).unwrap().unwrap();
        let cached = CachedFile { on_disk: file(&disk), in_memory: file(&sound), is_cached: true.into() };
        let cached = Arc::new(Cached(disk.clone(), name.clone(), Arc::new(cached)));
        let mut node = Node::open_on(cached.clone(), options()).unwrap();
        node.run(Lane::Background, Vec::new()).unwrap();
        cached.2.is_cached.store(true, Relaxed);
        let size = file(&disk).size().unwrap();
        (1..20).for_each(|part| assert!(disk.corrupt(&name, size * part / 20)));
        (0..150).for_each(|_| node.store.scrub().unwrap());
        let reports = node.run(Lane::Background, Vec::new()).unwrap();
        let has_lost_checkpoint = reports.iter().any(|it| matches!(it, TaskResult::CheckpointLost(_)));
        assert!(has_lost_checkpoint || node.gap.is_some(), "{name}");
    }
}

/// The log's segments, oldest first.
fn segments(disk: &FaultyDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-") && !name.contains('.')).collect()
}

/// A segment is scanned before it is uploaded, and whenever its index is lost.
#[test]
fn no_bad_bit_that_a_pass_misses_costs_an_entry_at_the_next_scan() {
    let (sound, end) = (finished(), CHAIN.ledger_head(BLOCKS).position);
    drop(Node::open(&sound).unwrap());
    let index = indexes(&sound)[1].clone();
    let name = index.split('.').next().unwrap();
    for offset in (0..sound.open(name).unwrap().unwrap().size().unwrap()).step_by(97) {
        let disk = sound.copy(0);
        assert!(disk.corrupt(name, offset));
        let mut node = Node::open(&disk).unwrap();
        finish_pass(&mut node, Some(end));
        if node.gap.is_none() {
            disk.remove(&index).unwrap();
            assert_eq!(Node::open(&disk).unwrap().gap, None, "byte {offset}");
        }
    }
}

/// An archive in a folder. Each object has a good copy in the page cache until that is evicted.
#[derive(Debug)]
struct Folder {
    on_disk: FaultyDisk,
    in_memory: FaultyDisk,
    evicted: Mutex<BTreeSet<String>>,
    /// Reads of a segment's bytes fail, but for those of its first byte alone.
    is_failing: AtomicBool,
    /// Reads wait for this lock, and are counted first.
    gate: Mutex<()>,
    reads: AtomicU64,
}

impl Archive for Folder {
    fn put(&self, name: &str, file: &dyn DiskFile) -> io::Result<()> {
        self.on_disk.put(name, file)
    }
    fn get(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        self.reads.fetch_add(1, Relaxed);
        drop(self.gate.lock());
        if self.is_failing.load(Relaxed) && name.starts_with("log-") && bytes.end > 1 {
            return Err(io::Error::from_raw_os_error(5));
        }
        let is_evicted = self.evicted.lock().unwrap().contains(name);
        if is_evicted { &self.on_disk } else { &self.in_memory }.get(name, bytes)
    }
    fn size_of(&self, name: &str) -> io::Result<Option<u64>> {
        self.on_disk.size_of(name)
    }
    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        self.on_disk.objects()
    }
    fn uncache(&self, name: &str) {
        self.evicted.lock().unwrap().insert(name.into());
    }
}

/// A running node whose whole chain is in its archive, and which keeps so many of those segments on its disk.
fn archiving(keep_segments: Option<usize>) -> (FaultyDisk, Arc<Folder>, Node) {
    let (disk, archive) = (founded(0), FaultyDisk::new(0));
    archived(&disk, Options { keep_segments, ..pruning(&archive) }).unwrap();
    let folder = Arc::new(Folder {
        in_memory: archive.copy(0),
        on_disk: archive,
        evicted: Mutex::default(),
        is_failing: false.into(),
        gate: Mutex::default(),
        reads: 0.into(),
    });
    let options = Options { archive: Some(folder.clone()), keep_segments, ..options() };
    let mut node = Node::open_with(&disk, options).unwrap();
    while node.store.archive().unwrap() {}
    node.run(Lane::Background, Vec::new()).unwrap();
    folder.evicted.lock().unwrap().clear();
    assert!(node.is_readable && node.gap.is_none());
    (disk, folder, node)
}

/// Has a member leave at the end of the chain, and gives the node some time. Says whether it would then vouch for the history.
pub fn would_vouch(node: &mut Node) -> bool {
    let end = CHAIN.ledger_head(BLOCKS).position;
    let mut reports = node.run(Lane::Background, vec![Task::Reread(end)]).unwrap();
    for _ in 0..20 {
        if is_through(&reports, end) {
            return node.is_readable && node.gap.is_none();
        }
        node.store.reread().unwrap();
        reports = node.run(Lane::Background, Vec::new()).unwrap();
    }
    false
}

#[test]
fn a_pass_finds_rot_in_any_object_of_a_pruned_segment_even_beneath_the_page_cache() {
    let (_, folder, mut node) = archiving(Some(1));
    assert!(would_vouch(&mut node));
    let objects = folder.on_disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-")).count();
    // The last segment and its index are on the disk too.
    for nth in 0..objects - 2 {
        let (_, folder, mut node) = archiving(Some(1));
        let (name, size) =
            folder.objects().unwrap().into_iter().filter(|it| it.0.starts_with("log-")).nth(nth).unwrap();
        assert!(folder.on_disk.corrupt(&name, size - 1));
        lose_parity(&folder.on_disk);
        assert!(!would_vouch(&mut node) && node.gap.is_some(), "{name}");
    }
}

#[test]
fn the_scrub_finds_rot_beneath_the_cached_pages_of_an_archive() {
    let (_, folder, mut node) = archiving(Some(1));
    assert!(folder.on_disk.corrupt(&segments(&folder.on_disk)[1], 100));
    lose_parity(&folder.on_disk);
    (0..300).for_each(|_| node.store.scrub().unwrap());
    node.run(Lane::Background, Vec::new()).unwrap();
    assert!(node.gap.is_some());
}

#[test]
fn no_segment_is_pruned_on_the_strength_of_cached_pages() {
    let (disk, folder, _) = archiving(None);
    assert!(folder.on_disk.corrupt(&segments(&folder.on_disk)[1], 100));
    let node = Node::open_with(&disk, Options { archive: Some(folder.clone()), ..pruning(&folder.on_disk) });
    while node.as_ref().unwrap().store.archive().unwrap() {}
    assert!(Node::open_with(&disk, pruning(&folder.on_disk)).unwrap().serves_all(BLOCKS));
}

#[test]
fn a_pass_finds_a_segment_that_has_rotted_both_on_the_disk_and_in_the_archive() {
    let (disk, folder, mut node) = archiving(None);
    for copy in [&disk, &folder.on_disk] {
        (0..8000).step_by(1000).for_each(|offset| _ = copy.corrupt(&segments(copy)[1], offset));
    }
    assert!(!would_vouch(&mut node) && node.gap.is_some());
}

#[test]
fn a_pass_waits_for_an_archive_that_fails_and_gives_nothing_up() {
    let (_, folder, mut node) = archiving(Some(1));
    folder.is_failing.store(true, Relaxed);
    assert!(!would_vouch(&mut node) && !node.store.reread().unwrap());
    // The archive's own rounds see nothing wrong.
    node.store.archive().unwrap();
    node.run(Lane::Background, Vec::new()).unwrap();
    assert!(!node.is_readable && node.gap.is_none());
    folder.is_failing.store(false, Relaxed);
    assert!(is_through(&finish_pass(&mut node, None).1, CHAIN.ledger_head(BLOCKS).position));
    assert!(node.is_readable && node.gap.is_none());
}

#[test]
fn no_lane_waits_for_a_pass_that_waits_for_the_archive() {
    let (_, folder, Node { store, .. }) = archiving(Some(1));
    let (end, (done, is_done)) = (CHAIN.ledger_head(BLOCKS).position, mpsc::channel());
    let run = |lane, task| store.run::<u64>(lane, vec![task], |_| ()).unwrap();
    run(Lane::Background, Task::Reread(Position(end.0 - 1)));
    std::thread::scope(|scope| {
        let (_closed, before) = (folder.gate.lock(), folder.reads.load(Relaxed));
        let pass = scope.spawn(|| store.reread().unwrap());
        while folder.reads.load(Relaxed) == before {
            assert!(!pass.is_finished(), "the pass does not read the archive");
            std::thread::yield_now();
        }
        scope.spawn(|| {
            run(Lane::Background, Task::Reread(end));
            run(Lane::Log, Task::Sync);
            run(
                Lane::Read,
                Task::ReadEntries { requester: 0, from: end, under: end, limit: 1, max_bytes: 0 },
            );
            done.send(()).unwrap();
        });
        is_done.recv_timeout(Duration::from_secs(120)).expect("no lane waits");
    });
    let mut reports = Vec::new();
    store.reread().unwrap();
    store.run(Lane::Background, Vec::new(), |report| reports.push(report)).unwrap();
    assert!(is_through(&reports, end), "the second departure was forgotten");
}

/// Starts a store and asks it for a pass, which takes one step. Gives the store, and the end of a pass if it reported one.
fn start_and_step(disk: &FaultyDisk, departure: Position) -> Result<(Store, Option<Position>), StoreError> {
    let options = Options { segment_bytes: 2 << 20, ..options() };
    let (store, _) = Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), options)?;
    let mut reported = None;
    store.run::<u64>(Lane::Background, vec![Task::Reread(departure)], |report| {
        if let TaskResult::Reread(through) = report {
            reported = Some(through);
        }
    })?;
    Ok((store, reported))
}

#[test]
fn restarts_do_not_keep_a_pass_from_ending_nor_make_it_cover_a_later_departure() {
    let (disk, _, end) = long_log();
    let first = Position(end.0 - 1);
    assert_eq!(start_and_step(&disk, first).unwrap().1, None);
    // The first segment has been read, and will be read again only for the second departure.
    assert!(disk.corrupt(&segments(&disk)[0], 1_500_000));
    lose_parity(&disk);
    for (through, gaps) in [(first, 0), (end, 1)] {
        let mut lives = (0..10).map(|_| start_and_step(&disk, end).unwrap());
        let ended = lives.find_map(|(store, reported)| Some((reported?, store.gaps().len())));
        assert_eq!(ended, Some((through, gaps)));
    }
    assert!(disk.open("reread").unwrap().is_none());
}

#[test]
fn a_kill_at_any_write_makes_no_pass_forget_the_damage_that_it_met() {
    let (rotten, _, end) = long_log();
    assert!(rotten.corrupt(&segments(&rotten)[0], 1_500_000));
    let open = |disk: &FaultyDisk| {
        let options = Options { segment_bytes: 2 << 20, ..options() };
        Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), options).unwrap().0
    };
    drop(open(&rotten));
    for writes in 0.. {
        let disk = rotten.copy(writes);
        let store = open(&disk);
        disk.fail_after(writes);
        let is_finished = store.run::<u64>(Lane::Background, vec![Task::Reread(end)], |_| ()).is_ok();
        disk.lose_power();
        let mut lives = (0..10).map(|_| start_and_step(&disk, end).unwrap());
        let (store, _) = lives.find(|(_, reported)| reported.is_some()).unwrap();
        assert_eq!(store.gaps().len(), 1, "write {writes}");
        if is_finished {
            break;
        }
    }
}

#[test]
fn a_pass_is_not_taken_up_for_an_earlier_departure_nor_from_a_backup() {
    let (disk, _, end) = long_log();
    assert_eq!(start_and_step(&disk, end).unwrap().1, None);
    let backup = FaultyDisk::new(0);
    epochal_storage::copy_data(&disk, Arc::new(backup.clone()), |_| ()).unwrap();
    assert!(disk.open("reread").unwrap().is_some() && backup.open("reread").unwrap().is_none());
    assert!(disk.corrupt(&segments(&disk)[0], 1_500_000));
    lose_parity(&disk);
    assert_eq!(start_and_step(&disk, Position(end.0 - 1)).unwrap().0.gaps().len(), 1);
}

/// An archive in a named place, which has no page cache.
#[derive(Debug)]
struct Placed(&'static str, FaultyDisk);

impl Archive for Placed {
    fn put(&self, name: &str, file: &dyn DiskFile) -> io::Result<()> {
        self.1.put(name, file)
    }
    fn get(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        self.1.get(name, bytes)
    }
    fn size_of(&self, name: &str) -> io::Result<Option<u64>> {
        self.1.size_of(name)
    }
    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        self.1.objects()
    }
    fn location(&self) -> &str {
        self.0
    }
}

#[test]
fn a_pass_is_taken_up_only_in_the_archive_that_it_read() {
    let ((disk, node, end), archive) = (long_log(), FaultyDisk::new(0));
    drop(node);
    let start = |disk: &FaultyDisk, archive| {
        let options = Options { archive: Some(Arc::new(archive)), ..pruning(&FaultyDisk::new(0)) };
        let options = Options { segment_bytes: 2 << 20, ..options };
        let (store, _) = Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), options).unwrap();
        while store.archive().unwrap() {}
        store.run::<u64>(Lane::Background, vec![Task::Reread(end)], |_| ()).unwrap();
        store
    };
    let store = start(&disk, Placed("first", archive.clone()));
    assert!(store.reread().unwrap());
    store.run::<u64>(Lane::Background, Vec::new(), |_| ()).unwrap();
    drop(store);

    assert!(archive.corrupt(&segments(&archive)[0], 1_500_000));
    lose_parity(&archive);
    for (place, gaps) in [("first", 0), ("second", 1)] {
        let store = start(&disk.copy(0), Placed(place, archive.copy(0)));
        while store.reread().unwrap() {}
        store.run::<u64>(Lane::Background, Vec::new(), |_| ()).unwrap();
        assert_eq!(store.gaps().len(), gaps, "{place}");
    }
}

/// The pass comes to such a segment at a leaf that is not its first.
#[test]
fn a_pass_finds_rot_beneath_the_page_cache_in_a_segment_that_overlaps_the_one_before() {
    let (sound, filled) = (finished(), finished());
    drop([&sound, &filled].map(|disk| Node::open(disk).unwrap()));
    segments(&filled)[..5].iter().for_each(|name| filled.remove(name).unwrap());
    let mut node = Node::open_with(&filled, Options { segment_bytes: 15_000, ..options() }).unwrap();
    while node.backfill().unwrap() {}
    drop(node);

    let first_leaf = |index: &String| index.split('.').nth(1).unwrap().split('-').next().unwrap().to_owned();
    let index = indexes(&filled).into_iter().filter(|name| name.starts_with("fill-")).nth(1).unwrap();
    assert!(indexes(&sound).iter().all(|other| first_leaf(other) != first_leaf(&index)));
    let name = index.split('.').next().unwrap();
    for name in [name, &index] {
        sound.put(name, &*filled.open(name).unwrap().unwrap()).unwrap();
    }

    let disk = sound.copy(0);
    let file = |disk: &FaultyDisk| disk.open(name).unwrap().unwrap();
    let cached = CachedFile { on_disk: file(&disk), in_memory: file(&sound), is_cached: true.into() };
    let cached = Arc::new(Cached(disk.clone(), name.into(), Arc::new(cached)));
    let mut node = Node::open_on(cached.clone(), options()).unwrap();
    node.run(Lane::Background, Vec::new()).unwrap();
    cached.2.is_cached.store(true, Relaxed);
    let size = file(&disk).size().unwrap();
    (1..20).for_each(|part| assert!(disk.corrupt(name, size * part / 20)));
    assert!(node.gap.is_none());
    assert!(!would_vouch(&mut node) && node.gap.is_some());
}
