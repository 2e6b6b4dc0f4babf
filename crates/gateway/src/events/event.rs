//! One event, and its place in the stream.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{AccountId, ClientId, Currency, Hold, Movement, PaymentId, Position, Request, Time};

/// An event's number in its store, from 1. So 0 stands before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Cursor(pub u64);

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
}

/// A page of events.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Events {
    /// The oldest is first.
    pub events: Vec<Event>,
    /// The cursor after which the next page begins.
    pub next: Cursor,
}
