//! Ties each idempotency key to one signed request, for all the gateways on a store.
//!
//! The ledger runs each sequence once, so an order is carried out twice only if two requests are sent for it and both get an entry.
//! These rules prevent that:
//!
//! - An order is looked up, signed and stored under one lock, and a request is sent only once the store has it.
//! - A stored request is replaced only when a receipt shows that another request got its sequence, or that a fence voided it.
//! - Nothing is signed while the store may have forgotten an order, as [`Recovery`] tells.
//!
//! The sequences come from the store, in the same transaction, so a crash leaves no gap. Whichever gateway is up sends what is pending.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use epochal_client::{Client, SignError, Signer, SigningKey};
use epochal_protocol::{
    Operation, Position, PublicKey, Request, RequestId, Sender, Sequence, Signature, Time, codec,
};
use futures_util::future::join_all;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::error::Error;
use crate::metrics::Metrics;
use crate::order::State;
use crate::recovery::{Recovery, Stray};
use crate::signed::{Signed, Terms, Trace, logged, state_of};
use crate::store::keys::{Key, Lock, Table, Value, Writes, count};
use crate::store::transactions::Store;

/// The most orders in one commit.
const MAX_BATCH: usize = 1024;
/// A hardware module takes milliseconds for each signature, and the lock is held meanwhile.
const MAX_BATCH_IN_MODULE: usize = 32;
/// The most threads that sign one group, and the fewest signatures that are worth waking one for.
const SIGNING_THREADS: usize = 4;
const MIN_SHARE: usize = 12;
/// Outcomes are gathered for this long. No caller waits for their commit.
const OUTCOMES_GAP: Duration = Duration::from_millis(10);
const SWEEP_GAP: Duration = Duration::from_secs(1);
/// The most pending orders that one sweep sends, and the time that it gives them.
const MAX_SWEPT: usize = 4096;
const SWEEP_TIMEOUT: Duration = Duration::from_secs(3);

/// An order that is ready to be signed.
pub struct Draft {
    pub terms: Terms,
    pub operation: Operation,
    pub deadline: Option<Time>,
}

struct Placing {
    key: Key,
    draft: Draft,
    /// The request that has lost its sequence, and the position at which it did.
    lost: Option<(Request, Position)>,
}

type Placed = Result<Signed, Error>;

pub struct Outbox {
    store: Store,
    client: Client,
    sender: Sender,
    signer: Arc<Signer>,
    metrics: Arc<Metrics>,
    placings: mpsc::Sender<(Placing, oneshot::Sender<Placed>)>,
    outcomes: mpsc::Sender<(Key, Signed)>,
    recovery: Recovery,
}

impl Outbox {
    pub fn start(
        store: Store,
        client: Client,
        (sender, key): (Sender, SigningKey),
        metrics: Arc<Metrics>,
        tasks: &mut JoinSet<()>,
    ) -> Arc<Self> {
        let ((placings, unsigned), (outcomes, unwritten)) =
            (mpsc::channel(MAX_BATCH), mpsc::channel(64 * MAX_BATCH));
        let limit = if matches!(key, SigningKey::Local(_)) { MAX_BATCH } else { MAX_BATCH_IN_MODULE };
        let signer = Arc::new(Signer::new(client.network().id(), key, sender, Sequence(0)));
        let recovery = Recovery::new(store.clone(), client.clone(), sender, signer.clone(), metrics.clone());
        let outbox = Arc::new(Self { store, client, sender, signer, metrics, placings, outcomes, recovery });
        tasks.spawn(outbox.clone().sign_in_groups(unsigned, limit));
        tasks.spawn(outbox.clone().write_outcomes(unwritten));
        tasks.spawn(outbox.clone().sweep());
        outbox
    }

    pub async fn stored(&self, key: &Key) -> Result<Option<Signed>, Error> {
        Ok(self.store.get(key.clone()).await?.map(|bytes| codec::decode(&bytes)).transpose()?)
    }

    /// What is stored under the key. If nothing is, the draft is signed and stored first.
    pub async fn place(&self, key: Key, draft: Draft) -> Placed {
        // One that cannot be signed must not fail the rest of its group.
        let body = Request::body_of(
            RequestId { sender: self.sender, sequence: Sequence(0) },
            &draft.operation,
            draft.deadline,
        );
        Request::assemble(PublicKey::ZERO, &body, Signature::ZERO).map_err(|flaw| Error::Invalid(flaw.0))?;
        self.enqueue(Placing { key, draft, lost: None }).await
    }

