//! The pending orders in the store. Every gateway on the store sends them, and deletes one once its key is used.
//!
//! Writers do not wait for each other. A row that is written twice, or again after its key was used, only costs a repeat.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{Time, codec};
use tokio::sync::{mpsc, oneshot};

use super::flight::Flight;
use crate::error::Error;
use crate::signed::{Keyed, Signed};
use crate::store::keys::{Key, Lock, Table, Value, Writes};
use crate::store::transactions::Store;

const MAX_BATCH: usize = 1024;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Row {
    pub written: Time,
    pub place: Key,
    pub unless: Option<Key>,
    pub signed: Signed,
}

/// Two callers' orders under a shared key have a row each, since one may be vetoed and the other not.
pub fn row_key(key: &Keyed, unless: Option<&Key>) -> Key {
    Table::Journal.key(&[&key.tag.whole.0, unless.map_or(&[], Vec::as_slice)])
}

type Reply = oneshot::Sender<Result<(), Error>>;
type Change = (Key, Option<Value>, Option<Reply>);

/// Each flight has few changes waiting, so the flights bound the queue.
pub struct Journal(mpsc::UnboundedSender<Change>);

impl Journal {
    /// The journal, and the task that writes it. The changes that come during one commit share the next.
    pub fn new(store: Store) -> (Self, impl Future<Output = ()>) {
        let (changes, mut queue) = mpsc::unbounded_channel::<Change>();
        let writer = async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, MAX_BATCH).await > 0 {
                let transaction = store.begin(Lock::Journal).await;
                // A look-up waits only for a write that has its lock. So a call that ended before that must leave no row.
                batch.retain(|(_, _, reply)| !reply.as_ref().is_some_and(Reply::is_closed));
                let (writes, replies): (Writes, Vec<_>) =
                    batch.drain(..).map(|(key, value, reply)| ((key, value), reply)).unzip();
                let written = async { transaction?.commit(writes).await }.await;
                if let Err(error) = &written {
                    tracing::warn!(%error, "cannot write to the journal of pending orders");
                }
                replies.into_iter().flatten().for_each(|reply| _ = reply.send(written.clone()));
            }
        };
        (Self(changes), writer)
    }

    /// Returns once the row is durable. If this is dropped before the write has begun, there is none.
    pub async fn put(&self, key: &Keyed, unless: Option<Key>, signed: Signed) -> Result<(), Error> {
        let (reply, answer) = oneshot::channel();
        self.queue(key, unless, signed, Some(reply));
        answer.await.unwrap_or_else(|_| Err(Error::Unavailable("the gateway is stopping".into())))
    }

    /// Gives a flight's row another request.
    pub fn update(&self, flight: &Flight, signed: Signed) {
        self.queue(&flight.key, flight.draft.unless.clone(), signed, None);
    }

    fn queue(&self, key: &Keyed, unless: Option<Key>, signed: Signed, reply: Option<Reply>) {
        let at = row_key(key, unless.as_ref());
        let row = Row { written: epochal_client::now(), place: key.place.clone(), unless, signed };
        _ = self.0.send((at, Some(codec::encode(&row)), reply));
    }

    pub fn delete(&self, flight: &Flight) {
        _ = self.0.send((row_key(&flight.key, flight.draft.unless.as_ref()), None, None));
    }
}
