//! Runs many seeds in parallel.

use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::Mutex;

use crate::{Coverage, Family, Trace, Verdict, Violation};

/// No more seeds are begun after this many have failed.
const MAX_FAILURES: usize = 20;

/// What came of a range of seeds.
#[derive(Debug, Default)]
pub struct Campaign {
    /// How many passed.
    pub passed: u64,
    /// Those that failed, in order of seed.
    pub failures: Vec<(u64, Violation)>,
    /// What the seeds that passed have reached.
    pub coverage: Coverage,
}

impl Campaign {
    /// Runs the seeds. As each ends, `each` is told how many have passed so far, or what that one broke.
    pub fn run(
        family: Family,
        seeds: Range<u64>,
        threads: usize,
        each: impl Fn(u64, Result<u64, &Violation>) + Sync,
    ) -> Self {
        let shared = Mutex::new((seeds, Self::default()));
        let lock = || shared.lock().expect("a seed's panic is caught outside the lock");
        let next = || {
            let (seeds, campaign) = &mut *lock();
            seeds.next().filter(|_| campaign.failures.len() < MAX_FAILURES)
        };
        let work = || {
            while let Some(seed) = next() {
                let verdict = guarded(|| family.run(seed, Trace::default()));
                let campaign = &mut lock().1;
                match verdict {
                    Ok(coverage) => {
                        campaign.passed += 1;
                        campaign.coverage.add(coverage);
                        each(seed, Ok(campaign.passed));
                    }
                    Err(violation) => {
                        each(seed, Err(&violation));
                        campaign.failures.push((seed, violation));
                    }
                }
            }
        };
        std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        let (_, mut campaign) = shared.into_inner().expect("no thread panicked");
        campaign.failures.sort_by_key(|(seed, _)| *seed);
        campaign
    }
}

/// Turns a panic in the code under test into a violation.
pub(crate) fn guarded<T>(run: impl FnOnce() -> Verdict<T> + std::panic::UnwindSafe) -> Verdict<T> {
    catch_unwind(run).unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(broken!(KeepsRunning, "panicked: {}", text.unwrap_or("for no stated reason")))
    })
}
