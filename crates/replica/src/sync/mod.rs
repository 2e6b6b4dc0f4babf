//! Catching up, and helping others to. How a node catches up depends on the distance:
//!
//! | Behind by | It fetches | Checked against | In |
//! |---|---|---|---|
//! | a few blocks | blocks | the QCs that lead to them | [`crate::blocks`] |
//! | more, or an epoch | entries, which it executes again | the log root of its newest commit proof | `replay` |
//! | very far, or with no state | chunks of the state, and effects | recent state roots | `state` |
//!
//! After a state sync, `backfill` fetches the entries from before it. None of these takes a retired committee's word.

mod backfill;
mod bridge_fetch;
mod catch_up;
mod front;
mod gap_fill;
mod headroom;
mod history_server;
mod mending;
mod mode;
mod range_fetch;
mod replay;
mod replay_progress;
mod serving;
mod serving_budget;
mod serving_rate;
mod startup;
pub(crate) mod state;

pub(crate) use backfill::Vouchable;
pub(crate) use catch_up::CatchUp;
pub(crate) use history_server::HistoryRequest;
pub(crate) use mode::ReplayEnd;
pub(crate) use serving::Serving;
pub(crate) use startup::{Readiness, Startup};
