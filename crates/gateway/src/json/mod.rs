//! The JSON API. Its routes and its OpenAPI description come from the same declarations, whose comments are the description's text.

pub mod accounts;
mod batches;
pub mod events;
pub mod ids;
pub mod input;
mod keys;
mod orders;
mod routes;
mod treasury;
pub mod views;

pub use routes::{described, routes};
