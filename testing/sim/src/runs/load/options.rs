//! The flags of `epochal-sim load`, and the plan that they make.

use std::str::FromStr;
use std::time::Duration;

use clap::Parser;
use epochal_protocol::DEFAULT_TERM_SECONDS;
use epochal_protocol::limits::MAX_TERM_SECONDS;
use epochal_replica::Tuning;
use epochal_storage::Options;
use epochal_workload::{Concentration, Offer, Rudeness};

use super::events::{Script, ScriptedEvent};
use crate::{Costs, Hardware, HostSpec, LinkFaults, Plan, Population, RoundTrips, ms};

/// A load scenario. Flags that the lab has too mean the same there. Those that describe hosts take a list, which is
/// dealt over the hosts in turn.
#[derive(Parser, Clone, Debug)]
pub struct Load {
    /// Founding validators
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=1280))]
    validators: u16,
    /// How uneven their stakes are
    #[arg(long, value_enum, default_value_t = Concentration::Mild, conflicts_with = "stakes")]
    concentration: Concentration,
    /// Their stakes, dealt in turn
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u64).range(1..1 << 24))]
    stakes: Vec<u64>,
    /// Observers, dealt over the founders in turn, and numbered after them
    #[arg(long, default_value_t = 0)]
    observers: usize,
    #[command(flatten)]
    pub(super) offer: Offer,
    /// Gives each of the first so many validators all the clients of its site
    #[arg(long, default_value_t = 0)]
    busy_banks: usize,
    /// Has the clients run the SDK's polls, on a profile of so many evenly spaced founders
    #[arg(long, default_value_t = 0)]
    profile: usize,
    /// Deals each site's clients to so many programs, which each learn for themselves how validators fare. The lab has one for each
    /// site [default: all clients learn together]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    programs_per_site: usize,
    /// Adds rude clients for the measured time; may be repeated
    #[arg(long, value_enum, value_name = "CASE")]
    pub(super) rude: Vec<Rudeness>,
    /// Their calls each second, for each case
    #[arg(long, default_value_t = 50_000)]
    pub(super) rude_rate: u32,
    /// Accounts, at least one for each client. Every simulated node holds them in memory
    #[arg(long, default_value_t = 100_000)]
    accounts: u64,
    /// Each node's cache of state pages. The default lets a block hold about 1,750 transfers, so raise it for high rates
    #[arg(long, default_value_t = 64)]
    cache_mib: usize,
    /// Charges for execution as if the state were 2 GB, not 32 MB
    #[arg(long)]
    large_state: bool,
    /// Makes the keys, the load and every delay
    #[arg(long, default_value_t = 0)]
    seed: u64,

    /// Faults and changes of committee, as in the lab's events.csv
    #[arg(long, value_name = "FILE", value_parser = from_file::<Script>)]
    events: Option<Script>,
    /// One more row of that file, such as 5000,close-epoch or 8000,kill,leader; may be repeated
    #[arg(long, value_name = "AT_MS,ACTION,VALIDATORS,VALUE")]
    event: Vec<ScriptedEvent>,
    /// Ends the load early, once no node has been behind for so long after the last event
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    pub(super) until_level: Option<u32>,
    /// Closes an epoch this often
    #[arg(long, value_name = "SECONDS", default_value_t = 86_400, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    epoch_length: u64,
    /// How long a leader stays while nobody objects. With 0, leaders rotate
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TERM_SECONDS, value_parser = clap::value_parser!(u32).range(..=i64::from(MAX_TERM_SECONDS)))]
    term: u32,
    /// Sets keys of every node's `[tuning]` table, as in TOML: 'term_ms=500,confirm="always"'
    #[arg(long, value_name = "KEY=VALUE,...", value_parser = parse_tuning)]
    tune: Option<Tuning>,

    /// The round trip between different sites
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u64,
    /// Sites, over which validators and clients are dealt in turn
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    sites: u16,
    /// Leaves `site` out of every node's configuration
    #[arg(long)]
    undeclared_sites: bool,
    /// A matrix of round trips between sites, in ms
    #[arg(long, value_name = "FILE", value_parser = from_file::<RoundTrips>, conflicts_with_all = ["round_trip_ms", "sites"])]
    round_trips: Option<RoundTrips>,
    /// What the local network adds to every round trip
    #[arg(long, default_value_t = 200)]
    local_round_trip_us: u64,
    /// The round trip between each node and its cosigner
    #[arg(long, default_value_t = 200)]
    cosigner_round_trip_us: u64,

    /// Hosts, over which the validators are dealt in turn [default: one for each]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    hosts: Option<u16>,
    /// Each node's worker threads [default: by its share of the cores]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Each host's cores
    #[arg(long, value_delimiter = ',', default_value = "8", value_parser = clap::value_parser!(u16).range(1..))]
    cores: Vec<u16>,
    /// How long each host's processors take, in percent of the table of costs
    #[arg(long, value_delimiter = ',', default_value = "100")]
    cpu_percent: Vec<u16>,
    /// How much of its processors' time each host withholds, in stalls of up to 1.5 s
    #[arg(long, value_delimiter = ',', default_value = "0", value_parser = clap::value_parser!(u8).range(..100))]
    steal_percent: Vec<u8>,
    /// The processor time to send or to receive one message [default: 10; a tunnel in user space takes several times that]
    #[arg(long)]
    message_us: Option<u64>,
    /// What each host can send
    #[arg(long, value_delimiter = ',', default_value = "10000", value_parser = clap::value_parser!(u32).range(1..))]
    link_mbit: Vec<u32>,
    /// What each host can receive [default: what it can send]
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..))]
    ingress_mbit: Vec<u32>,
    /// What each host can send to each other site [default: no limit of its own]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    long_haul_mbit: Option<u32>,
    /// Gives connections between sites TCP's slow start, from this window. Linux begins with 14 [default: none]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    first_window_kib: Option<u32>,
    /// What each host's disk reads and writes, in MB/s
    #[arg(long, value_delimiter = ',', default_value = "1000", value_parser = clap::value_parser!(u32).range(1..))]
    disk_mb: Vec<u32>,
    /// How long a sync takes on each host
    #[arg(long, value_delimiter = ',', default_value = "1000")]
    sync_us: Vec<u64>,
}

