//! A bank's gateway. It holds a client's key, signs for the bank's own systems, and verifies every proof for them.
//! `docs/gateway.md` is the guide.
//!
//! | Module | Owns |
//! |---|---|
//! | `store` | ordered keys and values, in a folder or in PostgreSQL |
//! | `outbox` | sending each key's order until it has an outcome, sequences, the journal of pending orders, and look-ups |
//! | `tag`, `owners` | the hash by which the ledger knows each request's key, and the callers that own keys |
//! | `signed`, `first`, `logged_order` | a key's request, and what the ledger says of a key and of its order |
//! | `key_file` | the proved copy of the client's keys, if the ledger keeps only their digest |
//! | `import`, `past` | giving the ledger the keys of earlier releases, and the marks which say that this is done |
//! | `events` | the durable stream, copied from proved feeds |
//! | `ledger` | proved facts that are kept in memory |
//! | `drafting` | what a caller may order, and the operation that carries it out |
//! | `gateway`, `intake` | the core that every interface calls |
//! | `json`, `iso`, `page`, `webhooks`, `server` | the interfaces, and the listeners |
//! | `admission` | which calls are refused in an overload |

#![warn(missing_docs)]
// The proof that a task is `Send` runs through every future that it awaits, down to the socket.
#![recursion_limit = "256"]

mod admission;
mod calendar;
mod caller;
mod config;
mod delivery_ids;
mod drafting;
mod error;
mod events;
mod first;
mod former_export;
mod gateway;
mod http;
mod import;
mod intake;
mod iso;
mod json;
mod key_file;
mod ledger;
mod logged_order;
mod metrics;
mod order;
mod outbox;
mod owners;
mod page;
mod past;
mod server;
mod signed;
mod signer;
mod store;
mod tag;
mod timer;
mod webhooks;

pub use caller::Caller;
pub use config::Config;
pub use error::Error;
pub use events::{Cursor, Event, Events};
pub use gateway::{Balance, Gateway, Identity};
pub use json::openapi;
pub use ledger::Ledger;
pub use order::{Action, Ending, Grouping, Kind, Logged, Money, Order, Payee, State, Status};
pub use server::Server;
pub use store::records::Records;
