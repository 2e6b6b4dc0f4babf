//! The flags that `run` and `host` share.

use std::path::PathBuf;

use clap::Args;
use epochal_protocol::limits::MAX_TRANSFERS;
use epochal_workload::{Burst, Concentration, Offer, Rudeness};
use serde::Serialize;

use crate::round_trips::RoundTrips;

/// So few that even a short run prunes.
const DEPLOYED_SEGMENTS: usize = 2;

/// What is to be measured. Every host of a split run must be given the same.
#[derive(Args, Clone, Debug, Serialize)]
pub struct Scenario {
    /// Founding validators
    #[arg(long, default_value_t = 4)]
    pub validators: u32,
    /// How uneven their stakes are
    #[arg(long, value_enum, default_value_t = Concentration::Mild)]
    pub concentration: Concentration,
    #[command(flatten)]
    #[serde(flatten)]
    pub offer: Offer,
    /// Accounts, at 32 bytes of state each
    #[arg(long, default_value_t = 1_000_000)]
    pub accounts: u64,
    /// Adds this many resends, and as many reads, each second for a while; may be repeated
    #[arg(long = "storm", value_name = "AT_S:SECONDS:RATE", conflicts_with = "workload")]
    pub storms: Vec<Burst>,
    /// Adds clients that use no SDK, and ignore every retry and all credit, for the measured time
    #[arg(long, value_enum, value_name = "CASE")]
    pub rude: Option<Rudeness>,
    /// The calls that they keep open on each of their four streams to each validator
    #[arg(long, default_value_t = 16_384, requires = "rude")]
    pub rude_depth: u32,
    /// The valid transfers that are signed for them beforehand, for each second
    #[arg(long, default_value_t = 150_000, requires = "rude")]
    pub rude_rate: u32,
    /// Adds this many two-phase payments each second, and beside them every other operation on money in turn. A business
    /// day then lasts five seconds
    #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u32).range(1..))]
    pub two_phase: Option<u32>,
    /// Sends transfers through the SDK's bundler, with this interval between a client's bundles
    // With 50 busy clients it saved five signatures in six (journal 1242). It is off because headline figures have a
    // signature for each transfer. Turn it on for a row of its own.
    #[arg(long, value_name = "MS")]
    pub bundle_ms: Option<u16>,
    /// Offers full requests: a client's transfers fall due this many at a time, and share a signature
    #[arg(long, value_name = "COUNT", default_value_t = 1, conflicts_with = "bundle_ms",
        value_parser = clap::value_parser!(u16).range(1..=MAX_TRANSFERS as i64))]
    pub transfers_per_request: u16,
    /// Gives every request an idempotency key, which the ledger then keeps
    #[arg(long, conflicts_with = "bundle_ms")]
    pub keyed: bool,
    /// The payers of one thread that prefer the same validator share one client of the SDK, and so its connections
    // It halves what the SDK and the API take for a transfer (journal 2760). It is off because the main job has a client for
    // each payer. Turn it on to model banks that send for many payers.
    #[arg(long)]
    pub share_clients: bool,
    /// Sends in bulk, and leaves out the reads and resends. It uses no SDK unless clients are shared, but still verifies every receipt
    // It takes a small part of the SDK's processor time, so one machine can fill a network (journal 2580). It is off because
    // a bank's clients use the SDK. Turn it on to find a validator's limit.
    #[arg(long, conflicts_with_all = ["bundle_ms", "storms"])]
    pub bulk: bool,
    /// Runs what a bank runs: TLS, credentials, statements, an archive with pruning, a bank's profile for each client, and on
    /// several hosts each cosigner apart from its node
    // It is off so that earlier workloads measure what they did. Turn it on for any figure that is quoted (journal 2580).
    #[arg(long)]
    pub deployed: bool,
    /// Has the nodes log the stages of each block and of a sample of the transfers, and writes time.md from that
    // It shows where the time goes (journal 3000). It is off because the logs and the records grow with the committee, by
    // about 20 KB a second for each validator. Turn it on before you choose what to speed up.
    #[arg(long)]
    pub trace: bool,
    /// Makes the keys and the built-in load [default: a new one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Delays traffic between sites, be it of validators or of the SDK's clients
    #[arg(long, default_value_t = 0)]
    pub round_trip_ms: u32,
    /// Sites, over which validators and clients are dealt in turn
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    pub sites: u32,
    /// Leaves `site` out of every node's configuration
    #[arg(long)]
    pub undeclared_sites: bool,
    /// A matrix of round trips between sites, in ms, so that sites can be uneven
    #[arg(long, value_name = "FILE", value_parser = RoundTrips::read, conflicts_with_all = ["round_trip_ms", "sites"])]
    pub round_trips: Option<RoundTrips>,
    /// Faults and changes of committee, as in a workload's events.csv
    #[arg(long, value_name = "FILE")]
    pub events: Option<PathBuf>,
    /// Replaces the built-in load, and the flags that shape it, with network.json, trace.csv and events.csv
    #[arg(long, value_name = "DIR", conflicts_with_all = ["bursts", "warm_up"])]
    pub workload: Option<PathBuf>,
    /// Closes an epoch this often [default: only on an event]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub epoch_length: Option<u64>,
    /// Lets a validator that has lost its voting key ask for a close this often [default: once an hour]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    pub rekey_interval: Option<u64>,
    /// Faults come from outside too, so the lab cannot tell when a quorum is up, except at the end
    #[arg(long)]
    pub outside_faults: bool,
    /// Sets a key of every node's `[tuning]` table; may be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    pub tune: Vec<String>,
    /// Leaves every node only the reference verifier, which is a little slower than the one for processors without AVX-512 IFMA
    #[arg(long)]
    pub portable_verifier: bool,
    /// Every node keeps the index behind account statements, as one that `epochal` has founded does
    #[arg(long)]
    pub statements: bool,
    /// Each node's cache of state pages [default: its share of half the memory]
    #[arg(long)]
    pub cache_mib: Option<usize>,
    /// The size of each node's log segments
    #[arg(long)]
    pub segment_kib: Option<usize>,
    /// Each node archives to a folder in its home, and prunes all but this many segments [default: 2 if deployed]
    #[arg(long)]
    pub keep_segments: Option<usize>,
    /// The protocol version with which the network begins
    #[arg(long, default_value_t = epochal_protocol::VERSION)]
    pub protocol_version: u32,
    /// How long a leader stays while nobody objects, in seconds. With 0, leaders rotate [default: 60]
    #[arg(long, value_name = "SECONDS")]
    pub term: Option<u32>,
}

