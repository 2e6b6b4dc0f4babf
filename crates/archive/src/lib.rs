//! An [`Archive`] in a local folder or an S3 bucket. It is a crate of its own so that `storage`, which the
//! simulator runs, has no sockets or clocks.

#![warn(missing_docs)]

mod listing;
mod settings;
mod width;

use std::collections::BTreeMap;
use std::error::Error;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::{Duration, Instant};
use std::{fmt, io};

use epochal_storage::{Advice, Archive, Disk, DiskFile, FsDisk};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::task::spawn_blocking;

use crate::listing::PlainKeysConnector;
pub use crate::settings::Purpose;
use crate::settings::Settings;
use crate::width::{UploadLimit, Width};

/// The file that makes a folder an archive. A mount point lacks it while its disk is not mounted, whatever else it holds.
pub const MARKER: &str = "epochal-archive";

/// Parts are small to save memory, but S3 accepts none under 5 MiB.
const FOLDER_PART_BYTES: u64 = 1 << 20;
const S3_PART_BYTES: u64 = 5 << 20;
/// S3 accepts no object in more parts than this, so a large one has larger parts.
const MOST_PARTS: u64 = 10_000;
/// Reads of the archive share a lane with other reads, so each has a timeout. After one has timed out, a circuit
/// breaker fails the next ones at once for [`REST_AFTER_TIMEOUT`].
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const REST_AFTER_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest that a folder may take over one step of an upload or a listing. On a network file system that has gone,
/// a call never returns, and the node would go on vouching for the archive. The client for S3 has timeouts of its own.
const FOLDER_TIMEOUT: Duration = Duration::from_secs(30);
/// The entries of a folder that one step of a listing examines.
const ENTRIES_PER_STEP: usize = 1024;
/// The threads that carry the traffic of a node's own bucket.
const OWN_WORKERS: usize = 2;

/// An archive in an S3 bucket or in a local folder. Its calls block, on a runtime of its own.
pub struct Bucket {
    location: String,
    store: Box<dyn ObjectStore>,
    prefix: Path,
    /// Earlier releases percent-encoded a prefix in S3. If that makes another, an archive that they began stays there.
    encoded_prefix: Option<Path>,
    is_encoded: OnceLock<bool>,
    /// Unless this is S3, the path that must exist for the folder to be the archive.
    marker: Option<PathBuf>,
    part_bytes: u64,
    /// Whether its requests go to S3 with no credentials.
    is_anonymous: bool,
    runtime: Runtime,
    timed_out: Mutex<Option<Instant>>,
    width: Width,
    upload_limit: Mutex<UploadLimit>,
}

fn environment() -> Settings {
    let variables = std::env::vars_os();
    Settings::of_environment(
        variables.filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok())),
    )
}

impl Bucket {
    /// Whether these settings put a bucket at another provider than the environment alone would.
    pub fn is_elsewhere(settings: &BTreeMap<String, String>) -> io::Result<bool> {
        Ok(Settings::of_table(settings)?.is_elsewhere(&environment()))
    }

    /// Opens `s3://bucket/prefix` or a folder. S3 is configured from `settings`, such as `endpoint` or `region`, and from those
    /// `AWS_*` variables that belong with them. A folder is out of reach while it lacks the [`MARKER`].
    pub fn open(location: &str, settings: &BTreeMap<String, String>, purpose: Purpose) -> io::Result<Self> {
        let (mut is_anonymous, mut encoded_prefix) = (false, None);
        let (store, prefix, part_bytes): (Box<dyn ObjectStore>, _, _) = match location.split_once("://") {
            Some(("s3", rest)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let settings = Settings::of_table(settings)?.over(environment(), purpose)?;
                is_anonymous = settings.signs() == Some(false);
                let retry = RetryConfig { max_retries: 2, ..RetryConfig::default() };
                let builder =
                    settings.builder(bucket)?.with_retry(retry).with_http_connector(PlainKeysConnector);
                let (plain, encoded) = (Path::parse(prefix), Path::from(prefix));
                let prefix = plain.unwrap_or_else(|_| encoded.clone());
                encoded_prefix = (encoded != prefix).then_some(encoded);
                (Box::new(builder.build()?), prefix, S3_PART_BYTES)
            }
            Some(_) => return Err(io::Error::other(format!("{location} is neither s3://… nor a folder"))),
            None => {
                let prefix =
                    Path::from_absolute_path(resolve(location.as_ref())?).map_err(io::Error::other)?;
                (Box::new(LocalFileSystem::new().with_fsync(true)), prefix, FOLDER_PART_BYTES)
            }
        };
        let is_busy = matches!(purpose, Purpose::Own) && location.contains("://");
        let mut runtime = if is_busy { Builder::new_multi_thread() } else { Builder::new_current_thread() };
        // Without a limit the blocking pool grows, and each thread keeps some memory.
        runtime.worker_threads(OWN_WORKERS).max_blocking_threads(width::MOST).thread_name("archive-io");
        let runtime = runtime.enable_all().build()?;
        Ok(Self {
            location: location.to_owned(),
            store,
            prefix,
            encoded_prefix,
            is_encoded: OnceLock::new(),
            marker: (!location.contains("://")).then(|| PathBuf::from(location).join(MARKER)),
            part_bytes,
            is_anonymous,
            runtime,
            timed_out: Mutex::new(None),
            width: Width::default(),
            upload_limit: Mutex::default(),
        })
    }

