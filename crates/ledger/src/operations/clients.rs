//! Registers, rotates and revokes a member's clients.
//!
//! Each client has two records. The first holds its replay window and its [`Client`], and the second its key.
//! If it has a leaf to itself, a third is a salt, or its neighbour could try sequences against the hash of that leaf.

use epochal_protocol::state_tree::{RECORDS_PER_LEAF, Record};
use epochal_protocol::{
    CLIENT_RECORDS, ClientId, Freeze, MemberId, Outcome, PublicKey, Refusal, SPACED, Segments, Sender,
};

use crate::context::{ExecutionContext, Failure, Verdict, require};
use crate::layout::spread;
use crate::operations::quota;
use crate::registry::Header;
use crate::salt::{SALTED_FROM_VERSION, Salt};

/// A client's member and status, kept in the last word of its first record.
#[derive(Clone, Copy)]
pub struct Client {
    pub member: MemberId,
    pub revoked: bool,
}

impl Client {
    pub fn read(record: &Record) -> Self {
        Self { member: MemberId(u32::from_le_bytes(record.as_chunks().0[6])), revoked: record[28] != 0 }
    }

    fn write(self, mut record: Record) -> Record {
        record[24..28].copy_from_slice(&self.member.0.to_le_bytes());
        record[28] = self.revoked.into();
        record
    }
}

/// The member of a sender that is a client, given the record that holds the sender's window.
pub fn member_of(sender: Sender, record: &Record) -> Option<MemberId> {
    matches!(sender, Sender::Client(_)).then(|| Client::read(record).member)
}

/// The member that a client belongs to.
pub fn member(context: &mut ExecutionContext, client: ClientId) -> Result<MemberId, Failure> {
    let slot = context.registry.header.clients.slot(client.0).ok_or(Refusal::UnknownClient)?;
    Ok(Client::read(&context.state.get(slot)?).member)
}

/// A client's key, unless it is revoked.
pub fn key(context: &mut ExecutionContext, client: ClientId) -> Result<Option<PublicKey>, Failure> {
    let slot = context.registry.header.clients.slot(client.0).ok_or(Refusal::UnknownClient)?;
    let key = PublicKey(context.state.get(slot + 1)?);
    Ok((!Client::read(&context.state.get(slot)?).revoked).then_some(key))
}

/// What the governors have frozen of a client's member. It costs a read only while some member is frozen.
#[inline]
pub fn member_freeze(context: &mut ExecutionContext, client: ClientId) -> Result<Freeze, Failure> {
    if !context.registry.has_frozen_members() {
        return Ok(Freeze::default());
    }
    let member = member(context, client)?;
    Ok(context.registry[member].freeze)
}

/// Gives the next client its slot, and returns the records to write there.
pub fn enrol(header: &mut Header, member: MemberId, key: PublicKey) -> [(u64, Record); 2] {
    if header.version >= SALTED_FROM_VERSION {
        // A credential that may only pay is shown the whole leaf of its window, so that must hold no feed and no note.
        header.heap.align(RECORDS_PER_LEAF);
    }
    let slot = header.clients.push(&mut header.heap, header.version >= 3);
    [(slot, Client { member, revoked: false }.write(Record::default())), (slot + 1, key.0)]
}

/// The salt of the newest client's leaf, and its address, if that client has a leaf to itself.
pub fn salt_of_newest(header: &Header, salt: Option<Salt>) -> Option<(u64, Record)> {
    let Segments(len, segments) = header.clients.segments();
    let address = header.clients.slot((len - 1) as u32)? + CLIENT_RECORDS;
    (*segments.last()? >= SPACED).then_some((address, spread(&salt?.derive(address), 1)[0]))
}

pub fn register(context: &mut ExecutionContext, member: MemberId, key: PublicKey) -> Verdict {
    let id = context.registry.header.clients.len();
    require(u32::try_from(id).is_ok(), Refusal::TooMany)?;
    quota::check_client(&context.registry, member)?;
    context.edit()[member].usage.clients += 1;
    let records = enrol(&mut context.edit().header, member, key);
    for (address, record) in records.into_iter().chain(salt_of_newest(&context.registry.header, context.salt))
    {
        context.state.put(address, record)?;
    }
    Ok(Outcome::Created(id))
}

/// Replaces a client's key. This also restores a revoked client, whose accounts would otherwise be frozen for
/// ever.
pub fn rotate(context: &mut ExecutionContext, member: MemberId, client: ClientId, key: PublicKey) -> Verdict {
    let (slot, record) = find(context, member, client)?;
    context.state.put(slot, Client { member, revoked: false }.write(record))?;
    context.state.put(slot + 1, key.0)?;
    Ok(Outcome::Done)
}

pub fn revoke(context: &mut ExecutionContext, member: MemberId, client: ClientId) -> Verdict {
    let (slot, record) = find(context, member, client)?;
    context.state.put(slot, Client { member, revoked: true }.write(record))?;
    Ok(Outcome::Done)
}

/// The slot and the first record of a client, if it is this member's.
fn find(
    context: &mut ExecutionContext,
    member: MemberId,
    client: ClientId,
) -> Result<(u64, Record), Failure> {
    let slot = context.registry.header.clients.slot(client.0).ok_or(Refusal::UnknownClient)?;
    let record = context.state.get(slot)?;
    require(Client::read(&record).member == member, Refusal::UnknownClient)?;
    Ok((slot, record))
}
