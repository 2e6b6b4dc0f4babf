//! The BIC that each bank had at each event.
//!
//! The ledger proves only today's directory, so the store keeps its changes. They are written with the events, and only for positions
//! beyond all earlier events. So the answer for an event never changes, and is the same at each gateway of the store.

use std::collections::BTreeMap;

use epochal_protocol::codec::{self, Malformed};
use epochal_protocol::{MemberDirectory, MemberId, Position};

use crate::store::keys::{Key, Table, Value, Writes, count};

#[derive(Default)]
pub struct BicHistory {
    /// The highest position of any stored event.
    pub through: Position,
    /// A bank's BIC from a position on.
    changes: BTreeMap<(MemberId, Position), Option<String>>,
}

impl BicHistory {
    /// The changes come last, so they are read no earlier than the position that they must cover.
    pub fn keys() -> Vec<Key> {
        vec![Table::LastPosition.key(&[]), Table::Bics.key(&[])]
    }

    /// Takes the values of [`Self::keys`].
    pub fn decode(mut stored: Vec<Option<Value>>) -> Result<Self, Malformed> {
        let changes = stored.pop().flatten().map(|bytes| codec::decode(&bytes)).transpose()?;
        Ok(Self { through: Position(count(stored.pop().flatten())?), changes: changes.unwrap_or_default() })
    }

    pub fn at(&self, bank: MemberId, position: Position) -> Option<&String> {
        self.changes.range((bank, Position(0))..=(bank, position)).next_back()?.1.as_ref()
    }

    /// Gives this directory's BICs to the positions through `last` that have none yet.
    pub fn extend(mut self, last: Position, directory: &MemberDirectory, writes: &mut Writes) {
        if last <= self.through {
            return;
        }
        let known = self.changes.len();
        for (bank, listing) in (0..).map(MemberId).zip(&directory.members) {
            if self.at(bank, last) != listing.bic.as_ref() {
                self.changes.insert((bank, self.through.next()), listing.bic.clone());
            }
        }
        writes.insert(Table::LastPosition.key(&[]), Some(codec::encode(&last)));
        if self.changes.len() > known {
            writes.insert(Table::Bics.key(&[]), Some(codec::encode(&self.changes)));
        }
    }
}
