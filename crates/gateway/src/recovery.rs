//! Learns from the ledger what a store has forgotten, so that one which is lost or goes back pays no key again.
//!
//! A forgotten request may still be on its way. So whenever the store may have gone back, a gateway commits a *fence* before it signs
//! any order. No gateway signs a [`FENCE_STEP`] or more above a proved floor, and the fence is that far above the floor that it finds.
//! Every earlier request then has its entry, or never will.
//!
//! The store's counter passes a sequence in only three ways: a gateway signs under it, a fence has voided it, or this module has recorded
//! the request that the ledger has there. Such a request is a *stray*. It may be a forgotten order or another signer's, and the ledger
//! does not say which. So before an order is signed, the outbox looks for a stray with its [`Trace`].

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_client::{Client, Signer, VerifiedReceipt};
use epochal_protocol::limits::FENCE_STEP;
use epochal_protocol::{
    Fenced, Operation, Outcome, PaymentId, Position, Refusal, Request, RequestId, Sender, Sequence, Transfer,
    codec,
};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::error::Error;
use crate::ledger::TIMEOUT;
use crate::metrics::Metrics;
use crate::order::{Kind, State};
use crate::signed::{Signed, Terms, Trace, state_of};
use crate::store::keys::{Lock, Table, Writes, count};
use crate::store::transactions::Store;

/// The most receipts that are fetched at once, and recorded in one commit.
const BATCH: usize = 256;

/// A request of the gateway's client that is in the log, and that this store did not sign.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Stray {
    request: Request,
    state: State,
}

impl Stray {
    fn payment(&self) -> Option<(Kind, Transfer)> {
        match self.request.operation() {
            Operation::Transfers { transfers, .. } if transfers.len() == 1 => Some((Kind::Pay, transfers[0])),
            Operation::Hold { transfer, .. } => Some((Kind::Hold, transfer)),
            Operation::Return { transfer, .. } => Some((Kind::Return, transfer)),
            _ => None,
        }
    }

    fn traces(&self) -> Vec<Trace> {
        match (self.payment(), self.request.operation()) {
            (Some((kind, paid)), _) => vec![Trace::Key(paid.reference), Trace::of_terms(kind, paid)],
            (_, Operation::Accept { hold, .. }) => vec![Trace::Answer(Kind::Accept, hold)],
            (_, Operation::Reject { hold }) => vec![Trace::Answer(Kind::Reject, hold)],
            _ => Vec::new(),
        }
    }

    /// Gives an order with its trace its outcome, if it is that order, or the same answer to a hold that has ended.
    ///
    /// The caller's word that an order is new holds only for strays before the order lost a sequence. A later one may be the
    /// order itself, signed again and then forgotten.
    pub fn adopt(stored: &[u8], terms: Terms, lost_at: Option<Position>) -> Result<Option<Signed>, Error> {
        let stray: Self = codec::decode(stored)?;
        let position = stray.state.logged().expect("a stray has an entry").position;
        if terms.is_new && lost_at.is_none_or(|lost_at| position <= lost_at) {
            return Ok(None);
        }
        let is_certain = match (terms.trace, stray.state) {
            (Some(Trace::Key(_)), _) => stray.payment() == Some((terms.kind, terms.transfer)),
            (Some(Trace::Answer(..)), State::Done(_)) => true,
            (Some(Trace::Answer(..)), State::Refused(_, why)) => {
                matches!(why, Refusal::HoldResolved | Refusal::HoldExpired)
            }
            _ => false,
        };
        if is_certain {
            return Ok(Some(Signed { terms, request: stray.request, state: stray.state }));
        }
        let id = PaymentId { position, index: 0 };
        Err(Error::InDoubt(match stray.state {
            State::Refused(_, why) => format!("{id}, which the ledger refused ({why})"),
            _ => format!("{id}, which was carried out"),
        }))
    }
}

pub struct Recovery {
    store: Store,
    client: Client,
    sender: Sender,
    signer: Arc<Signer>,
    metrics: Arc<Metrics>,
    known: Mutex<Known>,
}

/// What this process knows. The store keeps none of it, since a backup would bring it back.
#[derive(Default)]
struct Known {
    /// The store's incarnation when this process began its last fence, unless there has since been a sign that it went back.
    fenced_in: Option<u64>,
    /// One above the highest fence, which may be another gateway's. The counter must get there before anything is signed.
    past_fence: u64,
    /// The counter, as this process last read or wrote it under the lock.
    counter: u64,
    /// The highest floor that has been proved.
    floor: u64,
}

