//! What this node knows of the others: who may connect, who is there, how far away, and what share each gets.

mod arrivals;
mod budgets;
mod participation;
mod prober;
mod reach;
pub(crate) mod serving_queue;
pub(crate) mod sites;
mod stand_ins;
mod sweep;
mod table;
mod turn;
mod weights;

pub(crate) use budgets::{Budgets, Payer};
pub use participation::Activity;
pub(crate) use participation::Participation;
pub(crate) use prober::{LEADERS_WATCHED, Prober};
pub(crate) use reach::Reach;
pub(crate) use sites::Site;
pub(crate) use stand_ins::{LinkChange, StandIns};
pub(crate) use sweep::Sweep;
pub(crate) use table::{MAX_ROUND_TRIP, ONE_SITE, PING_PERIOD, Peers, Service, Suspicion};
pub(crate) use turn::Turn;
#[cfg(test)]
pub(crate) use weights::member;
pub(crate) use weights::{Flow, FlowKey, MEAN_WEIGHT};
