//! A bank's gateway. It holds a client's key, signs for the bank's own systems, and verifies every proof for them.
//! `docs/gateway.md` is the guide.
//!
//! | Module | Owns |
//! |---|---|
//! | `store` | ordered keys and values, in a folder or in PostgreSQL |
//! | `outbox` | idempotency keys and sequences: each order is signed, stored, and only then sent |
//! | `recovery` | the requests that the ledger has and the store did not sign, which may be orders that it forgot |
//! | `events` | the durable stream, copied from proved feeds |
//! | `ledger` | proved facts that are kept in memory |
//! | `drafting` | what a caller may order, and the operation that carries it out |
//! | `gateway` | the core that every interface calls |
//! | `json`, `iso`, `page`, `webhooks`, `server` | the interfaces, and the listeners |

#![warn(missing_docs)]

mod caller;
mod config;
mod drafting;
mod error;
mod events;
mod gateway;
mod http;
mod iso;
mod json;
mod ledger;
mod metrics;
mod order;
mod outbox;
mod page;
mod recovery;
mod server;
mod signed;
mod store;
mod timer;
mod webhooks;

pub use caller::Caller;
pub use config::Config;
pub use error::Error;
pub use events::{Cursor, Event, Events};
pub use gateway::{Balance, Gateway, Identity};
pub use json::openapi;
pub use ledger::Ledger;
pub use order::{Action, Kind, Logged, Money, Order, Payee, State, Status};
pub use server::Server;
pub use store::records::Records;
