//! Samples every resource once a second.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Resource, World};

/// How busy one resource was while the load was measured. A share of 1 means that all its units were always in use.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Utilisation {
    /// The mean over the founders.
    pub mean: f64,
    /// That of the busiest machine.
    pub busiest_machine: f64,
    /// That of the busiest second of any machine. Leaders take turns, so this is where a leader's limit shows.
    pub busiest_second: f64,
    /// For how long it was in use on the mean founder, summed over its units.
    pub time: Duration,
}

/// Each machine's busy time for each resource, at each whole second.
#[derive(Default)]
pub(super) struct Samples(Vec<BTreeMap<Resource, Vec<Duration>>>);

impl Samples {
    pub fn take(&mut self, world: &World) {
        let sample =
            |resource| (resource, world.machines().map(|id| world.busy_time(id, resource)).collect());
        self.0.push(Resource::THREADS.into_iter().chain(Resource::SHARED).map(sample).collect());
    }

    pub fn summarise(&self, world: &World) -> BTreeMap<Resource, Utilisation> {
        self.0[0].keys().map(|&resource| (resource, self.of(world, resource))).collect()
    }

    fn of(&self, world: &World, resource: Resource) -> Utilisation {
        let (founders, seconds) = (world.plan.stakes.len(), self.0.len() - 1);
        let mut summary = Utilisation::default();
        for id in world.machines() {
            // A newcomer is missing from the first samples.
            let totals: Vec<_> =
                self.0.iter().filter_map(|sample| sample[&resource].get(id).copied()).collect();
            let Some((&first, &last)) = totals.first().zip(totals.last()) else { continue };
            let share = |busy: Duration| busy.as_secs_f64() / world.units(id, resource) as f64;
            let overall = share(last - first) / seconds as f64;
            summary.busiest_machine = summary.busiest_machine.max(overall);
            for pair in totals.windows(2) {
                summary.busiest_second = summary.busiest_second.max(share(pair[1] - pair[0]));
            }
            if id < founders {
                summary.mean += overall / founders as f64;
                summary.time += (last - first) / founders as u32;
            }
        }
        summary
    }
}
