//! For how long a call goes on while other requests of its sender take its sequences.

use std::time::{Duration, Instant};

use crate::{Error, Stage};

/// How often a request may lose its sequence, however short its timeout is.
const LEAST_RACES: usize = 16;

/// The races that one call has lost.
///
/// Hosts that share a sender all try its lowest free sequences, so each of six wins about one race in six. No count of tries
/// suits every number of hosts, so a call goes on until its timeout has passed too.
pub struct Races {
    began: Instant,
    timeout: Duration,
    lost: usize,
}

impl Races {
    pub fn within(timeout: Duration) -> Self {
        Self { began: Instant::now(), timeout, lost: 0 }
    }

    /// Counts a lost race, and fails if that was the last. The loss is final for the bytes that were signed, but another caller
    /// may sign again under the same key, so the outcome is unknown.
    pub fn lose(&mut self) -> Result<(), Error> {
        self.lost += 1;
        if self.lost > LEAST_RACES && self.began.elapsed() >= self.timeout {
            let reason = "it lost every race for a sequence; call again with the same key".into();
            return Err(Error::Unknown { code: None, stage: Stage::Pending, reason });
        }
        Ok(())
    }
}
