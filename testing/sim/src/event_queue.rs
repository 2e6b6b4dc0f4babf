//! The future events, in order of time. Those at the same time keep the order in which they were added.

use std::collections::BTreeMap;

use epochal_protocol::Time;

/// A priority queue whose items can be cancelled.
pub struct EventQueue<T> {
    items: BTreeMap<Slot, Box<T>>,
    added: u64,
}

/// An item's place in the queue, by which it can be cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    pub time: Time,
    order: u64,
}

impl<T> EventQueue<T> {
    pub fn new() -> Self {
        Self { items: BTreeMap::new(), added: 0 }
    }

    pub fn add(&mut self, time: Time, item: T) -> Slot {
        self.added += 1;
        let slot = Slot { time, order: self.added };
        self.items.insert(slot, Box::new(item));
        slot
    }

    pub fn cancel(&mut self, slot: Slot) {
        self.items.remove(&slot);
    }

    /// The next item, unless it comes after `limit`.
    pub fn take(&mut self, limit: Time) -> Option<(Time, T)> {
        let (slot, item) = self.items.first_entry().filter(|next| next.key().time <= limit)?.remove_entry();
        Some((slot.time, *item))
    }
}
