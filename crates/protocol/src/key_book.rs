//! A client's *key book*: idempotency keys that cost the ledger no lasting state, because their signer keeps them.
//!
//! The book has a count and a digest of all the client's keys, against which the signer proves its own copy, and the latest of those
//! keys. A request for the book says through which position its signer has found its keys unused. The ledger need only stop a key
//! that was used after that. `docs/reference/ledger.md` has the rules.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::state_tree::Record;
use crate::{Domain, Entry, Hash, KeyTag, Outcome, Position, Refusal, Sequence};

/// The one use of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyRecord {
    /// The key.
    pub tag: KeyTag,
    /// The sequence of the request that used it.
    pub sequence: Sequence,
    /// The position of that request's entry.
    pub position: Position,
}

impl KeyRecord {
    /// Its fields in order, with the numbers little-endian.
    pub fn to_record(self) -> Record {
        let mut record = Record::default();
        record[..16].copy_from_slice(&self.tag.0);
        record[16..].copy_from_slice([self.sequence.0, self.position.0].map(u64::to_le_bytes).as_flattened());
        record
    }

    /// The inverse of that.
    pub fn from_record(record: &Record) -> Self {
        let word = |nth: usize| u64::from_le_bytes(record.as_chunks().0[nth]);
        Self {
            tag: KeyTag(record.as_chunks().0[0]),
            sequence: Sequence(word(2)),
            position: Position(word(3)),
        }
    }
}

/// Stands for a client's first records, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyChain {
    /// How many they are.
    pub count: u64,
    /// The hash of the digest before the last of them, and of that record. It begins as zeros.
    pub digest: Hash,
}

impl KeyChain {
    /// That of no records.
    pub const EMPTY: Self = Self { count: 0, digest: Hash::ZERO };

    /// Adds the next record.
    pub fn push(&mut self, record: &Record) {
        *self = Self { count: self.count + 1, digest: Domain::KEY_CHAIN.join(&self.digest, &Hash(*record)) };
    }
}

/// The head of a key book.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BookHead {
    /// All of the client's records.
    pub chain: KeyChain,
    /// How many of them came with an export. The ring has none of those.
    pub inherited: u64,
}

impl BookHead {
    /// That of a client with no book.
    pub const EMPTY: Self = Self { chain: KeyChain::EMPTY, inherited: 0 };

    /// The two counts, and then the digest.
    pub fn to_records(self) -> [Record; 2] {
        let counts = [self.chain.count, self.inherited, 0, 0].map(u64::to_le_bytes);
        [counts.as_flattened().try_into().expect("four words make a record"), self.chain.digest.0]
    }

    /// The inverse of that.
    pub fn from_records([counts, digest]: &[Record; 2]) -> Self {
        let word = |nth: usize| u64::from_le_bytes(counts.as_chunks().0[nth]);
        Self { chain: KeyChain { count: word(0), digest: Hash(*digest) }, inherited: word(1) }
    }

    /// The number of the oldest record that the ring has.
    pub fn oldest_kept(self) -> u64 {
        self.chain.count.saturating_sub(KeyBook::RING).max(self.inherited)
    }
}

/// Where a book is in the state: the ring of its latest records, its buckets of stamps, and then its head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyBook(pub u64);

impl KeyBook {
    /// How many records the ring keeps.
    pub const RING: u64 = 1 << 18;
    /// How many buckets there are. Each is one record.
    pub const BUCKETS: u64 = 1 << 16;
    /// A book begins at a multiple of this, so that three bytes can name it.
    pub const ALIGNMENT: u64 = 1 << 16;
    /// How many addresses it takes.
    pub const RECORDS: u64 = Self::RING + Self::BUCKETS + Self::ALIGNMENT;

    /// The book that the last three bytes of a client's window name, if it has one.
    #[inline]
    pub fn of(window: &Record) -> Option<Self> {
        let place = u64::from(u32::from_le_bytes([window[29], window[30], window[31], 0]));
        (place > 0).then_some(Self(place * Self::ALIGNMENT))
    }

    /// Has a client's window name it.
    pub fn name_in(self, window: &mut Record) {
        window[29..].copy_from_slice(&(self.0 / Self::ALIGNMENT).to_le_bytes()[..3]);
    }

    /// The address of the record with this number, for as long as the ring has it.
    pub fn record(self, number: u64) -> u64 {
        self.0 + number % Self::RING
    }

    /// The address of a bucket.
    pub fn bucket(self, index: u16) -> u64 {
        self.0 + Self::RING + u64::from(index)
    }

    /// The address of the two records of its head. A salt follows them.
    pub fn head(self) -> u64 {
        self.0 + Self::RING + Self::BUCKETS
    }
}

impl Entry {
    /// The records that it added to its sender's key book, in order.
    pub fn key_records(&self) -> Vec<KeyRecord> {
        let Some((request, outcome)) = self.request() else { return Vec::new() };
        let Some(keys) = request.booked_keys().filter(|_| !request.only_asks_at(self.time)) else {
            return Vec::new();
        };
        let has_run = |index: u32| match outcome {
            Outcome::Repeated { .. } | Outcome::Refused(Refusal::Behind | Refusal::TooManyKeyBooks) => false,
            Outcome::PartlyRefused(refused) => !refused
                .binary_search_by_key(&index, |&(at, _)| at)
                .is_ok_and(|nth| matches!(refused[nth].1, Refusal::Behind | Refusal::KeyInUse)),
            _ => true,
        };
        let record = |(_, tag)| KeyRecord { tag, sequence: request.id().sequence, position: self.position };
        (0..).zip(keys.tags()).filter(|&(index, _)| has_run(index)).map(record).collect()
    }
}

/// The file in which an export has a book's latest records: the number of the first, the records, and the hash of both.
pub fn latest_keys_file(first: u64, records: &[Record]) -> Vec<u8> {
    let content = [&first.to_le_bytes(), records.as_flattened()].concat();
    [&content[..], &Domain::KEY_CHAIN.hash(&content).0].concat()
}

/// The inverse of that. It is `None` if the file is damaged.
pub fn read_latest_keys_file(file: &[u8]) -> Option<(u64, &[Record])> {
    let (content, hash) = file.split_last_chunk()?;
    let (first, records) =
        content.split_first_chunk().filter(|_| Domain::KEY_CHAIN.hash(content).0 == *hash)?;
    Some((u64::from_le_bytes(*first), records.as_chunks().0))
}
