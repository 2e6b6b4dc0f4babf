//! The store in a folder, which one process holds.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail};
use fjall::{Keyspace, PersistMode, Readable, Snapshot};
use parking_lot::RwLock;
use tokio::sync::{Mutex, OwnedMutexGuard, SetOnce};
use tokio::task::spawn_blocking;

use crate::store::count_file::{self, CountFile};
use crate::store::database::{Database, OpenError};
use crate::store::keys::{Direction, Key, Lock, Table, Value, Writes};

const FEW_KEYS: usize = 8;

#[derive(Clone)]
pub struct Embedded {
    /// A database has one writer at a time. Events have their own, so that no order waits for their commits.
    halves: Arc<[Database; 2]>,
    count: Arc<CountFile>,
    /// That of the folder, which a copy does not keep.
    pub inode: u64,
    /// Why a commit failed, after which no other can succeed, or why pending orders could not be read.
    failure: Arc<SetOnce<String>>,
    /// The events as they were after their last commit. A plain read would see a commit's rows appear one by one, and so an
    /// event before its rows in the indexes. A snapshot that is taken during a commit can too, if a flush ends meanwhile.
    committed_events: Arc<RwLock<Arc<Snapshot>>>,
    locks: [Arc<Mutex<()>>; Lock::COUNT],
}

pub struct Transaction {
    pub store: Embedded,
    lock: Lock,
    held: OwnedMutexGuard<()>,
}

impl Embedded {
    pub fn open(folder: &Path) -> Result<Self> {
        epochal_durable::create_private_folder(folder)?;
        let (count, known) = CountFile::open(folder)?;
        let halves = Arc::new([open_orders(folder, known)?, open_events(folder)?]);
        std::fs::File::open(folder)?.sync_all()?;
        let committed_events = Arc::new(RwLock::new(Arc::new(halves[1].snapshot())));
        let (failure, locks) = Default::default();
        Ok(Self {
            halves,
            count: count.into(),
            inode: folder.metadata()?.ino(),
            failure,
            committed_events,
            locks,
        })
    }

    /// Returns once it has failed for good, and says why.
    pub async fn failure(&self) -> String {
        self.failure.wait().await.clone()
    }

    /// Where a key is, and the snapshot to read it in if it is of the events.
    fn view(&self, key: &[u8]) -> (&Keyspace, Option<Arc<Snapshot>>) {
        let is_of_events = Table::is_of_events(key);
        (
            &self.halves[usize::from(is_of_events)].keyspace,
            is_of_events.then(|| self.committed_events.read().clone()),
        )
    }

    pub async fn get_many(&self, keys: Vec<Key>) -> Result<Vec<Option<Value>>> {
        let store = self.clone();
        let get = move |key: Key| {
            let value = match store.view(&key) {
                (keyspace, Some(snapshot)) => snapshot.get(keyspace, key),
                (keyspace, None) => keyspace.get(key),
            };
            Ok(value?.map(|value| value.to_vec()))
        };
        run(keys.len() <= FEW_KEYS, || keys.into_iter().map(get).collect()).await
    }

