//! Governance. Each governor approves a motion in a request of its own, and the approval that reaches the
//! threshold carries the motion out.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochal_protocol::limits::{MAX_CURRENCIES, MAX_TERM_SECONDS};
use epochal_protocol::{
    Currency, CurrencyStatus, Date, Domain, GovernorId, Hash, LargestAmount, Motion, Outcome, Position,
    PublicKey, Refusal, Stake, Time,
};

use crate::context::{ExecutionContext, Verdict, require};
use crate::epoch::{evidence, history, roll_call};
use crate::limits::{APPROVAL_LIFETIME, MAX_MEMBERS, MAX_OPEN_APPROVALS};
use crate::member::{Member, Removal};
use crate::operations::{keys, listings, participants, scheme, stake};
use crate::registry::{Approval, Governor, MotionText, Phase, Registry};
use crate::{OpenMotion, Rules};

/// Counts a governor's approval, whose entry will stand at `position`.
pub fn approve(
    context: &mut ExecutionContext,
    by: GovernorId,
    motion: Motion,
    position: Position,
) -> Verdict {
    let (registry, now, by) = (&context.registry, context.time, by.0 as usize);
    let digest = digest(registry, &motion);
    let is_live = |approval: &Approval| approval.expires > now;
    let approves = |governor: &Governor| governor.approvals.iter().any(|a| a.motion == digest && is_live(a));
    require(!registry.is_enacted(digest) && !approves(&registry.governors[by]), Refusal::AlreadyApproved)?;
    check(registry, &motion, now)?;

    let approvals = 1 + registry.governors.iter().filter(|governor| approves(governor)).count() as u32;
    if approvals >= approvals_needed(registry, &motion) {
        return Ok(enact(context, digest, motion, position));
    }
    let open = registry.governors[by].approvals.iter().filter(|approval| is_live(approval)).count();
    require(open < MAX_OPEN_APPROVALS, Refusal::TooMany)?;
    if approvals == 1 {
        context.edit().keep_motion(MotionText { digest, number: position, motion }, now);
    }
    let governor = Arc::make_mut(&mut context.edit().governors[by]);
    governor.approvals.retain(is_live);
    governor.approvals.push(Approval { motion: digest, expires: now + APPROVAL_LIFETIME });
    Ok(Outcome::Approvals(approvals))
}

/// The motions that further approvals could carry now, oldest first. It leaves out those whose setting has changed
/// since they were approved, and those that would be refused.
pub fn open(registry: &Registry, now: Time) -> Vec<OpenMotion> {
    let mut live = BTreeMap::<Hash, Vec<(GovernorId, Time)>>::new();
    for (id, governor) in (0..).map(GovernorId).zip(&registry.governors) {
        for approval in governor.approvals.iter().filter(|approval| approval.expires > now) {
            live.entry(approval.motion).or_default().push((id, approval.expires));
        }
    }
    let report = |MotionText { digest: approved, number, motion }: &MotionText| {
        let approvals = live.get(approved)?;
        if *approved != digest(registry, motion) || check(registry, motion, now).is_err() {
            return None;
        }
        Some(OpenMotion {
            number: *number,
            motion: motion.clone(),
            summary: motion.to_string(),
            approved_by: approvals.iter().map(|&(id, _)| id).collect(),
            needed: approvals_needed(registry, motion),
            expires: approvals.iter().map(|&(_, expires)| expires).min()?,
        })
    };
    let mut motions: Vec<_> = registry.motions.iter().map(Arc::as_ref).filter_map(report).collect();
    motions.sort_by_key(|open| open.number);
    motions
}

/// The rules that a change starts from: those that are to come, as earlier motions have left them.
fn latest_rules(registry: &Registry) -> Rules {
    registry.header.next_rules.unwrap_or(registry.header.rules)
}

/// How many approvals carry the motion. Replacing a governor takes a majority even if the threshold is lower,
/// so that a minority cannot lock the other governors out.
fn approvals_needed(registry: &Registry, motion: &Motion) -> u32 {
    let threshold = registry.header.governor_threshold;
    match motion {
        Motion::ReplaceGovernor { .. } => threshold.max(registry.governors.len() as u32 / 2 + 1),
        _ => threshold,
    }
}