    /// Like [`Self::open`], for a tool that only reads. A folder may be a copy of a bucket, and needs no marker.
    pub fn open_copy(location: &str) -> io::Result<Self> {
        let bucket = Self::open(location, &BTreeMap::new(), Purpose::Read)?;
        Ok(Self { marker: bucket.marker.as_ref().map(|_| location.into()), ..bucket })
    }

    /// Finds out, once, under which prefix the objects are.
    fn find_prefix(&self) -> io::Result<&Path> {
        let Some(encoded) = &self.encoded_prefix else { return Ok(&self.prefix) };
        if self.is_encoded.get().is_none() {
            let first = self.in_time(async {
                self.store.list(Some(encoded)).try_next().await.map_err(|error| self.explain(&error))
            })?;
            _ = self.is_encoded.set(first.is_some());
        }
        Ok(if self.is_encoded.get() == Some(&true) { encoded } else { &self.prefix })
    }

    fn path(&self, name: &str) -> io::Result<Path> {
        Ok(self.find_prefix()?.clone().join(name))
    }

    /// Runs a request about one object, within [`READ_TIMEOUT`]. Gives `None` if there is no such object.
    fn read<T>(
        &self,
        path: &Path,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> io::Result<Option<T>> {
        self.in_time(async {
            match request.await {
                Ok(answer) => Ok(Some(answer)),
                Err(object_store::Error::NotFound { .. }) => self.confirm_exists(path).await.map(|()| None),
                Err(error) => Err(self.explain(&error)),
            }
        })
    }

    fn in_time<T>(&self, read: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        if self.timed_out.lock().is_some_and(|at| at.elapsed() < REST_AFTER_TIMEOUT) {
            return Err(self.silence());
        }
        self.runtime.block_on(async { tokio::time::timeout(READ_TIMEOUT, read).await }).unwrap_or_else(|_| {
            *self.timed_out.lock() = Some(Instant::now());
            Err(self.silence())
        })
    }

    /// Fails if the archive itself is missing. A mistyped bucket or an unmounted disk also answers "not found" for
    /// every object, but has lost none of them.
    async fn confirm_exists(&self, path: &Path) -> io::Result<()> {
        match &self.marker {
            Some(_) => self.confirm_folder().await,
            // Nothing lies under an object's name, so this listing is empty and cheap.
            None => self
                .store
                .list_with_delimiter(Some(path))
                .await
                .map(drop)
                .map_err(|error| self.explain(&error)),
        }
    }

    /// Fails if the archive is a folder whose disk is not there. An upload would go to the wrong disk, and a listing would show
    /// everything lost. It looks on another thread, so that a timeout can end the wait.
    async fn confirm_folder(&self) -> io::Result<()> {
        let Some(marker) = self.marker.clone() else { return Ok(()) };
        let look = move || match marker.metadata() {
            Ok(_) => Ok(()),
            Err(error) => Err(io::Error::other(format!(
                "cannot find {}: {error}; mount its disk or, to begin a new archive there, create it",
                marker.display()
            ))),
        };
        spawn_blocking(look).await?
    }

    /// Takes one step of an upload or a listing, within [`FOLDER_TIMEOUT`] if the archive is a folder.
    async fn step<T, E: Error>(&self, step: impl Future<Output = Result<T, E>>) -> io::Result<T> {
        let outcome = match self.marker {
            Some(_) => tokio::time::timeout(FOLDER_TIMEOUT, step).await.map_err(|_| self.silence())?,
            None => step.await,
        };
        outcome.map_err(|error| self.explain(&error))
    }

    /// Takes a step that uploads so many bytes, and learns from it what the link bears. A small one that succeeds shows nothing.
    async fn send<T, E: Error>(&self, bytes: u64, step: impl Future<Output = Result<T, E>>) -> io::Result<T> {
        let began = Instant::now();
        let outcome = self.step(step).await;
        if outcome.is_err() || bytes >= FOLDER_PART_BYTES {
            self.upload_limit.lock().note(began.elapsed(), outcome.is_ok());
        }
        outcome
    }

    /// Adds the causes that the client leaves out of its message, such as a certificate that is not trusted.
    fn explain(&self, error: &dyn Error) -> io::Error {
        let mut text = error.to_string();
        for cause in std::iter::successors(error.source(), |&cause| cause.source()).map(ToString::to_string) {
            if !text.contains(&cause) {
                text = format!("{text}: {cause}");
            }
        }
        if self.is_anonymous && text.contains("403 Forbidden") {
            text += "; no credentials were sent, so give this archive keys, or set `skip_signature` \
                     (AWS_SKIP_SIGNATURE) to \"false\" to send it the environment's or the machine's role";
        }
        if text.contains("InvalidObjectState") {
            text += "; that object is in cold storage, so restore it, and remove the lifecycle rule that moved it";
        }
        io::Error::other(text)
    }

    async fn list_folder(&self) -> io::Result<Vec<(String, u64)>> {
        self.step(self.confirm_folder()).await?;
        let (folder, mut objects) = (self.location.clone(), Vec::new());
        let mut entries = self.step(spawn_blocking(|| std::fs::read_dir(folder))).await??;
        loop {
            let examine = move || {
                let some = entries.by_ref().take(ENTRIES_PER_STEP).map(|entry| listing::object_at(&entry?));
                some.collect::<io::Result<Vec<_>>>().map(|found| (found, entries))
            };
            let (found, rest) = self.step(spawn_blocking(examine)).await??;
            if found.is_empty() {
                return Ok(objects);
            }
            objects.extend(found.into_iter().flatten());
            entries = rest;
        }
    }

    async fn list_bucket(&self, prefix: &Path) -> io::Result<Vec<(String, u64)>> {
        let listed = self.step(self.store.list_with_delimiter(Some(prefix))).await?;
        let named = listed.objects.into_iter().filter_map(|object| {
            let name = object.location.filename()?;
            (object.location == prefix.clone().join(name)).then(|| (name.to_owned(), object.size))
        });
        Ok(named.collect())
    }

    fn silence(&self) -> io::Error {
        io::Error::new(io::ErrorKind::TimedOut, format!("{} is not answering", self.location))
    }
}

/// The canonical form of a path whose last parts may not exist.
fn resolve(path: &std::path::Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match (path.canonicalize(), path.parent().zip(path.file_name())) {
        (Err(_), Some((parent, name))) => Ok(resolve(parent)?.join(name)),
        (resolved, _) => resolved,
    }
}

impl Archive for Bucket {
    fn put(&self, name: &str, file: &dyn DiskFile) -> io::Result<()> {
        let (path, size) = (self.path(name)?, file.size()?);
        let part_bytes = self.part_bytes.max(size.div_ceil(MOST_PARTS));
        let part = |offset: u64| {
            let mut bytes = vec![0; part_bytes.min(size - offset) as usize];
            file.read_at(offset, &mut bytes).map(|()| bytes.into())
        };
        self.runtime.block_on(async {
            self.step(self.confirm_folder()).await?;
            if size <= part_bytes {
                self.send(size, self.store.put(&path, part(0)?)).await?;
                return Ok(());
            }
            let mut upload = self.step(self.store.put_multipart(&path)).await?;
            let sent: io::Result<_> = async {
                let offsets = stream::iter((0..size).step_by(part_bytes as usize));
                let parts = offsets.map(|offset| Ok(self.send(part_bytes, upload.put_part(part(offset)?))));
                parts.try_buffer_unordered(self.width() / 2).try_collect::<()>().await?;
                self.step(upload.complete()).await
            }
            .await;
            if sent.is_err() {
                // Parts that are left behind cost money, but the first error is the one to tell.
                let _ = self.step(upload.abort()).await;
            }
            sent.map(drop)
        })
    }

