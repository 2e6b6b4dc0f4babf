//! What an operator may adjust. None of it bears on safety, and validators need not agree on it.

use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::StateSyncTuning;

/// In a committee of up to this many, a message from every seat to every other costs little.
pub(crate) const FEW_SEATS: usize = 32;
/// A confirmed block costs each collector of a vast committee about eight pairings, and four messages for each seat of its site.
const VAST_PACE_US: u64 = 80_000;

/// The `[tuning]` section of a node's configuration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How long validators wait for a new QC before they time out. It grows with distance and with QC latency.
    pub timeout_ms: u64,
    /// A leader's short term: how long it proposes if it is objected to, or if leaders rotate. It grows to five QC latencies, if that is longer.
    pub term_ms: u64,
    /// The time between empty blocks on an idle network.
    pub heartbeat_ms: u64,
    /// The least time between blocks under load. By default it grows with the committee.
    pub pace_us: Option<u64>,
    /// How many uncertified blocks a leader keeps in flight. By default, as many as fit in one QC's latency.
    pub window: Option<u64>,
    /// A block is erasure-coded if sending it to everyone would take more bytes than this. Both this and the next
    /// count requests as they were signed, which is about half as much again as is sent.
    pub direct_bytes: usize,
    /// An erasure-coded block gets enough relays that each sends about this many bytes, or several times as many
    /// within one site.
    pub relay_bytes: usize,
    /// A leader that would send other sites more than this for one block has the relays of its own site send it instead. That
    /// adds a short hop. The default takes as long on a link of 2.5 Gbit/s.
    pub leader_bytes: usize,
    /// For which blocks a leader asks for confirmations. Each commits sooner, and costs every validator a second
    /// pairing.
    pub confirm: Confirm,
    /// Verifies the QCs that peers send on a worker. In the simulator that frees over half of the ordering thread's time, and gains a
    /// millisecond. It is off because a QC then waits behind any job that has begun. Turn it on if the ordering thread is the
    /// busiest and workers are idle. See journal 1273.
    pub qcs_on_workers: bool,
    /// Does nothing. The release before wrote `lanes = false` into every `[tuning]` table, so that is still accepted.
    #[serde(skip_serializing, deserialize_with = "refuse_lanes")]
    pub lanes: (),
    /// A committee of more seats than this is *vast*: each site's collectors add up its votes, and pass certificates on. That takes a
    /// step more, and spares any one validator a message from every seat. See journal 1361.
    pub vast_seats: usize,
    /// How long a roll call stays open for those who have not answered.
    pub grace_ms: u64,
    /// Blocks that are this far below the last commit are not fetched. A node that lacks one replays entries.
    pub far_blocks: u64,
    /// How fast a node backfills old history after a state sync. It slows to a fifth of this while pings come back late.
    pub backfill_bytes_per_s: u64,
    /// The most history that this node serves, to all its peers together. Keep it within what its link can spare.
    pub serve_history_mib_per_second: u32,
    /// How far ahead of our clock a block's time may be.
    pub clock_drift_ms: u64,
    /// The settings of state sync.
    pub copy: StateSyncTuning,
}

/// For which blocks a leader asks for confirmations.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Confirm {
    /// None. Each block is committed by the votes on a later one.
    Never,
    /// Those that are certified after the leader has proposed its `last` block, since no later block of its view
    /// will carry their QCs.
    Ending,
    /// Those of [`Self::Ending`], large blocks, and any block while QC latency is high and processors are idle. A vast
    /// committee confirms the first kind, and all with requests while its rounds do not queue.
    Gainful,
    /// Every block.
    Always,
}

fn refuse_lanes<'de, D: Deserializer<'de>>(setting: D) -> Result<(), D::Error> {
    if bool::deserialize(setting)? {
        return Err(D::Error::custom(
            "this release has no lanes; delete this line at every node and restart it, before any node is upgraded",
        ));
    }
    Ok(())
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            timeout_ms: 400,
            term_ms: 250,
            heartbeat_ms: 250,
            pace_us: None,
            window: None,
            direct_bytes: 1 << 20,
            relay_bytes: 512 << 10,
            leader_bytes: 1536 << 10,
            confirm: Confirm::Gainful,
            qcs_on_workers: false,
            lanes: (),
            vast_seats: 256,
            grace_ms: 2000,
            far_blocks: 32,
            backfill_bytes_per_s: 80 << 20,
            serve_history_mib_per_second: 512,
            clock_drift_ms: 2000,
            copy: StateSyncTuning::default(),
        }
    }
}

impl Tuning {
    /// The least time between two blocks. It grows with the committee, since each block costs its leader a message
    /// to and from every seat.
    pub(crate) fn pace(&self, seats: usize) -> Duration {
        let by_seats = if self.is_vast(seats) { VAST_PACE_US } else { 8000 + 40 * seats as u64 };
        Duration::from_micros(self.pace_us.unwrap_or(by_seats))
    }

    pub(crate) fn is_vast(&self, seats: usize) -> bool {
        seats > self.vast_seats.max(FEW_SEATS)
    }
}
