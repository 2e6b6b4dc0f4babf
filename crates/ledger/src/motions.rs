//! What the governors decide, one approval at a time.

use std::sync::Arc;

use epochal_protocol::{Domain, GovernorId, Hash, Motion, Outcome, Refusal};

use crate::books::{Books, Verdict, require};
use crate::limits::{APPROVAL_LIFETIME, MAX_MEMBERS, MAX_OPEN_APPROVALS};
use crate::member::{Member, Removal};
use crate::registry::{Approval, Governor, Phase, Registry};

pub fn approve(books: &mut Books, by: GovernorId, motion: Motion) -> Verdict {
    let (registry, now, by) = (&books.registry, books.time, by.0 as usize);
    let digest = digest(registry, &motion);
    let is_live = |approval: &Approval| approval.expires > now;
    let approves = |governor: &Governor| governor.approvals.iter().any(|a| a.motion == digest && is_live(a));
    require(!registry.is_enacted(digest) && !approves(&registry.governors[by]), Refusal::AlreadyApproved)?;
    check(registry, &motion)?;

    let approvals = 1 + registry.governors.iter().filter(|governor| approves(governor)).count() as u32;
    if approvals >= approvals_needed(registry, &motion) {
        return Ok(enact(books.edit(), digest, motion));
    }
    let open = registry.governors[by].approvals.iter().filter(|approval| is_live(approval)).count();
    require(open < MAX_OPEN_APPROVALS, Refusal::TooMany)?;
    let governor = Arc::make_mut(&mut books.edit().governors[by]);
    governor.approvals.retain(is_live);
    governor.approvals.push(Approval { motion: digest, expires: now + APPROVAL_LIFETIME });
    Ok(Outcome::Approvals(approvals))
}

/// A threshold may be a minority, and a minority must not be able to lock the other governors out.
fn approvals_needed(registry: &Registry, motion: &Motion) -> u32 {
    let threshold = registry.header.governor_threshold;
    match motion {
        Motion::ReplaceGovernor { .. } => threshold.max(registry.governors.len() as u32 / 2 + 1),
        _ => threshold,
    }
}

/// Names a motion, which is carried out at most once. A removal is for one spell of absence, so its name
/// includes the epoch in which that began. A replacement is of one key, so its name includes that.
fn digest(registry: &Registry, motion: &Motion) -> Hash {
    let absent_since = match motion {
        Motion::Remove { member } => {
            registry.member(*member).map(|member| registry.header.epoch.0 - u64::from(member.absences))
        }
        Motion::ReplaceGovernor { governor, .. } => {
            let replaced = registry.governors.get(governor.0 as usize).map(|governor| governor.key);
            return Domain::MOTION.digest(&(motion, replaced));
        }
        _ => None,
    };
    Domain::MOTION.digest(&(motion, absent_since))
}

/// Every approval is checked, and so the last.
fn check(registry: &Registry, motion: &Motion) -> Result<(), Refusal> {
    match motion {
        Motion::Admit { node_key, .. } => {
            require(!registry.uses_node_key(*node_key), Refusal::KeyInUse)?;
            require(registry.header.members.len() < MAX_MEMBERS as u64, Refusal::TooMany)
        }
        Motion::Remove { member } => {
            let member = registry.member(*member).ok_or(Refusal::UnknownMember)?;
            require(member.seat.is_some(), Refusal::NotSeated)?;
            let is_absent =
                member.absences >= registry.header.rules.absences_to_remove && member.offer().is_none();
            require(is_absent, Refusal::NotAbsent)
        }
        Motion::EarlyClose { .. } => Ok(()),
        Motion::ReplaceGovernor { governor, key } => {
            require((governor.0 as usize) < registry.governors.len(), Refusal::UnknownGovernor)?;
            require(registry.governors.iter().all(|governor| governor.key != *key), Refusal::KeyInUse)
        }
    }
}

fn enact(registry: &mut Registry, digest: Hash, motion: Motion) -> Outcome {
    registry.add_enacted(digest);
    for governor in &mut registry.governors {
        if governor.approvals.iter().any(|approval| approval.motion == digest) {
            Arc::make_mut(governor).approvals.retain(|approval| approval.motion != digest);
        }
    }
    match motion {
        Motion::Admit { name, operator_key, node_key, address } => {
            let id = registry.add_member(Member::new(name, operator_key, node_key, address));
            return Outcome::Created(id.0.into());
        }
        Motion::Remove { member } => registry[member].removal = Some(Removal::Decided),
        Motion::EarlyClose { .. } => match &mut registry.header.roll_call {
            Phase::Pending { called } | Phase::Open { next_called: called } => *called = true,
        },
        Motion::ReplaceGovernor { governor, key } => {
            registry.governors[governor.0 as usize] = Arc::new(Governor { key, approvals: Vec::new() });
        }
    }
    Outcome::Done
}
