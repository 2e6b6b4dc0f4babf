//! The hosts that machines run on, and the distances between them.

use std::str::FromStr;
use std::time::Duration;

use epochal_replica::SiteName;

use super::costs::Costs;

/// All the capacity that a run has.
#[derive(Clone, Debug)]
pub struct Hardware {
    /// The kinds of host. Host `h` is of kind `h % kinds.len()`.
    pub kinds: Vec<HostSpec>,
    /// How many hosts the machines are dealt over, in turn. With `None`, each machine has a host of its own.
    pub hosts: Option<usize>,
    /// Each node's worker threads. With `None`, its share of its host's cores, and at most eight, as in the lab.
    pub threads: Option<usize>,
    /// Machine `m` is at site `m % sites`.
    pub round_trips: RoundTrips,
    /// What each host can send to each other site, in Mbit/s. With `None`, all that its own link carries.
    pub long_haul_mbit: Option<u32>,
    /// What a new connection between sites may send in its first round trip, if there is a slow start.
    pub first_window_kib: Option<u32>,
    /// Whether each node's configuration names its site, if the sites are apart.
    pub declares_sites: bool,
    /// The processor time that work takes.
    pub costs: Costs,
}

/// One physical host. All the nodes on it share its cores, its link and its disk.
#[derive(Clone, Copy, Debug)]
pub struct HostSpec {
    /// How many threads can run at once.
    pub cores: usize,
    /// How many times longer work takes here than the table of costs says.
    pub slowdown: f64,
    /// The part of a working thread's time for which the hypervisor withholds its processor.
    pub steal_percent: u8,
    /// What it can send, in Mbit/s.
    pub egress_mbit: u32,
    /// What it can receive, in Mbit/s.
    pub ingress_mbit: u32,
    /// What its disk can read and write, in MB/s.
    pub disk_mb: u32,
    /// How long one sync takes, once its bytes have been written.
    pub sync: Duration,
}

impl Default for HostSpec {
    /// A virtual machine like those that `docs/reference/performance.md` measures, where a vote's two syncs take 2.5 ms.
    fn default() -> Self {
        Self {
            cores: 8,
            slowdown: 1.0,
            steal_percent: 0,
            egress_mbit: 10_000,
            ingress_mbit: 10_000,
            disk_mb: 1_000,
            sync: Duration::from_millis(1),
        }
    }
}

impl Default for Hardware {
    /// A default host for each machine, all at one site.
    fn default() -> Self {
        Self {
            kinds: vec![HostSpec::default()],
            hosts: None,
            threads: None,
            round_trips: RoundTrips::even(1, Duration::ZERO),
            long_haul_mbit: None,
            first_window_kib: None,
            declares_sites: true,
            costs: Costs::SMALL_STATE,
        }
    }
}

impl Hardware {
    /// The most cores that a node counts on unless it is told to.
    const DEFAULT_THREADS: usize = 8;

    pub(crate) fn host_of(&self, machine: usize) -> usize {
        self.hosts.map_or(machine, |hosts| machine % hosts)
    }

    pub(crate) fn site_declared_by(&self, machine: usize) -> Option<SiteName> {
        let are_apart = self.round_trips.0.iter().flatten().any(|round_trip| !round_trip.is_zero());
        (self.declares_sites && are_apart).then(|| SiteName::numbered(self.round_trips.site_of(machine)))
    }

    pub(crate) fn spec_of(&self, machine: usize) -> HostSpec {
        self.kinds[self.host_of(machine) % self.kinds.len()]
    }

    pub(crate) fn workers_of(&self, machine: usize, founders: usize) -> usize {
        let sharing = self.hosts.map_or(1, |hosts| founders.div_ceil(hosts));
        self.threads.unwrap_or((self.spec_of(machine).cores / sharing).clamp(1, Self::DEFAULT_THREADS))
    }
}

/// The round trip between each pair of sites.
///
/// Its text is that of the lab's `--round-trips` file: a symmetric matrix of milliseconds, with one line for each
/// site and commas between the numbers. Blank lines, and those that begin with `#`, are skipped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoundTrips(Vec<Vec<Duration>>);

impl RoundTrips {
    /// So many sites, each the same distance from every other.
    pub fn even(sites: usize, round_trip: Duration) -> Self {
        let row = |from| (0..sites).map(|to| if from == to { Duration::ZERO } else { round_trip }).collect();
        Self((0..sites).map(row).collect())
    }

    /// How many sites there are.
    pub fn sites(&self) -> usize {
        self.0.len()
    }

    /// The site of a machine or a client. Both are dealt over the sites in turn.
    pub fn site_of(&self, number: usize) -> usize {
        number % self.0.len()
    }

    /// Half the round trip between two machines, or between a client and a machine.
    pub fn one_way(&self, from: usize, to: usize) -> Duration {
        self.0[self.site_of(from)][self.site_of(to)] / 2
    }
}

impl FromStr for RoundTrips {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let cell = |cell: &str| match cell.trim().parse::<f64>() {
            Ok(ms) if (0.0..=10_000.0).contains(&ms) => Ok(Duration::from_micros((ms * 1e3).round() as u64)),
            _ => Err(format!("a round trip is from 0 to 10000 ms, not `{}`", cell.trim())),
        };
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
        let rows: Vec<Vec<_>> =
            lines.map(|line| line.split(',').map(cell).collect()).collect::<Result<_, _>>()?;
        if rows.is_empty() || rows.iter().any(|row| row.len() != rows.len()) {
            return Err("the matrix needs one line for each site, with one number for each site".into());
        }
        for (from, row) in rows.iter().enumerate() {
            if let Some(to) = (0..from).find(|&to| row[to] != rows[to][from]) {
                return Err(format!("the round trips between sites {to} and {from} differ by direction"));
            }
        }
        Ok(Self(rows))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_matrix_parses_and_flawed_ones_do_not() {
        let sample = include_str!("../../../../../bench/round-trips.csv");
        let matrix: RoundTrips = sample.parse().unwrap();
        assert_eq!([matrix.one_way(0, 1), matrix.one_way(5, 0)], [6_000, 42_500].map(Duration::from_micros));
        for flawed in ["", "0,1\n1", "0,1\n2,0", "0,-1\n-1,0", "0,x\nx,0"] {
            assert!(flawed.parse::<RoundTrips>().is_err(), "{flawed}");
        }
    }
}
