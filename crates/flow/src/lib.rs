//! Flow control, as small state machines with no clock or thread of their own.
//!
//! | Type | Decides | Algorithm |
//! |---|---|---|
//! | [`Scheduler`] | whose turn it is | deficit round robin |
//! | [`FairQueue`] | that, and what to drop when memory is short | the scheduler, and longest queue drop |
//! | [`FairLevel`] | whose turn it is, among flows that have flows within them | the scheduler, at each level |
//! | [`Bypass`] | whether turns are needed at all | none while everything can be served at once |
//! | [`CreditPool`] | how much each sender may have in flight | dynamic thresholds |
//! | [`RateLimiter`] | when more may be sent | the generic cell rate algorithm |
//! | [`Budget`] | how much may be spent on each peer | token buckets, which useful work also refills |

#![warn(missing_docs)]

mod budget;
mod bypass;
mod credit;
mod fair_queue;
mod hierarchy;
mod rate_limiter;
mod scheduler;

pub use budget::Budget;
pub use bypass::Bypass;
pub use credit::{CreditAccount, CreditCharge, CreditGroup, CreditLimits, CreditPool};
pub use fair_queue::FairQueue;
pub use hierarchy::{FairLevel, Queue};
pub use rate_limiter::RateLimiter;
pub use scheduler::{Flow, Scheduler};
