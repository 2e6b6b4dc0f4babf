//! A channel for one reader that holds no memory while it is empty.
//!
//! Each of thousands of streams gets a reply or two at a time. Tokio's channel would give each a ring of 32 replies, and
//! every reply would land on memory that has long left the processor's caches.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;

/// The reader's end. Dropping it drops what is unread.
pub struct Mailbox<T>(Arc<Mutex<Inner<T>>>);

/// A writer's end.
pub struct Address<T>(Weak<Mutex<Inner<T>>>);

struct Inner<T> {
    items: VecDeque<T>,
    reader: Waker,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Inner { items: VecDeque::new(), reader: Waker::noop().clone() })))
    }
}

impl<T> Mailbox<T> {
    /// Where to send to it.
    pub fn address(&self) -> Address<T> {
        Address(Arc::downgrade(&self.0))
    }

    /// The sum of the sizes of the first so many items. Only the first of them has woken the task.
    pub fn size_of_first(&self, most: usize, size: impl Fn(&T) -> usize) -> usize {
        self.0.lock().items.iter().take(most).map(size).sum()
    }

    /// Takes the oldest item, or has the task woken for the next.
    pub fn poll_take(&self, context: &mut Context) -> Poll<T> {
        let mut inner = self.0.lock();
        let item = inner.items.pop_front();
        if inner.items.is_empty() {
            inner.items = VecDeque::new();
            inner.reader.clone_from(context.waker());
        }
        item.map_or(Poll::Pending, Poll::Ready)
    }
}

impl<T> Address<T> {
    /// It differs from that of any other mailbox to which an address exists.
    pub fn id(&self) -> usize {
        self.0.as_ptr().addr()
    }

    /// Delivers an item, or drops it if the reader has gone.
    pub fn send(&self, item: T) {
        let Some(inner) = self.0.upgrade() else { return };
        let mut inner = inner.lock();
        inner.items.push_back(item);
        if inner.items.len() == 1 {
            inner.reader.wake_by_ref();
        }
    }
}
