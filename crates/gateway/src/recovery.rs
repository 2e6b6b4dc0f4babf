//! Makes sure, before anything is signed, that no request of the client is on its way which the store does not know.
//!
//! A request that this store has forgotten, or that another store signed, may still be on its way. `spec/handover/src/gateway.rs`
//! models the rules that stop it:
//!
//! - No gateway signs a [`FENCE_STEP`] or more above a proved floor. So after a *fence* that is that far above the floor which it
//!   finds, every earlier request has its entry, or never will.
//! - A gateway commits such a fence before it first signs, and again whenever its store may have gone back.
//! - A store goes on only above a fence that it signed itself, and no floor above its [`Counter`] counts. So another store's fence
//!   voids all that this one can sign, until this one has fenced in its turn.
//!
//! So no two requests get one sequence, and a key that is not found has no request that could still run.

use std::sync::Arc;
use std::time::Duration;

use epochal_client::{Client, VerifiedReceipt};
use epochal_protocol::limits::FENCE_STEP;
use epochal_protocol::{Fenced, Outcome, Sequence};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::counter::{Counter, Era};
use crate::error::Error;
use crate::ledger::TIMEOUT;
use crate::metrics::Metrics;
use crate::signed::{Signed, request_of, sequence_of};
use crate::signer::Signer;
use crate::store::keys::{Lock, Table};
use crate::store::transactions::Store;
use crate::{strays, tag};

/// Two stores that fence each other out each wait for a random part of this, so that one gets its orders through.
const MAX_BACKOFF_MILLIS: u64 = 500;

pub struct Recovery {
    store: Store,
    client: Client,
    signer: Signer,
    metrics: Arc<Metrics>,
    known: Mutex<Known>,
    /// Wakes the reader once a fence has left sequences unread.
    pub fenced: Arc<Notify>,
}

/// What this process knows. The store keeps none of it, since a backup would bring it back.
#[derive(Default)]
struct Known {
    /// The store's incarnation when this process began its last fence, unless there has since been cause for another.
    fenced_in: Option<u64>,
    /// The store needs a fence of its own at or above this sequence, which another signer has used or which can get no entry.
    to_fence: Option<u64>,
    /// The counter, as this process last read or wrote it under the lock.
    counter: u64,
    /// The highest floor that has been proved, and was not above the counter.
    floor: u64,
}

impl Known {
    fn unfenced(&self, counter: &Counter) -> Option<u64> {
        self.to_fence.filter(|&sequence| sequence >= counter.past_fence)
    }

    fn allows(&self, incarnation: u64, counter: &Counter, orders: u64) -> bool {
        self.fenced_in == Some(incarnation)
            && self.unfenced(counter).is_none()
            && counter.next + orders <= self.floor + FENCE_STEP
    }
}

impl Recovery {
    pub fn new(store: Store, client: Client, signer: Signer, metrics: Arc<Metrics>) -> Self {
        Self { store, client, signer, metrics, known: Mutex::default(), fenced: Arc::default() }
    }

    /// Takes note of the counter, which never falls unless the store has gone back.
    pub fn on_counter(&self, counter: &Counter) {
        let mut known = self.known.lock();
        if counter.next < std::mem::replace(&mut known.counter, counter.next) {
            known.fenced_in = None;
        }
    }

    /// Whether so many orders may be signed, from the counter on.
    pub fn allows(&self, counter: &Counter, orders: u64) -> bool {
        self.known.lock().allows(self.store.incarnation(), counter, orders)
    }

    /// Has this process commit a fence before it signs again.
    pub fn distrust(&self) {
        self.known.lock().fenced_in = None;
    }

    /// Has some gateway of the store commit a fence at or above this sequence before this one signs again.
    pub fn fence_off(&self, sequence: u64) {
        let mut known = self.known.lock();
        known.to_fence = known.to_fence.max(Some(sequence));
    }

    /// Whether a sequence waits to be [fenced off](Self::fence_off).
    pub fn owes_a_fence(&self, counter: &Counter) -> bool {
        self.known.lock().unfenced(counter).is_some()
    }

    /// Takes note of what got the sequence of a stored request.
    pub async fn on_taken(&self, taker: &VerifiedReceipt) -> Result<(), Error> {
        self.fence_off(sequence_of(taker));
        if let Outcome::Fenced(_) = taker.outcome() {
            return Ok(());
        }
        let (transaction, mut counter) = Counter::lock(&self.store).await?;
        let era = if sequence_of(taker) < counter.migrated_at { Era::Keyless } else { Era::Keyed };
        let stray = (Signed::read_from(taker), era);
        let mut writes = strays::add(&transaction, &[stray]).await?;
        counter.has_strays |= !writes.is_empty();
        writes.extend([counter.write()]);
        transaction.commit(writes).await.inspect(|()| _ = self.metrics.strays.inc())
    }

    /// Reads the floor again once half of the room above it is used, so that no order need wait for that.
    pub async fn follow_floor(&self, counter: &Counter) -> Result<(), Error> {
        if counter.next > self.known.lock().floor + FENCE_STEP / 2 {
            self.check_floor().await?;
        }
        Ok(())
    }

    /// Holds the floor against the counter, which must be read second. A higher floor shows that someone else has signed.
    pub async fn check_floor(&self) -> Result<(), Error> {
        let Sequence(floor) = self.read_floor().await?;
        if floor > Counter::read(&self.store).await?.next {
            self.fence_off(floor - 1);
        } else {
            self.raise_floor(floor);
        }
        Ok(())
    }

    fn raise_floor(&self, floor: u64) {
        let mut known = self.known.lock();
        known.floor = known.floor.max(floor);
    }

