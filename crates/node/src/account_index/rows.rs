//! The rows of a run's six tables.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::state_tree::Record;
use epochal_protocol::{Hash, LIST_RECORDS, Link, List, Reference};
use xxhash_rust::xxh3::xxh3_64;

use super::table::{Key, Row, put, take};

/// How many tables a run has.
pub const TABLES: usize = 6;

fn put_plain(out: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(out).expect("encoding into memory cannot fail");
}

/// What some entries did to an account. Both sums wrap, so `net` may stand for a loss.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sum {
    /// The movements that named it.
    pub lines: u64,
    /// The change in its balance.
    pub net: u64,
}

impl Sum {
    pub fn plus(self, other: Self) -> Self {
        Self { lines: self.lines.wrapping_add(other.lines), net: self.net.wrapping_add(other.net) }
    }

    pub fn minus(self, other: Self) -> Self {
        Self { lines: self.lines.wrapping_sub(other.lines), net: self.net.wrapping_sub(other.net) }
    }
}

/// An entry that names an account.
#[derive(Clone, Copy)]
pub struct Posted {
    pub account: u64,
    pub position: u64,
    /// Of the run's entries up to and including this one. So two look-ups give the sum of any range.
    pub sum: Sum,
}

impl Posted {
    /// The sum of a row, or of no entries.
    pub fn sum_of(row: Option<&Self>) -> Sum {
        row.map(|row| row.sum).unwrap_or_default()
    }
}

impl Row for Posted {
    const TABLE: usize = 0;
    const IS_IN_RANGE: bool = true;

    fn key(&self) -> Key {
        (self.account, self.position)
    }

    fn is_unusual(&self, previous: Option<&Self>) -> bool {
        self.sum.minus(Self::sum_of(previous)).lines != 1
    }

    fn write(&self, previous: Option<&Self>, out: &mut Vec<u8>) {
        let Sum { lines, net } = self.sum.minus(Self::sum_of(previous));
        if lines != 1 {
            put(out, lines);
        }
        // Zigzag coding keeps a small loss short.
        put(out, net << 1 ^ (net as i64 >> 63) as u64);
    }

    fn read(
        (account, position): Key,
        is_unusual: bool,
        previous: Option<&Self>,
        input: &mut &[u8],
    ) -> Option<Self> {
        let (lines, zigzag) = (if is_unusual { take(input)? } else { 1 }, take(input)?);
        let step = Sum { lines, net: zigzag >> 1 ^ (zigzag & 1).wrapping_neg() };
        Some(Self { account, position, sum: Self::sum_of(previous).plus(step) })
    }

    fn after(self, earlier: &Self) -> Self {
        Self { sum: earlier.sum.plus(self.sum), ..self }
    }
}

/// An entry with a movement whose reference has this hash. Only the entry shows whether it is the reference that is sought.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mention {
    pub hash: u64,
    pub position: u64,
}

impl Mention {
    /// It has 32 bits.
    pub fn hash_of(reference: &Reference) -> u64 {
        xxh3_64(&reference.0) >> 32
    }
}

impl Row for Mention {
    const TABLE: usize = 1;
    const IS_IN_RANGE: bool = true;

    fn key(&self) -> Key {
        (self.hash, self.position)
    }

    fn write(&self, _: Option<&Self>, _: &mut Vec<u8>) {}

    fn read((hash, position): Key, _: bool, _: Option<&Self>, _: &mut &[u8]) -> Option<Self> {
        Some(Self { hash, position })
    }
}

/// The time of a block, and the first of its entries that the run has.
#[derive(Clone, Copy)]
pub struct Timed {
    pub time: u64,
    pub position: u64,
}

impl Row for Timed {
    const TABLE: usize = 2;
    const IS_IN_RANGE: bool = false;

    fn key(&self) -> Key {
        (0, self.time)
    }

    fn write(&self, previous: Option<&Self>, out: &mut Vec<u8>) {
        put(out, self.position.wrapping_sub(previous.map_or(0, |row| row.position)));
    }

    fn read((_, time): Key, _: bool, previous: Option<&Self>, input: &mut &[u8]) -> Option<Self> {
        Some(Self { time, position: take(input)?.wrapping_add(previous.map_or(0, |row| row.position)) })
    }
}

