//! A bank's gateway. It holds a client's key, signs for the bank's own systems, and verifies every proof for them.
//! `docs/pay/gateway.md` is the guide.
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
//! | `treasury` | the same for queuing, issuing, redeeming and approving |
//! | `gateway`, `intake` | the core that every interface calls |
//! | `json`, `iso`, `page`, `webhooks`, `description` | the interfaces, and what OpenAPI says of them |
//! | `server`, `listener`, `calls`, `tls`, `health` | the ports |
//! | `presence` | whether the caller of a call has hung up |
//! | `credentials`, `reload`, `audit` | who may call, changing that while the gateway runs, and the trail of calls |
//! | `calendar`, `scheme` | business days and their closing balances, the directory, signing off, and the metrics of outcomes |
//! | `admission`, `reading` | which orders and which reads are refused in an overload |
//! | [`shared`] | what the follower uses too |

#![warn(missing_docs)]
// The proof that a task is `Send` runs through every future that it awaits, down to the socket.
#![recursion_limit = "256"]

mod admission;
mod audit;
mod calendar;
mod caller;
mod calls;
mod config;
mod credentials;
mod delivery_ids;
mod description;
mod drafting;
mod error;
mod events;
mod first;
mod former_export;
mod gateway;
mod health;
mod http;
mod import;
mod intake;
mod iso;
mod json;
mod key_file;
mod ledger;
mod listener;
mod logged_order;
mod metrics;
mod order;
mod outbox;
mod owners;
mod page;
mod past;
mod presence;
mod reading;
mod reload;
mod scheme;
mod server;
pub mod shared;
mod signed;
mod signer;
mod store;
mod tag;
mod timer;
mod tls;
mod treasury;
mod webhooks;

pub use caller::Caller;
pub use config::Config;
pub use description::openapi;
pub use error::Error;
pub use events::{Cursor, Event, Events};
pub use gateway::{Balance, Gateway, Identity};
pub use ledger::Ledger;
pub use order::{Action, Ending, Grouping, Kind, Logged, Money, Order, Payee, State, Status, Treasury};
pub use server::Server;
pub use store::records::Records;
