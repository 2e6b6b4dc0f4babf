//! Counts what runs have reached, so that a test can demand that its seeds reach everything.

use std::collections::BTreeMap;

/// Every [`Milestone`](epochal_replica::Milestone), by name. Runs must reach each, and crash at each.
#[rustfmt::skip]
pub const MILESTONES: [&str; 21] = [
    "Recovered", "EnteredView", "TimedOut", "Committed", "RolledBack", "FetchedBlock", "RebuiltFromShards",
    "ReplayBegan", "ReplayEnded", "RollCallOpened", "Answered", "SaidClose", "CloseProposed", "CloseCommitted",
    "SignedCheckpoint", "EnteredEpoch", "FoundEvidence", "StateSyncBegan", "StateSyncEnded", "HistoryComplete",
    "CosignerOpened",
];

/// All else that runs must reach.
#[rustfmt::skip]
const EXPECTED: &[&str] = &[
    "message lost", "message duplicated", "message reordered", "cut off one way", "partition",
    "link delayed", "blocks withheld",
    "killed", "lost power", "everyone crashed", "stopped in mid-write", "stopped while recovering", "resigned",
    "disk filled", "paused", "slowed", "clock skewed",
    "data wiped", "keys lost", "old data restored", "old data and keys restored", "stopped on corruption",
    "correct machine rolled back", "lost its cosigner's process", "had its cosigner paused", "had its cosigner restored",
    "cloned", "memory snapshot taken", "any number rolled back",
    "keys corrupted", "burst of batches", "twinned", "block forged",
    "bare quorum, the rest Dead", "bare quorum, the rest Silent", "bare quorum, the rest Hostile",
    "asked to join", "asked to leave", "asked to change its stake", "early close called",
    "holds a member's next node key", "accused with a retired key",
    "receipt verified", "resend got the first receipt", "read verified", "log page verified",
    "client fetched checkpoints", "client refused a retired proof", "client told NoQuorum", "client told NotYet",
    "client told CatchingUp", "signatures audited", "confirmed",
];

/// How often each thing happened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<String, u64>);

impl Coverage {
    /// Counts one occurrence.
    pub fn note(&mut self, what: &str) {
        match self.0.get_mut(what) {
            Some(count) => *count += 1,
            None => self.0.extend([(what.to_owned(), 1)]),
        }
    }

    /// How often this has happened.
    pub fn count(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }

    /// The counts of the things whose names begin so.
    pub fn starting_with(&self, prefix: &str) -> impl Iterator<Item = (&String, &u64)> {
        self.0.iter().filter(move |(what, _)| what.starts_with(prefix))
    }

    /// Adds another run's counts to these.
    pub fn add(&mut self, other: Self) {
        for (what, count) in other.0 {
            *self.0.entry(what).or_default() += count;
        }
    }

    /// What should have been reached, and was not.
    pub fn missing(&self) -> impl Iterator<Item = String> {
        let crashes = MILESTONES.iter().map(|milestone| format!("crash at {milestone}"));
        let expected = MILESTONES.iter().chain(EXPECTED).map(|what| what.to_string()).chain(crashes);
        expected.filter(|what| self.count(what) == 0)
    }
}

impl std::fmt::Display for Coverage {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.iter().try_for_each(|(what, count)| writeln!(f, "{count:>10}  {what}"))
    }
}
