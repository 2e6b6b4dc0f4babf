//! Agreeing on the order of one epoch's blocks. The safety rules are in [`epochal_consensus`]; these parts decide when
//! to apply them, and so can cost time but never agreement.

mod carryover;
mod collector;
mod complaints;
mod evidence;
mod leader_updates;
mod lull;
mod orderer;
mod pacemaker;
mod patience;
mod proposer;
pub(crate) mod routes;
mod slew;
mod solicitation;
mod stay;
mod sums;
mod tc_check;
mod timing;
mod turnover;
mod unverified;
mod view_budget;
mod view_timer;
mod voter;
mod watch;

pub(crate) use lull::REST;
pub(crate) use orderer::{Env, Next, Orderer, Outcome};
pub(crate) use pacemaker::Pacemaker;
pub(crate) use proposer::Supply;
pub(crate) use timing::Recorder;
pub(crate) use view_timer::Expiry;
pub(crate) use voter::committed_position;
pub(crate) use watch::Service;

#[cfg(test)]
mod tests;
