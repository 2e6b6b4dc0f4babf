//! Makes sure that the store knows all that the log has, or can ever get, of its client's requests before anything is signed.
//!
//! A request that this store has forgotten, or that another store signed, may still be on its way. `spec/handover/src/gateway.rs`
//! models the rules that stop it:
//!
//! - No gateway signs a [`FENCE_STEP`] or more above a proved floor. So after a *fence* that is that far above the floor which it
//!   finds, every earlier request has its entry, or never will.
//! - A gateway commits such a fence before it first signs, and again whenever its store may have gone back.
//! - A store goes on only above a fence that it signed itself, and no floor above its [`Counter`] counts. So another store's fence
//!   voids all that this one can sign, until this one has fenced in its turn.
//! - Nothing is signed until every request below the fence that the store did not sign is among the [strays], or the
//!   operator has named it as lost.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use epochal_client::{Client, VerifiedReceipt};
use epochal_protocol::limits::FENCE_STEP;
use epochal_protocol::{Fenced, Operation, Outcome, Request, Sequence, codec};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::counter::Counter;
use crate::error::Error;
use crate::ledger::{TIMEOUT, is_missing};
use crate::metrics::Metrics;
use crate::order::State;
use crate::signed::{Signed, request_of};
use crate::signer::Signer;
use crate::store::keys::{Key, Lock, Table, under};
use crate::store::transactions::Store;
use crate::{strays, tag};

/// The most receipts that are fetched at once, and recorded in one commit.
const BATCH: usize = 256;
const SCAN_PAGE: usize = 4096;
/// Two stores that fence each other out each wait for a random part of this, so that one gets its orders through.
const MAX_BACKOFF_MILLIS: u64 = 500;
/// How long each receipt is asked for in the search for the end of a lost run. A slow answer only makes the run look shorter.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const PROBES: u64 = 64;

pub struct Recovery {
    store: Store,
    client: Client,
    signer: Signer,
    /// The first and the last of each run of sequences that the operator has given up.
    lost: Vec<[u64; 2]>,
    metrics: Arc<Metrics>,
    known: Mutex<Known>,
    migrated: tokio::sync::Mutex<Migrated>,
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

/// The sequences of the orders that a migrated store has, as far as they have been scanned. Those are no strays.
#[derive(Default)]
struct Migrated {
    sequences: HashSet<u64>,
    /// Another request may have the sequence of one that is pending, so its entry must be read.
    pending: HashMap<u64, Request>,
    after: Option<Key>,
}

impl Known {
    fn unfenced(&self, counter: Counter) -> Option<u64> {
        self.to_fence.filter(|&sequence| sequence >= counter.past_fence)
    }

    fn allows(&self, incarnation: u64, counter: Counter, orders: u64) -> bool {
        self.fenced_in == Some(incarnation)
            && self.unfenced(counter).is_none()
            && counter.unread_from.is_none()
            && counter.next + orders <= self.floor + FENCE_STEP
    }
}

impl Recovery {
    pub fn new(
        store: Store,
        client: Client,
        signer: Signer,
        lost: Vec<[u64; 2]>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self { store, client, signer, lost, metrics, known: Mutex::default(), migrated: Default::default() }
    }

    /// Takes note of the counter, which never falls unless the store has gone back.
    pub fn on_counter(&self, counter: Counter) {
        let mut known = self.known.lock();
        if counter.next < std::mem::replace(&mut known.counter, counter.next) {
            known.fenced_in = None;
        }
    }

    /// Whether so many orders may be signed, from the counter on.
    pub fn allows(&self, counter: Counter, orders: u64) -> bool {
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
    pub fn owes_a_fence(&self, counter: Counter) -> bool {
        self.known.lock().unfenced(counter).is_some()
    }

    /// Takes note of what got the sequence of a stored request.
    pub async fn on_taken(&self, taker: &VerifiedReceipt) -> Result<(), Error> {
        self.fence_off(sequence_of(taker));
        if let Outcome::Fenced(_) = taker.outcome() {
            return Ok(());
        }
        let (transaction, counter) = Counter::lock(&self.store).await?;
        let stray = (Signed::read_from(taker), sequence_of(taker) < counter.migrated_at);
        let mut writes = strays::add(&transaction, &[stray]).await?;
        writes.extend([Counter { has_strays: counter.has_strays || !writes.is_empty(), ..counter }.write()]);
        transaction.commit(writes).await.inspect(|()| _ = self.metrics.strays.inc())
    }

    /// Reads the floor again once half of the room above it is used, so that no order need wait for that.
    pub async fn follow_floor(&self, counter: Counter) -> Result<(), Error> {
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
                let unfenced = self.known.lock().unfenced(counter);
                if self.known.lock().fenced_in != incarnation {
                    self.fence().await?;
                    self.known.lock().fenced_in = incarnation;
                } else if let Some(sequence) = unfenced {
                    self.get_past(sequence).await?;
                } else if let Some(from) = counter.unread_from {
                    self.read_strays(from, counter).await?;
                } else {
                    return self.find_room(counter, orders).await;
                }
            }
        };
        let late =
            |_| Err(Error::Unavailable("the ledger has yet to tell all that this client has sent".into()));
        timeout(2 * TIMEOUT, Box::pin(work)).await.unwrap_or_else(late)
    }

