//! A treasury's calls. Each `POST` is an order like any other.

use axum::Json;
use axum::extract::State;
use epochal_input::{parse_reference, parse_time};
use epochal_protocol::limits::MAX_HOLD_SECONDS;
use epochal_protocol::{AccountId, ClientId, PaymentId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::caller::Caller;
use crate::error::Error;
use crate::gateway::Gateway;
use crate::http::Problem;
use crate::json::input::{Body, Named, Options, field, optional};
use crate::json::orders::{Answer, Call, KeyHeader, Patience, payee};
use crate::json::views;
use crate::order::{Action, Order, Payee, Treasury};
use crate::treasury::ISSUER;

const DEFAULT_SECONDS: u32 = 3600;

/// The fields are those of a payment, and `seconds`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewQueuedPayment {
    from: String,
    to: String,
    amount: String,
    currency: String,
    /// For how long it may settle once it is in the log: an hour by default, and seven days at most.
    #[schema(nullable = false)]
    seconds: Option<u32>,
    #[schema(nullable = false)]
    reference: Option<String>,
    #[schema(nullable = false)]
    details: Option<String>,
    /// From this time on it can be neither queued nor settled.
    #[schema(nullable = false, format = DateTime)]
    deadline: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewIssue {
    /// Any account in the currency, or a bank's BIC.
    to: String,
    amount: String,
    currency: String,
    #[schema(nullable = false)]
    reference: Option<String>,
    #[schema(nullable = false, format = DateTime)]
    deadline: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRedemption {
    /// One of the caller's accounts, which the gateway's client must own.
    from: String,
    amount: String,
    currency: String,
    #[schema(nullable = false)]
    reference: Option<String>,
    #[schema(nullable = false, format = DateTime)]
    deadline: Option<String>,
}

/// The payment must later have just these accounts, this amount and this reference.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewApproval {
    /// One of the caller's accounts, whose approver the gateway's client is.
    from: String,
    /// An account, a bank's BIC, or `issuer` for a redemption.
    to: String,
    amount: String,
    currency: String,
    reference: String,
    /// The client that is to make the payment. It cannot be the gateway's own.
    spender: u32,
    /// For how long the approval stands: an hour by default, and seven days at most. With 0 it is withdrawn.
    #[schema(nullable = false)]
    seconds: Option<u32>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Nothing {}

#[derive(Serialize, ToSchema)]
pub struct Queue {
    /// The oldest is first.
    payments: Vec<QueuedPayment>,
}

#[derive(Serialize, ToSchema)]
pub struct QueuedPayment {
    /// That of the order which queued it.
    #[schema(example = "P12-0")]
    id: String,
    from: String,
    to: String,
    amount: String,
    currency: String,
    reference: String,
    /// From this time on it can no longer settle.
    #[schema(format = DateTime)]
    expires: String,
}

fn seconds(given: Option<u32>, least: u32) -> Result<u32, Error> {
    let seconds = Some(given.unwrap_or(DEFAULT_SECONDS)).filter(|it| (least..=MAX_HOLD_SECONDS).contains(it));
    seconds.ok_or_else(|| Error::Invalid(format!("seconds: it is from {least} to {MAX_HOLD_SECONDS}")))
}

fn order(treasury: Treasury, deadline: &Option<String>) -> Result<Order, Error> {
    Ok(Order { deadline: optional("deadline", deadline, parse_time)?, ..Action::Treasury(treasury).into() })
}

/// Queue a payment, to settle once it is covered
///
/// A 200 means that it waits, and not that it has settled. Nothing is reserved for it. A resolver settles it, alone or netted with others, and both banks then get the events `net_credit` and `net_debit` with its reference.
#[utoipa::path(post, path = "/v1/queue", tag = "treasury", params(KeyHeader, Patience), request_body = NewQueuedPayment,
    responses(Answer, (status = "default", description = "No outcome", body = Problem)))]
pub async fn queue(call: Call, Body(body): Body<NewQueuedPayment>) -> Result<Answer, Error> {
    let queue = Treasury::Queue {
        from: field("from", &body.from, AccountId::parse)?,
        to: field("to", &body.to, payee)?,
        reference: optional("reference", &body.reference, parse_reference)?,
        seconds: seconds(body.seconds, 1)?,
        money: call.gateway.ledger().money(&body.amount, &body.currency).await?,
    };
    call.submit(Order { details: body.details.map(Vec::from), ..order(queue, &body.deadline)? }).await
}

