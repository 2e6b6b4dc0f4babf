//! The standing conditions of a run: the committee, its settings, and the speed of its network and machines.

use std::time::Duration;

use epochal_protocol::DEFAULT_TERM_SECONDS;
use epochal_replica::{Confirm, StateSyncTuning, Tuning};
use epochal_storage::Options;

use crate::{Hardware, LinkFaults, Population, Rng, ms};

/// How many scripted clients make transfers. They are clients 0 and up, and account `a` belongs to client `a % PAYERS`.
pub const PAYERS: u64 = 3;
pub const OPENING_BALANCE: u64 = 1_000;

const WITHIN_A_BANK: Duration = Duration::from_micros(100);

/// The term of a script that names none. Many scripts wait for a given seat to lead, so leaders rotate unless `EPOCHAL_STAY` is set.
fn scripted_term() -> u32 {
    if std::env::var_os("EPOCHAL_STAY").is_some() { DEFAULT_TERM_SECONDS } else { 0 }
}

/// All that is fixed before a run begins.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Decides every random choice of the run.
    pub seed: u64,
    /// The founders' stakes.
    pub stakes: Vec<u64>,
    /// How many of the founders run an observer from the start.
    pub observers: usize,
    /// The sites that machines declare in turn, or zero if they declare none. With `hardware`, its sites count instead.
    pub sites: usize,
    /// Whether each machine keeps in touch with the committee that it first trusted. Real nodes do not, unless they are told to.
    pub has_seeds: bool,
    /// Whether the founders' first voting keys are whole, as in a network that has just been migrated from the first release.
    pub is_migrated: bool,
    /// The accounts that the scripted clients use.
    pub accounts: u64,
    /// The time from one epoch's close to the next roll call.
    pub epoch_seconds: u64,
    /// The length of a business day.
    pub day_seconds: u64,
    /// The delay before a member's key can replace its other key.
    pub recovery_seconds: u64,
    /// The least time between closes that validators ask for because they have lost their keys.
    pub rekey_seconds: u64,
    /// The protocol version with which the network begins.
    pub protocol_version: u32,
    /// How long a leader stays while nobody objects. With zero, leaders rotate.
    pub term_seconds: u32,
    /// Every replica's timers and limits.
    pub tuning: Tuning,
    /// Every store's settings.
    pub store: Options,
    /// What happens to messages while no fault is being injected.
    pub link_faults: LinkFaults,
    /// One way between a node and its cosigner. It is constant, so the link keeps its order.
    pub cosigner_delay: Duration,
    /// The mean time of one batch on a disk.
    pub disk: Duration,
    /// The mean time of one job.
    pub job: Duration,
    /// The mean time of one turn of an executor, and of one fetch of pages.
    pub execution: Duration,
    /// The percentage of an executor's turns that take about a quarter of the view timeout instead.
    pub execution_stalls: u32,
    /// The time to check one byte of requests. A machine checks one job at a time.
    pub checking: Duration,
    /// The mean time between the scripted clients' random calls. With `None` they make only those that a test asks for.
    pub load: Option<Duration>,
    /// The percentage of signatures at which the durability audit recovers a copy of the signer's disks.
    pub audit: u32,
    /// Finite processors, links and disks. They take the place of `disk`, `job`, `checking` and the executor's turns.
    pub hardware: Option<Hardware>,
    /// Clients that can offer open-loop load. They need hardware.
    pub population: Option<Population>,
}

impl Plan {
    /// A network without faults, whose epochs close only on request, with timers a fifth of production's.
    pub fn calm(stakes: &[u64]) -> Self {
        Self {
            seed: 0,
            stakes: stakes.to_vec(),
            observers: 0,
            sites: 0,
            has_seeds: true,
            is_migrated: false,
            accounts: 600,
            epoch_seconds: 86_400,
            day_seconds: 86_400,
            recovery_seconds: 86_400,
            rekey_seconds: 86_400,
            protocol_version: epochal_protocol::VERSION,
            term_seconds: scripted_term(),
            tuning: Tuning {
                timeout_ms: 150,
                term_ms: 200,
                heartbeat_ms: 50,
                grace_ms: 400,
                ..Tuning::default()
            },
            store: Options { cache_bytes: 1 << 20, segment_bytes: 64 << 10, ..Options::default() },
            link_faults: LinkFaults::delay_only(ms(2)),
            cosigner_delay: WITHIN_A_BANK,
            disk: ms(1),
            job: Duration::from_micros(200),
            execution: Duration::from_micros(50),
            execution_stalls: 0,
            checking: Duration::ZERO,
            load: Some(ms(20)),
            audit: 2,
            hardware: None,
            population: None,
        }
    }

