//! What a run does: who there is, what the clients send, and what befalls the validators.

mod built_in;
mod events;
mod table;
mod trace;

use std::path::Path;

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::limits::MAX_SEATS;
use serde::{Deserialize, Serialize};

pub use events::{Action, Event};
pub use trace::{Call, Step};

use crate::clock::SECOND;
use crate::options::Scenario;

/// `network.json`.
#[derive(Clone, Debug, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Population {
    pub validators: u32,
    pub stakes: Vec<u64>,
    pub clients: u32,
    pub accounts: u64,
    pub balance: u64,
}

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
            None => (built_in::trace(scenario, &population, seed), scenario.seconds.into()),
        };
        Ok(Self { population, trace, events, length_us: seconds * SECOND })
    }

    /// Founders and newcomers.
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

impl Population {
    /// The most that an event may ask for, since the lab must fund it.
    pub const MAX_STAKE: u64 = 1 << 44;

    fn parse(text: &str) -> Result<Self> {
        let population: Self = serde_json::from_str(text)?;
        if let Some((field, flaw)) = population.flaw() {
            let line = text.lines().position(|line| line.contains(&format!("\"{field}\""))).unwrap_or(0) + 1;
            bail!("line {line}: `{field}` {flaw}");
        }
        Ok(population)
    }

    fn flaw(&self) -> Option<(&'static str, &'static str)> {
        let rules = [
            ((1..=MAX_SEATS).contains(&(self.validators as usize)), "validators", "must be from 1 to 1024"),
            (self.stakes.len() == self.validators as usize, "stakes", "must have one for each validator"),
            (!self.stakes.contains(&0), "stakes", "must be at least 1"),
            (self.clients > 0, "clients", "must be at least 1"),
            (self.accounts > 0, "accounts", "must be at least 1"),
        ];
        rules.into_iter().find(|rule| !rule.0).map(|(_, field, flaw)| (field, flaw))
    }
}

fn read(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
