//! The pending orders in the store. Every gateway on the store sends them, and deletes one once its key is used.
//!
//! Writers do not wait for each other. A row that is written twice, or again after its key was used, only costs a repeat.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{Time, codec};
use tokio::sync::{mpsc, oneshot};

use super::flight::Flight;
use super::readings::Sight;
use crate::error::Error;
use crate::presence::Presence;
use crate::signed::{Keyed, Signed};
use crate::store::keys::{Key, Lock, Table, Value, Writes};
use crate::store::transactions::{Store, Transaction};

const MAX_BATCH: usize = 1024;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Row {
    pub written: Time,
    pub place: Key,
    pub unless: Option<Key>,
    pub signed: Signed,
    /// What its gateway knew when the order was last known to be wanted. A row of release 0.4.0 ends before this.
    #[borsh(deserialize_with = "unless_at_end")]
    pub sight: Option<Sight>,
}

fn unless_at_end(reader: &mut impl Read) -> io::Result<Option<Sight>> {
    let mut rest = Vec::new();
    reader.read_to_end(&mut rest)?;
    if rest.is_empty() { Ok(None) } else { borsh::from_slice(&rest) }
}

impl Row {
    pub fn new(key: &Keyed, unless: Option<Key>, signed: Signed, sight: Option<Sight>) -> Self {
        Self { written: epochal_client::now(), place: key.place.clone(), unless, signed, sight }
    }
}

/// Two callers' orders under a shared key have a row each, since one may be vetoed and the other not.
pub fn row_key(key: &Keyed, unless: Option<&Key>) -> Key {
    Table::Journal.key(&[&key.tag.whole.0, unless.map_or(&[], Vec::as_slice)])
}

/// The call that waits for a new row, and where it hears of that.
type Reply = (Presence, oneshot::Sender<Result<(), Error>>);
type Change = (Key, Option<Value>, Option<Reply>);

/// Each flight has few changes waiting, so the flights bound the queue.
pub struct Journal(mpsc::UnboundedSender<Change>);

/// Commits the changes in their order. An update makes no row: the store may have gone back, and a look-up found the key free since.
async fn write(transaction: Transaction, batch: &mut [Change]) -> Result<(), Error> {
    let is_update = |(_, value, reply): &Change| value.is_some() && reply.is_none();
    let updated = Vec::from_iter(batch.iter().filter(|it| is_update(it)).map(|(key, ..)| key.clone()));
    let found = if updated.is_empty() { Vec::new() } else { transaction.get_many(updated).await? };
    let (mut found, mut writes) = (found.into_iter(), Writes::new());
    for change in batch {
        let was_stored = is_update(change).then(|| found.next().flatten().is_some());
        if was_stored.is_none_or(|was_stored| writes.get(&change.0).map_or(was_stored, Option::is_some)) {
            writes.insert(std::mem::take(&mut change.0), change.1.take());
        }
    }
    transaction.commit(writes).await
}

impl Journal {
    /// The journal, and the task that writes it. The changes that come during one commit share the next.
    pub fn new(store: Store) -> (Self, impl Future<Output = ()>) {
        let (changes, mut queue) = mpsc::unbounded_channel::<Change>();
        let writer = async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, MAX_BATCH).await > 0 {
                let transaction = store.begin(Lock::Journal).await;
                // A look-up waits only for a write that has its lock. So a call that ended before that must leave no row.
                let calls = Vec::from_iter(batch.iter().filter_map(|it| Some(it.2.as_ref()?.0.clone())));
                let calls = Presence::confirmed(calls).await;
                batch.retain(|it| {
                    it.2.as_ref().is_none_or(|(call, reply)| calls.contains(call) && !reply.is_closed())
                });
                let written = async { write(transaction?, &mut batch).await }.await;
                if let Err(error) = &written {
                    tracing::warn!(%error, "cannot write to the journal of pending orders");
                }
                batch.drain(..).filter_map(|it| it.2).for_each(|(_, reply)| _ = reply.send(written.clone()));
            }
        };
        (Self(changes), writer)
    }

    /// Returns once the row is durable. If this is dropped or the call ends before the write has begun, there is none.
    pub async fn put(&self, key: &Keyed, row: Row, call: Presence) -> Result<(), Error> {
        let (reply, answer) = oneshot::channel();
        self.queue(key, row, Some((call.clone(), reply)));
        answer
            .await
            .unwrap_or_else(|_| call.check().and(Err(Error::Unavailable("the gateway is stopping".into()))))
    }

    /// Gives a flight's row another request, if the store still has that row.
    pub fn update(&self, key: &Keyed, row: Row) {
        self.queue(key, row, None);
    }

    fn queue(&self, key: &Keyed, row: Row, reply: Option<Reply>) {
        _ = self.0.send((row_key(key, row.unless.as_ref()), Some(codec::encode(&row)), reply));
    }

    pub fn delete(&self, flight: &Flight) {
        _ = self.0.send((row_key(&flight.key, flight.draft.unless.as_ref()), None, None));
    }
}

#[test]
fn a_row_is_read_with_or_without_its_last_field() {
    use epochal_protocol::{ClientId, Operation, Position, RequestId, Sender, Sequence};
    let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(1) };
    let request = crate::signer::unsigned(id, &Operation::Void, None).unwrap();
    let old =
        codec::encode(&(Time(1), vec![7u8], None::<Key>, Signed::new(None, request, crate::State::Pending)));
    let (row, sight) =
        (codec::decode::<Row>(&old).unwrap(), Some(Sight { position: Position(9), ..Sight::default() }));
    assert_eq!(row.sight, None);
    assert_eq!(codec::decode::<Row>(&codec::encode(&Row { sight, ..row })).unwrap().sight, sight);
}
