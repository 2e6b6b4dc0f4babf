//! The methods as JSON, at `POST /v1/<method>`.

use axum::body::{Body, to_bytes};
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, post};
use axum::{Extension, Json, Router};
use epochal_api::problem::Code;
use serde::de::DeserializeOwned;

use super::{methods, responses};
use crate::desk::Caller;
use crate::limits;

pub fn routes() -> Router {
    Router::new()
        .route("/v1/submit", method(methods::submit))
        .route("/v1/get_receipt", method(methods::get_receipt))
        .route("/v1/get_balance", method(methods::get_balance))
        .route("/v1/get_log", method(methods::get_log))
        .route("/v1/get_statement", method(methods::get_statement))
        .route("/v1/get_checkpoints", method(methods::get_checkpoints))
        .route("/v1/get_sequence", method(methods::get_sequence))
        .route("/v1/get_status", post(status).get(status))
        .method_not_allowed_fallback(async || error(StatusCode::METHOD_NOT_ALLOWED, "use POST"))
        .fallback(async || error(StatusCode::NOT_FOUND, "no such method; try POST /v1/get_status"))
}

fn method<Q, A, F>(run: fn(Caller, Q) -> F) -> MethodRouter
where
    Q: DeserializeOwned + Send + 'static,
    A: responses::Response,
    F: Future<Output = A> + Send + 'static,
{
    post(move |Extension(caller): Extension<Caller>, body: Body| async move {
        match parse(body).await {
            Ok(call) => respond(run(caller, call).await),
            Err(flaw) => respond(methods::malformed::<A>(&caller, flaw)),
        }
    })
}

async fn status(Extension(caller): Extension<Caller>) -> Response {
    match methods::get_status(caller).await {
        Some(status) => Json(status).into_response(),
        None => error(StatusCode::TOO_MANY_REQUESTS, "too many calls at once"),
    }
}

async fn parse<Q: DeserializeOwned>(body: Body) -> Result<Q, String> {
    let too_long = |_| format!("the body is cut short, or longer than {} bytes", limits::CALL_BYTES);
    let body = to_bytes(body, limits::CALL_BYTES).await.map_err(too_long)?;
    serde_json::from_slice(if body.is_empty() { b"{}" } else { &body }).map_err(|error| error.to_string())
}

fn respond(response: impl responses::Response) -> Response {
    let Some(problem) = response.problem() else { return Json(response).into_response() };
    let status = match problem.code() {
        Code::NotFound | Code::NoStatements => StatusCode::NOT_FOUND,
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
