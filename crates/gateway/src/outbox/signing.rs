//! Looks keys up, signs and stores their requests, a group at a time, under the store's signing lock.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochal_client::SigningKey;
use epochal_protocol::codec;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::{Outbox, Placing, Reply};
use crate::counter::Counter;
use crate::error::Error;
use crate::history::{Finding, History, Query};
use crate::order::State;
use crate::signed::{Draft, Signed};
use crate::store::keys::{Key, Lock, Table, Value, Writes};
use crate::store::transactions::Transaction;
use crate::tag::parts_of;

/// A hardware module takes milliseconds for each signature, and the lock is held meanwhile.
const MAX_BATCH_IN_MODULE: usize = 32;
/// How long a group should take in a module. PostgreSQL takes a transaction that is idle for five seconds for a frozen gateway's.
const GROUP_TIME_IN_MODULE: Duration = Duration::from_secs(2);
/// The most threads that sign one group, and the fewest signatures that are worth waking one for.
const SIGNING_THREADS: usize = 4;
const MIN_SHARE: usize = 12;

impl Outbox {
    /// The orders that arrive during one commit share the next.
    pub(super) async fn sign_in_groups(self: Arc<Self>, mut queue: mpsc::Receiver<(Placing, Reply)>) {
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

    async fn place_group(&self, placings: Vec<Placing>) -> Result<Vec<Result<Finding, Error>>, Error> {
        // A store that has failed may come back older, and only a fence shows that a key which has failed signs again.
        let distrust = |_: &Error| self.recovery.distrust();
        loop {
            let (transaction, counter, stored) = self.lock(&placings).await.inspect_err(distrust)?;
            self.recovery.on_counter(&counter);
            if self.recovery.allows(&counter, placings.len() as u64) {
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
    ) -> Result<Vec<Result<Finding, Error>>, Error> {
        let keys = Vec::from_iter(placings.iter().map(|it| it.key.clone()));
        let (mut placed, mut open, mut writes) = (HashMap::new(), Vec::new(), Writes::new());
        for (nth, (placing, stored)) in placings.into_iter().zip(stored).enumerate() {
            let is_lost = |it: &Signed| placing.lost.as_ref().is_some_and(|lost| lost.request == it.request);
            match stored.map(|bytes| codec::decode(&bytes).map_err(Error::from)) {
                Some(earlier) if !earlier.as_ref().is_ok_and(is_lost) => {
                    _ = placed.insert(placing.key, earlier.map(Finding::Request))
                }
                _ => open.push((nth, placing)),
            }
        }

        let mut findings =
            self.consult_history(&transaction, &counter, &open, &mut writes).await?.into_iter();
        let (mut unsigned, mut unplaced) = (Vec::new(), HashMap::new());
        for (nth, Placing { key, draft, lost, is_trial, answered, .. }) in open {
            let finding = parts_of(&key).and_then(|_| findings.next()).unwrap_or(Ok(Finding::Nothing));
            let finding = answered.map_or(finding, |question| Ok(Finding::Request(*question)));
            match (finding, draft.filter(|_| !is_trial)) {
                // The same key may come several times in one group.
                _ if writes.contains_key(&key) => {}
                (Ok(Finding::Nothing), Some(draft)) => {
                    writes.insert(key.clone(), None);
                    unsigned.push((key, counter.next + unsigned.len() as u64, draft));
                }
                (Ok(Finding::Request(signed)), _) => {
                    writes.insert(key.clone(), Some(codec::encode(&signed)));
                    placed.insert(key, Ok(Finding::Request(signed)));
                }
                (finding, _) => {
                    unplaced.insert(nth, finding);
                    continue;
                }
            }
            writes.extend(lost.map(|lost| (Table::Pending.at(lost.sequence()), None)));
        }
        let orders = unsigned.iter().filter(|(key, ..)| parts_of(key).is_some()).count();
        let (count, began) = (unsigned.len() as u64, Instant::now());
        for (key, signed) in self.sign(unsigned).await? {
            writes.insert(Table::Pending.at(signed.sequence()), Some(key.clone()));
            writes.insert(key.clone(), Some(codec::encode(&signed)));
            placed.insert(key, Ok(Finding::Request(signed)));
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
        self.recovery.on_counter(&counter);
        self.metrics.commits.inc();
        self.metrics.signed.inc_by(orders as u64);
        let answer = |(nth, key)| placed.get(key).or(unplaced.get(&nth)).expect("each has a finding").clone();
        Ok(keys.iter().enumerate().map(answer).collect())
    }

    /// A finding for each placing but the errands.
    async fn consult_history(
        &self,
        transaction: &Transaction,
        counter: &Counter,
        placings: &[(usize, Placing)],
        writes: &mut Writes,
    ) -> Result<Vec<Result<Finding, Error>>, Error> {
        let queries = Vec::from_iter(placings.iter().filter_map(|(_, it)| {
            let (owner, key) = parts_of(&it.key)?;
            let order = it.draft.as_ref().filter(|draft| draft.terms.is_some() && it.lost.is_none());
            Some(Query { owner, key, order, is_look_up: it.is_trial, past: it.past.as_deref() })
        }));
        History { transaction, counter, tags: self.tags(), owners: &self.owners }.find(&queries, writes).await
    }

    /// Signs all of them or none, so as to leave no gap. The lock is held meanwhile, so several threads share the work.
    async fn sign(&self, mut unsigned: Vec<(Key, u64, Draft)>) -> Result<Vec<(Key, Signed)>, Error> {
        let (share, mut threads) = (unsigned.len().div_ceil(SIGNING_THREADS).max(MIN_SHARE), JoinSet::new());
        while !unsigned.is_empty() {
            let (own, signer) =
                (unsigned.split_off(unsigned.len().saturating_sub(share)), self.signer.clone());
            let sign = move |(key, sequence, Draft { terms, operation, trailer, .. }): (Key, _, _)| {
                let request = signer.sign(sequence, &operation, trailer)?;
                Ok((key, Signed { terms, request, state: State::Pending }))
            };
            threads.spawn_blocking(|| Vec::from_iter(own.into_iter().map(sign)));
        }
        threads.join_all().await.into_iter().flatten().collect()
    }
}
