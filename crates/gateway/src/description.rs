//! The OpenAPI description, which is made from the routes' own declarations.

use axum::Router;
use axum::body::Bytes;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Info, OpenApi};

use crate::gateway::Gateway;

fn declared() -> OpenApi {
    crate::json::described().merge_from(crate::iso::described())
}

pub fn routes() -> Router<Gateway> {
    Router::new().route("/openapi.json", get(([(CONTENT_TYPE, "application/json")], Bytes::from(openapi()))))
}

/// Every path that is described, with its variable parts in braces.
pub fn paths() -> Vec<String> {
    declared().paths.paths.into_keys().collect()
}

/// The OpenAPI description of the JSON and the ISO 20022 routes.
pub fn openapi() -> String {
    let mut api = declared();
    api.info = Info::new("Epochal gateway", "1");
    api.info.description = Some(
        "Payments in plain JSON and in ISO 20022. The gateway has verified the proof of every answer. A caller shows a token, a \
         client certificate or both, as the gateway's configuration says."
            .into(),
    );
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
