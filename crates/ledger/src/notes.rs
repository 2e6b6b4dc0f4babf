//! *Notes*: small values that the state keeps for a member under a key, each until a time of its own.
//!
//! Each kind of note has a hash table for each member, so a member that fills a table or picks colliding keys hinders only
//! itself. A table is a few segments, each four times as large as the one before, and a key has one bucket in each. Nothing is
//! ever moved or rehashed, so a request reads at most one bucket of each segment. A slot whose note has expired is free.
//!
//! A member's clients share its tables of returns, queued payments and approvals. Each such note names its sender, which
//! may take only half of the room that the others leave in a bucket of the last segment. The slot ends with a [`KeyMark`], so
//! that what a stolen key has left there gives way once that key is replaced.
//!
//! From protocol version 5 the same share binds the allowances that a client grants, and what the operator sets has a table of its own.

use borsh::{BorshDeserialize, BorshSerialize};
pub use epochal_protocol::notes::Key;
use epochal_protocol::notes::{
    ALLOWANCES_TABLE, BUCKET_SLOTS, OPERATOR_TABLE, SLOT_RECORDS, WAITING_TABLE, buckets_in,
};
use epochal_protocol::state_tree::{FIRST_ACCOUNT, Record};
use epochal_protocol::{Account, AccountId, ClientId, Domain, Hash, MemberId, Refusal, Time, codec};

use crate::context::{ExecutionContext, Failure, require};
use crate::layout::{Records, spread};
use crate::operations::clients;
use crate::state::Damage;

/// The expiry of a note that stays until it is removed.
pub const NEVER: Time = Time(u64::MAX);

const APPROVALS_TABLE: usize = 3;
/// The first protocol version in which no client's allowances can take the room of the operator's notes, or of another client's.
const LIMITS_APART_FROM_VERSION: u32 = 5;

/// The first bytes of the key that signed for a note. A thief cannot choose the key that replaces its own, so a few are enough.
type KeyMark = [u8; 4];
/// The mark of a note that has no sender, or is from before protocol version 3.
const UNMARKED: KeyMark = [0; _];

/// The mark of a client's key, unless it is revoked.
fn present_mark(context: &mut ExecutionContext, client: ClientId) -> Result<Option<KeyMark>, Failure> {
    Ok(clients::key(context, client)?.map(|key| key.0.as_chunks().0[0]))
}

/// Where the mark is in the last record of a slot.
const MARK_AT: usize = size_of::<Record>() - size_of::<KeyMark>();

fn mark_at(records: &mut impl Records, address: u64) -> Result<KeyMark, Damage> {
    Ok(records.record(address + SLOT_RECORDS - 1)?[MARK_AT..].as_chunks().0[0])
}

/// A peak that the log tree once had above an entry. Peaks merge as the log grows, so the proof of a recent entry could
/// otherwise be out of date every time that it arrives.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Pin {
    pub level: u32,
    pub hash: Hash,
    pub sender: Option<ClientId>,
}

/// What is left to return of a payment.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Returnable {
    pub payer: AccountId,
    pub payee: AccountId,
    pub left: u64,
    pub sender: Option<ClientId>,
}

/// The number of the table to which this protocol version adds a key, and the most segments that this may have. An allowance with
/// no `sender` is the operator's.
fn table_of(key: Key, sender: Option<ClientId>, version: u32) -> (usize, usize) {
    match key {
        Key::Pin(_) | Key::Payment(_) => (0, 9),
        Key::Allowance(..) | Key::ApprovalRule(_)
            if sender.is_none() && version >= LIMITS_APART_FROM_VERSION =>
        {
            (OPERATOR_TABLE, 7)
        }
        Key::Allowance(..) | Key::ApprovalRule(_) => (ALLOWANCES_TABLE, 7),
        Key::Approval(_) if version >= 3 => (APPROVALS_TABLE, 7),
        Key::Approval(_) | Key::Queued(_) => (WAITING_TABLE, 7),
    }
}

/// The addresses of the slots that a key may take, in order.
fn slots_of(key: Key, segments: &[u64]) -> impl Iterator<Item = u64> {
    let hash = u64::from_le_bytes(Domain::NOTE.digest(&key).0.as_chunks().0[0]);
    segments.iter().enumerate().flat_map(move |(nth, base)| {
        let first = hash % buckets_in(nth) * BUCKET_SLOTS;
        (first..first + BUCKET_SLOTS).map(move |slot| base + slot * SLOT_RECORDS)
    })
}

