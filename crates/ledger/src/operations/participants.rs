//! Indirect participants. As for a member, the governors give the BIC, and the operator lists the accounts.
//!
//! An account is listed under one BIC at a time, so each end of a payment has one BIC at each position of the log.

use epochal_protocol::limits::{
    MAX_ASSIGNMENTS, MAX_ASSIGNMENTS_OF_A_BIC, MAX_PARTICIPANT_ACCOUNTS, MAX_PARTICIPANTS,
};
use epochal_protocol::{
    AccountId, Assignment, MemberId, Outcome, Participant, Position, Refusal, Scheme, SettlementAccount,
    is_bic,
};

use crate::context::{ExecutionContext, Verdict, require};
use crate::operations::listings;
use crate::registry::Registry;

/// The place in the scheme's list of a participant that this member sponsors.
pub fn sponsored(registry: &Registry, member: MemberId, bic: &str) -> Result<usize, Refusal> {
    let place = registry.scheme.place_of(bic).ok();
    place
        .filter(|&place| registry.scheme.participants[place].sponsor == member)
        .ok_or(Refusal::UnknownParticipant)
}

/// Checks that the governors could add this participant now.
pub fn may_add(registry: &Registry, sponsor: MemberId, bic: &str, name: &str) -> Result<(), Refusal> {
    require(registry.member(sponsor).is_some(), Refusal::UnknownMember)?;
    require(is_bic(bic), Refusal::InvalidListing)?;
    let is_listed =
        registry.scheme.participant(bic).is_some_and(|it| it.sponsor == sponsor && it.name == name);
    require(!is_listed, Refusal::AlreadyApproved)?;
    require(!listings::is_taken(registry, bic), Refusal::BicInUse)?;
    require(registry.scheme.participants.len() < MAX_PARTICIPANTS, Refusal::TooMany)
}

pub fn add(registry: &mut Registry, sponsor: MemberId, bic: String, name: String) {
    registry.edit_scheme(|scheme| {
        let place = scheme.place_of(&bic).expect_err("it has just been checked");
        scheme
            .participants
            .insert(place, Participant { bic, name, sponsor, accounts: Vec::new(), signed_off: false });
    });
}

/// Takes a participant out from `position` on.
pub fn drop(registry: &mut Registry, bic: &str, position: Position) {
    registry.edit_scheme(|scheme| {
        let place = scheme.place_of(bic).expect("it has just been checked");
        assign(scheme, place, Vec::new(), position);
        scheme.participants.remove(place);
    });
}

/// Replaces a participant's accounts from `position` on.
pub fn set_accounts(
    context: &mut ExecutionContext,
    member: MemberId,
    bic: &str,
    ids: &[AccountId],
    position: Position,
) -> Verdict {
    let place = sponsored(&context.registry, member, bic)?;
    let listed = listings::listable(context, member, ids, MAX_PARTICIPANT_ACCOUNTS)?;
    let Registry { scheme, profiles, .. } = &*context.registry;
    let is_members =
        |id| profiles.get(member).is_some_and(|it| it.listing().accounts.iter().any(|it| it.account == id));
    let is_free =
        |&id: &AccountId| !is_members(id) && scheme.participant_at(id).is_none_or(|it| it.bic == bic);
    require(ids.iter().all(is_free), Refusal::AccountListed)?;
    let new = ids.iter().filter(|&&id| scheme.participant_at(id).is_none()).count();
    if scheme.participants[place].accounts == listed {
        return Ok(Outcome::Done);
    }
    let of_bic = scheme.assignments.iter().filter(|it| it.bic == bic).count();
    let has_room =
        of_bic + new <= MAX_ASSIGNMENTS_OF_A_BIC && scheme.assignments.len() + new <= MAX_ASSIGNMENTS;
    require(has_room, Refusal::TooMany)?;
    context.edit().edit_scheme(|scheme| assign(scheme, place, listed, position));
    Ok(Outcome::Done)
}

fn assign(scheme: &mut Scheme, place: usize, accounts: Vec<SettlementAccount>, position: Position) {
    let Scheme { participants, assignments, .. } = scheme;
    let Participant { bic, accounts: before, .. } = &mut participants[place];
    let after_last = |all: &[Assignment], account| all.partition_point(|it| it.account <= account);
    for ended in before.iter().filter(|it| !accounts.contains(it)) {
        let last = after_last(assignments, ended.account) - 1;
        assignments[last].until = Some(position);
    }
    for &SettlementAccount { account, .. } in accounts.iter().filter(|it| !before.contains(it)) {
        let begun = Assignment { account, bic: bic.clone(), since: position, until: None };
        assignments.insert(after_last(assignments, account), begun);
    }
    *before = accounts;
}
