//! `unfinished.json`: how far a run has come, and what it has measured.
//!
//! The file is rewritten at each stage and removed at the end, so even a lab that is killed leaves it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::Value;

const FILE: &str = "unfinished.json";

pub struct Unfinished {
    out: PathBuf,
    state: Mutex<State>,
}

#[derive(Default, Serialize)]
struct State {
    /// What the run was doing. Nothing is written before the first stage.
    stage: Option<&'static str>,
    /// Why it stopped, unless it was killed.
    error: Option<String>,
    /// What this host's clients measured. The checker has not seen it.
    unchecked: Value,
    conditions: Value,
}

impl Unfinished {
    pub fn new(out: &Path, conditions: Value) -> Self {
        Self { out: out.into(), state: Mutex::new(State { conditions, ..State::default() }) }
    }

    pub fn enter(&self, stage: &'static str) {
        self.update(|state| state.stage = Some(stage));
    }

    pub fn has_figures(&self) -> bool {
        !self.state.lock().unchecked.is_null()
    }

    pub fn keep(&self, figures: Value) {
        self.update(|state| state.unchecked = figures);
    }

    /// Removes the file, or adds the error to it.
    pub fn close<T>(&self, outcome: Result<T>) -> Result<T> {
        let (path, stage) = (self.out.join(FILE), self.state.lock().stage);
        let Some(stage) = stage else { return outcome };
        match &outcome {
            Ok(_) => _ = fs::remove_file(&path),
            Err(error) => self.update(|state| state.error = Some(format!("{error:#}"))),
        }
        outcome.with_context(|| format!("stopped while {stage} (see {})", path.display()))
    }

    /// A full disk must not end a run that may yet get its verdict, nor take what the file already says.
    fn update(&self, change: impl FnOnce(&mut State)) {
        let (mut state, path) = (self.state.lock(), self.out.join(FILE));
        change(&mut state);
        let (line, draft) = (serde_json::json!(*state).to_string() + "\n", path.with_extension("new"));
        if let Err(error) = fs::write(&draft, line).and_then(|()| fs::rename(draft, &path)) {
            eprintln!("cannot write {}: {error}", path.display());
        }
    }
}
