//! The table of routes, and the description that is made from it.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Info, OpenApi};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::gateway::Gateway;
use crate::json::{accounts, batches, events, orders};

/// The schemas that only a shared list of responses names, which the routes do not gather.
#[derive(utoipa::OpenApi)]
#[openapi(components(schemas(orders::Order)))]
struct Shared;

fn declared() -> (Router<Gateway>, OpenApi) {
    OpenApiRouter::with_openapi(<Shared as utoipa::OpenApi>::openapi())
        .routes(routes!(orders::pay))
        .routes(routes!(orders::hold, events::list_holds))
        .routes(routes!(orders::accept))
        .routes(routes!(orders::reject))
        .routes(routes!(orders::return_payment))
        .routes(routes!(orders::send_message))
        .routes(routes!(orders::get_order, orders::call_off))
        .routes(routes!(batches::pay_all))
        .routes(routes!(accounts::list_accounts))
        .routes(routes!(accounts::get_account))
        .routes(routes!(accounts::get_statement))
        .routes(routes!(accounts::get_receipt))
        .routes(routes!(events::list_events))
        .routes(routes!(events::stream_events))
        .routes(routes!(events::search))
        .split_for_parts()
}

pub fn routes() -> Router<Gateway> {
    declared().0.route("/openapi.json", get(([(CONTENT_TYPE, "application/json")], openapi())))
}

/// The OpenAPI description of the JSON API.
pub fn openapi() -> String {
    let (_, mut api) = declared();
    api.info = Info::new("Epochal gateway", "1");
    api.info.description =
        Some("Payments in plain JSON. The gateway has verified the proof of every answer.".into());
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    api.components.get_or_insert_default().add_security_scheme("token", bearer);
    api.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
    api.to_pretty_json().expect("it has only strings for keys") + "\n"
}

#[test]
fn the_published_description_is_that_of_the_code() {
    let published = std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/openapi.json")).unwrap();
    assert!(published == openapi(), "run `epochal gateway --openapi > crates/gateway/openapi.json`");
}
