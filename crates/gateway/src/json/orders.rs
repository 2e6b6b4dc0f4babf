//! The calls that sign something, each under an idempotency key.

use std::time::Duration;

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use epochal_input::{parse_reference, parse_time};
use epochal_protocol::{AccountId, PaymentId, Refusal, UNTIL_DEADLINE};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, IntoResponses, ToSchema};

use crate::caller::Caller;
use crate::error::Error;
use crate::gateway::Gateway;
use crate::http::Problem;
use crate::json::ids::Read;
use crate::json::input::{self, Body, Named, Options, field, optional};
use crate::json::keys::IdempotencyKey;
use crate::json::views;
use crate::ledger::long_bic;
use crate::order::{self, Action, Kind, Payee, Status};

pub const DEFAULT_WAIT_SECONDS: u32 = 10;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewPayment {
    /// One of the caller's accounts, such as `EP95-1` or `1`.
    from: String,
    /// An account, or a bank's BIC.
    to: String,
    /// In major units, with a decimal point. It is never rounded.
    #[schema(example = "2.50")]
    amount: String,
    /// It must be that of `from`.
    #[schema(example = "EUR")]
    currency: String,
    /// A UUID by which both parties can find it. By default it follows from the idempotency key.
    #[schema(nullable = false)]
    reference: Option<String>,
    /// Up to 4,096 bytes, which only the two banks and the overseer can read.
    #[schema(nullable = false)]
    details: Option<String>,
    /// From this time on, the ledger can only refuse it.
    #[schema(nullable = false, format = DateTime)]
    deadline: Option<String>,
}

/// The fields are those of a payment, and either `seconds` or `expires`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewHold {
    from: String,
    to: String,
    amount: String,
    currency: String,
    /// For how long the payee can accept or reject it once it is in the log, up to seven days. It then goes back to the payer.
    #[schema(nullable = false)]
    seconds: Option<u32>,
    /// From this time on it cannot settle, however late it reaches the log. It is the hold's `deadline` too.
    #[schema(nullable = false, format = DateTime)]
    expires: Option<String>,
    #[schema(nullable = false)]
    reference: Option<String>,
    #[schema(nullable = false)]
    details: Option<String>,
    #[schema(nullable = false, format = DateTime)]
    deadline: Option<String>,
}

/// What goes with a hold's acceptance or rejection.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Reply {
    /// A code of up to four capitals or digits, such as `AC04`. Every validator can read it.
    #[schema(nullable = false)]
    reason: Option<String>,
    /// Up to 4,096 bytes, which only the two banks and the overseer can read.
    #[schema(nullable = false)]
    details: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewReturn {
    /// How much to return, with its `currency`. By default it is the whole payment.
    #[schema(nullable = false)]
    amount: Option<String>,
    #[schema(nullable = false)]
    currency: Option<String>,
    /// A code of up to four capitals or digits, such as `AC04`.
    #[schema(nullable = false)]
    reason: Option<String>,
    #[schema(nullable = false)]
    details: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewMessage {
    /// One of the caller's accounts.
    from: String,
    /// An account, or a bank's BIC.
    to: String,
    /// Such as that of the payment which it concerns.
    #[schema(nullable = false)]
    reference: Option<String>,
    /// A code of up to four capitals or digits, such as `DUPL`.
    #[schema(nullable = false)]
    reason: Option<String>,
    #[schema(nullable = false)]
    details: Option<String>,
}

/// What was asked under one idempotency key, and what came of it.
#[derive(Serialize, ToSchema)]
pub struct Order {
    /// The idempotency key.
    key: String,
    kind: Kind,
    status: OrderStatus,
    /// The payer's account. For an acceptance or a rejection, this and the next four are the hold's, and for a cancellation or an approval the payment's. It is `issuer` for new money.
    from: String,
    /// The payee's account. It is `issuer` for a redemption.
    to: String,
    amount: String,
    currency: String,
    reference: String,
    /// Once it is done, its id in events and statements.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false, example = "P12-0")]
    id: Option<String>,
    /// The hold that it placed, accepted or rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    hold: Option<String>,
    /// That hold's deadline.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false, format = DateTime)]
    expires: Option<String>,
    /// Why the ledger refused it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false, value_type = Option<String>, example = "insufficient_funds")]
    refusal: Option<Refusal>,
    /// Why it is not done, for people.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    message: Option<String>,
    /// The sequence under which it is signed, which `epochal void` takes.
    sequence: u64,
    /// The position of the entry that decided it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    position: Option<u64>,
    /// That entry's time.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false, format = DateTime)]
    time: Option<String>,
    /// That entry and the proof that it is final, in Base64, if the call asked for it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    receipt: Option<String>,
}

/// All but `pending` are certified, and final.
#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum OrderStatus {
    Pending,
    Done,
    Refused,
    CalledOff,
}

