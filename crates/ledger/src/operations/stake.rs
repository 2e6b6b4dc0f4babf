//! Asking for a seat, giving one up, and the deposit that backs it.
//!
//! These are an operator's requests and not payments, so no freeze stops them.

use epochal_protocol::{Account, AccountId, MemberId, Outcome, Refusal, Stake, Time};

use crate::Unbonding;
use crate::context::{ExecutionContext, Failure, Verdict, require};
use crate::limits::max_seats;
use crate::member::{Member, MembershipRequest, Sanction};
use crate::operations::accounts;

/// Asks to sit with `stake` from the next epoch, and takes whatever the bond lacks from the account `from`.
pub fn set(context: &mut ExecutionContext, id: MemberId, stake: Stake, from: AccountId) -> Verdict {
    let (registry, member) = (&context.registry, &context.registry[id]);
    require(!member.evicted, Refusal::Evicted)?;
    require(!member.address.is_empty(), Refusal::NoNode)?;
    require(stake >= registry.header.rules.min_stake, Refusal::StakeTooSmall)?;
    // A ceiling is never below the seat, so this never refuses a cut.
    require(stake <= member.ceiling, Refusal::StakeAboveCeiling)?;
    // Counting those who only ask means that seating never has to turn anyone away.
    let has_room = member.has_or_wants_seat()
        || registry.select(Member::has_or_wants_seat).len() < max_seats(registry.header.version);
    require(has_room, Refusal::TooMany)?;
    let lacking = stake.0.saturating_sub(member.bond);
    if lacking > 0 {
        member.deposit().checked_add(lacking).ok_or(Refusal::Overflow)?;
        let account = accounts::debit(stake_account(context, id, from)?, lacking)?;
        accounts::post(context, from, account)?;
        context.edit()[id].bond += lacking;
    }
    ask(context, id, stake);
    Ok(if lacking > 0 { Outcome::Moved(lacking) } else { Outcome::Done })
}

/// Asks to give up the member's seat, or withdraws its request for one.
pub fn leave(context: &mut ExecutionContext, id: MemberId) -> Verdict {
    let member = &context.registry[id];
    require(!member.evicted, Refusal::Evicted)?;
    require(member.has_or_wants_seat(), Refusal::NotSeated)?;
    ask(context, id, Stake(0));
    Ok(Outcome::Done)
}

/// Cancels the member's join or rise, for the governors. What it had bonded for that unbonds until `until`.
pub fn cancel_join(member: &mut Member, until: Time) {
    member.sanction.get_or_insert(Sanction::Capped);
    member.set_ceiling(member.stake());
    member.cap();
    member.awaited.forget_withdrawal();
    member.settle_bond(until);
}

/// Pays out the stake whose unbonding period has ended.
pub fn withdraw(context: &mut ExecutionContext, id: MemberId, to: AccountId) -> Verdict {
    require(!context.registry[id].accused, Refusal::BondFrozen)?;
    let now = context.counted_time();
    let is_free = |parcel: &Unbonding| parcel.until <= now;
    let amount =
        context.registry[id].unbonding.iter().copied().filter(is_free).map(|parcel| parcel.amount).sum();
    require(amount > 0, Refusal::NothingToWithdraw)?;
    let account = accounts::credit(stake_account(context, id, to)?, amount)?;
    accounts::post(context, to, account)?;
    context.edit()[id].unbonding.retain(|parcel| !is_free(parcel));
    Ok(Outcome::Moved(amount))
}

fn ask(context: &mut ExecutionContext, id: MemberId, stake: Stake) {
    let until = context.unbonded_at();
    let member = &mut context.edit()[id];
    member.withdraw_to(stake);
    // Asking again for the same does not make it wait again.
    if member.asked.or(member.frozen()).is_none_or(|latest| latest.stake != stake) {
        member.asked = Some(MembershipRequest::new(stake));
        member.settle_bond(until);
    }
}

/// An open account in the stake's currency that belongs to one of the member's clients.
fn stake_account(
    context: &mut ExecutionContext,
    member: MemberId,
    id: AccountId,
) -> Result<Account, Failure> {
    let account = accounts::read_members(context, member, id)?;
    require(account.currency == context.registry.header.rules.stake_currency, Refusal::CurrencyMismatch)?;
    require(!account.closed, Refusal::AccountClosed)?;
    Ok(account)
}
