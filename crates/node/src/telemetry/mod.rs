//! What the node tells its operator: the admin port, the metrics behind it, and warnings in the log.
//!
//! Nothing here is proved, and nothing here can change the ledger.

pub mod access_log;
pub mod admin;
pub mod disks;
pub mod health;
pub mod logging;
pub mod metrics;
pub mod series;
pub mod stalls;
pub mod succession;
pub mod tally;
mod waits;

pub use epochal_serving::exposition;
