//! What every HTTP interface shares: who is calling, how a body is read, and how an error is told.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::request::Parts;
use axum::response::{AppendHeaders, IntoResponse, Response};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use utoipa::ToSchema;

use crate::caller::Caller;
use crate::error::Error;
use crate::gateway::Gateway;
use crate::tag::CALLED_OFF;
use crate::timer::within;

/// An answer begins once it has so many bytes, or is whole. Until then a failure can still be told as one.
const HELD_BACK_BYTES: usize = 1 << 20;

impl FromRequestParts<Gateway> for Caller {
    type Rejection = Error;

    /// The port has authenticated the call.
    async fn from_request_parts(parts: &mut Parts, _: &Gateway) -> Result<Self, Error> {
        parts.extensions.get().cloned().ok_or(Error::Unauthorized)
    }
}

/// The body, unless it has over `max_bytes`. One that comes late or is cut short gets no verdict, since it may repeat a sound call.
pub async fn read_body(body: Body, max_bytes: usize, limit: Duration) -> Result<Option<Vec<u8>>, Error> {
    let read = async {
        let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
        while let Some(chunk) = chunks.try_next().await? {
            if bytes.len() + chunk.len() > max_bytes {
                return Ok(None);
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok::<_, axum::Error>(Some(bytes))
    };
    match within(limit, read).await {
        Some(Ok(bytes)) => Ok(bytes),
        Some(Err(_)) => Err(Error::Unavailable("the body was cut short".into())),
        None => Err(Error::Unavailable(format!("the body did not come whole within {limit:?}"))),
    }
}

/// An answer that is written as its parts come, so that it need not fit in memory. If a part fails once it has begun, the connection
/// is cut, and so nobody takes the rest for the whole.
pub async fn streamed(
    content_type: &'static str,
    parts: impl Stream<Item = Result<Vec<u8>, Error>> + Send + 'static,
) -> Result<Response, Error> {
    let (mut parts, mut start, headers) = (parts.boxed(), Vec::new(), [(CONTENT_TYPE, content_type)]);
    while start.len() < HELD_BACK_BYTES {
        let Some(part) = parts.try_next().await? else { return Ok((headers, start).into_response()) };
        start.extend(part);
    }
    let rest = parts.inspect_err(|error| tracing::warn!(%error, "an answer was cut short"));
    Ok((headers, Body::from_stream(stream::iter([Ok(start)]).chain(rest))).into_response())
}

/// A [streamed] object of JSON, which has these fields and then a list.
pub async fn streamed_list<T: Serialize>(
    fields: impl Serialize,
    list: &str,
    pages: impl Stream<Item = Result<Vec<T>, Error>> + Send + 'static,
) -> Result<Response, Error> {
    let mut head = serde_json::to_value(fields).expect("it has only strings for keys");
    head.as_object_mut().expect("it is an object").remove(list);
    let head = head.to_string();
    let head = format!("{}{}\"{list}\":[", &head[..head.len() - 1], if head == "{}" { "" } else { "," });
    let mut is_first = true;
    let items = pages.map_ok(move |page| {
        let mut bytes = Vec::new();
        for item in &page {
            bytes.extend((!std::mem::take(&mut is_first)).then_some(b','));
            serde_json::to_writer(&mut bytes, item).expect("it has only strings for keys");
        }
        bytes
    });
    streamed(
        "application/json",
        stream::iter([Ok(head.into())]).chain(items).chain(stream::iter([Ok("]}".into())])),
    )
    .await
}

/// Why a call has no answer.
#[derive(Serialize, ToSchema)]
pub struct Problem {
    error: ProblemCode,
    /// The cause, and what to do.
    message: String,
}

/// After `unavailable` (503), an order may yet be carried out, so repeat the call. After any other, the call has sent nothing that can be carried out.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ProblemCode {
    Invalid,
    Unauthorized,
    Forbidden,
    NotFound,
    KeyReused,
    InDoubt,
    CalledOff,
    Unavailable,
}

impl Problem {
    /// An error's status and body.
    pub fn of(error: Error) -> (StatusCode, Self) {
        let (status, code) = match error {
            Error::Invalid(_) => (StatusCode::BAD_REQUEST, ProblemCode::Invalid),
            Error::Unauthorized => (StatusCode::UNAUTHORIZED, ProblemCode::Unauthorized),
            Error::Forbidden(_) => (StatusCode::FORBIDDEN, ProblemCode::Forbidden),
            Error::NotFound(_) => (StatusCode::NOT_FOUND, ProblemCode::NotFound),
            Error::Ended(CALLED_OFF) => {
                let message = "the key was called off, and nothing is carried out under it".into();
                return (StatusCode::GONE, Self { error: ProblemCode::CalledOff, message });
            }
            Error::KeyReused | Error::Ended(_) => (StatusCode::UNPROCESSABLE_ENTITY, ProblemCode::KeyReused),
            Error::InDoubt(_) => (StatusCode::CONFLICT, ProblemCode::InDoubt),
            Error::Unavailable(_) => (StatusCode::SERVICE_UNAVAILABLE, ProblemCode::Unavailable),
        };
        (status, Self { error: code, message: error.to_string() })
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let (status, problem) = Problem::of(self);
        let header = match status {
            StatusCode::UNAUTHORIZED => Some((WWW_AUTHENTICATE, "Bearer")),
            StatusCode::SERVICE_UNAVAILABLE => Some((RETRY_AFTER, "1")),
            _ => None,
        };
        (status, AppendHeaders(header), Json(problem)).into_response()
    }
}
