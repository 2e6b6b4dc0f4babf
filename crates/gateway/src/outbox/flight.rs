//! The orders that this process is sending, the calls that wait for them, and the outcomes that it has lately seen.
//!
//! An order is a *flight* from its first call until no request that this process signed for it can run. A look-up relies on that.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use epochal_protocol::{KeyTag, Request};
use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::readings::Sight;
use crate::error::Error;
use crate::presence::Presence;
use crate::signed::{Draft, Keyed, Signed};
use crate::tag::{Purpose, Trailer};

/// The most orders that have no outcome.
const MAX_FLIGHTS: usize = 1 << 18;
/// So many outcomes are remembered, so that a prompt repeat or a poll takes no entry.
const MAX_RECENT: usize = 1 << 14;

/// Flights that share a request.
pub type Group = Vec<Arc<Flight>>;

pub struct Flight {
    pub key: Keyed,
    pub draft: Arc<Draft>,
    /// When this process took it, from a call or from the journal.
    pub taken: Instant,
    stage: Mutex<Stage>,
    changed: Notify,
}

#[derive(Default)]
pub struct Stage {
    /// The last request that was signed for it, which it may share with others.
    pub request: Option<Request>,
    /// The calls that gave this very order, and are waiting as far as this process has noticed.
    pub orderers: Vec<Presence>,
    /// Whether all that is asked before an order is signed has been asked.
    pub is_vetted: bool,
    pub is_journaled: bool,
    /// No look-up up to here has denied its key since its last call. A row of release 0.4.0 does not say.
    pub wanted_at: Option<Sight>,
    /// What was known before any caller could be told of its request's sequence.
    pub told_at: Option<Sight>,
    /// Whether a void has had its sequence.
    pub is_called_off: bool,
    /// Whether a call has waited its time, and so wants to hear of each step.
    pub is_overdue: bool,
    /// Why it is still pending, if the gateway has been told.
    pub delay: Option<String>,
    /// How often sending it has failed in a way that no wait mends.
    stalls: u32,
    pub times: Times,
    pub end: Option<End>,
}

/// What befell a flight after it was taken.
#[derive(Default)]
pub struct Times {
    pub first_signed: Option<Instant>,
    pub signings: u32,
    pub failures: u32,
    pub last_failure: Option<String>,
}

impl Times {
    pub fn on_signed(&mut self, now: Instant) {
        self.first_signed.get_or_insert(now);
        self.signings += 1;
    }

    pub fn on_failure(&mut self, why: &str) {
        (self.failures, self.last_failure) = (self.failures + 1, Some(why.into()));
    }
}

pub enum End {
    /// The key is used, by this order or by another. It is an error if the request that used it cannot be read.
    Decided(Result<Signed, Error>),
    /// The order was not sent, for a reason that concerns only the call that gave it.
    Vetoed(Error),
    /// Nobody wanted it any longer.
    Dropped,
}

impl Flight {
    pub fn new(key: Keyed, draft: Arc<Draft>, stage: Stage) -> Arc<Self> {
        Arc::new(Self { key, draft, taken: Instant::now(), stage: stage.into(), changed: Notify::new() })
    }

    pub fn stage(&self) -> MutexGuard<'_, Stage> {
        self.stage.lock()
    }

    /// Takes a step that only an overdue call waits for.
    pub fn advance(&self, step: impl FnOnce(&mut Stage)) {
        let mut stage = self.stage();
        step(&mut stage);
        if stage.is_overdue || stage.is_journaled {
            self.changed.notify_waiters();
        }
    }

    pub fn stall(&self, why: String) {
        let mut stage = self.stage();
        (stage.delay, stage.stalls) = (Some(why), stage.stalls + 1);
        self.changed.notify_waiters();
    }

    /// Returns once it has ended, or its stage is so.
    pub async fn until(&self, is_so: impl Fn(&Stage) -> bool) {
        loop {
            let changed = self.changed.notified();
            if let stage = self.stage()
                && (stage.end.is_some() || is_so(&stage))
            {
                return;
            }
            changed.await;
        }
    }

    /// What its next request ends with. A void has no tag, so an order that it calls off has no outcome until a request says so.
    pub fn trailer(&self) -> Trailer {
        let own = self.draft.trailer.expect("an order has a tag");
        let is_order = self.draft.operation != epochal_protocol::Operation::Void;
        if is_order && self.stage().is_called_off { self.key.tag.trailer(Purpose::CallOff) } else { own }
    }
}

impl Stage {
    /// That of an order which the journal has.
    pub fn journaled(request: Request, sight: Option<Sight>) -> Self {
        Self {
            request: Some(request),
            is_journaled: true,
            wanted_at: sight,
            told_at: sight,
            ..Self::default()
        }
    }

    /// Takes note that it was wanted at some moment after this was seen.
    pub fn on_wanted(&mut self, sight: Sight) {
        self.wanted_at = self.wanted_at.filter(|it| it.position > sight.position).or(Some(sight));
    }

    /// Whether one of these calls gave this very order, and is waiting.
    pub fn is_awaited_by(&self, calls: &[Presence]) -> bool {
        self.orderers.iter().any(|call| calls.contains(call))
    }
}

