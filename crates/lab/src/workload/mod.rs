//! What a run does: who there is, what the clients send, and what befalls the validators.

mod built_in;
mod events;
mod population;
mod table;
mod trace;

use std::path::Path;

use anyhow::{Context, Result};

pub use events::{Action, Event, Files, Part};
pub use population::Population;
pub use trace::{Call, Step};

use crate::clock::SECOND;
use crate::options::Scenario;

pub struct Workload {
    pub population: Population,
    /// In time order.
    pub trace: Vec<Step>,
    pub events: Vec<Event>,
    /// When the measured load ends. It begins at 0.
    pub length_us: i64,
}

impl Workload {
    pub fn new(scenario: &Scenario, seed: u64) -> Result<Self> {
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
        let (trace, seconds) = match &scenario.workload {
            Some(folder) => {
                let path = folder.join("trace.csv");
                let trace =
                    trace::parse(&read(&path)?, &population).with_context(|| path.display().to_string())?;
                let seconds = trace.last().map_or(0, |step| (step.at_us + SECOND - 1) / SECOND);
                (trace, seconds.max(1))
            }
            None => (built_in::trace(scenario, &population, seed), scenario.offer.seconds.into()),
        };
        Ok(Self { population, trace, events, length_us: seconds * SECOND })
    }

    /// The number of validators, founders and newcomers together.
    pub fn everyone(&self) -> u32 {
        let named = self.events.iter().flat_map(|event| &event.whom.listed);
        named.map(|validator| validator + 1).fold(self.population.validators, u32::max)
    }

    /// How long before 0 the load begins.
    pub fn warm_up_us(&self) -> i64 {
        self.trace.first().map_or(0, |step| -step.at_us.min(0))
    }

    /// When the load and the events have both ended.
    pub fn end_us(&self) -> i64 {
        self.events.last().map_or(0, |event| event.at_us).max(self.length_us)
    }
}

fn read(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
