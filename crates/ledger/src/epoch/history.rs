//! Tracks who vouches for the log, and so when a departed member may switch off its node.
//!
//! It must keep serving the log until a quorum of a later committee has vouched, with `HoldHistory`, for the log
//! through the position at which that member left. Otherwise committee turnover could lose old entries.
//!
//! A claim is about a disk, and disks are lost. So a member can withdraw its claim, and a release that rested on it is
//! then taken back. Each `HoldHistory` names a revision, or anyone could replay an old claim or an old withdrawal.
//!
//! The log has two ranges. Above the *archived* position a member vouches by holding the entries. Up to it, it may
//! instead sample the public archives. Samples cannot find one missing entry, so that position moves only when a quorum
//! says, with `VouchArchives`, that it has compared all of the newly covered range in every archive that the ledger
//! names. `docs/operate/history.md` has the argument.

use epochal_protocol::{Epoch, MemberId, Outcome, Position, Refusal};

use crate::context::{Verdict, require};
use crate::limits::{MAX_ARCHIVES, MAX_LOCATION_BYTES, MAX_WAIVED_RANGES};
use crate::member::{Departure, Member};
use crate::registry::Registry;
use crate::{LeastHeld, NamedArchive};

/// The positions through which departed members are waiting for this seated member to hold the log.
///
/// An expelled member stays released with less than a quorum, and the quorum is made up again meanwhile.
pub fn awaited(registry: &Registry, id: MemberId) -> impl Iterator<Item = Position> {
    let holds = registry.member(id).filter(|member| member.seat.is_some()).map(|member| member.holds);
    let ends = registry.members().filter_map(|(_, member)| {
        let Departure { position, relieved, .. } = member.left?;
        (!relieved || (member.is_expelled() && !is_held(registry, position))).then_some(position)
    });
    ends.filter(move |&end| holds.is_some_and(|holds| holds < end))
}

/// Whether this `HoldHistory` would bring some departed member closer to switching off, or withdraws a claim.
///
/// A member with no claim may withdraw while one is awaited. That voids any claim which it signed before it lost its
/// disk, and which a Byzantine leader may be keeping back.
pub fn matters(registry: &Registry, id: MemberId, epoch: Epoch, through: Position, revision: u64) -> bool {
    let withdraws = through == Position(0);
    epoch == registry.header.epoch
        && revision == registry[id].claim_revision
        && (awaited(registry, id).any(|end| withdraws || end <= through)
            || (withdraws && registry[id].holds > Position(0)))
}

/// Records a `HoldHistory`. It counts only toward members that have already left, so that a node cannot vouch
/// in advance for entries that do not exist yet.
pub fn hold(registry: &mut Registry, id: MemberId, through: Position) -> Verdict {
    registry[id].claim_revision += 1;
    match awaited(registry, id).filter(|&end| end <= through).max() {
        Some(covered) => registry[id].holds = covered,
        None => {
            let withdrawn = std::mem::take(&mut registry[id].holds);
            recall_leavers(registry, withdrawn);
        }
    }
    relieve_leavers(registry);
    Ok(Outcome::Done)
}

/// Voids every claim, and every release that rested on one, after an event that may have made them all false.
pub fn forget_claims(registry: &mut Registry) {
    for id in registry.select(|member| member.seat.is_some()) {
        registry[id].holds = Position(0);
        registry[id].claim_revision += 1;
    }
    recall_leavers(registry, Position(u64::MAX));
}

/// Takes back the release of each member that left at or before this position. One that is still running may be needed.
///
/// That lets an expelled member connect again, which Byzantine members must not be able to bring about. So it stays
/// released while those who do not vouch are no quorum: some honest member then holds its history.
fn recall_leavers(registry: &mut Registry, through: Position) {
    let is_recalled = |member: &Member, Departure { position, relieved, .. }| {
        relieved
            && position <= through
            && (!member.is_expelled() || registry.is_quorum(|holder| holder.holds < position))
    };
    for id in registry.select(|member| member.left.is_some_and(|left| is_recalled(member, left))) {
        registry[id].left.iter_mut().for_each(|left| left.relieved = false);
    }
}

/// Whether a quorum of the current committee holds the log through this position.
fn is_held(registry: &Registry, end: Position) -> bool {
    registry.is_quorum(|member| member.holds >= end)
}

/// Releases each departed member whose history a quorum of the current committee holds.
pub fn relieve_leavers(registry: &mut Registry) {
    let is_held = |end| is_held(registry, end);
    for id in registry.select(|member: &Member| member.awaits_relief().is_some_and(is_held)) {
        registry[id].left.iter_mut().for_each(|left| left.relieved = true);
    }
}

