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
use crate::store::database::{Database, OpenError, is_damage};
use crate::store::keys::{Direction, Key, Lock, Table, Value, Writes};

const FEW_KEYS: usize = 8;
/// While this file is in the folder, a start reads all the events to see whether they are damaged.
const SUSPECT: &str = "events.suspect";

#[derive(Clone)]
pub struct Embedded {
    /// A database has one writer at a time. Events have their own, so that no order waits for their commits.
    halves: Arc<[Database; 2]>,
    count: Arc<CountFile>,
    suspect: Arc<Path>,
    /// That of the folder, which a copy does not keep.
    pub inode: u64,
    /// Why a commit failed, after which no other can succeed, or what was found damaged.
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
            suspect: folder.join(SUSPECT).into(),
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

    /// Takes note of a failed read that began at a key of this table. Only a start mends or refuses what is damaged.
    fn on_unread(&self, table: u8, error: &anyhow::Error) {
        if table == Table::Journal as u8 {
            // No sweep would pass the damage, so the orders behind it would never be sent.
            _ = self.failure.set(format!("its pending orders cannot be read: {error:#}"));
        } else if Table::is_of_events(&[table]) && error.downcast_ref().is_some_and(is_damage) {
            self.suspect_events();
            _ = self.failure.set(format!(
                "its events are damaged, and the next start reads them from the ledger: {error:#}"
            ));
        }
    }

    fn suspect_events(&self) {
        // If this fails or is lost, the damage is met again.
        _ = std::fs::write(&self.suspect, []);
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
                (keyspace, Some(snapshot)) => snapshot.get(keyspace, &key),
                (keyspace, None) => keyspace.get(&key),
            };
            let value =
                value.map_err(anyhow::Error::from).inspect_err(|error| store.on_unread(key[0], error));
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
        let table = range.start[0];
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
        run(is_small, scan).await.inspect_err(|error| self.on_unread(table, error))
    }

    pub async fn begin(&self, lock: Lock) -> Transaction {
        Transaction { held: self.locks[lock as usize].clone().lock_owned().await, store: self.clone(), lock }
    }
}

/// An order that was stored and not yet sent is nowhere else, so only a person may decide to go on without it.
fn open_orders(folder: &Path, known: u64) -> Result<Database> {
    let open = || {
        let database = Database::open(folder, "orders", known)?;
        database.check(&Table::Journal.key(&[]))?;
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
    let suspect = folder.join(SUSPECT);
    let opened = Database::open(folder, "events", 0).and_then(|database| {
        if suspect.try_exists()? {
            database.check(&[])?;
            std::fs::remove_file(&suspect)?;
        }
        Ok(database)
    });
    let Err(OpenError::Damaged(why)) = opened else { return opened };
    let aside = format!("events.damaged-{}", epochal_client::now().0);
    tracing::warn!("{why}, so the events move to {aside} and are read from the ledger again");
    std::fs::rename(folder.join("events"), folder.join(aside))?;
    _ = std::fs::remove_file(suspect);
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
            commit().inspect_err(|error| {
                // A compaction that meets damage fails every later commit, and does not say why.
                if lock == Lock::Events {
                    store.suspect_events();
                }
                _ = store.failure.set(format!("{error:#}"));
            })?;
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

/// Opens a store whose rows of one table have a rotten bit, and reads those. Gives its folder, and why it has failed.
#[cfg(test)]
async fn after_rot(table: Table, lock: Lock, name: &str) -> (tempfile::TempDir, String) {
    let folder = tempfile::TempDir::new().unwrap();
    let store = Embedded::open(folder.path()).unwrap();
    let rows = (0..10_000).map(|nth| (table.at(nth), Some(crate::tag::digest::<32>(&nth).into())));
    store.begin(lock).await.commit(rows.collect()).await.unwrap();
    store.view(&table.at(0)).0.rotate_memtable_and_wait().unwrap();
    let mut tables = std::fs::read_dir(folder.path().join(name).join("keyspaces/1/tables")).unwrap();
    let file = tables.next().unwrap().unwrap().path();
    let mut bytes = std::fs::read(&file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(file, bytes).unwrap();
    assert!(store.scan(table.at(0)..table.at(u64::MAX), Direction::Up, usize::MAX).await.is_err());
    (folder, store.failure.get().expect("it has failed").clone())
}

#[tokio::test]
async fn a_rotten_bit_among_the_pending_orders_stops_the_store_and_has_its_folder_refused() {
    let (folder, failure) = after_rot(Table::Journal, Lock::Journal, "orders").await;
    assert!(failure.contains("pending orders"), "{failure}");
    let refusal = Embedded::open(folder.path()).err().expect("it is refused").to_string();
    assert!(refusal.contains("Move the whole folder away"), "{refusal}");
}

#[tokio::test]
async fn a_rotten_bit_among_the_events_has_the_next_start_set_them_aside() {
    let (folder, failure) = after_rot(Table::Events, Lock::Events, "events").await;
    assert!(failure.contains("events are damaged"), "{failure}");
    let (store, all) =
        (Embedded::open(folder.path()).unwrap(), Table::Events.at(0)..Table::Events.at(u64::MAX));
    assert_eq!(store.scan(all, Direction::Up, usize::MAX).await.unwrap(), []);
    assert!(!folder.path().join(SUSPECT).exists());
}
