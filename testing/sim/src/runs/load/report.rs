//! Throughput and latency, by the lab's rules of measurement.
//!
//! Latency runs from when a transfer was due until its client holds a verified receipt. A transfer that never
//! finishes counts as infinite.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use super::utilisation::Utilisation;
use crate::{Coverage, Resource, Timing, TrafficStats, seconds};

/// The length of the windows of which the worst is reported.
const WINDOW_SECONDS: u64 = 10;

/// What a load run measured. Its fields have the names of the lab's `summary.json`, where that has them.
#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    /// The whole measured time.
    pub whole: Span,
    /// Each of its seconds.
    pub timeline: Vec<Span>,
    /// How many nodes were [behind](super::Load::behind) at the end of each.
    pub behind: Vec<usize>,
    /// The highest p99 of any ten seconds that start on a whole second.
    pub worst_window_p99_ms: f64,
    /// The longest time in which no client got a receipt.
    pub longest_gap_ms: f64,
    /// What the clients saw, the warm-up included.
    pub stats: TrafficStats,
    /// How many epochs closed.
    pub handovers: usize,
    /// The seats of the last committee.
    pub seats: usize,
    /// How many blocks were proposed in the measured time.
    pub blocks: usize,
    /// How many times a validator timed out, in the measured time and after it.
    pub timeouts: u64,
    /// How long it took until every founder voted.
    pub started_in: Duration,
    /// The messages of each kind that were sent in a second of the measured time, for each founder.
    pub messages_per_s: BTreeMap<String, f64>,
    /// What nodes sent to those of other sites while the load was offered.
    pub long_haul_bytes: u64,
    /// How busy each resource was.
    pub utilisation: BTreeMap<Resource, Utilisation>,
    /// How often each notable thing happened.
    pub coverage: Coverage,
}

/// A stretch of a run. The latencies are of the transfers that were due in it, and are not numbers if none was.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Span {
    /// Polite transfers that fell due, each second.
    pub offered_per_s: f64,
    /// Polite transfers that got their receipts, each second.
    pub settled_per_s: f64,
    /// The median latency.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The longest latency.
    pub max_ms: f64,
}

/// The transfers of a run, arranged for measuring.
pub(super) struct Latencies<'a> {
    transfers: &'a [Timing],
    /// When each receipt came, in order.
    receipts: Vec<Duration>,
    /// When the clock started.
    start: Duration,
}

fn milliseconds(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e3
}

impl<'a> Latencies<'a> {
    pub fn new(transfers: &'a [Timing], start: Duration) -> Self {
        let mut receipts: Vec<_> = transfers.iter().filter_map(|transfer| transfer.saved).collect();
        receipts.sort_unstable();
        Self { transfers, receipts, start }
    }

    /// Measures these seconds since the clock started. Percentiles are by nearest rank.
    pub fn span(&self, range: Range<u64>) -> Span {
        let [from, to] = [range.start, range.end].map(|second| self.start + seconds(second));
        let due_before = |time| self.transfers.partition_point(|transfer| transfer.due < time);
        let saved_before = |time| self.receipts.partition_point(|&saved| saved < time);
        let latency = |&Timing { due, saved }| saved.map_or(f64::INFINITY, |saved| milliseconds(saved - due));
        let mut latencies: Vec<_> =
            self.transfers[due_before(from)..due_before(to)].iter().map(latency).collect();
        latencies.sort_unstable_by(f64::total_cmp);
        let percentile = |percent: usize| match (latencies.len() * percent).div_ceil(100) {
            0 => f64::NAN,
            rank => latencies[rank - 1],
        };
        let length = (range.end - range.start) as f64;
        Span {
            offered_per_s: latencies.len() as f64 / length,
            settled_per_s: (saved_before(to) - saved_before(from)) as f64 / length,
            p50_ms: percentile(50),
            p99_ms: percentile(99),
            max_ms: percentile(100),
        }
    }

    pub fn worst_window_p99_ms(&self, length: u64) -> f64 {
        let window = WINDOW_SECONDS.min(length);
        (0..=length - window).map(|first| self.span(first..first + window).p99_ms).fold(f64::NAN, f64::max)
    }

    /// If some transfer was never saved, the last gap lasts until `end`.
    pub fn longest_gap_ms(&self, end: Duration) -> f64 {
        let (before, after) =
            self.receipts.split_at(self.receipts.partition_point(|&saved| saved < self.start));
        let first = before.last().copied().or(self.transfers.first().map(|transfer| transfer.due));
        let last = (self.receipts.len() < self.transfers.len()).then_some(end);
        let moments: Vec<_> = first.into_iter().chain(after.iter().copied()).chain(last).collect();
        milliseconds(moments.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default())
    }
}

impl Report {
    /// The polite transfers that had no receipt when the clients stopped waiting.
    pub fn unresolved(&self) -> usize {
        self.stats.transfers.len() - self.stats.saved
    }

