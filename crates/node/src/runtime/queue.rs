//! A queue between threads that never spins, and makes a system call only to wake a sleeper.
//!
//! It has no bound of its own: peers and clients take credit before they push, and the replica
//! limits the work that it has outstanding.

use std::collections::VecDeque;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

/// A first-in, first-out queue with any number of producers and consumers.
pub struct Queue<T> {
    inner: Mutex<Inner<T>>,
    changed: Condvar,
}

struct Inner<T> {
    items: VecDeque<T>,
    closed: bool,
    /// How many threads are waiting in [`Queue::take`].
    takers: usize,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self {
            inner: Mutex::new(Inner { items: VecDeque::new(), closed: false, takers: 0 }),
            changed: Condvar::new(),
        }
    }
}

impl<T> Queue<T> {
    /// Adds one item, and wakes one sleeper.
    pub fn push(&self, item: T) {
        self.extend([item]);
    }

    /// Adds the items at once, and wakes one sleeper.
    pub fn extend(&self, items: impl IntoIterator<Item = T>) {
        self.inner.lock().items.extend(items);
        self.changed.notify_one();
    }

    /// Inserts an item before the first for which `may_pass` is true, or else at the end.
    pub fn push_past(&self, item: T, may_pass: impl Fn(&T) -> bool) {
        let items = &mut self.inner.lock().items;
        items.insert(items.iter().position(may_pass).unwrap_or(items.len()), item);
        self.changed.notify_one();
    }

    /// Ends all waiting, once what is queued has been taken.
    pub fn close(&self) {
        self.inner.lock().closed = true;
        self.changed.notify_all();
    }

    /// Whether it is closed, and all has been taken.
    pub fn is_closed(&self) -> bool {
        let inner = self.inner.lock();
        inner.closed && inner.items.is_empty()
    }

    /// Waits for one item. Returns `None` once the queue is closed and empty.
    pub fn take(&self) -> Option<T> {
        self.take_preferring(|_| true)
    }

    /// Like [`Self::take`], but takes the first item that is preferred, if any is.
    pub fn take_preferring(&self, is_preferred: impl Fn(&T) -> bool) -> Option<T> {
        let mut inner = self.inner.lock();
        inner.takers += 1;
        self.changed.wait_while(&mut inner, |inner| inner.items.is_empty() && !inner.closed);
        inner.takers -= 1;
        let place = inner.items.iter().position(is_preferred).unwrap_or(0);
        inner.items.remove(place)
    }

    /// How many threads are waiting to [take](Self::take) an item, beyond those that the queued items will wake.
    pub fn idle_takers(&self) -> usize {
        let inner = self.inner.lock();
        inner.takers.saturating_sub(inner.items.len())
    }

    /// Waits for any items and takes them all; none if the deadline passes or the queue is closed.
    pub fn take_all(&self, deadline: Option<Instant>) -> Vec<T> {
        let mut inner = self.inner.lock();
        let idle = |inner: &mut Inner<T>| inner.items.is_empty() && !inner.closed;
        match deadline {
            Some(deadline) => _ = self.changed.wait_while_until(&mut inner, idle, deadline),
            None => self.changed.wait_while(&mut inner, idle),
        }
        std::mem::take(&mut inner.items).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_that_pass_others_keep_their_own_order() {
        let queue = Queue::default();
        queue.extend([1, 2]);
        [10, 20].into_iter().for_each(|urgent| queue.push_past(urgent, |&queued| queued < 10));
        assert_eq!(queue.take_all(None), [10, 20, 1, 2]);
    }

    #[test]
    fn a_taker_reaches_what_it_prefers_however_many_items_pass_it_and_otherwise_takes_the_first() {
        let queue = Queue::default();
        queue.extend([1, 2]);
        (10..100).for_each(|urgent| queue.push_past(urgent, |&queued| queued < 10));
        let preferring = || queue.take_preferring(|&queued| queued < 10);
        let taken = [queue.take(), preferring(), queue.take(), preferring(), preferring()];
        assert_eq!(taken, [10, 1, 11, 2, 12].map(Some));
    }
}
