//! A member's two offline keys: the operator key, and the recovery key that can replace it.
//!
//! Either may be stolen, and the ledger cannot tell a thief from the owner. So the rule is symmetric. Each key can
//! replace the other, with one request before a delay and the same request after it. If each has asked to replace the
//! other, that is a dispute, and only a request that the governors have upheld can be completed. Taking a member from
//! an owner who is watching thus takes two of three parties, and the governors alone can do nothing.

use epochal_protocol::{KeyRole, MemberId, Outcome, PublicKey, Refusal};

use crate::KeyChange;
use crate::context::{ExecutionContext, Verdict, require};
use crate::member::Member;

/// Replaces the operator key at once. Pending changes stand: a thief cannot shake off a recovery this way, and a
/// thief's own request is useless without the operator key to complete it.
pub fn rotate_operator_key(context: &mut ExecutionContext, id: MemberId, key: PublicKey) -> Verdict {
    context.edit()[id].operator_key = key;
    Ok(Outcome::Done)
}

/// Starts or completes the replacement of one key, at the request of the other. Naming another new key starts the
/// delay again.
pub fn replace(context: &mut ExecutionContext, id: MemberId, replaces: KeyRole, key: PublicKey) -> Verdict {
    let member = &context.registry[id];
    // Only the signer's own key is ruled out. If the other were too, a thief could take each new key first.
    let signer = match replaces {
        KeyRole::Operator => member.recovery_key,
        KeyRole::Recovery => Some(member.operator_key),
    };
    require(signer != Some(key), Refusal::KeyInUse)?;

    match member.key_change(replaces) {
        _ if member.recovery_key.is_none() => {}
        Some(change) if change.key == key => {
            require(context.counted_time() >= change.due, Refusal::NotDue)?;
            require(change.upheld || member.key_change(replaces.other()).is_none(), Refusal::Disputed)?;
        }
        _ => {
            let due = context.time + context.registry.header.rules.recovery();
            let changes = &mut context.edit()[id].key_changes;
            changes.retain(|change| change.replaces != replaces);
            changes.push(KeyChange { replaces, key, due, upheld: false });
            return Ok(Outcome::Scheduled { due });
        }
    }
    let member = &mut context.edit()[id];
    match replaces {
        KeyRole::Operator => member.operator_key = key,
        KeyRole::Recovery => member.recovery_key = Some(key),
    }
    // Any other request was made by the key that is now gone.
    member.key_changes.clear();
    Ok(Outcome::Done)
}

/// Withdraws the request to replace one key, at the request of the other.
pub fn cancel(context: &mut ExecutionContext, id: MemberId, replaces: KeyRole) -> Verdict {
    require(context.registry[id].key_change(replaces).is_some(), Refusal::NoKeyChange)?;
    context.edit()[id].key_changes.retain(|change| change.replaces != replaces);
    Ok(Outcome::Done)
}

/// Lets the change of this key go ahead in a dispute, and no longer the change of the other.
pub fn uphold(member: &mut Member, replaces: KeyRole) {
    for change in &mut member.key_changes {
        change.upheld = change.replaces == replaces;
    }
}
