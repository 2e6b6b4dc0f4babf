//! Reading the history again for a leaver, when that takes many steps.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use epochal_protocol::*;
use epochal_storage::{Advice, Committed, Disk, DiskFile, FaultyDisk, Lane, Options, Task, TaskResult};

use crate::chain::{CHAIN, key};
use crate::node::{Node, finished, founded, options};

const CHECKPOINTS: u64 = 200;

/// A node with some 14 MB of log in six segments, and where that ends.
fn long_log() -> (FaultyDisk, Node, Position) {
    let disk = founded(0);
    let mut node = Node::open_with(&disk, Options { segment_bytes: 2 << 20, ..options() }).unwrap();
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
