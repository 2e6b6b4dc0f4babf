//! The transfers and the latency of each second in the last few minutes, so that the console can plot them as soon as it opens.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_protocol::{Epoch, Time};
use serde::Serialize;

use crate::limits;

/// Latencies are counted in logarithmic buckets about 12% wide, from 1 ms to a minute.
const STEPS_PER_DOUBLING: f64 = 6.0;
const STEPS: usize = 96;

/// Owns a histogram for each recent second. Seconds in which nothing committed are left out.
#[derive(Default)]
pub struct RecentSeries {
    seconds: VecDeque<Second>,
}

struct Second {
    at: u64,
    epoch: Epoch,
    transfers: u64,
    waits: [u32; STEPS],
}

/// One second, as the console gets it.
#[derive(Debug, PartialEq, Serialize)]
pub struct Sample {
    /// Seconds since 1970.
    at: u64,
    epoch: Epoch,
    transfers: u64,
    p50_ms: Option<u32>,
    p99_ms: Option<u32>,
}

impl RecentSeries {
    /// Records a commit that made so many transfers.
    pub fn committed(&mut self, now: Time, epoch: Epoch, transfers: u64) {
        let second = self.second(now);
        second.epoch = epoch;
        second.transfers += transfers;
    }

    /// Records the latency of so many submissions.
    pub fn waited(&mut self, now: Time, wait: Duration, calls: u32) {
        let step = ((wait.as_secs_f64() * 1e3).log2() * STEPS_PER_DOUBLING).ceil() as usize;
        if !self.seconds.is_empty() {
            self.second(now).waits[step.min(STEPS - 1)] += calls;
        }
    }

    /// The seconds that are kept, oldest first.
    pub fn samples(&self) -> Vec<Sample> {
        let sample = |second: &Second| {
            let Second { at, epoch, transfers, .. } = *second;
            Sample { at, epoch, transfers, p50_ms: second.wait_ms(50), p99_ms: second.wait_ms(99) }
        };
        self.seconds.iter().map(sample).collect()
    }

    fn second(&mut self, now: Time) -> &mut Second {
        let at = (now - Time(0)).as_secs();
        let last = self.seconds.back();
        if last.is_none_or(|last| last.at < at) {
            let epoch = last.map(|last| last.epoch).unwrap_or_default();
            self.seconds.retain(|second| second.at + limits::SERIES_SECONDS >= at);
            self.seconds.push_back(Second { at, epoch, transfers: 0, waits: [0; STEPS] });
        }
        self.seconds.back_mut().expect("there is one now")
    }
}

impl Second {
    /// A percentile of the latency, rounded up to the edge of its bucket.
    fn wait_ms(&self, percent: u64) -> Option<u32> {
        let total: u64 = self.waits.iter().copied().map(u64::from).sum();
        let mut seen = 0;
        let step = self.waits.iter().position(|&count| {
            seen += u64::from(count);
            seen > 0 && 100 * seen >= percent * total
        })?;
        Some((step as f64 / STEPS_PER_DOUBLING).exp2().round() as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_series_keeps_percentiles_by_the_second_and_forgets_old_seconds() {
        let (mut series, at) = (RecentSeries::default(), |second| Time(0) + Duration::from_secs(second));
        for second in 0..1000 {
            series.committed(at(second), Epoch(1), 3);
            series.committed(at(second), Epoch(1), 4);
        }
        for (millis, calls) in [(16, 98), (512, 2)] {
            series.waited(at(1000), Duration::from_millis(millis), calls);
        }
        let samples = series.samples();
        assert_eq!(
            (samples[0].at, samples[0].transfers, samples[0].p50_ms),
            (1000 - limits::SERIES_SECONDS, 7, None)
        );
        let last = Sample { at: 1000, epoch: Epoch(1), transfers: 0, p50_ms: Some(16), p99_ms: Some(512) };
        assert_eq!(samples.last(), Some(&last));
    }
}
