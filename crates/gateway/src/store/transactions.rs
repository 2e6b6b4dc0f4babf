//! What the rest of the gateway sees of either store.

use std::ops::Range;

use anyhow::{Context, ensure};
use epochal_protocol::{ClientId, NetworkId, codec};

use crate::config::{Database, Place};
use crate::error::Error;
use crate::store::embedded::{self, Embedded};
use crate::store::grouping::{Group, Rows, Scan};
use crate::store::keys::{Direction, Key, Lock, Table, Value, Writes};
use crate::store::postgres::{self, Postgres, TIMEOUT};
use crate::tag::{StoreName, random};
use crate::timer::within;

/// The parts of a store of an earlier format each migrate their own rows as they start. The rows of format 3 are all sound in
/// format 4, which adds runs of events and the tree of references.
pub const FORMAT: u32 = 4;

#[derive(Clone)]
pub enum Store {
    Embedded(Embedded),
    Postgres(Postgres),
}

/// Holds a [`Lock`]. It reads all that earlier holders wrote, and its writes take effect together, and only if it has held the
/// lock throughout.
pub enum Transaction {
    Embedded(embedded::Transaction),
    Postgres(Box<postgres::Connection>),
}

impl Store {
    /// Opens it, or makes it. It fails if the store is another network's or another client's.
    pub async fn open(place: &Place, network: NetworkId, client: ClientId) -> anyhow::Result<Self> {
        let store = match place {
            Place::Folder(folder) => Self::Embedded(
                Embedded::open(folder)
                    .with_context(|| format!("cannot open the store {}", folder.display()))?,
            ),
            Place::Postgres(url, database) => {
                let open = async {
                    let store =
                        Postgres::reach(url, database, format!("client {client} of network {network}"))
                            .await?;
                    in_time(store.demand_sessions()).await?;
                    in_time(store.make_table()).await.map(|()| store)
                };
                Self::Postgres(open.await.context("cannot open the store in PostgreSQL")?)
            }
        };
        let (key, own) = (Table::Identity.key(&[]), codec::encode(&(FORMAT, network, client)));
        let transaction = store.begin(Lock::Records).await?;
        let stored = transaction.get_many(vec![key.clone()]).await?.pop().flatten();
        let found = stored.as_ref().unwrap_or(&own);
        ensure!(
            (1..=FORMAT).any(|format| found.starts_with(&codec::encode(&format))),
            "a later release wrote the store, so run that one"
        );
        let (_, its_network, its_client): (u32, NetworkId, ClientId) = codec::decode(found)?;
        ensure!(
            (its_network, its_client) == (network, client),
            "the store belongs to client {its_client} of network {its_network:.16}, and the profile names client {client} \
             of network {network:.16}; give each its own store, and if this network was founded from an export of that \
             one, name the old store in `former_stores`"
        );
        let change = (stored.as_ref() != Some(&own)).then_some((key, Some(own)));
        transaction.commit(change.into_iter().collect()).await?;
        if let Self::Postgres(store) = &store {
            in_time(store.label_table()).await?;
        }
        Ok(store)
    }

    /// Opens the store that this client had in another network, only to read it, and says which network that was.
    pub async fn open_former(
        place: &Place,
        network: NetworkId,
        client: ClientId,
    ) -> anyhow::Result<(Self, NetworkId)> {
        let store = match place {
            Place::Folder(folder) => {
                ensure!(folder.is_dir(), "there is no folder {}", folder.display());
                Self::Embedded(Embedded::open(folder)?)
            }
            Place::Postgres(url, database) => {
                Self::Postgres(Postgres::reach(url, database, String::new()).await?)
            }
        };
        let identity = store.get(Table::Identity.key(&[])).await?.context("it is empty")?;
        let (format, its_network, its_client): (u32, NetworkId, ClientId) = codec::decode(&identity)?;
        ensure!(
            format <= FORMAT && its_network != network && its_client == client,
            "it is no store of client {client} in another network"
        );
        Ok((store, its_network))
    }

    /// What tells it from the client's other stores. A copy of a folder has another name, and a standby has that of its primary.
    pub async fn name(&self) -> Result<StoreName, Error> {
        let (key, transaction) = (Table::Name.key(&[]), self.begin(Lock::Records).await?);
        let stored = transaction.get_many(vec![key.clone()]).await?.pop().flatten();
        let name = stored.clone().unwrap_or_else(|| random().to_be_bytes().into());
        transaction.commit(stored.is_none().then(|| (key, Some(name.clone()))).into_iter().collect()).await?;
        Ok(StoreName::of(&(name, if let Self::Embedded(store) = self { store.inode } else { 0 })))
    }

    /// Whether others can write to it, or take it back, while this process runs.
    pub fn is_shared(&self) -> bool {
        matches!(self, Self::Postgres(_))
    }

