//! How the founders share the stake.

use clap::ValueEnum;
use serde::Serialize;

const MEAN_STAKE: f64 = 1000.0;

/// How uneven the founders' stakes are. Nobody holds over 30%, unless there are fewer than four.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Concentration {
    /// The largest sixth hold a third, and so do the smallest half.
    Mild,
    /// By Zipf's law. Of a thousand, the largest seven hold a third, and the smallest half a tenth.
    Zipf,
}

impl Concentration {
    /// Each founder's stake. The first has most. Large and small alternate, so that any run of numbers holds about its share.
    pub fn stakes(self, validators: u32) -> Vec<u64> {
        let count = f64::from(validators);
        let harmonic: f64 = (1..=validators).map(|rank| 1.0 / f64::from(rank)).sum();
        let share = |rank: f64| match self {
            Self::Mild => ((rank + 1.0) / count).powf(0.613) - (rank / count).powf(0.613),
            Self::Zipf => 1.0 / (rank + 1.0) / harmonic,
        };
        let largest = share(0.0).min(f64::max(0.3, 1.0 / count));
        let handed_down = (share(0.0) - largest) / (count - 1.0);
        let ranks = Scatter::new(validators.into());
        let stake = |validator| match ranks.at(validator) {
            rank @ 1.. if validators > 3 => share(rank as f64) + handed_down,
            _ => largest,
        };
        (0..validators.into())
            .map(|validator| (stake(validator) * count * MEAN_STAKE).round() as u64)
            .collect()
    }
}

/// A permutation of the numbers below a count, in which neighbours land far apart.
pub struct Scatter {
    count: u64,
    stride: u64,
}

impl Scatter {
    /// Steps round them by about the golden angle.
    pub fn new(count: u64) -> Self {
        fn gcd(a: u64, b: u64) -> u64 {
            if b == 0 { a } else { gcd(b, a % b) }
        }
        let golden = (count as f64 * 0.618_033_988_75) as u64;
        Self {
            count,
            stride: (golden..).find(|&stride| gcd(stride, count) == 1).expect("1 or count + 1 will do"),
        }
    }

    /// Where a number lands.
    pub fn at(&self, index: u64) -> u64 {
        (u128::from(index) * u128::from(self.stride) % u128::from(self.count)) as u64
    }
}
