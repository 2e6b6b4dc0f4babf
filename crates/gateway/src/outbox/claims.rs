//! Wins [blocks](super::blocks) of sequences ahead of need, and commits fences.
//!
//! No key pays twice if two gateways sign under one sequence: one of them only signs again. But a claim shows every gateway where
//! requests may be on their way, so that one fence can stop them all.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use epochal_client::Error::{CalledOff, SequenceTaken};
use epochal_client::{Client, VerifiedReceipt};
use epochal_protocol::limits::FENCE_STEP;
use epochal_protocol::{
    Fenced, KEY_BOOKS_FROM_VERSION, Operation, Outcome, Position, Refusal, Request, Sequences,
};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::blocks::{BLOCK, Blocks, REACH, claim_of, first_from};
use super::readings::Sight;
use crate::error::Error;
use crate::key_file::KeyFile;
use crate::ledger::TIMEOUT;
use crate::metrics::Metrics;
use crate::past::Mark;
use crate::signed::{sequence_of, stops_all};
use crate::signer::Signer;
use crate::tag::{StoreName, Trailer, random};

/// The load is measured over this time, and a gateway in use reads the window once in it.
const PERIOD: Duration = Duration::from_millis(500);
/// An idle gateway leaves its blocks to be fenced, so that it costs a sibling's look-ups nothing.
const IDLE_AFTER: Duration = Duration::from_secs(10);
/// A gateway that has not read the window for this long reads it before it signs. Its blocks may be void, and if the entry of that
/// fence is lost, nothing tells it from a void of the sequence that a 202 names.
const STALE_AFTER: Duration = Duration::from_secs(2);
const RETRY_GAP: Duration = Duration::from_millis(200);
/// After a fence, a look-up waits so many rounds of consensus before it commits another. An order needs three to get past one.
const ROUNDS_BETWEEN_FENCES: u32 = 8;
/// After losing a claim, a gateway skips up to so many times what it wants, so that several can win in one round.
const MAX_SKIPS: u64 = 3;

pub struct Claims {
    /// The store that its claims name.
    pub store: StoreName,
    client: Client,
    signer: Signer,
    key_file: Option<Arc<KeyFile>>,
    metrics: Arc<Metrics>,
    /// Whether its first claim follows a fence, which leaves no gap where an earlier process stopped.
    begins_with_a_fence: bool,
    blocks: Mutex<Blocks>,
    /// When it last began to read the window, of the readings that have ended.
    looked: Mutex<Instant>,
    looking: tokio::sync::Mutex<()>,
    /// A position that the last window which it has read is no older than.
    read_at: Mutex<Position>,
    wanted: Notify,
    /// Why the last attempt to claim failed. Each attempt changes it.
    failure: watch::Sender<Option<String>>,
    has_own_endings: AtomicBool,
    /// Whether the ledger has said that the client has a key book.
    has_moved: AtomicBool,
    first_fence: OnceCell<u64>,
    /// When the last fence was noticed, and how long the last claim took.
    pace: Mutex<(Option<Instant>, Duration)>,
    /// Look-ups take turns, and most find that the fence of the one before will do.
    fencing: tokio::sync::Mutex<()>,
}

impl Claims {
    pub fn new(
        store: StoreName,
        client: Client,
        signer: Signer,
        key_file: Option<Arc<KeyFile>>,
        metrics: Arc<Metrics>,
        begins_with_a_fence: bool,
    ) -> Self {
        let (blocks, wanted, failure, has_own_endings, has_moved, first_fence, pace, fencing) =
            Default::default();
        Self {
            store,
            read_at: Mutex::default(),
            client,
            signer,
            key_file,
            has_moved,
            metrics,
            begins_with_a_fence,
            blocks,
            looked: Instant::now().into(),
            looking: tokio::sync::Mutex::default(),
            wanted,
            failure,
            has_own_endings,
            first_fence,
            pace,
            fencing,
        }
    }

    /// A sequence that no other gateway signs under. It fails if there is none, and the next claim fails.
    pub async fn take(&self) -> Result<u64, Error> {
        self.check_may_sign()?;
        if self.is_stale() {
            Box::pin(self.look_until_fresh()).await;
        }
        if let Some(sequence) = self.try_take() {
            return Ok(sequence);
        }
        let mut attempts = self.failure.subscribe();
        loop {
            if let Some(sequence) = self.try_take() {
                return Ok(sequence);
            }
            _ = attempts.changed().await;
            if let Some(why) = attempts.borrow_and_update().clone() {
                return self.try_take().ok_or(Error::Unavailable(why));
            }
        }
    }

    fn is_stale(&self) -> bool {
        self.looked.lock().elapsed() > STALE_AFTER
    }

    async fn look_until_fresh(&self) {
        let _turn = self.looking.lock().await;
        while self.is_stale() {
            self.look().await;
        }
    }

