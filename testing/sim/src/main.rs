//! The simulator's command line.

use std::io::Write;
use std::num::NonZeroU64;
use std::process::ExitCode;
use std::time::{Instant, SystemTime};

use clap::{Parser, ValueEnum};
use epochal_sim::search::SearchOptions;
use epochal_sim::{Campaign, Coverage, Digest, Family, Load, Trace, Trial, Verdict, World, run_handovers};
use rayon::prelude::*;

/// A run makes and frees many small objects, at which the system's allocator is slow.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs real Epochal replicas in a simulated world that one seed decides.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs many seeds in parallel, and reports what they reached.
    Seeds {
        /// The kind of network that a seed draws.
        #[arg(long, value_enum, default_value_t)]
        family: Family,
        #[arg(long, default_value_t = 1000)]
        count: u64,
        /// The first seed. By default, one that has not been tried.
        #[arg(long)]
        first: Option<u64>,
        /// By default, one for each core.
        #[arg(long)]
        threads: Option<usize>,
    },
    /// Prints a hash of every action of every replica for each seed, and a total. A refactoring leaves them equal.
    Digest {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 200)]
        count: u64,
        /// By default, one for each core.
        #[arg(long)]
        threads: Option<usize>,
    },
    /// Runs one seed again, exactly, and tells what happens.
    Replay {
        seed: u64,
        /// The kind of network that a seed draws.
        #[arg(long, value_enum, default_value_t)]
        family: Family,
        /// Tell of every message too.
        #[arg(long)]
        messages: bool,
    },
    /// Runs one network through many handovers, with churn and faults.
    Handovers {
        #[arg(long, default_value_t = 1000)]
        count: u64,
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Offers open-loop load to nodes on finite hardware, and prints throughput, latency and utilisation.
    Load(Box<Load>),
    /// Lets an adversary search for a strategy that breaks a promise or a bound. Succeeds only if it finds none.
    Search(SearchOptions),
    /// Measures the slowest 1% of waits, in simulated time, around a failure of leaders.
    Waits {
        #[command(flatten)]
        trial: Trial,
        #[arg(long, default_value = "20")]
        seeds: NonZeroU64,
    },
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Seeds { family, count, first, threads } => {
            let fresh = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
            let cores = || std::thread::available_parallelism().map_or(1, usize::from);
            seeds(family, first.unwrap_or_else(fresh), count, threads.unwrap_or_else(cores))
        }
        Command::Digest { first, count, threads } => digest(first, count, threads),
        Command::Replay { seed, family, messages } => {
            println!("{:?}", family.plan(seed));
            // Whoever reads the trace through `head` has no use for the rest.
            let print =
                |line| writeln!(std::io::stdout(), "{line}").unwrap_or_else(|_| std::process::exit(0));
            conclude(family.run(seed, Trace::to(print, messages)).map(|_| Coverage::default()))
        }
        Command::Handovers { count, seed } => {
            let progress = |world: &World| {
                let (closed, seats) =
                    (world.history.epoch().0 - 1, world.history.seats(world.history.epoch()).len());
                eprintln!(
                    "{closed} handovers in {:.0?}, {seats} seats, position {}",
                    world.elapsed(),
                    world.history.position()
                );
            };
            conclude(run_handovers(seed, count, Trace::from_environment(), progress))
        }
        Command::Load(scenario) => load(&scenario),
        Command::Search(options) => match options.run() {
            Ok(true) => ExitCode::SUCCESS,
            Ok(false) => ExitCode::FAILURE,
            Err(error) => {
                eprintln!("{error}");
                ExitCode::from(2)
            }
        },
        Command::Waits { trial, seeds } => conclude(waits(&trial, seeds).map(|()| Coverage::default())),
    }
}

fn load(scenario: &Load) -> ExitCode {
    if let Some(flaw) = scenario.flaw() {
        eprintln!("error: {flaw}");
        return ExitCode::from(2);
    }
    let began = Instant::now();
    let progress = |world: &World| {
        let (simulated, saved) = (world.elapsed(), world.traffic_stats().saved);
        let (took, behind) = (began.elapsed(), scenario.behind(world));
        eprintln!("{simulated:.1?} simulated in {took:.1?}, {saved} transfers saved, {behind} nodes behind");
    };
    let report = World::new(scenario.plan()).and_then(|mut world| scenario.run_in(&mut world, progress));
    conclude(report.map(|report| {
        print!("{report}");
        Coverage::default()
    }))
}

fn waits(trial: &Trial, seeds: NonZeroU64) -> Verdict {
    let runs = (0..seeds.get()).map(|seed| trial.run(seed)).collect::<Verdict<Vec<_>>>()?;
    for (window, name) in ["first", "next"].into_iter().enumerate() {
        let mut p99s: Vec<_> = runs.iter().map(|run| run.p99[window].as_millis()).collect();
        p99s.sort();
        let (median, worst) = (p99s[p99s.len() / 2], p99s[p99s.len() - 1]);
        println!("p99 of the {name} 10 s: {median} ms in the median seed, {worst} in the worst");
    }
    let longest = runs.iter().map(|run| run.longest.as_millis());
    let over = longest.clone().filter(|&ms| ms > 5000).count();
    println!(
        "longest wait: {} ms, and over 5 s in {over} of {seeds} seeds",
        longest.max().unwrap_or_default()
    );
    Ok(())
}

fn seeds(family: Family, first: u64, count: u64, threads: usize) -> ExitCode {
    let (began, seeds) = (Instant::now(), first..first.saturating_add(count));
    println!("seeds {seeds:?} on {threads} threads");
    let campaign = Campaign::run(family, seeds, threads, |seed, outcome| match outcome {
        Ok(passed) if passed % 5000 == 0 => eprintln!("{passed} passed in {:.0?}", began.elapsed()),
        Ok(_) => {}
        Err(violation) => println!("seed {seed} broke {violation}"),
    });
    print!("{}", campaign.coverage);
    campaign.coverage.missing().for_each(|what| println!("{:>10}  {what}", "never"));
    println!("{} passed and {} failed in {:.1?}", campaign.passed, campaign.failures.len(), began.elapsed());
    let Some((seed, _)) = campaign.failures.first() else { return ExitCode::SUCCESS };
    let family = family.to_possible_value().expect("each has a name");
    println!("to see the first, run this same build with: replay {seed} --family {}", family.get_name());
    ExitCode::FAILURE
}

/// The output depends on nothing but the seeds and the code, so that two builds can be compared with `diff`.
fn digest(first: u64, count: u64, threads: Option<usize>) -> ExitCode {
    let seeds = Vec::from_iter(first..first.saturating_add(count));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.unwrap_or(0)).build();
    let digest_all = || seeds.par_iter().with_max_len(1).map(|&seed| Digest::of(seed)).collect();
    let digests: Vec<_> = pool.expect("threads can be started").install(digest_all);
    for (seed, Digest { hash, actions, verdict }) in seeds.iter().zip(&digests) {
        println!("seed {seed} {hash} {actions} actions");
        if let Err(violation) = verdict {
            eprintln!("seed {seed} broke {violation}");
        }
    }
    let actions: u64 = digests.iter().map(|digest| digest.actions).sum();
    println!("total {} {actions} actions", Digest::total(&digests));
    if digests.iter().all(|digest| digest.verdict.is_ok()) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn conclude(verdict: Verdict<Coverage>) -> ExitCode {
    match verdict {
        Ok(coverage) => {
            println!("{coverage}passed");
            ExitCode::SUCCESS
        }
        Err(violation) => {
            println!("broke {violation}");
            ExitCode::FAILURE
        }
    }
}
