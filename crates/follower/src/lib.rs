//! The follower writes the verified log into PostgreSQL, for a scheme's operator and its overseer, and serves a page over it.
//! It signs nothing. `docs/operate/follower.md` is the guide, and `schema.sql` has the tables.
//!
//! | Module | Owns |
//! |---|---|
//! | `reader` | fetching the log page by page, and passing what the ledger proves to be waived |
//! | `facts` | the proved bank and currency of each account, the directory, and the business days |
//! | `payment`, `steps`, `details` | what each entry does to a payment, and its opened details |
//! | `batch`, `days`, `totals`, `balances`, `copy` | the rows that one transaction writes |
//! | `database`, `writer`, `lanes` | the schema, the turn to write, and the position from which to go on |
//! | `page` | who may look, the reports, and their exports |
//! | `follower` | the tasks, and starting them again after a failure |

#![warn(missing_docs)]
// The proof that a task is `Send` runs through every future that it awaits, down to the socket.
#![recursion_limit = "256"]

mod balances;
mod batch;
mod config;
mod copy;
mod database;
mod days;
mod details;
mod facts;
mod follower;
mod lanes;
mod page;
mod payment;
mod reader;
mod steps;
mod totals;
mod writer;

pub use config::Config;
pub use follower::Follower;
