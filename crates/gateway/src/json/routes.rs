//! The table of routes, and the description that is made from it.

use axum::Router;
use utoipa::openapi::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::gateway::Gateway;
use crate::json::{accounts, batches, events, orders, treasury};
use crate::scheme::{days, directory};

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
        .routes(routes!(treasury::queue, treasury::list_queue))
        .routes(routes!(treasury::cancel))
        .routes(routes!(treasury::issue))
        .routes(routes!(treasury::redeem))
        .routes(routes!(treasury::approve))
        .routes(routes!(accounts::list_accounts))
        .routes(routes!(accounts::get_account))
        .routes(routes!(accounts::get_statement))
        .routes(routes!(accounts::get_receipt))
        .routes(routes!(events::list_events))
        .routes(routes!(events::stream_events))
        .routes(routes!(events::search))
        .routes(routes!(days::get_day))
        .routes(routes!(directory::get_directory))
        .routes(routes!(directory::sign_off))
        .routes(routes!(directory::sign_on))
        .split_for_parts()
}

pub fn routes() -> Router<Gateway> {
    declared().0
}

pub fn described() -> OpenApi {
    declared().1
}
