//! Changes the addresses and keys of a member's nodes. No two nodes may share a key.

use epochal_protocol::{MemberId, Outcome, PublicKey, Refusal};

use crate::context::{ExecutionContext, Verdict, require};
use crate::epoch::cosigners;
use crate::limits::MAX_OBSERVERS;
use crate::member::Member;

pub fn set_address(context: &mut ExecutionContext, id: MemberId, address: String) -> Verdict {
    let member = &mut context.edit()[id];
    member.next_address = Some(address).filter(|address| *address != member.address);
    move_unless_named(member)
}

/// Schedules a new node key. Rotating to the current key cancels a pending rotation. A key that has no
/// [cosigner](cosigners) takes that of the key which answered before it, so a node can change its key in place.
///
/// Naming one of the member's own observers does what removing it and then naming its key would. A standby is thus never
/// shut out between the two, when it may be its bank's only way to the ledger.
pub fn rotate_key(context: &mut ExecutionContext, id: MemberId, key: PublicKey) -> Verdict {
    if context.registry.header.version > 1 && context.registry[id].observers.contains(&key) {
        remove_observer(context, id, key)?;
    }
    let member = &context.registry[id];
    let is_own = member.node_key == key || member.next_node_key == Some(key);
    let changes_answerer = key != member.answering_key();
    require(is_own || !context.registry.uses_node_key(key), Refusal::KeyInUse)?;
    if let Some(cosigner) = cosigners::of(&context.registry, id, member.answering_key()) {
        cosigners::learn(context.edit(), id, key, cosigner);
    }
    let member = &mut context.edit()[id];
    if let Some(call) = member.call.as_mut().filter(|_| changes_answerer) {
        // The voting key that was offered is on a node to which the seat will not go.
        call.offer = None;
    }
    member.next_node_key = Some(key).filter(|key| *key != member.node_key);
    move_unless_named(member)
}

pub fn add_observer(context: &mut ExecutionContext, id: MemberId, key: PublicKey) -> Verdict {
    require(!context.registry.uses_node_key(key), Refusal::KeyInUse)?;
    require(context.registry[id].observers.len() < MAX_OBSERVERS, Refusal::TooMany)?;
    context.edit()[id].observers.push(key);
    Ok(Outcome::Done)
}

pub fn remove_observer(context: &mut ExecutionContext, id: MemberId, key: PublicKey) -> Verdict {
    require(context.registry[id].observers.contains(&key), Refusal::UnknownObserver)?;
    context.edit()[id].observers.retain(|observer| *observer != key);
    Ok(Outcome::Done)
}

/// Applies a pending key or address at once, unless the member is seated or has been called in a roll call.
/// In those cases it waits for a close, since a committee fixes its node keys for the whole epoch.
fn move_unless_named(member: &mut Member) -> Verdict {
    if member.seat.is_none() && member.call.is_none() {
        member.move_node();
    }
    Ok(Outcome::Done)
}