/// One account of one item of a client's list. An item that names none has one row, with account 0.
#[derive(Clone, Copy)]
pub struct Listed {
    pub client: u64,
    /// The item's key.
    pub key: u64,
    /// The item's index in the whole list. So a reader sees whether a hole has any of this client's items.
    pub nth: u64,
    pub account: u64,
}

impl Listed {
    fn usual_nth(key: u64, previous: Option<&Self>) -> u64 {
        previous.map_or(0, |previous| previous.nth.wrapping_add((previous.key != key).into()))
    }

    /// An item's accounts ascend, so each but the first is written as a step.
    fn base(key: u64, previous: Option<&Self>) -> u64 {
        previous.filter(|previous| previous.key == key).map_or(0, |previous| previous.account)
    }
}

impl Row for Listed {
    const TABLE: usize = 3;
    const IS_IN_RANGE: bool = true;

    fn key(&self) -> Key {
        (self.client, self.key)
    }

    fn is_unusual(&self, previous: Option<&Self>) -> bool {
        self.nth != Self::usual_nth(self.key, previous)
    }

    fn write(&self, previous: Option<&Self>, out: &mut Vec<u8>) {
        if self.is_unusual(previous) {
            put(out, self.nth);
        }
        put(out, self.account.wrapping_sub(Self::base(self.key, previous)));
    }

    fn read(
        (client, key): Key,
        is_unusual: bool,
        previous: Option<&Self>,
        input: &mut &[u8],
    ) -> Option<Self> {
        let nth = if is_unusual { take(input)? } else { Self::usual_nth(key, previous) };
        Some(Self { client, key, nth, account: take(input)?.wrapping_add(Self::base(key, previous)) })
    }
}

/// The hashes at the two ends of a client's consecutive items in a run. A run has one for a client, unless entries were lost.
#[derive(Clone, Copy)]
pub struct Span {
    pub client: u64,
    /// The index of the first item, and the value of the lowest chain before it.
    pub first: u64,
    pub chain: Hash,
    /// The list after the last.
    pub list: List,
}

/// How many of its chains a list of this length uses.
fn chains_used(count: u64) -> usize {
    count.checked_ilog(List::STRIDE).map_or(0, |level| level as usize + 1).min(LIST_RECORDS as usize - 1)
}

impl Row for Span {
    const TABLE: usize = 4;
    const IS_IN_RANGE: bool = false;

    fn key(&self) -> Key {
        (self.client, self.first)
    }

    fn write(&self, _: Option<&Self>, out: &mut Vec<u8>) {
        put(out, self.list.count() - self.first);
        out.extend_from_slice(if self.first > 0 { &self.chain.0 } else { &[] });
        out.extend_from_slice(self.list.to_records()[1..=chains_used(self.list.count())].as_flattened());
    }

    fn read((client, first): Key, _: bool, _: Option<&Self>, input: &mut &[u8]) -> Option<Self> {
        let (count, mut records) = (first.checked_add(take(input)?)?, [Record::default(); _]);
        let chain = if first > 0 { Hash::deserialize(input).ok()? } else { Hash::ZERO };
        records[0][..8].copy_from_slice(&count.to_le_bytes());
        let chains = records[1..][..chains_used(count)].as_flattened_mut();
        chains.copy_from_slice(input.split_off(..chains.len())?);
        Some(Self { client, first, chain, list: List::from_records(&records) })
    }

    fn absorb(&mut self, next: &Self) -> bool {
        let follows = (self.list.count(), self.list.lowest_chain()) == (next.first, next.chain);
        if follows {
            self.list = next.list;
        }
        follows
    }
}

/// A link of one of a list's upper chains. Those of the lowest are worked out from the items.
#[derive(Clone, Copy)]
pub struct Linked {
    /// Its chain, and its index in that.
    pub key: Key,
    pub link: Link,
}

impl Linked {
    pub fn key_of(client: u64, level: u8, index: u64) -> Key {
        (client << 3 | u64::from(level), index)
    }
}

impl Row for Linked {
    const TABLE: usize = 5;
    const IS_IN_RANGE: bool = false;

    fn key(&self) -> Key {
        self.key
    }

    fn write(&self, _: Option<&Self>, out: &mut Vec<u8>) {
        put_plain(out, &self.link);
    }

    fn read(key: Key, _: bool, _: Option<&Self>, input: &mut &[u8]) -> Option<Self> {
        Some(Self { key, link: Link::deserialize(input).ok()? })
    }
}
