//! The roll call, which ends each epoch and finds out who is ready to serve in the next.
//!
//! When it opens, the ledger freezes the pending membership requests and calls every member that has or wants
//! a seat. Each answers with a fresh voting key. The epoch closes once all have answered, or once a quorum of
//! the current committee has sent `Close` to stop waiting for the rest. All of this happens on the log, so
//! every node derives the same next committee.
//!
//! No voting key changes within an epoch, so a validator that has lost its own can ask for a *rekeying* roll call.
//! It changes no stake or rule, counts neither absence nor attendance, and does not move the schedule, so a Byzantine
//! member gains nothing by it.

use std::time::Duration;

use epochal_protocol::{Content, Epoch, MemberId, Outcome, Position, Refusal, Stake, Time};

use crate::RollCall;
use crate::context::{ExecutionContext, Verdict, require};
use crate::epoch::seating::{self, Candidate, Decision, NEVER};
use crate::epoch::{evidence, history, overrun};
use crate::member::{Awaited, Call, Departure, Member, Offer, Removal, Sanction, Tenure};
use crate::registry::{Phase, Registry};
use crate::state::Damage;

/// When the epoch has run its time. It counts from the last close that could change seats, so that rekeying closes
/// cannot put off a leave or a join.
pub fn scheduled_at(registry: &Registry) -> Time {
    registry.header.reseated_at + registry.header.rules.epoch()
}

/// Whether the roll call should open: the epoch has run its time, or someone has asked to end it early.
pub fn is_due(registry: &Registry, now: Time) -> bool {
    match registry.header.roll_call {
        Phase::Pending { called } => called || now >= scheduled_at(registry),
        Phase::Requested => true,
        Phase::Open { .. } => false,
    }
}

/// Whether the member may ask for a rekeying close now.
///
/// The ledger cannot tell whether a key was really lost, so it bounds the rate twice: for the whole network, which
/// bounds the time spent in handovers, and for each member, so that one alone cannot reach that bound.
pub fn allows_rekey(registry: &Registry, id: MemberId, epoch: Epoch, now: Time) -> bool {
    let (header, Some(member)) = (&registry.header, registry.member(id)) else { return false };
    let is_quiet = matches!(header.roll_call, Phase::Pending { .. }) && !is_due(registry, now);
    epoch == header.epoch
        && is_quiet
        && member.seat.is_some()
        && !member.evicted
        && now >= header.rekeyed_at + Duration::from_secs(header.rules.rekey_seconds)
        && member.asked_rekey_at.is_none_or(|last| now >= last + header.rules.epoch())
}

/// Makes a rekeying roll call due.
pub fn request_rekey(context: &mut ExecutionContext, id: MemberId) -> Verdict {
    let now = context.time;
    let registry = context.edit();
    registry[id].asked_rekey_at = Some(now);
    registry.header.roll_call = Phase::Requested;
    Ok(Outcome::Done)
}

/// Calls every member that has a seat or asks for one, and freezes what they have asked for. A rekeying roll call
/// calls only the seated members, and freezes nothing.
pub fn open(registry: &mut Registry) -> Content {
    let rekeys_only = registry.header.roll_call == Phase::Requested;
    registry.header.roll_call = Phase::Open { next_called: false, rekeys_only };
    if rekeys_only {
        for id in registry.select(|member| member.seat.is_some()) {
            registry[id].call = Some(Call::default());
        }
        return Content::RollCall;
    }
    for id in registry.select(Member::has_or_wants_seat) {
        let member = &mut registry[id];
        member.call = Some(Call { frozen: member.asked.take(), ..Call::default() });
        member.removal = member.removal.map(|_| Removal::Due);
    }
    registry.header.least_spare = registry.header.spare_stake;
    date_gains(registry);
    Content::RollCall
}

/// Notes which ceilings and which requests for more stake this roll call is the first to see.
fn date_gains(registry: &mut Registry) {
    let epoch = registry.header.epoch;
    for id in registry.select(|member| member.ceiling_dates_from.is_none()) {
        registry[id].ceiling_dates_from = Some(epoch);
    }
    let gains = |member: &Member| member.frozen().is_some_and(|request| request.stake > member.stake());
    let changes = |member: &Member| gains(member) != member.awaited.since().is_some();
    for id in registry.select(|member| changes(member) && !member.awaited.is_withdrawn()) {
        registry[id].awaited = if gains(&registry[id]) { Awaited::Since(epoch) } else { Awaited::Not };
    }
}

/// Whether the member has been called in this epoch's roll call, and has not answered.
pub fn awaits_answer(registry: &Registry, id: MemberId, epoch: Epoch) -> bool {
    epoch == registry.header.epoch && registry[id].call.is_some_and(|call| !call.answered)
}

/// Whether the member has answered an open roll call that will end its run of absences.
pub fn has_attended(registry: &Registry, member: &Member) -> bool {
    matches!(registry.header.roll_call, Phase::Open { rekeys_only: false, .. }) && member.offer().is_some()
}

