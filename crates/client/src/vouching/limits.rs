//! The bounds and delays of polls.

use std::time::Duration;

/// How many endpoints are asked between the polls of all.
pub const POLL_WIDTH: usize = 7;
/// How often a poll begins.
pub const POLL_GAP: Duration = Duration::from_secs(5);
/// How long the rest are awaited once most of the profile has vouched.
pub const POLL_GRACE: Duration = Duration::from_millis(200);
/// Nothing is believed on a poll that began longer ago than this.
pub const POLL_STALE: Duration = Duration::from_secs(30);
/// The time that an endpoint gets for each call of a poll.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// If too few of the profile's endpoints have vouched by then, the committee is asked while the rest are awaited.
pub const TURN_TO_COMMITTEE: Duration = Duration::from_secs(1);
/// The longest pause after a poll that failed.
pub const MAX_PAUSE: Duration = Duration::from_secs(2);
/// An epoch is overdue once it has lasted twice its length, but at least and at most this much longer than that length. The roll
/// call takes some of that time, and the poll that carries a client across the close takes the rest.
pub const OVERRUN: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(3600)];