/// Whether this seated member's `VouchArchives` would help to move the archived position to the last ordinary close.
pub fn awaits_archives(registry: &Registry, id: MemberId, epoch: Epoch, revision: u64) -> bool {
    let (header, policy) = (&registry.header, &registry.header.history);
    let has_yet_to_vouch = |member: &Member| member.seat.is_some() && member.archived < header.closed_at;
    epoch == header.epoch
        && revision == policy.revision()
        && policy.archives.len() >= 2
        && policy.archives.iter().any(|archive| archive.checked < header.closed_at)
        && registry.member(id).is_some_and(has_yet_to_vouch)
}

/// Records a `VouchArchives`. Only claims since the last change of seats add up, so the quorum is of one committee.
pub fn vouch_archives(registry: &mut Registry, id: MemberId) -> Verdict {
    let closed_at = registry.header.closed_at;
    registry[id].archived = closed_at;
    if registry.is_quorum(|member| member.archived == closed_at) {
        registry.header.history.archives.iter_mut().for_each(|archive| archive.checked = closed_at);
    }
    Ok(Outcome::Done)
}

/// Checks that an archive could be added.
pub fn may_add_archive(registry: &Registry, location: &str) -> Result<(), Refusal> {
    let policy = &registry.header.history;
    require((1..=MAX_LOCATION_BYTES).contains(&location.len()), Refusal::OutOfBounds)?;
    require(policy.archive(location).is_none(), Refusal::AlreadyApproved)?;
    require(policy.archives.len() < MAX_ARCHIVES, Refusal::TooMany)
}

/// Names an archive. Those who have vouched for the others have not vouched for this one.
pub fn add_archive(registry: &mut Registry, location: &str) {
    registry.header.history.archives.push(NamedArchive::at(location));
    forget_vouching(registry);
}

/// Drops an archive. If the archived position falls with it, claims that rested on samples are no longer true.
pub fn drop_archive(registry: &mut Registry, location: &str) {
    let (policy, id) = (&mut registry.header.history, NamedArchive::at(location).id);
    let archived = policy.archived();
    policy.archives.retain(|archive| archive.id != id);
    policy.dropped += 1;
    if policy.archived() < archived {
        forget_claims(registry);
    }
    forget_vouching(registry);
}

fn forget_vouching(registry: &mut Registry) {
    for id in registry.select(|member| member.archived > Position(0)) {
        registry[id].archived = Position(0);
    }
}

/// Checks that a range could be waived. Entries that do not exist yet cannot be.
pub fn may_waive(registry: &Registry, from: Position, through: Position) -> Result<(), Refusal> {
    let policy = &registry.header.history;
    require(
        Position(0) < from && from <= through && through <= registry.header.closed_at,
        Refusal::OutOfBounds,
    )?;
    require(!policy.waives(&(from..through.next())), Refusal::AlreadyApproved)?;
    require(policy.waived_with(from..through.next()).len() <= MAX_WAIVED_RANGES, Refusal::TooMany)
}

/// Checks that the checkpoints before a position could be waived.
pub fn may_waive_checkpoints(registry: &Registry, before: Position) -> Result<(), Refusal> {
    let policy = &registry.header.history;
    require(Position(0) < before && before <= registry.header.closed_at, Refusal::OutOfBounds)?;
    require(!policy.waives_checkpoints_before(before), Refusal::AlreadyApproved)?;
    require(policy.waived_with(before.next()..before.next()).len() <= MAX_WAIVED_RANGES, Refusal::TooMany)
}

/// Waives a range.
pub fn waive(registry: &mut Registry, range: std::ops::Range<Position>) {
    let policy = &mut registry.header.history;
    policy.waived = policy.waived_with(range);
}

/// The range for which a departed member is waiting that the least stake has vouched for. Claims are of prefixes, so
/// it is the last such range.
pub fn least_held(registry: &Registry) -> Option<LeastHeld> {
    let through = registry.members().filter_map(|(_, member)| member.awaits_relief()).max()?;
    let claims = || registry.members().map(|(_, member)| (member.holds, u128::from(member.stake().0)));
    let after = claims().filter(|&(holds, stake)| stake > 0 && holds < through).map(|(holds, _)| holds).max();
    let stake = claims().filter(|&(holds, _)| holds >= through).map(|(_, stake)| stake).sum();
    Some(LeastHeld { from: after.unwrap_or_default().next(), through, stake })
}
