//! What an operator does with a home's data: archive, verify, back up and restore.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use epochal_archive::{Bucket, MARKER, Purpose};
use epochal_protocol::LedgerHead;
use epochal_replica::Trust;
use epochal_storage::{
    Archive, DiskFile, FsDisk, Options, PublicArchive, Recovered, Store, StoreError, Trusted, TrustedHome,
    Verdict, copy_data, copy_whole_data, missing_history, restore_data, verify_archive_of, verify_backup,
    verify_data,
};
use rand::{Rng, RngExt};

use crate::home::origin::FoundingFiles;
use crate::home::{HomeLock, chain};
use crate::runtime::clock::Clock;
use crate::{Config, Error, History, Home, Result, Statements};

/// In a home: the folders of public archives that it has published to, one on each line.
const PUBLISHED: &str = "published-to";

/// An archive that could not be opened. Every call fails with the reason.
#[derive(Debug)]
struct Unopened(String);

impl Unopened {
    fn fail<T>(&self) -> io::Result<T> {
        Err(io::Error::other(self.0.clone()))
    }
}

impl Archive for Unopened {
    fn put(&self, _: &str, _: &dyn DiskFile) -> io::Result<()> {
        self.fail()
    }

    fn get(&self, _: &str, _: Range<u64>) -> io::Result<Vec<u8>> {
        self.fail()
    }

    fn size_of(&self, _: &str) -> io::Result<Option<u64>> {
        self.fail()
    }

    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        self.fail()
    }
}

/// The store of a node that is not running. No node can start in its home until this is dropped.
pub struct StoppedNode {
    /// The store.
    pub store: Store,
    /// What it holds.
    pub recovered: Recovered,
    /// Its trust, which has been held against that.
    pub trust: Trust,
    /// The lock on the home.
    pub lock: HomeLock,
}

impl Home {
    /// The store's settings, with the archives that the config names.
    pub(crate) fn store_options(&self, config: &Config) -> Result<Options> {
        let segment_bytes = config.history.segment_kib as u64 * 1024;
        Ok(Options {
            cache_bytes: config.cache_mib << 20,
            redo_threads: config.cores(),
            sync_threads: 2,
            segment_bytes,
            stagger_bytes: crate::rng().random_range(0..=segment_bytes / 16 * 15),
            salt: crate::rng().next_u64(),
            archive: self.archive(&config.history)?,
            keep_segments: config.history.keep_segments,
            public_archives: self.public_archives(&config.history),
            reads_back: true,
            forget_pruned: config.history.forget_pruned,
            volume_level: config.history.volume_level,
            origin: Statements::of(self, config).map(|files| Arc::new(FoundingFiles::new(self, files)) as _),
            ..Options::default()
        })
    }

    /// Opens the store for an offline tool. The node must be stopped.
    pub fn open_stopped(&self) -> Result<StoppedNode> {
        let config = self.config()?;
        let lock = self.lock()?;
        let trust = self.saved_trust()?;
        self.check_for_conflict(&trust)?;
        let (data, keys) = self.disks()?;
        let (store, recovered) = Store::open(data, keys, self.store_options(&config)?)?;
        let trust = chain::verify(&store, &recovered, trust, Clock::start().now())?;
        Ok(StoppedNode { store, recovered, trust, lock })
    }

    /// Opens the archive that the settings name, if any.
    ///
    /// A folder is begun only while `data/` records no upload.
    pub fn archive(&self, history: &History) -> Result<Option<Arc<dyn Archive>>> {
        let Some(location) = &history.archive else { return Ok(None) };
        let archive = self.open_bucket(location, &history.s3, Purpose::Own)?;
        if !self.data().is_dir() || !epochal_storage::has_archived(&existing(&self.data())?)? {
            self.begin_folder(location).map_err(StoreError::Archive)?;
        }
        Ok(Some(archive))
    }

    /// Opens an archive, or a copy of one, that is only to be read.
    pub fn archive_at(location: &str) -> Result<Arc<dyn Archive>> {
        Ok(Arc::new(Bucket::open_copy(location).map_err(StoreError::Archive)?))
    }