    pub async fn scan(
        &self,
        range: Range<Key>,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<(Key, Value)>> {
        let (store, is_small) = (self.clone(), Table::has_short_runs(&range.start));
        let is_of_journal = range.start[0] == Table::Journal as u8;
        let read =
            |row: fjall::Guard| Ok(row.into_inner().map(|(key, value)| (key.to_vec(), value.to_vec()))?);
        let rows = move || match store.view(&range.start) {
            (keyspace, Some(snapshot)) => snapshot.range(keyspace, range),
            (keyspace, None) => keyspace.range(range),
        };
        let scan = move || match direction {
            Direction::Up => rows().take(limit).map(read).collect(),
            Direction::Down => rows().rev().take(limit).map(read).collect(),
        };
        // No sweep would pass the damage, so the orders behind it would never be sent.
        let stop = |error: &anyhow::Error| {
            _ = self.failure.set(format!("its pending orders cannot be read: {error:#}"))
        };
        run(is_small, scan).await.inspect_err(|error| {
            if is_of_journal {
                stop(error)
            }
        })
    }

    pub async fn begin(&self, lock: Lock) -> Transaction {
        Transaction { held: self.locks[lock as usize].clone().lock_owned().await, store: self.clone(), lock }
    }
}

/// An order that was stored and not yet sent is nowhere else, so only a person may decide to go on without it.
fn open_orders(folder: &Path, known: u64) -> Result<Database> {
    let open = || {
        let database = Database::open(folder, "orders", known)?;
        // A checksum is tested only when its block is read.
        database.keyspace.prefix(Table::Journal.key(&[])).try_for_each(|row| row.into_inner().map(drop))?;
        Ok(database)
    };
    match open() {
        Err(OpenError::Damaged(why)) => bail!(
            "{why}. It is damaged, was copied while it ran, or mixes two copies. Move the whole folder away, and start with none or with a \
             backup; or if it has only lost its end, delete {}. The gateway then reads what it had sent from the ledger. Have the callers \
             repeat each order of which they have no outcome",
            count_file::NAME
        ),
        opened => Ok(opened?),
    }
}

/// Events can be copied again. The damaged database is kept, since it alone knows the numbers of format 1.
fn open_events(folder: &Path) -> Result<Database, OpenError> {
    let opened = Database::open(folder, "events", 0);
    let Err(OpenError::Damaged(why)) = opened else { return opened };
    let aside = format!("events.damaged-{}", epochal_client::now().0);
    tracing::warn!("{why}, so the events move to {aside} and are read from the ledger again");
    std::fs::rename(folder.join("events"), folder.join(aside))?;
    Database::open(folder, "events", 0)
}

/// A small read is done in place. It nearly always finds its rows in memory, and then takes less than waking another thread does.
async fn run<T: Send + 'static>(
    is_small: bool,
    read: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    if is_small { read() } else { spawn_blocking(read).await? }
}

impl Transaction {
    pub async fn commit(self, writes: Writes) -> Result<()> {
        let Self { store, lock, held } = self;
        let mode = if lock.is_durable() { PersistMode::SyncData } else { PersistMode::Buffer };
        let write = move || {
            // The write goes on if its caller gives up, so the lock must stay with it.
            let (_held, database) = (held, &store.halves[usize::from(lock == Lock::Events)]);
            assert!(writes.keys().all(|key| Table::is_of_events(key) == (lock == Lock::Events)));
            let commit = || {
                let commits = database.commit(writes, mode)?;
                if lock.is_durable() && lock != Lock::Events {
                    store.count.write(commits)?;
                }
                anyhow::Ok(())
            };
            commit().inspect_err(|error| _ = store.failure.set(format!("{error:#}")))?;
            if lock == Lock::Events {
                *store.committed_events.write() = Arc::new(database.snapshot());
            }
            Ok(())
        };
        spawn_blocking(write).await?
    }
}

#[tokio::test]
async fn whoever_sees_an_event_sees_the_rest_of_its_commit() {
    let folder = tempfile::TempDir::new().unwrap();
    let store = Embedded::open(folder.path()).unwrap();
    let (first, last) = (Table::Events.at(0), Table::References.at(0));
    let keys = (0..100_000).map(|nth| Table::Events.at(nth)).chain([last.clone()]);
    let commit = store.begin(Lock::Events).await.commit(keys.map(|key| (key, Some(Vec::new()))).collect());
    let committing = tokio::spawn(commit);
    while store.scan(first.clone()..Table::Events.at(1), Direction::Up, 1).await.unwrap().is_empty() {}
    assert_eq!(store.get_many(vec![last]).await.unwrap(), [Some(Vec::new())]);
    committing.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_rotten_bit_among_the_pending_orders_stops_the_store_and_has_its_folder_refused() {
    let folder = tempfile::TempDir::new().unwrap();
    let store = Embedded::open(folder.path()).unwrap();
    let rows = (0..10_000).map(|nth| (Table::Journal.at(nth), Some(crate::tag::digest::<32>(&nth).into())));
    store.begin(Lock::Journal).await.commit(rows.collect()).await.unwrap();
    store.halves[0].keyspace.rotate_memtable_and_wait().unwrap();
    let mut tables = std::fs::read_dir(folder.path().join("orders/keyspaces/1/tables")).unwrap();
    let table = tables.next().unwrap().unwrap().path();
    let mut bytes = std::fs::read(&table).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(table, bytes).unwrap();

    let all = Table::Journal.at(0)..Table::Journal.at(u64::MAX);
    assert!(store.scan(all, Direction::Up, usize::MAX).await.is_err());
    assert!(store.failure.get().is_some_and(|why| why.contains("pending orders")));
    drop(store);
    let refusal = Embedded::open(folder.path()).err().expect("it is refused").to_string();
    assert!(refusal.contains("Move the whole folder away"), "{refusal}");
}
