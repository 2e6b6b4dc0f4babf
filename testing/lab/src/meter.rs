//! What one host's validators use while the load is measured, and how long newcomers take to sync the state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochal_api::StatusResponse;
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use crate::clock::{Clock, SECOND};
use crate::fleet::{Fleet, Gauge};
use crate::probe::Probes;
use crate::process;
use crate::records::{Join, Sample, Traffic, Usage};
use crate::workload::Part;

const SAMPLE_US: i64 = SECOND / 2;
const JOIN_POLL: Duration = Duration::from_millis(100);
/// A longer status is asked for less often, so that timing a newcomer does not slow it.
const BYTES_PER_JOIN_POLL: usize = 128 << 10;

pub struct Meter {
    fleet: Arc<Fleet>,
    probes: Arc<Probes>,
    joins: Mutex<Vec<Join>>,
}

/// The readings at both ends of the measured window.
pub struct Window {
    first: Snapshot,
    last: Snapshot,
    presence: BTreeMap<u32, f64>,
}

struct Snapshot {
    gauges: BTreeMap<u32, Gauges>,
    details: BTreeMap<u32, Detail>,
    lab_cpu: Duration,
}

#[derive(Clone, Copy)]
struct Gauges {
    node: Gauge,
    cosigner: Gauge,
}

/// The part of a status's detail that is read here.
#[derive(Deserialize)]
struct Detail {
    traffic: Channels,
    #[serde(default)]
    limited_us: BTreeMap<String, u64>,
    copy: Option<StateCopy>,
    /// How far its index of statements reaches, if it keeps one.
    statements: Option<u64>,
    statements_trouble: Option<String>,
    #[serde(skip)]
    position: u64,
}

#[derive(Default, Deserialize)]
struct StateCopy {
    received_bytes: u64,
    elapsed_ms: u64,
}

#[derive(Deserialize)]
struct Channels {
    consensus: Flows,
    bulk: Flows,
}

#[derive(Deserialize)]
struct Flows {
    sent: Flow,
    received: Flow,
}

#[derive(Deserialize)]
struct Flow {
    messages: u64,
    bytes: u64,
}

impl Detail {
    fn of(status: &StatusResponse) -> Option<Self> {
        Some(Self { position: status.position, ..serde_json::from_str(&status.detail).ok()? })
    }
}

impl Meter {
    pub fn new(fleet: Arc<Fleet>, probes: Arc<Probes>) -> Self {
        Self { fleet, probes, joins: Mutex::default() }
    }

    fn gauges(&self) -> BTreeMap<u32, Gauges> {
        let gauges = |validator| Gauges {
            node: self.fleet.gauge(validator, Part::Node),
            cosigner: self.fleet.gauge(validator, Part::Cosigner),
        };
        self.fleet.tenants().map(|validator| (validator, gauges(validator))).collect()
    }

    /// Keeps looking, so that no peak of memory and no crash goes unseen.
    pub async fn watch(self: Arc<Self>) {
        loop {
            self.gauges();
            sleep(Duration::from_secs(1)).await;
        }
    }

    pub async fn measure(&self, clock: Clock, length_us: i64) -> Window {
        clock.reach(0).await;
        let sample = async {
            let (mut presence, samples) = (BTreeMap::new(), length_us / SAMPLE_US);
            for nth in (0..samples).skip_while(|nth| (nth + 1) * SAMPLE_US < clock.now()) {
                clock.reach(nth * SAMPLE_US + SAMPLE_US / 2).await;
                for (validator, _) in self.gauges().into_iter().filter(|(_, gauges)| gauges.node.running) {
                    *presence.entry(validator).or_default() += 1.0 / samples as f64;
                }
            }
            clock.reach(length_us).await;
            (presence, self.snapshot().await)
        };
        let (first, (presence, last)) = tokio::join!(self.snapshot(), sample);
        Window { first, last, presence }
    }

    async fn snapshot(&self) -> Snapshot {
        let (gauges, lab_cpu) = (self.gauges(), process::cpu_time(std::process::id()).unwrap_or_default());
        let running = gauges.iter().filter(|(_, gauges)| gauges.node.running);
        let ask = |(&validator, _)| async move {
            Some((validator, Detail::of(&self.probes.of(validator).detailed_status().await?)?))
        };
        let details = join_all(running.map(ask)).await.into_iter().flatten().collect();
        Snapshot { gauges, details, lab_cpu }
    }