    /// About how many times the leader changed, the warm-up included.
    pub fn views(&self) -> usize {
        self.coverage.count("EnteredView") as usize / self.seats
    }

    /// The processor time that the mean founder's threads of this kind took for each settled transfer.
    pub fn cpu_us_per_transfer(&self, resource: Resource) -> f64 {
        let settled = self.whole.settled_per_s * self.timeline.len() as f64;
        self.utilisation[&resource].time.as_secs_f64() * 1e6 / settled
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "second    offered    settled   p50 ms   p99 ms   max ms   behind")?;
        for (second, Span { offered_per_s, settled_per_s, p50_ms, p99_ms, max_ms }) in
            self.timeline.iter().enumerate()
        {
            writeln!(
                f,
                "{second:6} {offered_per_s:10} {settled_per_s:10} {p50_ms:8.0} {p99_ms:8.0} {max_ms:8.0} {:8}",
                self.behind[second]
            )?;
        }

        writeln!(f, "\nutilisation, %       mean  busiest machine  busiest second  µs a transfer")?;
        for (&resource, used) in &self.utilisation {
            let [mean, machine, second] =
                [used.mean, used.busiest_machine, used.busiest_second].map(|it| 100.0 * it);
            write!(f, "{resource:18} {mean:6.1} {machine:16.1} {second:15.1}")?;
            if Resource::THREADS.contains(&resource) {
                write!(f, " {:14.2}", self.cpu_us_per_transfer(resource))?;
            }
            writeln!(f)?;
        }

        writeln!(f, "\nmessages that a validator sends in a second")?;
        self.messages_per_s.iter().try_for_each(|(kind, rate)| writeln!(f, "{kind:18} {rate:8.1}"))?;

        let (whole, stats) = (&self.whole, &self.stats);
        let figures = [
            ("offered_per_s", whole.offered_per_s),
            ("settled_per_s", whole.settled_per_s),
            ("p50_ms", whole.p50_ms),
            ("p99_ms", whole.p99_ms),
            ("worst_window_p99_ms", self.worst_window_p99_ms),
            ("max_ms", whole.max_ms),
            ("longest_gap_ms", self.longest_gap_ms),
            ("cpu_us_per_transfer", Resource::THREADS.iter().map(|&it| self.cpu_us_per_transfer(it)).sum()),
            ("blocks_per_s", self.blocks as f64 / self.timeline.len() as f64),
            ("started_in_s", self.started_in.as_secs_f64()),
        ];
        let counts = [
            ("unresolved", self.unresolved()),
            ("retries", stats.sends.saturating_sub(stats.transfers.len())),
            ("reads_served", stats.reads_served),
            ("reads_failed", stats.reads_failed),
            ("rude_calls", stats.rude_calls),
            ("rude_served", stats.rude_served),
            ("handovers", self.handovers),
            ("seats", self.seats),
            ("long_haul_mb", (self.long_haul_bytes / 1_000_000) as usize),
            ("blocks_fetched", self.coverage.count("FetchedBlock") as usize),
            ("timeouts", self.timeouts as usize),
            ("views", self.views()),
            ("dropped_messages", self.coverage.count("message dropped at a full link") as usize),
        ];
        writeln!(f)?;
        figures.iter().try_for_each(|(name, figure)| writeln!(f, "{name:20} {figure:.1}"))?;
        counts.iter().try_for_each(|(name, count)| writeln!(f, "{name:20} {count}"))?;
        self.coverage.starting_with("objected").try_for_each(|(what, count)| writeln!(f, "{what} {count}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    /// A minute of 100 transfers a second, each saved 5 ms after the time that `taken_up` gives.
    fn minute(taken_up: impl Fn(Duration) -> Option<Duration>) -> Vec<Timing> {
        let timing = |due| Timing { due, saved: taken_up(due).map(|at| at + ms(5)) };
        (0..6000).map(|nth| timing(ms(10 * nth))).collect()
    }

    #[test]
    fn a_pause_that_the_whole_runs_p99_hides_shows_in_the_worst_window_and_the_gap() {
        let pause = ms(30_000)..ms(30_500);
        let transfers = minute(|due| Some(if pause.contains(&due) { pause.end } else { due }));
        let latencies = Latencies::new(&transfers, Duration::ZERO);
        let whole = latencies.span(0..60);
        assert_eq!((whole.offered_per_s, whole.p99_ms, whole.max_ms), (100.0, 5.0, 505.0));
        assert_eq!(
            (latencies.worst_window_p99_ms(60), latencies.longest_gap_ms(seconds(90))),
            (405.0, 510.0)
        );
    }

    #[test]
    fn a_transfer_that_never_finishes_waits_for_ever() {
        let transfers = minute(|due| (due < seconds(59)).then_some(due));
        let latencies = Latencies::new(&transfers, Duration::ZERO);
        assert_eq!(latencies.span(0..60).p99_ms, f64::INFINITY);
        assert_eq!(latencies.longest_gap_ms(seconds(90)), 31_005.0);
    }
}
