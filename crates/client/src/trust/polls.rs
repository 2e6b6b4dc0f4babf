//! What the clients with the same endpoints and token share of their polls. One of them asks for all.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use epochal_protocol::{Audience, Epoch, LightClient, Position, Time};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

use crate::transport::access::Options;
use crate::transport::attempt::AttemptError;
use crate::transport::endpoint::Endpoint;
use crate::trust::address_book::AddressBook;
use crate::trust::holders::LogHolders;
use crate::trust::owners::Owners;
use crate::vouching::{Outcome, Schedule, Witnesses, enough_of};

/// An error names at most so many endpoints that reject the token.
const NAMED_REJECTIONS: usize = 8;

pub struct CheckpointPoller {
    pub endpoints: Vec<Arc<Endpoint>>,
    /// The token decides which of them will talk to a client.
    pub token: Option<String>,
    /// Where the committee is, unless that is of no use to its clients.
    pub book: Option<Arc<AddressBook>>,
    pub owners: Owners,
    /// The ledger head under which the directory was last proved.
    pub directory_head: Mutex<(Epoch, Position)>,
    pub schedule: Schedule,
    pub holders: LogHolders,
    /// Why the last poll of all found too few, if it did.
    shortfall: Mutex<Option<Arc<str>>>,
    /// Whether too few of the profile's own endpoints vouched in that poll.
    is_profile_short: AtomicBool,
    ended: Notify,
}

impl CheckpointPoller {
    /// What these endpoints said in the polls of other lists counts.
    pub fn new(endpoints: Vec<Arc<Endpoint>>, options: &Options, book: Option<AddressBook>) -> Self {
        let key = options.credential();
        let name =
            |it: Audience| key.as_ref().map_or_else(|| it.to_string(), |key| key.token_for(&it).to_string());
        let mut times = Vec::from_iter(endpoints.iter().map(|each| each.caught_up_at.load(Relaxed)));
        times.sort_unstable();
        let enough = times.len().checked_sub(enough_of(times.len())).and_then(|nth| times.get(nth));
        Self {
            owners: Owners::new(endpoints.iter().filter_map(|each| Audience::of(&each.url)).map(name)),
            holders: LogHolders::new(&endpoints),
            endpoints,
            token: options.token.clone(),
            book: book.map(Arc::new),
            directory_head: Mutex::default(),
            schedule: Schedule::vouched_at(Time(enough.copied().unwrap_or_default())),
            shortfall: Mutex::default(),
            is_profile_short: false.into(),
            ended: Notify::new(),
        }
    }

    /// All who may vouch now.
    pub fn witnesses(&self, trust: &LightClient) -> Witnesses<Arc<Endpoint>> {
        let committee = self.book.as_ref().map(|book| book.committee(trust, &self.owners));
        Witnesses {
            profile: self.endpoints.clone(),
            committee: committee.unwrap_or_default(),
            now: crate::now(),
        }
    }

    /// Notes the end of a poll of all the endpoints.
    pub fn on_ended(&self, began: Time, outcome: &Outcome<Arc<Endpoint>>) {
        let shortfall = outcome.verdict.and_then(Result::err);
        let rejecting = outcome.rejecting.iter().take(NAMED_REJECTIONS).map(|each| each.url.as_str());
        let advice = match Vec::from_iter(rejecting).join(", ") {
            none if none.is_empty() => {
                "If banks have left or moved, put their present endpoints in the profile".into()
            }
            urls => format!(
                "This credential is rejected at {urls}: have it listed there, or take those out of the profile"
            ),
        };
        *self.shortfall.lock() = shortfall.map(|shortfall| format!("{shortfall}. {advice}").into());
        let own = outcome.vouching.iter().filter(|each| each.listed.is_none()).count();
        self.is_profile_short.store(own < enough_of(self.endpoints.len()), Relaxed);
        self.schedule.on_ended(began, crate::now(), shortfall.is_none());
        self.ended.notify_waiters();
    }

    pub fn next_end(&self) -> Notified<'_> {
        self.ended.notified()
    }

    /// Whether the last poll of all needed the committee's endpoints.
    pub fn is_profile_short(&self) -> bool {
        self.is_profile_short.load(Relaxed)
    }

    /// The error for an answer that too few have vouched for.
    pub fn unconfirmed(&self) -> AttemptError {
        let why = self.shortfall.lock().clone();
        AttemptError::Unconfirmed(why.unwrap_or_else(|| "they are slow to answer".into()))
    }
}
