//! The store in a folder, which one process holds.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable, Snapshot};
use parking_lot::RwLock;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::spawn_blocking;

use crate::store::keys::{Key, Lock, Table, Value, Writes};

const FEW_KEYS: usize = 8;

#[derive(Clone)]
pub struct Embedded {
    /// A database has one writer at a time. Events have their own, so that no order waits for their commits.
    halves: Arc<[(Database, Keyspace); 2]>,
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
        let open = |name| {
            let database = match Database::builder(folder.join(name)).worker_threads(2).open() {
                Err(fjall::Error::Locked) => {
                    bail!("another gateway is using it; only PostgreSQL can be shared")
                }
                opened => opened?,
            };
            let keyspace = database.keyspace(name, KeyspaceCreateOptions::default)?;
            // Its last writer may have been killed between a write and its sync.
            database.persist(PersistMode::SyncAll)?;
            Ok((database, keyspace))
        };
        let halves = Arc::new([open("orders")?, open("events")?]);
        std::fs::File::open(folder)?.sync_all()?;
        let committed_events = Arc::new(RwLock::new(Arc::new(halves[1].0.snapshot())));
        Ok(Self { halves, committed_events, locks: Default::default() })
    }

    /// Where a key is, and the snapshot to read it in if it is of the events.
    fn view(&self, key: &[u8]) -> (&Keyspace, Option<Arc<Snapshot>>) {
        let is_of_events = Table::is_of_events(key);
        (
            &self.halves[usize::from(is_of_events)].1,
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

    pub async fn scan(&self, range: Range<Key>, limit: usize) -> Result<Vec<(Key, Value)>> {
        let (store, is_small) = (self.clone(), range.start.starts_with(&Table::References.key(&[])));
        let read =
            |row: fjall::Guard| Ok(row.into_inner().map(|(key, value)| (key.to_vec(), value.to_vec()))?);
        let rows = move || match store.view(&range.start) {
            (keyspace, Some(snapshot)) => snapshot.range(keyspace, range),
            (keyspace, None) => keyspace.range(range),
        };
        run(is_small, move || rows().take(limit).map(read).collect()).await
    }

    pub async fn begin(&self, lock: Lock) -> Transaction {
        Transaction { held: self.locks[lock as usize].clone().lock_owned().await, store: self.clone(), lock }
    }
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
            let (_held, (database, keyspace)) = (held, &store.halves[usize::from(lock == Lock::Events)]);
            let mut batch = database.batch().durability(Some(mode));
            for (key, value) in writes {
                assert_eq!(Table::is_of_events(&key), lock == Lock::Events);
                match value {
                    Some(value) => batch.insert(keyspace, key, value),
                    None => batch.remove(keyspace, key),
                }
            }
            batch.commit()?;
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
    while store.scan(first.clone()..Table::Events.at(1), 1).await.unwrap().is_empty() {}
    assert_eq!(store.get_many(vec![last]).await.unwrap(), [Some(Vec::new())]);
    committing.await.unwrap().unwrap();
}