/// A note that has not expired, and where it is.
#[derive(Clone, Copy, Debug)]
pub struct Note<T> {
    address: u64,
    key: Key,
    mark: KeyMark,
    pub expires: Time,
    pub value: T,
}

impl<T: BorshSerialize> Note<T> {
    pub fn save(&self, context: &mut ExecutionContext) -> Result<(), Damage> {
        let mut records = spread(&(self.expires, self.key, &self.value), SLOT_RECORDS);
        let end = &mut records[SLOT_RECORDS as usize - 1][MARK_AT..];
        assert_eq!(end, UNMARKED, "no value reaches the end of its slot");
        end.copy_from_slice(&self.mark);
        for (address, record) in (self.address..).zip(records) {
            context.replaced_notes.push((address, context.state.get(address)?));
            context.state.put(address, record)?;
        }
        Ok(())
    }

    pub fn remove(self, context: &mut ExecutionContext) -> Result<(), Damage> {
        Self { expires: Time(0), ..self }.save(context)
    }
}

/// A point to which changes of existing notes can be undone, for a request that is all or nothing.
pub struct Savepoint(usize);

impl Savepoint {
    pub fn new(context: &ExecutionContext) -> Self {
        Self(context.replaced_notes.len())
    }

    pub fn restore(self, context: &mut ExecutionContext) -> Result<(), Damage> {
        context
            .replaced_notes
            .drain(self.0..)
            .rev()
            .try_for_each(|(address, record)| context.state.put(address, record))
    }
}

/// The member's note under this key.
pub fn get<T: BorshDeserialize>(
    context: &mut ExecutionContext,
    member: MemberId,
    key: Key,
) -> Result<Option<Note<T>>, Damage> {
    let Some(profile) = context.registry.profiles.get(member) else { return Ok(None) };
    let encoded = codec::encode(&key);
    // A note stays where an earlier version put it, and a client's allowances go where version 2 put them all.
    let [table, former] = [context.registry.header.version, 2].map(|version| table_of(key, None, version).0);
    let tables = [table].into_iter().chain((former != table).then_some(former));
    for address in tables.flat_map(|table| slots_of(key, profile.segments(table))) {
        let record = context.state.get(address)?;
        // The first record holds enough of the key to rule out every note of another kind.
        if context.time < expiry_in(&record) && record[8..].iter().zip(&encoded).all(|(a, b)| a == b) {
            let (expires, found, value): (Time, Key, T) = context.state.gather(address, SLOT_RECORDS)?;
            if found == key {
                return Ok(Some(Note {
                    address,
                    key,
                    mark: mark_at(context.state, address)?,
                    expires,
                    value,
                }));
            }
        }
    }
    Ok(None)
}

/// Adds a note under a key that has none, within the share of its sender if it has one. If there is no room, it is refused and nothing
/// has changed.
pub fn add_for(
    context: &mut ExecutionContext,
    member: MemberId,
    sender: Option<ClientId>,
    key: Key,
    expires: Time,
    value: impl BorshSerialize,
) -> Result<(), Failure> {
    let version = context.registry.header.version;
    let (table, most_segments) = table_of(key, sender, version);
    let (sender, mark) = match sender {
        // An allowance outlasts the key that granted it, so it never gives way.
        _ if table == ALLOWANCES_TABLE => (sender.filter(|_| version >= LIMITS_APART_FROM_VERSION), UNMARKED),
        Some(client) if version >= 3 => (sender, present_mark(context, client)?.unwrap_or(UNMARKED)),
        _ => (None, UNMARKED),
    };
    loop {
        let segments = context
            .registry
            .profiles
            .get(member)
            .map(|profile| profile.segments(table).to_vec())
            .unwrap_or_default();
        let slots = Vec::from_iter(slots_of(key, &segments));
        for (nth, &address) in slots.iter().enumerate() {
            if let Some(sender) = sender
                && nth == (most_segments - 1) * BUCKET_SLOTS as usize
            {
                let address = slot_within_share(context, sender, table, &slots[nth..])?;
                return Ok(Note { address, key, mark, expires, value }.save(context)?);
            }
            if expiry_in(&context.state.get(address)?) <= context.time {
                return Ok(Note { address, key, mark, expires, value }.save(context)?);
            }
        }
        let count = segments.len();
        require(
            count < most_segments && context.registry.header.heap.is_open_to_members(),
            Refusal::TooMany,
        )?;
        let base = take_salted(context, buckets_in(count) * BUCKET_SLOTS * SLOT_RECORDS)?;
        context.edit().profile_mut(member).add_segment(table, base);
    }
}

