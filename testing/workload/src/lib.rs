//! The options that describe a load. The simulator and the lab share them, so that a scenario tried in one means the
//! same in the other.

#![warn(missing_docs)]

mod stakes;

use std::str::FromStr;

use clap::{Args, ValueEnum, value_parser};
use serde::Serialize;

pub use self::stakes::{Concentration, Scatter};

/// The open-loop load that well-behaved clients offer.
#[derive(Args, Clone, Debug, Serialize)]
pub struct Offer {
    /// Transfers offered each second
    #[arg(long, default_value_t = 1000)]
    pub rate: u32,
    /// How long the measured load lasts
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Seconds of load before the clock starts
    #[arg(long, default_value_t = 2)]
    pub warm_up: u32,
    /// The longest that clients go on waiting once the load and the events have ended
    #[arg(long, value_name = "SECONDS", default_value_t = 40)]
    pub drain: u32,
    /// Offers another rate for a while; may be repeated
    #[arg(long = "burst", value_name = "AT_S:SECONDS:RATE")]
    pub bursts: Vec<Burst>,
    /// Clients, each with its own key and connection
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(1..))]
    pub clients: u32,
    /// How the load picks accounts
    #[arg(long, value_enum, default_value_t = Skew::Zipf)]
    pub skew: Skew,
}

impl Offer {
    /// The rate in one second of the run. Those of the warm-up are negative. Where bursts overlap, the last one given wins.
    pub fn rate_in(&self, second: i64) -> u32 {
        let covers = |burst: &&Burst| (0..burst.seconds.into()).contains(&(second - i64::from(burst.at_s)));
        self.bursts.iter().rfind(covers).map_or(self.rate, |burst| burst.rate)
    }
}

/// A rate that holds for a while.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Burst {
    /// The second in which it begins.
    pub at_s: u32,
    /// How long it lasts.
    pub seconds: u32,
    /// How many are offered each second.
    pub rate: u32,
}

impl FromStr for Burst {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split(':').map(str::parse).collect::<Result<Vec<u32>, _>>().as_deref() {
            Ok(&[at_s, seconds, rate]) => Ok(Self { at_s, seconds, rate }),
            _ => Err("write three whole numbers, such as 10:30:100000"),
        }
    }
}

/// How transfers pick accounts. Clients are of uneven size under either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Skew {
    /// Popularity follows Zipf's law, and a popular account makes its owner a large client.
    Zipf,
    /// Accounts are equally popular, and the sizes of clients follow Zipf's law.
    Uniform,
}

/// What rude clients send. They use no SDK, and ignore every retry and all credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Rudeness {
    /// Valid transfers from one client.
    OneKey,
    /// Valid transfers from many clients: 100 in the simulator, and 2,000 in the lab.
    ManyKeys,
    /// Valid requests of the largest size.
    Batches,
    /// The same requests again and again.
    Resends,
    /// Reads of balances.
    Reads,
    /// Transfers of their own with false signatures.
    Forgeries,
    /// Transfers with false signatures, in the name of a well-behaved client.
    Impersonation,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_covers_its_own_seconds_and_the_last_given_wins() {
        let bursts = ["1:3:50", "2:1:0"].map(|burst| burst.parse().unwrap()).into();
        let offer = Offer { rate: 7, seconds: 5, warm_up: 1, drain: 0, bursts, clients: 1, skew: Skew::Zipf };
        assert_eq!([-1, 0, 1, 2, 3, 4].map(|second| offer.rate_in(second)), [7, 7, 50, 0, 50, 7]);
    }
}
