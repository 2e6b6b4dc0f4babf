//! An event's place in the stream.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{AccountId, Movement, NetworkId, PaymentId, Position, limits};

use crate::error::Error;

/// Above every number that a store of format 1 gave an event.
const FIRST_PLACE: u64 = 1_000_000_000_000_000;
/// Room for both sides of each movement of an entry.
const PLACES_IN_ENTRY: u64 = 10_000;
/// The places that may share a [row of the store](crate::events::runs).
pub const STRETCH: u64 = 200;
const _: () = assert!(PLACES_IN_ENTRY.is_multiple_of(STRETCH) && FIRST_PLACE.is_multiple_of(STRETCH));
/// Callers get places as if the log began at a position below this, which follows from the network's id. As many entries again fit
/// below 2^53.
const MAX_SHIFT: u64 = 400_000_000_000;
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
        Self(Self::before_line(PaymentId { position, index: movement.index }).0 + 1 + side)
    }

    /// The place just before the events of a movement.
    pub(crate) fn before_line(line: PaymentId) -> Self {
        Self(Self::before(line.position).0 + 2 * u64::from(line.index))
    }

    /// The place after all the events of earlier entries, and before those of this one.
    pub(crate) fn before(position: Position) -> Self {
        Self(FIRST_PLACE + position.0 * PLACES_IN_ENTRY)
    }

    /// Its [stretch](STRETCH), which has both sides of each of its movements. It must not be 0.
    pub(crate) fn stretch(self) -> Range<Self> {
        let last = self.0.next_multiple_of(STRETCH);
        Self(last + 1 - STRETCH)..Self(last + 1)
    }

    /// What a caller is given. A network that is founded from an export counts its positions anew, and must take no older cursor.
    pub(crate) fn shown(self, network: NetworkId) -> String {
        (if self.0 < FIRST_PLACE { self.0 } else { self.0 + shift(network) }).to_string()
    }

    /// Reads what a caller was [given](Self::shown). Another network's fails, or lies far beyond the end of the log.
    pub(crate) fn read(shown: u64, network: NetworkId) -> Result<Self, Error> {
        match shown.checked_sub(shift(network)) {
            _ if shown < FIRST_PLACE => Ok(Self(shown)),
            Some(place @ FIRST_PLACE..) => Ok(Self(place)),
            _ => Err(Error::Invalid(format!("the cursor {shown} is not this network's; read from 0"))),
        }
    }

    pub(crate) fn is_number(self) -> bool {
        (1..FIRST_PLACE).contains(&self.0)
    }

    /// The last entry that it has reached. A number names none.
    pub(crate) fn position(self) -> Position {
        Position(self.0.saturating_sub(FIRST_PLACE + 1) / PLACES_IN_ENTRY)
    }
}

fn shift(network: NetworkId) -> u64 {
    u64::from_be_bytes(*network.0.first_chunk().expect("an id has 32 bytes")) % MAX_SHIFT * PLACES_IN_ENTRY
}