    pub fn usage(&self, window: &Window, mut samples: BTreeMap<u32, Vec<Sample>>) -> Vec<Usage> {
        let usage = |(validator, now): (u32, Gauges)| {
            let (first, last) = (window.first.gauges[&validator], window.last.gauges[&validator]);
            let used_us = |first: Gauge, last: Gauge| last.cpu.saturating_sub(first.cpu).as_micros() as u64;
            let cosigner_cpu_us = used_us(first.cosigner, last.cosigner);
            Usage {
                validator,
                presence: window.presence.get(&validator).copied().unwrap_or(0.0),
                cpu_us: used_us(first.node, last.node) + cosigner_cpu_us,
                peak_anonymous_kib: now.node.peak_anonymous_kib + now.cosigner.peak_anonymous_kib,
                cosigner_cpu_us,
                cosigner_peak_anonymous_kib: now.cosigner.peak_anonymous_kib,
                statements_lag: window.statements_lag(validator),
                samples: samples.remove(&validator).unwrap_or_default(),
                limited_us: window.limited_us(validator),
                traffic: window.traffic(validator).filter(|_| first.node.starts == last.node.starts),
            }
        };
        self.gauges().into_iter().map(usage).collect()
    }

    /// Waits until a newcomer holds the state and follows the log, and reads its own figures for the sync. A process
    /// counts only what it fetched itself, so the last account of each that was killed on the way is added.
    pub async fn time_join(self: Arc<Self>, validator: u32) {
        let (started, mut by_process) = (Instant::now(), BTreeMap::new());
        let mut pause = JOIN_POLL;
        loop {
            sleep(pause).await;
            let process = self.fleet.gauge(validator, Part::Node).starts;
            let Some(status) = self.probes.of(validator).detailed_status().await else { continue };
            pause = JOIN_POLL * status.detail.len().div_ceil(BYTES_PER_JOIN_POLL).max(1) as u32;
            let Some(detail) = Detail::of(&status) else { continue };
            if process != self.fleet.gauge(validator, Part::Node).starts {
                continue;
            }
            by_process.insert(process, detail.copy.unwrap_or_default());
            if status.serving {
                return self.joins.lock().push(Join {
                    validator,
                    bytes: by_process.values().map(|copy| copy.received_bytes).sum(),
                    seconds: by_process.values().map(|copy| copy.elapsed_ms).sum::<u64>() as f64 / 1e3,
                    ready_seconds: started.elapsed().as_millis() as f64 / 1e3,
                });
            }
        }
    }

    pub fn joins(&self) -> Vec<Join> {
        self.joins.lock().clone()
    }
}

impl Window {
    pub fn lab_cpu(&self) -> Duration {
        self.last.lab_cpu.saturating_sub(self.first.lab_cpu)
    }

    /// A run whose indexes had stopped has not measured what they cost.
    pub fn failed_indexes(&self) -> impl Iterator<Item = String> {
        self.last.details.iter().filter_map(|(validator, detail)| {
            let trouble = detail.statements_trouble.as_ref()?;
            Some(format!("validator {validator}'s index of statements has failed: {trouble}"))
        })
    }

    fn statements_lag(&self, validator: u32) -> Option<u64> {
        let detail = self.last.details.get(&validator)?;
        Some(detail.position.saturating_sub(detail.statements?))
    }

    fn limited_us(&self, validator: u32) -> BTreeMap<String, u64> {
        let [first, last] = [&self.first, &self.last].map(|snapshot| {
            snapshot.details.get(&validator).into_iter().flat_map(|detail| &detail.limited_us)
        });
        first
            .zip(last)
            .map(|((name, first), (_, last))| (name.clone(), last.saturating_sub(*first)))
            .collect()
    }

    fn traffic(&self, validator: u32) -> Option<Traffic> {
        let (first, last) =
            (&self.first.details.get(&validator)?.traffic, &self.last.details.get(&validator)?.traffic);
        let growth = |count: fn(&Flows) -> u64| last.sum(count).saturating_sub(first.sum(count));
        Some(Traffic {
            sent_bytes: growth(|flows| flows.sent.bytes),
            sent_messages: growth(|flows| flows.sent.messages),
            received_bytes: growth(|flows| flows.received.bytes),
            received_messages: growth(|flows| flows.received.messages),
        })
    }
}

impl Channels {
    fn sum(&self, count: fn(&Flows) -> u64) -> u64 {
        count(&self.consensus) + count(&self.bulk)
    }
}