/// Identifies a motion. Each digest is carried out at most once.
fn digest(registry: &Registry, motion: &Motion) -> Hash {
    let mut digest = first_digest(registry, motion);
    // These can be undone, and their occasion then comes again. The governors must be able to decide anew.
    let recurs = matches!(motion, Motion::UpholdKeyChange { .. } | Motion::ReplaceGovernor { .. });
    if (recurs || setting_of(motion).is_some()) && registry.header.version >= 3 {
        while registry.is_enacted(digest) {
            digest = Domain::MOTION.digest(&(motion, digest));
        }
    }
    digest
}

/// One value of the scheme. None has a revision: a motion that sets it voids the open approvals of all others that would.
#[derive(PartialEq)]
enum Setting<'a> {
    Cutoff(Date),
    TimeLimit,
    LargestAmount(Currency),
    Participant(&'a str),
}

fn setting_of(motion: &Motion) -> Option<Setting<'_>> {
    match motion {
        Motion::SetCutoff(change) => Some(Setting::Cutoff(change.from)),
        Motion::SetTimeLimit { .. } => Some(Setting::TimeLimit),
        Motion::SetLargestAmount { currency, .. } => Some(Setting::LargestAmount(*currency)),
        Motion::AddParticipant { bic, .. } | Motion::DropParticipant { bic } => {
            Some(Setting::Participant(bic))
        }
        _ => None,
    }
}

/// A motion that changes something is hashed together with what it changes: the run of absences that a
/// removal ends, the key that is replaced, or the revision of a setting. The same motion can thus be made
/// again later, and approvals that were given before a change do not count after it.
fn first_digest(registry: &Registry, motion: &Motion) -> Hash {
    let occasion = match motion {
        Motion::Admit { .. }
        | Motion::EarlyClose { .. }
        | Motion::WaiveHistory { .. }
        | Motion::WaiveCheckpoints { .. }
        | Motion::SetCutoff(_)
        | Motion::SetTimeLimit { .. }
        | Motion::SetLargestAmount { .. }
        | Motion::AddParticipant { .. }
        | Motion::DropParticipant { .. }
        | Motion::AdmitWithoutNode { .. } => None,
        Motion::AddArchive { .. } | Motion::DropArchive { .. } => Some(registry.header.history.dropped),
        Motion::Remove { member } => {
            if let Some(member) = registry.member(*member).filter(|member| member.seat.is_none()) {
                return Domain::MOTION.digest(&(motion, None::<u64>, member.ceiling_revision));
            }
            // Rekeying closes count no absences. If they moved the occasion, a validator could void the approvals.
            let roll_calls = registry.header.epoch.0 - registry.header.rekeyings;
            registry.member(*member).map(|member| roll_calls - u64::from(member.absences))
        }
        Motion::ReplaceGovernor { governor, .. } => {
            let replaced = registry.governors.get(governor.0 as usize).map(|governor| governor.key);
            return Domain::MOTION.digest(&(motion, replaced));
        }
        Motion::SetCeiling { member, .. } | Motion::CancelJoin { member } => {
            registry.member(*member).map(|member| member.ceiling_revision)
        }
        Motion::Evict { member } | Motion::Acquit { member } => {
            registry.member(*member).map(|member| member.acquitted_in.0)
        }
        Motion::SetQuota { member, .. } => registry.member(*member).map(|member| member.quota_revision),
        Motion::AllowVersion { .. } => Some(registry.header.version_revision),
        Motion::SetCurrency { currency, .. } => {
            registry.currency(*currency).map(|known| known.revision.into())
        }
        Motion::FreezeMember { member, .. } => registry.member(*member).map(|member| member.freeze_revision),
        Motion::SetRules(_) => Some(registry.header.rules_revision),
        Motion::SetBic { member, .. } => {
            Some(registry.profiles.get(*member).map_or(0, |it| it.listing().former_bics.len() as u64))
        }
        Motion::SetSpareStake { .. } => Some(registry.header.spare_revision),
        Motion::SetTerm { .. } => Some(registry.header.term_revision),
        Motion::SetOverseer { .. } => Some(registry.profiles.oversight().revision),
        Motion::UpholdKeyChange { member, replaces, .. } => registry
            .member(*member)
            .and_then(|member| member.key_change(*replaces))
            .map(|change| change.due.0),
    };
    Domain::MOTION.digest(&(motion, occasion))
}

