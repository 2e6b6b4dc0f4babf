//! Shares a few threads among credentials, so that one credential's slow reads never stand in front of another's.
//!
//! Each credential has one batch running at most, and goes to the back of the line after it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;

use super::queue::Queue;

/// Receipts that are looked up together share one pass over the indexes, so a turn must not be too short.
const BATCH: usize = 128;

/// The work of each credential, in its own order.
pub struct Turns<T> {
    /// A credential is here from when it is given work until a batch of its own ends with nothing waiting.
    waiting: Mutex<BTreeMap<u16, VecDeque<T>>>,
    /// Those of them that have no batch running.
    line: Queue<u16>,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self { waiting: Mutex::default(), line: Queue::default() }
    }
}

impl<T> Turns<T> {
    /// Adds work, each item with its credential.
    pub fn extend(&self, items: impl IntoIterator<Item = (u16, T)>) {
        let mut waiting = self.waiting.lock();
        for (credential, item) in items {
            let entry = waiting.entry(credential);
            if matches!(entry, Entry::Vacant(_)) {
                self.line.push(credential);
            }
            entry.or_default().push_back(item);
        }
    }

    /// Waits for a turn, and runs its batch. Gives whether any work is left, or `None` once it is closed.
    pub fn take<E>(&self, run: impl FnOnce(Vec<T>) -> Result<(), E>) -> Option<Result<bool, E>> {
        let credential = self.line.take()?;
        let batch = self
            .waiting
            .lock()
            .get_mut(&credential)
            .map(|items| items.drain(..items.len().min(BATCH)).collect())?;
        let ran = run(batch);
        let mut waiting = self.waiting.lock();
        if waiting.get(&credential)?.is_empty() {
            waiting.remove(&credential);
        } else {
            self.line.push(credential);
        }
        Some(ran.map(|()| !waiting.is_empty()))
    }

    /// Drops the work that waits, and ends all waiting.
    pub fn close(&self) {
        self.waiting.lock().clear();
        self.line.close();
    }
}
