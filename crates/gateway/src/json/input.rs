//! Reads the parts of a request. Whatever is wrong with one is told as a problem in JSON, which names the field.

use std::time::Duration;

use axum::Json;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use epochal_protocol::Date;
use serde::de::DeserializeOwned;

use crate::error::Error;
use crate::http::read_body;

/// Room for the longest details, with every character escaped.
const MAX_BODY_BYTES: usize = 32 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_WAIT_SECONDS: u32 = 60;
/// The most items in one page of a list.
pub const MAX_PAGE: usize = 1000;

/// The body, whatever type it claims to have. An empty one stands for `{}`.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Body<T> {
    type Rejection = Error;

    async fn from_request(request: Request, _: &S) -> Result<Self, Error> {
        object(&bytes(request, MAX_BODY_BYTES, BODY_TIMEOUT).await?).map(Self)
    }
}

/// The bytes of a body, within these limits.
pub async fn bytes(request: Request, max_bytes: usize, limit: Duration) -> Result<Vec<u8>, Error> {
    let bytes = read_body(request.into_body(), max_bytes, limit).await?;
    bytes.ok_or_else(|| Error::Invalid(format!("the body has over {max_bytes} bytes")))
}

/// What a body, or a part of one, says.
pub fn object<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    let text = epochal_input::text(bytes).or(Err(Error::Invalid("the body is not in UTF-8".into())))?;
    let object = match text.trim() {
        "" => "{}",
        object if object.starts_with('{') => object,
        _ => return Err(Error::Invalid("the body is not a JSON object".into())),
    };
    // Only the slower reader names the field that is wrong.
    let named = |_| Json::from_bytes(object.as_bytes()).map(|Json(body)| body);
    serde_json::from_str(object).or_else(named).map_err(|why| Error::Invalid(why.body_text()))
}

/// The query string.
pub struct Options<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Options<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Error> {
        Query::try_from_uri(&parts.uri)
            .map(|Query(it)| Self(it))
            .map_err(|why| Error::Invalid(why.body_text()))
    }
}

/// The variable parts of the path.
pub struct Named<T = String>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Named<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Error> {
        let path = Path::from_request_parts(parts, state).await;
        path.map(|Path(it)| Self(it)).map_err(|why| Error::Invalid(why.body_text()))
    }
}

pub fn field<T>(name: &str, text: &str, parse: impl FnOnce(&str) -> Result<T, String>) -> Result<T, Error> {
    parse(text).map_err(|why| Error::Invalid(format!("{name}: {why}")))
}

pub fn optional<T>(
    name: &str,
    text: &Option<String>,
    parse: impl FnOnce(&str) -> Result<T, String>,
) -> Result<Option<T>, Error> {
    text.as_deref().map(|text| field(name, text, parse)).transpose()
}

pub fn number(text: &str) -> Result<u64, String> {
    text.parse().map_err(|_| format!("`{text}` is not a number"))
}

pub fn wait(seconds: u32) -> Result<Duration, Error> {
    match seconds {
        0..=MAX_WAIT_SECONDS => Ok(Duration::from_secs(seconds.into())),
        _ => Err(Error::Invalid(format!("wait: it is at most {MAX_WAIT_SECONDS} seconds"))),
    }
}

/// A date that no time zone takes beyond the year 9999.
pub fn date(text: &str) -> Result<Date, String> {
    const YEAR_9000: Date = Date(2_567_655);
    text.parse()
        .and_then(|date| if date < YEAR_9000 { Ok(date) } else { Err(format!("`{text}` is too far ahead")) })
}
