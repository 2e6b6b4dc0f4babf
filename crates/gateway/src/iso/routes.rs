//! The paths, and their options.

use std::time::Duration;

use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, Router};
use epochal_iso20022::{Flaw, Message, Stamp, Unreadable, refusal, status_report};
use epochal_protocol::AccountId;
use epochal_protocol::limits::MAX_HOLD_SECONDS;
use serde::Deserialize;
use tokio::time::Instant;
use utoipa::IntoParams;
use utoipa::openapi::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::audit::Subject;
use crate::caller::Caller;
use crate::error::Error;
use crate::gateway::Gateway;
use crate::http::Problem;
use crate::iso::desk::{Checked, Desk, LastUpdate};
use crate::iso::earlier::Earlier;
use crate::iso::history::Histories;
use crate::iso::inbox::{self, Inbox, Part};
use crate::iso::sender::Terms;
use crate::iso::{sending, statements};
use crate::json::accounts::Period;
use crate::json::events::Page;
use crate::json::input::{self, Named, Options, field, optional};

const XML: &str = "application/xml";
const MAX_BODY_BYTES: usize = 16 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// A longer message takes over a millisecond to read, so it is read where it holds no other call up.
const MAX_INLINE_BYTES: usize = 32 << 10;
const DEFAULT_WAIT_SECONDS: u32 = 10;

fn declared() -> (Router<Gateway>, OpenApi) {
    OpenApiRouter::new()
        .routes(routes!(send_iso20022, receive_iso20022))
        .routes(routes!(get_camt053))
        .routes(routes!(get_camt054))
        .split_for_parts()
}

/// The paths under `/v1/iso20022`.
pub fn routes() -> Router<Gateway> {
    declared().0.layer(Extension(<(Checked, Histories, LastUpdate, Earlier)>::default()))
}

pub fn described() -> OpenApi {
    declared().1
}

impl FromRequestParts<Gateway> for Desk {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Gateway) -> Result<Self, Error> {
        let (checked, histories, ids_indexed, earlier) =
            parts.extensions.remove().expect("the routes add it");
        Ok(Self {
            gateway: gateway.clone(),
            caller: Caller::from_request_parts(parts, gateway).await?,
            checked,
            histories,
            ids_indexed,
            earlier,
        })
    }
}

fn xml(text: String) -> impl IntoResponse {
    ([(CONTENT_TYPE, XML)], text)
}