    /// Whether this location names one bucket by the home's settings, and another by the environment.
    pub fn is_ambiguous(&self, location: &str) -> Result<bool> {
        let History { archive, s3, .. } = self.config()?.history;
        let is_own = archive.is_some_and(|own| own.trim_end_matches('/') == location.trim_end_matches('/'));
        Ok(is_own && location.contains("://") && Bucket::is_elsewhere(&s3).map_err(StoreError::Archive)?)
    }

    /// Opens the public archives that the settings name. One that cannot be opened counts as unreachable, since the
    /// loss of any one archive must not keep a node from starting.
    pub fn public_archives(&self, history: &History) -> Vec<PublicArchive> {
        let open = |location: &String| {
            let is_published_to = history.publish_to.contains(location);
            let s3 = history.public_s3.get(location).cloned().unwrap_or_default();
            let purpose = if is_published_to { Purpose::Publish } else { Purpose::Read };
            let opened = self.open_bucket(location, &s3, purpose);
            if is_published_to
                && opened.is_ok()
                && !location.contains("://")
                && let Err(error) = self.begin_public_folder(location)
            {
                tracing::warn!(%error, "cannot begin the public archive {location}");
            }
            let archive = opened.unwrap_or_else(|error| Arc::new(Unopened(format!("{location}: {error}"))));
            PublicArchive { name: location.clone(), archive, is_published_to }
        };
        history.public_archives.iter().map(open).collect()
    }

    /// Makes an archive's folder if it is missing, and would lie in the home or beside it. Any other may belong on a disk
    /// that is not mounted, so only an operator can mark it as an archive.
    fn begin_folder(&self, location: &str) -> io::Result<()> {
        let (folder, home) = (self.path().join(location), self.path().canonicalize()?);
        let parent = folder.parent().and_then(|parent| parent.canonicalize().ok());
        let parent = parent.filter(|parent| home.ancestors().take(2).any(|near| near == parent));
        let is_missing = !location.contains("://") && folder.symlink_metadata().is_err();
        let Some(parent) = parent.filter(|_| is_missing) else { return Ok(()) };
        // It gets its name only with its marker, since no later start would add that.
        let mut unfinished = parent.join(folder.file_name().unwrap_or_default()).into_os_string();
        unfinished.push(".unfinished");
        std::fs::create_dir_all(&unfinished)?;
        File::create(Path::new(&unfinished).join(MARKER))?;
        File::open(&unfinished)?.sync_all()?;
        std::fs::rename(&unfinished, &folder)?;
        File::open(parent)?.sync_all()
    }

    /// Begins a public archive's folder, unless this home has been its publisher before.
    fn begin_public_folder(&self, location: &str) -> io::Result<()> {
        let record = self.path().join(PUBLISHED);
        let mut record = File::options().read(true).append(true).create(true).open(record)?;
        if io::read_to_string(&record)?.lines().any(|line| line == location) {
            return Ok(());
        }
        self.begin_folder(location)?;
        // The first line break ends a line that was cut short.
        record.write_all(format!("\n{location}\n").as_bytes())?;
        record.sync_all()?;
        File::open(self.path())?.sync_all()
    }

    fn open_bucket(
        &self,
        location: &str,
        s3: &BTreeMap<String, String>,
        purpose: Purpose,
    ) -> Result<Arc<dyn Archive>> {
        let folder = self.path().join(location);
        if !location.contains("://") && is_within(&folder, &self.data()) {
            return Err(Error::bad_file(
                &folder,
                "an archive cannot be `data/` or lie within it; choose another disk",
            ));
        }
        let location = if location.contains("://") { location.into() } else { folder.to_string_lossy() };
        Ok(Arc::new(Bucket::open(&location, s3, purpose).map_err(StoreError::Archive)?))
    }

    /// The archives that the config names, opened without beginning any.
    pub fn archives_to_read(&self) -> Result<Options> {
        let history = History { publish_to: Vec::new(), ..self.config()?.history };
        let own =
            history.archive.as_ref().map(|location| self.open_bucket(location, &history.s3, Purpose::Own));
        Ok(Options {
            archive: own.map(|own| own.unwrap_or_else(|error| Arc::new(Unopened(error.to_string())))),
            public_archives: self.public_archives(&history),
            volume_level: history.volume_level,
            ..Options::default()
        })
    }

