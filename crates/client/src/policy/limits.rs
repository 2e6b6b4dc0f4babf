//! The policy's bounds and delays.

use std::time::Duration;

/// A client has at most so many calls of one kind in flight, and no call is overtaken by more. It is half of the ledger's
/// window of sequences, so one stuck request cannot get the ones behind it refused.
pub const MAX_CALLS: u64 = epochal_protocol::limits::SEQUENCE_WINDOW / 2;
/// The credit that is assumed until a validator has stated any, so that a first call waits for no round trip.
pub const INITIAL_CREDIT: u32 = 64;
/// The most credit that is used at one validator, since a Byzantine one can grant any amount.
pub const MAX_CREDIT: u32 = 1 << 16;
/// After a validator has refused a call within its credit, its lane grows by one unit for so many that it answers.
pub const REPLIES_PER_INCREASE: u64 = 8;
/// How many validators a client uses at once when one does not grant enough.
pub const MAX_SPREAD: usize = 4;
/// The credit in use at one validator beyond which calls are spread. A node grants tens of thousands before it knows its
/// own speed, and one connection is served by one thread, so filling that credit could queue seconds of work there.
pub const SPREAD_FROM: u64 = 4096;
/// A validator that grants less credit than this for submissions, to a client that needs it, is congested.
pub const SCARCE_CREDIT: u32 = 2 * INITIAL_CREDIT;
/// For how long a sign of congestion counts. A larger grant does not end it, since each commit brings one.
pub const CONGESTION_LIFE: Duration = Duration::from_secs(3);
/// How many lanes a client keeps open, with those that it has left and whose late answers it still accepts.
pub const MAX_LANES: usize = 6;
/// A lane that has been unused for this long is closed. A client that has all its lanes also replaces one at most
/// this often, so that a slow network does not get a storm of new connections.
pub const IDLE_LANE: Duration = Duration::from_secs(3);

/// How often lanes are inspected. Silence is counted in ticks, so that a client which was itself paused does not
/// blame the validators.
pub const TICK: Duration = Duration::from_millis(100);
/// The least timeout. It is twice the period of a busy stream's heartbeat.
pub const MIN_TIMEOUT: Duration = Duration::from_millis(500);
/// A stream's heartbeats wait for no commit. So however slow commits are, a validator that is silent for this long is left.
pub const MAX_SILENCE: Duration = Duration::from_secs(1);
/// The greatest timeout.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(3);
/// A validator's queue is borne with if it would clear in so many of those. No call waits longer at one validator.
pub const QUEUE_TIMEOUTS: u32 = 4;
/// While nothing commits, the whole process resends at most one submission in this time.
pub const PROBE_GAP: Duration = Duration::from_millis(50);

/// A validator straggles if its receipts come later than the others' by one part in so many, and by the least lag.
pub const STRAGGLER_PARTS: u32 = 4;
/// A smaller difference is not worth a new connection.
pub const LEAST_LAG: Duration = Duration::from_millis(60);
/// The time constant with which that lag is smoothed.
pub const LAG_MEMORY: Duration = Duration::from_secs(1);
/// The same for each validator's latency, which decides whether a straggler's clients would gain by moving.
pub const LATENCY_MEMORY: Duration = Duration::from_millis(100);

/// A validator that has never answered a poll within this time is far away. With TLS, it stands for a round trip of 20 ms.
pub const NEAR_POLL: Duration = Duration::from_millis(60);

/// The first delay of the back-off. Its cap is [`MIN_TIMEOUT`].
pub const FIRST_BACKOFF: Duration = Duration::from_millis(10);
/// How many validators must decline a call before that is reported, and how often one may say "later" to a call
/// before another is asked.
pub const REFUSALS: usize = 3;

/// The time between health checks of a validator that is down.
pub const EJECT_DOWN: Duration = Duration::from_secs(1);
/// How long a validator is left alone that is up and straggles, or does not get requests committed.
pub const EJECT_SLOW: Duration = Duration::from_secs(10);
/// How long a validator is left alone after an answer that did not verify.
pub const EJECT_BYZANTINE: Duration = Duration::from_secs(300);
