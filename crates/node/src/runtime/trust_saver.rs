//! Saves the replica's trust, and keeps trying if that fails.
//!
//! A stranger can cause a want of descriptors, so a failure must not stop the node. A start can follow the disks to
//! checkpoints that were not saved, but nothing else records a conflict.

use std::time::Duration;

use epochal_protocol::Time;
use epochal_replica::Trust;

use crate::Result;

const RETRY_PERIOD: Duration = Duration::from_secs(1);

type Write = Box<dyn Fn(&Trust) -> Result<()>>;

/// Holds the trust that has yet to reach the disk.
pub struct TrustSaver {
    write: Write,
    unsaved: Option<(Box<Trust>, Time)>,
}

impl TrustSaver {
    /// `write` replaces the trust file durably.
    pub fn new(write: impl Fn(&Trust) -> Result<()> + 'static) -> Self {
        Self { write: Box::new(write), unsaved: None }
    }

    /// Writes the `newer` trust at once, or else what could not be written before, if it is time to try again.
    pub fn save(&mut self, newer: Option<Box<Trust>>, now: Time) {
        self.unsaved = newer.map(|trust| (trust, now)).or(self.unsaved.take());
        if let Some((trust, _)) = self.unsaved.take_if(|(_, due)| *due <= now)
            && let Err(error) = (self.write)(&trust)
        {
            tracing::error!(%error, "cannot save the node's trust; will keep trying");
            self.unsaved = Some((trust, now + RETRY_PERIOD));
        }
    }
}