/// List the payments that wait to be paid from the caller's accounts
///
/// One that is no longer listed has settled, expired or been cancelled. Search for its reference to see whether it has settled.
#[utoipa::path(get, path = "/v1/queue", tag = "treasury", responses(
    (status = 200, description = "All of them", body = Queue), (status = "default", description = "No answer", body = Problem)))]
pub async fn list_queue(
    State(gateway): State<Gateway>,
    caller: Caller,
    Options(Nothing {}): Options<Nothing>,
) -> Result<Json<Queue>, Error> {
    let (ledger, mut payments) = (gateway.ledger(), Vec::new());
    ledger.see_all_that_is_final().await?;
    for waiting in gateway.queued(&caller).await? {
        let (position, transfer) = (waiting.payment.position, waiting.payment.transfer);
        let currency = ledger.currency(ledger.own_account(&caller, transfer.from).await?.1).await?;
        payments.push(QueuedPayment {
            id: gateway.ids().show(PaymentId { position, index: 0 }),
            from: transfer.from.printed(),
            to: transfer.to.printed(),
            amount: currency.format(transfer.amount.into()),
            currency: currency.currency.to_string(),
            reference: views::reference(transfer.reference),
            expires: views::time(waiting.expires),
        });
    }
    Ok(Json(Queue { payments }))
}

/// Take a payment out of the queue
///
/// Only a 200 shows that it will never settle. It is refused as `not_queued` if it has settled, expired or been cancelled already.
#[utoipa::path(post, path = "/v1/queue/{id}/cancel", tag = "treasury", params(("id" = String, Path), KeyHeader, Patience),
    responses(Answer, (status = "default", description = "No outcome", body = Problem)))]
pub async fn cancel(
    mut call: Call,
    Named(id): Named,
    Body(Nothing {}): Body<Nothing>,
) -> Result<Answer, Error> {
    match call.about(call.gateway.ids().line(&id)?) {
        PaymentId { position, index: 0 } => call.submit(order(Treasury::Cancel { position }, &None)?).await,
        _ => Err(Error::Invalid("id: that of a queued payment ends in -0".into())),
    }
}

/// Create money
///
/// The gateway's client must be the currency's issuer, and the caller needs `issue` in its `treasury`.
#[utoipa::path(post, path = "/v1/issues", tag = "treasury", params(KeyHeader, Patience), request_body = NewIssue,
    responses(Answer, (status = "default", description = "No outcome", body = Problem)))]
pub async fn issue(call: Call, Body(body): Body<NewIssue>) -> Result<Answer, Error> {
    let issue = Treasury::Issue {
        to: field("to", &body.to, payee)?,
        reference: optional("reference", &body.reference, parse_reference)?,
        money: call.gateway.ledger().money(&body.amount, &body.currency).await?,
    };
    call.submit(order(issue, &body.deadline)?).await
}

/// Destroy money, which its issuer then owes the bank outside the ledger
///
/// The caller needs `redeem` in its `treasury`.
#[utoipa::path(post, path = "/v1/redemptions", tag = "treasury", params(KeyHeader, Patience), request_body = NewRedemption,
    responses(Answer, (status = "default", description = "No outcome", body = Problem)))]
pub async fn redeem(call: Call, Body(body): Body<NewRedemption>) -> Result<Answer, Error> {
    let redeem = Treasury::Redeem {
        from: field("from", &body.from, AccountId::parse)?,
        reference: optional("reference", &body.reference, parse_reference)?,
        money: call.gateway.ledger().money(&body.amount, &body.currency).await?,
    };
    call.submit(order(redeem, &body.deadline)?).await
}

/// Approve one payment beforehand, as its account's second key
///
/// It moves no money. The caller needs `approve` in its `treasury`.
#[utoipa::path(post, path = "/v1/approvals", tag = "treasury", params(KeyHeader, Patience), request_body = NewApproval,
    responses(Answer, (status = "default", description = "No outcome", body = Problem)))]
pub async fn approve(call: Call, Body(body): Body<NewApproval>) -> Result<Answer, Error> {
    let approve = Treasury::Approve {
        from: field("from", &body.from, AccountId::parse)?,
        to: if body.to == views::ISSUER { Payee::Account(ISSUER) } else { field("to", &body.to, payee)? },
        reference: field("reference", &body.reference, parse_reference)?,
        spender: ClientId(body.spender),
        seconds: seconds(body.seconds, 0)?,
        money: call.gateway.ledger().money(&body.amount, &body.currency).await?,
    };
    call.submit(order(approve, &None)?).await
}