#[derive(IntoResponses)]
pub enum Answer {
    /// It was carried out.
    #[response(status = 200)]
    Done(Order),
    /// It is stored, and has no outcome yet. The gateway goes on sending it. Repeat the call to learn the outcome.
    #[response(status = 202)]
    Pending(Order),
    /// The ledger refused it, or it was called off. That is final, so a new attempt needs a new key.
    #[response(status = 402)]
    Failed(Order),
}

impl IntoResponse for Answer {
    fn into_response(self) -> Response {
        let (status, order) = self.into_parts();
        (status, Json(order)).into_response()
    }
}

impl Answer {
    pub fn into_parts(self) -> (StatusCode, Order) {
        match self {
            Self::Done(order) => (StatusCode::OK, order),
            Self::Pending(order) => (StatusCode::ACCEPTED, order),
            Self::Failed(order) => (StatusCode::PAYMENT_REQUIRED, order),
        }
    }

    pub async fn new(gateway: &Gateway, status: Status, wants_receipt: bool) -> Result<Self, Error> {
        use order::State::*;
        let logged = status.state.logged();
        let receipt = match wants_receipt && logged.is_some() {
            true => Some(views::receipt(&Box::pin(gateway.receipt(&status)).await?)),
            false => None,
        };
        let (Status { key, kind, transfer, currency, request, index, state, delay }, hold) =
            (status, logged.and_then(|it| it.hold));
        let amount = gateway.ledger().currency(currency).await?.format(transfer.amount.into());
        let order = |status, message| Order {
            key,
            kind,
            status,
            from: views::party(transfer.from),
            to: views::party(transfer.to),
            amount,
            currency: currency.to_string(),
            reference: views::reference(transfer.reference),
            id: None,
            hold: hold.map(|(id, _)| gateway.ids().show(id)),
            expires: hold.map(|(_, expires)| views::time(expires)),
            refusal: None,
            message,
            sequence: request.sequence.0,
            position: logged.map(|it| it.position.0),
            time: logged.map(|it| views::time(it.time)),
            receipt,
        };
        Ok(match state {
            Pending => {
                let message = "it has no outcome yet; repeat the call, with the same idempotency key";
                let cause = delay.map(|why| format!(" ({why})")).unwrap_or_default();
                Self::Pending(order(OrderStatus::Pending, Some(format!("{message}{cause}"))))
            }
            Done(logged) => {
                let id = Some(gateway.ids().show(PaymentId { position: logged.position, index }));
                Self::Done(Order { id, ..order(OrderStatus::Done, None) })
            }
            Refused(_, why) => Self::Failed(Order {
                refusal: Some(why),
                ..order(OrderStatus::Refused, Some(why.to_string()))
            }),
            CalledOff(_) => Self::Failed(order(
                OrderStatus::CalledOff,
                Some("it was called off, or its sequence was voided".into()),
            )),
        })
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Patience {
    /// How many seconds to wait for the outcome: 10 by default, and at most 60.
    wait: Option<u32>,
    /// Whether an outcome should bring its receipt.
    receipt: Option<bool>,
    /// After the same call without it got `in_doubt`, your word that this order is none of those named. Never set it by default.
    new: Option<bool>,
}

impl Patience {
    fn read(self) -> Result<(Duration, bool), Error> {
        Ok((input::wait(self.wait.unwrap_or(DEFAULT_WAIT_SECONDS))?, self.receipt == Some(true)))
    }
}

#[derive(IntoParams)]
#[into_params(names("Idempotency-Key"), parameter_in = Header)]
#[expect(dead_code, reason = "it only describes the header")]
pub struct KeyHeader(
    /// Your own name for this order, in 1 to 255 characters of ASCII. However often you repeat the call, the order is carried out once.
    String,
);

/// All of an order's request but its path and its body.
pub struct Call {
    pub gateway: Gateway,
    caller: Caller,
    key: IdempotencyKey,
    patience: Patience,
}

impl FromRequestParts<Gateway> for Call {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Gateway) -> Result<Self, Error> {
        let caller = Caller::from_request_parts(parts, gateway).await?;
        let Options(patience) = Options::from_request_parts(parts, gateway).await?;
        let mut keys = parts.headers.get_all("idempotency-key").iter().map(|key| key.to_str());
        let (Some(Ok(key)), None) = (keys.next(), keys.next()) else {
            return Err(Error::Invalid(
                "send one header `Idempotency-Key`, with your own name for this order, in ASCII".into(),
            ));
        };
        Ok(Self { gateway: gateway.clone(), caller, key: IdempotencyKey::in_header(key), patience })
    }
}

impl Call {
    /// What the path's id names. If that may be an earlier network's, the call can only repeat an order that its key has.
    pub fn about<T>(&mut self, (id, flaw): Read<T>) -> T {
        self.key.flaw = flaw.or(self.key.flaw.take());
        id
    }

