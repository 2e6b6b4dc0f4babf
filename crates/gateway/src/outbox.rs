//! Ties each idempotency key to one signed request, for all the gateways on a store.
//!
//! The ledger runs each sequence once, so an order is carried out twice only if two requests are sent for it and both get an entry.
//! These rules prevent that:
//!
//! - An order is looked up, signed and stored under one lock, and a request is sent only once the store has it.
//! - A stored request is replaced only when a receipt shows that another request got its sequence, or that a fence voided it.
//! - Nothing is signed while the log may have a request that the store lacks, as [`Recovery`] tells.
//! - Nothing is signed for a key whose [`Tag`] is on such a request, as [`History`] tells.
//!
//! The sequences come from the store, in the same transaction, so a crash leaves no gap. Whichever gateway is up sends what is pending.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use epochal_client::{Client, Code, SigningKey};
use epochal_protocol::{PublicKey, Request, Sender, Signature, Time, codec};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::caller::Caller;
use crate::counter::Counter;
use crate::error::Error;
use crate::history::{Finding, History, Query};
use crate::metrics::Metrics;
use crate::order::State;
use crate::owners::Owners;
use crate::recovery::Recovery;
use crate::signed::{Draft, Signed, state_of};
use crate::signer::Signer;
use crate::store::keys::{Key, Lock, Table, Value, Writes, under};
use crate::store::transactions::{Store, Transaction};
use crate::tag::{Purpose, Tag, parts_of};

/// The most orders in one commit.
const MAX_BATCH: usize = 1024;
/// A hardware module takes milliseconds for each signature, and the lock is held meanwhile.
const MAX_BATCH_IN_MODULE: usize = 32;
/// How long a group should take in a module. PostgreSQL takes a transaction that is idle for five seconds for a frozen gateway's.
const GROUP_TIME_IN_MODULE: Duration = Duration::from_secs(2);
/// The most threads that sign one group, and the fewest signatures that are worth waking one for.
const SIGNING_THREADS: usize = 4;
const MIN_SHARE: usize = 12;
/// Outcomes are gathered for this long. No caller waits for their commit.
const OUTCOMES_GAP: Duration = Duration::from_millis(10);
const SWEEP_GAP: Duration = Duration::from_secs(1);
/// The most pending orders that one sweep sends, and the time that it gives them.
const MAX_SWEPT: usize = 4096;
const SWEEP_TIMEOUT: Duration = Duration::from_secs(3);

struct Placing {
    key: Key,
    /// Without one, the key is only looked up.
    draft: Option<Draft>,
    /// The request that has lost its sequence.
    lost: Option<Box<Signed>>,
    /// Whether the draft is only held against the history, and not signed.
    is_trial: bool,
}

type Placed = Result<Signed, Error>;
type Found = Result<Option<Signed>, Error>;

pub struct Outbox {
    store: Store,
    client: Client,
    signer: Signer,
    owners: Owners,
    metrics: Arc<Metrics>,
    placings: mpsc::Sender<(Placing, oneshot::Sender<Found>)>,
    outcomes: mpsc::Sender<(Key, Signed)>,
    recovery: Recovery,
    /// The most orders in the next group. In a module it follows how long the last signatures took.
    group_limit: AtomicUsize,
    /// Why no order can be taken. The sweep keeps trying, so this ends even if no caller comes.
    hindrance: Mutex<Option<String>>,
    /// Whether the ledger last showed another key for the client, or none.
    has_wrong_key: AtomicBool,
}

