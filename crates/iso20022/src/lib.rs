//! Reads, checks and writes the ISO 20022 messages that the gateway speaks. `docs/pay/iso20022.md` is the guide.
//!
//! It has no clock and no socket. A message is kept as a tree of texts, so every element that a bank sends reaches the other
//! bank, and no amount is ever a floating-point number.
//!
//! | Module | Owns |
//! |---|---|
//! | `element`, `xml` | the tree, and its bytes, by way of `quick-xml` |
//! | `components` | checks of parties, accounts and the like, by the types of `mx20022-model` |
//! | `kind`, `shape` | which components each message is made of |
//! | `verdicts`, `rules` | which elements, and which pairs of them, cannot be carried out |
//! | `groups`, `original` | what a message says of the earlier one that it is about |
//! | `message`, `transaction` | splitting a message into transactions that stand alone, and the bytes that are sealed |
//! | `timing` | the time limit of a payment, and the time before which it must not settle |
//! | `status`, `statement` | the messages that are written from the ledger alone |
//! | `answer` | a status that carries what the payee's bank said |

#![warn(missing_docs)]

mod answer;
mod components;
mod element;
mod flaw;
mod groups;
mod kind;
mod message;
mod original;
mod rules;
pub mod samples;
mod shape;
mod statement;
mod status;
mod timing;
mod transaction;
mod values;
mod verdicts;
mod xml;

pub use answer::answer_report;
pub use flaw::Flaw;
pub use kind::Kind;
pub use message::{Message, Refused, Unreadable};
pub use statement::{Booking, DayPage, Report};
pub use status::{Ids, Posting, Reason, State, Status, refusal, status_report};
pub use transaction::Transaction;
pub use values::{Bic, Stamp, Uetr, Unit};
pub use verdicts::UNSUPPORTED;
