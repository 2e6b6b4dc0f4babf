//! Opening, freezing and closing accounts, and moving money between them.
//!
//! Every movement of money adds one to the count of postings of each account that it names, which is what
//! lets a client prove that a statement is complete.

use epochal_protocol::state_tree::FIRST_ACCOUNT;
use epochal_protocol::{
    Account, AccountId, ApprovalRule, Caps, ClientId, Currency, Freeze, MemberId, Operation, Outcome,
    Position, Refusal, SCHEME_FROM_VERSION, Transfer,
};

use crate::context::{ExecutionContext, Failure, Verdict, require};
use crate::lists;
use crate::notes::Savepoint;
use crate::operations::{clients, quota, scheme, spending};

/// The transfers that an operation spells out. Their accounts are worth prefetching.
pub fn transfers_in(operation: &Operation) -> &[Transfer] {
    match operation {
        Operation::Transfers { transfers, .. } => transfers,
        Operation::Hold { transfer, .. }
        | Operation::Return { transfer, .. }
        | Operation::Queue { transfer, .. } => std::slice::from_ref(transfer),
        _ => &[],
    }
}

/// Opens an empty account, which counts against the quota of the owner's member.
pub fn open(context: &mut ExecutionContext, owner: ClientId, currency: Currency) -> Verdict {
    let id = AccountId(context.registry.accounts);
    require(context.registry.currency(currency).is_some(), Refusal::UnknownCurrency)?;
    // The salt needs the record after the last account.
    require(id.0 + 1 < FIRST_ACCOUNT, Refusal::TooMany)?;
    let member = clients::member(context, owner)?;
    quota::check_account(&context.registry, member)?;
    let registry = context.edit();
    registry.accounts += 1;
    registry[member].usage.accounts += 1;
    write(context, id, Account::new(0, owner, currency))?;
    lists::add_account(context, owner, id)?;
    Ok(Outcome::Created(id.0))
}

/// Closes an empty account. Its record stays, so that its number is never used again.
pub fn close(context: &mut ExecutionContext, client: ClientId, id: AccountId) -> Verdict {
    let account = read_own(context, client, id)?;
    require(!account.closed, Refusal::AccountClosed)?;
    require(account.balance == 0 && account.held == 0, Refusal::NotEmpty)?;
    write(context, id, Account { closed: true, ..account })?;
    Ok(Outcome::Done)
}

/// Sets a bank's own freeze on an account of one of its clients.
pub fn freeze(context: &mut ExecutionContext, member: MemberId, id: AccountId, frozen: Freeze) -> Verdict {
    let account = read_members(context, member, id)?;
    write(context, id, Account { frozen, ..account })?;
    Ok(Outcome::Done)
}

/// Sets or lifts the rule that an account's larger payments need approval. `position` is that of the request's entry.
pub fn guard(
    context: &mut ExecutionContext,
    member: MemberId,
    id: AccountId,
    rule: Option<ApprovalRule>,
    position: Position,
) -> Verdict {
    let account = read_members(context, member, id)?;
    spending::set_rule(context, member, id, rule, position)?;
    write(context, id, Account { needs_approval: rule.is_some(), ..account })?;
    Ok(Outcome::Done)
}

/// Sets an allowance for the operator. From protocol version 5, one for the account's owner caps what that pays from it.
pub fn allow_as_operator(
    context: &mut ExecutionContext,
    member: MemberId,
    id: AccountId,
    client: ClientId,
    caps: Option<Caps>,
) -> Verdict {
    let account = read_members(context, member, id)?;
    if client != account.owner || context.registry.header.version < SCHEME_FROM_VERSION {
        return spending::set_allowance(context, None, account.owner, id, client, caps);
    }
    spending::set_caps(context, member, None, id, client, caps)?;
    write(context, id, Account { is_capped: caps.is_some(), ..account })?;
    Ok(Outcome::Done)
}

/// Makes a batch of transfers in order. With `all_or_nothing`, the first refusal undoes those before it.
pub fn transfer(
    context: &mut ExecutionContext,
    client: ClientId,
    transfers: &[Transfer],
    all_or_nothing: bool,
) -> Verdict {
    if let [lone] = transfers {
        return pay(context, client, lone).map(|_| Outcome::Done);
    }
    let (mut undo, mut refused, notes) = (Vec::new(), Vec::new(), Savepoint::new(context));
    for (index, transfer) in (0..).zip(transfers) {
        match pay(context, client, transfer) {
            Ok(before) if all_or_nothing => undo.extend(before),
            Ok(_) => {}
            Err(Failure::Refused(refusal)) if all_or_nothing => {
                restore(context, &undo)?;
                notes.restore(context)?;
                return Ok(Outcome::BatchRefused(index, refusal));
            }
            Err(Failure::Refused(refusal)) => refused.push((index, refusal)),
            Err(damage) => return Err(damage),
        }
    }
    Ok(if refused.is_empty() { Outcome::Done } else { Outcome::PartlyRefused(refused) })
}

/// Makes one transfer, and returns both accounts as they were.
#[inline]
pub fn pay(
    context: &mut ExecutionContext,
    client: ClientId,
    transfer: &Transfer,
) -> Result<[(AccountId, Account); 2], Failure> {
    if scheme::may_be_too_large(context, transfer) {
        check_large(context, client, transfer)?;
    }
    pay_any_amount(context, client, transfer)
}

