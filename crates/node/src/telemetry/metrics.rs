//! The counters and histograms that the node updates as it runs. Gauges of the replica's state are read at each scrape.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use epochal_protocol::{Epoch, Outcome, Position, Time};
use epochal_replica::{CallError, Credit, Milestone, Reply};
use epochal_storage::Committed;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::api::codes::{code_of, outcome_name};
use crate::telemetry::disks::DiskMetrics;
use crate::telemetry::series::RecentSeries;
use crate::telemetry::tally::Tally;

type Labelled = Family<[(&'static str, &'static str); 1], Counter>;

/// Owns those counters, and the few values that the shell's threads share.
pub struct Metrics {
    epoch: AtomicU64,
    position: AtomicU64,
    /// When the node started.
    pub started: std::time::SystemTime,
    /// Whether the node has been told to stop.
    pub stopping: AtomicBool,
    /// Whether the replica holds requests while nothing commits.
    is_stalled: AtomicBool,
    forward_window: Gauge,
    /// The last few minutes, for the console.
    pub series: Mutex<RecentSeries>,
    /// Authenticated connections to the client API.
    pub clients: Gauge,
    /// Calls that showed no known credential.
    pub unauthorized: Counter,
    /// Connections and calls that their credential had no room for.
    pub over_quota: Counter,
    tally: Mutex<Tally>,
    disks: DiskMetrics,
    waits: Histogram,
    turns: Histogram,
    problems: Labelled,
    milestones: Labelled,
    sent: Labelled,
}

impl Metrics {
    /// Starts from the epoch and position that the node has on disk.
    pub fn new(epoch: Epoch, position: Position, disks: DiskMetrics) -> Self {
        let metrics = Self {
            epoch: epoch.0.into(),
            position: position.0.into(),
            started: std::time::SystemTime::now(),
            stopping: false.into(),
            is_stalled: false.into(),
            forward_window: Gauge::default(),
            series: Mutex::default(),
            clients: Gauge::default(),
            unauthorized: Counter::default(),
            over_quota: Counter::default(),
            tally: Mutex::default(),
            disks,
            waits: Histogram::new(exponential_buckets(0.005, 2.0, 12)),
            turns: Histogram::new(exponential_buckets(0.000_25, 4.0, 7)),
            problems: Labelled::default(),
            milestones: Labelled::default(),
            sent: Labelled::default(),
        };
        // An alert on an increase would miss the first, unless the series had been there at zero.
        let timed_out =
            Milestone::TimedOut { view: Default::default(), leader: Default::default(), declined: false };
        for milestone in [Milestone::FoundEvidence, timed_out] {
            drop(metrics.milestones.get_or_create(&[("milestone", milestone_name(milestone))]));
        }
        drop(metrics.problems.get_or_create(&[("code", code_name(CallError::Busy))]));
        metrics
    }

    /// The latest epoch and position that the replica has reported, for answers that the shell makes itself.
    pub fn epoch_and_position(&self) -> (Epoch, Position) {
        (Epoch(self.epoch.load(Relaxed)), Position(self.position.load(Relaxed)))
    }

    /// Records what the replica has announced.
    pub fn on_credit(&self, credit: Credit) {
        self.is_stalled.store(credit.is_stalled, Relaxed);
        self.forward_window.set(credit.window as i64);
    }

    /// What to tell a caller whose call the replica has long been holding.
    pub fn why_pending(&self) -> CallError {
        if self.is_stalled.load(Relaxed) { CallError::PendingWithoutQuorum } else { CallError::Pending }
    }

    /// What to tell a caller that has no credit.
    pub fn why_not_admitted(&self) -> CallError {
        if self.is_stalled.load(Relaxed) { CallError::NoQuorum } else { CallError::Busy }
    }

    /// Counts the copies of a message to peers.
    pub fn sent(&self, kind: &'static str, copies: usize) {
        self.sent.get_or_create(&[("kind", kind)]).inc_by(copies as u64);
    }

    /// Counts a milestone.
    pub fn reached(&self, milestone: Milestone) {
        self.milestones.get_or_create(&[("milestone", milestone_name(milestone))]).inc();
        match milestone {
            Milestone::EnteredEpoch(epoch) => _ = self.epoch.fetch_max(epoch.0, Relaxed),
            Milestone::Committed(position) => _ = self.position.fetch_max(position.0, Relaxed),
            _ => {}
        }
    }