    /// Fails if the floor is too low for so many more orders.
    async fn find_room(&self, counter: Counter, orders: u64) -> Result<(), Error> {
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
        let sign = move || signer.sign(sequence, &Operation::Fence, Some(tag::fence_trailer()));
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
        self.on_counter(counter);
        counter.pass(fence);
        transaction.commit([counter.write()].into()).await?;
        self.on_counter(counter);
        self.raise_floor(fence + 1);
        Ok(())
    }

    /// Reads the first of the unread sequences, all of which are used or voided.
    async fn read_strays(&self, from: u64, counter: Counter) -> Result<(), Error> {
        // A run that is named as lost is read like any other up to its first missing request, since the setting may be stale.
        let named = self.lost.iter().find(|[first, last]| (first..=last).contains(&&from));
        let bound = match named {
            Some([_, last]) => last.saturating_add(1).min(counter.next),
            None => self
                .lost
                .iter()
                .map(|&[first, _]| first)
                .filter(|&first| first > from)
                .fold(counter.next, u64::min),
        };
        let is_lost = |answer: &Result<_, _>| named.is_some() && answer.as_ref().is_err_and(is_missing);
        let ask = |sequence| async move {
            (sequence, self.client.receipt(self.signer.id(sequence), TIMEOUT).await)
        };
        let check = async |(sequence, answer)| match answer {
            Ok(Some(receipt)) => Ok((sequence, receipt)),
            Ok(None) => {
                Err(Error::Unavailable(format!("no validator has given the entry of sequence {sequence}")))
            }
            Err(error) if is_missing(&error) => Err(self.explain_loss(sequence, bound).await),
            Err(error) => Err(Error::from(error)),
        };
        let mut migrated = self.migrated.lock().await;
        if from < counter.migrated_at {
            migrated.scan(&self.store).await?;
        } else {
            *migrated = Migrated::default();
        }
        let mut unread = (from..bound).filter(|each| !migrated.sequences.contains(each));
        let Some(first) = unread.next() else { return self.record(from, bound, &[]).await };
        let first = ask(first).await;
        if is_lost(&first.1) {
            return self.give_up(from, bound).await;
        }
        let first = check(first).await?;
        let mut rest = unread.filter(|&each| !first.1.entry.fences(self.signer.id(each)));
        let (batch, mut end) = (Vec::from_iter(rest.by_ref().take(BATCH)), rest.next().unwrap_or(bound));
        let mut read = Vec::new();
        for answer in join_all(batch.into_iter().map(ask)).await {
            if is_lost(&answer.1) {
                end = answer.0;
                break;
            }
            read.push(check(answer).await?);
        }
        // For a voided sequence, the receipt is that of the fence.
        let entries = [first].into_iter().chain(read).filter(|(sequence, it)| sequence_of(it) == *sequence);
        let entries = Vec::from_iter(
            entries.map(|(_, receipt)| receipt).filter(|it| !migrated.explains(request_of(it))),
        );
        self.record(from, end, &entries).await
    }

    /// Says which run of sequences below `end` no endpoint has. It only advises, since nothing proves that.
    async fn explain_loss(&self, first: u64, mut end: u64) -> Error {
        let lacks = |sequence| async move {
            self.client
                .receipt(self.signer.id(sequence), PROBE_TIMEOUT)
                .await
                .is_err_and(|error| is_missing(&error))
        };
        let mut last = first;
        while last + 1 < end {
            let step = (end - last).div_ceil(PROBES);
            let probes = Vec::from_iter((last + step..end).step_by(step as usize));
            let answers = join_all(probes.iter().copied().map(lacks)).await;
            let lacking = answers.into_iter().take_while(|&is_lacking| is_lacking).count();
            last += step * lacking as u64;
            end = probes.get(lacking).copied().unwrap_or(end);
        }
        Error::Unavailable(format!(
            "no endpoint has this client's requests {first} to {last}, which may have had any key; if they are gone for good, and \
             no caller will repeat an order of that time, add [{first}, {last}] to the gateway's `lost_sequences`"
        ))
    }

