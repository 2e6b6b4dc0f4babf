//! An event's place in the stream.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{AccountId, Movement, Position, limits};

/// Above every number that a store of format 1 gave an event.
const FIRST_PLACE: u64 = 1_000_000_000_000_000;
/// Room for both sides of each movement of an entry.
const PLACES_IN_ENTRY: u64 = 10_000;
const _: () = assert!(2 * (limits::MAX_TRANSFERS + 2 * limits::MAX_NETTED) < PLACES_IN_ENTRY as usize);

/// An event's place in the log: its entry, its movement, and whether it is the payer's or the payee's. It depends on nothing else, so it
/// means the same in every store. 0 stands before the first.
///
/// A small one is instead the *number* that a store of format 1 gave an event, which only that store can look up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Cursor(pub u64);

impl Cursor {
    pub(crate) fn of(position: Position, movement: &Movement, account: AccountId) -> Self {
        let side = u64::from(movement.from != Some(account));
        Self(Self::before(position).0 + 1 + 2 * u64::from(movement.index) + side)
    }

    /// The place after all the events of earlier entries, and before those of this one.
    pub(crate) fn before(position: Position) -> Self {
        Self(FIRST_PLACE + position.0 * PLACES_IN_ENTRY)
    }

    pub(crate) fn is_number(self) -> bool {
        (1..FIRST_PLACE).contains(&self.0)
    }

    /// The last entry that it has reached. A number names none.
    pub(crate) fn position(self) -> Position {
        Position(self.0.saturating_sub(FIRST_PLACE + 1) / PLACES_IN_ENTRY)
    }
}
