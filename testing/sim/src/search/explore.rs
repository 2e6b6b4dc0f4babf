//! Breeds strategies, guided by the harm that they do.
//!
//! The corpus is an archive in the manner of MAP-Elites (Mouret and Clune, 2015). It has a cell for each pair of
//! measures, and each order of magnitude of the second, and keeps there the strategy that is best at the first. So a
//! strategy that builds a long chain is kept and bred even while it stalls nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::bounds::Measure;
use super::generate::Draw;
use super::mutate::mutate;
use super::strategy::Strategy;
use super::trial::Trial;
use crate::{Rng, Trace};

/// The first trials are all drawn afresh, and this percentage of the later ones.
const FRESH_TRIALS: u64 = 50;
const FRESH_PERCENT: u32 = 25;
/// A parent is the cheapest to simulate of so many drawn from the corpus, or slow trials would take all the time.
const TOURNAMENT: usize = 2;

/// When a search ends, unless it finds something first.
#[derive(Clone, Copy, Debug)]
pub enum Budget {
    /// After this much real time.
    Time(Duration),
    /// After simulating this many steps. On one thread such a search is deterministic.
    Steps(u64),
}

/// A strategy, and what came of it.
pub type Entry = Arc<(Strategy, Trial)>;

/// What a cell's strategy is best at, the other measure and its order of magnitude, and whether its timers are
/// production's.
type Cell = (Measure, Measure, u32, bool);

/// A search, and all that it has kept.
pub struct Search {
    /// The first strategy that broke a promise or a bound.
    pub finding: Option<Entry>,
    /// How many strategies have been tried.
    pub trials: u64,
    /// The sum of their steps.
    pub steps: u64,
    corpus: BTreeMap<Cell, Entry>,
    /// Strategies to try before any others.
    given: Vec<Strategy>,
    rng: Rng,
}

impl Search {
    /// A search that starts from these strategies, if there are any.
    pub fn new(seed: u64, given: Vec<Strategy>) -> Self {
        let rng = Rng::new(seed, "search");
        Self { finding: None, trials: 0, steps: 0, corpus: BTreeMap::new(), given, rng }
    }

    /// Searches until the budget is spent or something is found.
    pub fn run(&mut self, budget: Budget, threads: usize) {
        let (began, shared) = (Instant::now(), Mutex::new(self));
        let lock = || shared.lock().expect("a trial's panic is caught outside the lock");
        let next = || {
            let mut search = lock();
            let is_spent = match budget {
                Budget::Time(limit) => began.elapsed() >= limit,
                Budget::Steps(limit) => search.steps >= limit,
            };
            (!is_spent && search.finding.is_none()).then(|| search.next_strategy())
        };
        let work = || {
            while let Some(strategy) = next() {
                let trial = Trial::run(&strategy, Trace::default());
                lock().keep(Arc::new((strategy, trial)));
            }
        };
        std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    }

    /// The strategy that did best by one measure.
    pub fn champion(&self, measure: Measure) -> Option<&Entry> {
        self.corpus.values().max_by_key(|entry| entry.1.scores.worst(measure))
    }

    /// Each strategy of the corpus, once.
    pub fn corpus(&self) -> Vec<&Entry> {
        let mut distinct: Vec<&Entry> = Vec::new();
        for entry in self.corpus.values() {
            if !distinct.iter().any(|other| Arc::ptr_eq(other, entry)) {
                distinct.push(entry);
            }
        }
        distinct
    }

    fn next_strategy(&mut self) -> Strategy {
        if let Some(given) = self.given.pop() {
            return given;
        }
        if self.trials < FRESH_TRIALS || self.rng.percent(FRESH_PERCENT) {
            return Strategy::draw(&mut self.rng);
        }
        let mut pick = || self.rng.pick(self.corpus.values()).expect("every trial fills some cell");
        let mate = pick();
        let parent = std::iter::repeat_with(pick).take(TOURNAMENT).min_by_key(|entry| entry.1.steps);
        mutate(&parent.expect("there is a tournament").0, &mate.0, &mut self.rng)
    }

    fn keep(&mut self, entry: Entry) {
        let (strategy, trial) = &*entry;
        self.trials += 1;
        self.steps += trial.steps;
        if trial.verdict.is_err() {
            self.finding.get_or_insert(entry);
            return;
        }
        for goal in Measure::ALL {
            // Of two that are about as good, the cheaper wins.
            let merit = |trial: &Trial| (coarse(trial.scores.worst(goal)), std::cmp::Reverse(trial.steps));
            if goal != Measure::Stall && trial.scores.worst(goal) == 0 {
                continue;
            }
            for other in Measure::ALL.into_iter().filter(|other| *other != goal) {
                let magnitude = trial.scores.worst(other).checked_ilog(4).map_or(0, |log| log + 1);
                let cell = (goal, other, magnitude, strategy.setting.production);
                if self.corpus.get(&cell).is_none_or(|kept| merit(trial) > merit(&kept.1)) {
                    self.corpus.insert(cell, entry.clone());
                }
            }
        }
    }
}

/// A number rounded down to its five highest bits.
fn coarse(value: u64) -> u64 {
    let dropped = value.checked_ilog2().unwrap_or(0).saturating_sub(4);
    value >> dropped << dropped
}
