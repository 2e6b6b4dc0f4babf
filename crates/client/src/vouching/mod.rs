//! Whether a client may believe answers, as a pure state machine: whom it polls for checkpoints, when, and whose word is enough.
//!
//! A committee's keys could forge answers for a client that has not heard of its epoch's close. So a client believes nothing
//! unless a recent *poll* found enough nodes that *vouch*, which is to say that they know of no later close. A node that does know
//! of one gives its checkpoint, after which the retired keys prove nothing.
//!
//! | Part | Decides |
//! |---|---|
//! | [`Witnesses`] | whose word is enough |
//! | [`Round`] | whom one poll asks, and for how long it waits |
//! | [`Schedule`] | when a poll is due, and for how long its result counts |
//!
//! None of them has a clock or a socket, so the simulator runs the code that ships. `spec/handover/src/vouching.rs` is the model.

pub mod limits;
mod round;
mod schedule;
mod witnesses;

pub use round::{Answer, Outcome, Round, Step};
pub use schedule::Schedule;
pub use witnesses::{Departed, NoQuorum, Shortfall, VouchedCommittee, Way, Witnesses, enough_of, overdue_at};

#[cfg(test)]
mod tests;
