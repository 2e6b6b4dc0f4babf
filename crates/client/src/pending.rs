//! The submissions that one client has under way. Under overload a request may be resent while the first call
//! still waits its turn. Whichever gets the receipt, the other then has it too: sent in its turn, it would take
//! a place in a queue and a look-up on some validator's disk, for nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochal_protocol::{Receipt, RequestId};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A request, and one call's own number.
type Key = (RequestId, u64);

/// Holds only what some call is waiting for.
#[derive(Default)]
pub struct Pending {
    calls: Mutex<BTreeMap<Key, oneshot::Sender<Box<Receipt>>>>,
    /// Each call that keeps watch on a validator holds a copy.
    watching: Arc<()>,
}

/// One call's place.
pub struct Place<'a> {
    pending: &'a Pending,
    key: Key,
    receipt: oneshot::Receiver<Box<Receipt>>,
}

impl Pending {
    /// Counts a call among the watchers for as long as the result is held.
    pub fn watch(&self) -> Arc<()> {
        self.watching.clone()
    }

    pub fn watchers(&self) -> usize {
        Arc::strong_count(&self.watching) - 1
    }

    pub fn join(&self, id: RequestId, call: u64) -> Place<'_> {
        let (sender, receipt) = oneshot::channel();
        self.calls.lock().insert((id, call), sender);
        Place { pending: self, key: (id, call), receipt }
    }
}

impl Place<'_> {
    /// The verified receipt that another call got.
    pub async fn overtaken(&mut self) -> Box<Receipt> {
        (&mut self.receipt).await.expect("a sender leaves only by sending, or with its place")
    }

    /// Passes a verified receipt to the other calls for the same request.
    pub fn share(&self, receipt: &Receipt) {
        let (id, mut calls) = (self.key.0, self.pending.calls.lock());
        for (_, other) in calls.extract_if((id, 0)..=(id, u64::MAX), |key, _| *key != self.key) {
            _ = other.send(Box::new(receipt.clone()));
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.pending.calls.lock().remove(&self.key);
    }
}