/// Checks that the motion could be carried out now. It runs for every approval, including the last.
///
/// Setting a value that is already in force is refused as `AlreadyApproved`, so that a late approval does not
/// start the motion again.
fn check(registry: &Registry, motion: &Motion, now: Time) -> Result<(), Refusal> {
    match motion {
        Motion::Admit { node_key, .. } => {
            require(!registry.uses_node_key(*node_key), Refusal::KeyInUse)?;
            require(registry.header.members.len() < MAX_MEMBERS as u64, Refusal::TooMany)
        }
        Motion::Remove { member } => {
            let member = registry.member(*member).ok_or(Refusal::UnknownMember)?;
            if member.seat.is_none() {
                return require(!member.is_expelled(), Refusal::NotSeated);
            }
            let is_absent = member.absences >= registry.header.rules.absences_to_remove
                && !roll_call::has_attended(registry, member);
            require(is_absent, Refusal::NotAbsent)
        }
        Motion::EarlyClose { .. } => Ok(()),
        Motion::ReplaceGovernor { governor, key, .. } => {
            require((governor.0 as usize) < registry.governors.len(), Refusal::UnknownGovernor)?;
            require(registry.governors.iter().all(|governor| governor.key != *key), Refusal::KeyInUse)
        }
        Motion::SetCeiling { member, ceiling } => {
            let member = registry.member(*member).ok_or(Refusal::UnknownMember)?;
            require(!member.evicted, Refusal::Evicted)?;
            let lifts_sanction = member.sanction.is_some() && registry.header.version >= 3;
            require(member.ceiling != *ceiling || lifts_sanction, Refusal::AlreadyApproved)?;
            require(member.stake_at_most() <= *ceiling, Refusal::StakeAboveCeiling)
        }
        Motion::SetQuota { member, quota } => {
            let member = registry.member(*member).ok_or(Refusal::UnknownMember)?;
            require(member.quota != *quota, Refusal::AlreadyApproved)
        }
        Motion::SetSpareStake { stake } => {
            require(10 * u128::from(stake.0) <= registry.stake_of(|_| true), Refusal::OutOfBounds)?;
            require(*stake != registry.header.spare_stake, Refusal::AlreadyApproved)
        }
        Motion::SetTerm { seconds } => {
            require(*seconds <= MAX_TERM_SECONDS, Refusal::OutOfBounds)?;
            require(*seconds != registry.header.term_seconds(), Refusal::AlreadyApproved)
        }
        Motion::AllowVersion { version } => {
            require(*version >= registry.header.version, Refusal::VersionTooOld)?;
            require(*version != registry.header.allowed_version, Refusal::AlreadyApproved)
        }
        Motion::SetCurrency { currency, decimals, issuer } => {
            let is_client = issuer.is_none_or(|client| registry.header.clients.slot(client.0).is_some());
            require(is_client, Refusal::UnknownClient)?;
            let Some(known) = registry.currency(*currency) else {
                return require(registry.currencies().len() < MAX_CURRENCIES, Refusal::TooMany);
            };
            require(known.decimals == *decimals, Refusal::DecimalsFixed)?;
            require(known.issuer != *issuer, Refusal::AlreadyApproved)
        }
        Motion::FreezeMember { member, freeze } => {
            let member = registry.member(*member).ok_or(Refusal::UnknownMember)?;
            require(member.freeze != *freeze, Refusal::AlreadyApproved)
        }
        Motion::SetRules(change) => {
            let latest = latest_rules(registry);
            require(latest.changed(*change)? != latest, Refusal::AlreadyApproved)
        }
        Motion::UpholdKeyChange { member, replaces, key } => {
            let member = registry.member(*member).ok_or(Refusal::UnknownMember)?;
            let pending = member.key_change(*replaces).filter(|change| change.key == *key);
            let is_upheld = pending.ok_or(Refusal::NoKeyChange)?.upheld;
            require(!is_upheld || registry.header.version < 3, Refusal::AlreadyApproved)
        }
        Motion::AddArchive { location } => history::may_add_archive(registry, location),
        Motion::DropArchive { location } => {
            require(registry.header.history.archive(location).is_some(), Refusal::AlreadyApproved)
        }
        Motion::WaiveCheckpoints { before } => history::may_waive_checkpoints(registry, *before),
        Motion::WaiveHistory { first, last } => history::may_waive(registry, *first, *last),
        Motion::CancelJoin { member } => {
            let member = registry.member(*member).ok_or(Refusal::UnknownMember)?;
            // It needs no open request, or a member could withdraw its own before each approval, and ask again.
            require(!member.evicted, Refusal::Evicted)?;
            require(member.sanction.is_none() || member.awaited.is_withdrawn(), Refusal::AlreadyApproved)
        }
        Motion::Evict { member } | Motion::Acquit { member } => {
            require(registry.member(*member).ok_or(Refusal::UnknownMember)?.accused, Refusal::NotAccused)
        }
        Motion::SetCutoff(change) => scheme::may_set_cutoff(registry, change, now),
        Motion::SetTimeLimit { seconds } => scheme::may_set_time_limit(registry, *seconds),
        &Motion::SetLargestAmount { currency, amount, holds_only } => {
            let largest = amount.map(|amount| LargestAmount { currency, amount, holds_only });
            scheme::may_set_largest_amount(registry, currency, largest)
        }
        Motion::AddParticipant { sponsor, bic, name } => participants::may_add(registry, *sponsor, bic, name),
        Motion::DropParticipant { bic } => {
            require(registry.scheme.participant(bic).is_some(), Refusal::UnknownParticipant)
        }
        Motion::AdmitWithoutNode { .. } => {
            require(registry.header.members.len() < MAX_MEMBERS as u64, Refusal::TooMany)
        }
        Motion::SetBic { member, bic } => listings::may_set_bic(registry, *member, bic.as_deref()),
        Motion::SetOverseer { overseer } => {
            overseer.iter().try_for_each(listings::check_overseer)?;
            require(overseer.as_ref() != registry.profiles.overseer(), Refusal::AlreadyApproved)
        }
    }
}

