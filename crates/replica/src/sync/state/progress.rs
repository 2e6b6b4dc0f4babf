//! How far a state sync has got, for its operator.

use serde::{Deserialize, Serialize};

/// The progress of a state sync. Only `done_bytes` includes the work of earlier processes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateSyncProgress {
    /// What has crossed the wire.
    pub received_bytes: u64,
    /// How much of its own file the node has read and hashed, to compare it with its peers'.
    pub hashed_bytes: u64,
    /// How much of the state this pass has fetched, or found to be right already.
    pub done_bytes: u64,
    /// The size of the state, as a peer gave it.
    pub total_bytes: u64,
    /// Since the first chunk was asked for.
    pub elapsed_ms: u64,
    /// An estimate, at the rate so far.
    pub seconds_left: Option<u64>,
    /// How many passes over the state have begun.
    pub passes: u32,
    /// Whether the node has a state again.
    pub finished: bool,
}

impl StateSyncProgress {
    pub(crate) fn finished(self) -> Self {
        Self { done_bytes: self.total_bytes, seconds_left: None, finished: true, ..self }
    }
}

impl std::fmt::Display for StateSyncProgress {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [received, done, total] =
            [self.received_bytes, self.done_bytes, self.total_bytes].map(|b| b >> 20);
        let seconds = self.elapsed_ms as f64 / 1e3;
        write!(f, "{done} of {total} MiB, with {received} MiB fetched in {seconds:.1} s")?;
        if self.passes > 1 {
            write!(f, ", in pass {}", self.passes)?;
        }
        match self.seconds_left {
            Some(left) => write!(f, "; about {left} s left"),
            None if self.finished => write!(f, "; finished"),
            None if self.done_bytes == 0 => write!(f, "; waiting for a peer to serve it"),
            None => write!(f, "; applying the last changes"),
        }
    }
}
