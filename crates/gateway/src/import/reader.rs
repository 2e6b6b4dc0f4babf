//! Reads the [unread runs](Run) of the client's sequences from the log, and adds their requests to the [strays].
//!
//! It passes what no endpoint has, and comes back to that at the import's next attempt.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use epochal_client::{Client, VerifiedReceipt};
use epochal_protocol::limits::FENCE_STEP;
use epochal_protocol::{Operation, Outcome, Request, RequestId, Sender, Sequence, codec};
use futures_util::future::join_all;

use super::counter::{Counter, Era, Run};
use super::strays;
use crate::error::Error;
use crate::ledger::{is_missing, receipt_unless_missing};
use crate::order::State;
use crate::signed::{Signed, request_of, sequence_of, stops_all};
use crate::store::keys::{Key, Table, under};
use crate::store::transactions::Store;
use crate::tag;

/// The most receipts that are fetched at once, and recorded in one commit.
const BATCH: usize = 256;
const SCAN_PAGE: usize = 4096;
/// How long each receipt is asked for in the search for the end of a missing run. A slow answer only makes the run look shorter.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
const SAMPLES: u64 = 64;

pub struct Reader {
    pub store: Store,
    pub client: Client,
    pub sender: Sender,
}

/// The sequences of the orders that a store of format 1 has, as far as they have been scanned. Those are no strays.
#[derive(Default)]
struct Migrated {
    sequences: HashSet<u64>,
    /// Another request may have the sequence of one that is pending, so its entry must be read.
    pending: HashMap<u64, Request>,
    after: Option<Key>,
}

impl Reader {
    /// Reads all that the endpoints have, and returns the counter as that left it.
    pub async fn read_all(&self) -> Result<Counter, Error> {
        self.retry(&Counter::read(&self.store).await?.unread).await?;
        let mut migrated = Migrated::default();
        loop {
            let counter = Counter::read(&self.store).await?;
            let Some(run) = counter.run_to_read() else { return Ok(counter) };
            self.read(run, counter.migrated_at, &mut migrated).await?;
        }
    }

    fn id(&self, sequence: u64) -> RequestId {
        RequestId { sender: self.sender, sequence: Sequence(sequence) }
    }

    async fn retry(&self, unread: &[Run]) -> Result<(), Error> {
        for &run in unread.iter().filter(|run| run.is_missing) {
            if let Ok(Some(_)) = self.client.receipt(self.id(run.first), SAMPLE_TIMEOUT).await {
                self.record(run, &[Run { is_missing: false, ..run }], &[]).await?;
            }
        }
        Ok(())
    }

    async fn receipt(&self, sequence: u64) -> Result<Option<VerifiedReceipt>, Error> {
        receipt_unless_missing(&self.client, self.id(sequence)).await
    }

    /// Reads the start of a run.
    async fn read(&self, run: Run, migrated_at: u64, migrated: &mut Migrated) -> Result<(), Error> {
        if run.era == Era::BeforeFences {
            return self.seek_fence(run).await;
        }
        if run.first < migrated_at {
            migrated.scan(&self.store).await?;
        } else {
            *migrated = Migrated::default();
        }
        let mut unread = (run.first..run.end).filter(|each| !migrated.sequences.contains(each));
        let Some(first) = unread.next() else { return self.record(run, &[], &[]).await };
        let Some(receipt) = self.receipt(first).await? else { return self.set_aside(run, first).await };
        let mut rest = unread.filter(|&each| !receipt.entry.fences(self.id(each)));
        let (batch, mut end) = (Vec::from_iter(rest.by_ref().take(BATCH)), rest.next().unwrap_or(run.end));
        let mut read = vec![(first, receipt)];
        for (&sequence, answer) in batch.iter().zip(join_all(batch.iter().map(|&it| self.receipt(it))).await)
        {
            let Some(receipt) = answer? else {
                end = sequence;
                break;
            };
            read.push((sequence, receipt));
        }
        let (mut era, mut found) = (run.era, Vec::new());
        for (sequence, receipt) in read {
            match receipt.outcome() {
                // For a voided sequence, the receipt is that of the fence.
                _ if sequence_of(&receipt) != sequence => {}
                Outcome::Fenced(_) if !tag::promises_tags(request_of(&receipt)) => era = Era::Keyless,
                Outcome::Fenced(_) if stops_all(&receipt) => era = Era::Keyed,
                Outcome::Fenced(_) => {}
                _ if migrated.explains(request_of(&receipt)) => {}
                _ => found.push((Signed::read_from(&receipt), era)),
            }
        }
        self.record(run, &[Run { first: end, era, ..run }], &found).await
    }

    /// Skips to the next sequence that can have a fence, so that a long past of other programs' requests takes few reads.
    async fn seek_fence(&self, run: Run) -> Result<(), Error> {
        let step = run.first.max(1).next_multiple_of(FENCE_STEP);
        if step >= run.end {
            return self.record(run, &[], &[]).await;
        }
        let Some(receipt) = self.receipt(step).await? else { return self.set_aside(run, step).await };
        let rest = match receipt.outcome() {
            Outcome::Fenced(_) => Run { first: sequence_of(&receipt), era: Era::Keyed, ..run },
            _ => Run { first: step + 1, ..run },
        };
        self.record(run, &[rest], &[]).await
    }

    /// Marks as missing the part of a run that begins at `first` and of which no sample is to be had. It may have held any fence.
    async fn set_aside(&self, run: Run, first: u64) -> Result<(), Error> {
        let lacks = |sequence| async move {
            let answer = self.client.receipt(self.id(sequence), SAMPLE_TIMEOUT).await;
            answer.is_err_and(|error| is_missing(&error))
        };
        let (mut last, mut end) = (first, run.end);
        while last + 1 < end {
            let step = (end - last).div_ceil(SAMPLES);
            let samples = Vec::from_iter((last + step..end).step_by(step as usize));
            let answers = join_all(samples.iter().copied().map(lacks)).await;
            let lacking = answers.into_iter().take_while(|&is_lacking| is_lacking).count();
            last += step * lacking as u64;
            end = samples.get(lacking).copied().unwrap_or(end);
        }
        tracing::warn!(first, last, "no endpoint has these requests of the client");
        let missing = Run { first, end, is_missing: true, ..run };
        self.record(run, &[missing, Run { first: end, era: Era::Keyless, ..run }], &[]).await
    }

    /// Stores what was found in a run, and what is left of it, unless another gateway has.
    async fn record(&self, run: Run, left: &[Run], found: &[(Signed, Era)]) -> Result<(), Error> {
        let (transaction, mut counter) = Counter::lock(&self.store).await?;
        let Some(at) = counter.unread.iter().position(|each| *each == run) else {
            return transaction.commit([].into()).await;
        };
        counter.unread.splice(at..=at, left.iter().copied().filter(|run| run.first < run.end));
        let mut writes = strays::add(&transaction, found).await?;
        writes.extend([counter.write()]);
        transaction.commit(writes).await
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
