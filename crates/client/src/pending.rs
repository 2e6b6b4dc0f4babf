//! The submissions that one client has under way. Under overload a request may be resent while the first call
//! still waits its turn. Whichever gets the receipt, the first then has it too: sent in its turn, it would take
//! a place in a queue and a look-up on some validator's disk, for nothing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use epochal_protocol::{Receipt, RequestId};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Holds only what some call is waiting for.
#[derive(Default)]
pub struct Pending(Mutex<BTreeMap<RequestId, oneshot::Sender<Box<Receipt>>>>);

/// One call's place. Only the first for each request has one that is ever filled.
pub struct Place<'a> {
    pending: &'a Pending,
    id: RequestId,
    receipt: Option<oneshot::Receiver<Box<Receipt>>>,
}

impl Pending {
    pub fn join(&self, id: RequestId) -> Place<'_> {
        let receipt = match self.0.lock().entry(id) {
            Entry::Occupied(_) => None,
            Entry::Vacant(place) => {
                let (sender, receiver) = oneshot::channel();
                place.insert(sender);
                Some(receiver)
            }
        };
        Place { pending: self, id, receipt }
    }
}

impl Place<'_> {
    /// The verified receipt that a later call got.
    pub async fn overtaken(&mut self) -> Box<Receipt> {
        match &mut self.receipt {
            Some(receipt) => receipt.await.expect("a sender leaves only by sending, or with its place"),
            None => std::future::pending().await,
        }
    }

    /// Passes a verified receipt to the first call, unless this is it.
    pub fn share(&self, receipt: &Receipt) {
        if self.receipt.is_none()
            && let Some(first) = self.pending.0.lock().remove(&self.id)
        {
            _ = first.send(Box::new(receipt.clone()));
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        if self.receipt.take().is_some()
            && let Entry::Occupied(place) = self.pending.0.lock().entry(self.id)
            && place.get().is_closed()
        {
            place.remove();
        }
    }
}
