//! Binds each node key to one cosigner, so that a copy of a home cannot answer a roll call with a voting key of its own.
//!
//! The genesis binds a founder's node key, and the first cosigned answer binds any other. From then on, only an answer that
//! this cosigner has endorsed counts. A bank that has lost its cosigner has just what a thief of its home has, and its operator
//! key. So its way back is to name its node key again, or a new one. `spec/handover/src/endorsing.rs` is the model.

use epochal_protocol::{MemberId, PublicKey};

use crate::registry::Registry;

/// Whether an answer of this member counts if that cosigner, or none, has endorsed it.
pub fn accepts(registry: &Registry, id: MemberId, cosigner: Option<PublicKey>) -> bool {
    let node_key = registry[id].answering_key();
    let bound = registry.profiles.get(id).and_then(|profile| profile.cosigners.get(&node_key));
    bound.is_none_or(|&bound| Some(bound) == cosigner)
}

/// Binds the node key that answers for the member. While that key waits, the seat's stays bound, since the operator may go back to it.
pub fn bind(registry: &mut Registry, id: MemberId, cosigner: PublicKey) {
    if !accepts(registry, id, None) {
        return;
    }
    let (present, answering) = (registry[id].node_key, registry[id].answering_key());
    let cosigners = &mut registry.profile_mut(id).cosigners;
    cosigners.retain(|node_key, _| *node_key == present);
    cosigners.insert(answering, cosigner);
}

/// Leaves a node key to be bound by its next answer.
pub fn free(registry: &mut Registry, id: MemberId, node_key: PublicKey) {
    if registry.profiles.get(id).is_some_and(|profile| profile.cosigners.contains_key(&node_key)) {
        registry.profile_mut(id).cosigners.remove(&node_key);
    }
}