    /// Counts the transfers and refusals of a commit.
    pub fn committed(&self, now: Time, committed: &Committed) {
        let mut tally = self.tally.lock();
        let before = tally.transfers;
        for (_, execution) in &committed.executions {
            execution.entries.iter().for_each(|entry| tally.add(entry));
        }
        self.series.lock().committed(now, self.epoch_and_position().0, tally.transfers - before);
    }

    /// Counts a reply. `wait` is the latency of a submission, and `None` for other calls.
    pub fn replied(&self, now: Time, reply: &Reply, wait: Option<Duration>) {
        // No milestone tells of the epoch that the replica started in, or of the position of a state that it synced.
        self.epoch.fetch_max(reply.epoch.0, Relaxed);
        self.position.fetch_max(reply.position.0, Relaxed);
        match (&reply.answer, wait) {
            (Err(error), _) => self.refused(*error),
            (Ok(_), Some(wait)) => {
                self.waits.observe(wait.as_secs_f64());
                self.series.lock().waited(now, wait);
            }
            (Ok(_), None) => {}
        }
    }

    /// Counts a call that was answered with a problem.
    pub fn refused(&self, error: CallError) {
        self.problems.get_or_create(&[("code", code_name(error))]).inc();
    }

    /// Counts and builds a reply with which the shell refuses a call itself.
    pub fn refusal(&self, error: CallError) -> Reply {
        self.refused(error);
        let (epoch, position) = self.epoch_and_position();
        Reply { epoch, position, answer: Err(error) }
    }

    /// Records how long one turn of the replica's thread took.
    pub fn record_turn(&self, busy: Duration) {
        self.turns.observe(busy.as_secs_f64());
    }

    /// Adds the counters to a scrape's registry.
    pub fn register(&self, registry: &mut Registry) {
        registry.register("wait_seconds", "From taking a request to its receipt", self.waits.clone());
        registry.register("turn_seconds", "One turn of the replica's thread", self.turns.clone());
        registry.register("problems", "Calls that got a problem for an answer", self.problems.clone());
        registry.register("milestones", "Steps of the protocol", self.milestones.clone());
        registry.register("sent_messages", "Messages for peers, by kind", self.sent.clone());
        registry.register(
            "forward_window",
            "Transfers that may be with the leader",
            self.forward_window.clone(),
        );
        registry.register("clients", "Open connections to the client API", self.clients.clone());
        registry.register("unauthorized", "Calls without a known credential", self.unauthorized.clone());
        let help = "Connections and new calls refused because their credential had used its quota";
        registry.register("over_quota", help, self.over_quota.clone());

        let (tally, refusals) =
            (self.tally.lock().clone(), Family::<[(&str, String); 1], Counter>::default());
        for (reason, count) in tally.refusals {
            refusals.get_or_create(&[("reason", outcome_name(&Outcome::Refused(reason)))]).inc_by(count);
        }
        let help =
            "Transfers that the whole network has made: alone, in batches, as returns or by accepting holds";
        registry.register("transfers", help, ConstCounter::new(tally.transfers));
        registry.register(
            "refusals",
            "Requests, and transfers in batches, that the ledger refused",
            refusals,
        );
        self.disks.register(registry);
    }
}

fn code_name(error: CallError) -> &'static str {
    code_of(error).as_str_name()
}

fn milestone_name(milestone: Milestone) -> &'static str {
    match milestone {
        Milestone::Recovered => "recovered",
        Milestone::CosignerOpened => "cosigner_opened",
        Milestone::EnteredView(_) => "entered_view",
        Milestone::TimedOut { declined: false, .. } => "timed_out",
        Milestone::TimedOut { declined: true, .. } => "turn_declined",
        Milestone::Objected { .. } => "objected",
        Milestone::Committed(_) => "committed",
        Milestone::RolledBack => "rolled_back",
        Milestone::FetchedBlock => "fetched_block",
        Milestone::RebuiltFromShards => "rebuilt_from_stripes",
        Milestone::ReplayBegan => "replay_began",
        Milestone::StateSyncBegan => "copy_began",
        Milestone::RollCallOpened => "roll_call_opened",
        Milestone::Answered => "answered",
        Milestone::EnteredEpoch(_) => "entered_epoch",
        Milestone::FoundEvidence => "found_evidence",
        _ => "other",
    }
}