/// A call's hold on a flight.
pub struct Seat {
    pub flight: Arc<Flight>,
    /// Whether the call made the flight, and so must launch it.
    pub is_first: bool,
    /// The call, if it gave this very order, which may then be signed for as long as the seat is kept and the caller is there.
    pub orderer: Option<Presence>,
    stalls: u32,
}

impl Seat {
    fn new(flight: Arc<Flight>, is_first: bool, orderer: Option<Presence>) -> Self {
        let stalls = {
            let mut stage = flight.stage();
            stage.orderers.extend(orderer.clone());
            stage.stalls
        };
        Self { flight, is_first, orderer, stalls }
    }

    /// As [`Flight::until`], but it also returns once the flight has stalled since the seat was taken.
    pub async fn until_stalled_or(&self, is_so: impl Fn(&Stage) -> bool) {
        self.flight.until(|stage| stage.stalls > self.stalls || is_so(stage)).await;
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        if let Some(own) = &self.orderer {
            let orderers = &mut self.flight.stage().orderers;
            orderers
                .swap_remove(orderers.iter().position(|call| call == own).expect("each seat has its call"));
        }
    }
}

#[derive(Default)]
pub struct Flights(Mutex<Table>);

#[derive(Default)]
struct Table {
    by_tag: HashMap<KeyTag, Arc<Flight>>,
    /// The tags of those that have outcomes, oldest first.
    recent: VecDeque<KeyTag>,
}

impl Flights {
    /// A seat on the key's flight, which is made of the draft if there is none.
    pub fn board(&self, key: &Keyed, draft: &Arc<Draft>, call: &Presence) -> Result<Seat, Error> {
        let mut table = self.0.lock();
        let is_full = table.by_tag.len() - table.recent.len() >= MAX_FLIGHTS;
        match table.by_tag.entry(key.tag.whole) {
            Entry::Occupied(found) => Ok(Seat::new(
                found.get().clone(),
                false,
                found.get().draft.is_like(draft).then(|| call.clone()),
            )),
            Entry::Vacant(_) if is_full => {
                Err(Error::Unavailable(format!("{MAX_FLIGHTS} orders are pending")))
            }
            Entry::Vacant(free) => {
                let flight = free.insert(Flight::new(key.clone(), draft.clone(), Stage::default()));
                Ok(Seat::new(flight.clone(), true, Some(call.clone())))
            }
        }
    }

    /// A seat from which to watch the key's flight, if it has one.
    pub fn watch(&self, key: &Keyed) -> Option<Seat> {
        Some(Seat::new(self.0.lock().by_tag.get(&key.tag.whole)?.clone(), false, None))
    }

    /// Adds a flight, unless its key has one or there is no room.
    pub fn add(&self, flight: &Arc<Flight>) -> bool {
        let (mut table, tag) = (self.0.lock(), flight.key.tag.whole);
        let is_new =
            table.by_tag.len() - table.recent.len() < MAX_FLIGHTS && !table.by_tag.contains_key(&tag);
        if is_new {
            table.by_tag.insert(tag, flight.clone());
        }
        is_new
    }

    pub fn all(&self) -> Vec<Arc<Flight>> {
        self.0.lock().by_tag.values().cloned().collect()
    }

    /// Ends a flight, and says whether the journal has it.
    pub fn end(&self, flight: &Flight, end: End) -> bool {
        let (mut table, tag) = (self.0.lock(), flight.key.tag.whole);
        let forgotten = if matches!(end, End::Decided(Ok(_))) {
            table.recent.push_back(tag);
            (table.recent.len() > MAX_RECENT).then(|| table.recent.pop_front()).flatten()
        } else {
            Some(tag)
        };
        let forgotten = forgotten.and_then(|tag| table.by_tag.remove(&tag));
        let is_journaled = {
            let mut stage = flight.stage();
            stage.end = Some(end);
            stage.is_journaled
        };
        drop((table, forgotten));
        flight.changed.notify_waiters();
        is_journaled
    }
}

/// Whether a flight is worth keeping. A call that boards just after a `false` finds the flight dropped, and makes another.
pub fn is_wanted(flight: &Flight) -> bool {
    let stage = flight.stage();
    !stage.orderers.is_empty() || stage.is_journaled
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{ClientId, NetworkId, Operation, Sender};

    use super::*;
    use crate::tag::Tags;

    const TAGS: Tags = Tags { sender: Sender::Client(ClientId(0)), network: NetworkId::ZERO };

    #[test]
    fn only_a_call_with_the_same_order_keeps_a_flight_wanted() {
        let (flights, key) = (Flights::default(), Keyed::new(TAGS, "a", "k"));
        let ending = Arc::new(Draft::ending(key.tag, 1));
        let other = Arc::new(Draft::plain(Operation::Fence, ending.trailer));
        let first = flights.board(&key, &ending, &Presence::default()).unwrap();
        let [same, different] =
            [&ending, &other].map(|draft| flights.board(&key, draft, &Presence::default()).unwrap());
        let watching = flights.watch(&key).unwrap();
        assert!(first.is_first && !same.is_first);
        drop(first);
        assert!(is_wanted(&watching.flight));
        drop(same);
        assert!(!is_wanted(&different.flight));
        flights.end(&watching.flight, End::Dropped);
        assert!(flights.board(&key, &other, &Presence::default()).unwrap().is_first);
    }
}