    async fn enqueue(&self, placing: Placing) -> Placed {
        let ((reply, answer), began) = (oneshot::channel(), Instant::now());
        _ = self.placings.send((placing, reply)).await;
        let placed =
            answer.await.unwrap_or_else(|_| Err(Error::Unavailable("the gateway is stopping".into())));
        self.metrics.storing.observe(began.elapsed().as_secs_f64());
        placed
    }

    /// Sends a stored order until it has an outcome.
    pub async fn settle(&self, key: Key, mut signed: Signed, timeout: Duration) -> Placed {
        let began = Instant::now();
        while signed.state == State::Pending {
            signed.state =
                match self.client.submit(&signed.request, timeout.saturating_sub(began.elapsed())).await {
                    Ok(receipt) => state_of(&receipt),
                    Err(epochal_client::Error::CalledOff(void)) => State::CalledOff(logged(&void)),
                    Err(epochal_client::Error::SequenceTaken(taker)) => {
                        Box::pin(self.recovery.on_taken(&taker)).await?;
                        signed = Box::pin(self.sign_again(key.clone(), signed, taker.entry.position)).await?;
                        continue;
                    }
                    Err(error) => return Err(error.into()),
                };
            self.metrics.settling.observe(began.elapsed().as_secs_f64());
            // If there is no room, a sweep finds the outcome again.
            _ = self.outcomes.try_send((key.clone(), signed.clone()));
        }
        Ok(signed)
    }

    async fn sign_again(&self, key: Key, Signed { terms, request, .. }: Signed, at: Position) -> Placed {
        let operation = match request.details() {
            Some(details) => request.operation().with(*details),
            None => request.operation(),
        };
        let draft = Draft { terms, operation, deadline: request.deadline() };
        self.enqueue(Placing { key, draft, lost: Some((request, at)) }).await
    }

