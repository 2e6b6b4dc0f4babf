//! Connections that all share one budget, as those of a gateway do, and those of a node that asks for no credential.
//!
//! Nothing then keeps one caller's connections from shutting out the rest. When the budget is used up, a newcomer therefore
//! takes the place of the idlest connection of [the source that holds most](Crowd).

use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::crowding::{Crowd, Ticket};

/// Holds the guests' places, so that one can pass to a newcomer at once.
pub struct Guests<P>(Arc<Mutex<Crowd<Guest<P>>>>);

type Guest<P> = (Arc<Visitor>, P);

/// What is known of one connection's use.
pub struct Visitor {
    from: IpAddr,
    /// How many of its calls are open, and when the latest ended.
    calls: Mutex<(usize, Instant)>,
    /// Notified when it has lost its place, and must close.
    pub displaced: Notify,
}

/// Counts a call as open for as long as it is held.
pub struct OpenCall(Arc<Visitor>);

/// Dropping it gives a guest's place back.
pub struct Stay<P>(Guests<P>, Ticket);

impl Visitor {
    /// A new connection.
    pub fn new(from: IpAddr) -> Arc<Self> {
        Arc::new(Self { from, calls: Mutex::new((0, Instant::now())), displaced: Notify::new() })
    }

    /// A call begins.
    pub fn open_call(self: &Arc<Self>) -> OpenCall {
        self.calls.lock().0 += 1;
        OpenCall(self.clone())
    }
}

impl<P> Default for Guests<P> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<P> Guests<P> {
    /// Gives the visitor the `free` place, or else another's. A connection that has a call open yields only to a source that
    /// holds fewer.
    pub fn seat(&self, visitor: &Arc<Visitor>, free: Option<P>) -> Option<Stay<P>> {
        let (mut crowd, source) = (self.0.lock(), visitor.from.into());
        let place = free.or_else(|| {
            let crowded = crowd.most_crowded(Some(source));
            let ((open, _), from, idlest) =
                crowded.map(|(ticket, (guest, _))| (*guest.calls.lock(), guest.from, ticket)).min()?;
            if open > 0 && from == visitor.from {
                return None;
            }
            let (guest, place) = crowd.remove(idlest)?;
            guest.displaced.notify_one();
            Some(place)
        })?;
        Some(Stay(Self(self.0.clone()), crowd.insert(source, (visitor.clone(), place))))
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        let mut calls = self.0.calls.lock();
        *calls = (calls.0 - 1, Instant::now());
    }
}

impl<P> Drop for Stay<P> {
    fn drop(&mut self) {
        self.0.0.lock().remove(self.1);
    }
}
