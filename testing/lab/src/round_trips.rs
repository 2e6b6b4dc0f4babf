//! The distances between sites.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde::Serialize;

const LONGEST_MS: f64 = 10_000.0;

/// The round trip between each pair of sites, in ms.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum RoundTrips {
    /// The same between any two sites, and none within a site.
    Even(u32),
    /// One row for each site.
    Matrix(Vec<Vec<f64>>),
}

impl RoundTrips {
    /// Reads a symmetric matrix, with one line for each site and commas between the numbers.
    pub fn read(path: &str) -> Result<Self> {
        Self::parse(&std::fs::read_to_string(path)?)
    }

    /// Blank lines, and those that begin with `#`, are skipped.
    fn parse(text: &str) -> Result<Self> {
        let cell = |cell: &str| match cell.trim().parse() {
            Ok(ms) if (0.0..=LONGEST_MS).contains(&ms) => Ok(ms),
            _ => bail!("a round trip is from 0 to {LONGEST_MS} ms, not `{}`", cell.trim()),
        };
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
        let rows: Vec<Vec<f64>> =
            lines.map(|line| line.split(',').map(cell).collect()).collect::<Result<_>>()?;
        ensure!(
            !rows.is_empty() && rows.iter().all(|row| row.len() == rows.len()),
            "the matrix needs one line for each site, with one number for each site"
        );
        for (from, row) in rows.iter().enumerate() {
            if let Some(to) = (0..from).find(|&to| row[to] != rows[to][from]) {
                bail!("the round trips between sites {to} and {from} differ by direction");
            }
        }
        Ok(Self::Matrix(rows))
    }

    /// How many sites there are, if the distances say so.
    pub fn sites(&self) -> Option<u32> {
        match self {
            Self::Even(_) => None,
            Self::Matrix(rows) => Some(rows.len() as u32),
        }
    }

    /// Whether nothing is delayed.
    pub fn is_zero(&self) -> bool {
        match self {
            Self::Even(ms) => *ms == 0,
            Self::Matrix(rows) => rows.iter().flatten().all(|&ms| ms == 0.0),
        }
    }

    /// Half the round trip between two sites.
    pub fn one_way(&self, from: u32, to: u32) -> Duration {
        let ms = match self {
            Self::Even(_) if from == to => 0.0,
            Self::Even(ms) => f64::from(*ms),
            Self::Matrix(rows) => rows[from as usize][to as usize],
        };
        Duration::from_micros((ms * 1e3).round() as u64) / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The simulator's parser is tested on the same file.
    #[test]
    fn the_sample_matrix_parses_and_flawed_ones_do_not() {
        let matrix =
            RoundTrips::read(concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/round-trips.csv")).unwrap();
        assert_eq!(matrix.sites(), Some(3));
        assert_eq!([matrix.one_way(0, 1), matrix.one_way(2, 0)], [6_000, 42_500].map(Duration::from_micros));
        for flawed in ["", "0,1\n1", "0,1\n2,0", "0,-1\n-1,0", "0,x\nx,0"] {
            assert!(RoundTrips::parse(flawed).is_err(), "{flawed}");
        }
    }
}