impl Known {
    fn allows(&self, incarnation: u64, sequences: Range<u64>) -> bool {
        self.fenced_in == Some(incarnation)
            && sequences.start >= self.past_fence
            && sequences.end <= self.floor + FENCE_STEP
    }
}

impl Recovery {
    pub fn new(
        store: Store,
        client: Client,
        sender: Sender,
        signer: Arc<Signer>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self { store, client, sender, signer, metrics, known: Mutex::default() }
    }

    /// Takes note of the counter, which never falls unless the store has gone back.
    pub fn on_counter(&self, counter: u64) {
        let mut known = self.known.lock();
        if counter < std::mem::replace(&mut known.counter, counter) {
            known.fenced_in = None;
        }
    }

    /// Whether orders may be signed under these sequences, which begin at the store's counter.
    pub fn allows(&self, sequences: Range<u64>) -> bool {
        self.known.lock().allows(self.store.incarnation(), sequences)
    }

    /// Takes note of what got the sequence of a stored order.
    pub async fn on_taken(&self, taker: &VerifiedReceipt) -> Result<(), Error> {
        // If one fence called for another, two sites would never stop.
        if let Outcome::Fenced(_) = taker.outcome() {
            self.on_fence(taker);
            return Ok(());
        }
        self.record(0..0, std::slice::from_ref(taker)).await?;
        let mut known = self.known.lock();
        if sequence_of(taker) >= known.past_fence {
            known.fenced_in = None;
        }
        Ok(())
    }

    fn on_fence(&self, fence: &VerifiedReceipt) {
        let mut known = self.known.lock();
        known.past_fence = known.past_fence.max(sequence_of(fence) + 1);
        known.floor = known.floor.max(known.past_fence);
    }

    /// Reads the floor again once half of the room above it is used, so that no order need wait for that. Returns what room is left.
    pub async fn follow_floor(&self, counter: u64) -> Result<u64, Error> {
        if counter > self.known.lock().floor + FENCE_STEP / 2 {
            self.read_floor().await?;
        }
        Ok((self.known.lock().floor + FENCE_STEP).saturating_sub(counter))
    }

    async fn read_floor(&self) -> Result<Sequence, Error> {
        let floor = self.client.sequences(self.sender, TIMEOUT).await?.floor;
        let mut known = self.known.lock();
        known.floor = known.floor.max(floor.0);
        Ok(floor)
    }