impl Scenario {
    /// Whether the nodes keep the index of statements.
    pub fn has_statements(&self) -> bool {
        self.statements || self.deployed
    }

    /// How many archived segments each node keeps, or `None` if it has no archive.
    pub fn kept_segments(&self) -> Option<usize> {
        self.keep_segments.or(self.deployed.then_some(DEPLOYED_SEGMENTS))
    }

    /// The round trips between sites, from whichever flag gave them.
    pub fn distances(&self) -> RoundTrips {
        self.round_trips.clone().unwrap_or(RoundTrips::Even(self.round_trip_ms))
    }

    /// Takes the number of sites from the matrix, if there is one.
    pub fn count_sites(&mut self) {
        self.sites = self.distances().sites().unwrap_or(self.sites);
    }
}

/// How one machine runs its share.
#[derive(Args, Clone, Debug)]
pub struct Machine {
    /// Where the results and the validators' logs go
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// Where the validators' homes go; it should be on a real disk [default: under --out]
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// Keeps the validators' homes
    #[arg(long)]
    pub keep: bool,
    /// The node's binary [default: the one beside this]
    #[arg(long, value_name = "PATH")]
    pub epochal: Option<PathBuf>,
    /// The binary that an `upgrade` event starts [default: the same]
    #[arg(long, value_name = "PATH")]
    pub upgrade_to: Option<PathBuf>,
    /// Each node's threads [default: by its share of the cores]
    #[arg(long)]
    pub threads: Option<usize>,
    /// The load generator's threads [default: by the rate]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub load_threads: Option<u16>,
}
