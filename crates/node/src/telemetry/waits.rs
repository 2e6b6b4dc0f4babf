//! The histogram of the submissions' latencies. Unlike the library's, it counts a whole batch in one step.

use std::time::Duration;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

/// The bound of the first bucket, in seconds. Each next one is twice as high, and the last has none.
const FIRST_BOUND: f64 = 0.005;
const BUCKETS: usize = 13;

/// The counts since the node started.
#[derive(Clone, Debug)]
pub struct Waits {
    seconds: f64,
    /// Each with its upper bound.
    buckets: [(f64, u64); BUCKETS],
}

impl Default for Waits {
    fn default() -> Self {
        let bound = |nth| if nth + 1 < BUCKETS { FIRST_BOUND * f64::from(1 << nth) } else { f64::MAX };
        Self { seconds: 0.0, buckets: std::array::from_fn(|nth| (bound(nth), 0)) }
    }
}

impl Waits {
    /// Counts so many submissions that each waited this long.
    pub fn observe(&mut self, wait: Duration, calls: u32) {
        let seconds = wait.as_secs_f64();
        self.seconds += seconds * f64::from(calls);
        self.buckets[self.buckets.partition_point(|(bound, _)| *bound < seconds)].1 += u64::from(calls);
    }
}

impl EncodeMetric for Waits {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let count = self.buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(self.seconds, count, &self.buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

#[cfg(test)]
mod tests {
    use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
    use prometheus_client::registry::{Metric, Registry};

    use super::*;

    fn text_of(metric: impl Metric) -> String {
        let (mut registry, mut text) = (Registry::default(), String::new());
        registry.register("wait_seconds", "", metric);
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        text
    }

    #[test]
    fn a_scrape_shows_what_the_librarys_histogram_would() {
        let (mut ours, theirs) = (Waits::default(), Histogram::new(exponential_buckets(0.005, 2.0, 12)));
        for (seconds, calls) in [(0.0, 1), (0.125, 3), (0.5, 2), (100.0, 4)] {
            ours.observe(Duration::from_secs_f64(seconds), calls);
            (0..calls).for_each(|_| theirs.observe(seconds));
        }
        assert_eq!(text_of(ours), text_of(theirs));
    }
}
