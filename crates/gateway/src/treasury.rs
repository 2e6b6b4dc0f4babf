//! A treasury's orders: queuing a payment, cancelling that, issuing, redeeming and approving.
//!
//! They have keys, tags and outcomes like any other order. This module has only what is particular to them: who may give one, its
//! operation, and reading it back from the log.

use epochal_protocol::{AccountId, Currency, Operation, Outcome, Position, Transfer};

use crate::caller::Caller;
use crate::config::Power;
use crate::error::Error;
use crate::ledger::Ledger;
use crate::order::{Kind, Money, Payee, Treasury};

/// Stands for the payer of new money and for the payee of redeemed money, as it does in the ledger's approvals.
pub const ISSUER: AccountId = AccountId::REDEEMED;

impl Treasury {
    /// Fails unless the caller has the power that this takes. Whoever may pay from an account may queue and cancel too.
    pub(crate) fn check_power(&self, caller: &Caller) -> Result<(), Error> {
        let (power, name) = match self {
            Self::Queue { .. } | Self::Cancel { .. } => return Ok(()),
            Self::Issue { .. } => (Power::Issue, "issue"),
            Self::Redeem { .. } => (Power::Redeem, "redeem"),
            Self::Approve { .. } => (Power::Approve, "approve"),
        };
        let lacks =
            || format!("the caller `{}` may not {name}; add \"{name}\" to its `treasury`", caller.name());
        if caller.has_power(power) { Ok(()) } else { Err(Error::Forbidden(lacks())) }
    }

    /// Who pays whom how much, unless it is a cancellation. Either party may be the [`ISSUER`].
    pub(crate) fn payment(&self) -> Option<(AccountId, Payee, Money, Option<epochal_protocol::Reference>)> {
        Some(match self.clone() {
            Self::Queue { from, to, money, reference, .. } => (from, to, money, reference),
            Self::Issue { to, money, reference } => (ISSUER, to, money, reference),
            Self::Redeem { from, money, reference } => (from, Payee::Account(ISSUER), money, reference),
            Self::Approve { from, to, money, reference, .. } => (from, to, money, Some(reference)),
            Self::Cancel { .. } => return None,
        })
    }

    /// What carries it out, given its payment.
    pub(crate) fn operation(&self, transfer: Transfer) -> (Kind, Operation) {
        let Transfer { from, to, amount, reference } = transfer;
        match *self {
            Self::Queue { seconds, .. } => {
                (Kind::Queue, Operation::Queue { transfer, seconds, others: Vec::new() })
            }
            Self::Cancel { position } => (Kind::Cancel, Operation::Unqueue { position }),
            Self::Issue { .. } => (Kind::Issue, Operation::Issue { to, amount, reference }),
            Self::Redeem { .. } => (Kind::Redeem, Operation::Redeem { from, amount, reference }),
            Self::Approve { spender, seconds, .. } => {
                (Kind::Approve, Operation::ApprovePayment { spender, transfer, seconds })
            }
        }
    }
}

/// The kind of a treasury's order that an operation carries, and its payment, unless it carries none or is a cancellation.
pub fn payment_in(operation: &Operation) -> Option<(Kind, Transfer)> {
    Some(match *operation.bare() {
        Operation::Queue { transfer, .. } => (Kind::Queue, transfer),
        Operation::Issue { to, amount, reference } => {
            (Kind::Issue, Transfer { from: ISSUER, to, amount, reference })
        }
        Operation::Redeem { from, amount, reference } => {
            (Kind::Redeem, Transfer { from, to: ISSUER, amount, reference })
        }
        Operation::ApprovePayment { transfer, .. } => (Kind::Approve, transfer),
        _ => return None,
    })
}

/// The payment that was queued at a position, if one was and the gateway has seen that position.
async fn queued_at(ledger: &Ledger, position: Position) -> Result<Option<Transfer>, Error> {
    if !(Position(1)..=ledger.client().seen()).contains(&position) {
        return Ok(None);
    }
    let entry = ledger.entry_unless_waived(position).await?;
    Ok(match entry.as_ref().and_then(|entry| entry.request()) {
        Some((request, Outcome::Done)) => {
            payment_in(&request.operation()).filter(|(kind, _)| *kind == Kind::Queue).map(|(_, it)| it)
        }
        _ => None,
    })
}

/// The same for a caller who wants to cancel it. The error does not show whether anyone else has queued a payment there.
pub async fn own_queued(
    ledger: &Ledger,
    caller: &Caller,
    position: Position,
) -> Result<(Transfer, Currency), Error> {
    if position > ledger.client().seen() {
        ledger.see_all_that_is_final().await?;
    }
    if let Some(transfer) = queued_at(ledger, position).await?
        && let Some((owner, currency)) = ledger.account(transfer.from).await?
        && caller.reaches(transfer.from, owner)
    {
        return Ok((transfer, currency));
    }
    Err(Error::NotFound(format!(
        "no account of the caller `{}` has queued a payment P{position}-0",
        caller.name()
    )))
}

/// What the status of a treasury's order says of it, from its operation alone. It is `None` for any other order.
pub async fn terms_in(ledger: &Ledger, operation: &Operation) -> Result<Option<(Kind, Transfer)>, Error> {
    let Operation::Unqueue { position } = *operation else { return Ok(payment_in(operation)) };
    if position > ledger.client().seen() {
        ledger.see_all_that_is_final().await?;
    }
    let lost =
        || Error::InDoubt(format!("the key's order cancels P{position}-0, whose entry no endpoint has"));
    Ok(Some((Kind::Cancel, queued_at(ledger, position).await?.ok_or_else(lost)?)))
}