impl Outbox {
    pub async fn start(
        store: Store,
        client: Client,
        (sender, key): (Sender, SigningKey),
        callers: &[Caller],
        lost_sequences: Vec<[u64; 2]>,
        metrics: Arc<Metrics>,
        tasks: &mut JoinSet<()>,
    ) -> anyhow::Result<Arc<Self>> {
        Counter::migrate(&store).await?;
        let (owners, hindrance) = (Owners::enrol(&store, callers).await?, Mutex::default());
        let ((placings, unsigned), (outcomes, unwritten)) =
            (mpsc::channel(MAX_BATCH), mpsc::channel(64 * MAX_BATCH));
        let group_limit = if matches!(key, SigningKey::Local(_)) { MAX_BATCH } else { 1 }.into();
        let signer = Signer { network: client.network().id(), sender, key };
        let recovery =
            Recovery::new(store.clone(), client.clone(), signer.clone(), lost_sequences, metrics.clone());
        let outbox = Arc::new(Self {
            store,
            client,
            signer,
            owners,
            metrics,
            placings,
            outcomes,
            recovery,
            group_limit,
            hindrance,
            has_wrong_key: false.into(),
        });
        tasks.spawn(outbox.clone().sign_in_groups(unsigned));
        tasks.spawn(outbox.clone().write_outcomes(unwritten));
        tasks.spawn(outbox.clone().sweep());
        tasks.spawn(outbox.clone().watch_key());
        Ok(outbox)
    }

    pub fn sender(&self) -> Sender {
        self.signer.sender
    }

    pub fn hindrance(&self) -> Option<String> {
        let wrong_key = || {
            self.has_wrong_key.load(Relaxed).then(|| "the client's key has been replaced or revoked".into())
        };
        self.hindrance.lock().clone().or_else(wrong_key)
    }

    pub async fn stored(&self, key: &Key) -> Found {
        Ok(self.store.get(key.clone()).await?.map(|bytes| codec::decode(&bytes)).transpose()?)
    }

    /// The key's request, unless neither the store nor the log has one.
    pub async fn find(&self, key: &Key) -> Found {
        self.find_for(key, None).await
    }

    /// The same, but it fails if the key has none and the draft would be in doubt.
    pub async fn find_for(&self, key: &Key, draft: Option<Draft>) -> Found {
        draft.iter().try_for_each(|draft| self.check_form(draft))?;
        if let Some(signed) = self.stored(key).await? {
            return Ok(Some(signed));
        }
        self.recovery.check_floor().await?;
        self.enqueue(Placing { key: key.clone(), draft, lost: None, is_trial: true }).await
    }

    /// The key's request, as far as [`Self::place`] would know of it. This takes no word from the ledger while the store is sound.
    pub async fn peek(&self, key: &Key) -> Found {
        if let Some(signed) = self.stored(key).await? {
            return Ok(Some(signed));
        }
        self.enqueue(Placing { key: key.clone(), draft: None, lost: None, is_trial: true }).await
    }

    /// The key's request. If it has none, the draft is signed and stored first.
    pub async fn place(&self, key: Key, draft: Draft) -> Placed {
        self.check_form(&draft)?;
        self.place_over(key, draft, None).await
    }

    /// A draft that cannot be signed must not fail the rest of its group.
    fn check_form(&self, draft: &Draft) -> Result<(), Error> {
        let body = Request::body_with_nonce(self.signer.id(0), &draft.operation, Time(0), [0; _]);
        Request::assemble(PublicKey::ZERO, &body, Signature::ZERO).map_err(|flaw| Error::Invalid(flaw.0))?;
        Ok(())
    }

    async fn place_over(&self, key: Key, draft: Draft, lost: Option<Box<Signed>>) -> Placed {
        Ok(self
            .enqueue(Placing { key, draft: Some(draft), lost, is_trial: false })
            .await?
            .expect("a draft gets a request"))
    }

    async fn enqueue(&self, placing: Placing) -> Found {
        let ((reply, answer), began) = (oneshot::channel(), Instant::now());
        _ = self.placings.send((placing, reply)).await;
        let placed =
            answer.await.unwrap_or_else(|_| Err(Error::Unavailable("the gateway is stopping".into())));
        self.metrics.storing.observe(began.elapsed().as_secs_f64());
        placed
    }

