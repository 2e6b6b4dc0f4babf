//! When each call is sent, and to which validator: flow control, failover and retries, as a pure state machine.
//!
//! It has no clock, socket or ambient randomness, so the simulator runs the code that ships.
//!
//! ```text
//!                                  ┌─▶ lane to the home validator ─┐
//!  calls ──▶ one queue, oldest ────┼─▶ lane to the next, while ────┼──▶ answers
//!                ▲        first    └─▶ home has no credit left ────┤
//!                └────── refused, overdue, or on a lane that failed ┘
//! ```
//!
//! A call waits in the queue *before* a validator is chosen, so a failover moves only what was in flight. A lane is
//! one client's stream to one validator, and carries what that validator's credit allows, up to a cap of our own.
//!
//! | Question | Mechanism | Source |
//! |---|---|---|
//! | How much may be in flight? | credit that the validator grants | Kung and Morris, 1995 |
//! | How long is too long? | smoothed latency and its deviation | RFC 6298 |
//! | Is the validator at fault, or the network? | whether a later call has been answered | RACK, RFC 8985 |
//! | What if nothing is answered? | a few probes, within a budget for the process | tail loss probes, RFC 8985 |
//! | What if every validator is late? | the greatest timeout, and rare probes | |
//! | Which validators are left alone? | ejection, until a health check passes | outlier detection, as in Envoy |
//! | What if one serves, but late? | calls take a detour to one that serves the process sooner, or that is nearer than its lag | Cassandra's dynamic snitch |
//! | Which is tried after the home? | one at the process's own site, by how quickly it has answered polls | |
//! | When is a refused call sent again? | exponential back-off with jitter | |

mod balancer;
mod by_tag;
mod call;
mod health;
mod lane;
pub mod limits;
mod machine;
mod progress;

#[cfg(feature = "transport")]
pub(crate) use by_tag::ByTag;
pub use call::{Refusal, Tag};
pub use health::{Fault, Health, Validator};
pub use machine::{Action, Gauges, Kind, LaneGauges, Policy};
pub use progress::Progress;

#[cfg(test)]
mod tests;
