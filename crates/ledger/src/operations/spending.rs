//! Who may pay from an account besides its owner, and which payments need a second key.
//!
//! An owner's payment from an account without a rule or a cap reads none of this. Any other is [checked](check) before it is made,
//! and [counted](count) afterwards. An approval is a request of its own, so no request has a second signature to verify.

use std::time::Duration;

use epochal_protocol::notes::{Allowance, Guard};
use epochal_protocol::state_tree::FIRST_ACCOUNT;
use epochal_protocol::{
    Account, AccountId, ApprovalRule, Caps, ClientId, Domain, MemberId, Outcome, Position, Refusal,
    SCHEME_FROM_VERSION, Transfer,
};

use crate::context::{ExecutionContext, Failure, Verdict, require};
use crate::hold_table::Charge;
use crate::notes::{self, Key, NEVER, Note};
use crate::operations::clients;
use crate::state::Damage;

/// No change of the cut-off puts the end of a day off by this much.
const LONGEST_DELAY: Duration = Duration::from_hours(3 * 24);

/// It includes the approver's key, so that replacing or revoking a stolen key also ends what the thief has approved.
fn approval_key(
    context: &mut ExecutionContext,
    guard: Guard,
    spender: ClientId,
    transfer: &Transfer,
) -> Result<Key, Failure> {
    let key = clients::key(context, guard.rule.approver)?;
    Ok(Key::Approval(Domain::APPROVAL.digest(&(guard.since, key, spender, transfer))))
}

/// What a payment uses up.
#[derive(Default)]
struct Permit {
    /// The sender's allowance, and the account's caps. Each is as it is to be after the payment.
    allowances: [Option<Note<Allowance>>; 2],
    approval: Option<Note<ClientId>>,
}

/// Checks that the client may make this payment from the payer's account.
#[inline]
pub fn check(
    context: &mut ExecutionContext,
    client: ClientId,
    payer: &Account,
    transfer: &Transfer,
) -> Result<(), Failure> {
    if is_plain(client, payer) { Ok(()) } else { permit(context, client, *payer, transfer).map(drop) }
}

/// Uses up what a payment that was checked needs. Returns whether it drew on an allowance.
#[inline]
pub fn count(
    context: &mut ExecutionContext,
    client: ClientId,
    payer: &Account,
    transfer: &Transfer,
) -> Result<bool, Failure> {
    if is_plain(client, payer) { Ok(false) } else { use_permit(context, client, *payer, transfer) }
}

#[inline]
fn is_plain(client: ClientId, payer: &Account) -> bool {
    payer.owner == client && !payer.needs_approval && !payer.is_capped
}

#[cold]
fn use_permit(
    context: &mut ExecutionContext,
    client: ClientId,
    payer: Account,
    transfer: &Transfer,
) -> Result<bool, Failure> {
    let Permit { allowances, approval } = permit(context, client, payer, transfer)?;
    allowances.iter().flatten().try_for_each(|note| note.save(context))?;
    approval.into_iter().try_for_each(|note| note.remove(context))?;
    Ok(allowances.iter().any(Option::is_some))
}

#[cold]
fn permit(
    context: &mut ExecutionContext,
    client: ClientId,
    payer: Account,
    transfer: &Transfer,
) -> Result<Permit, Failure> {
    let (member, mut permit) = (clients::member(context, payer.owner)?, Permit::default());
    if (payer.owner != client || payer.is_capped) && !is_sweep(context, member, client, transfer.to)? {
        if payer.owner != client {
            permit.allowances[0] = Some(draw(context, member, client, transfer)?);
        }
        // The caps bind other clients too, or the owner could pass them by giving one an allowance.
        if payer.is_capped {
            permit.allowances[1] = Some(draw(context, member, payer.owner, transfer)?);
        }
    }
    if let Some(Note { value: guard, .. }) =
        notes::get::<Guard>(context, member, Key::ApprovalRule(transfer.from))?
        && transfer.amount > guard.rule.above
    {
        let key = approval_key(context, guard, client, transfer)?;
        let approval = notes::get(context, member, key)?;
        permit.approval = Some(approval.ok_or(Refusal::NotApproved)?);
    }
    Ok(permit)
}

/// A client's caps on the payer's account, with this payment counted, if it fits within them.
fn draw(
    context: &mut ExecutionContext,
    member: MemberId,
    client: ClientId,
    transfer: &Transfer,
) -> Result<Note<Allowance>, Failure> {
    let note = notes::get::<Allowance>(context, member, Key::Allowance(transfer.from, client))?;
    let mut note = note.ok_or(Refusal::NotOwner)?;
    let (caps, today) = (note.value.caps.ok_or(Refusal::NotOwner)?, context.registry.header.cutoff);
    require(transfer.amount <= caps.per_payment, Refusal::AbovePaymentCap)?;
    let spent = if note.value.day == today { note.value.spent } else { 0 };
    require(transfer.amount <= caps.per_day.saturating_sub(spent), Refusal::AboveDailyCap)?;
    (note.value.day, note.value.spent) = (today, spent + transfer.amount);
    Ok(note)
}

