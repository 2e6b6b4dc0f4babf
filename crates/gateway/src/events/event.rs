//! One event, and its rows in the store.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{
    AccountId, ClientId, Currency, EncryptionKey, Hold, Movement, MovementKind, PaymentId, Position, Request,
    Time, codec,
};

use crate::error::Error;
use crate::events::cursor::Cursor;
use crate::store::keys::{Key, Table, Value, Writes};
use crate::store::transactions::Store;

/// One movement, as one of its accounts saw it. A movement between two accounts of the gateway's makes two events.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Event {
    /// Its place in the stream.
    pub cursor: Cursor,
    /// The account.
    pub account: AccountId,
    /// The account's owner.
    pub owner: ClientId,
    /// The account's currency.
    pub currency: Currency,
    /// The position of its entry.
    pub position: Position,
    /// The time of its entry.
    pub time: Time,
    /// What moved, and why.
    pub movement: Movement,
    /// The hold that the entry placed.
    pub placed: Option<Hold>,
    /// The reason code that came with it.
    pub reason: Option<String>,
    /// The request, if it has sealed details. So the store holds no more than the log does.
    pub(crate) sealed: Option<Request>,
}

impl Event {
    /// The movement's id. That of a payment is what a return names.
    pub fn id(&self) -> PaymentId {
        PaymentId { position: self.position, index: self.movement.index }
    }

    /// By how much it changed the account's balance.
    pub fn change(&self) -> i128 {
        self.movement.change(self.account)
    }

    /// Whether the account is the payee. For each step of a hold, that is the hold's payee.
    pub fn is_incoming(&self) -> bool {
        self.movement.to == Some(self.account)
    }

    /// The keys to which its details are sealed.
    pub(crate) fn recipients(&self) -> impl Iterator<Item = EncryptionKey> {
        let sealed = self.sealed.as_ref().and_then(|request| request.details()?.sealed);
        sealed.into_iter().flat_map(|sealed| sealed.recipients).map(|recipient| recipient.key)
    }

    /// Its row in the index by reference.
    pub(crate) fn reference_key(&self) -> Option<Key> {
        Some(Table::References.key(&[&self.movement.reference?.0, &self.cursor.0.to_be_bytes()]))
    }

    /// Adds it, and its rows in the indexes.
    pub(crate) fn write(&self, writes: &mut Writes) {
        let Self { cursor, account, movement, placed, .. } = self;
        writes.insert(Table::Events.at(cursor.0), Some(codec::encode(self)));
        writes.extend(self.reference_key().map(|key| (key, Some(codec::encode(cursor)))));
        let Some(hold) = movement.hold else { return };
        let open = Table::OpenHolds.key(&[&hold.0.to_be_bytes(), &account.0.to_be_bytes()]);
        writes.insert(open, (movement.kind == MovementKind::Hold).then(|| codec::encode(self)));
        writes.extend(placed.map(|terms| (Table::Holds.at(hold.0), Some(codec::encode(&terms)))));
    }

    /// The events with these stored cursors.
    pub(crate) async fn at(store: &Store, cursors: Vec<Value>) -> Result<Vec<Self>, Error> {
        if cursors.is_empty() {
            return Ok(Vec::new());
        }
        let keys = cursors.iter().map(|cursor| Ok(Table::Events.at(codec::decode(cursor)?)));
        let keys = keys.collect::<Result<_, Error>>()?;
        store
            .get_many(keys)
            .await?
            .into_iter()
            .map(|row| Ok(codec::decode(&row.unwrap_or_default())?))
            .collect()
    }
}

/// A page of events.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Events {
    /// The oldest is first.
    pub events: Vec<Event>,
    /// The cursor after which the next page begins.
    pub next: Cursor,
}
