//! The outbox's work in the background: it stores outcomes, sends what is overdue, and watches the client's key.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochal_protocol::{Sender, codec};
use futures_util::future::join_all;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::{MAX_BATCH, Outbox, Settled};
use crate::counter::Counter;
use crate::error::Error;
use crate::order::State;
use crate::signed::Signed;
use crate::store::keys::{Key, Lock, Table, Value, Writes, under};

/// Outcomes are gathered for this long. No caller waits for their commit.
const OUTCOMES_GAP: Duration = Duration::from_millis(10);
const SWEEP_GAP: Duration = Duration::from_secs(1);
/// The most pending orders that one sweep sends, and the time that it gives them.
const MAX_SWEPT: usize = 4096;
const SWEEP_TIMEOUT: Duration = Duration::from_secs(3);

impl Outbox {
    pub(super) async fn write_outcomes(self: Arc<Self>, mut queue: mpsc::Receiver<Settled>) {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, MAX_BATCH).await > 0 {
            let (mut writes, is_full) = (Writes::new(), batch.len() == MAX_BATCH);
            for Settled { key, sequence, row } in batch.drain(..) {
                writes.insert(Table::Pending.at(sequence), None);
                writes.insert(key, row.as_ref().map(codec::encode));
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
    pub(super) async fn watch_key(self: Arc<Self>) {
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
    /// It ends, and so stops the gateway, if the store goes back to an earlier format, which only a start migrates.
    pub(super) async fn sweep(self: Arc<Self>) {
        let (mut due, mut past_fence) = (0..0, 0);
        loop {
            match self.send_overdue(&mut due, &mut past_fence).await {
                Ok(MAX_SWEPT) => continue,
                Ok(_) => {}
                Err(_) if Counter::is_of_an_old_format(&self.store).await == Ok(true) => {
                    return tracing::error!(
                        "the store has gone back to an earlier format, so start the gateway again to migrate it"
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
        let counter = Counter::read(&self.store).await?;
        let next = counter.next;
        // A store that went back has orders pending that an earlier sweep passed.
        if std::mem::replace(past_fence, counter.past_fence) != counter.past_fence || next < due.end {
            due.start = 0;
        }
        let rows =
            self.store.scan(Table::Pending.at(due.start)..Table::Pending.at(due.end), MAX_SWEPT).await?;
        *due = rows.first().map_or(due.end, |(row, _)| sequence_in(row)).min(next)..next;
        self.metrics.overdue.set(rows.len() as i64);

        let stored = self.store.get_many(rows.iter().map(|(_, key)| key.clone()).collect()).await?;
        let sending = join_all(rows.into_iter().zip(stored).map(|(row, stored)| self.send_row(row, stored)));
        // If the floor cannot be read, the order that finds no room says so.
        let (sent, _) = tokio::join!(sending, self.recovery.follow_floor(&counter));
        let declined = self.declined.lock().as_ref().map(|(sequence, _)| *sequence);
        if let Some(sequence) = declined
            && self.store.get(Table::Pending.at(sequence)).await?.is_none()
        {
            self.declined.lock().take_if(|(last, _)| *last == sequence);
        }
        if self.recovery.owes_a_fence(&counter) || self.hindrance.lock().is_some() {
            self.get_ready().await?;
        }
        sent.into_iter().try_fold(0, |count, sent| sent.map(|()| count + 1))
    }

    /// Sends the request that a row of [`Table::Pending`] stands for.
    async fn send_row(&self, (row, key): (Key, Key), stored: Option<Value>) -> Result<(), Error> {
        match stored.map(|bytes| codec::decode::<Signed>(&bytes)).transpose()? {
            Some(signed) if signed.state == State::Pending && signed.sequence() == sequence_in(&row) => {
                self.send(key, signed, SWEEP_TIMEOUT).await.map(drop)
            }
            // The outcome of an earlier request for the key has replaced this one, which may have left its sequence unused.
            _ if self.store.get(row.clone()).await?.is_some() => {
                self.recovery.fence_off(sequence_in(&row));
                self.store.begin(Lock::Outcomes).await?.commit([(row, None)].into()).await
            }
            _ => Ok(()),
        }
    }

    /// Sends the first pending requests once, as they are, before a fence voids them.
    pub async fn send_pending_once(&self) -> Result<(), Error> {
        let rows = self.store.scan(under(Table::Pending.key(&[]), None), MAX_SWEPT).await?;
        let stored = self.store.get_many(rows.into_iter().map(|(_, key)| key).collect()).await?;
        let pending =
            Vec::from_iter(stored.iter().flatten().flat_map(|bytes| codec::decode::<Signed>(bytes)));
        join_all(pending.iter().map(|signed| self.client.submit(&signed.request, SWEEP_TIMEOUT))).await;
        Ok(())
    }
}

fn sequence_in(pending: &Key) -> u64 {
    u64::from_be_bytes(*pending.last_chunk().expect("the key ends in a sequence"))
}
