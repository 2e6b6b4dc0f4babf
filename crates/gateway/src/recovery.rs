//! Learns from the ledger what a store has forgotten, so that one which is lost or goes back pays no key again.
//!
//! The store's counter passes a sequence in only two ways: a gateway signs under it, or this module has recorded the request that the
//! ledger has there. Such a request is a *stray*. It may be a forgotten order or another signer's, and the ledger does not say which.
//! So before an order is signed, the outbox looks for a stray with its [`Trace`].

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_client::{Client, Signer, VerifiedReceipt};
use epochal_protocol::{
    ClientId, Operation, PaymentId, Position, Refusal, Request, RequestId, Sender, Sequence, Transfer, codec,
};
use futures_util::future::try_join_all;
use tokio::time::{sleep, timeout};

use crate::error::Error;
use crate::ledger::TIMEOUT;
use crate::metrics::Metrics;
use crate::order::{Kind, State};
use crate::signed::{Signed, Terms, Trace, state_of};
use crate::store::keys::{Lock, Table, Writes, count};
use crate::store::transactions::Store;

/// The most receipts that are fetched at once, and recorded in one commit.
const BATCH: u64 = 256;
/// How long another signer gets to fill a gap before it is voided. This is a courtesy, on which no safety rests.
const GRACE: Duration = Duration::from_secs(2);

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
    pub fn adopt(self, terms: Terms) -> Result<Signed, Error> {
        let is_certain = match (terms.trace, self.state) {
            (Some(Trace::Key(_)), _) => self.payment() == Some((terms.kind, terms.transfer)),
            (Some(Trace::Answer(..)), State::Done(_)) => true,
            (Some(Trace::Answer(..)), State::Refused(_, why)) => {
                matches!(why, Refusal::HoldResolved | Refusal::HoldExpired)
            }
            _ => false,
        };
        if is_certain {
            return Ok(Signed { terms, request: self.request, state: self.state });
        }
        let id =
            PaymentId { position: self.state.logged().expect("a stray has an entry").position, index: 0 };
        Err(Error::InDoubt(match self.state {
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
    /// One above the highest sequence that this process knows to have been given out.
    given_out: AtomicU64,
    /// The store's incarnation when the ledger was last asked, or 0 if it must be asked.
    checked: AtomicU64,
}

impl Recovery {
    pub fn new(
        store: Store,
        client: Client,
        sender: Sender,
        signer: Arc<Signer>,
        metrics: Arc<Metrics>,
    ) -> Self {
        let (given_out, checked) = Default::default();
        Self { store, client, sender, signer, metrics, given_out, checked }
    }

    fn is_checked(&self) -> bool {
        self.checked.load(Relaxed) == self.store.incarnation()
    }

    /// Whether a store with this counter knows of every request, as far as this process can tell.
    pub fn is_complete(&self, counter: u64) -> bool {
        self.is_checked() && counter >= self.given_out.load(Relaxed)
    }

    pub fn has_given_out(&self, counter: u64) {
        self.given_out.fetch_max(counter, Relaxed);
    }

    /// Records the request that got the sequence of a stored order. There may be more like it, so the ledger is asked again.
    pub async fn on_taken(&self, taker: &VerifiedReceipt) -> Result<(), Error> {
        self.checked.store(0, Relaxed);
        self.record(0..0, std::slice::from_ref(taker)).await
    }

    /// Records every stray from the store's counter on. If time runs out, the next call goes on from there.
    pub async fn catch_up(&self) -> Result<(), Error> {
        let work = async {
            if !self.is_checked() {
                let incarnation = self.store.incarnation();
                // An old proof would hide the latest strays.
                self.client.feed(ClientId(0), Position(0)).ask_all().await;
                self.has_given_out(self.client.sequences(self.sender, TIMEOUT).await?.next.0);
                self.checked.store(incarnation, Relaxed);
            }
            loop {
                // In this order, since a store that has forgotten nothing has a sequence before anyone learns of it.
                let goal = self.given_out.load(Relaxed);
                let counter = count(self.store.get(Table::NextSequence.key(&[])).await?)?;
                if counter >= goal {
                    return Ok(());
                }
                tracing::warn!(left = goal - counter, "reading requests that this store did not sign");
                let sequences = counter..goal.min(counter + BATCH);
                let receipts =
                    try_join_all(sequences.clone().map(|each| self.entry_of(Sequence(each)))).await?;
                self.record(sequences, &receipts).await?;
            }
        };
        let late =
            |_| Err(Error::Unavailable("the ledger has yet to tell all that this client has sent".into()));
        timeout(2 * TIMEOUT, Box::pin(work)).await.unwrap_or_else(late)
    }

    /// A gap is voided, since a forgotten request could otherwise fill it after its order was signed anew.
    async fn entry_of(&self, sequence: Sequence) -> Result<VerifiedReceipt, Error> {
        use epochal_client::Error::{CalledOff, SequenceTaken};
        if let Some(receipt) =
            self.client.receipt(RequestId { sender: self.sender, sequence }, TIMEOUT).await?
        {
            return Ok(receipt);
        }
        sleep(GRACE).await;
        let signer = self.signer.clone();
        let void =
            tokio::task::spawn_blocking(move || signer.void(sequence)).await.expect("signing does not panic");
        match self.client.submit(&void.map_err(|why| Error::Unavailable(why.to_string()))?, TIMEOUT).await {
            Err(CalledOff(receipt) | SequenceTaken(receipt)) => Ok(*receipt),
            sent => Ok(sent?),
        }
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
