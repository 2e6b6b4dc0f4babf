//! A page of metrics, in the format that the scraper asks for.

use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use prometheus_client::registry::Registry;

/// Answers a request that has these headers.
pub fn respond(headers: &HeaderMap, registry: &Registry) -> Response {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry).expect("a string takes any writing");
    respond_with(headers, text)
}

/// The same for a page that is written already, in OpenMetrics.
pub fn respond_with(headers: &HeaderMap, text: String) -> Response {
    let mut accepted = headers.get_all(ACCEPT).into_iter().filter_map(|value| value.to_str().ok());
    if accepted.any(|kinds| kinds.contains("application/openmetrics-text")) {
        ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text).into_response()
    } else {
        ([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], to_plain_text(&text)).into_response()
    }
}

/// Rewrites a page in Prometheus's older text format. The samples are the same, but that has no type `info`, and names a
/// counter with its suffix.
fn to_plain_text(page: &str) -> String {
    let (mut text, mut help) = (String::new(), "");
    for line in page.lines() {
        match Vec::from_iter(line.splitn(4, ' '))[..] {
            ["#", "HELP", _, words] => help = words,
            ["#", "TYPE", name, kind] => {
                let (suffix, kind) = match kind {
                    "counter" => ("_total", kind),
                    "info" => ("_info", "gauge"),
                    _ => ("", kind),
                };
                text += &format!("# HELP {name}{suffix} {help}\n# TYPE {name}{suffix} {kind}\n");
            }
            ["#", ..] => {}
            _ => text.extend([line, "\n"]),
        }
    }
    text
}