    /// Does what it takes for so many orders to be [allowed](Self::allows). If time runs out, the next call goes on from there.
    pub async fn catch_up(&self, orders: u64) -> Result<(), Error> {
        let work = async {
            let incarnation = Some(self.store.incarnation());
            if self.known.lock().fenced_in != incarnation {
                self.fence().await?;
                self.known.lock().fenced_in = incarnation;
            }
            loop {
                // In this order, since a store that has forgotten nothing has each of its requests that ran before the fence.
                let goal = self.known.lock().past_fence;
                let counter = count(self.store.get(Table::NextSequence.key(&[])).await?)?;
                if counter < goal {
                    self.read_strays(counter..goal).await?;
                } else if self.follow_floor(counter).await? >= orders {
                    return Ok(());
                } else {
                    let floor = self.known.lock().floor;
                    let why = format!(
                        "{FENCE_STEP} orders have been signed since sequence {floor}, which has no entry"
                    );
                    return Err(Error::Unavailable(why));
                }
            }
        };
        let late =
            |_| Err(Error::Unavailable("the ledger has yet to tell all that this client has sent".into()));
        timeout(2 * TIMEOUT, Box::pin(work)).await.unwrap_or_else(late)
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
            // The floor that was read may be stale, so only the one that the fence found counts.
            if let Some(receipt) = self.send_fence(Sequence(sequence)).await?
                && matches!(receipt.outcome(), Outcome::Fenced(found) if found.floor.0 + FENCE_STEP <= sequence)
            {
                self.on_fence(&receipt);
                return Ok(());
            }
            taken.push(sequence);
        }
    }

    /// Signs a new fence, and returns its receipt unless its sequence went to another request.
    async fn send_fence(&self, sequence: Sequence) -> Result<Option<VerifiedReceipt>, Error> {
        use epochal_client::Error::{CalledOff, SequenceTaken, Unknown};
        let failed =
            |why: String| Error::Unavailable(format!("the gateway must first commit a fence: {why}"));
        let signer = self.signer.clone();
        let sign = move || signer.sign_under(sequence, &Operation::Fence, None);
        let fence = tokio::task::spawn_blocking(sign).await.expect("signing does not panic");
        match self.client.submit(&fence.map_err(|why| failed(why.to_string()))?, TIMEOUT).await {
            Ok(receipt) => Ok(Some(receipt)),
            Err(CalledOff(_) | SequenceTaken(_)) => Ok(None),
            Err(Unknown { reason, .. }) => Err(failed(reason)),
            Err(why) => Err(failed(why.to_string())),
        }
    }

    /// Records the first strays among these sequences, all of which are used or voided, and moves the counter past them.
    async fn read_strays(&self, sequences: Range<u64>) -> Result<(), Error> {
        let id = |sequence| RequestId { sender: self.sender, sequence: Sequence(sequence) };
        let receipt = |sequence| async move {
            let missing =
                || Error::Unavailable(format!("no validator has given the entry of sequence {sequence}"));
            self.client.receipt(id(sequence), TIMEOUT).await?.ok_or_else(missing)
        };
        let first = receipt(sequences.start).await?;
        let mut rest = sequences.clone().skip(1).filter(|&each| !first.entry.fences(id(each)));
        let (batch, end) = (Vec::from_iter(rest.by_ref().take(BATCH)), rest.next().unwrap_or(sequences.end));
        let mut strays = try_join_all(batch.into_iter().map(receipt)).await?;
        strays.insert(0, first);
        strays.retain(|receipt| !matches!(receipt.outcome(), Outcome::Fenced(_)));
        if !strays.is_empty() {
            tracing::warn!(
                from = sequences.start,
                count = strays.len(),
                "read requests that this store did not sign"
            );
        }
        self.record(sequences.start..end, &strays).await
    }

    /// Stores these strays, and moves the counter to the end of `sequences` if it lies among them.
    async fn record(&self, sequences: Range<u64>, receipts: &[VerifiedReceipt]) -> Result<(), Error> {
        let (mut writes, mut if_absent, counter) =
            (Writes::new(), Writes::new(), Table::NextSequence.key(&[]));
        for receipt in receipts {
            let (request, _) = receipt.entry.request().expect("a sequence's entry is a request");
            let stray = Stray { request: request.clone(), state: state_of(receipt) };
            for trace in stray.traces() {
                // A key's request is the first with its reference. Of several attempts, a caller must hear of one that paid.
                if matches!(stray.state, State::Done(_)) && !matches!(trace, Trace::Key(_)) {
                    writes.insert(trace.key(), Some(codec::encode(&stray)));
                } else {
                    if_absent.entry(trace.key()).or_insert_with(|| Some(codec::encode(&stray)));
                }
            }
        }
        let transaction = self.store.begin(Lock::Signing).await?;
        let mut stored = transaction.get_many(if_absent.keys().chain([&counter]).cloned().collect()).await?;
        let has_reached = sequences.contains(&count(stored.pop().flatten())?);
        for ((key, stray), _) in if_absent.into_iter().zip(stored).filter(|(_, earlier)| earlier.is_none()) {
            writes.entry(key).or_insert(stray);
        }
        if has_reached {
            writes.insert(counter, Some(codec::encode(&sequences.end)));
        }
        transaction.commit(writes).await?;
        self.metrics.strays.inc_by(receipts.len() as u64);
        Ok(())
    }
}

fn sequence_of(receipt: &VerifiedReceipt) -> u64 {
    receipt.entry.request().expect("a sequence's entry is a request").0.id().sequence.0
}

#[test]
fn nothing_is_signed_before_a_fence_or_where_the_next_fence_would_not_reach() {
    for floor in [1, FENCE_STEP - 1, FENCE_STEP, FENCE_STEP + 1] {
        let known = Known { fenced_in: Some(1), past_fence: 1, counter: floor, floor };
        assert!(known.allows(1, floor..floor + FENCE_STEP));
        assert!(!known.allows(1, floor..Fenced::highest_over(Sequence(floor)).next().0));
        assert!(!known.allows(2, floor..floor + 2) && !known.allows(1, 0..2));
    }
}
