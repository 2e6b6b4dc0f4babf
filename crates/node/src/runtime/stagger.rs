//! When a node begins to archive a segment that has just ended.
//!
//! A close ends a segment at every validator at once. If all of them then checked and uploaded it, the new committee's first
//! blocks would wait for a whole quorum's processors and disks. So each waits for a while of its own (journal 3001).

use std::time::{Duration, Instant};

/// The longest wait is this much for each entry, which is about twenty times what archiving it takes.
const PER_ENTRY: Duration = Duration::from_micros(25);
const LONGEST: Duration = Duration::from_secs(10);

/// Knows since when the archive has had nothing to do, if it has not.
#[derive(Debug)]
pub struct Stagger {
    idle_since: Option<Instant>,
}

impl Stagger {
    pub fn new(now: Instant) -> Self {
        Self { idle_since: Some(now) }
    }

    /// How long to wait before archiving so many entries. `draw` is from 0 to 1. Only work that ends a rest waits, and for no
    /// longer than the rest lasted, so an archive that has little time to spare loses none.
    pub fn delay(&mut self, entries: u64, now: Instant, draw: f64) -> Option<Duration> {
        if entries == 0 {
            self.idle_since.get_or_insert(now);
            return None;
        }
        let rested = now - self.idle_since.take()?;
        Some(PER_ENTRY.mul_f64(entries as f64).min(rested).min(LONGEST).mul_f64(draw))
    }
}

#[test]
fn only_work_that_ends_a_rest_waits_and_neither_little_work_nor_a_short_rest_waits_long() {
    let start = Instant::now();
    let mut stagger = Stagger::new(start);
    let steps = [(0, 20), (1_000_000, 30), (1_000_000, 35), (0, 36), (1_000_000, 38), (0, 40), (4000, 100)];
    let delays = steps.map(|(entries, second)| {
        stagger.delay(entries, start + Duration::from_secs(second), 0.5).map(|delay| delay.as_millis())
    });
    assert_eq!(delays, [None, Some(5000), None, None, Some(1000), None, Some(50)]);
}