/// Drops the approvals of these motions, whose occasion may come again, so that they do not count then.
fn void_motions(registry: &mut Registry, is_void: impl Fn(&Motion) -> bool) {
    let texts = registry.motions.iter().filter(|text| is_void(&text.motion));
    for digest in Vec::from_iter(texts.map(|text| text.digest)) {
        drop_approvals(registry, digest);
    }
}

fn drop_approvals(registry: &mut Registry, digest: Hash) {
    for governor in &mut registry.governors {
        if governor.approvals.iter().any(|approval| approval.motion == digest) {
            Arc::make_mut(governor).approvals.retain(|approval| approval.motion != digest);
        }
    }
}

fn enact(context: &mut ExecutionContext, digest: Hash, motion: Motion, position: Position) -> Outcome {
    let (unbonded_at, now) = (context.unbonded_at(), context.time);
    let registry = context.edit();
    registry.add_enacted(digest);
    drop_approvals(registry, digest);
    if let Some(setting) = setting_of(&motion) {
        void_motions(registry, |other| setting_of(other).is_some_and(|its| its == setting));
    }
    match motion {
        Motion::AdmitWithoutNode { name, operator_key, .. } => {
            // Nobody has the secret of a hash, and no other node has it as its key, since each has proved possession.
            let member = Member::new(name, operator_key, PublicKey(digest.0), String::new(), Stake(0));
            return Outcome::Created(registry.add_member(member).0.into());
        }
        Motion::SetCutoff(change) => scheme::set_cutoff(registry, change, now),
        Motion::SetTimeLimit { seconds } => registry.edit_scheme(|scheme| scheme.time_limit = seconds),
        Motion::SetLargestAmount { currency, amount, holds_only } => {
            let largest = amount.map(|amount| LargestAmount { currency, amount, holds_only });
            scheme::set_largest_amount(registry, currency, largest);
        }
        Motion::AddParticipant { sponsor, bic, name } => participants::add(registry, sponsor, bic, name),
        Motion::DropParticipant { bic } => participants::drop(registry, &bic, position),
        Motion::Admit { name, operator_key, node_key, address, ceiling, .. } => {
            let ceiling = ceiling.unwrap_or(registry.header.default_ceiling);
            let id = registry.add_member(Member::new(name, operator_key, node_key, address, ceiling));
            return Outcome::Created(id.0.into());
        }
        Motion::Remove { member } => {
            let member = &mut registry[member];
            // Another may be coming in its place. Only a cancellation says to go on without the stake.
            member.withdraw_to(Stake(0));
            if member.seat.is_some() {
                member.removal = Some(Removal::Decided);
            } else {
                member.remove();
                member.cap();
                member.settle_bond(unbonded_at);
            }
        }
        Motion::EarlyClose { .. } => match &mut registry.header.roll_call {
            Phase::Pending { called } | Phase::Open { next_called: called, .. } => *called = true,
            Phase::Requested => unreachable!("a requested roll call opens before the next request"),
        },
        Motion::ReplaceGovernor { governor, key, .. } => {
            void_motions(
                registry,
                |it| matches!(it, Motion::ReplaceGovernor { governor: of, .. } if *of == governor),
            );
            registry.governors[governor.0 as usize] = Arc::new(Governor { key, approvals: Vec::new() });
        }
        Motion::SetCeiling { member, ceiling } => {
            let member = &mut registry[member];
            member.set_ceiling(ceiling);
            (member.sanction, member.ceiling_dates_from) = (None, None);
        }
        Motion::SetQuota { member, quota } => {
            registry[member].quota = quota;
            registry[member].quota_revision += 1;
        }
        Motion::SetSpareStake { stake } => {
            registry.header.spare_stake = stake;
            registry.header.least_spare = stake.min(registry.header.least_spare);
            registry.header.spare_revision += 1;
        }
        Motion::SetTerm { seconds } => {
            registry.header.term = Some(seconds);
            registry.header.term_revision += 1;
        }
        Motion::AllowVersion { version } => {
            registry.header.allowed_version = version;
            registry.header.version_revision += 1;
        }
        Motion::SetCurrency { currency, decimals, issuer } => {
            let known = registry.currency(currency);
            let (supply, revision) =
                known.map_or((0, 0), |known| (known.supply, known.revision.wrapping_add(1)));
            registry.set_currency(CurrencyStatus { currency, decimals, issuer, supply, revision });
        }
        Motion::FreezeMember { member, freeze } => registry.freeze_member(member, freeze),
        Motion::SetRules(change) => {
            let rules = latest_rules(registry).changed(change).expect("it has just been checked");
            if rules.unbonding_seconds > latest_rules(registry).unbonding_seconds {
                registry.exempt_leavers();
            }
            registry.header.next_rules = Some(rules);
            registry.header.rules_revision += 1;
        }
        Motion::UpholdKeyChange { member, replaces, .. } => {
            if registry.header.version >= 3 {
                void_motions(
                    registry,
                    |it| matches!(it, Motion::UpholdKeyChange { member: of, .. } if *of == member),
                );
            }
            keys::uphold(&mut registry[member], replaces);
        }
        Motion::AddArchive { location } => history::add_archive(registry, &location),
        Motion::DropArchive { location } => history::drop_archive(registry, &location),
        Motion::WaiveHistory { first, last } => history::waive(registry, first..last.next()),
        Motion::WaiveCheckpoints { before } => history::waive(registry, before.next()..before.next()),
        Motion::CancelJoin { member } => stake::cancel_join(&mut registry[member], unbonded_at),
        Motion::Evict { member } => evidence::convict(registry, member),
        Motion::Acquit { member } => evidence::acquit(registry, member),
        Motion::SetBic { member, bic } => listings::set_bic(registry, member, bic, position),
        Motion::SetOverseer { overseer } => {
            // As for a bank, a rotation must refuse no payment that is on its way. Another authority lacks the old key.
            let rotated = registry.profiles.overseer().filter(|old| {
                registry.header.version >= 3
                    && overseer
                        .as_ref()
                        .is_some_and(|new| new.name == old.name && new.encryption_key != old.encryption_key)
            });
            let previous_key = rotated.map(|old| old.encryption_key);
            let oversight = registry.oversight_mut();
            oversight.previous_key = previous_key;
            oversight.overseer = overseer;
            oversight.revision += 1;
        }
    }
    registry.note_removals();
    Outcome::Done
}
