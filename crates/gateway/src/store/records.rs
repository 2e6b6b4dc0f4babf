//! Small records that an interface keeps for itself. Concurrent writes share a commit.

use tokio::sync::{mpsc, oneshot};

use crate::error::Error;
use crate::store::keys::{Key, Lock, Table, Value, Writes, under};
use crate::store::transactions::Store;

const MAX_BATCH: usize = 1024;

/// One space of keys in the gateway's store. A write is durable when it returns.
#[derive(Clone)]
pub struct Records {
    store: Store,
    changes: mpsc::Sender<Change>,
    space: Key,
}

struct Change {
    key: Key,
    /// What must be there, unless anything may.
    expected: Option<Option<Value>>,
    value: Option<Value>,
    reply: oneshot::Sender<Result<bool, Error>>,
}

impl Records {
    /// All the spaces, and the task that writes them.
    pub(crate) fn new(store: Store) -> (Self, impl Future<Output = ()>) {
        let (changes, mut queue) = mpsc::channel(MAX_BATCH);
        let records = Self { store: store.clone(), changes, space: Table::Records.key(&[]) };
        let writer = async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, MAX_BATCH).await > 0 {
                let made = write(&store, &batch).await;
                for (nth, change) in batch.drain(..).enumerate() {
                    _ = change.reply.send(made.as_ref().map(|made| made[nth]).map_err(Error::clone));
                }
            }
        };
        (records, writer)
    }

    /// One space of a store's records, which takes no write.
    pub(crate) fn read_only(store: &Store, name: &str) -> Self {
        Self::new(store.clone()).0.space(name)
    }

    pub(crate) fn space(&self, name: &str) -> Self {
        Self { space: Table::Records.key(&[name.as_bytes(), &[0]]), ..self.clone() }
    }

    fn key(&self, key: &[u8]) -> Key {
        [&self.space, key].concat()
    }

    /// The record with this key.
    pub async fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        self.store.get(self.key(key)).await
    }

    /// The first records whose keys begin with `prefix` and come after `after`, in order.
    pub async fn list(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, Vec<u8>)>, Error> {
        let rows = self.store.scan(under(self.key(prefix), after.map(|key| self.key(key))), limit).await?;
        Ok(rows.into_iter().map(|(mut key, value)| (key.split_off(self.space.len()), value)).collect())
    }

    /// Writes a record, whatever is there.
    pub async fn put(&self, key: &[u8], value: Vec<u8>) -> Result<(), Error> {
        self.change(key, None, Some(value)).await.map(drop)
    }

    /// Replaces a record if it is as expected, and says whether it was. `None` stands for no record. It is one step for all the
    /// gateways on a store.
    pub async fn swap(
        &self,
        key: &[u8],
        expected: Option<Vec<u8>>,
        value: Option<Vec<u8>>,
    ) -> Result<bool, Error> {
        self.change(key, Some(expected), value).await
    }

    async fn change(
        &self,
        key: &[u8],
        expected: Option<Option<Value>>,
        value: Option<Value>,
    ) -> Result<bool, Error> {
        let (reply, answer) = oneshot::channel();
        _ = self.changes.send(Change { key: self.key(key), expected, value, reply }).await;
        answer.await.unwrap_or_else(|_| Err(Error::Unavailable("the gateway is stopping".into())))
    }
}

async fn write(store: &Store, batch: &[Change]) -> Result<Vec<bool>, Error> {
    let transaction = store.begin(Lock::Records).await?;
    let stored = transaction.get_many(batch.iter().map(|change| change.key.clone()).collect()).await?;
    let (mut writes, mut made) = (Writes::new(), Vec::new());
    for (Change { key, expected, value, .. }, stored) in batch.iter().zip(&stored) {
        let holds = expected.as_ref().is_none_or(|expected| expected == writes.get(key).unwrap_or(stored));
        if holds {
            writes.insert(key.clone(), value.clone());
        }
        made.push(holds);
    }
    transaction.commit(writes).await?;
    Ok(made)
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{ClientId, NetworkId};
    use futures_util::future::join_all;

    use super::*;
    use crate::config::Place;

    #[tokio::test]
    async fn one_of_many_swaps_in_a_commit_wins_and_no_other_space_sees_it() {
        let folder = tempfile::tempdir().unwrap();
        let store =
            Store::open(&Place::Folder(folder.path().into()), NetworkId::ZERO, ClientId(0)).await.unwrap();
        let (all, writer) = Records::new(store);
        tokio::spawn(writer);
        let (own, other) = (all.space("ab"), all.space("a"));
        let made = join_all((0..50).map(|nth| own.swap(b"key", None, Some(vec![nth])))).await;
        let winners = Vec::from_iter((0..50).filter(|&nth| made[usize::from(nth)] == Ok(true)));
        assert_eq!(own.list(b"k", None, 9).await.unwrap(), [(b"key".to_vec(), winners)]);
        assert_eq!(own.list(b"k", Some(b"key"), 9).await.unwrap(), []);
        assert_eq!(other.list(b"", None, 9).await.unwrap(), []);
    }
}
