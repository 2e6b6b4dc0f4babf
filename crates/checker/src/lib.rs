//! Judges the five promises from a [`History`]: what the clients saw, and what each validator served.
//!
//! It knows the protocol's types and nothing of the ledger, whose rules it states again in `replay.rs`
//! and `members.rs`. Each module makes its own pass over the log.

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

pub use history::*;
pub use log::*;
pub use progress::PATIENCE_US;
pub use violation::{Kind, Violation};

use violation::Findings;

/// One violation for each kind that occurred, with a count and the first few cases.
pub fn check(history: &History) -> Vec<Violation> {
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
