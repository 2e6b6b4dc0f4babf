//! Reads the nodes' metrics while the load runs, as a bank's Prometheus would.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;

use crate::clock::{Clock, SECOND};
use crate::fleet::Fleet;
use crate::plan::Plan;
use crate::workload::Part;

const LIMIT: Duration = Duration::from_secs(2);
/// The metrics grow with the committee, so each so many validators add a second between two readings.
const VALIDATORS_PER_SECOND: usize = 100;

/// One reading of one node's metrics.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    pub at_us: i64,
    /// How often the node had been started. Its counters begin anew each time.
    pub starts: u32,
    pub position: u64,
    /// The entries that its index of statements has yet to reach, if it keeps one.
    pub index_lag: Option<u64>,
    /// The entries of closed segments that wait for its archive, if it has one.
    pub archive_lag: Option<u64>,
    pub views: u64,
    pub timeouts: u64,
    pub declined_turns: u64,
    pub epoch: u64,
}

impl Sample {
    fn parse(metrics: &str) -> Option<Self> {
        let lines = metrics.lines().filter_map(|line| line.strip_prefix("epochal_")?.rsplit_once(' '));
        let values: BTreeMap<_, _> = lines.collect();
        let value = |name: &str| Some(values.get(name)?.parse::<f64>().ok()? as u64);
        let count = |milestone| value(&format!("milestones_total{{milestone=\"{milestone}\"}}")).unwrap_or(0);
        Some(Self {
            position: value("position")?,
            index_lag: value("statements_lag_entries"),
            archive_lag: value("archive_lag_entries"),
            views: count("entered_view"),
            timeouts: count("timed_out"),
            declined_turns: count("turn_declined"),
            epoch: value("epoch")?,
            ..Self::default()
        })
    }
}

/// The samples of each of this host's nodes, from the start of the warm-up to the end of the measured load.
pub async fn watch(plan: &Plan, fleet: &Arc<Fleet>, clock: Clock) -> Result<BTreeMap<u32, Vec<Sample>>> {
    let http = &reqwest::Client::builder().no_proxy().timeout(LIMIT).build()?;
    let period_us = SECOND * plan.layout.places.len().div_ceil(VALIDATORS_PER_SECOND) as i64;
    let read = async |validator: u32| {
        let gauge = Some(fleet.gauge(validator, Part::Node)).filter(|gauge| gauge.running)?;
        let url = format!("http://127.0.0.1:{}/metrics", plan.layout.place(validator).admin_port);
        let sample = Sample::parse(&http.get(url).send().await.ok()?.text().await.ok()?)?;
        let archive_lag = sample.archive_lag.filter(|_| plan.scenario.kept_segments().is_some());
        Some(Sample { at_us: clock.now(), starts: gauge.starts, archive_lag, ..sample })
    };
    let follow = async |validator: u32| {
        let (mut samples, mut due_us) = (Vec::new(), -plan.workload.warm_up_us());
        loop {
            clock.reach(due_us).await;
            samples.extend(read(validator).await);
            if due_us == plan.workload.length_us {
                return (validator, samples);
            }
            due_us = ((clock.now().div_euclid(period_us) + 1) * period_us).min(plan.workload.length_us);
        }
    };
    Ok(join_all(fleet.validators().map(follow)).await.into_iter().collect())
}