    /// Sends a stored request until its key has an outcome. `is_new` is that of the [`Draft`] with which it would be signed again.
    pub async fn settle(&self, key: Key, mut signed: Signed, is_new: bool, timeout: Duration) -> Placed {
        let began = Instant::now();
        while signed.state == State::Pending {
            let is_voided =
                match self.client.submit(&signed.request, timeout.saturating_sub(began.elapsed())).await {
                    Ok(receipt) => {
                        signed.state = state_of(&receipt);
                        self.metrics.settling.observe(began.elapsed().as_secs_f64());
                        // If there is no room, a sweep finds the outcome again.
                        _ = self.outcomes.try_send((key, signed.clone()));
                        break;
                    }
                    Err(epochal_client::Error::CalledOff(_)) => true,
                    Err(epochal_client::Error::SequenceTaken(taker)) => {
                        Box::pin(self.recovery.on_taken(&taker)).await?;
                        false
                    }
                    Err(error) => return Err(self.on_unsent(&signed, error)),
                };
            signed = Box::pin(self.sign_again(key.clone(), signed, is_voided, is_new)).await?;
        }
        Ok(signed)
    }

    /// A request whose signing key has been replaced can get no entry, and only a fence frees its order to be signed again.
    /// The validators may be wrong, which costs a fence.
    fn on_unsent(&self, signed: &Signed, error: epochal_client::Error) -> Error {
        use epochal_client::Error::{Declined, Unknown};
        if matches!(error, Declined { code: Code::WrongKey, .. } | Unknown { code: Some(Code::WrongKey), .. })
        {
            if signed.request.key() == self.signer.key.public() {
                self.recovery.distrust();
                *self.hindrance.lock() = Some(error.to_string());
            } else {
                self.recovery.fence_off(signed.sequence());
            }
        }
        error.into()
    }

    /// A void has no tag, so the order that it calls off has no outcome until the log has a request that says so.
    async fn sign_again(&self, key: Key, lost: Signed, is_voided: bool, is_new: bool) -> Placed {
        let tagged = Tag::at(self.sender(), &key).and_then(|tag| tag.purpose_of(&lost.request));
        let purpose = match tagged.unwrap_or(Purpose::order(lost.request.deadline())) {
            Purpose::Order(_) if is_voided => Purpose::CallOff,
            purpose => purpose,
        };
        let draft = Draft { is_new, ..lost.draft(purpose) };
        self.place_over(key, draft, Some(Box::new(lost))).await
    }

