//! `epochal-sim search`.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use rayon::prelude::*;

use super::bounds::Measure;
use super::explore::{Budget, Entry, Search};
use super::mutate::shrink;
use super::strategy::Strategy;
use super::trial::Trial;
use crate::Trace;

/// How often progress is reported.
const REPORT_PERIOD: Duration = Duration::from_secs(60);
/// The most trials that are spent on shrinking one strategy.
const SHRINK_ATTEMPTS: usize = 200;
/// Champions are shrunk for no longer than the search took, divided by this.
const SHRINK_TIME_DIVISOR: u32 = 10;

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// The options of `epochal-sim search`.
#[derive(Debug, clap::Args)]
pub struct SearchOptions {
    /// How long to search. Shrinking takes a little more.
    #[arg(long, default_value_t = 10.0)]
    minutes: f64,
    /// By default, one that has not been tried.
    #[arg(long)]
    seed: Option<u64>,
    /// By default, one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// The folder for a finding, the champions and the corpus. A search goes on from the corpus that it finds there.
    #[arg(long, default_value = "target/search")]
    out: PathBuf,
    /// Runs this strategy once and tells what happens, in place of a search.
    #[arg(long, value_name = "FILE")]
    replay: Option<PathBuf>,
    /// In a replay, tell of every message too.
    #[arg(long, requires = "replay")]
    messages: bool,
}

impl SearchOptions {
    /// Searches or replays, and returns whether every promise and bound held.
    pub fn run(&self) -> Outcome<bool> {
        match &self.replay {
            Some(file) => Ok(self.replay(&read(file)?)),
            None => self.search(),
        }
    }

    fn replay(&self, strategy: &Strategy) -> bool {
        let trial = Trial::run(strategy, Trace::to(|line| println!("{line}"), self.messages));
        for measure in Measure::ALL.into_iter().chain(Measure::PARTS) {
            println!("{}", trial.scores.describe(measure));
        }
        println!("the simulator held at most {} MiB of messages and blocks", trial.footprint >> 20);
        match &trial.verdict {
            Ok(()) => println!("passed"),
            Err(violation) => println!("broke {violation}"),
        }
        trial.verdict.is_ok()
    }

    fn search(&self) -> Outcome<bool> {
        let fresh = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let seed = self.seed.unwrap_or_else(fresh);
        let threads =
            self.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
        let corpus = self.out.join("corpus");
        std::fs::create_dir_all(&corpus)?;
        let mut files =
            std::fs::read_dir(&corpus)?.map(|file| Ok(file?.path())).collect::<Outcome<Vec<_>>>()?;
        files.sort();
        let mut search = Search::new(seed, files.iter().map(|file| read(file)).collect::<Outcome<_>>()?);
        println!("seed {seed} on {threads} threads, from a corpus of {}", files.len());

        let (began, limit) = (Instant::now(), Duration::try_from_secs_f64(60.0 * self.minutes)?);
        while search.finding.is_none() && began.elapsed() < limit {
            search.run(Budget::Time(limit.saturating_sub(began.elapsed()).min(REPORT_PERIOD)), threads);
            let core_minutes = began.elapsed().as_secs_f64() * threads as f64 / 60.0;
            println!("{} trials, {} steps, {core_minutes:.1} core-minutes", search.trials, search.steps);
        }

        let kept = search.corpus();
        // A search that ended early may not have tried all of the old corpus.
        if search.trials >= files.len() as u64 {
            files.iter().try_for_each(std::fs::remove_file)?;
            for (index, entry) in kept.iter().enumerate() {
                std::fs::write(corpus.join(format!("{index:04}.toml")), entry.0.to_string())?;
            }
        }
        if let Some(finding) = &search.finding {
            self.report_finding(finding)?;
            return Ok(false);
        }
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
        let deadline = Instant::now() + limit / SHRINK_TIME_DIVISOR;
        let report = |&measure: &Measure| self.report_champion(&search, measure, deadline);
        let lines = pool.install(|| Measure::ALL.par_iter().map(report).collect::<Outcome<Vec<_>>>())?;
        lines.into_iter().flatten().for_each(|line| println!("{line}"));
        println!("found nothing, and kept {} strategies in {}", kept.len(), self.out.display());
        Ok(true)
    }

    fn report_finding(&self, finding: &Entry) -> Outcome<()> {
        let (strategy, trial) = &**finding;
        let violation = trial.verdict.clone().expect_err("it is a finding");
        let file = self.out.join("finding.toml");
        std::fs::write(&file, format!("# {}\n{strategy}", first_line(&violation)))?;
        println!("broke {violation}\nshrinking {}", file.display());

        let mut latest = violation.clone();
        let shrunk = shrink(strategy, SHRINK_ATTEMPTS, |candidate| {
            let again = Trial::run(candidate, Trace::default()).verdict.err();
            let same = again.filter(|again| again.promise == violation.promise);
            same.map(|again| latest = again).is_some()
        });
        std::fs::write(&file, format!("# {}\n{shrunk}", first_line(&latest)))?;
        println!("{shrunk}to see it, run this same build with: search --replay {}", file.display());
        Ok(())
    }

    /// Saves the best strategy by one measure, shrunk for as long as it does nine tenths of the harm.
    fn report_champion(
        &self,
        search: &Search,
        measure: Measure,
        deadline: Instant,
    ) -> Outcome<Option<String>> {
        let Some((strategy, trial)) = search.champion(measure).map(|entry| &**entry) else { return Ok(None) };
        let harm = |strategy: &Strategy| Trial::run(strategy, Trace::default()).scores.worst(measure);
        let shrunk = shrink(strategy, SHRINK_ATTEMPTS, |candidate| {
            Instant::now() < deadline && 10 * harm(candidate) >= 9 * trial.scores.worst(measure)
        });
        std::fs::write(self.out.join(format!("{measure:?}.toml").to_lowercase()), shrunk.to_string())?;
        Ok(Some(trial.scores.describe(measure)))
    }
}

fn read(file: &Path) -> Outcome<Strategy> {
    let text = std::fs::read_to_string(file).map_err(|error| format!("{}: {error}", file.display()))?;
    Ok(text.parse().map_err(|error| format!("{}: {error}", file.display()))?)
}

fn first_line(text: &impl ToString) -> String {
    text.to_string().lines().next().unwrap_or_default().to_owned()
}
