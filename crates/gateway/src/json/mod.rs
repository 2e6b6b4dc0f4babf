//! The JSON API. Its routes and its OpenAPI description come from the same declarations, whose comments are the description's text.

mod accounts;
pub mod events;
mod input;
mod orders;
mod routes;
mod views;

pub use routes::{openapi, routes};
