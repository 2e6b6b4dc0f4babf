//! How often the leader changed, and why.

use serde::Serialize;

use super::lags::ran_throughout;
use crate::records::{Sample, Usage};

/// The changes during the measured load. One node may time out alone, so each reason is the median of what the nodes counted.
#[derive(Serialize)]
pub struct LeaderChanges {
    pub total: u64,
    /// The leader's term was over.
    pub term_ended: u64,
    /// The validators gave up waiting for the leader.
    pub timed_out: u64,
    /// The leader had said that it would sit out its turn.
    pub declined: u64,
    /// A new epoch began.
    pub epoch_closed: u64,
}

impl LeaderChanges {
    /// `None` if no node ran throughout.
    pub fn of(usage: &[Usage], length_us: i64) -> Option<Self> {
        let steady =
            usage.iter().filter(|used| ran_throughout(used, length_us)).map(|used| &used.samples[..]);
        let ends = |samples: &[Sample]| Some((*samples.iter().find(|it| it.at_us >= 0)?, *samples.last()?));
        let ends = Vec::from_iter(steady.filter_map(ends));
        let median = |count: fn(&Sample) -> u64| {
            let mut counts = Vec::from_iter(ends.iter().map(|(first, last)| count(last) - count(first)));
            counts.sort_unstable();
            counts.get(counts.len() / 2).copied()
        };
        let (views, epoch_closed) = (median(|it| it.views)?, median(|it| it.epoch)?);
        let (timed_out, declined) = (median(|it| it.timeouts)?, median(|it| it.declined_turns)?);
        let term_ended = views.saturating_sub(timed_out + declined);
        let total = term_ended + timed_out + declined + epoch_closed;
        Some(Self { total, term_ended, timed_out, declined, epoch_closed })
    }
}
