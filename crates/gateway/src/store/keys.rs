//! The layout of the store. Numbers in keys are big-endian, so that they sort, and values are in Borsh.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::codec::{self, Malformed};

pub type Key = Vec<u8>;
pub type Value = Vec<u8>;
/// What a transaction changes. `None` deletes.
pub type Writes = BTreeMap<Key, Option<Value>>;

/// The first byte of a key.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Table {
    /// The format, the network and the client.
    Identity = b'i',
    /// Some random bytes, which tell the store from the client's others.
    Name = b'N',
    /// The import's account of the sequences that earlier releases may have signed under.
    NextSequence = b's',
    /// A key's tag, to its pending order.
    Journal = b'j',
    /// A number, to a copy of that chunk of the key file.
    KeyChunks = b'q',
    /// A caller's id and idempotency key, to the order that an earlier release signed.
    Orders = b'k',
    /// A sequence that an earlier release left with no outcome, to the key of the row with its request. The import deletes these.
    Pending = b'p',
    /// A tag that the import has given the ledger.
    Imported = b'm',
    /// A trace, to the count of the old requests with it that only the log had. A trace and a number, to one of those.
    Strays = b'b',
    /// What format 1 kept of its strays. Only the migration and the import read them.
    OldStrays = b't',
    /// A key in `Orders`, to the hash of the suspects that its caller was last told of.
    Doubts = b'd',
    /// In format 2, a key in `Orders` whose lost request may have been signed again and forgotten. Only the import reads it.
    Undecided = b'w',
    /// In format 2, one row if the log had or lacked a request whose key the store did not know. Only the import reads it.
    Keyless = b'K',
    /// The hash of a token, to the id of the caller that had it last.
    Tokens = b'n',
    /// How many events a store of format 1 numbered, and how many of those have moved to their places.
    LastNumber = b'c',
    /// A client, to the position after its last numbered event.
    NumberedFeeds = b'f',
    /// An event's number, to its cursor. Until it has moved, the event itself is here.
    Numbers = b'e',
    /// A client, to the position from which its feed has yet to be copied.
    Feeds = b'F',
    /// A client and the position after a [gap](crate::events::gaps) in its feed, to the same.
    Gaps = b'G',
    /// A cursor, to the [run of events](crate::events) that ends with it.
    Events = b'E',
    /// The cursor through which events may have been [pruned](crate::events::pruning).
    Pruned = b'P',
    /// A reference and a cursor, to that cursor. It follows that of the movement's other side, if one owner has both.
    References = b'r',
    /// The rest of that index: a node of a tree and a commit, to many references with their cursors.
    ReferenceTree = b'x',
    /// A hold's number, to its terms.
    Holds = b'h',
    /// An open hold's number and one of its accounts, to the event that placed it.
    OpenHolds = b'o',
    /// The name of a space and a key in it, to an interface's own record.
    Records = b'u',
    /// The first and the last commit of a database in a folder.
    Links = b'L',
}

/// From which end of a range its rows are read.
#[derive(Clone, Copy)]
pub enum Direction {
    Up,
    Down,
}

/// What a transaction excludes. Of all the gateways on a store, one at a time holds each, except the journal's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lock {
    /// Earlier releases sign under this one.
    Counter,
    /// For what only spares some work.
    Progress,
    Events,
    Records,
    /// It holds up no other writer, and only lets a reader wait for the write.
    Journal,
}

impl Lock {
    pub const COUNT: usize = 5;

    /// Whether a commit waits for the disk.
    pub fn is_durable(self) -> bool {
        self != Self::Progress
    }
}

impl Table {
    /// Whether a key is among those that [`Lock::Events`] guards. No transaction writes both those and others.
    pub fn is_of_events(key: &[u8]) -> bool {
        let tables = [
            Self::LastNumber,
            Self::NumberedFeeds,
            Self::Numbers,
            Self::Feeds,
            Self::Gaps,
            Self::Events,
            Self::Pruned,
            Self::References,
            Self::ReferenceTree,
            Self::Holds,
            Self::OpenHolds,
        ];
        tables.iter().any(|&table| key[0] == table as u8)
    }

    /// Whether a scan that begins at this key nearly always finds few rows, or none.
    pub fn has_short_runs(key: &[u8]) -> bool {
        [Self::References, Self::Gaps].iter().any(|&table| key[0] == table as u8)
    }

    pub fn key(self, parts: &[&[u8]]) -> Key {
        let mut key = Vec::with_capacity(1 + parts.iter().map(|part| part.len()).sum::<usize>());
        key.push(self as u8);
        parts.iter().for_each(|part| key.extend_from_slice(part));
        key
    }

    pub fn at(self, number: u64) -> Key {
        self.key(&[&number.to_be_bytes()])
    }
}

/// The keys that begin with `prefix`, and come after `after` if that is given.
pub fn under(prefix: Key, after: Option<Key>) -> Range<Key> {
    let last = prefix.iter().rposition(|&byte| byte < u8::MAX).expect("a key begins with a letter");
    let end = [&prefix[..last], &[prefix[last] + 1]].concat();
    let above = after.map(|key| [&key[..], &[0]].concat()).unwrap_or_default();
    above.clamp(prefix, end.clone())..end
}

/// A value that has the encodings of these end to end, in no more memory than they take.
pub fn join<T: BorshSerialize>(items: &[T]) -> Value {
    let length = |item| borsh::object_length(item).expect("it can be encoded");
    let mut row = Vec::with_capacity(items.iter().map(length).sum());
    items.iter().for_each(|item| item.serialize(&mut row).expect("memory takes every write"));
    row
}

/// What some rows have that [`join`] made, as it lies there.
pub fn split<'a, T: BorshDeserialize>(
    rows: impl IntoIterator<Item = &'a Value>,
) -> Result<Vec<T>, Malformed> {
    let mut items = Vec::new();
    for row in rows {
        let mut rest = &row[..];
        items.push(T::deserialize(&mut rest)?);
        while !rest.is_empty() {
            items.push(T::deserialize(&mut rest)?);
        }
    }
    Ok(items)
}

/// A stored count, which is 0 until it is first written.
pub fn count(value: Option<Value>) -> Result<u64, Malformed> {
    value.map_or(Ok(0), |bytes| codec::decode(&bytes))
}

#[test]
fn a_prefix_that_ends_in_the_highest_byte_covers_just_its_own_keys() {
    let range = under(vec![b'r', 7, 255], Some(vec![b'r', 7, 255, 3]));
    assert_eq!(range, vec![b'r', 7, 255, 3, 0]..vec![b'r', 8]);
}
