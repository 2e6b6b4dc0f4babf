//! `network.json`: who there is at the start.

use anyhow::{Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::limits::MAX_SEATS;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Population {
    pub validators: u32,
    pub stakes: Vec<u64>,
    pub clients: u32,
    pub accounts: u64,
    pub balance: u64,
}

impl Population {
    /// The most that an event may ask for, since the lab must fund it.
    pub const MAX_STAKE: u64 = 1 << 44;

    pub(super) fn parse(text: &str) -> Result<Self> {
        let population: Self = serde_json::from_str(text)?;
        if let Some((field, flaw)) = population.flaw() {
            let line = text.lines().position(|line| line.contains(&format!("\"{field}\""))).unwrap_or(0) + 1;
            bail!("line {line}: `{field}` {flaw}");
        }
        Ok(population)
    }

    pub(super) fn flaw(&self) -> Option<(&'static str, &'static str)> {
        let rules = [
            ((1..=MAX_SEATS).contains(&(self.validators as usize)), "validators", "must be from 1 to 1280"),
            (self.stakes.len() == self.validators as usize, "stakes", "must have one for each validator"),
            (!self.stakes.contains(&0), "stakes", "must be at least 1"),
            (self.clients > 0, "clients", "must be at least 1"),
            (self.accounts > 0, "accounts", "must be at least 1"),
        ];
        rules.into_iter().find(|rule| !rule.0).map(|(_, field, flaw)| (field, flaw))
    }
}