    async fn read_floor(&self) -> Result<Sequence, Error> {
        Ok(self.client.sequences(self.signer.sender, TIMEOUT).await?.floor)
    }

    /// Does what it takes for so many orders to be [allowed](Self::allows). If time runs out, the next call goes on from there.
    pub async fn catch_up(&self, orders: u64) -> Result<(), Error> {
        let work = async {
            loop {
                let (incarnation, counter) =
                    (Some(self.store.incarnation()), Counter::read(&self.store).await?);
                let unfenced = self.known.lock().unfenced(&counter);
                if self.known.lock().fenced_in != incarnation {
                    self.fence().await?;
                    self.known.lock().fenced_in = incarnation;
                } else if let Some(sequence) = unfenced {
                    self.get_past(sequence).await?;
                } else {
                    return self.find_room(&counter, orders).await;
                }
            }
        };
        let late = |_| Err(Error::Unavailable("the gateway has yet to commit its fence".into()));
        timeout(2 * TIMEOUT, Box::pin(work)).await.unwrap_or_else(late)
    }

    /// Fails if the floor is too low for so many more orders.
    async fn find_room(&self, counter: &Counter, orders: u64) -> Result<(), Error> {
        let end = counter.next + orders;
        if end > self.known.lock().floor + FENCE_STEP {
            self.check_floor().await?;
        }
        let floor = self.known.lock().floor;
        if end > floor + FENCE_STEP && !self.owes_a_fence(counter) {
            let why =
                format!("{FENCE_STEP} orders have been signed since sequence {floor}, which has no entry");
            return Err(Error::Unavailable(why));
        }
        Ok(())
    }

    /// A fence that another gateway of this store put at this sequence will do. If each called for another, they would never stop.
    async fn get_past(&self, sequence: u64) -> Result<(), Error> {
        if let Some(fence) = self.client.receipt(self.signer.id(sequence), TIMEOUT).await?
            && stops_all(&fence)
        {
            let own = self.store.get(Table::Fences.at(sequence_of(&fence))).await?;
            if own.is_some_and(|own| own == request_of(&fence).bytes()[..]) {
                return self.pass(sequence_of(&fence)).await;
            }
            tracing::warn!("a signer that does not share this store has fenced this client's requests");
            sleep(Duration::from_millis(tag::random() % MAX_BACKOFF_MILLIS)).await;
        }
        self.fence().await
    }

    /// Commits a fence above all that any gateway has signed so far. Only a receipt for these very bytes shows that it is not an old one.
    async fn fence(&self) -> Result<(), Error> {
        let mut taken = Vec::new();
        loop {
            let floor = self.read_floor().await?;
            let highest = Fenced::highest_over(floor).0;
            // If another signer has used the highest, the one below brings the next within reach.
            let free = [highest, highest - FENCE_STEP].into_iter().find(|each| !taken.contains(each));
            let blocked =
                || Error::Unavailable(format!("another signer has left a gap; void sequence {floor}"));
            let sequence = free.ok_or_else(blocked)?;
            if self.send_fence(sequence).await?.is_some_and(|receipt| stops_all(&receipt)) {
                return self.pass(sequence).await;
            }
            taken.push(sequence);
        }
    }

    /// Signs a new fence, and returns its receipt unless its sequence went to another request.
    async fn send_fence(&self, sequence: u64) -> Result<Option<VerifiedReceipt>, Error> {
        use epochal_client::Error::{CalledOff, SequenceTaken, Unknown};
        let failed =
            |why: String| Error::Unavailable(format!("the gateway must first commit a fence: {why}"));
        let signer = self.signer.clone();
        let sign = move || signer.sign_fence(sequence);
        let fence = tokio::task::spawn_blocking(sign).await.expect("signing does not panic")?;
        // If this replaces another gateway's which then gets the sequence, that costs one more fence.
        let own = (Table::Fences.at(sequence), Some(fence.bytes().to_vec()));
        self.store.begin(Lock::Signing).await?.commit([own].into()).await?;
        match self.client.submit(&fence, TIMEOUT).await {
            Ok(receipt) => Ok(Some(receipt)),
            Err(CalledOff(_) | SequenceTaken(_)) => Ok(None),
            Err(Unknown { reason, .. }) => Err(failed(reason)),
            Err(why) => Err(failed(why.to_string())),
        }
    }

    async fn pass(&self, fence: u64) -> Result<(), Error> {
        let (transaction, mut counter) = Counter::lock(&self.store).await?;
        self.on_counter(&counter);
        counter.pass(fence);
        transaction.commit([counter.write()].into()).await?;
        self.on_counter(&counter);
        self.raise_floor(fence + 1);
        self.fenced.notify_one();
        Ok(())
    }
}

/// Whether it is a fence above all that any gateway had signed. The floor that its signer read may have been stale, so only the one
/// that it found counts.
pub fn stops_all(receipt: &VerifiedReceipt) -> bool {
    matches!(receipt.outcome(), Outcome::Fenced(found) if found.floor.0 + FENCE_STEP <= sequence_of(receipt))
}

#[test]
fn nothing_is_signed_before_a_fence_or_where_the_next_fence_would_not_reach() {
    for floor in [1, FENCE_STEP - 1, FENCE_STEP, FENCE_STEP + 1] {
        let known = Known { fenced_in: Some(1), to_fence: Some(0), counter: floor, floor };
        let mut counter = Counter::default();
        (counter.next, counter.past_fence) = (floor, 1);
        assert!(known.allows(1, &counter, FENCE_STEP));
        assert!(!known.allows(1, &counter, Fenced::highest_over(Sequence(floor)).next().0 - floor));
        assert!(!known.allows(2, &counter, 2) && !known.allows(1, &Counter::default(), 2));
    }
}