    /// Passes lost sequences, unless another gateway has. One may have been the fence of a signer that gives orders no tag.
    async fn give_up(&self, from: u64, end: u64) -> Result<(), Error> {
        let (transaction, counter) = Counter::lock(&self.store).await?;
        if counter.unread_from != Some(from) {
            return transaction.commit([].into()).await;
        }
        tracing::warn!(from, end, "passing lost requests, whose keys now count as new");
        let counter =
            Counter { unread_from: (end < counter.next).then_some(end), is_untagged: true, ..counter };
        transaction.commit([counter.write(), (Table::Keyless.key(&[]), Some(Vec::new()))].into()).await
    }

    /// Stores the entries of the sequences from `from` up to `end`, which are in order, unless another gateway has.
    async fn record(&self, from: u64, end: u64, entries: &[VerifiedReceipt]) -> Result<(), Error> {
        let ((transaction, mut counter), mut found) = (Counter::lock(&self.store).await?, Vec::new());
        if counter.unread_from != Some(from) {
            return transaction.commit([].into()).await;
        }
        for entry in entries {
            match entry.outcome() {
                Outcome::Fenced(_) if !tag::promises_tags(request_of(entry)) => counter.is_untagged = true,
                Outcome::Fenced(_) => counter.is_untagged &= !stops_all(entry),
                _ => found.push((Signed::read_from(entry), counter.is_untagged)),
            }
        }
        let mut writes = strays::add(&transaction, &found).await?;
        counter.has_strays |= !writes.is_empty();
        counter.unread_from = (end < counter.next).then_some(end);
        writes.extend([counter.write()]);
        transaction.commit(writes).await?;
        if !found.is_empty() {
            tracing::warn!(from, count = found.len(), "read requests that this store did not sign");
        }
        self.metrics.strays.inc_by(found.len() as u64);
        Ok(())
    }
}

impl Migrated {
    /// Whether a request of the log is a pending order, or the void that called one off.
    fn explains(&self, logged: &Request) -> bool {
        let pending = self.pending.get(&logged.id().sequence.0);
        pending.is_some_and(|pending| pending == logged || logged.operation() == Operation::Void)
    }

    /// Goes on from where the last call stopped.
    async fn scan(&mut self, store: &Store) -> Result<(), Error> {
        loop {
            let rows = store.scan(under(Table::Orders.key(&[]), self.after.clone()), SCAN_PAGE).await?;
            if rows.is_empty() {
                return Ok(());
            }
            for (key, stored) in rows {
                match codec::decode::<Signed>(&stored) {
                    Ok(signed) if signed.state == State::Pending => {
                        self.pending.insert(signed.sequence(), signed.request);
                    }
                    Ok(signed) => _ = self.sequences.insert(signed.sequence()),
                    // Its request is then read from the log, as a stray.
                    Err(_) => {}
                }
                self.after = Some(key);
            }
        }
    }
}

fn sequence_of(receipt: &VerifiedReceipt) -> u64 {
    request_of(receipt).id().sequence.0
}

/// Whether it is a fence above all that any gateway had signed. The floor that its signer read may have been stale, so only the one
/// that it found counts.
fn stops_all(receipt: &VerifiedReceipt) -> bool {
    matches!(receipt.outcome(), Outcome::Fenced(found) if found.floor.0 + FENCE_STEP <= sequence_of(receipt))
}

#[test]
fn nothing_is_signed_before_a_fence_or_where_the_next_fence_would_not_reach() {
    for floor in [1, FENCE_STEP - 1, FENCE_STEP, FENCE_STEP + 1] {
        let known = Known { fenced_in: Some(1), to_fence: Some(0), counter: floor, floor };
        let counter = Counter { next: floor, past_fence: 1, ..Counter::default() };
        assert!(known.allows(1, counter, FENCE_STEP));
        assert!(!known.allows(1, counter, Fenced::highest_over(Sequence(floor)).next().0 - floor));
        assert!(!known.allows(2, counter, 2) && !known.allows(1, Counter::default(), 2));
        assert!(!known.allows(1, Counter { unread_from: Some(0), ..counter }, 2));
    }
}