    /// The latest checkpoint that the node has pinned, with those that it has followed since, and with its data if it still has that.
    /// The keys of earlier committees have retired, so their signatures prove nothing.
    pub fn trusted_for_verifying(&self) -> Result<Trusted> {
        let trust = self.saved_trust()?;
        let followed = trust.light_client().heard().iter().filter(|_| trust.conflict().is_none());
        let heard = followed.map(|certified| certified.checkpoint.clone()).collect();
        let data = self.data().is_dir().then(|| existing(&self.data())).transpose()?;
        let home = TrustedHome { heard, data: data.map(|data| Arc::new(data) as _) };
        Ok(Trusted::Node(Box::new(trust.light_client().pinned().clone()), home))
    }

    /// Checks the stored log and state against what is trusted, and that no history is missing. The node must be stopped.
    pub fn verify(&self, trusted: Trusted) -> Result<Verdict> {
        let (archives, _lock) = (self.archives_to_read()?, self.lock_to_read()?);
        let data = existing(&self.data())?;
        with_missing_history(verify_data(&data, trusted)?, data, archives)
    }

    /// Checks that a backup can be restored, and that it and these archives together hold the whole history.
    pub fn verify_backup(backup: &Path, archives: Options, trusted: Trusted) -> Result<Verdict> {
        let backup = existing(backup)?;
        with_missing_history(verify_backup(&backup, trusted)?, backup, archives)
    }

    /// Checks an archive, and that it has all that a node's `data/` or a backup has sent there, but for what is waived. The node may
    /// be running.
    pub fn verify_archive(data: &Path, archive: Arc<dyn Archive>, trusted: Trusted) -> Result<Verdict> {
        Ok(verify_archive_of(Arc::new(existing(data)?), archive, trusted)?)
    }

    /// Copies `data/` to an empty directory, and returns the ledger head that the copy holds. The node may be
    /// running. No key is copied. It fails if the history has gaps, unless they are allowed.
    pub fn backup(&self, to: &Path, allows_gaps: bool, progress: impl FnMut(u64)) -> Result<LedgerHead> {
        let (archives, from) = (self.archives_to_read()?, existing(&self.data())?);
        let copy = Arc::new(FsDisk::open(to).map_err(Error::file("create", to))?);
        // Two backups that both found the folder empty would overwrite each other's files.
        let lock = HomeLock(File::open(to).map_err(Error::file("open", to))?);
        lock.0.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::NotEmpty.into(),
            TryLockError::Error(error) => Error::file("lock", to)(error),
        })?;
        if allows_gaps {
            return Ok(copy_data(&from, copy, progress)?);
        }
        Ok(copy_whole_data(&from, copy, archives, progress)?)
    }

    /// Fills an empty `data/` from a backup. The signing record in `keys/` is untouched, so old data cannot make a
    /// validator equivocate.
    pub fn restore(&self, from: &Path, progress: impl FnMut(u64)) -> Result<LedgerHead> {
        self.config()?;
        let _lock = self.lock()?;
        let from = existing(from)?;
        if epochal_storage::network_of(&from)?
            .is_some_and(|theirs| self.trusted().is_ok_and(|ours| ours.checkpoint.network != theirs))
        {
            return Err(Error::OtherNetwork);
        }
        match restore_data(&from, self.disks()?.0, progress) {
            Err(StoreError::NotEmpty) => {
                Err(Error::bad_file(&self.data(), "it is not empty; move it aside first"))
            }
            copied => Ok(copied?),
        }
    }
}

/// Adds what a folder lacks to its verdict. Only a sound folder can tell, since its state says what is waived.
fn with_missing_history(mut verdict: Verdict, data: FsDisk, archives: Options) -> Result<Verdict> {
    if verdict.problems.is_empty() {
        let missing = missing_history(Arc::new(data), archives)?;
        verdict.problems.extend(missing.iter().map(|part| format!("it lacks {part}")));
    }
    Ok(verdict)
}

/// Whether a path, which need not exist yet, leads into a folder by any name, link or mount.
fn is_within(path: &Path, folder: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let real = path.ancestors().find_map(|part| part.canonicalize().ok());
    let is_same = |part: &Path| identity(folder).is_some() && identity(part) == identity(folder);
    real.is_some_and(|real| real.ancestors().any(is_same))
}

/// A folder that is only to be read.
fn existing(path: &Path) -> Result<FsDisk> {
    path.read_dir().and_then(|_| FsDisk::open(path)).map(FsDisk::read_only).map_err(Error::file("read", path))
}