    /// The orders that arrive during one commit share the next.
    async fn sign_in_groups(self: Arc<Self>, mut queue: mpsc::Receiver<(Placing, oneshot::Sender<Found>)>) {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, self.group_limit.load(Relaxed)).await > 0 {
            let (placings, replies): (_, Vec<_>) = batch.drain(..).unzip();
            let placed = self.place_group(placings).await;
            *self.hindrance.lock() = placed.as_ref().err().map(|error| match error {
                Error::Unavailable(why) => why.clone(),
                other => other.to_string(),
            });
            let placed = placed.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot store orders");
                vec![Err(error); replies.len()]
            });
            for (reply, placed) in replies.into_iter().zip(placed) {
                _ = reply.send(placed);
            }
        }
    }

    async fn place_group(&self, placings: Vec<Placing>) -> Result<Vec<Found>, Error> {
        // A store that has failed may come back older, and only a fence shows that a key which has failed signs again.
        let distrust = |_: &Error| self.recovery.distrust();
        loop {
            let (transaction, counter, stored) = self.lock(&placings).await.inspect_err(distrust)?;
            self.recovery.on_counter(counter);
            if self.recovery.allows(counter, placings.len() as u64) {
                return self
                    .sign_and_store(transaction, counter, placings, stored)
                    .await
                    .inspect_err(distrust);
            }
            // The other gateways must not wait while this one asks the ledger.
            drop(transaction);
            self.recovery.catch_up(placings.len() as u64).await?;
        }
    }

    /// Takes the signing lock, and reads the counter and what each key has.
    async fn lock(&self, placings: &[Placing]) -> Result<(Transaction, Counter, Vec<Option<Value>>), Error> {
        let keys = placings.iter().map(|it| it.key.clone()).chain([Counter::key()]).collect();
        let transaction = self.store.begin(Lock::Signing).await?;
        let mut stored = transaction.get_many(keys).await?;
        Ok((transaction, Counter::decode(stored.pop().flatten())?, stored))
    }

    async fn sign_and_store(
        &self,
        transaction: Transaction,
        mut counter: Counter,
        placings: Vec<Placing>,
        stored: Vec<Option<Value>>,
    ) -> Result<Vec<Found>, Error> {
        let keys = Vec::from_iter(placings.iter().map(|it| it.key.clone()));
        let (mut placed, mut open, mut writes) = (HashMap::<Key, Placed>::new(), Vec::new(), Writes::new());
        for (placing, stored) in placings.into_iter().zip(stored) {
            let is_lost = |it: &Signed| placing.lost.as_ref().is_some_and(|lost| lost.request == it.request);
            match stored.map(|bytes| codec::decode(&bytes).map_err(Error::from)) {
                Some(earlier) if !earlier.as_ref().is_ok_and(is_lost) => {
                    _ = placed.insert(placing.key, earlier)
                }
                _ => open.push(placing),
            }
        }

        let mut findings = self.consult_history(&transaction, counter, &open, &mut writes).await?.into_iter();
        let mut unsigned = Vec::new();
        for Placing { key, draft, lost, is_trial } in open {
            let finding = parts_of(&key).and_then(|_| findings.next()).unwrap_or(Finding::Nothing);
            if let Some(lost) = &lost {
                let is_undecided = matches!(finding, Finding::InDoubt(_)) && !writes.contains_key(&key);
                writes.insert(Table::Pending.at(lost.sequence()), None);
                writes.insert(Table::Undecided.key(&[&key]), is_undecided.then(Vec::new));
            }
            match (finding, if is_trial { None } else { draft }) {
                // The same key may come several times in one group.
                _ if writes.contains_key(&key) => {}
                (Finding::Nothing, None) => {}
                (Finding::Nothing, Some(draft)) => {
                    writes.insert(key.clone(), None);
                    unsigned.push((key, counter.next + unsigned.len() as u64, draft));
                }
                (Finding::Logged(signed), _) => {
                    writes.insert(key.clone(), Some(codec::encode(&signed)));
                    placed.insert(key, Ok(signed));
                }
                (Finding::InDoubt(doubt), _) => {
                    if let (Some(_), Some((caller, key))) = (lost, parts_of(&key)) {
                        tracing::warn!(caller, key, %doubt, "a stored order waits for its caller's word");
                    }
                    placed.insert(key, Err(doubt));
                }
            }
        }
        let (count, began) = (unsigned.len() as u64, Instant::now());
        for (key, signed) in self.sign(unsigned).await? {
            writes.insert(Table::Pending.at(signed.sequence()), Some(key.clone()));
            writes.insert(key.clone(), Some(codec::encode(&signed)));
            placed.insert(key, Ok(signed));
        }
        if count > 0 && !matches!(self.signer.key, SigningKey::Local(_)) {
            let fitting = count as f64 * GROUP_TIME_IN_MODULE.div_duration_f64(began.elapsed());
            self.group_limit.store((fitting as usize).clamp(1, MAX_BATCH_IN_MODULE), Relaxed);
        }
        counter.next += count;
        if count > 0 {
            writes.extend([counter.write()]);
        }
        transaction.commit(writes).await?;
        self.recovery.on_counter(counter);
        self.metrics.commits.inc();
        self.metrics.signed.inc_by(count);
        Ok(keys.iter().map(|key| placed.get(key).cloned().transpose()).collect())
    }

    /// A finding for each placing but those of proofs.
    async fn consult_history(
        &self,
        transaction: &Transaction,
        Counter { has_strays, .. }: Counter,
        placings: &[Placing],
        writes: &mut Writes,
    ) -> Result<Vec<Finding>, Error> {
        let queries = Vec::from_iter(placings.iter().filter_map(|it| {
            let (owner, key) = parts_of(&it.key)?;
            Some(Query { owner, key, draft: it.draft.as_ref(), lost: it.lost.as_deref() })
        }));
        History { transaction, sender: self.sender(), owners: &self.owners, has_strays }
            .find(&queries, writes)
            .await
    }

    /// Signs all of them or none, so as to leave no gap. The lock is held meanwhile, so several threads share the work.
    async fn sign(&self, mut unsigned: Vec<(Key, u64, Draft)>) -> Result<Vec<(Key, Signed)>, Error> {
        let (share, mut threads) = (unsigned.len().div_ceil(SIGNING_THREADS).max(MIN_SHARE), JoinSet::new());
        while !unsigned.is_empty() {
            let (own, signer) =
                (unsigned.split_off(unsigned.len().saturating_sub(share)), self.signer.clone());
            let sign = move |(key, sequence, Draft { terms, operation, purpose, .. }): (Key, _, _)| {
                let trailer = Tag::at(signer.sender, &key).map(|tag| tag.trailer(purpose));
                let request = signer.sign(sequence, &operation, trailer)?;
                Ok((key, Signed { terms, request, state: State::Pending }))
            };
            threads.spawn_blocking(|| Vec::from_iter(own.into_iter().map(sign)));
        }
        threads.join_all().await.into_iter().flatten().collect()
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

    /// An idle gateway would otherwise learn that it cannot sign only from its next order.
    async fn watch_key(self: Arc<Self>) {
        let Sender::Client(id) = self.sender() else { unreachable!("a gateway signs as a client") };
        loop {
            if let Ok(key) = self.client.key_of(id, SWEEP_TIMEOUT).await {
                self.has_wrong_key.store(key != Some(self.signer.key.public()), Relaxed);
            }
            sleep(SWEEP_GAP).await;
        }
    }

    /// Sends whatever has been pending since the sweep before. Its caller may have gone, or its gateway.
    ///
    /// It ends, and so stops the gateway, if the store goes back to format 1, which only a start migrates.
    async fn sweep(self: Arc<Self>) {
        let (mut due, mut past_fence) = (0..0, 0);
        loop {
            match self.send_overdue(&mut due, &mut past_fence).await {
                Ok(MAX_SWEPT) => continue,
                Ok(_) => {}
                Err(_) if Counter::is_of_format_1(&self.store).await == Ok(true) => {
                    return tracing::error!(
                        "the store has gone back to format 1, so start the gateway again to migrate it"
                    );
                }
                Err(error) => tracing::warn!(%error, "orders may be pending"),
            }
            sleep(SWEEP_GAP).await;
        }
    }

    /// Sends the first of the pending orders with these sequences, says how many they were, and moves the range on.
    async fn send_overdue(
        &self,
        due: &mut std::ops::Range<u64>,
        past_fence: &mut u64,
    ) -> Result<usize, Error> {
        let counter @ Counter { next, .. } = Counter::read(&self.store).await?;
        // A store that went back has orders pending that an earlier sweep passed.
        if std::mem::replace(past_fence, counter.past_fence) != counter.past_fence || next < due.end {
            due.start = 0;
        }
        let rows =
            self.store.scan(Table::Pending.at(due.start)..Table::Pending.at(due.end), MAX_SWEPT).await?;
        let lowest = rows.first().and_then(|(key, _)| key.last_chunk().copied()).map(u64::from_be_bytes);
        *due = lowest.unwrap_or(due.end).min(next)..next;
        let undecided = self.store.scan(under(Table::Undecided.key(&[]), None), MAX_SWEPT).await?;
        self.metrics.overdue.set(MAX_SWEPT.min(rows.len() + undecided.len()) as i64);

        let keys = Vec::from_iter(rows.into_iter().map(|(_, key)| key));
        let stored = self.store.get_many(keys.clone()).await?;
        let send = |(key, stored): (Key, Option<Value>)| async {
            self.settle(key, codec::decode(&stored.unwrap_or_default())?, false, SWEEP_TIMEOUT).await
        };
        let sending = join_all(keys.into_iter().zip(stored).map(send));
        // If the floor cannot be read, the order that finds no room says so.
        let (sent, _) = tokio::join!(sending, self.recovery.follow_floor(counter));
        if self.recovery.owes_a_fence(counter) || self.hindrance.lock().is_some() {
            // Looking up any key takes all the steps that an order would.
            self.enqueue(Placing { key: Table::Proofs.key(&[]), draft: None, lost: None, is_trial: true })
                .await?;
        }
        sent.into_iter().try_fold(0, |count, sent| sent.map(|_| count + 1))
    }
}