/// It reads the accounts apart, so that other transfers carry nothing for it.
#[cold]
fn check_large(context: &mut ExecutionContext, client: ClientId, transfer: &Transfer) -> Result<(), Failure> {
    let parties = parties(context, client, transfer)?;
    scheme::check_transfer(context, &parties, transfer.amount)
}

/// The same with no regard to the largest amount. That does not bind a return, since what was received must be able to go back.
pub fn pay_any_amount(
    context: &mut ExecutionContext,
    client: ClientId,
    transfer: &Transfer,
) -> Result<[(AccountId, Account); 2], Failure> {
    let [payer, payee] = parties(context, client, transfer)?;
    let debited = debit(payer, transfer.amount)?;
    if transfer.from == transfer.to {
        post(context, transfer.from, payer)?;
    } else {
        let credited = credit(payee, transfer.amount)?;
        post(context, transfer.from, debited)?;
        post(context, transfer.to, credited)?;
    }
    spending::count(context, client, &payer, transfer)?;
    Ok([(transfer.from, payer), (transfer.to, payee)])
}

/// The payer's account and the payee's, if the client may make a payment between them.
pub fn parties(
    context: &mut ExecutionContext,
    client: ClientId,
    transfer: &Transfer,
) -> Result<[Account; 2], Failure> {
    let payer = read(context, transfer.from)?;
    spending::check(context, client, &payer, transfer)?;
    let payee = read(context, transfer.to)?;
    require(payer.currency == payee.currency, Refusal::CurrencyMismatch)?;
    check_payer(context, &payer)?;
    check_payee(context, payer.owner, &payee)?;
    Ok([payer, payee])
}

/// Checks that a payment may leave the account.
#[inline]
pub fn check_payer(context: &mut ExecutionContext, account: &Account) -> Result<(), Failure> {
    require(!account.closed, Refusal::AccountClosed)?;
    let is_frozen = account.frozen.debits || clients::member_freeze(context, account.owner)?.debits;
    Ok(require(!is_frozen, Refusal::DebitsFrozen)?)
}

/// Checks that a payment of this client's money may reach the account.
#[inline]
pub fn check_payee(
    context: &mut ExecutionContext,
    payer: ClientId,
    account: &Account,
) -> Result<(), Failure> {
    require(!account.closed, Refusal::AccountClosed)?;
    let is_frozen = account.frozen.credits || clients::member_freeze(context, account.owner)?.credits;
    require(!is_frozen, Refusal::CreditsFrozen)?;
    check_not_removed(context, payer, account)
}

/// Checks that no other bank pays a removed one. It must still pay out its customers, so its money may move among its own
/// accounts. This costs a read only while some member stands removed.
#[inline]
pub fn check_not_removed(
    context: &mut ExecutionContext,
    payer: ClientId,
    payee: &Account,
) -> Result<(), Failure> {
    if context.registry.removed().is_empty() {
        return Ok(());
    }
    let bank = clients::member(context, payee.owner)?;
    let is_removed = context.registry.removed().binary_search(&bank).is_ok();
    Ok(require(!is_removed || clients::member(context, payer)? == bank, Refusal::PayeeRemoved)?)
}

pub fn debit(account: Account, amount: u64) -> Result<Account, Refusal> {
    Ok(Account { balance: account.balance.checked_sub(amount).ok_or(Refusal::InsufficientFunds)?, ..account })
}

/// Leaves room for all of the account's holds to come back.
pub fn credit(account: Account, amount: u64) -> Result<Account, Refusal> {
    require(amount <= u64::MAX - account.held - account.balance, Refusal::Overflow)?;
    Ok(Account { balance: account.balance + amount, ..account })
}

#[inline]
pub fn read(context: &mut ExecutionContext, id: AccountId) -> Result<Account, Failure> {
    // A number that was never assigned costs no read.
    require(id.0 < context.registry.accounts, Refusal::UnknownAccount)?;
    let record = context.state.get(FIRST_ACCOUNT + id.0)?;
    Ok(Account::from_record(&record).ok_or(Refusal::UnknownAccount)?)
}

/// Reads an account that the client must own.
#[inline]
pub fn read_own(context: &mut ExecutionContext, client: ClientId, id: AccountId) -> Result<Account, Failure> {
    let account = read(context, id)?;
    require(account.owner == client, Refusal::NotOwner)?;
    Ok(account)
}

/// Reads an account that one of the member's clients must own.
pub fn read_members(
    context: &mut ExecutionContext,
    member: MemberId,
    id: AccountId,
) -> Result<Account, Failure> {
    let account = read(context, id)?;
    require(clients::member(context, account.owner)? == member, Refusal::NotOwner)?;
    Ok(account)
}

/// Writes an account that a movement has named, and counts the posting.
#[inline]
pub fn post(context: &mut ExecutionContext, id: AccountId, account: Account) -> Result<(), Failure> {
    context.postings.note(account.owner, id);
    write(context, id, Account { postings: account.postings + 1, ..account })
}

/// Undoes every posting of the request, given the accounts as they were before each, in the order in which they were made.
pub fn restore(context: &mut ExecutionContext, before: &[(AccountId, Account)]) -> Result<(), Failure> {
    context.postings.undo_open();
    before.iter().rev().try_for_each(|&(id, account)| write(context, id, account))
}

#[inline]
fn write(context: &mut ExecutionContext, id: AccountId, account: Account) -> Result<(), Failure> {
    Ok(context.state.put(FIRST_ACCOUNT + id.0, account.to_record())?)
}
