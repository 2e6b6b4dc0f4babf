//! The store in a folder, which one process holds.

use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::spawn_blocking;

use crate::store::keys::{Key, Lock, Value, Writes};

#[derive(Clone)]
pub struct Embedded {
    database: Database,
    keyspace: Keyspace,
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
        let database = match Database::builder(folder).worker_threads(2).open() {
            Err(fjall::Error::Locked) => bail!("another gateway is using it; only PostgreSQL can be shared"),
            opened => opened?,
        };
        let keyspace = database.keyspace("gateway", KeyspaceCreateOptions::default)?;
        // The folder may be new, or its last writer may have been killed between a write and its sync.
        std::fs::File::open(folder.join(".."))?.sync_all()?;
        database.persist(PersistMode::SyncAll)?;
        Ok(Self { database, keyspace, locks: Default::default() })
    }

    pub async fn get_many(&self, keys: Vec<Key>) -> Result<Vec<Option<Value>>> {
        let keyspace = self.keyspace.clone();
        let get = move |key| Ok(keyspace.get(key)?.map(|value| value.to_vec()));
        spawn_blocking(|| keys.into_iter().map(get).collect()).await?
    }

    pub async fn scan(&self, range: Range<Key>, limit: usize) -> Result<Vec<(Key, Value)>> {
        let keyspace = self.keyspace.clone();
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
        let Self { store: Embedded { database, keyspace, .. }, lock, held } = self;
        let mode = if lock.is_durable() { PersistMode::SyncData } else { PersistMode::Buffer };
        let write = move || {
            // The write goes on if its caller gives up, so the lock must stay with it.
            let _held = held;
            let mut batch = database.batch().durability(Some(mode));
            for (key, value) in writes {
                match value {
                    Some(value) => batch.insert(&keyspace, key, value),
                    None => batch.remove(&keyspace, key),
                }
            }
            batch.commit()
        };
        Ok(spawn_blocking(write).await??)
    }
}