    pub async fn submit(self, order: order::Order) -> Result<Answer, Error> {
        let order = order::Order { is_new: self.patience.new == Some(true), ..order };
        let (wait, wants_receipt) = self.patience.read()?;
        let (gateway, IdempotencyKey { text, flaw }) = (&self.gateway, self.key);
        let status = match flaw {
            None => gateway.submit(&self.caller, &text, &order, wait).await?,
            Some(flaw) => Box::pin(gateway.repeat_only(&self.caller, &text, &order, wait, flaw)).await?,
        };
        Answer::new(&self.gateway, status, wants_receipt).await
    }
}

pub fn payee(text: &str) -> Result<Payee, String> {
    match (long_bic(text), AccountId::parse(text)) {
        (Some(bic), _) => Ok(Payee::Bic(bic)),
        (None, account) => account.map(Payee::Account).map_err(|why| format!("it is not a BIC, and {why}")),
    }
}

impl NewPayment {
    pub async fn into_order(self, gateway: &Gateway) -> Result<order::Order, Error> {
        let action = Action::Pay {
            from: field("from", &self.from, AccountId::parse)?,
            to: field("to", &self.to, payee)?,
            reference: optional("reference", &self.reference, parse_reference)?,
            money: gateway.ledger().money(&self.amount, &self.currency).await?,
        };
        let deadline = optional("deadline", &self.deadline, parse_time)?;
        Ok(order::Order { details: self.details.map(Vec::from), deadline, ..action.into() })
    }
}

/// Pay
#[utoipa::path(post, path = "/v1/payments", tag = "orders", params(KeyHeader, Patience), request_body = NewPayment,
    responses(Answer, (status = "default", description = "No outcome", body = Problem)))]
pub async fn pay(call: Call, Body(body): Body<NewPayment>) -> Result<Answer, Error> {
    let order = body.into_order(&call.gateway).await?;
    call.submit(order).await
}

/// Set money aside for a payee, who may accept or reject it
#[utoipa::path(post, path = "/v1/holds", tag = "orders", params(KeyHeader, Patience), request_body = NewHold,
    responses(Answer, (status = "default", description = "No outcome", body = Problem)))]
pub async fn hold(call: Call, Body(body): Body<NewHold>) -> Result<Answer, Error> {
    let (seconds, deadline) = match (body.seconds, &body.expires, &body.deadline) {
        (Some(UNTIL_DEADLINE), None, _) => {
            return Err(Error::Invalid("seconds: a hold lasts from 1 second to 7 days".into()));
        }
        (Some(seconds), None, deadline) => (seconds, optional("deadline", deadline, parse_time)?),
        (None, Some(end), None) => (UNTIL_DEADLINE, Some(field("expires", end, parse_time)?)),
        _ => {
            return Err(Error::Invalid(
                "give `seconds`, with or without a `deadline`, or else `expires` alone".into(),
            ));
        }
    };
    let action = Action::Hold {
        from: field("from", &body.from, AccountId::parse)?,
        to: field("to", &body.to, payee)?,
        reference: optional("reference", &body.reference, parse_reference)?,
        money: call.gateway.ledger().money(&body.amount, &body.currency).await?,
        seconds,
    };
    call.submit(order::Order { details: body.details.map(Vec::from), deadline, ..action.into() }).await
}

/// Settle an incoming hold
#[utoipa::path(post, path = "/v1/holds/{hold}/accept", tag = "orders", params(("hold" = String, Path), KeyHeader, Patience),
    request_body = Reply, responses(Answer, (status = "default", description = "No outcome", body = Problem)))]
pub async fn accept(
    mut call: Call,
    Named(id): Named,
    Body(Reply { reason, details }): Body<Reply>,
) -> Result<Answer, Error> {
    let action = Action::Accept { hold: call.about(call.gateway.ids().hold(&id)?) };
    call.submit(order::Order { reason, details: details.map(Vec::from), ..action.into() }).await
}

