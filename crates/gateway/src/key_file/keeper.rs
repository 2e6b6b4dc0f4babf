//! Keeps a key file level with the ledger.
//!
//! It takes the next records from the first source that has them: the folder, the book's ring, the store's copies, an export, and last
//! the [log](super::gaps). No source is believed. The file counts as complete only when its digest is the one that the ledger proves.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, ensure};
use epochal_client::{Client, VerifiedBook};
use epochal_protocol::state_tree::Record;
use epochal_protocol::{ClientId, KeyBook, KeyRecord, NetworkId, Outcome, codec, read_latest_keys_file};
use futures_util::{StreamExt, stream};
use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place, spawn_blocking, yield_now};
use tokio::time::{Instant, sleep, timeout};

use super::KeyFile;
use super::chunk::{CHUNK, Chunk, ChunkFile, Copies, HOLE, Tip};
use super::index::{self, Index};
use super::run::{Run, Span};
use crate::config::Config;
use crate::error::Error;
use crate::ledger::TIMEOUT;
use crate::metrics::Metrics;
use crate::store::transactions::Store;

/// The records that the index keeps in memory, before it writes them as a run.
const RUN_RECORDS: u64 = 512 * CHUNK;
/// The pause between reads of the book while it has grown within `BUSY_FOR`, and otherwise. A request whose keys were checked some
/// time ago is as safe, and only likelier to come back as behind.
const BUSY_GAP: Duration = Duration::from_millis(100);
const BUSY_FOR: Duration = Duration::from_secs(2);
const IDLE_GAP: Duration = Duration::from_secs(1);
const READS_AT_ONCE: usize = 8;
const INDEX: &str = "index";
const IDENTITY: &str = "identity";

/// The sources that have led to a wrong digest, and are no longer used.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Distrust {
    Nothing,
    Folder,
    FolderAndStore,
}

pub struct Keeper {
    pub(super) client: Client,
    pub(super) id: ClientId,
    folder: PathBuf,
    /// Only one process may use the folder.
    _lock: File,
    file: Arc<KeyFile>,
    metrics: Arc<Metrics>,
    pub(super) local: Arc<RwLock<Arc<ChunkFile>>>,
    pub(super) copies: Copies,
    /// Copies that were read ahead.
    fetched: VecDeque<Chunk>,
    /// The first number and the records of each export's file.
    pub(super) exports: Vec<(u64, Vec<Record>)>,
    pub(super) give_up_keys: Option<String>,
    book: Option<KeyBook>,
    pub(super) inherited: u64,
    /// The chunk that is being filled, and whether the folder lacks some of it.
    open: Chunk,
    is_unsaved: bool,
    /// Where the index's runs end.
    indexed: Tip,
    /// See [`Span::last`].
    pub(super) last: Record,
    merging: Option<JoinHandle<io::Result<Run>>>,
    distrust: Distrust,
    /// How many full chunks are proved.
    proved: watch::Sender<u64>,
}

/// Opens the configured folder, if there is one. It fails if that is another gateway's, client's or network's.
pub fn start(
    config: &Config,
    (client, id): (&Client, ClientId),
    store: &Store,
    metrics: &Arc<Metrics>,
    tasks: &mut JoinSet<()>,
) -> anyhow::Result<Option<Arc<KeyFile>>> {
    let Some(folder) = &config.key_file else { return Ok(None) };
    let file = Arc::<KeyFile>::default();
    let keeper =
        Keeper::open(folder, config, (client.clone(), id), store.clone(), file.clone(), metrics.clone())?;
    tasks.spawn(keeper.copier());
    tasks.spawn(keeper.run());
    Ok(Some(file))
}

fn on_disk(error: io::Error) -> Error {
    Error::Unavailable(format!("the key file's folder failed: {error}"))
}

impl Keeper {
    pub fn open(
        folder: &Path,
        config: &Config,
        (client, id): (Client, ClientId),
        store: Store,
        file: Arc<KeyFile>,
        metrics: Arc<Metrics>,
    ) -> anyhow::Result<Self> {
        let network = client.network().id();
        let open = || {
            anyhow::Ok((
                claim(folder, network, id)?,
                ChunkFile::open(folder)?,
                Index::open(&folder.join(INDEX), network)?,
            ))
        };
        let (lock, local, index) =
            open().with_context(|| format!("cannot use the `key_file` {}", folder.display()))?;
        let (tip, last) = index.last_span().map_or((Tip::EMPTY, HOLE), |span| (span.after, span.last));
        file.known.write().index = index;
        Ok(Self {
            client,
            id,
            folder: folder.into(),
            _lock: lock,
            file,
            metrics,
            local: Arc::new(RwLock::new(local.into())),
            copies: Copies(store),
            fetched: VecDeque::new(),
            exports: config.former_exports.iter().filter_map(|export| read_export(export, id)).collect(),
            give_up_keys: config.give_up_keys.clone(),
            book: None,
            inherited: 0,
            open: Chunk::after(tip, network),
            is_unsaved: false,
            indexed: tip,
            last,
            merging: None,
            distrust: Distrust::Nothing,
            proved: watch::Sender::default(),
        })
    }

