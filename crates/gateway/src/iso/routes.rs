//! The paths, and their options.

use std::time::Duration;

use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use epochal_iso20022::{Flaw, Message, Stamp, Unreadable, refusal, status_report};
use epochal_protocol::AccountId;
use epochal_protocol::limits::MAX_HOLD_SECONDS;
use serde::Deserialize;
use tokio::time::Instant;

use crate::caller::Caller;
use crate::error::Error;
use crate::gateway::Gateway;
use crate::iso::desk::{Checked, Desk, LastUpdate};
use crate::iso::history::Histories;
use crate::iso::inbox::{self, Inbox, Part};
use crate::iso::sender::{Sender, Terms};
use crate::iso::statements;
use crate::json::accounts::Period;
use crate::json::events::Page;
use crate::json::input::{self, Named, Options, field, optional};

const XML: &str = "application/xml";
const MAX_BODY_BYTES: usize = 16 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// A longer message takes over a millisecond to read, so it is read where it holds no other call up.
const MAX_INLINE_BYTES: usize = 32 << 10;
const DEFAULT_WAIT_SECONDS: u32 = 10;

/// The paths under `/v1/iso20022`.
pub fn routes() -> Router<Gateway> {
    Router::new()
        .route("/v1/iso20022/messages", post(send).get(receive))
        .route("/v1/iso20022/accounts/{account}/camt.053", get(report::<true>))
        .route("/v1/iso20022/accounts/{account}/camt.054", get(report::<false>))
        .layer(Extension((Checked::default(), Histories::default(), LastUpdate::default())))
}

impl FromRequestParts<Gateway> for Desk {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Gateway) -> Result<Self, Error> {
        let (checked, histories, ids_indexed) = parts.extensions.remove().expect("the routes add it");
        Ok(Self {
            gateway: gateway.clone(),
            caller: Caller::from_request_parts(parts, gateway).await?,
            checked,
            histories,
            ids_indexed,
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

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Sending {
    account: Option<String>,
    expires_in: Option<u32>,
    wait: Option<u32>,
}

async fn send(desk: Desk, Options(asked): Options<Sending>, body: Body) -> Result<Response, Error> {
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
    let terms = Terms { account, expires_in, until: Instant::now() + wait };
    let statuses = Sender { desk, terms }.send_all(message).await?;
    Ok(xml(status_report(&fresh_stamp(), &statuses)).into_response())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Receiving {
    after: Option<String>,
    limit: Option<usize>,
    wait: Option<u32>,
    part: Option<String>,
}

async fn receive(desk: Desk, Options(asked): Options<Receiving>) -> Result<Json<Inbox>, Error> {
    let Receiving { after, limit, wait, part } = asked;
    let (after, limit, wait) = Page { after, limit, wait }.read(&desk.gateway)?;
    let part = optional("part", &part, Part::parse)?.unwrap_or(Part::WHOLE);
    inbox::read(&desk, part, after, limit, wait).await.map(Json)
}

async fn report<const HAS_BALANCES: bool>(
    desk: Desk,
    Named(account): Named,
    Options(period): Options<Period>,
) -> Result<Response, Error> {
    let (account, period) = (field("account", &account, AccountId::parse)?, period.read()?);
    let (parts, mark) = statements::write(desk, account, period, HAS_BALANCES).await?;
    Ok(([("epochal-mark", mark.to_string())], crate::http::streamed(XML, parts).await?).into_response())
}
