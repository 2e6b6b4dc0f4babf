//! The data folder, as all the lanes share it.
//!
//! [`DataDir`] owns the catalog of segments, the checkpoints and the numbering of new segments. No number is given
//! twice while a file bears it, and a segment's name is synced before anything is written to it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::archive::cache::ArchiveCache;
use crate::checkpoints::Checkpoints;
use crate::error::Result;
use crate::file_names::{Kind, REMAINS, SegmentName};
use crate::log::bridge_file::BridgeFile;
use crate::log::catalog::{Catalog, Segment};
use crate::log::index::Index;
use crate::public::ArchiveOrder;
use crate::{Advice, Archive, Disk, DiskFile, Origin, disk};

/// The settings of a store.
#[derive(Clone, Debug)]
pub struct Options {
    /// The memory for the ledger's page cache.
    pub cache_bytes: usize,
    /// If recovery redoes no more than this many pages, it writes them at once, so that the next start has nothing
    /// to redo. If it redoes more, it leaves their changed words in memory, so that the start is quick.
    pub rewritten_pages: usize,
    /// How many hashes of changed pages may wait before they are journaled. A start reads about so many pages.
    pub unjournaled_hashes: usize,
    /// Where writes are deferred, how many changed words a page gathers on average before it is rewritten. More take
    /// more memory and leave a start more of the log to read, but cost the disk less in proportion.
    pub words_per_page: u32,
    /// How many threads share the work of recovery.
    pub redo_threads: usize,
    /// With two, the log and the signing record are synced side by side, so a vote waits for one sync.
    pub sync_threads: usize,
    /// A segment ends at the first sync after it reaches this size. Start-up reads about one, and
    /// its index is in memory until then.
    pub segment_bytes: u64,
    /// The first segment after a start, or after the close of an epoch, is shorter by this many bytes. Validators that each
    /// draw their own then end their segments at different moments, so no quorum waits for the work that this brings.
    pub stagger_bytes: u64,
    /// Should be random and secret, so that no client can make a request look like a record of the log.
    pub salt: u64,
    /// Where [`Store::archive`](crate::Store::archive) sends sealed segments.
    pub archive: Option<Arc<dyn Archive>>,
    /// Prunes archived segments beyond this many. Nothing is pruned unless it is set.
    pub keep_segments: Option<usize>,
    /// The archives that hold the whole log for the network. With two or more, old history need not be held here.
    pub public_archives: Vec<PublicArchive>,
    /// Forgets pruned segments that sound public archives cover, which bounds the catalog and the manifests.
    pub forget_pruned: bool,
    /// Whether [`Store::protect`](crate::Store::protect) reads every closed segment on the disk once after the start.
    pub reads_back: bool,
    /// A volume of a public archive has two to the power of this many entries. The whole network must agree on it.
    pub volume_level: u32,
    /// The network's genesis, from which the log is replayed if some entries are left only as blocks.
    pub origin: Option<Arc<dyn Origin>>,
}

/// One of the network's public archives.
#[derive(Clone, Debug)]
pub struct PublicArchive {
    /// Where it is. It must stay the same across restarts, since losses are recorded under it.
    pub name: String,
    /// The object store.
    pub archive: Arc<dyn Archive>,
    /// Whether this node uploads the volumes that it lacks.
    pub is_published_to: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            cache_bytes: 64 << 20,
            rewritten_pages: 2048,
            unjournaled_hashes: 8192,
            words_per_page: 12,
            redo_threads: 1,
            sync_threads: 1,
            segment_bytes: 64 << 20,
            stagger_bytes: 0,
            salt: 0,
            archive: None,
            keep_segments: None,
            public_archives: Vec::new(),
            forget_pruned: false,
            reads_back: false,
            volume_level: 16,
            origin: None,
        }
    }
}

/// The data folder, and the state in memory that describes it.
pub struct DataDir {
    disk: Arc<dyn Disk>,
    /// The same folder, where a sector that cannot be read is an error and never damage.
    strict: Arc<dyn Disk>,
    options: Options,
    catalog: Mutex<Catalog>,
    checkpoints: Checkpoints,
    bridge_file: BridgeFile,
    remains: Mutex<BTreeMap<String, Range<u64>>>,
    /// The next log segment, made ahead of time so that no vote waits for the folder to be synced.
    spare: Mutex<Option<SegmentFile>>,
    /// The segment sealed last, which is left in the page cache for peers that are a little behind.
    last_sealed: Mutex<Option<Arc<dyn DiskFile>>>,
    archive_cache: Arc<ArchiveCache>,
    archive_order: ArchiveOrder,
    next_number: AtomicU64,
}

/// An open segment.
pub struct SegmentFile {
    /// Its name, which includes the marker of its frames.
    pub name: SegmentName,
    /// Its contents.
    pub file: Arc<dyn DiskFile>,
}