    pub(super) fn network(&self) -> NetworkId {
        self.client.network().id()
    }

    /// How many records the file has.
    pub(super) fn count(&self) -> u64 {
        self.open.after.chain.count
    }

    pub async fn run(mut self) {
        let (mut grown, mut told) = (Instant::now(), None);
        loop {
            let before = self.count();
            let failure = self.catch_up().await.err().map(Error::into_reason);
            if let Some(why) = failure.as_ref().filter(|_| failure != told) {
                tracing::warn!("the key file is behind the ledger: {why}");
            }
            told.clone_from(&failure);
            self.file.on_attempt(failure);
            if self.count() != before {
                grown = Instant::now();
            }
            let is_idle = grown.elapsed() > BUSY_FOR;
            self.file.is_idle.store(is_idle, Relaxed);
            if told.is_some() {
                sleep(IDLE_GAP).await;
            } else if timeout(if is_idle { IDLE_GAP } else { BUSY_GAP }, self.file.wanted.notified())
                .await
                .is_ok()
            {
                grown = Instant::now();
            }
        }
    }

    async fn catch_up(&mut self) -> Result<(), Error> {
        loop {
            if self.file.is_damaged.swap(false, Relaxed) {
                self.begin_again()?;
            }
            self.finish_chunk()?;
            let read = self.client.key_book(self.id, self.book, TIMEOUT).await?;
            (self.book, self.inherited) = (read.book, read.head.inherited);
            let end = read.head.chain.count;
            if self.count() > end {
                return Err(Error::Unavailable(format!(
                    "it has {} keys, and the endpoints show only {end}; if they are not behind, delete its folder `{INDEX}`",
                    self.count()
                )));
            }
            while self.count() < end && self.take_more(&read).await? {
                self.metrics.keys.set(self.count() as i64);
                yield_now().await;
            }
            // The ring may have moved on meanwhile.
            if self.count() == end && self.prove(&read).await? {
                return Ok(());
            }
        }
    }

    /// Holds a file with the book's count against its digest, and says whether it is the same. If not, the file begins again.
    async fn prove(&mut self, read: &VerifiedBook) -> Result<bool, Error> {
        if self.open.after.is_broken {
            self.open.after = Tip { chain: read.head.chain, is_broken: false, ..self.open.after };
            self.is_unsaved = true;
        }
        if self.open.after.chain != read.head.chain {
            return self.on_wrong_digest().await.map(|()| false);
        }
        self.save()?;
        self.tend_merging()?;
        let mut known = self.file.known.write();
        // A look-up may have met damage since this attempt began.
        known.through = Some(read.position).filter(|_| !self.file.is_damaged.load(Relaxed));
        known.has_holes = self.open.after.holes > 0;
        self.metrics.keys.set(self.count() as i64);
        self.proved.send_replace(self.count() / CHUNK);
        Ok(known.through.is_some())
    }

    /// The sources are of another history. The folder's records are kept, in case it is the endpoints that are.
    async fn on_wrong_digest(&mut self) -> Result<(), Error> {
        tracing::warn!("the key file does not have the digest that the ledger proves, so it is built again");
        self.begin_again()?;
        let kept = format!("{}.unproved-{}", ChunkFile::NAME, epochal_client::now().0);
        let records = self.folder.join(ChunkFile::NAME);
        let distrust = self.distrust;
        if distrust == Distrust::Nothing {
            fs::rename(&records, self.folder.join(kept))
        } else {
            fs::remove_file(&records)
        }
        .map_err(on_disk)?;
        *self.local.write() = ChunkFile::open(&self.folder).map_err(on_disk)?.into();
        self.distrust =
            if distrust == Distrust::Nothing { Distrust::Folder } else { Distrust::FolderAndStore };
        match distrust {
            Distrust::Nothing => Ok(()),
            Distrust::Folder => self.copies.delete_all().await,
            Distrust::FolderAndStore => Err(Error::Unavailable(
                "no source gives the keys that the ledger proves; check that `former_exports` founded this network".into(),
            )),
        }
    }

    /// Forgets every record. The folder's chunks stay, and are read again.
    fn begin_again(&mut self) -> Result<(), Error> {
        let known = std::mem::take(&mut *self.file.known.write());
        (self.open, self.indexed, self.last) = (Chunk::after(Tip::EMPTY, self.network()), Tip::EMPTY, HOLE);
        (self.is_unsaved, self.merging) = (false, None);
        self.fetched.clear();
        self.proved.send_replace(0);
        delete(known.index.into_runs())
    }

