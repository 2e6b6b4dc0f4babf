//! When a list of endpoints is next asked for its checkpoints, and whether enough of it has lately answered. Of the
//! clients that have the same endpoints and token, one asks for all.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use epochal_protocol::{Audience, Epoch, Position, Time};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use tokio::time::Instant;

use crate::limits;
use crate::policy::Validator;
use crate::transport::access::Options;
use crate::transport::endpoint::Endpoint;
use crate::trust::address_book::AddressBook;
use crate::trust::owners::Owners;

/// How many of so many endpoints must vouch for an answer: half of them, and never one alone unless it is the only one. A
/// minority can then neither deceive a client nor stop it.
pub fn enough_of(usable: usize) -> usize {
    if usable < 2 { 1 } else { usable.div_ceil(2).max(2) }
}

pub struct CheckpointPoller {
    pub endpoints: Vec<Arc<Endpoint>>,
    /// The token decides which of them will talk to a client.
    pub token: Option<String>,
    /// Where the committee is, if its clients follow that.
    pub book: Option<Arc<AddressBook>>,
    pub owners: Owners,
    /// The ledger head under which the directory was last proved.
    pub directory_head: Mutex<(Epoch, Position)>,
    /// Those that did not reject it in the last poll of all.
    usable: Mutex<Vec<Arc<Endpoint>>>,
    origin: Instant,
    /// When the next is due, in milliseconds from the origin. Every call on every thread looks, so it has no lock.
    due: AtomicU64,
    begun: AtomicUsize,
    /// Since when [enough](enough_of) endpoints have been heard to be caught up. It is by the system's clock, which also
    /// runs while the machine is suspended.
    heard_since: AtomicU64,
    has_failed: AtomicBool,
    ended: Notify,
}

impl CheckpointPoller {
    /// What these endpoints said in the polls of other lists counts.
    pub fn new(endpoints: Vec<Arc<Endpoint>>, options: &Options, book: Option<AddressBook>) -> Self {
        let key = options.credential();
        let name =
            |it: Audience| key.as_ref().map_or_else(|| it.to_string(), |key| key.token_for(&it).to_string());
        let polls = Self {
            usable: endpoints.clone().into(),
            owners: Owners::new(endpoints.iter().filter_map(|each| Audience::of(&each.url)).map(name)),
            endpoints,
            token: options.token.clone(),
            book: book.map(Arc::new),
            directory_head: Mutex::default(),
            origin: Instant::now(),
            due: 0.into(),
            begun: 0.into(),
            heard_since: 0.into(),
            has_failed: false.into(),
            ended: Notify::new(),
        };
        let mut times = Vec::from_iter(polls.endpoints.iter().map(|each| each.caught_up_at.load(Relaxed)));
        times.sort_unstable();
        let enough = times.len().checked_sub(enough_of(times.len())).and_then(|nth| times.get(nth));
        polls.heard_since.store(enough.copied().unwrap_or_default(), Relaxed);
        polls
    }

    /// The endpoints that take the token. The others are not counted among the client's, so nor do they vouch.
    pub fn usable(&self) -> Vec<Arc<Endpoint>> {
        self.usable.lock().clone()
    }

    /// Whether these are [enough](enough_of) of those, counting the departed ones that they stand in for.
    pub fn are_enough(&self, heard: &[Arc<Endpoint>]) -> bool {
        let departed =
            self.book.as_ref().map(|book| book.stood_in_for(heard, &self.owners)).unwrap_or_default();
        let vouches = |own: &&Arc<Endpoint>| heard.iter().chain(&departed).any(|each| each.is(own));
        let usable = self.usable();
        usable.iter().filter(vouches).count() >= self.enough(usable.len())
    }

    /// How many must vouch while so many take the token. Those that once took it still count, or else a forger would be
    /// believed alone once the credential had lapsed at every honest node. One of two is no minority, and may go on alone.
    pub fn enough(&self, usable: usize) -> usize {
        enough_of(if self.endpoints.len() > 2 { usable.max(self.owners.count()) } else { usable })
    }

    pub fn set_rejecting(&self, rejecting: &[Arc<Endpoint>]) {
        let is_usable = |endpoint: &&Arc<Endpoint>| !rejecting.iter().any(|each| each.is(endpoint));
        *self.usable.lock() = self.endpoints.iter().filter(is_usable).cloned().collect();
    }

    fn millis(&self, time: Instant) -> u64 {
        (time - self.origin).as_millis() as u64
    }

    /// The endpoints to ask, for the one caller that is to make a poll that is due. Between the polls of all, a few are
    /// asked in turn, to hear of a close sooner.
    pub fn claim(&self, now: Instant) -> Option<Vec<Arc<Endpoint>>> {
        let next = |due| (due <= self.millis(now)).then(|| self.millis(now + limits::POLL_GAP));
        self.due.fetch_update(Relaxed, Relaxed, next).ok().filter(|_| !self.endpoints.is_empty())?;
        let (all, wall) = (self.endpoints.len(), crate::now());
        let is_recent = self.is_fresh(wall) && self.is_fresh(wall + limits::POLL_STALE / 2);
        let width = if is_recent { limits::POLL_WIDTH.min(all) } else { all };
        let first = self.begun.fetch_add(1, Relaxed) * limits::POLL_WIDTH % all;
        Some(self.endpoints.iter().cycle().skip(first).take(width).cloned().collect())
    }

    /// A checkpoint that one validator gave is held against the others' at once.
    pub fn make_due(&self) {
        self.due.store(0, Relaxed);
    }

    /// Notes the end of a poll of all the endpoints.
    pub fn ended(&self, began: Time, is_enough: bool) {
        if is_enough {
            self.heard_since.store(began.0, Relaxed);
        } else if !self.is_fresh(crate::now()) {
            self.make_due();
        }
        self.has_failed.store(!is_enough, Relaxed);
        self.ended.notify_waiters();
    }

    pub fn next_end(&self) -> Notified<'_> {
        self.ended.notified()
    }

    /// Whether the last poll of all the endpoints found too few that have caught up.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    /// Whether a poll that began lately found enough.
    pub fn is_fresh(&self, now: Time) -> bool {
        let began = Time(self.heard_since.load(Relaxed));
        (began..began + limits::POLL_STALE).contains(&now)
    }
}