    /// Takes new settings, if it is in PostgreSQL.
    pub fn configure(&self, database: &Database) {
        if let Self::Postgres(store) = self {
            store.pool.configure(database);
        }
    }

    /// Whether its last login failed.
    pub fn refuses_logins(&self) -> bool {
        matches!(self, Self::Postgres(store) if store.pool.refuses_logins())
    }

    /// Returns once it cannot be used until it is opened again, and says why.
    pub async fn failure(&self) -> String {
        match self {
            Self::Embedded(store) => store.failure().await,
            Self::Postgres(_) => std::future::pending().await,
        }
    }

    /// Returns once every write to the journal that had begun has taken effect, or never will. Its gateway may be dead.
    pub async fn await_journal_writes(&self) -> Result<(), Error> {
        match self {
            Self::Embedded(_) => self.begin(Lock::Journal).await.map(drop),
            Self::Postgres(store) => attempt(store.await_journal_writes()).await,
        }
    }

    pub async fn get(&self, key: Key) -> Result<Option<Value>, Error> {
        Ok(self.get_many(vec![key]).await?.pop().flatten())
    }

    pub async fn get_many(&self, keys: Vec<Key>) -> Result<Vec<Option<Value>>, Error> {
        match self {
            Self::Embedded(store) => attempt(store.get_many(keys)).await,
            Self::Postgres(store) => attempt(store.get_many(keys)).await,
        }
    }

    /// The first rows of the range, in order.
    pub async fn scan(&self, range: Range<Key>, limit: usize) -> Result<Vec<(Key, Value)>, Error> {
        self.scan_beside(Direction::Up, range, limit, Vec::new()).await
    }

    /// The rows at one end of the range, in the order from there. A [shared](Self::is_shared) store adds those of the `others` that
    /// it has at the same moment.
    pub async fn scan_beside(
        &self,
        end: Direction,
        range: Range<Key>,
        limit: usize,
        others: Vec<Key>,
    ) -> Result<Vec<(Key, Value)>, Error> {
        match self {
            Self::Postgres(store) if !(range.is_empty() && others.is_empty()) => {
                attempt(store.scan(range, end, limit, others)).await
            }
            Self::Embedded(store) if !range.is_empty() => attempt(store.scan(range, end, limit)).await,
            _ => Ok(Vec::new()),
        }
    }

    /// The first so many rows of each range.
    ///
    /// A [shared](Self::is_shared) store may go back between any two reads, so it gives them all as of one moment. A folder only moves
    /// on, and reads them in this order.
    pub async fn scan_each(&self, scans: Vec<Scan>) -> Result<Vec<Rows>, Error> {
        if let Self::Postgres(store) = self {
            let (mut all, _) = attempt(store.read_at_once(Group { scans, ..Group::default() })).await?;
            all.iter_mut().for_each(|rows| rows.sort());
            return Ok(all);
        }
        let mut all = Vec::with_capacity(scans.len());
        for (range, limit) in scans {
            all.push(self.scan(range, limit).await?);
        }
        Ok(all)
    }

    pub async fn begin(&self, lock: Lock) -> Result<Transaction, Error> {
        Ok(match self {
            Self::Embedded(store) => {
                Transaction::Embedded(attempt(async { Ok(store.begin(lock).await) }).await?)
            }
            Self::Postgres(store) => Transaction::Postgres(attempt(store.begin(lock)).await?.into()),
        })
    }
}

impl Transaction {
    pub async fn get_many(&self, keys: Vec<Key>) -> Result<Vec<Option<Value>>, Error> {
        match self {
            Self::Embedded(transaction) => attempt(transaction.store.get_many(keys)).await,
            Self::Postgres(transaction) => attempt(transaction.get_many(keys)).await,
        }
    }

    /// All the rows of a range, in order. It needs no second connection, which the server may not allow.
    pub async fn scan(&self, range: Range<Key>) -> Result<Vec<(Key, Value)>, Error> {
        let (end, limit) = (Direction::Up, usize::MAX);
        match self {
            Self::Embedded(transaction) => attempt(transaction.store.scan(range, end, limit)).await,
            Self::Postgres(transaction) => attempt(transaction.scan(range, end, limit, Vec::new())).await,
        }
    }

    /// After an error, the writes may or may not have taken effect.
    pub async fn commit(self, writes: Writes) -> Result<(), Error> {
        match self {
            Self::Embedded(transaction) => attempt(transaction.commit(writes)).await,
            Self::Postgres(transaction) => attempt(transaction.commit(writes)).await,
        }
    }
}

async fn in_time<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    within(TIMEOUT, work).await.context("it does not answer")?
}

/// The work is boxed, or the future of every payment would have room for that of a new connection.
fn attempt<T>(work: impl Future<Output = anyhow::Result<T>>) -> impl Future<Output = Result<T, Error>> {
    let work = Box::pin(in_time(work));
    async { work.await.map_err(|error| Error::Unavailable(format!("the store failed: {error:#}"))) }
}
