//! An offline checker of the five promises. It takes a [`History`] of a run: what the clients saw, and what each
//! validator served afterwards.
//!
//! It depends on the protocol's types and not on the ledger, whose rules it restates in `books/` and
//! `members.rs`. So a bug in the ledger cannot hide itself. Each check makes its own pass over the log, on its own
//! thread. None keeps the log or the offers in memory.

#![warn(missing_docs)]

mod books;
mod committees;
mod forks;
mod history;
mod log;
mod members;
mod progress;
mod reads;
mod receipts;
mod replay;
mod violation;

pub use books::Books;
pub use history::*;
pub use log::*;
pub use progress::PATIENCE_US;
pub use violation::{Kind, Violation};

use violation::Findings;

/// Runs every check, and returns one [`Violation`] for each kind that occurred. An empty result is a pass.
pub fn check<T: Offers>(history: &History<T>) -> Vec<Violation> {
    let checks =
        [receipts::check, replay::check, forks::check, committees::check, reads::check, progress::check];
    std::thread::scope(|scope| {
        let running = checks.map(|check| {
            scope.spawn(move || {
                let mut findings = Findings::default();
                check(history, &mut findings);
                findings
            })
        });
        Findings::merge(running.map(|thread| thread.join().expect("a check does not panic")))
    })
}
