//! The store in a folder, which one process holds.

use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::spawn_blocking;

use crate::store::keys::{Key, Lock, Table, Value, Writes};

#[derive(Clone)]
pub struct Embedded {
    /// A database has one writer at a time. Events have their own, so that no order waits for their commits.
    halves: Arc<[(Database, Keyspace); 2]>,
    locks: [Arc<Mutex<()>>; Lock::COUNT],
}

pub struct Transaction {
    pub store: Embedded,
    lock: Lock,
    held: OwnedMutexGuard<()>,
}

impl Embedded {
    pub fn open(folder: &Path) -> Result<Self> {
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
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
        for new in [folder, &folder.join("..")] {
            std::fs::File::open(new)?.sync_all()?;
        }
        Ok(Self { halves, locks: Default::default() })
    }

    fn keyspace(&self, key: &[u8]) -> &Keyspace {
        &self.halves[usize::from(Table::is_of_events(key))].1
    }

    pub async fn get_many(&self, keys: Vec<Key>) -> Result<Vec<Option<Value>>> {
        let store = self.clone();
        let get = move |key: Key| Ok(store.keyspace(&key).get(key)?.map(|value| value.to_vec()));
        spawn_blocking(|| keys.into_iter().map(get).collect()).await?
    }

    pub async fn scan(&self, range: Range<Key>, limit: usize) -> Result<Vec<(Key, Value)>> {
        let keyspace = self.keyspace(&range.start).clone();
        let read =
            |row: fjall::Guard| Ok(row.into_inner().map(|(key, value)| (key.to_vec(), value.to_vec()))?);
        spawn_blocking(move || keyspace.range(range).take(limit).map(read).collect()).await?
    }

    pub async fn begin(&self, lock: Lock) -> Transaction {
        Transaction { held: self.locks[lock as usize].clone().lock_owned().await, store: self.clone(), lock }
    }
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
            batch.commit()
        };
        Ok(spawn_blocking(write).await??)
    }
}
