//! What came of a step.

use std::fmt;

use serde::Serialize;

#[derive(Default, Serialize)]
pub struct Report {
    /// What it has created or changed.
    pub changed: Vec<String>,
    /// What somebody must do before it can go on.
    pub waiting: Vec<String>,
    /// Whether its part can be started. That may hold even if the step then fails, so that a damaged paper keeps no part down.
    #[serde(skip)]
    pub is_ready: bool,
}

impl Report {
    /// Ends a step that can go no further for now.
    pub fn wait_for(&mut self, what: impl ToString) -> anyhow::Result<()> {
        self.waiting.push(what.to_string());
        Ok(())
    }

    pub fn lines(&self) -> Vec<String> {
        let waits = self.waiting.iter().map(|what| format!("Waiting for {what}"));
        self.changed.iter().cloned().chain(waits).map(|line| line + ".").collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let end = self.waiting.is_empty().then(|| "Nothing is missing.".into());
        f.write_str(&Vec::from_iter(self.lines().into_iter().chain(end)).join("\n"))
    }
}
