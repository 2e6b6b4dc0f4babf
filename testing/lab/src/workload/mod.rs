//! What a run does: who there is, what the clients send, and what befalls the validators.

mod built_in;
mod events;
mod population;
mod share;
mod table;
mod trace;

use std::path::Path;

use anyhow::{Context, Result};
use epochal_protocol::ClientId;

pub use events::{Action, Event, Files, Part};
pub use population::Population;
pub use share::Share;
pub use trace::{Call, Step};

use crate::clock::SECOND;
use crate::options::Scenario;

pub struct Workload {
    pub population: Population,
    pub trace: Share,
    pub events: Vec<Event>,
    /// When the measured load ends. It begins at 0.
    pub length_us: i64,
}

impl Workload {
    /// Keeps the steps only of the clients that are `ours`.
    pub fn new(scenario: &Scenario, seed: u64, ours: impl Fn(ClientId) -> bool) -> Result<Self> {
        let population = match &scenario.workload {
            Some(folder) => {
                let path = folder.join("network.json");
                Population::parse(&read(&path)?).with_context(|| path.display().to_string())?
            }
            None => built_in::population(scenario)?,
        };
        let in_workload = scenario.workload.as_ref().map(|folder| folder.join("events.csv"));
        let events = match scenario.events.clone().or(in_workload.filter(|path| path.exists())) {
            Some(path) => events::parse(&read(&path)?, population.validators)
                .with_context(|| path.display().to_string())?,
            None => Vec::new(),
        };
        let mut trace = Share::default();
        let take = |step: Step| trace.push(step, ours(step.client));
        let seconds = match &scenario.workload {
            Some(folder) => {
                let path = folder.join("trace.csv");
                let steps =
                    trace::parse(&read(&path)?, &population).with_context(|| path.display().to_string())?;
                steps.iter().copied().for_each(take);
                steps.last().map_or(0, |step| (step.at_us + SECOND - 1) / SECOND).max(1)
            }
            None => {
                built_in::trace(scenario, &population, seed, take);
                scenario.offer.seconds.into()
            }
        };
        Ok(Self { population, trace, events, length_us: seconds * SECOND })
    }

    /// The number of validators, founders and newcomers together.
    pub fn everyone(&self) -> u32 {
        let named = self.events.iter().flat_map(|event| &event.whom.listed);
        named.map(|validator| validator + 1).fold(self.population.validators, u32::max)
    }

    /// Whether some event could make this validator lie.
    pub fn may_corrupt(&self, validator: u32) -> bool {
        self.events.iter().any(|event| event.may_corrupt(validator))
    }

    /// How long before 0 the load begins.
    pub fn warm_up_us(&self) -> i64 {
        self.trace.sample.first().map_or(0, |step| -step.at_us.min(0))
    }

    /// When the load and the events have both ended.
    pub fn end_us(&self) -> i64 {
        self.events.last().map_or(0, |event| event.at_us).max(self.length_us)
    }
}

fn read(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
