//! What the adversary tries to maximise, and the bounds that it must never get past.
//!
//! The bounds on time are the design's aims, and are not proved. A commit may wait while every Byzantine validator leads in
//! a row, and then while two windows of full blocks are fetched. A close takes two commits, since the answers must commit
//! before the `close`s. So does evidence, since a handover may come between.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::limits::{MAX_PAYLOAD_BYTES, MAX_RELAY_BYTES, WINDOW};
use epochal_replica::Tuning;

use super::strategy::Setting;
use crate::{Promise, Verdict, Violation, ms, seconds};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
/// What a leader can add to its turn by making its rounds slow. With production's timers a turn is then 4.25 s.
const TURN_STRETCH: Duration = ms(3200);
/// The time to fetch two windows of full blocks with half of one block server's rate.
const FETCH_TIME: Duration = seconds(8);
/// The leader's queue.
const QUEUE_BYTES: u64 = 64 * MIB;
/// The blocks that can be evicted, and early messages.
const EVICTABLE_BYTES: u64 = (64 + 16) * MIB;
/// The rates at which blocks and history are served, and an allowance for a burst and for all other messages.
const SERVED_BYTES_PER_SECOND: u64 = (16 + 32 + 8) * MIB;
/// A reply from the block server stops at the first block that takes it past a mebibyte.
const REPLY_BYTES: u64 = MIB + MAX_PAYLOAD_BYTES as u64;

/// One kind of harm. Each is the worst at any honest validator, at any time in a trial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Measure {
    /// Milliseconds from submitting a transfer to holding its receipt.
    Stall,
    /// Milliseconds from the opening of a roll call to entering the next epoch.
    Close,
    /// Milliseconds from seeing an equivocation until it is on the log.
    Evidence,
    /// Blocks that were stored, and neither committed nor abandoned.
    Uncommitted,
    /// Blocks by which the highest QC stands above the last commit.
    Certified,
    /// KiB of the adversary's messages that are held in memory, encoded and decoded together.
    Memory,
    /// KiB of its blocks and shards that are held encoded.
    HeldBlocks,
    /// KiB of its forwarded batches that are held, encoded and decoded together.
    HeldBatches,
    /// KiB sent in one second, not counting proposals and relayed shards.
    Traffic,
    /// KiB relayed for one block.
    Relay,
    /// KiB of blocks served to one member while an honest validator waits for one.
    Crowding,
    /// Milliseconds spent verifying signatures on the replica's thread in one second.
    Work,
}

impl Measure {
    /// Parts of [`Self::Memory`]. Each has a bound, so that neither can use the other's room. They do not guide the search.
    pub const PARTS: [Self; 2] = [Self::HeldBlocks, Self::HeldBatches];

    /// Every other measure.
    pub const ALL: [Self; 10] = [
        Self::Stall,
        Self::Close,
        Self::Evidence,
        Self::Uncommitted,
        Self::Certified,
        Self::Memory,
        Self::Traffic,
        Self::Relay,
        Self::Crowding,
        Self::Work,
    ];

    /// What it is counted in.
    pub fn unit(self) -> &'static str {
        match self {
            Self::Stall | Self::Close | Self::Evidence => "ms",
            Self::Uncommitted | Self::Certified => "blocks",
            Self::Memory | Self::HeldBlocks | Self::HeldBatches | Self::Relay | Self::Crowding => "KiB",
            Self::Traffic => "KiB/s",
            Self::Work => "ms/s",
        }
    }

    fn promise(self) -> Promise {
        match self {
            Self::Stall | Self::Close => Promise::Progress,
            Self::Evidence => Promise::Accountability,
            _ => Promise::Resources,
        }
    }
}

/// The worst of each measure so far, and its bound if it has one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Scores {
    worst: BTreeMap<Measure, u64>,
    bounds: BTreeMap<Measure, u64>,
}

impl Scores {
    /// No harm yet, and the bounds for this network.
    pub(super) fn new(setting: &Setting, tuning: &Tuning) -> Self {
        let byzantine = setting.byzantine().len() as u64;
        let turn = ms(tuning.term_ms + 2 * tuning.timeout_ms) + TURN_STRETCH;
        let commit = (turn * (byzantine as u32 + 1) + FETCH_TIME).as_millis() as u64;
        // Two windows are certified, one is kept after its commit, and each Byzantine leader in a row adds one.
        let windows = (3 + byzantine) * WINDOW * MAX_PAYLOAD_BYTES as u64;
        // Three jobs of checks have left the queue, and can hold on to a batch of each member at either end.
        let checking = (3 + 2 * byzantine) * MAX_PAYLOAD_BYTES as u64;
        let risen = setting.riser().map(|id| setting.committee[id].stake + 1);
        let stakes = || setting.committee.iter().map(|member| member.stake).chain(risen);
        let heaviest_to_lightest = stakes().max().unwrap_or(1).div_ceil(stakes().min().unwrap_or(1));
        let bounds = [
            (Measure::Stall, commit),
            (Measure::Close, tuning.grace_ms + 2 * commit),
            (Measure::Evidence, 2 * commit),
            (Measure::Memory, (QUEUE_BYTES + EVICTABLE_BYTES + windows) / KIB),
            (Measure::HeldBlocks, (EVICTABLE_BYTES + windows) / KIB),
            (Measure::HeldBatches, (QUEUE_BYTES + checking) / KIB),
            (
                Measure::Traffic,
                (SERVED_BYTES_PER_SECOND + u64::from(tuning.copy.serve_mib_per_second) * MIB) / KIB,
            ),
            (Measure::Relay, MAX_RELAY_BYTES as u64 / KIB),
            // The honest validator may owe one reply, and the other may be served once more before its turn.
            (Measure::Crowding, (heaviest_to_lightest + 2) * REPLY_BYTES / KIB),
        ];
        Self { worst: BTreeMap::new(), bounds: bounds.into() }
    }

    /// The worst that was seen.
    pub fn worst(&self, measure: Measure) -> u64 {
        self.worst.get(&measure).copied().unwrap_or(0)
    }

    /// The most that is allowed. Some measures only guide the search.
    pub fn bound(&self, measure: Measure) -> Option<u64> {
        self.bounds.get(&measure).copied()
    }

    /// Records a reading, and fails if it is out of bounds.
    pub(super) fn record(&mut self, measure: Measure, value: u64) -> Verdict {
        if value <= self.worst(measure) {
            return Ok(());
        }
        self.worst.insert(measure, value);
        match self.bound(measure) {
            Some(bound) if value > bound => {
                let what =
                    format!("{measure:?} reached {value} {}, and its bound is {bound}", measure.unit());
                Err(Violation { promise: measure.promise(), what })
            }
            _ => Ok(()),
        }
    }

    /// The worst of a measure, with its unit and its bound.
    pub fn describe(&self, measure: Measure) -> String {
        let bound = self.bound(measure).map_or(String::new(), |bound| format!(", of {bound} allowed"));
        format!("{:12}{:>8} {}{bound}", format!("{measure:?}"), self.worst(measure), measure.unit())
    }
}
