//! A bank's gateway. It holds a client's key, signs for the bank's own systems, and verifies every proof for them.
//! `docs/gateway.md` is the guide.
//!
//! | Module | Owns |
//! |---|---|
//! | `store` | ordered keys and values, in a folder or in PostgreSQL |
//! | `outbox` | idempotency keys and sequences: each order is signed, stored, and only then sent |
//! | `tag`, `owners` | the hash by which the ledger knows each request's key, and the callers that own keys |
//! | `recovery`, `counter` | fences, and the store's account of its client's sequences |
//! | `reader`, `strays`, `trace` | the requests that the log has and the store did not sign |
//! | `history`, `first`, `logged_order` | what the store and the ledger say of a key, and of its order |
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
mod counter;
mod delivery_ids;
mod drafting;
mod error;
mod events;
mod first;
mod former_export;
mod gateway;
mod history;
mod http;
mod import;
mod intake;
mod iso;
mod json;
mod ledger;
mod logged_order;
mod metrics;
mod order;
mod outbox;
mod owners;
mod page;
mod past;
mod reader;
mod recovery;
mod server;
mod signed;
mod signer;
mod store;
mod strays;
mod tag;
mod timer;
mod trace;
mod webhooks;

pub use caller::Caller;
pub use config::Config;
pub use error::Error;
pub use events::{Cursor, Event, Events};
pub use gateway::{Balance, Gateway, Identity};
pub use json::openapi;
pub use ledger::Ledger;
pub use order::{Action, Ending, Kind, Logged, Money, Order, Payee, State, Status};
pub use server::Server;
pub use store::records::Records;
