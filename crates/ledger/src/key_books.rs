//! The rules of [key books](KeyBook), which stop a key that was used after its signer last checked.
//!
//! Each use of a key, and each probe, leaves a *stamp* in the key's bucket: the entry's position, and a fingerprint of the key. A bucket
//! has three stamps, and a fourth position that stands for every key, which is that of the latest stamp that was pushed out. So a key's
//! stamp is never forgotten. Another key can only make it look later, which costs its signer one more check.

use epochal_protocol::state_tree::Record;
use epochal_protocol::{
    BookHead, BookedKeys, ClientId, KeyBook, KeyChain, KeyRecord, KeyTag, Outcome, Position, Refusal,
    Request, Sender, Sequence, Transfer,
};

use crate::context::{ExecutionContext, Failure, require};
use crate::layout::{Heap, Records, spread};
use crate::limits::MAX_KEY_BOOKS;
use crate::operations::accounts;
use crate::operations::clients::Client;
use crate::registry::Registry;
use crate::state::Damage;
use crate::tags::{self, Search};

/// A stamp has its fingerprint in these low bits, and its position above them.
const FINGERPRINT_BITS: u32 = 12;

/// Three stamps, the latest first, and the position that stands for every key.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Bucket([u64; 3], u64);

impl Bucket {
    fn read(record: &Record) -> Self {
        let word = |nth: usize| u64::from_le_bytes(record.as_chunks().0[nth]);
        Self([0, 1, 2].map(word), word(3))
    }

    fn to_record(self) -> Record {
        let Self([a, b, c], rest) = self;
        [a, b, c, rest].map(u64::to_le_bytes).as_flattened().try_into().expect("four words make a record")
    }

    fn find(self, fingerprint: u64) -> Option<usize> {
        self.0.iter().position(|stamp| stamp % (1 << FINGERPRINT_BITS) == fingerprint)
    }

    /// No key with this fingerprint has been stamped later than this.
    fn latest(self, fingerprint: u64) -> Position {
        Position(self.find(fingerprint).map_or(self.1, |nth| self.1.max(self.0[nth] >> FINGERPRINT_BITS)))
    }

    fn stamp(&mut self, fingerprint: u64, position: Position) {
        assert!(position.0 >> (u64::BITS - FINGERPRINT_BITS) == 0, "no log grows so long");
        let replaced = self.find(fingerprint).unwrap_or_else(|| {
            self.1 = self.1.max(self.0[2] >> FINGERPRINT_BITS);
            2
        });
        self.0.copy_within(..replaced, 1);
        self.0[0] = position.0 << FINGERPRINT_BITS | fingerprint;
    }
}

/// A key's bucket and fingerprint. A tag is a hash already, and a client whose tags collide delays only itself.
fn place_of(KeyTag(tag): KeyTag) -> (u16, u64) {
    let [first, second] = [0, 1].map(|half| u64::from_le_bytes(tag.as_chunks().0[half]));
    let mixed = (first ^ second).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed >> 48) as u16, (mixed >> (48 - FINGERPRINT_BITS)) % (1 << FINGERPRINT_BITS))
}

/// The sender's book, if it is a client that has one.
pub fn of(
    registry: &Registry,
    records: &mut impl Records,
    sender: Sender,
) -> Result<Option<KeyBook>, Damage> {
    match (sender, registry.window_of(sender)) {
        (Sender::Client(_), Some(slot)) => Ok(KeyBook::of(&records.record(slot)?)),
        _ => Ok(None),
    }
}

pub fn head(records: &mut impl Records, book: KeyBook) -> Result<BookHead, Damage> {
    Ok(BookHead::from_records(&[records.record(book.head())?, records.record(book.head() + 1)?]))
}

/// Takes the room for a book, and has a client's window name it. Returns the records to write, for a book that begins with this chain.
pub fn allot(
    heap: &mut Heap,
    window: &mut Record,
    chain: KeyChain,
    salt: impl FnOnce(u64) -> [u8; 16],
) -> [(u64, Record); 3] {
    heap.align(KeyBook::ALIGNMENT);
    let book = KeyBook(heap.take(KeyBook::RECORDS));
    book.name_in(window);
    let ([counts, digest], at) = (BookHead { chain, inherited: chain.count }.to_records(), book.head());
    // Without the salt, the hash of a small book would confirm a guess of its keys.
    [(at, counts), (at + 1, digest), (at + 2, spread(&salt(at), 1)[0])]
}

