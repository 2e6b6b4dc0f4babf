//! The methods as JSON, at `POST /v1/<method>`.

use axum::body::Body;
use axum::http::StatusCode;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, post};
use axum::{Extension, Json, Router};
use epochal_api::problem::Code;
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use tonic::Status;

use super::{index_methods, json_mapping, methods, responses};
use crate::limits;
use crate::runtime::dispatcher::Caller;

/// The routes of the JSON API, with the fallback for unknown paths.
pub fn routes() -> Router {
    Router::new()
        .route("/v1/submit", method(methods::submit))
        .route("/v1/get_receipt", method(methods::get_receipt))
        .route("/v1/get_balance", method(methods::get_balance))
        .route("/v1/get_currency", method(methods::get_currency))
        .route("/v1/get_log", method(methods::get_log))
        .route("/v1/get_statement", method(index_methods::get_statement))
        .route("/v1/get_feed", method(index_methods::get_feed))
        .route("/v1/get_accounts", method(index_methods::get_accounts))
        .route("/v1/get_checkpoints", method(methods::get_checkpoints))
        .route("/v1/get_directory", method(methods::get_directory))
        .route("/v1/get_records", method(methods::get_records))
        .route("/v1/get_sequence", method(methods::get_sequence))
        .route("/v1/get_status", post(status).get(status))
        .method_not_allowed_fallback(async || error(StatusCode::METHOD_NOT_ALLOWED, "use POST"))
        .fallback(async || error(StatusCode::NOT_FOUND, "no such method; try POST /v1/get_status"))
}

fn method<Q, A, F>(run: fn(Caller, Q) -> F) -> MethodRouter
where
    Q: DeserializeOwned + Send + 'static,
    A: responses::ApiResponse,
    F: Future<Output = A> + Send + 'static,
{
    post(move |Extension(caller): Extension<Caller>, body: Body| async move {
        match parse(body).await {
            Ok(call) => respond(run(caller, call).await),
            Err(flaw) if flaw.code() == tonic::Code::InvalidArgument => {
                respond(methods::malformed::<A>(&caller, flaw.message().into()))
            }
            Err(status) => failure(status),
        }
    })
}

async fn status(Extension(caller): Extension<Caller>, body: Body) -> Response {
    let is_brief = parse(body).await.is_ok_and(|call: epochal_api::GetStatusRequest| call.brief);
    match methods::get_status(caller, epochal_replica::Call::Status, is_brief).await {
        Some(status) => Json(status).into_response(),
        None => error(StatusCode::TOO_MANY_REQUESTS, "too many calls at once"),
    }
}

/// Copies each chunk, so that many tiny ones cannot pin many of the connection's buffers.
async fn read(mut body: Body) -> Result<Vec<u8>, Status> {
    let malformed = || {
        Status::invalid_argument(format!(
            "the body is cut short, or longer than {} bytes",
            limits::CALL_BYTES
        ))
    };
    let mut bytes = Vec::new();
    while let Some(frame) = body.frame().await {
        let frame =
            frame.map_err(|error| error.into_inner().downcast().map_or_else(|_| malformed(), |it| *it))?;
        let Some(chunk) = frame.data_ref() else { continue };
        if bytes.len() + chunk.len() > limits::CALL_BYTES {
            return Err(malformed());
        }
        bytes.extend_from_slice(chunk);
    }
    Ok(bytes)
}

async fn parse<Q: DeserializeOwned>(body: Body) -> Result<Q, Status> {
    let body = read(body).await?;
    json_mapping::decode(if body.is_empty() { b"{}" } else { &body }).map_err(Status::invalid_argument)
}

/// The response to a call that failed before it reached a method.
pub fn failure(status: Status) -> Response {
    match status.code() {
        tonic::Code::Unauthenticated => {
            ([(WWW_AUTHENTICATE, "Bearer")], error(StatusCode::UNAUTHORIZED, status.message()))
                .into_response()
        }
        tonic::Code::DeadlineExceeded => error(StatusCode::REQUEST_TIMEOUT, status.message()),
        _ => ([(RETRY_AFTER, "1")], error(StatusCode::TOO_MANY_REQUESTS, status.message())).into_response(),
    }
}

fn respond(response: impl responses::ApiResponse) -> Response {
    let Some(problem) = response.problem() else { return Json(response).into_response() };
    let status = match problem.code() {
        Code::NotFound | Code::NoStatements => StatusCode::NOT_FOUND,
        Code::Forbidden => StatusCode::FORBIDDEN,
        Code::Busy => StatusCode::TOO_MANY_REQUESTS,
        _ if problem.retry_after_ms == 0 => StatusCode::BAD_REQUEST,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    let seconds = problem.retry_after_ms.div_ceil(1000);
    (status, (seconds > 0).then(|| [(RETRY_AFTER, seconds.to_string())]), Json(response)).into_response()
}

fn error(status: StatusCode, message: &str) -> Response {
    (status, Json(serde_json::json!({ "error": message }))).into_response()
}
