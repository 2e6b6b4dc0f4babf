//! Saves the replica's trust, and keeps trying if that fails.
//!
//! The trust must reach the disk before the checkpoint that it speaks of, and the erasure of any key. Those are tasks of the log
//! lane, so that lane saves it ahead of them, and the ordering thread goes on with the new epoch.
//!
//! A stranger can cause a want of descriptors, so a failure must not stop the node. A start can follow the disks to
//! checkpoints that were not saved, but nothing else records a conflict.

use std::time::{Duration, Instant};

use epochal_replica::Trust;
use parking_lot::Mutex;

use crate::Result;

const RETRY_PERIOD: Duration = Duration::from_secs(1);

type Write = Box<dyn Fn(&Trust) -> Result<()> + Send>;

/// Holds the trust that has yet to reach the disk.
pub struct TrustSaver {
    /// It is locked throughout a save, so an older trust never overwrites a newer.
    write: Mutex<Write>,
    /// If saving it has failed, it comes with the time to try again.
    unsaved: Mutex<Option<(Box<Trust>, Option<Instant>)>>,
}

impl TrustSaver {
    /// `write` replaces the trust file durably.
    pub fn new(write: impl Fn(&Trust) -> Result<()> + Send + 'static) -> Self {
        Self { write: Mutex::new(Box::new(write)), unsaved: Mutex::default() }
    }

    /// Takes a newer trust, for the next [`Self::save`].
    pub fn set(&self, trust: Box<Trust>) {
        *self.unsaved.lock() = Some((trust, None));
    }

    /// Whether a save has failed, and should now be tried again.
    pub fn is_retry_due(&self) -> bool {
        matches!(*self.unsaved.lock(), Some((_, Some(due))) if due <= Instant::now())
    }

    /// Writes the newest trust, unless that is saved or has only just failed to be. It waits for a save that is under way.
    pub fn save(&self) {
        let write = self.write.lock();
        let due = self.unsaved.lock().take_if(|(_, retry)| retry.is_none_or(|due| due <= Instant::now()));
        if let Some((trust, _)) = due
            && let Err(error) = write(&trust)
        {
            tracing::error!(%error, "cannot save the node's trust; will keep trying");
            self.unsaved.lock().get_or_insert((trust, Some(Instant::now() + RETRY_PERIOD)));
        }
    }
}
