//! The close that follows a disaster. No request can bring it about: it is executed offline, and reaches a log only
//! under a recovery checkpoint.
//!
//! It changes seats and voting keys, and voids the claims to hold the history. No member gets more weight than it has or has asked for, and none loses money or its bond.

use std::collections::BTreeMap;

use epochal_protocol::{Content, Entry, MemberId, Position, Stake, VotingKey};

use crate::context::ExecutionContext;
use crate::epoch::{history, roll_call};
use crate::member::{Awaited, Departure, Member, MembershipRequest, Sanction, Tenure};
use crate::registry::Registry;
use crate::state::Damage;

/// The fresh voting key of each member that keeps its seat, or takes the one that it has asked for.
pub type FreshKeys = BTreeMap<MemberId, VotingKey>;

/// The keys that a recovery seated, if these are the entries of its block.
pub fn keys_in(block: &[Entry]) -> Option<FreshKeys> {
    match block.last_chunk()?.each_ref().map(|entry| &entry.content) {
        [Content::DisasterRecovery, Content::Close { next, .. }] => {
            Some(next.iter().map(|seat| (seat.member, seat.voting_key)).collect())
        }
        _ => None,
    }
}

/// Reseats the sitting members that have a fresh key, unseats the rest, and opens the next epoch.
///
/// An open roll call is called off, and what it had frozen waits for the next. A member that keeps its seat also keeps
/// its node key and address, so that the new committee runs on the nodes that reported.
pub fn close(
    context: &mut ExecutionContext,
    position: Position,
    keys: &FreshKeys,
) -> Result<Content, Damage> {
    let unbonded_at = context.unbonded_at();
    let registry = context.edit();
    let departure = Departure { epoch: registry.header.epoch, position, relieved: false };
    let takes_newcomers = is_committee_lost(registry, keys);
    for id in
        registry.select(|member| member.seat.is_some() || member.call.is_some() || member.asked.is_some())
    {
        let member = &mut registry[id];
        member.asked = member.asked.or(member.frozen());
        let was_called = member.call.take().is_some();
        match (member.seat, keys.get(&id)) {
            (Some(seat), Some(&key)) if !member.evicted => member.seat = Some(Tenure { key, ..seat }),
            (Some(seat), _) => unseat(member, seat.stake, departure),
            (None, Some(&key)) if takes_newcomers && !member.evicted => seat_newcomer(member, key),
            (None, _) if !was_called => continue,
            (None, _) => {}
        }
        (member.absences, member.removal) = (0, None);
        if member.seat.is_none() {
            member.move_node();
        }
        member.settle_bond(unbonded_at);
    }
    date_ceilings_anew(registry);
    // A member may be seated again without its data.
    history::forget_claims(registry);
    let version = registry.header.version;
    roll_call::open_next_epoch(context, position, version, false)
}

/// Any ceiling may have counted on stake that no longer sits, or on the stake that was to replace it. So each now waits, as a
/// new one does, for all that has been asked for by the next roll call. Otherwise a minority could return first, and pass a third.
fn date_ceilings_anew(registry: &mut Registry) {
    for id in registry.select(|member| member.ceiling_dates_from.is_some()) {
        registry[id].ceiling_dates_from = None;
    }
}

/// Whether those that keep their seats hold a third of the sitting stake or less. Only then may anyone gain weight.
fn is_committee_lost(registry: &Registry, keys: &FreshKeys) -> bool {
    let (mut kept, mut total) = (0, 0);
    for seat in registry.seats() {
        total += u128::from(seat.stake.0);
        kept += if keys.contains_key(&seat.member) && !registry[seat.member].evicted {
            u128::from(seat.stake.0)
        } else {
            0
        };
    }
    3 * kept <= total
}

/// No plan gives a newcomer a fresh key. The first release's could, if it gave up a close, and such logs must still replay.
fn seat_newcomer(member: &mut Member, key: VotingKey) {
    if let Some(request) = member.asked.take_if(|request| request.stake > Stake(0)) {
        (member.seat, member.left) = (Some(Tenure { stake: request.stake, key }), None);
        member.awaited = Awaited::Not;
    }
}

/// A member that was only lost is taken to ask for its seat back, as a newcomer would.
fn unseat(member: &mut Member, stake: Stake, departure: Departure) {
    (member.seat, member.left, member.holds) = (None, Some(departure), Position(0));
    if member.removal.is_some() {
        member.remove();
    } else if !member.evicted {
        member.asked.get_or_insert(MembershipRequest::new(stake));
        // A cap would drop that request at the first close that it missed, and nobody would wait for it any more.
        member.sanction.take_if(|sanction| *sanction == Sanction::Capped);
    }
}