/// Give an incoming hold back to its payer
#[utoipa::path(post, path = "/v1/holds/{hold}/reject", tag = "orders", params(("hold" = String, Path), KeyHeader, Patience),
    request_body = Reply, responses(Answer, (status = "default", description = "No outcome", body = Problem)))]
pub async fn reject(
    mut call: Call,
    Named(id): Named,
    Body(Reply { reason, details }): Body<Reply>,
) -> Result<Answer, Error> {
    let action = Action::Reject { hold: call.about(call.gateway.ids().hold(&id)?) };
    call.submit(order::Order { reason, details: details.map(Vec::from), ..action.into() }).await
}

/// Pay back an incoming payment, in whole or in part
///
/// The id of a payment that began as a hold is that of its acceptance. The ledger refuses returns that add up to more than the payment.
#[utoipa::path(post, path = "/v1/payments/{id}/return", tag = "orders", params(("id" = String, Path), KeyHeader, Patience),
    request_body = NewReturn, responses(Answer, (status = "default", description = "No outcome", body = Problem)))]
pub async fn return_payment(
    mut call: Call,
    Named(id): Named,
    Body(body): Body<NewReturn>,
) -> Result<Answer, Error> {
    let money = match (&body.amount, &body.currency) {
        (Some(amount), Some(currency)) => Some(call.gateway.ledger().money(amount, currency).await?),
        (None, None) => None,
        _ => return Err(Error::Invalid("give both `amount` and `currency`, or neither".into())),
    };
    let action = Action::Return { payment: call.about(call.gateway.ids().line(&id)?), money };
    call.submit(order::Order { reason: body.reason, details: body.details.map(Vec::from), ..action.into() })
        .await
}

/// Send a message that moves no money, such as a recall
#[utoipa::path(post, path = "/v1/messages", tag = "orders", params(KeyHeader, Patience), request_body = NewMessage,
    responses(Answer, (status = "default", description = "No outcome", body = Problem)))]
pub async fn send_message(call: Call, Body(body): Body<NewMessage>) -> Result<Answer, Error> {
    let action = Action::Message {
        from: field("from", &body.from, AccountId::parse)?,
        to: field("to", &body.to, payee)?,
        reference: optional("reference", &body.reference, parse_reference)?,
    };
    call.submit(order::Order { reason: body.reason, details: body.details.map(Vec::from), ..action.into() })
        .await
}

/// Look an order up by its idempotency key
///
/// Percent-encode the key. `not_found` is final for every call that has ended, but does not rule out one that is still on its way, such as one that a proxy holds. When in doubt, repeat the call itself.
#[utoipa::path(get, path = "/v1/orders/{key}", tag = "orders", params(("key" = String, Path), Patience),
    responses(Answer, (status = "default", description = "No outcome", body = Problem)))]
pub async fn get_order(
    State(gateway): State<Gateway>,
    caller: Caller,
    Named(key): Named,
    Options(patience): Options<Patience>,
) -> Result<Answer, Error> {
    let (wait, wants_receipt) = patience.read()?;
    let IdempotencyKey { text, flaw } = IdempotencyKey::as_it_stands(key);
    let status = match (gateway.look_up(&caller, &text, wait).await, flaw) {
        (Err(Error::NotFound(_)), Some(flaw)) => return Err(flaw),
        (status, _) => status?,
    };
    Answer::new(&gateway, status, wants_receipt).await
}

/// Call a key off for good, whether its order is pending or has yet to come
///
/// It races an order that is on its way, and the ledger decides. Only a 204 shows that nothing is carried out under the key.
#[utoipa::path(delete, path = "/v1/orders/{key}", tag = "orders", params(("key" = String, Path)), responses(
    (status = 204, description = "Nothing was carried out under the key, and nothing ever will be"),
    (status = 409, description = "The order was carried out first, or else the gateway cannot be sure and gives a problem", body = Order),
    (status = "default", description = "No outcome", body = Problem)))]
pub async fn call_off(
    State(gateway): State<Gateway>,
    caller: Caller,
    Named(key): Named,
) -> Result<Response, Error> {
    let key = IdempotencyKey::as_it_stands(key).sound()?;
    match gateway.call_off(&caller, &key).await? {
        Some(done @ Status { state: order::State::Done(_), .. }) => {
            let (_, order) = Answer::new(&gateway, done, false).await?.into_parts();
            Ok((StatusCode::CONFLICT, Json(order)).into_response())
        }
        _ => Ok(StatusCode::NO_CONTENT.into_response()),
    }
}