    fn get(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        let path = self.path(name)?;
        let (began, length) = (Instant::now(), bytes.end.saturating_sub(bytes.start));
        let answer = self.read(&path, self.store.get_range(&path, bytes));
        self.width.note(length, began.elapsed(), matches!(answer, Ok(Some(_))));
        match answer? {
            Some(bytes) => Ok(bytes.into()),
            None => Err(io::Error::new(io::ErrorKind::NotFound, format!("{} has no {name}", self.location))),
        }
    }

    fn size_of(&self, name: &str) -> io::Result<Option<u64>> {
        let path = self.path(name)?;
        Ok(self.read(&path, self.store.head(&path))?.map(|object| object.size))
    }

    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        let mut objects = match self.marker {
            Some(_) => self.runtime.block_on(self.list_folder())?,
            None => self.runtime.block_on(self.list_bucket(self.find_prefix()?))?,
        };
        objects.retain(|(name, _)| name != MARKER);
        Ok(objects)
    }

    fn width(&self) -> usize {
        self.width.get().min(self.upload_limit.lock().get())
    }

    fn read_bytes(&self) -> u64 {
        self.width.read_bytes()
    }

    fn location(&self) -> &str {
        &self.location
    }

    fn uncache(&self, name: &str) {
        let Some(marker) = self.marker.clone() else { return };
        let (folder, file) = (self.location.clone(), name.to_owned());
        let advise = move || -> io::Result<()> {
            // To open a missing folder would make it.
            marker.metadata()?;
            FsDisk::open(folder)?.read_only().open(&file)?.inspect(|file| file.advise(Advice::Done));
            Ok(())
        };
        // The read that follows meets any error too.
        _ = self.in_time(async { Ok(spawn_blocking(advise).await) });
    }
}

/// Leaves out the store, whose settings may hold secrets.
impl fmt::Debug for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.location)
    }
}
