//! One event, and which events a reader wants.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{
    AccountId, ClientId, Currency, EncryptionKey, Entry, Hold, HoldId, Movement, MovementKind, PaymentId,
    Position, Reference, Request, Time,
};
use futures_util::{StreamExt, stream};

use crate::error::Error;
use crate::events::cursor::Cursor;
use crate::ledger::Ledger;
use crate::store::keys::{Key, Table};

/// How many netted payments have their details read at once.
const READS_AT_ONCE: usize = 8;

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
    /// Appends an entry's events for these accounts of one client, which are in order.
    pub(crate) async fn add_all(
        ledger: &Ledger,
        owner: ClientId,
        entry: &Entry,
        accounts: &[AccountId],
        events: &mut Vec<Self>,
    ) -> Result<(), Error> {
        let (position, time, placed) = (entry.position, entry.time, entry.hold_placed());
        let is_own = |account: &AccountId| accounts.binary_search(account).is_ok();
        let mut own = entry.movements();
        own.retain(|movement| movement.accounts().any(|it| is_own(&it)));
        // A netted payment's details are in the entry that queued it. If that is lost for good, the event goes without them.
        let queuing_of = |movement: &Movement| {
            let is_netted = matches!(movement.kind, MovementKind::NetCredit | MovementKind::NetDebit);
            is_netted.then(|| entry.queued_at(movement.index)).flatten()
        };
        let reads = stream::iter(Vec::from_iter(own.iter().filter_map(queuing_of)));
        let mut queuings = reads.map(|at| ledger.entry_unless_waived(at)).buffered(READS_AT_ONCE);
        for movement in own {
            let queuing = match queuing_of(&movement) {
                Some(_) => queuings.next().await.expect("each has a read")?,
                None => None,
            };
            let request = queuing.as_ref().unwrap_or(entry).request().map(|(request, _)| request);
            let details = request.and_then(|request| request.details()).map(|it| *it).unwrap_or_default();
            for account in movement.accounts().filter(is_own) {
                let unknown =
                    || Error::Unavailable(format!("the ledger does not show account {account} yet"));
                events.push(Self {
                    cursor: Cursor::of(position, &movement, account),
                    account,
                    owner,
                    currency: ledger.account(account).await?.ok_or_else(unknown)?.1,
                    position,
                    time,
                    movement,
                    placed,
                    reason: details.reason.clone(),
                    sealed: details.sealed.as_ref().and(request).cloned(),
                });
            }
        }
        Ok(())
    }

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

    /// Whether it is of a transfer that is no part of a hold.
    pub(crate) fn is_plain_transfer(&self) -> bool {
        self.movement.kind == MovementKind::Transfer && self.movement.hold.is_none()
    }
}

/// What a list of all open holds keeps of each, so that it takes little memory.
#[derive(Clone, Copy)]
pub struct OpenHold {
    /// That of the event which placed it.
    pub cursor: Cursor,
    pub id: HoldId,
    pub account: AccountId,
    pub currency: Currency,
    pub expires: Time,
    /// Its amount, if the account is its payee.
    pub offered: Option<u64>,
}

impl OpenHold {
    pub fn placed_by(event: &Event) -> Option<Self> {
        let (Event { cursor, account, currency, .. }, Hold { id, expires, transfer, .. }) =
            (event, event.placed?);
        let offered = event.is_incoming().then_some(transfer.amount);
        Some(Self { cursor: *cursor, id, account: *account, currency: *currency, expires, offered })
    }

    /// Its row in the index of open holds.
    pub fn key(id: HoldId, account: AccountId) -> Key {
        Table::OpenHolds.key(&[&id.0.to_be_bytes(), &account.0.to_be_bytes()])
    }
}

/// Which events a reader wants.
#[derive(Clone, Copy)]
pub enum Selection {
    All,
    /// Those with this reference.
    Search(Reference),
    /// The same, but [plain transfers](Event::is_plain_transfer) may be left out. That is far cheaper.
    Dealings(Reference),
}

impl Selection {
    pub fn fits(self, event: &Event) -> bool {
        match self {
            Self::All => true,
            Self::Search(reference) | Self::Dealings(reference) => {
                event.movement.reference == Some(reference)
            }
        }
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
