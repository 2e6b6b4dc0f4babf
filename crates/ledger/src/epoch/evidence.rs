//! Attributes evidence of equivocation to a member, and slashes that member.
//!
//! The signatures in evidence are verified before it enters a block. What remains is to find the member that
//! sat with the key in that epoch, for which the state keeps one record of every seat of every committee.
//!
//! Only a key that still sits convicts. Anyone may have a retired key, from an old disk or a backup, and can make
//! evidence with it at will. So that evidence moves no voting power: it freezes the deposit, and the governors decide.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::state_tree::Record;
use epochal_protocol::{Domain, Evidence, MemberId, Outcome, Seat, Time, VotingKey};

use crate::context::Verdict;
use crate::epoch::overrun::counted_time;
use crate::layout::{Records, spread};
use crate::registry::{Header, Registry};
use crate::state::Damage;

/// When an epoch began, less the epochs before it that overran, and which range of the table of seats was its committee.
#[derive(BorshSerialize, BorshDeserialize)]
struct PastCommittee {
    since: Time,
    first: u64,
    count: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct PastSeat {
    member: MemberId,
    key: [u8; 28],
}

/// The records that remember the committee of the epoch that has just opened.
pub fn remember_committee(header: &mut Header, seats: &[Seat]) -> Vec<(u64, Record)> {
    let since = Time(header.since.0 - header.uncounted_micros);
    let committee = PastCommittee { since, first: header.seats.len(), count: seats.len() as u64 };
    let mut records = vec![(header.committees.push(&mut header.heap), spread(&committee, 1)[0])];
    for seat in seats {
        let seat = PastSeat { member: seat.member, key: fingerprint(&seat.voting_key) };
        records.push((header.seats.push(&mut header.heap), spread(&seat, 1)[0]));
    }
    records
}

/// What evidence does to a member.
#[derive(Clone, Copy)]
pub enum Charge {
    /// The key still sits, so the member is evicted.
    Conviction(MemberId),
    /// The key has retired, so the member's deposit is frozen.
    Accusation(MemberId),
}

/// What the evidence would do, if anything. A late accusation counts once, and not after an acquittal that covers it.
pub fn charge(
    registry: &Registry,
    records: &mut impl Records,
    evidence: &Evidence,
    now: Time,
) -> Result<Option<Charge>, Damage> {
    let Some(id) = signer(registry, records, evidence, now)? else { return Ok(None) };
    let member = &registry[id];
    Ok(if member.seat.is_some_and(|seat| seat.key == evidence.key) {
        Some(Charge::Conviction(id))
    } else {
        (!member.accused && evidence.epoch() >= member.acquitted_in).then_some(Charge::Accusation(id))
    })
}

/// The member that sat with this very key in the epoch of the offence, if that epoch's stake is still bonded and the
/// member has not been evicted already.
fn signer(
    registry: &Registry,
    records: &mut impl Records,
    evidence: &Evidence,
    now: Time,
) -> Result<Option<MemberId>, Damage> {
    let (header, epoch) = (&registry.header, evidence.epoch().0);
    let Some(slot) = epoch.checked_sub(1).and_then(|index| header.committees.slot(index)) else {
        return Ok(None);
    };
    let now = Time(counted_time(header, now).0.saturating_sub(header.uncounted_micros));
    if let Some(successor) = header.committees.slot(epoch)
        && now >= records.gather::<PastCommittee>(successor, 1)?.since + header.rules.unbonding()
    {
        return Ok(None);
    }
    let (PastCommittee { first, count, .. }, key) = (records.gather(slot, 1)?, fingerprint(&evidence.key));
    for slot in (first..first + count).filter_map(|index| header.seats.slot(index)) {
        let seat: PastSeat = records.gather(slot, 1)?;
        if seat.key == key {
            return Ok(Some(seat.member).filter(|&id| !registry[id].evicted));
        }
    }
    Ok(None)
}

/// Does what the evidence calls for.
pub fn press(registry: &mut Registry, charge: Charge) -> Verdict {
    match charge {
        Charge::Conviction(id) => convict(registry, id),
        Charge::Accusation(id) => registry[id].accused = true,
    }
    Ok(Outcome::Done)
}

/// Frees the member's deposit. Whoever has its retired keys cannot freeze it again with them.
pub fn acquit(registry: &mut Registry, id: MemberId) {
    let epoch = registry.header.epoch;
    let member = &mut registry[id];
    (member.accused, member.acquitted_in) = (false, epoch);
}

/// Takes all that the member has deposited. Its seat, if it has one, ends at the next close.
pub fn convict(registry: &mut Registry, id: MemberId) {
    registry.header.forfeited += u128::from(registry[id].deposit());
    let member = &mut registry[id];
    (member.evicted, member.accused, member.bond, member.asked) = (true, false, 0, None);
    member.unbonding.clear();
    member.awaited.forget_withdrawal();
    member.call.iter_mut().for_each(|call| call.frozen = None);
    registry.note_removals();
}

/// A digest of both halves of a voting key. If it covered only one, a Byzantine member could copy that half
/// from an honest member's key, equivocate, and have the honest member blamed.
fn fingerprint(key: &VotingKey) -> [u8; 28] {
    *Domain::VOTING_KEY.digest(key).0.first_chunk().expect("32 bytes hold 28")
}
