//! ISO 20022 between two banks' gateways, with nothing but the log between them. `docs/pay/iso20022.md` is the guide.
//!
//! It stores nothing that it cannot make again. What a bank sends becomes an order under a key that is made from the UETR, and what it receives
//! is worked out from the stream of events. So it survives whatever the core survives.

mod desk;
mod enquiring;
mod history;
mod inbox;
mod naming;
pub(crate) mod rejections;
mod reporting;
mod returning;
mod routes;
mod rtgs;
mod saying;
mod sender;
mod sending;
mod statements;
mod transaction_ids;

pub use routes::{described, routes};
