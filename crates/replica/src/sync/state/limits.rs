//! The bounds and the settings of state sync, for both its sides.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::peers::serving_queue::LONGEST_QUEUEING;

/// A client takes up no more chunks while this many wait for its disk.
pub const MAX_UNWRITTEN_CHUNKS: usize = 32;
/// A client asks for no more effects while this many tasks about them wait for its disk.
pub const MAX_UNRECORDED_TASKS: usize = 4;
/// A repair holds its effects in memory. If they come to more than this, it gives way to a whole pass.
pub const MAX_REPAIR_EFFECTS_BYTES: usize = 64 << 20;
/// How often a client that has all its chunks asks for a newer head, because the last took several answers to reach.
pub const MAX_CLOSING_ROUNDS: u32 = 4;
/// Requests of each kind that one peer may have waiting at another.
pub const REQUESTS_PER_PEER: usize = 2;
/// On a link that has been idle, TCP takes about this many round trips to deliver a chunk.
pub const FAR_CHUNK_ROUND_TRIPS: u32 = 8;
/// The most effects in one answer, whatever the setting, unless one block has more.
pub const MAX_ANSWER_BYTES: usize = 1 << 20;
/// The most effects that fit in a message, beside a commit proof and a frontier.
pub const MAX_RUN_BYTES: usize = crate::limits::MAX_MESSAGE_BYTES - (16 << 10);
/// Up to so many seats serve chunks at each one's full rate, and more of them no faster in all.
pub const FULL_RATE_SEATS: usize = 64;
/// So few entries are always caught up on, as entries or as effects, however small the state.
const FEW_ENTRIES: u64 = 500_000;
/// Fetching so much of the state takes about as long as gaining one entry in a replay.
const STATE_BYTES_PER_ENTRY: u64 = 256;
/// So few bytes of entries are always replayed. It takes a few seconds.
const FEW_BYTES: u64 = 128 << 20;
/// The executor is always given this long for a replay, and a second for each MiB of state if that is longer.
const LEAST_REPLAY_TIME: Duration = Duration::from_secs(60);
/// About how many bytes of effects an entry has.
const EFFECTS_BYTES_PER_ENTRY: u64 = 16;
/// The least memory for changed words that wait, and the fraction of the fetched state that they may take beyond
/// that. It lets a chunk gather about one word for each of its pages before it is rewritten.
const MIN_EFFECTS_BUDGET: usize = 96 << 20;
const STATE_BYTES_PER_BUDGET_BYTE: u64 = 640;

/// How often a client pings a peer, to measure the queueing delay.
pub const PROBE: Duration = Duration::from_millis(40);
/// How often a client logs its progress.
pub const REPORT: Duration = Duration::from_secs(5);
/// How often a client asks for new effects, and how often once it has all its chunks.
pub const POLL: Duration = Duration::from_millis(200);
pub const LAST_POLL: Duration = Duration::from_millis(10);
/// A resumed pass is given up once servers have answered for this long, and none has reached the position that it needs.
pub const STRANDED: Duration = Duration::from_secs(30);
/// The least and the most time that an answer is waited for.
pub const TIMEOUT: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));
const _: () =
    assert!(LONGEST_QUEUEING.as_millis() < TIMEOUT.0.as_millis(), "a refusal comes before a timeout");
/// In a long sync the most is this fraction of its time so far, which is then all that a slow peer can add with one answer.
pub const WAITS_IN_A_SYNC: u32 = 32;
/// How long a peer is left alone after it refused, timed out, or sent something false.
pub const BACKOFF_BUSY: Duration = Duration::from_millis(50);
pub const BACKOFF_SILENT: Duration = Duration::from_secs(3);
pub const BACKOFF_BYZANTINE: Duration = Duration::from_secs(600);

/// Whether a client is too far behind the log, if it lacks the effects of so many entries, or so many bytes of them.
pub fn is_far_behind(entries: u64, effects_bytes: usize) -> bool {
    entries.max(effects_bytes as u64 / EFFECTS_BYTES_PER_ENTRY) > FEW_ENTRIES
}

/// Whether the effects of so many entries would be more bytes than the state that they would save.
pub fn prefers_pages(entries: u64, fetched_bytes: u64) -> bool {
    entries > FEW_ENTRIES.max(fetched_bytes / EFFECTS_BYTES_PER_ENTRY)
}

/// The `[tuning.copy]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StateSyncTuning {
    /// The most that this node fetches, from all its peers together.
    pub fetch_mib_per_second: u32,
    /// The most that this node serves, to all its peers together.
    pub serve_mib_per_second: u32,
    /// The most effects that this node serves in one answer, up to 1 MiB.
    pub served_effects_bytes: usize,
    /// The memory for changed words that a syncing node has yet to write. By default it grows with the state.
    pub gathered_effects_bytes: Option<usize>,
    /// A node that is more entries behind than this syncs the state rather than replays. By default it grows with
    /// the state, and a node also syncs if the entries are more bytes than the state, or if its executor is very slow at them.
    pub far_entries: Option<u64>,
}

impl Default for StateSyncTuning {
    fn default() -> Self {
        Self {
            fetch_mib_per_second: 200,
            serve_mib_per_second: 48,
            served_effects_bytes: MAX_ANSWER_BYTES,
            gathered_effects_bytes: None,
            far_entries: None,
        }
    }
}

impl StateSyncTuning {
    /// A replay gains about 200,000 entries a second on a busy log, and a sync fetches about 50 MB.
    pub(crate) fn prefers_state_sync(&self, entries_behind: u64, state_bytes: u64) -> bool {
        entries_behind > self.far_entries.unwrap_or(FEW_ENTRIES.max(state_bytes / STATE_BYTES_PER_ENTRY))
    }

    /// Whether a replay of so many bytes would take longer than the state. A batch is hundreds of times an ordinary entry.
    pub(crate) fn is_too_heavy_to_replay(&self, bytes_behind: u64, state_bytes: u64) -> bool {
        self.far_entries.is_none() && bytes_behind > FEW_BYTES.max(state_bytes)
    }

    /// The time that a sync is taken to need. The two rules above assume an executor of ordinary speed, and this covers any other.
    pub(crate) fn longest_replay(&self, state_bytes: u64) -> Duration {
        let by_size = LEAST_REPLAY_TIME.max(Duration::from_secs(state_bytes >> 20));
        if self.far_entries.is_none() { by_size } else { Duration::MAX }
    }

    /// The memory for changed words, once so much of the state has been fetched.
    pub(super) fn effects_budget(&self, fetched_bytes: u64) -> usize {
        let proportional = (fetched_bytes / STATE_BYTES_PER_BUDGET_BYTE) as usize;
        self.gathered_effects_bytes.unwrap_or(MIN_EFFECTS_BUDGET.max(proportional))
    }
}
