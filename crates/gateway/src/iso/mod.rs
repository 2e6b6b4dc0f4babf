//! ISO 20022 between two banks' gateways, with nothing but the log between them. `docs/pay/iso20022.md` is the guide.
//!
//! It stores nothing that it cannot make again. What a bank sends becomes an order under a key that is made from the UETR, and what it receives
//! is worked out from the stream of events. So it survives whatever the core survives.

mod desk;
mod earlier;
mod enquiring;
mod history;
mod in_json;
mod inbox;
mod postings;
pub(crate) mod rejections;
mod reporting;
mod resolving;
mod returning;
mod routes;
mod rtgs;
mod saying;
mod sender;
mod sending;
mod statements;
mod transaction_ids;

pub(crate) use in_json::take_uetr;
pub use routes::{described, routes};