/// A free slot of the bucket, if more are free than the sender holds there. Those of a revoked or replaced key are free too, and are
/// taken last, but for those that count a payment's returns.
fn slot_within_share(
    context: &mut ExecutionContext,
    sender: ClientId,
    table: usize,
    bucket: &[u64],
) -> Result<u64, Failure> {
    let (mut own, mut free, mut revoked) = (0, Vec::new(), Vec::new());
    for &address in bucket {
        let (expires, key): (Time, Key) = context.state.gather(address, SLOT_RECORDS)?;
        if expires <= context.time {
            free.push(address);
            continue;
        }
        let holder = match key {
            // Only an account's owner grants them here, but for what the operator set under an earlier version.
            Key::Allowance(account, _) => {
                let account = Account::from_record(&context.state.get(FIRST_ACCOUNT + account.0)?);
                own += usize::from(account.is_some_and(|account| account.owner == sender));
                None
            }
            Key::ApprovalRule(_) => None,
            Key::Pin(_) => value_at::<Pin>(context, address)?.sender,
            Key::Payment(_) => value_at::<Returnable>(context, address)?.sender,
            // An approval of version 2 names no sender.
            _ if table_of(key, None, 3).0 != table => None,
            _ => Some(value_at(context, address)?),
        };
        let Some(holder) = holder else { continue };
        let mark = mark_at(context.state, address)?;
        let has_its_key =
            present_mark(context, holder)?.is_some_and(|present| [present, UNMARKED].contains(&mark));
        if !has_its_key && !matches!(key, Key::Payment(_)) {
            revoked.push(address);
        } else if holder == sender {
            own += 1;
        }
    }
    free.extend(revoked);
    require(own < free.len(), Refusal::TooMany)?;
    Ok(free[0])
}

fn value_at<T: BorshDeserialize>(context: &mut ExecutionContext, address: u64) -> Result<T, Damage> {
    context.state.gather(address, SLOT_RECORDS).map(|(_, _, value): (Time, Key, T)| value)
}

/// Takes a power of two of records from the heap, as one half of a subtree whose other half holds a salt. In a proof of
/// anything else, a hash that covers any of them then covers the salt too.
fn take_salted(context: &mut ExecutionContext, records: u64) -> Result<u64, Damage> {
    let heap = &mut context.edit().header.heap;
    heap.align(2 * records);
    let base = heap.take(2 * records);
    context.state.put(base + records, spread(&context.salt_for(base), 1)[0])?;
    Ok(base)
}

/// Replaces the note under this key, or else [adds](add_for) one. With `None`, it removes the note if there is one.
pub fn set<T: BorshSerialize + BorshDeserialize>(
    context: &mut ExecutionContext,
    member: MemberId,
    sender: Option<ClientId>,
    key: Key,
    new: Option<(Time, T)>,
) -> Result<(), Failure> {
    match (get::<T>(context, member, key)?, new) {
        (Some(old), Some((expires, value))) => Note { expires, value, ..old }.save(context)?,
        (Some(old), None) => old.remove(context)?,
        (None, Some((expires, value))) => add_for(context, member, sender, key, expires, value)?,
        (None, None) => {}
    }
    Ok(())
}