    /// The orders that arrive during one commit share the next.
    async fn sign_in_groups(
        self: Arc<Self>,
        mut queue: mpsc::Receiver<(Placing, oneshot::Sender<Placed>)>,
        limit: usize,
    ) {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, limit).await > 0 {
            let (placings, replies): (_, Vec<_>) = batch.drain(..).unzip();
            let placed = self.sign_and_store(placings).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot store orders");
                vec![Err(error); replies.len()]
            });
            for (reply, placed) in replies.into_iter().zip(placed) {
                _ = reply.send(placed);
            }
        }
    }

    async fn sign_and_store(&self, placings: Vec<Placing>) -> Result<Vec<Placed>, Error> {
        let (keys, counter) =
            (Vec::from_iter(placings.iter().map(|it| it.key.clone())), Table::NextSequence.key(&[]));
        let traces = Vec::from_iter(placings.iter().filter_map(|it| it.draft.terms.trace.map(Trace::key)));
        let (transaction, mut stored, first) = loop {
            let transaction = self.store.begin(Lock::Signing).await?;
            let mut stored =
                transaction.get_many(keys.iter().chain(&traces).chain([&counter]).cloned().collect()).await?;
            let first = count(stored.pop().flatten())?;
            self.recovery.on_counter(first);
            if self.recovery.allows(first..first + keys.len() as u64) {
                break (transaction, stored, first);
            }
            // The other gateways must not wait while this one asks the ledger.
            drop(transaction);
            self.recovery.catch_up(keys.len() as u64).await?;
        };
        let mut strays = stored.split_off(keys.len()).into_iter();

        let (mut placed, mut unsigned, mut writes) = (HashMap::new(), Vec::new(), Writes::new());
        for (Placing { key, draft, lost }, stored) in placings.into_iter().zip(stored) {
            let is_lost = |earlier: &Signed| lost.as_ref().is_some_and(|(lost, _)| *lost == earlier.request);
            let stray = draft.terms.trace.and_then(|_| strays.next().flatten());
            match stored.map(|bytes| codec::decode(&bytes).map_err(Error::from)) {
                Some(earlier) if !earlier.as_ref().is_ok_and(is_lost) => {
                    _ = placed.entry(key).or_insert(earlier)
                }
                // The same key may come several times in one group.
                _ if writes.contains_key(&key) => {}
                _ => {
                    writes
                        .extend(lost.iter().map(|(lost, _)| (Table::Pending.at(lost.id().sequence.0), None)));
                    let lost_at = lost.map(|(_, at)| at);
                    let adopted =
                        stray.and_then(|bytes| Stray::adopt(&bytes, draft.terms, lost_at).transpose());
                    // An order in doubt frees its key, unless it is marked as new. A mere repetition would then pay again.
                    if !(draft.terms.is_new && matches!(adopted, Some(Err(_)))) {
                        writes.insert(key.clone(), adopted.iter().flatten().next().map(codec::encode));
                    }
                    match adopted {
                        Some(adopted) => _ = placed.insert(key, adopted),
                        None => unsigned.push((key, Sequence(first + unsigned.len() as u64), draft)),
                    }
                }
            }
        }
        let count = unsigned.len() as u64;
        for (key, signed) in self.sign(unsigned).await? {
            writes.insert(Table::Pending.at(signed.request.id().sequence.0), Some(key.clone()));
            writes.insert(key.clone(), Some(codec::encode(&signed)));
            placed.insert(key, Ok(signed));
        }
        writes.insert(counter, Some(codec::encode(&(first + count))));
        transaction.commit(writes).await?;
        self.recovery.on_counter(first + count);
        self.metrics.commits.inc();
        self.metrics.signed.inc_by(count);
        Ok(keys.iter().map(|key| placed[key].clone()).collect())
    }

    /// Signs all of them or none, so as to leave no gap. The lock is held meanwhile, so several threads share the work.
    async fn sign(&self, mut unsigned: Vec<(Key, Sequence, Draft)>) -> Result<Vec<(Key, Signed)>, Error> {
        let (share, mut threads) = (unsigned.len().div_ceil(SIGNING_THREADS).max(MIN_SHARE), JoinSet::new());
        while !unsigned.is_empty() {
            let (own, signer) =
                (unsigned.split_off(unsigned.len().saturating_sub(share)), self.signer.clone());
            let sign = move |(key, sequence, Draft { terms, operation, deadline })| {
                let request = signer.sign_under(sequence, &operation, deadline)?;
                Ok::<_, SignError>((key, Signed { terms, request, state: State::Pending }))
            };
            threads.spawn_blocking(|| Vec::from_iter(own.into_iter().map(sign)));
        }
        let signed: Result<_, _> = threads.join_all().await.into_iter().flatten().collect();
        signed.map_err(|error| Error::Unavailable(error.to_string()))
    }

    async fn write_outcomes(self: Arc<Self>, mut queue: mpsc::Receiver<(Key, Signed)>) {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, MAX_BATCH).await > 0 {
            let (mut writes, is_full) = (Writes::new(), batch.len() == MAX_BATCH);
            for (key, signed) in batch.drain(..) {
                writes.insert(Table::Pending.at(signed.request.id().sequence.0), None);
                writes.insert(key, Some(codec::encode(&signed)));
            }
            if let Err(error) = async { self.store.begin(Lock::Outcomes).await?.commit(writes).await }.await {
                tracing::warn!(%error, "cannot store outcomes, so they will be fetched again");
            }
            if !is_full {
                sleep(OUTCOMES_GAP).await;
            }
        }
    }

    /// Sends whatever has been pending since the sweep before. Its caller may have gone, or its gateway.
    async fn sweep(self: Arc<Self>) {
        let mut due = 0..0;
        loop {
            match self.send_overdue(&mut due).await {
                Ok(MAX_SWEPT) => continue,
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, "orders may be pending"),
            }
            sleep(SWEEP_GAP).await;
        }
    }

    /// Sends the first of the pending orders with these sequences, says how many they were, and moves the range on.
    async fn send_overdue(&self, due: &mut std::ops::Range<u64>) -> Result<usize, Error> {
        let next = count(self.store.get(Table::NextSequence.key(&[])).await?)?;
        let rows =
            self.store.scan(Table::Pending.at(due.start)..Table::Pending.at(due.end), MAX_SWEPT).await?;
        let lowest = rows.first().and_then(|(key, _)| key.last_chunk().copied()).map(u64::from_be_bytes);
        *due = lowest.unwrap_or(due.end).min(next)..next;
        self.metrics.overdue.set(rows.len() as i64);

        let keys = Vec::from_iter(rows.into_iter().map(|(_, key)| key));
        let stored = self.store.get_many(keys.clone()).await?;
        let send = |(key, stored): (Key, Option<Value>)| async {
            self.settle(key, codec::decode(&stored.unwrap_or_default())?, SWEEP_TIMEOUT).await
        };
        let sending = join_all(keys.into_iter().zip(stored).map(send));
        // If the floor cannot be read, the order that finds no room says so.
        let (sent, _) = tokio::join!(sending, self.recovery.follow_floor(next));
        sent.into_iter().try_fold(0, |count, sent| sent.map(|_| count + 1))
    }
}
