//! The submissions that one client has under way. Under overload requests are resent, many times, while their first
//! calls still wait. Each copy that left would take a place in some queue, for nothing. So only a few copies are sent
//! at once. The other calls follow the one that is sending, and whichever gets the receipt, all have it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use epochal_protocol::{Receipt, Request, RequestId};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::limits;

/// With the end of the signature, so that a void does not follow the request that it races. The latest come first, where
/// the map's search reads the least.
type Name = (Reverse<RequestId>, u32);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Sends,
    Copies,
    Follows,
}

/// The last is the call's own number.
type Key = (Name, Role, u64);

/// Holds only what some call is waiting for.
#[derive(Default)]
pub struct Pending {
    calls: Mutex<Calls>,
    /// Each call that keeps watch on a validator holds a copy.
    watching: Arc<()>,
}

#[derive(Default)]
struct Calls {
    /// A follower is dropped from here when its turn to send has come.
    by_key: BTreeMap<Key, oneshot::Sender<Arc<Receipt>>>,
    copies: usize,
}

/// One call's place.
pub struct Place<'a> {
    pending: &'a Pending,
    key: Key,
    receipt: oneshot::Receiver<Arc<Receipt>>,
}

fn up_to(last: Role, name: Name) -> RangeInclusive<Key> {
    (name, Role::Sends, 0)..=(name, last, u64::MAX)
}

impl Pending {
    /// Counts a call among the watchers for as long as the result is held.
    pub fn watch(&self) -> Arc<()> {
        self.watching.clone()
    }

    pub fn watchers(&self) -> usize {
        Arc::strong_count(&self.watching) - 1
    }

    pub fn join(&self, request: &Request, call: u64) -> Place<'_> {
        let name =
            (Reverse(request.id()), u32::from_be_bytes(*request.bytes().last_chunk().expect("it is signed")));
        let (sender, receipt) = oneshot::channel();
        let mut calls = self.calls.lock();
        let role = match calls.by_key.range(up_to(Role::Copies, name)).next() {
            None => Role::Sends,
            Some(_) if calls.copies < limits::MAX_COPIES => Role::Copies,
            Some(_) => Role::Follows,
        };
        calls.copies += usize::from(role == Role::Copies);
        calls.by_key.insert((name, role, call), sender);
        Place { pending: self, key: (name, role, call), receipt }
    }
}

impl Place<'_> {
    pub fn follows(&self) -> bool {
        self.key.1 == Role::Follows
    }

    /// The verified receipt that another call got, once. Nothing if those that this one followed have ended without
    /// it, and it must now send.
    pub async fn overtaken(&mut self) -> Option<Arc<Receipt>> {
        if self.receipt.is_terminated() {
            std::future::pending::<()>().await;
        }
        let receipt = (&mut self.receipt).await.ok();
        if receipt.is_none() {
            let sender;
            ((sender, self.receipt), self.key.1) = (oneshot::channel(), Role::Sends);
            self.pending.calls.lock().by_key.insert(self.key, sender);
        }
        receipt
    }

    /// Passes a verified receipt to the other calls for the same sequence.
    pub fn share(&self, receipt: &Receipt) {
        let ((id, _), mut shared) = (self.key.0, None);
        let all = ((id, 0), Role::Sends, 0)..=((id, u32::MAX), Role::Follows, u64::MAX);
        for (_, other) in self.pending.calls.lock().by_key.extract_if(all, |key, _| *key != self.key) {
            _ = other.send(shared.get_or_insert_with(|| Arc::new(receipt.clone())).clone());
        }
    }
}

impl Drop for Place<'_> {
    /// Followers are never left without a call to follow.
    fn drop(&mut self) {
        let mut calls = self.pending.calls.lock();
        calls.copies -= usize::from(self.key.1 == Role::Copies);
        let (name, _, call) = self.key;
        calls.by_key.remove(&self.key).or_else(|| calls.by_key.remove(&(name, Role::Sends, call)));
        if let Some((&follower @ (_, Role::Follows, next), _)) =
            calls.by_key.range(up_to(Role::Follows, name)).next()
        {
            calls.by_key.remove(&follower);
            // It counts as sending from now, though it may not wake for a while.
            calls.by_key.insert((name, Role::Sends, next), oneshot::channel().0);
        }
    }
}