fn expiry_in(record: &[u8; 32]) -> Time {
    Time(u64::from_le_bytes(record.as_chunks().0[0]))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use epochal_protocol::{Position, PublicKey, Stake};

    use super::*;
    use crate::operations::returns;
    use crate::registry::Registry;
    use crate::state::State;
    use crate::{MemoryPages, Rules};

    /// One more than their buckets hold.
    fn colliding_keys() -> Vec<Key> {
        let collides = |key: &Key| slots_of(*key, &[0; 7]).last() < Some(BUCKET_SLOTS * SLOT_RECORDS);
        let keys =
            (0..).map(|at| Key::Queued(Position(at))).filter(|key| slots_of(*key, &[0]).next() == Some(0));
        keys.filter(collides).take(7 * BUCKET_SLOTS as usize + 1).collect()
    }

    fn empty_ledger() -> (State, Registry) {
        let state = State::open(Arc::new(MemoryPages::new()), [], 1 << 20, Position(0));
        (state, Registry::new(Rules::default(), 1, Stake(1), Time(0)))
    }

    #[test]
    fn a_client_that_floods_the_queue_leaves_room_for_others_and_gives_way_once_it_is_revoked() {
        let keys = colliding_keys();
        for (version, expected) in [(2, [112, 0, 0]), (3, [104, 4, 6])] {
            let (mut state, mut registry) = empty_ledger();
            registry.header.version = version;
            for (address, record) in
                (0..3).flat_map(|_| clients::enrol(&mut registry.header, MemberId(0), PublicKey::ZERO))
            {
                state.put(address, record).unwrap();
            }
            let context = &mut ExecutionContext::new(&mut state, Arc::new(registry), Time(1));
            let taken = [0, 1, 2].map(ClientId).map(|client| {
                assert!(client.0 < 2 || clients::revoke(context, MemberId(0), ClientId(0)).is_ok());
                keys.iter()
                    .filter(|&&key| add_for(context, MemberId(0), Some(client), key, NEVER, client).is_ok())
                    .count()
            });
            assert_eq!(taken, expected, "under version {version}");
        }
    }

    #[test]
    fn a_flood_gives_way_once_the_key_that_signed_it_is_replaced() {
        let (keys, client) = (colliding_keys(), ClientId(0));
        for (version, expected) in [(2, [112, 0, 0]), (3, [104, 0, 8])] {
            let (mut state, mut registry) = empty_ledger();
            registry.header.version = version;
            clients::enrol(&mut registry.header, MemberId(0), PublicKey::ZERO);
            let context = &mut ExecutionContext::new(&mut state, Arc::new(registry), Time(1));
            let taken = [1, 1, 2].map(|byte| {
                assert!(clients::rotate(context, MemberId(0), client, PublicKey([byte; 32])).is_ok());
                keys.iter()
                    .filter(|&&key| add_for(context, MemberId(0), Some(client), key, NEVER, client).is_ok())
                    .count()
            });
            assert_eq!(taken, expected, "under version {version}");
        }
    }

    #[test]
    fn a_client_that_floods_the_table_of_returns_leaves_room_for_others() {
        for (version, expected) in [(2, [144, 0]), (3, [136, 4])] {
            let (mut state, mut registry) = empty_ledger();
            registry.header.version = version;
            (0..2).for_each(|_| _ = clients::enrol(&mut registry.header, MemberId(0), PublicKey::ZERO));
            let context = &mut ExecutionContext::new(&mut state, Arc::new(registry), Time(1));
            // One position stands for many whose keys collide.
            let mut pin = |client| returns::pin(context, client, Position(1), 0, Hash::ZERO).is_ok();
            let taken = [0, 1].map(|client| (0..200).filter(|_| pin(ClientId(client))).count());
            assert_eq!(taken, expected, "under version {version}");
        }
    }

    #[test]
    fn keys_that_all_collide_hinder_only_their_own_member_and_only_until_they_expire() {
        let (mut state, registry) = empty_ledger();
        let context = &mut ExecutionContext::new(&mut state, Arc::new(registry), Time(1));
        let keys = colliding_keys();
        let (&last, fitting) = keys.split_last().unwrap();
        assert!(fitting.iter().all(|&key| add_for(context, MemberId(0), None, key, Time(2), key).is_ok()));
        assert!(matches!(
            add_for(context, MemberId(0), None, last, NEVER, ()),
            Err(Failure::Refused(Refusal::TooMany))
        ));
        assert!(
            fitting.iter().all(|&key| get::<Key>(context, MemberId(0), key).unwrap().unwrap().value == key)
        );
        assert!(add_for(context, MemberId(1), None, last, NEVER, ()).is_ok());
        context.time = Time(2);
        assert!(add_for(context, MemberId(0), None, last, NEVER, ()).is_ok());
    }
}
