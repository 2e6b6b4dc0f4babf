//! Reads the nodes' metrics while the load runs, as a bank's Prometheus would.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;

use crate::clock::{Clock, SECOND};
use crate::fleet::Fleet;
use crate::plan::Plan;
use crate::records::Sample;
use crate::workload::Part;

const LIMIT: Duration = Duration::from_secs(2);
/// The metrics grow with the committee, so each so many validators add a second between two readings.
const VALIDATORS_PER_SECOND: usize = 100;

fn parse(metrics: &str) -> Option<Sample> {
    let lines = metrics.lines().filter_map(|line| line.strip_prefix("epochal_")?.rsplit_once(' '));
    let values: BTreeMap<_, _> = lines.collect();
    let value = |name: &str| Some(values.get(name)?.parse::<f64>().ok()? as u64);
    let count = |milestone| value(&format!("milestones_total{{milestone=\"{milestone}\"}}")).unwrap_or(0);
    Some(Sample {
        position: value("position")?,
        index_lag: value("statements_lag_entries"),
        archive_lag: value("archive_lag_entries"),
        views: count("entered_view"),
        timeouts: count("timed_out"),
        declined_turns: count("turn_declined"),
        epoch: value("epoch")?,
        ..Sample::default()
    })
}

/// The samples of each of this host's nodes, from the start of the warm-up to the end of the measured load.
pub async fn watch(plan: &Plan, fleet: &Arc<Fleet>, clock: Clock) -> Result<BTreeMap<u32, Vec<Sample>>> {
    let http = &reqwest::Client::builder().no_proxy().timeout(LIMIT).build()?;
    let period_us = SECOND * plan.layout.places.len().div_ceil(VALIDATORS_PER_SECOND) as i64;
    let read = async |validator: u32| {
        let gauge = Some(fleet.gauge(validator, Part::Node)).filter(|gauge| gauge.running)?;
        let url = format!("http://127.0.0.1:{}/metrics", plan.layout.place(validator).admin_port);
        let sample = parse(&http.get(url).send().await.ok()?.text().await.ok()?)?;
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