    /// Adds some of the records that come next. It says `false` if the book must be read again first.
    async fn take_more(&mut self, read: &VerifiedBook) -> Result<bool, Error> {
        self.finish_chunk()?;
        let (next, number) = (self.count(), self.open.number());
        let is_in_ring = next >= read.head.oldest_kept();
        if !is_in_ring || self.file.known.read().through.is_none() {
            let local = self.local.read().read(number);
            if local.is_some_and(|chunk| self.take_chunk(&chunk, read, false)) {
                return Ok(true);
            }
        }
        if is_in_ring {
            return self.take_from_ring(read).await;
        }
        if self
            .copy_from(number)
            .await?
            .is_some_and(|chunk| chunk.number() == number && self.take_chunk(&chunk, read, true))
        {
            return Ok(true);
        }
        let exported = self.exports.iter().find_map(|(first, records)| {
            records
                .get(next.checked_sub(*first)? as usize..)
                .filter(|rest| !rest.is_empty() && next < self.inherited)
        });
        match exported.map(|records| records[..records.len().min((self.inherited - next) as usize)].to_vec())
        {
            Some(records) => self.append(&records).map(|()| true),
            None => self.fill_gap(read).await,
        }
    }

    /// The store's first sound copy from this number on.
    pub(super) async fn copy_from(&mut self, number: u64) -> Result<Option<Chunk>, Error> {
        while self.fetched.pop_front_if(|chunk| chunk.number() < number).is_some() {}
        if self.fetched.front().is_none_or(|chunk| chunk.number() > number)
            && self.distrust < Distrust::FolderAndStore
        {
            self.fetched = self.copies.read(number).await?.into();
        }
        Ok(self.fetched.front().cloned())
    }

    /// How many of a chunk's records are this network's too.
    pub(super) fn usable_in(&self, chunk: &Chunk, read: &VerifiedBook) -> usize {
        let end = if chunk.network == self.network() { read.head.chain.count } else { self.inherited };
        chunk.records.len().min(end.saturating_sub(chunk.before.chain.count) as usize)
    }

    /// Takes what a stored version of the open chunk adds to it, and says whether that is anything.
    fn take_chunk(&mut self, chunk: &Chunk, read: &VerifiedBook, is_new: bool) -> bool {
        let (had, usable) = (self.open.records.len(), self.usable_in(chunk, read));
        if usable <= had
            || !self.open.before.leads_to(chunk.before)
            || !chunk.records.starts_with(&self.open.records)
        {
            return false;
        }
        self.add_to_index(&chunk.records[had..usable]);
        if usable == chunk.records.len() {
            // Its checksum ties its records to its digest, and the holes before it still count.
            let holes = self.open.before.holes + chunk.after.holes - chunk.before.holes;
            self.open.records.clone_from(&chunk.records);
            self.open.after = Tip { holes, ..chunk.after };
        } else {
            chunk.records[had..usable].iter().for_each(|record| self.open.push(record));
        }
        self.is_unsaved = is_new;
        true
    }

    async fn take_from_ring(&mut self, read: &VerifiedBook) -> Result<bool, Error> {
        let (client, (next, end)) = (self.client.clone(), (self.count(), read.head.chain.count));
        let parts = (next / CHUNK..end.div_ceil(CHUNK))
            .map(|it| (it * CHUNK).max(next)..(it * CHUNK + CHUNK).min(end));
        let mut reads =
            stream::iter(parts).map(|part| client.key_records(read, part, TIMEOUT)).buffered(READS_AT_ONCE);
        while let Some(records) = reads.next().await {
            let Some(records) = records? else { return Ok(false) };
            self.append(&records)?;
        }
        Ok(true)
    }

    /// Adds the records that come next.
    pub(super) fn append(&mut self, mut records: &[Record]) -> Result<(), Error> {
        while !records.is_empty() {
            self.finish_chunk()?;
            let (some, rest) = records.split_at(records.len().min(CHUNK as usize - self.open.records.len()));
            self.add_to_index(some);
            some.iter().for_each(|record| self.open.push(record));
            (records, self.is_unsaved) = (rest, true);
        }
        Ok(())
    }

    fn add_to_index(&mut self, records: &[Record]) {
        let mut known = self.file.known.write();
        for (number, record) in
            (self.open.after.chain.count..).zip(records).filter(|(_, record)| **record != HOLE)
        {
            let KeyRecord { tag, sequence, .. } = KeyRecord::from_record(record);
            if number < self.inherited {
                known.index.add(&tag, sequence.0 | Outcome::INHERITED);
            } else {
                known.index.add(&tag, sequence.0);
                self.last = *record;
            }
        }
    }

    fn save(&mut self) -> Result<(), Error> {
        if self.is_unsaved && !self.open.records.is_empty() {
            self.local.read().write(&self.open).map_err(on_disk)?;
        }
        self.is_unsaved = false;
        Ok(())
    }

