//! Runs the cases side by side, and says of each whether it came out as expected.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

use crate::explore::{Outcome, Rules, explore};

struct Case {
    name: String,
    expected: Option<&'static str>,
    search: Box<dyn FnOnce() -> Outcome + Send>,
}

/// The cases that are to be run.
pub struct Cases {
    filter: Option<String>,
    cases: Vec<Case>,
}

impl Cases {
    /// It will take only the cases whose names contain this, and will show their traces.
    pub fn named(filter: Option<String>) -> Self {
        Self { filter, cases: Vec::new() }
    }

    /// Adds a case, with the failure that it must have, if any.
    pub fn check(&mut self, name: &str, rules: impl Rules, expected: Option<&'static str>) {
        if self.filter.as_ref().is_none_or(|filter| name.contains(filter)) {
            let search = Box::new(move || explore(rules, expected));
            self.cases.push(Case { name: name.into(), expected, search });
        }
    }

    /// Returns whether there were cases, and none was a surprise. Each search has one thread, so that its trace is a shortest one.
    pub fn run(self) -> bool {
        let (count, shows_traces) = (self.cases.len(), self.filter.is_some());
        let (waiting, surprises) = (Mutex::new(self.cases.into_iter()), AtomicUsize::new(0));
        let next = || waiting.lock().expect("no thread panics with the lock").next();
        thread::scope(|scope| {
            for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
                scope.spawn(|| {
                    while let Some(case) = next() {
                        surprises.fetch_add(usize::from(case.surprises(shows_traces)), Relaxed);
                    }
                });
            }
        });
        let surprises = surprises.into_inner();
        println!("{count} cases, {surprises} surprises");
        count > 0 && surprises == 0
    }
}

impl Case {
    fn surprises(self, shows_trace: bool) -> bool {
        let (Self { name, expected, search }, began) = (self, Instant::now());
        let Outcome { states, failure, trace } = search();
        let (is_surprise, seconds) = (failure != expected, began.elapsed().as_secs());
        let (verdict, failure) = (if is_surprise { "SURPRISE" } else { "ok" }, failure.unwrap_or("holds"));
        let shown = trace.iter().filter(|_| is_surprise || shows_trace);
        let steps: String = shown.map(|step| format!("\n             {step}")).collect();
        println!("{verdict:8} {name:36} {states:>8} states {seconds:>3}s  {failure}{steps}");
        is_surprise
    }
}