/// The client's book, which is opened if it has none.
fn open(context: &mut ExecutionContext, client: ClientId) -> Result<KeyBook, Failure> {
    let slot = context.registry.window_of(Sender::Client(client)).expect("its request is eligible");
    let mut window = context.state.get(slot)?;
    if KeyBook::of(&window).is_none() {
        require(context.registry.header.heap.is_open_to_members(), Refusal::TooManyKeyBooks)?;
        require(
            tags::count_book(context, Client::read(&window).member, MAX_KEY_BOOKS)?,
            Refusal::TooManyKeyBooks,
        )?;
        let mut heap = context.registry.header.heap;
        let written = allot(&mut heap, &mut window, KeyChain::EMPTY, |address| context.salt_for(address));
        context.edit().header.heap = heap;
        written
            .into_iter()
            .chain([(slot, window)])
            .try_for_each(|(at, record)| context.state.put(at, record))?;
    }
    Ok(KeyBook::of(&window).expect("it has been opened"))
}

/// One request's work on its book.
struct Pen {
    book: KeyBook,
    head: BookHead,
    checked_through: Position,
    sequence: Sequence,
    position: Position,
}

impl Pen {
    /// Stamps a key. If it `is_a_use`, that happens only if the key is not behind, and the key then gets its record.
    fn write(&mut self, context: &mut ExecutionContext, tag: KeyTag, is_a_use: bool) -> Result<(), Failure> {
        let (index, fingerprint) = place_of(tag);
        let mut bucket = Bucket::read(&context.state.get(self.book.bucket(index))?);
        if is_a_use {
            require(
                (bucket.latest(fingerprint)..self.position).contains(&self.checked_through),
                Refusal::Behind,
            )?;
            let record = KeyRecord { tag, sequence: self.sequence, position: self.position }.to_record();
            context.state.put(self.book.record(self.head.chain.count), record)?;
            self.head.chain.push(&record);
        }
        bucket.stamp(fingerprint, self.position);
        Ok(context.state.put(self.book.bucket(index), bucket.to_record())?)
    }

    fn finish(self, context: &mut ExecutionContext) -> Result<(), Damage> {
        (self.book.head()..)
            .zip(self.head.to_records())
            .try_for_each(|(at, record)| context.state.put(at, record))
    }
}

/// Applies the book's rules to a request whose entry gets this position. `searches` are those of its tags in the tree of permanent tags.
///
/// It gives the request's outcome, unless the request has one key and is now to be performed like any other. The transfers of a request
/// with several keys are made here, each as soon as its key has passed.
pub fn rule(
    context: &mut ExecutionContext,
    (request, keys): (&Request, BookedKeys),
    transfers: &[Transfer],
    position: Position,
    searches: &mut impl Iterator<Item = Search>,
) -> Result<Option<Outcome>, Failure> {
    let Sender::Client(client) = request.id().sender else {
        unreachable!("only a client's request has such keys")
    };
    let look_up = |tag| tags::first_use(context, (request.id().sender, tag), searches.next());
    let firsts = keys.tags().map(look_up).collect::<Result<Vec<_>, _>>()?;
    let book = open(context, client)?;
    let (head, checked_through) = (head(context.state, book)?, keys.checked_through);
    let mut pen = Pen { book, head, checked_through, sequence: request.id().sequence, position };
    if let ([first], Some(tag)) = (&firsts[..], keys.tags().next()) {
        if let Some(first) = *first {
            return Ok(Some(Outcome::Repeated { first }));
        }
        pen.write(context, tag, !request.only_asks_at(context.time))?;
        return Ok(pen.finish(context).map(|()| None)?);
    }

    context.state.prefetch(keys.tags().map(|tag| book.bucket(place_of(tag).0)))?;
    let (is_late, mut refused) = (request.deadline().is_some_and(|it| context.time >= it), Vec::new());
    for (index, ((tag, first), transfer)) in (0..).zip(keys.tags().zip(firsts).zip(transfers)) {
        let mut run = || {
            require(first.is_none(), Refusal::KeyInUse)?;
            pen.write(context, tag, true)?;
            require(!is_late, Refusal::Late)?;
            accounts::pay(context, client, transfer)
        };
        match run() {
            Ok(_) => {}
            Err(Failure::Refused(refusal)) => refused.push((index, refusal)),
            Err(damage) => return Err(damage),
        }
    }
    pen.finish(context)?;
    Ok(Some(if refused.is_empty() { Outcome::Done } else { Outcome::PartlyRefused(refused) }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_never_forgets_a_stamp_and_is_exact_for_its_last_three() {
        // Each digit in base 5 is the fingerprint of one stamp.
        for history in 0..5_u64.pow(7) {
            let (mut bucket, mut last) = (Bucket::default(), [0; 5]);
            for position in 1..=7 {
                let fingerprint = history / 5_u64.pow(position - 1) % 5;
                bucket.stamp(fingerprint, Position(position.into()));
                bucket = Bucket::read(&bucket.to_record());
                last[fingerprint as usize] = u64::from(position);
                let mut latest = last;
                latest.sort_unstable();
                for (fingerprint, last) in (0..).zip(last) {
                    assert_eq!(bucket.latest(fingerprint).0, last.max(latest[1]), "{history}");
                }
            }
        }
    }
}
