//! A sector that cannot be read for a while loses nothing: not the end of the log, and no copy in an archive.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use epochal_protocol::Position;
use epochal_storage::{Advice, Committed, Disk, DiskFile, FaultyDisk, Lane, Options, Task};

use crate::archive::{archived, pruning};
use crate::chain::BLOCKS;
use crate::node::{Node, finished, founded, options};
use crate::public::{checked_through, with_public};

const SECTOR: u64 = 4096;

/// Whether a read of these bytes of this file fails with `EIO`.
type Fails = Arc<dyn Fn(&str, Range<u64>) -> bool + Send + Sync>;

struct Failing(FaultyDisk, Fails);
struct File(Arc<dyn DiskFile>, String, Fails);

fn failing(
    disk: &FaultyDisk,
    fails: impl Fn(&str, Range<u64>) -> bool + Send + Sync + 'static,
) -> Arc<dyn Disk> {
    Arc::new(Failing(disk.clone(), Arc::new(fails)))
}

impl Disk for Failing {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(File(self.0.create(name)?, name.into(), self.1.clone())))
    }
    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        Ok(self.0.open(name)?.map(|file| Arc::new(File(file, name.into(), self.1.clone())) as _))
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

impl DiskFile for File {
    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        if (self.2)(&self.1, offset..offset + into.len() as u64) {
            return Err(io::Error::from_raw_os_error(5));
        }
        self.0.read_at(offset, into)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }
    fn set_size(&self, size: u64) -> io::Result<()> {
        self.0.set_size(size)
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

fn contents(disk: &FaultyDisk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap().unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

/// The file of the next segment is made ahead of time, so the log does not end in the one with the highest number.
#[test]
fn an_unreadable_end_of_the_log_is_not_taken_for_a_torn_tail() {
    let (disk, options) = (founded(0), Options { segment_bytes: 1 << 20, ..options() });
    Node::open_with(&disk, options.clone()).unwrap().run_to(BLOCKS).unwrap();
    let logs = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
    let (size, log) = logs.map(|name| (contents(&disk, &name).len() as u64, name)).max().unwrap();
    let end = (size / SECTOR - 1) * SECTOR;

    let bad = failing(&disk, move |name, bytes| name == log && bytes.end > end);
    let started = Node::open_on(bad, options.clone()).map(|node| node.committed);
    assert!(started.is_err(), "it started at block {started:?} of {BLOCKS}");
    let mut node = Node::open_with(&disk, options).unwrap();
    assert!(node.committed == BLOCKS && node.serves_all(BLOCKS));
}

#[test]
fn a_sector_that_fails_after_its_segment_was_checked_is_not_archived() {
    let (disk, archive) = (finished(), FaultyDisk::new(0));
    let [is_archiving, is_checked] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    let bad = failing(&disk, {
        let is_archiving = is_archiving.clone();
        move |name, bytes| {
            // The index is checked after its segment.
            if name.ends_with(".index") {
                is_checked.store(is_archiving.load(Relaxed), Relaxed);
                return false;
            }
            is_checked.load(Relaxed) && name.starts_with("log-") && bytes.end > SECTOR
        }
    });
    let node = Node::open_on(bad, Options { keep_segments: None, ..pruning(&archive) }).unwrap();
    is_archiving.store(true, Relaxed);
    _ = node.store.archive();
    drop(node);
    assert!(archived(&disk, pruning(&archive)).unwrap().serves_all(BLOCKS));
}

#[test]
fn an_unreadable_scratch_file_replaces_nothing_in_a_public_archive() {
    let (disk, archive) = (finished(), FaultyDisk::new(0));
    let publish = |scratch: &'static str| {
        let bad = failing(&disk, move |name, _| name.starts_with(scratch));
        let mut node =
            Node::open_on(bad, with_public(std::slice::from_ref(&archive), true, options())).unwrap();
        for _ in 0..3 {
            node.run(Lane::Background, vec![checked_through(Position(0))]).unwrap();
            (0..1000).find(|_| !matches!(node.store.tend_public_archive(0), Ok(true)));
        }
        Vec::from_iter(archive.list().unwrap().into_iter().map(|name| contents(&archive, &name)))
    };
    let published = publish("none");
    assert!(!published.is_empty());
    for scratch in ["volume-", "requests-"] {
        assert!(publish(scratch) == published, "{scratch}");
    }
}

#[test]
fn a_disk_that_can_read_nothing_for_a_while_loses_no_short_file() {
    let (disk, is_out) = (finished(), Arc::new(AtomicBool::new(false)));
    let bad = failing(&disk, {
        let is_out = is_out.clone();
        move |_, _| is_out.load(Relaxed)
    });
    let node = Node::open_on(bad, options()).unwrap();
    let files = disk.list().unwrap();
    is_out.store(true, Relaxed);
    assert!((0..100).any(|_| node.store.scrub().is_err()));
    assert_eq!(disk.list().unwrap(), files);
}

/// A disk in an outage, as the kernel shows it: an empty file is read without the disk, and so is a segment that is cached.
struct Cached(Arc<dyn Disk>, FaultyDisk);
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
        let is_cached = AtomicBool::new(name.starts_with("log-"));
        let both = self.0.open(name)?.zip(self.1.open(name)?);
        Ok(both.map(|(on_disk, in_memory)| Arc::new(CachedFile { on_disk, in_memory, is_cached }) as _))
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
        let needs_disk = !self.is_cached.load(Relaxed) && offset < self.size()?;
        if needs_disk { self.on_disk.read_at(offset, into) } else { self.in_memory.read_at(offset, into) }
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
fn neither_an_empty_file_nor_the_page_cache_shows_that_a_disk_works() {
    let (disk, is_out) = (finished(), Arc::new(AtomicBool::new(false)));
    let bad = failing(&disk, {
        let is_out = is_out.clone();
        move |_, _| is_out.load(Relaxed)
    });
    let node = Node::open_on(Arc::new(Cached(bad, disk.clone())), options()).unwrap();
    let files = disk.list().unwrap();
    is_out.store(true, Relaxed);
    let has_stopped = (0..100).any(|_| node.store.scrub().is_err());
    assert_eq!(disk.list().unwrap(), files);
    assert!(has_stopped);
}

/// The disk comes back between the last read that fails and the look at another file.
#[test]
fn an_outage_that_ends_as_it_is_looked_into_loses_no_checkpoint() {
    let (disk, is_out) = (finished(), Arc::new(AtomicBool::new(false)));
    let bad = failing(&disk, {
        let is_out = is_out.clone();
        move |name, _| {
            is_out.fetch_and(name.starts_with("checkpoint-"), Relaxed) && name.starts_with("checkpoint-")
        }
    });
    let node = Node::open_on(bad, options()).unwrap();
    let files = disk.list().unwrap();
    // It rests for 30 steps after a start, and then reads a checkpoint first.
    (0..30).for_each(|_| node.store.scrub().unwrap());
    is_out.store(true, Relaxed);
    node.store.scrub().unwrap();
    assert!(!is_out.load(Relaxed));
    assert_eq!(disk.list().unwrap(), files);
}

#[test]
fn a_sector_that_fails_while_the_open_segments_parity_is_made_is_never_mended_into_wrong_bytes() {
    let (disk, options) = (founded(0), Options { segment_bytes: 1 << 20, ..options() });
    let is_failing = Arc::new(AtomicBool::new(false));
    let bad = failing(&disk, {
        let is_failing = is_failing.clone();
        move |name, bytes| {
            // Its frames are checked one by one, and then the stripe is read whole.
            is_failing.fetch_or(
                name.starts_with("log-") && bytes.start == 0 && bytes.end > 16 * SECTOR + 8,
                Relaxed,
            );
            is_failing.load(Relaxed)
                && name.starts_with("log-")
                && bytes.start < 2 * SECTOR
                && bytes.end > SECTOR
        }
    });
    let mut node = Node::open_on(bad, options.clone()).unwrap();
    node.run_to(BLOCKS - 2).unwrap();
    let empty = |_| Task::Commit(Committed { executions: Vec::new(), commit_proof: None });
    node.run(Lane::Log, (0..300).map(empty).collect()).unwrap();
    for height in [BLOCKS - 1, BLOCKS] {
        node.run_to(height).unwrap();
        while node.store.protect().unwrap() {}
        assert!(is_failing.swap(false, Relaxed));
    }
    drop(node);
    let logs = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
    let (size, log) = logs.map(|name| (contents(&disk, &name).len() as u64, name)).max().unwrap();
    disk.open(&log).unwrap().unwrap().write_at(size, &[0; 100]).unwrap();
    assert!(Node::open_with(&disk, options).unwrap().serves_all(BLOCKS));
}