    /// Reads the window if another process may have made a look-up that this one has yet to see.
    pub async fn look_if_in_company(&self) {
        let asked = Instant::now();
        if !self.blocks.lock().is_alone() {
            let _turn = self.looking.lock().await;
            if *self.looked.lock() < asked {
                self.look().await;
            }
        }
    }

    /// Reads the window if that is quick. In a halt, what is in stock must serve without it.
    async fn look(&self) {
        let began = Instant::now();
        _ = timeout(PERIOD, self.read_window()).await;
        let mut looked = self.looked.lock();
        *looked = began.max(*looked);
    }

    fn try_take(&self) -> Option<u64> {
        let mut blocks = self.blocks.lock();
        let sequence = blocks.take();
        if blocks.shortfall() > 0 {
            self.wanted.notify_one();
        }
        sequence
    }

    /// The key file, if keys go to the book. They do as soon as the network has books.
    pub fn key_file(&self) -> Option<&KeyFile> {
        let has_books = || {
            self.has_moved.load(SeqCst) || self.client.network().version() >= KEY_BOOKS_FROM_VERSION.into()
        };
        self.key_file.as_deref().filter(|_| has_books())
    }

    /// Takes note that the client has a key book, and fails if this gateway cannot use that.
    pub fn on_moved(&self) -> Result<(), Error> {
        self.has_moved.store(true, SeqCst);
        self.check_may_sign()
    }

    fn check_may_sign(&self) -> Result<(), Error> {
        if self.key_file.is_none() && self.has_moved.load(SeqCst) {
            let why = "this client has moved its keys to a key book, so set `key_file` to a folder of this gateway's own";
            return Err(Error::Unavailable(why.into()));
        }
        Ok(())
    }

    /// Whether a claim has found [`Mark::OwnEndings`]. That is known before any sequence of its block is given out.
    pub fn has_own_endings(&self) -> bool {
        self.has_own_endings.load(SeqCst)
    }

    pub fn hindrance(&self) -> Option<String> {
        let own = self.check_may_sign().err().map(Error::into_reason);
        own.or_else(|| self.key_file()?.hindrance()).or_else(|| self.failure.borrow().clone())
    }

    pub fn floor(&self) -> u64 {
        self.blocks.lock().floor()
    }

    pub fn sight(&self) -> Sight {
        let floor_read_at = *self.read_at.lock();
        Sight { floor_read_at, floor: self.floor(), position: self.client.seen() }
    }

    pub fn last_claim(&self) -> Option<u64> {
        self.blocks.lock().last_claim()
    }

    /// See [`Blocks::abandon`].
    pub fn abandon(&self, request: &Request) {
        self.blocks.lock().abandon(request.id().sequence.0);
    }

    /// Keeps sequences in stock, from the first time that one is wanted.
    pub async fn keep(self: Arc<Self>) {
        self.wanted.notified().await;
        let (mut period, mut used) = (Instant::now(), Instant::now());
        loop {
            let is_due = period.elapsed() >= PERIOD;
            if is_due {
                period = Instant::now();
                if self.blocks.lock().end_period() {
                    used = period;
                }
            }
            if used.elapsed() < IDLE_AFTER || self.failure.borrow().is_some() {
                let failure = self.restock(is_due).await.err().map(Error::into_reason);
                self.failure
                    .send_replace(failure.map(|why| format!("the gateway cannot claim sequences: {why}")));
            }
            if self.failure.borrow().is_some() {
                sleep(RETRY_GAP).await;
            } else if timeout(PERIOD, self.wanted.notified()).await.is_ok() {
                used = Instant::now();
            }
        }
    }

    async fn restock(&self, looks: bool) -> Result<(), Error> {
        // A claim that could not be used would still take an entry and a block.
        self.check_may_sign()?;
        if let Some(file) = self.key_file() {
            file.check(&[], Position(0)).await?;
        }
        if self.begins_with_a_fence {
            self.first_fence().await?;
        }
        if looks {
            self.look().await;
        }
        let mut skips = 0;
        while let count @ 1.. = { self.blocks.lock().shortfall() } {
            let Sequences { floor, next } = self.read_window().await?;
            let first = first_from(next.0) + skips * count;
            let lowest_floor = ((first + count) * BLOCK).saturating_sub(REACH);
            if floor.0 < lowest_floor {
                self.fence(Some(lowest_floor)).await?;
            }
            let began = Instant::now();
            let won = try_join_all((first..first + count).map(|block| self.claim(block))).await?;
            self.pace.lock().1 = began.elapsed();
            won.iter().flatten().for_each(|&block| self.blocks.lock().on_won(block));
            self.failure.send_replace(None);
            skips = if won.contains(&None) { random() % (MAX_SKIPS + 1) } else { 0 };
        }
        Ok(())
    }