    /// Begins the next chunk if the open one is full. After a failure it can be called again.
    fn finish_chunk(&mut self) -> Result<(), Error> {
        if !self.open.is_full() {
            return Ok(());
        }
        self.save()?;
        let after = self.open.after;
        if after.chain.count - self.indexed.chain.count >= RUN_RECORDS {
            let span = Span { network: self.network(), before: self.indexed, after, last: self.last };
            let write = || {
                let mut entries = self.file.known.read().index.recent();
                entries.sort_unstable();
                // Nothing reads these chunks again at a start, so they must not be lost while the run stays.
                self.local.read().sync()?;
                Run::write(&self.folder.join(INDEX), span, entries.into_iter().map(Ok))
            };
            let run = block_in_place(write).map_err(on_disk)?;
            self.file.known.write().index.on_written(run);
            self.indexed = after;
        }
        self.open = Chunk::after(after, self.network());
        self.tend_merging()
    }

    /// Merges runs on a thread of their own, which does not keep the process from ending.
    fn tend_merging(&mut self) -> Result<(), Error> {
        if let Some(thread) = self.merging.take_if(|thread| thread.is_finished()) {
            match thread.join().expect("merging does not panic") {
                Ok(merged) => {
                    let parts = self.file.known.write().index.on_merged(merged);
                    delete(parts)?;
                }
                Err(error) if error.kind() == io::ErrorKind::InvalidData => self.file.on_damage(&error),
                Err(error) => return Err(on_disk(error)),
            }
        }
        if self.merging.is_none()
            && let Some(parts) = self.file.known.read().index.due_for_merging()
        {
            let folder = self.folder.join(INDEX);
            self.merging = Some(std::thread::spawn(move || index::merge(&folder, &parts)));
        }
        Ok(())
    }

    /// The task that syncs the folder, and gives the store the proved chunks after its last.
    pub fn copier(&self) -> impl Future<Output = ()> + use<> {
        let (local, copies, proved) = (self.local.clone(), self.copies.clone(), self.proved.subscribe());
        let copy = async move || {
            let (end, file) = (*proved.borrow(), local.read().clone());
            let mut next = if end > 0 { copies.end().await? } else { 0 };
            loop {
                let (numbers, file) = (next..end.min(next + Copies::PAGE as u64), file.clone());
                next = numbers.end.max(next);
                let read =
                    move || file.sync().map(|()| Vec::from_iter(numbers.filter_map(|it| file.read(it))));
                let chunks =
                    spawn_blocking(read).await.map_err(io::Error::other).flatten().map_err(on_disk)?;
                if !chunks.is_empty() {
                    copies.write(&chunks).await?;
                }
                if next >= end {
                    return Ok::<_, Error>(());
                }
            }
        };
        async move {
            loop {
                _ = copy()
                    .await
                    .inspect_err(|error| tracing::warn!(%error, "cannot copy the key file to the store"));
                sleep(IDLE_GAP).await;
            }
        }
    }
}

fn delete(runs: Vec<Arc<Run>>) -> Result<(), Error> {
    let gone = |error: io::Error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) };
    runs.iter().try_for_each(|run| fs::remove_file(run.path()).or_else(gone)).map_err(on_disk)
}

/// Locks a folder, and marks it as this client's. A mistaken path must not have another network's records overwritten.
fn claim(folder: &Path, network: NetworkId, client: ClientId) -> anyhow::Result<File> {
    epochal_durable::create_private_folder(folder)?;
    let (lock, path) = (File::open(folder)?, folder.join(IDENTITY));
    ensure!(lock.try_lock().is_ok(), "another gateway is using it; give each gateway a folder of its own");
    let found = fs::read(&path).ok().and_then(|bytes| codec::decode::<(NetworkId, ClientId)>(&bytes).ok());
    if let Some((its_network, its_client)) = found {
        ensure!(
            its_client == client
                && (its_network == network || network.predecessor() == Some(its_network.prefix())),
            "it belongs to client {its_client} of network {its_network:.16}. If this network descends from that one, delete its file \
             `{IDENTITY}`"
        );
    }
    if found != Some((network, client)) {
        fs::write(path, codec::encode(&(network, client)))?;
    }
    Ok(lock)
}

/// The latest records that an export has of a client. The key file may not need them, so a file that is lost stops nothing yet.
fn read_export(export: &Path, client: ClientId) -> Option<(u64, Vec<Record>)> {
    let path = export.join(format!("keys-{client}.bin"));
    let file = fs::read(&path).ok()?;
    let read = read_latest_keys_file(&file).map(|(first, records)| (first, records.to_vec()));
    read.or_else(|| {
        tracing::warn!("{} is damaged", path.display());
        None
    })
}
