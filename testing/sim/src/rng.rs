//! The source of every random choice in a run.

use std::ops::RangeInclusive;
use std::time::Duration;

use epochal_protocol::SeededRng;
use rand::{Rng as _, RngExt, SeedableRng};

/// A deterministic stream of random choices.
#[derive(Debug)]
pub struct Rng(SeededRng);

impl Rng {
    /// Streams with different names are independent, so one part of a run can change without disturbing the rest.
    pub fn new(seed: u64, stream: &str) -> Self {
        let mut key = [0; 32];
        key[..8].copy_from_slice(&seed.to_le_bytes());
        key[8..][..stream.len()].copy_from_slice(stream.as_bytes());
        Self(SeededRng::from_seed(key))
    }

    /// Draws a seed for another generator.
    pub fn seed(&mut self) -> u64 {
        self.0.next_u64()
    }

    /// Draws a generator of the kind that a replica takes.
    pub fn fork(&mut self) -> SeededRng {
        SeededRng::seed_from_u64(self.seed())
    }

    /// Returns true with these odds. Odds of zero draw nothing from the stream.
    pub fn percent(&mut self, odds: u32) -> bool {
        odds > 0 && self.0.random_ratio(odds, 100)
    }

    /// Draws a number uniformly from the range.
    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// Draws a span from zero to `longest`, in whole microseconds.
    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.within(0..=longest.as_micros() as u64))
    }

    /// Draws a span from half of `mean` to one and a half times it.
    pub fn about(&mut self, mean: Duration) -> Duration {
        mean / 2 + self.up_to(mean)
    }

    /// Draws one of the choices.
    pub fn one_of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.0.random_range(0..N)]
    }

    /// Draws one of the choices, unless there are none.
    pub fn pick<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let mut choices: Vec<_> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| choices.swap_remove(self.0.random_range(0..choices.len())))
    }

    /// Returns the items in a random order.
    pub fn shuffled<T>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<_> = items.into_iter().collect();
        for last in (1..items.len()).rev() {
            items.swap(last, self.0.random_range(0..=last));
        }
        items
    }
}

/// So many milliseconds.
pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// So many seconds.
pub const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}
