//! Makes a host's trace: it watches the processors during the load, and reads the nodes' logs afterwards.

use std::collections::{BTreeMap, HashMap};

use epochal_protocol::Time;

use crate::clock::{Clock, SECOND};
use crate::fleet::Fleet;
use crate::plan::Plan;
use crate::process;
use crate::trace::{HostTime, HostTrace, Stamp, ThreadTime};
use crate::workload::Part;

/// Watches the host and its nodes' threads to the end of the measured load.
pub async fn watch(plan: &Plan, fleet: &Fleet, host: usize, clock: Clock) -> HostTrace {
    let mut trace = HostTrace { name: plan.layout.hosts[host].name.clone(), ..HostTrace::default() };
    let (mut host_before, mut threads_before) = (HostTime::default(), HashMap::new());
    for second in 0..=plan.workload.length_us / SECOND {
        clock.reach(second * SECOND).await;
        let now = HostTime::read().unwrap_or_default();
        trace.seconds.extend((second > 0).then_some(now.since(host_before)));
        host_before = now;
        for validator in fleet.validators() {
            let mut by_name = BTreeMap::<_, ThreadTime>::new();
            if let Some(pid) = fleet.pid(validator, Part::Node) {
                for thread in process::threads(pid) {
                    let Some((name, time)) = ThreadTime::read(pid, thread) else { continue };
                    let before = threads_before.insert(thread, time).unwrap_or_default();
                    *by_name.entry(name).or_default() += time.since(before);
                }
            }
            let node = trace.nodes.entry(validator).or_default();
            node.site = plan.layout.place(validator).site;
            node.seconds.extend((second > 0).then_some(by_name));
        }
    }
    trace
}

/// Adds the stages that the nodes have logged. `zero` is the start of the run's clock, by this host's.
pub fn with_stamps(mut trace: HostTrace, fleet: &Fleet, zero: Time) -> HostTrace {
    for (&validator, node) in &mut trace.nodes {
        let log = fleet.log(validator, Part::Node);
        node.stamps = log.lines().filter_map(|line| Stamp::parse(line, zero)).collect();
    }
    trace
}