impl DataDir {
    /// Starts with an empty catalog, which recovery fills. `names` lists the files on the disk.
    pub fn new(disk: Arc<dyn Disk>, options: Options, names: &[String]) -> Self {
        let remains = |name: &String| Some((name.clone(), SegmentName::parse_beside(name, REMAINS)?.1));
        let segments = names.iter().filter_map(|name| SegmentName::parse(name.split('.').next()?));
        Self {
            checkpoints: Checkpoints::new(disk.clone(), names),
            strict: disk.clone(),
            disk,
            options,
            catalog: Mutex::default(),
            bridge_file: BridgeFile::default(),
            remains: Mutex::new(names.iter().filter_map(remains).collect()),
            spare: Mutex::default(),
            last_sealed: Mutex::default(),
            archive_cache: Arc::default(),
            archive_order: ArchiveOrder::default(),
            next_number: segments.map(|name| name.number + 1).max().unwrap_or(0).into(),
        }
    }

    /// Says which folder the one that it was given wraps, if that one takes bad sectors for damage.
    pub fn over(self, strict: Arc<dyn Disk>) -> Self {
        Self { strict, ..self }
    }

    /// Opens a file that ought to exist, for a use in which no checksum would catch the wrong bytes of a bad sector.
    pub fn open_strictly(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        disk::existing(&*self.strict, name)
    }

    /// The folder's files.
    pub fn disk(&self) -> &dyn Disk {
        &*self.disk
    }

    /// The settings with which the store was opened.
    pub fn options(&self) -> &Options {
        &self.options
    }

    /// Locks the catalog. The log lane takes this lock before every vote, so never hold it during I/O.
    pub fn catalog(&self) -> MutexGuard<'_, Catalog> {
        self.catalog.lock()
    }

    /// The chain of checkpoints.
    pub fn checkpoints(&self) -> &Checkpoints {
        &self.checkpoints
    }

    /// The nodes by which proofs cross gaps.
    pub fn bridge_file(&self) -> &BridgeFile {
        &self.bridge_file
    }

    /// Locks the list of the files of remains, each with the leaves among which its segment has lost some.
    pub fn remains(&self) -> MutexGuard<'_, BTreeMap<String, Range<u64>>> {
        self.remains.lock()
    }

    /// The order in which to try the public archives.
    pub fn archive_order(&self) -> &ArchiveOrder {
        &self.archive_order
    }

    /// What was recently read from the archive.
    pub fn archive_cache(&self) -> &Arc<ArchiveCache> {
        &self.archive_cache
    }

    /// Makes the file for the next log segment, unless one is ready.
    pub fn prepare_spare(&self) -> Result<()> {
        if self.spare.lock().is_none() {
            let spare = self.create_segment(Kind::Log)?;
            *self.spare.lock() = Some(spare);
        }
        Ok(())
    }

    /// Whether the file for the next log segment is ready.
    pub fn has_spare(&self) -> bool {
        self.spare.lock().is_some()
    }

    /// An empty log segment that sorts after `current`. It is the spare, if that will do.
    pub fn next_log_segment(&self, current: SegmentName) -> Result<SegmentFile> {
        let spare = self.spare.lock().take();
        match spare {
            Some(spare) if spare.name > current => Ok(spare),
            // An overtaken spare is empty, and the next start removes it.
            _ => self.create_segment(Kind::Log),
        }
    }

    /// Leaves a newly sealed segment in the page cache, and evicts the one that was sealed before it.
    pub fn keep_cached(&self, sealed: Arc<dyn DiskFile>) {
        if let Some(older) = self.last_sealed.lock().replace(sealed) {
            older.advise(Advice::Done);
        }
    }

    /// Creates an empty segment, and syncs its name.
    pub fn create_segment(&self, kind: Kind) -> Result<SegmentFile> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let name = SegmentName {
            number,
            kind,
            marker: xxh3_64_with_seed(&number.to_le_bytes(), self.options.salt),
            digest: None,
        };
        let file = self.disk.create(&name.to_string())?;
        self.disk.sync_dir()?;
        Ok(SegmentFile { name, file })
    }

    /// Opens a file that ought to exist. A missing one is reported as damage.
    pub fn open(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        disk::existing(&*self.disk, name)
    }

    /// The index of a segment that ought to be on the local disk.
    pub fn index_of(&self, segment: &Segment) -> Result<Index> {
        match segment.open_index() {
            Some(index) => Ok(Index::Open(index.clone())),
            None => Index::sealed(self.open(&segment.index_name())?),
        }
    }

    /// Opens a segment that ought to be on the local disk.
    pub fn open_segment(&self, name: SegmentName) -> Result<SegmentFile> {
        Ok(SegmentFile { name, file: self.open(&name.to_string())? })
    }
}
