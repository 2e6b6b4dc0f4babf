//! Agreeing on the order of one epoch's blocks. The safety rules are in [`epochal_consensus`]; these parts decide when
//! to apply them, and so can cost time but never agreement.

mod collector;
mod doubts;
mod election;
mod failure_clock;
mod leader_updates;
mod proposer;
mod throttle;
mod timing;
mod turn_ceiling;
mod unverified;
mod view_budget;
mod view_timer;
mod voter;

pub(crate) use collector::Collector;
pub(crate) use election::{Election, Source};
pub(crate) use leader_updates::{send_in_place_of_vote, send_new_view};
pub(crate) use proposer::{Content, HandoverBlock, Proposer, Supply};
pub(crate) use throttle::{Distance, Lagging, Standing, Throttle};
pub(crate) use timing::Timing;
pub(crate) use unverified::UnverifiedQcs;
pub(crate) use view_budget::ViewBudget;
pub(crate) use view_timer::{Expiry, ViewTimer};
pub(crate) use voter::{Voter, committed_position};

#[cfg(test)]
mod tests;