/// Whether the member is seated, and has not yet sent `Close` in this epoch's roll call.
pub fn awaits_close(registry: &Registry, id: MemberId, epoch: Epoch) -> bool {
    let member = &registry[id];
    epoch == registry.header.epoch
        && member.seat.is_some()
        && member.call.is_some_and(|call| !call.said_close)
}

/// Records a member's answer. An answer that is refused still counts as its one answer, so that the roll call
/// does not keep waiting for it.
///
/// Only the BLS half of the key must be new. Possession of the Ed25519 half is not proved, so if it had to be
/// new too, a Byzantine member could copy an honest member's, answer first, and get the honest answer
/// refused. The copy gains it nothing, because seats are never looked up by that half.
pub fn answer(registry: &mut Registry, id: MemberId, offer: Offer) -> Verdict {
    let keys =
        |member: &Member| [member.seat.map(|seat| seat.key.bls), member.offer().map(|offer| offer.key.bls)];
    let is_fresh = registry.members().all(|(_, member)| !keys(member).contains(&Some(offer.key.bls)));
    let call = call_of(registry, id);
    call.answered = true;
    require(is_fresh, Refusal::KeyInUse)?;
    call.offer = Some(offer);
    registry[id].newest_version = offer.newest_version;
    Ok(Outcome::Done)
}

/// Records that a seated member is willing to close the epoch without the missing answers.
pub fn say_close(registry: &mut Registry, id: MemberId) -> Verdict {
    call_of(registry, id).said_close = true;
    Ok(Outcome::Done)
}

fn call_of(registry: &mut Registry, id: MemberId) -> &mut Call {
    registry[id].call.as_mut().expect("the requests of a member that was not called are moot")
}

/// Whether everyone who was called has answered, or a quorum has sent `Close`.
pub fn is_over(registry: &Registry) -> bool {
    matches!(registry.header.roll_call, Phase::Open { .. })
        && (registry.members().filter_map(|(_, member)| member.call).all(|call| call.answered)
            || registry.is_quorum(|member| member.call.is_some_and(|call| call.said_close)))
}

/// Seats the next committee and opens its epoch. The closing entry will stand at `position`.
pub fn close(context: &mut ExecutionContext, position: Position) -> Result<Content, Damage> {
    let (now, unbonded_at) = (context.time, context.unbonded_at());
    let registry = context.edit();
    let_offers_lapse(registry, now);
    let Phase::Open { rekeys_only, .. } = registry.header.roll_call else {
        unreachable!("only an open roll call is over")
    };
    let departure = Departure { epoch: registry.header.epoch, position, relieved: false };

    let called = registry.select(|member| member.call.is_some());
    let weighed = registry.select(|member| member.call.is_some() || member.awaited.is_withdrawn());
    let candidates: Vec<_> =
        weighed.iter().map(|&id| candidate(&registry[id], departure.epoch, rekeys_only)).collect();
    let spare = registry.header.least_spare;
    let decisions = seating::seat(&candidates, registry.header.rules.absences_to_remove, spare);
    let newest_used = seating::newest_ceiling_used(&candidates, &decisions);
    let has_all_stake = !rekeys_only && !seating::is_new_stake_missing(&candidates, spare);
    for (&id, decision) in weighed.iter().zip(decisions) {
        let member = &mut registry[id];
        take_seat(member, decision, departure);
        if has_all_stake {
            member.awaited.forget_withdrawal();
        }
        if let Awaited::Since(since) | Awaited::Withdrawn(since) = &mut member.awaited
            && Some(*since) <= newest_used
        {
            *since = Epoch(0);
        }
    }
    let next_version = next_version(registry);
    for id in called {
        let member = &mut registry[id];
        // A member chooses when a rekeying happens. It could otherwise answer only those and never be removed.
        if !rekeys_only {
            count_attendance(member);
        }
        if moves_node(member, rekeys_only) {
            member.move_node();
        }
        member.call = None;
        member.settle_bond(unbonded_at);
    }
    open_next_epoch(context, position, next_version, rekeys_only)
}

/// From protocol version 3, an epoch that has outlasted the trusting period counts its newcomers as absent. Their trust may
/// have expired since they answered, and they would then refuse the checkpoint that seats them.
fn let_offers_lapse(registry: &mut Registry, now: Time) {
    let header = &registry.header;
    if header.version >= 3 && now > header.since + Duration::from_secs(header.rules.trusting_seconds) {
        for id in registry.select(|member| member.seat.is_none() && member.offer().is_some()) {
            call_of(registry, id).offer = None;
        }
    }
}

/// Opens the epoch of the members that now have seats, and returns the closing entry, which will stand at `position`.
pub fn open_next_epoch(
    context: &mut ExecutionContext,
    position: Position,
    next_version: u32,
    rekeys_only: bool,
) -> Result<Content, Damage> {
    let now = context.time;
    let registry = context.edit();
    history::relieve_leavers(registry);
    overrun::discount(registry, now);
    // New rules wait for a close at which members can leave, and a seat that ends there unbonds under the old ones.
    if !rekeys_only {
        registry.adopt_next_rules();
    }

    let header = &mut registry.header;
    if header.version > 1 {
        header.returns_counted_from = header.first_counted_epoch();
    }
    (header.epoch, header.since, header.version) = (header.epoch.next(), now, next_version);
    let called = matches!(header.roll_call, Phase::Open { next_called: true, .. });
    header.roll_call = Phase::Pending { called };
    if rekeys_only {
        (header.rekeyed_at, header.rekeyings) = (now, header.rekeyings + 1);
    } else {
        (header.reseated_at, header.closed_at) = (now, position);
    }
    registry.note_removals();
    let next = registry.seats();
    for (address, record) in evidence::remember_committee(&mut registry.header, &next) {
        context.state.put(address, record)?;
    }
    Ok(Content::Close { next, next_version })
}

