//! How far the index of statements and the archive are behind the log, and whether they keep falling behind.

use crate::clock::SECOND;
use crate::records::{Sample, Usage};

/// A segment that has just been closed waits for a moment, so the lag at the end is the least of so many last samples.
const LAST_SAMPLES: usize = 3;
/// A lag below this has not grown, whatever its trend. An idle archiver looks for work only once a second.
const HARMLESS_US: i64 = 3 * SECOND;
/// A lag grows if it gains this part of the time that passes.
const LEAST_GROWTH: f64 = 0.02;
/// Presence is a sum of fractions, so it can fall just short of 1.
const ALWAYS_PRESENT: f64 = 0.999;

/// The worst of the nodes.
pub struct Lag {
    /// For how long the log had been growing by the entries that still waited when the load ended.
    pub ms: f64,
    /// The validators whose lag rose from each third of the run to the next.
    pub growing: Vec<u32>,
}

impl Lag {
    /// `None` if no node has such a lag. `entries` reads it from a sample.
    pub fn of(usage: &[Usage], length_us: i64, entries: fn(&Sample) -> Option<u64>) -> Option<Self> {
        // A newcomer or a restarted node begins far behind, and is judged by how it catches up, elsewhere.
        let steady = usage.iter().filter(|used| ran_throughout(used, length_us));
        let series = Vec::from_iter(steady.map(|used| (used.validator, lags_us(&used.samples, entries))));
        let at_end = |lags: &[(i64, i64)]| lags.iter().rev().take(LAST_SAMPLES).map(|(_, lag)| *lag).min();
        let worst_us = series.iter().filter_map(|(_, lags)| at_end(lags)).max()?;
        let growing = series.iter().filter(|(_, lags)| keeps_growing(lags, length_us));
        Some(Self {
            ms: (worst_us / 1000) as f64,
            growing: growing.map(|(validator, _)| *validator).collect(),
        })
    }
}

/// Whether one process ran from the start of the measured load to its end. One that was too busy to give its last samples did.
pub fn ran_throughout(used: &Usage, length_us: i64) -> bool {
    let [first, .., last] = &used.samples[..] else { return false };
    let reached_the_end = last.at_us >= length_us || used.presence >= ALWAYS_PRESENT;
    first.at_us < SECOND && first.starts == last.starts && reached_the_end
}

/// For each sample, its time and the time since the log was shorter by its lag.
fn lags_us(samples: &[Sample], entries: fn(&Sample) -> Option<u64>) -> Vec<(i64, i64)> {
    let lag = |(nth, sample): (usize, &Sample)| {
        let since_us = match entries(sample)? {
            0 => sample.at_us,
            lag => time_of(&samples[..=nth], sample.position.saturating_sub(lag)),
        };
        Some((sample.at_us, sample.at_us - since_us))
    };
    samples.iter().enumerate().filter_map(lag).collect()
}

/// When the log passed this position, supposing that it grew evenly between two samples.
fn time_of(samples: &[Sample], position: u64) -> i64 {
    match samples.split_at(samples.partition_point(|sample| sample.position <= position)) {
        ([.., before], [after, ..]) => {
            let part = (position - before.position) as f64 / (after.position - before.position) as f64;
            before.at_us + (part * (after.at_us - before.at_us) as f64) as i64
        }
        ([], [only, ..]) | ([.., only], []) => only.at_us,
        ([], []) => unreachable!("the sample itself is among them"),
    }
}

/// It compares the least lag of each third, so that a pause which is made up for does not count.
fn keeps_growing(lags: &[(i64, i64)], length_us: i64) -> bool {
    let third_us = length_us / 3;
    let least = |nth: i64| {
        let within = lags.iter().filter(|(at_us, _)| (nth * third_us..(nth + 1) * third_us).contains(at_us));
        within.map(|(_, lag)| *lag).min()
    };
    let [Some(first), Some(second), Some(third)] = [0, 1, 2].map(least) else { return false };
    let step = (LEAST_GROWTH * third_us as f64) as i64;
    third > HARMLESS_US && third > second + step && second > first + step
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A minute of 1,000 entries a second, of which the index has reached so many by each second.
    fn lag_of(reached: impl Fn(u64) -> u64) -> Lag {
        let sample = |second: u64| Sample {
            at_us: second as i64 * SECOND,
            position: 1000 * second,
            index_lag: Some(1000 * second - reached(second)),
            ..Sample::default()
        };
        let used = Usage { validator: 7, samples: (0..=60).map(sample).collect(), ..Usage::default() };
        Lag::of(&[used], 60 * SECOND, |sample| sample.index_lag).unwrap()
    }

    #[test]
    fn an_index_that_is_slower_than_the_log_keeps_falling_behind() {
        let lag = lag_of(|second| 900 * second);
        assert_eq!((lag.ms, lag.growing), (5800.0, vec![7]));
    }

    #[test]
    fn a_node_that_stopped_for_good_does_not_count_but_one_too_busy_to_answer_does() {
        let sample = |second: i64| Sample {
            at_us: second * SECOND,
            position: 1000 * second as u64,
            index_lag: Some(500 * second as u64),
            ..Sample::default()
        };
        let counts = |presence| {
            let used = Usage { presence, samples: (0..=50).map(sample).collect(), ..Usage::default() };
            Lag::of(&[used], 60 * SECOND, |sample| sample.index_lag).is_some()
        };
        assert_eq!([50.0 / 60.0, 1.0].map(counts), [false, true]);
    }

    #[test]
    fn a_steady_lag_a_pause_and_whole_segments_do_not_count_as_growth() {
        let steady = lag_of(|second| (1000 * second).saturating_sub(2500));
        assert_eq!((steady.ms, steady.growing), (2500.0, vec![]));
        let paused = lag_of(|second| 1000 * if (15..45).contains(&second) { 15 } else { second });
        assert_eq!((paused.ms, paused.growing), (0.0, vec![]));
        let in_segments =
            lag_of(|second| 1000 * if second % 10 == 0 { second.saturating_sub(10) } else { second });
        assert_eq!((in_segments.ms, in_segments.growing), (0.0, vec![]));
    }
}
