//! What every HTTP interface shares: who is calling, how a body is read, and how an error is told.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::request::Parts;
use axum::response::{AppendHeaders, IntoResponse, Response};
use futures_util::TryStreamExt;
use serde::Serialize;
use utoipa::ToSchema;

use crate::caller::Caller;
use crate::error::Error;
use crate::gateway::Gateway;
use crate::timer::within;

impl FromRequestParts<Gateway> for Caller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Gateway) -> Result<Self, Error> {
        match parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' ')) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => {
                gateway.authenticate(token.trim())
            }
            _ => Err(Error::Unauthorized),
        }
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

/// Why a call has no answer.
#[derive(Serialize, ToSchema)]
pub struct Problem {
    error: ProblemCode,
    /// The cause, and what to do.
    message: String,
}

/// After `unavailable` (503), an order may yet be carried out, so repeat the call. After any other, the call has sent nothing.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ProblemCode {
    Invalid,
    Unauthorized,
    Forbidden,
    NotFound,
    KeyReused,
    InDoubt,
    Unavailable,
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let (status, error, header) = match self {
            Self::Invalid(_) => (StatusCode::BAD_REQUEST, ProblemCode::Invalid, None),
            Self::Unauthorized => {
                (StatusCode::UNAUTHORIZED, ProblemCode::Unauthorized, Some((WWW_AUTHENTICATE, "Bearer")))
            }
            Self::Forbidden(_) => (StatusCode::FORBIDDEN, ProblemCode::Forbidden, None),
            Self::NotFound(_) => (StatusCode::NOT_FOUND, ProblemCode::NotFound, None),
            Self::KeyReused | Self::Ended(_) => {
                (StatusCode::UNPROCESSABLE_ENTITY, ProblemCode::KeyReused, None)
            }
            Self::InDoubt(_) => (StatusCode::CONFLICT, ProblemCode::InDoubt, None),
            Self::Unavailable(_) => {
                (StatusCode::SERVICE_UNAVAILABLE, ProblemCode::Unavailable, Some((RETRY_AFTER, "1")))
            }
        };
        (status, AppendHeaders(header), Json(Problem { error, message: self.to_string() })).into_response()
    }
}
