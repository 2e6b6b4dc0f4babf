//! The rules of the payment scheme: the cut-off, the time limit, and the largest amount.
//!
//! They bind only payments between two members. A plain transfer pays for them with one comparison of its amount.

use std::time::Duration;

use epochal_protocol::limits::{MAX_CUTOFF_CHANGES, MAX_HOLD_SECONDS};
use epochal_protocol::{Account, Currency, CutoffChange, LargestAmount, Refusal, Time, Transfer};

use crate::context::{ExecutionContext, Failure, require};
use crate::hold_shares::Pair;
use crate::operations::clients;
use crate::registry::Registry;

/// Whether a transfer needs [`check_transfer`].
#[inline]
pub fn may_be_too_large(context: &ExecutionContext, transfer: &Transfer) -> bool {
    transfer.amount > context.registry.scheme.free_up_to
}

/// Checks the amount of a transfer or a queued payment between these accounts.
pub fn check_transfer(
    context: &mut ExecutionContext,
    [payer, payee]: &[Account; 2],
    amount: u64,
) -> Result<(), Failure> {
    let largest = context.registry.scheme.largest_amount(payer.currency);
    let is_allowed = largest.is_none_or(|largest| largest.holds_only || amount <= largest.amount)
        || clients::member(context, payer.owner)? == clients::member(context, payee.owner)?;
    Ok(require(is_allowed, Refusal::AboveLargestAmount)?)
}

/// Checks a hold between these members, and returns the latest time at which it may expire.
pub fn check_hold(
    context: &ExecutionContext,
    Pair { payer, payee }: Pair,
    transfer: &Transfer,
    currency: Currency,
) -> Result<Time, Refusal> {
    let scheme = &context.registry.scheme;
    if payer == payee {
        return Ok(Time::NEVER);
    }
    let largest = scheme.largest_amount(currency);
    require(largest.is_none_or(|largest| transfer.amount <= largest.amount), Refusal::AboveLargestAmount)?;
    require(!scheme.is_signed_off(payee, transfer.to), Refusal::PayeeSignedOff)?;
    Ok(scheme.time_limit.map_or(Time::NEVER, |seconds| context.time + Duration::from_secs(seconds.into())))
}

/// Checks that the governors could make this change now.
pub fn may_set_cutoff(registry: &Registry, change: &CutoffChange, now: Time) -> Result<(), Refusal> {
    let days = registry.business_days();
    require(days.cutoff_on(change.from) != change.cutoff, Refusal::AlreadyApproved)?;
    let changed = days.with(change.clone(), now).ok_or(Refusal::InvalidCutoff)?;
    require(changed.changes.len() <= MAX_CUTOFF_CHANGES, Refusal::TooMany)
}

/// The present day keeps its [name](crate::registry::Header::cutoff) even if its end moves, so no daily cap begins afresh.
pub fn set_cutoff(registry: &mut Registry, change: CutoffChange, now: Time) {
    let days = registry.business_days().with(change, now).expect("it has just been checked");
    registry.header.end_day_at(days.day_of(now).period.end);
    registry.edit_scheme(|scheme| scheme.cutoffs = days.changes);
}

pub fn may_set_time_limit(registry: &Registry, seconds: Option<u32>) -> Result<(), Refusal> {
    require(seconds.is_none_or(|seconds| (1..=MAX_HOLD_SECONDS).contains(&seconds)), Refusal::OutOfBounds)?;
    require(seconds != registry.scheme.time_limit, Refusal::AlreadyApproved)
}

pub fn may_set_largest_amount(
    registry: &Registry,
    currency: Currency,
    largest: Option<LargestAmount>,
) -> Result<(), Refusal> {
    require(registry.currency(currency).is_some(), Refusal::UnknownCurrency)?;
    require(largest != registry.scheme.largest_amount(currency), Refusal::AlreadyApproved)
}

pub fn set_largest_amount(registry: &mut Registry, currency: Currency, largest: Option<LargestAmount>) {
    registry.edit_scheme(|scheme| {
        scheme.largest_amounts.retain(|it| it.currency != currency);
        scheme.largest_amounts.extend(largest);
        scheme.largest_amounts.sort_by_key(|it| it.currency.code());
    });
}