    /// Draws a small committee from a seed. Its limits are so low that erasure coding, fetching, replay, new segments
    /// and cache eviction all happen within seconds.
    pub fn draw(seed: u64) -> Self {
        let rng = &mut Rng::new(seed, "plan");
        let seats = rng.one_of([1, 2, 3, 4, 4, 4, 4, 4, 4, 4, 4, 5, 5, 5, 5, 6, 7, 7, 8, 10]);
        let heaviest = rng.one_of([10, 10, 20, 100]);
        let timeout_ms = rng.one_of([60, 120, 250]);
        Self {
            seed,
            stakes: (0..seats).map(|_| rng.within(10..=heaviest)).collect(),
            observers: 0,
            sites: Rng::new(seed, "sites").one_of([0, 0, 2, 3, 10]),
            has_seeds: Rng::new(seed, "seed peers").percent(50),
            is_migrated: false,
            accounts: rng.one_of([12, 300, 3000]),
            epoch_seconds: rng.one_of([1, 1, 2, 86_400]),
            day_seconds: 86_400,
            recovery_seconds: 86_400,
            rekey_seconds: 86_400,
            protocol_version: epochal_protocol::VERSION,
            term_seconds: Rng::new(seed, "term").one_of([0, 1, DEFAULT_TERM_SECONDS, DEFAULT_TERM_SECONDS]),
            tuning: Tuning {
                timeout_ms,
                term_ms: rng.one_of([30, 100, 400]),
                heartbeat_ms: timeout_ms * 2 / 3,
                pace_us: Some(rng.one_of([5_000, 15_000, 30_000])),
                window: rng.one_of([None, Some(1), Some(2), Some(4), Some(16)]),
                direct_bytes: rng.one_of([0, 1500, 1 << 20]),
                relay_bytes: 1000,
                leader_bytes: Rng::new(seed, "leader bytes").one_of([0, 1 << 20]),
                confirm: Rng::new(seed, "confirm").one_of([
                    Confirm::Ending,
                    Confirm::Gainful,
                    Confirm::Always,
                ]),
                grace_ms: rng.one_of([20, 150, 500]),
                far_blocks: rng.one_of([2, 8, 32]),
                clock_drift_ms: rng.one_of([100, 2000]),
                copy: StateSyncTuning {
                    far_entries: rng.one_of([Some(20), None]),
                    served_effects_bytes: rng.one_of([4 << 10, 8 << 20]),
                    gathered_effects_bytes: Some(rng.one_of([1 << 10, 16 << 20])),
                    ..StateSyncTuning::default()
                },
                ..Tuning::default()
            },
            store: Options {
                cache_bytes: rng.one_of([32 << 10, 1 << 20]),
                segment_bytes: rng.one_of([8 << 10, 32 << 10, 256 << 10]),
                rewritten_pages: Rng::new(seed, "redo").one_of([0, 2048]),
                unjournaled_hashes: Rng::new(seed, "hash journal").one_of([0, 8192]),
                ..Options::default()
            },
            link_faults: LinkFaults::delay_only(Duration::from_micros(
                rng.one_of([500, 3_000, 10_000, 20_000]),
            )),
            cosigner_delay: WITHIN_A_BANK,
            disk: Duration::from_micros(rng.one_of([200, 2_000, 8_000])),
            job: Duration::from_micros(rng.one_of([100, 1_000, 4_000])),
            execution: Duration::from_micros(Rng::new(seed, "execution").one_of([20, 200, 1_000])),
            execution_stalls: Rng::new(seed, "execution stalls").one_of([0, 1, 3]),
            checking: Duration::ZERO,
            load: Some(ms(rng.one_of([15, 40, 150]))),
            audit: 1,
            hardware: None,
            population: None,
        }
    }
}
