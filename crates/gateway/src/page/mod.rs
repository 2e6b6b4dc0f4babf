//! The treasurer's page. Its files, in `page/`, hold no data and need no token. All that it shows is read under the caller's.

mod flows;
mod overview;
mod rows;
mod search;

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{Redirect, Response};
use axum::routing::{MethodRouter, get};

use crate::gateway::Gateway;

/// The look of the page.
pub const STYLE_SHEET: &str = include_str!("../../page/page.css");

/// The paths under `/treasury`.
pub fn routes() -> Router<Gateway> {
    let script = |content| file("text/javascript", content);
    Router::new()
        .route("/", get(Redirect::to("treasury/")))
        .route("/treasury", get(Redirect::to("treasury/")))
        .route("/treasury/", file("text/html; charset=utf-8", include_str!("../../page/index.html")))
        .route("/treasury/page.css", file("text/css", STYLE_SHEET))
        .route("/treasury/page.js", script(include_str!("../../page/page.js")))
        .route("/treasury/chart.js", script(include_str!("../../page/chart.js")))
        .route("/treasury/export.js", script(include_str!("../../page/export.js")))
        .route("/treasury/tables.js", script(include_str!("../../page/tables.js")))
        .route("/treasury/overview", get(overview::overview))
        .route("/treasury/flows", get(flows::flows))
        .route("/treasury/search", get(search::search))
        .layer(axum::middleware::map_response(async |response: Response| {
            ([(CACHE_CONTROL, "no-store")], response)
        }))
}

fn file(kind: &'static str, content: &'static str) -> MethodRouter<Gateway> {
    let policy = "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";
    get(([(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, policy)], content))
}