/// Whether a called member's waiting node key and address take effect at this close.
///
/// A seat needs one node that has both its keys. So it moves to a new node key only with that key's answer, which
/// brings the voting key, and otherwise keeps both old keys and the address of the node that has them.
fn moves_node(member: &Member, rekeys_only: bool) -> bool {
    match (member.seat, member.next_node_key) {
        (None, _) => true,
        (Some(_), Some(_)) => member.offer().is_some(),
        (Some(_), None) => !rekeys_only,
    }
}

/// A member that is removed goes as an absent leaver does. It may be an honest one that was kept out, as its successor is.
fn candidate(member: &Member, epoch: Epoch, rekeys_only: bool) -> Candidate {
    let (frozen, answered) = (member.frozen(), member.offer().is_some());
    let is_removed = member.removal == Some(Removal::Due) && !answered && !rekeys_only;
    let candidate = Candidate {
        stake: member.stake(),
        wants: if is_removed { Stake(0) } else { frozen.map_or(member.stake(), |request| request.stake) },
        answered,
        expelled: member.evicted,
        waited_for_members: frozen.map_or(0, |request| request.waited_for_members),
        ceiling_dates_from: member.ceiling_dates_from.unwrap_or(epoch),
        awaited_since: member.awaited.since().unwrap_or(NEVER),
        withdrew: member.awaited.is_withdrawn(),
    };
    // A newcomer that was removed during this roll call is missing from it, since its successor may have asked too late to be called.
    // That is so even if it has been readmitted, since it has then asked too late itself. No spare stake covers
    // a successor, whose stake is not known.
    if candidate.withdrew && member.call.is_some() && member.seat.is_none() && frozen.is_none() {
        return Candidate { wants: Stake(u64::MAX), answered: false, ..candidate };
    }
    candidate
}

/// Applies the seating decision to one member.
fn take_seat(member: &mut Member, decision: Decision, departure: Departure) {
    // A change that waits is kept, unless the member has since asked for another.
    let postponed = member.frozen().zip(decision.waits_for).map(|(request, wait)| request.postponed(wait));
    member.asked = member.asked.or(postponed);
    if decision.stake > member.stake() && !member.awaited.is_withdrawn() {
        member.awaited = Awaited::Not;
    }

    let key = member.offer().map(|offer| offer.key).or(member.seat.map(|seat| seat.key));
    let seat = key.filter(|_| decision.stake > Stake(0)).map(|key| Tenure { stake: decision.stake, key });
    if seat.is_some() {
        member.left = None;
    } else if member.seat.is_some() {
        (member.left, member.holds) = (Some(departure), Position(0));
    }
    member.seat = seat;

    // The governors' decision holds even if the member's own leave took the seat first, and against anything
    // that it has asked for since the roll call opened.
    if seat.is_none() && member.removal.is_some() && member.offer().is_none() {
        member.remove();
    }
    if member.sanction == Some(Sanction::Capped) {
        member.cap();
    }
    if seat.is_none() {
        (member.absences, member.removal) = (0, None);
    }
}

/// Extends a seated member's run of absences, or ends it, and with it any removal.
fn count_attendance(member: &mut Member) {
    if member.seat.is_some() && member.offer().is_none() {
        member.absences = member.absences.saturating_add(1);
    } else {
        (member.absences, member.removal) = (0, None);
    }
}

/// The newest version that the governors allow, and a quorum of the new seats answered that it can run. It never
/// goes back. The answers alone are not enough: Byzantine validators could claim a version, and so complete a
/// quorum that halts the honest validators that have yet to upgrade.
fn next_version(registry: &Registry) -> u32 {
    let offered = |member: &Member| member.offer().map_or(0, |offer| offer.newest_version);
    let versions: std::collections::BTreeSet<_> =
        registry.members().map(|(_, member)| offered(member)).collect();
    let supported =
        versions.into_iter().rfind(|&version| registry.is_quorum(|member| offered(member) >= version));
    supported.unwrap_or(0).min(registry.header.allowed_version).max(registry.header.version)
}

/// The progress of the roll call, if one is open.
pub fn report(registry: &Registry) -> Option<RollCall> {
    let those = |test: fn(Call) -> bool| {
        registry.select(|member| member.call.is_some_and(test)).into_iter().collect()
    };
    let Phase::Open { rekeys_only, .. } = registry.header.roll_call else { return None };
    Some(RollCall {
        rekeys_only,
        epoch: registry.header.epoch,
        called: those(|_| true),
        answered: those(|call| call.answered),
        said_close: those(|call| call.said_close),
    })
}