/// Whether the client is the member's treasury, and owns the account that it pays.
fn is_sweep(
    context: &mut ExecutionContext,
    member: MemberId,
    client: ClientId,
    to: AccountId,
) -> Result<bool, Damage> {
    let is_treasury = context.registry.profiles.get(member).is_some_and(|it| it.treasury == Some(client));
    Ok(is_treasury
        && to.0 < context.registry.accounts
        && Account::from_record(&context.state.get(FIRST_ACCOUNT + to.0)?)
            .is_some_and(|it| it.owner == client))
}

/// Gives back to an allowance what a hold took of it, unless that was on an earlier day.
pub fn refund(context: &mut ExecutionContext, charge: Charge, transfer: &Transfer) -> Result<(), Failure> {
    let member = clients::member(context, charge.client)?;
    let mut owner = None;
    if charge.owner_too {
        owner = Account::from_record(&context.state.get(FIRST_ACCOUNT + transfer.from.0)?).map(|it| it.owner);
    }
    for client in [charge.client].into_iter().chain(owner) {
        let note = notes::get::<Allowance>(context, member, Key::Allowance(transfer.from, client))?;
        if let Some(mut note) = note.filter(|note| Charge::day_of(note.value.day) == charge.day) {
            // The count may have begun afresh if the cut-off was put off on the day of the move to protocol version 5.
            note.value.spent = note.value.spent.saturating_sub(transfer.amount);
            note.save(context)?;
        }
    }
    Ok(())
}

/// Sets an allowance on an account of `owner`'s. The caller has checked that the `sender` may, which is the operator unless it is named.
pub fn set_allowance(
    context: &mut ExecutionContext,
    sender: Option<ClientId>,
    owner: ClientId,
    account: AccountId,
    client: ClientId,
    caps: Option<Caps>,
) -> Verdict {
    let member = clients::member(context, owner)?;
    require(client != owner && clients::member(context, client)? == member, Refusal::UnknownClient)?;
    set_caps(context, member, sender, account, client, caps).map(|()| Outcome::Done)
}

/// Notes a client's caps on one of the member's accounts. The count of an allowance that is revoked lasts until its day has ended.
pub fn set_caps(
    context: &mut ExecutionContext,
    member: MemberId,
    sender: Option<ClientId>,
    account: AccountId,
    client: ClientId,
    caps: Option<Caps>,
) -> Result<(), Failure> {
    let (key, header) = (Key::Allowance(account, client), &context.registry.header);
    let kept_until =
        if header.version >= SCHEME_FROM_VERSION { header.cutoff + LONGEST_DELAY } else { header.cutoff };
    let old = notes::get::<Allowance>(context, member, key)?.map(|note| note.value);
    let new = match caps {
        Some(_) => Some((NEVER, Allowance { caps, ..old.unwrap_or_default() })),
        None => old.map(|old| (kept_until, Allowance { caps, ..old })),
    };
    notes::set(context, member, sender, key, new)
}

pub fn set_treasury(context: &mut ExecutionContext, member: MemberId, client: Option<ClientId>) -> Verdict {
    if let Some(client) = client {
        require(clients::member(context, client)? == member, Refusal::UnknownClient)?;
    }
    context.edit().profile_mut(member).treasury = client;
    Ok(Outcome::Done)
}

/// Notes the rule for one of the member's accounts, as of the position `since`. The caller sets the account's flag.
pub fn set_rule(
    context: &mut ExecutionContext,
    member: MemberId,
    account: AccountId,
    rule: Option<ApprovalRule>,
    since: Position,
) -> Result<(), Failure> {
    if let Some(rule) = rule {
        require(clients::member(context, rule.approver)? == member, Refusal::UnknownClient)?;
    }
    notes::set(
        context,
        member,
        None,
        Key::ApprovalRule(account),
        rule.map(|rule| (NEVER, Guard { rule, since })),
    )
}

pub fn approve(
    context: &mut ExecutionContext,
    client: ClientId,
    spender: ClientId,
    transfer: &Transfer,
    seconds: u32,
) -> Verdict {
    let member = clients::member(context, client)?;
    let guard = notes::get::<Guard>(context, member, Key::ApprovalRule(transfer.from))?;
    let guard = guard.ok_or(Refusal::NotApprover)?.value;
    require(guard.rule.approver == client && spender != client, Refusal::NotApprover)?;
    let key = approval_key(context, guard, spender, transfer)?;
    let expires = context.time + Duration::from_secs(seconds.into());
    // Protocol version 2 has zeros for the sender.
    let sender = if context.registry.header.version >= 3 { client } else { ClientId(0) };
    match (notes::get::<ClientId>(context, member, key)?, seconds) {
        (Some(old), 0) => old.remove(context)?,
        (Some(mut old), _) => {
            old.expires = expires;
            old.save(context)?;
        }
        (None, 0) => {}
        (None, _) => notes::add_for(context, member, Some(client), key, expires, sender)?,
    }
    Ok(Outcome::Done)
}