fn from_file<T: FromStr<Err = String>>(path: &str) -> Result<T, String> {
    std::fs::read_to_string(path).map_err(|error| error.to_string())?.parse()
}

fn parse_tuning(settings: &str) -> Result<Tuning, toml::de::Error> {
    toml::from_str(&settings.replace(',', "\n"))
}

impl Load {
    /// Reads a scenario from flags with spaces between them, as a test would write it. Its term is that of [`Plan::calm`] by default.
    ///
    /// # Panics
    /// If the flags are not valid.
    pub fn from_flags(flags: &str) -> Self {
        let term = format!("--term={}", Plan::calm(&[]).term_seconds);
        let term = (!flags.contains("--term")).then_some(term.as_str());
        let words = std::iter::once("load").chain(term).chain(flags.split_whitespace());
        Self::try_parse_from(words).unwrap_or_else(|error| panic!("{error}"))
    }

    /// Production's timers and limits, on the hardware that the flags describe.
    pub fn plan(&self) -> Plan {
        let validators = usize::from(self.validators);
        let stakes = match self.stakes.is_empty() {
            true => self.concentration.stakes(self.validators.into()),
            false => self.stakes.iter().copied().cycle().take(validators).collect(),
        };
        let accounts = self.accounts.max(self.offer.clients.into());
        Plan {
            seed: self.seed,
            observers: self.observers,
            epoch_seconds: self.epoch_length,
            term_seconds: self.term,
            tuning: self.tune.clone().unwrap_or_default(),
            store: Options { cache_bytes: self.cache_mib << 20, ..Options::default() },
            link_faults: LinkFaults::delay_only(Duration::from_micros(self.local_round_trip_us / 2)),
            cosigner_delay: Duration::from_micros(self.cosigner_round_trip_us / 2),
            load: None,
            audit: 0,
            hardware: Some(self.hardware()),
            population: Some(Population {
                clients: self.offer.clients as usize,
                accounts,
                skew: self.offer.skew,
                busy_banks: self.busy_banks,
                profile: self.profile,
                programs_per_site: self.programs_per_site,
            }),
            ..Plan::calm(&stakes)
        }
    }

    fn hardware(&self) -> Hardware {
        fn dealt<T: Copy>(list: &[T], host: usize) -> T {
            list[host % list.len()]
        }
        let ingress_mbit = if self.ingress_mbit.is_empty() { &self.link_mbit } else { &self.ingress_mbit };
        let spec = |host| HostSpec {
            cores: dealt(&self.cores, host).into(),
            slowdown: f64::from(dealt(&self.cpu_percent, host)) / 100.0,
            steal_percent: dealt(&self.steal_percent, host),
            egress_mbit: dealt(&self.link_mbit, host),
            ingress_mbit: dealt(ingress_mbit, host),
            disk_mb: dealt(&self.disk_mb, host),
            sync: Duration::from_micros(dealt(&self.sync_us, host)),
        };
        let costs = if self.large_state { Costs::LARGE_STATE } else { Costs::SMALL_STATE };
        let even = || RoundTrips::even(self.sites.into(), ms(self.round_trip_ms));
        Hardware {
            kinds: (0..self.hosts.unwrap_or(self.validators).into()).map(spec).collect(),
            hosts: self.hosts.map(usize::from),
            threads: self.threads.map(usize::from),
            round_trips: self.round_trips.clone().unwrap_or_else(even),
            long_haul_mbit: self.long_haul_mbit,
            first_window_kib: self.first_window_kib,
            declares_sites: !self.undeclared_sites,
            costs: Costs { message: self.message_us.map_or(costs.message, Duration::from_micros), ..costs },
        }
    }

    /// All the events, in order of time.
    pub(super) fn script(&self) -> Vec<ScriptedEvent> {
        let mut events: Vec<_> =
            self.events.iter().flat_map(|script| &script.0).chain(&self.event).cloned().collect();
        events.sort_by_key(|event| event.at);
        events
    }
}
