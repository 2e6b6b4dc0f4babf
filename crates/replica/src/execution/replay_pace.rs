//! How fast the executor replays. Only its own time counts, so peers cannot make it seem slow by serving slowly.

use std::time::Duration;

/// Covers the blocks since the ledger last stood at a commit proof, through any number of closes.
#[derive(Debug, Default)]
pub(super) struct ReplayPace {
    spent: Duration,
    entries: u64,
    last_block: Duration,
}

impl ReplayPace {
    /// One long step is an outage, so a block counts for no longer than the one before it took.
    pub fn on_block(&mut self, entries: usize, took: Duration) {
        self.spent += took.min(std::mem::replace(&mut self.last_block, took));
        self.entries += entries as u64;
    }

    /// Whether the replay has taken this long, and so many more entries would too.
    pub fn outlasts(&self, span: Duration, entries: u64) -> bool {
        self.spent >= span
            && self.spent.as_secs_f64() * entries as f64 > span.as_secs_f64() * self.entries as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    fn after(seconds_for_each_block: &[u64]) -> ReplayPace {
        let mut pace = ReplayPace::default();
        seconds_for_each_block.iter().for_each(|&took| pace.on_block(10, Duration::from_secs(took)));
        pace
    }

    #[test]
    fn both_the_time_so_far_and_the_rest_must_be_long() {
        assert!(after(&[20; 4]).outlasts(MINUTE, 41));
        assert!(!after(&[20; 4]).outlasts(MINUTE, 40));
        assert!(!after(&[20; 3]).outlasts(MINUTE, u64::MAX));
    }

    #[test]
    fn one_outage_counts_for_nothing() {
        assert!(!after(&[1, 3600, 1, 1]).outlasts(MINUTE, u64::MAX));
    }
}