    /// The block, if it is won. Only a receipt for these very bytes shows that, and no two claims are alike.
    async fn claim(&self, block: u64) -> Result<Option<u64>, Error> {
        let question = Some(Trailer::asking(Mark::OwnEndings.tag(), Some(self.store)));
        let claim = self.signer.sign(claim_of(block), &Operation::Void, question).await?;
        let Some(receipt) = self.send(&claim).await? else { return Ok(None) };
        let is_marked = match receipt.outcome() {
            Outcome::Refused(Refusal::KeysMoved) => {
                self.on_moved()?;
                let file = self.key_file().expect("it has moved");
                file.check(&[Mark::OwnEndings.tag()], receipt.entry.position).await?.firsts[0].is_some()
            }
            outcome => matches!(outcome, Outcome::Repeated { .. }),
        };
        self.has_own_endings.fetch_or(is_marked, SeqCst);
        Ok(Some(block))
    }

    /// The request's receipt, unless its sequence went to another.
    async fn send(&self, request: &Request) -> Result<Option<VerifiedReceipt>, Error> {
        match self.client.submit(request, TIMEOUT).await {
            Ok(receipt) => Ok(Some(receipt)),
            Err(CalledOff(_) | SequenceTaken(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// The window, no older than any receipt that this process has had.
    pub async fn read_window(&self) -> Result<Sequences, Error> {
        let seen = self.client.seen();
        let window = self.client.sequences(self.signer.sender, TIMEOUT).await?;
        self.on_floor(window.floor.0);
        self.blocks.lock().on_next(window.next.0);
        let mut read_at = self.read_at.lock();
        *read_at = seen.max(*read_at);
        Ok(window)
    }

    /// Whether a request's sequence is proved to be used or voided. If it is, no lower one is given out.
    pub async fn is_spent(&self, request: &Request) -> bool {
        self.read_window().await.is_ok_and(|window| window.floor > request.id().sequence)
    }

    fn on_floor(&self, floor: u64) {
        if self.blocks.lock().on_floor(floor) {
            self.pace.lock().0 = Some(Instant::now());
        }
    }

    /// Takes note of what got the sequence of a request.
    pub async fn on_taken(&self, taker: &VerifiedReceipt) {
        if let Outcome::Fenced(_) = taker.outcome() {
            self.on_floor(sequence_of(taker) + 1);
        } else if let Ok(window) = self.read_window().await {
            self.blocks.lock().on_intruder(window.next.0);
        }
    }

    /// Makes sure that no request is on its way that any gateway signed before this process's last receipt, apart from those whose
    /// orders this process has in memory. `floor` must have been proved before the request of that receipt was signed.
    ///
    /// It says whether there may have been any. One may then have run since that receipt.
    pub async fn stop_unknown(&self, floor: u64) -> Result<bool, Error> {
        let next = self.read_window().await?.next.0;
        if self.blocks.lock().knows_all_of(floor..next) {
            return Ok(false);
        }
        let end = next.next_multiple_of(BLOCK);
        let _turn = self.fencing.lock().await;
        while self.floor() < end {
            let (last, round) = *self.pace.lock();
            match last.map(|last| last + ROUNDS_BETWEEN_FENCES * round).filter(|&due| Instant::now() < due) {
                Some(due) => sleep_until(due).await,
                None => drop(self.fence(Some(end)).await?),
            }
        }
        Ok(true)
    }

    /// Voids every block that was claimed before this process's last receipt.
    pub async fn stop_all(&self) -> Result<(), Error> {
        let next = self.read_window().await?.next.0;
        self.fence(Some(next.next_multiple_of(BLOCK))).await.map(drop)
    }

    /// Commits, once, a fence above all that a gateway of an earlier release has signed, and returns its sequence.
    pub async fn first_fence(&self) -> Result<u64, Error> {
        self.first_fence.get_or_try_init(|| self.fence(None)).await.copied()
    }

    /// Raises the floor to the goal. With none, it commits a fence that [stops all](stops_all). It returns a sequence below the floor.
    async fn fence(&self, goal: Option<u64>) -> Result<u64, Error> {
        let mut tried = Vec::new();
        loop {
            let floor = self.read_window().await?.floor;
            let highest = Fenced::highest_over(floor).0;
            let best = match goal {
                Some(goal) if goal <= floor.0 => return Ok(floor.0.saturating_sub(1)),
                Some(goal) => goal.next_multiple_of(FENCE_STEP).min(highest),
                None => highest,
            };
            // If another signer has used the highest, the one below brings the next within reach.
            let free = [best, highest, highest - FENCE_STEP].into_iter().find(|each| !tried.contains(each));
            let blocked =
                || Error::Unavailable(format!("another signer has left a gap; void sequence {floor}"));
            let sequence = free.ok_or_else(blocked)?;
            if let Some(receipt) = self.send(&self.signer.sign_fence(sequence).await?).await? {
                self.metrics.fences.inc();
                self.on_floor(sequence + 1);
                if goal.is_none() && stops_all(&receipt) {
                    return Ok(sequence);
                }
            }
            tried.push(sequence);
        }
    }
}
