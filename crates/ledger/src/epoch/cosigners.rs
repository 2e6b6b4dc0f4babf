//! Holds each node key to one cosigner, so that a copy of a home cannot answer a roll call with a voting key of its own.
//!
//! From protocol version 4, an answer counts only if that cosigner has endorsed it. No first answer is taken on trust. The
//! ledger learns a cosigner from the genesis, from the operator, from the node key that a new one replaces, or from an
//! introduction by the member's sitting key. A thief of a home can give none of these. `spec/handover/src/endorsing.rs` is the model.

use epochal_protocol::{ENDORSED_FROM_VERSION, Endorsement, MemberId, Outcome, PublicKey, Refusal};

use crate::context::{ExecutionContext, Verdict, require};
use crate::registry::Registry;

/// The cosigner of one of a member's node keys, if the ledger knows it.
pub fn of(registry: &Registry, id: MemberId, node_key: PublicKey) -> Option<PublicKey> {
    registry.profiles.get(id)?.cosigners.get(&node_key).copied()
}

/// Whether an answer of this member counts with this endorsement.
pub fn accepts(registry: &Registry, id: MemberId, endorsement: Option<Endorsement>) -> bool {
    let Some(endorsement) = endorsement else { return registry.header.version < ENDORSED_FROM_VERSION };
    let member = &registry[id];
    match of(registry, id, member.answering_key()) {
        Some(known) => known == endorsement.cosigner,
        None => endorsement.introduction.zip(member.seat).is_some_and(|(by, seat)| by.key == seat.key),
    }
}

/// The operator names a node's cosigner. The node key need not be the member's yet, since the request that makes it so may come later.
pub fn name(
    context: &mut ExecutionContext,
    id: MemberId,
    node_key: PublicKey,
    cosigner: PublicKey,
) -> Verdict {
    require(!cosigner.has_small_order(), Refusal::WeakKey)?;
    set(context.edit(), id, node_key, cosigner);
    Ok(Outcome::Done)
}

/// Gives a node key this cosigner, unless it has one.
pub fn learn(registry: &mut Registry, id: MemberId, node_key: PublicKey, cosigner: PublicKey) {
    if of(registry, id, node_key).is_none() {
        set(registry, id, node_key, cosigner);
    }
}

/// It forgets the other keys that the member does not use, which bounds the list.
fn set(registry: &mut Registry, id: MemberId, node_key: PublicKey, cosigner: PublicKey) {
    let member = &registry[id];
    let in_use = [&[member.node_key, member.answering_key()], &member.observers[..]].concat();
    let cosigners = &mut registry.profile_mut(id).cosigners;
    cosigners.retain(|node_key, _| in_use.contains(node_key));
    cosigners.insert(node_key, cosigner);
}