fn fresh_stamp() -> Stamp {
    let (time, random) =
        (epochal_client::now(), getrandom::u64().expect("the operating system has randomness"));
    Stamp { id: format!("{:x}{random:016x}", time.0), time }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Sending {
    /// The account that pays. By default it is the bank's settlement account.
    account: Option<String>,
    /// How many seconds the payee's bank has to answer a payment.
    expires_in: Option<u32>,
    /// Whether a pacs.009 needs no acceptance. It then settles at once if it is covered, and otherwise waits in the queue.
    rtgs: Option<bool>,
    /// How many seconds to wait for the outcomes: 10 by default, and at most 60.
    wait: Option<u32>,
}

/// Send an ISO 20022 message
///
/// It is a pacs.008, pacs.009, pacs.002, pacs.004, pacs.028, camt.056 or camt.029, of up to 10,000 transactions. Each is known by its UETR or its own id, so the call needs no idempotency key. After `PDNG` or no answer, send the same again.
#[utoipa::path(post, path = "/v1/iso20022/messages", tag = "iso20022", params(Sending),
    request_body(content = String, content_type = "application/xml"), responses(
    (status = 200, description = "A pacs.002 with a status for each transaction", body = String, content_type = "application/xml"),
    (status = 400, description = "None of it was sent. A pacs.002 says what is wrong with the message, and a problem what is wrong with the query",
        content((String = "application/xml"), (Problem = "application/json"))),
    (status = "default", description = "No answer", body = Problem),
))]
async fn send_iso20022(
    desk: Desk,
    Options(asked): Options<Sending>,
    Extension(subject): Extension<Subject>,
    body: Body,
) -> Result<Response, Error> {
    let account = optional("account", &asked.account, AccountId::parse)?;
    let wait = input::wait(asked.wait.unwrap_or(DEFAULT_WAIT_SECONDS))?;
    let expires_in = asked.expires_in;
    if expires_in.is_some_and(|seconds| !(1..=MAX_HOLD_SECONDS).contains(&seconds)) {
        return Err(Error::Invalid(format!("expires_in: it is from 1 to {MAX_HOLD_SECONDS} seconds")));
    }
    let read = match crate::http::read_body(body, MAX_BODY_BYTES, BODY_TIMEOUT).await? {
        Some(bytes) if bytes.len() <= MAX_INLINE_BYTES => Message::read(&bytes),
        Some(bytes) => {
            let reading = tokio::task::spawn_blocking(move || Message::read(&bytes));
            reading.await.map_err(|why| Error::Unavailable(why.to_string()))?
        }
        None => {
            let flaw = Flaw::new("Document", format_args!("it has over {MAX_BODY_BYTES} bytes"));
            Err(Unreadable { id: None, name: None, flaw })
        }
    };
    let message = match read {
        Ok(message) => message,
        Err(Unreadable { id, name, flaw }) => {
            let refusal = refusal(&fresh_stamp(), id.as_deref(), name.as_deref(), &flaw);
            return Ok((StatusCode::BAD_REQUEST, xml(refusal)).into_response());
        }
    };
    let is_rtgs = asked.rtgs == Some(true);
    if is_rtgs && message.kind == epochal_iso20022::Kind::CustomerTransfer {
        return Err(Error::Invalid(
            "rtgs: it is for a pacs.009, and a pacs.008 needs the payee's acceptance".into(),
        ));
    }
    let terms = Terms { account, expires_in, is_rtgs, until: Instant::now() + wait };
    let kind = message.kind;
    let each = message.transactions.iter();
    subject.set_message(kind, each.map(|it| it.as_ref().map_or_else(|it| it.ids.uetr, |it| it.ids().uetr)));
    let statuses = sending::send_all(desk, terms, message).await?;
    subject.set_answered(kind, &statuses);
    Ok(xml(status_report(&fresh_stamp(), &statuses)).into_response())
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Receiving {
    /// The cursor after which to begin. Without one, it begins with the first message.
    after: Option<String>,
    /// The most messages to give: 100 by default, and at most 1,000.
    limit: Option<usize>,
    /// How many seconds to wait for a first message: 0 by default, and at most 60.
    wait: Option<u32>,
    /// One of several equal parts of the inbox, such as `2/8`. Each has a cursor of its own.
    part: Option<String>,
}

/// Read the ISO 20022 messages that the bank has received
///
/// Store `next` in the same transaction as what you book, and each message counts once.
#[utoipa::path(get, path = "/v1/iso20022/messages", tag = "iso20022", params(Receiving), responses(
    (status = 200, description = "A page of messages", body = Inbox),
    (status = "default", description = "No answer", body = Problem),
))]
async fn receive_iso20022(desk: Desk, Options(asked): Options<Receiving>) -> Result<Json<Inbox>, Error> {
    let Receiving { after, limit, wait, part } = asked;
    let (after, limit, wait) = Page { after, limit, wait, through: None }.read(&desk.gateway)?;
    let part = optional("part", &part, Part::parse)?.unwrap_or(Part::WHOLE);
    inbox::read(&desk, part, after, limit, wait).await.map(Json)
}

/// Get an account's statement, as a camt.053
#[utoipa::path(get, path = "/v1/iso20022/accounts/{account}/camt.053", tag = "iso20022", params(("account" = String, Path), Period), responses(
    (status = 200, description = "The document", body = String, content_type = "application/xml",
        headers(("epochal-mark" = String, description = "The `mark` from which the next one begins"))),
    (status = "default", description = "No answer", body = Problem),
))]
async fn get_camt053(desk: Desk, account: Named, period: Options<Period>) -> Result<Response, Error> {
    report::<true>(desk, account, period).await
}

/// Get an account's debits and credits, as a camt.054
#[utoipa::path(get, path = "/v1/iso20022/accounts/{account}/camt.054", tag = "iso20022", params(("account" = String, Path), Period), responses(
    (status = 200, description = "The document", body = String, content_type = "application/xml",
        headers(("epochal-mark" = String, description = "The `mark` from which the next one begins"))),
    (status = "default", description = "No answer", body = Problem),
))]
async fn get_camt054(desk: Desk, account: Named, period: Options<Period>) -> Result<Response, Error> {
    report::<false>(desk, account, period).await
}

async fn report<const HAS_BALANCES: bool>(
    desk: Desk,
    Named(account): Named,
    Options(period): Options<Period>,
) -> Result<Response, Error> {
    let account = field("account", &account, AccountId::parse)?;
    let (parts, mark) = statements::write(desk, account, &period, HAS_BALANCES).await?;
    Ok(([("epochal-mark", mark.to_string())], crate::http::streamed(XML, parts).await?).into_response())
}
