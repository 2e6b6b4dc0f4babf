//! One signature for concurrent transfers, each of which keeps its own outcome.
//!
//! A transfer is paid twice if it is signed into two bundles and both are sent. So the bundler keeps these rules:
//!
//! - It signs a transfer once, whatever becomes of its bundle. A caller whose time runs out waits again on the same [`Bundled`].
//! - It sends a bundle only once the caller's store has it. After a crash, a transfer that the store lacks was never sent.
//! - It signs and stores one bundle at a time, and stops at the first failure. So the stored sequences have no gap.
//! - A transfer's outcome is its own, so that one refusal does not make the others look unpaid.

use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{Operation, Refusal, Request, Time, Transfer};
use tokio::sync::{Semaphore, SetOnce, mpsc};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::policy::limits::MAX_CALLS;
use crate::{Client, Error, Signer, Stage, VerifiedReceipt, limits};

/// The most transfers in a bundle. Each payee must download them all.
const MAX_TRANSFERS: usize = 64;
/// The transfers that may wait to be signed. Further callers wait for a place, in order.
const QUEUE: usize = 16 * MAX_TRANSFERS;
/// The exponential back-off before a bundle that was turned down is sent again.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

/// Why your store could not keep a bundle.
pub type StoreError = Box<dyn std::error::Error + Send + Sync>;

/// Signs one sender's concurrent transfers together, up to 64 at a time. `T` is your own name for a transfer, such as the key of its row.
///
/// A bundle is one request. Its transfers are made or refused one by one, but a void calls them all off, and **each payee's
/// receipt and feed show them all**. There are no idempotency keys: a transfer that is added twice is paid twice, unless your store refuses it.
///
/// It is cheap to clone. What has been added is still sent after the last clone is dropped, for as long as the runtime runs.
pub struct Bundler<T> {
    queue: mpsc::Sender<Added<T>>,
}

/// What must be stored before it is sent.
#[derive(Clone, Debug)]
pub struct Bundle<T> {
    /// The signed request.
    pub request: Request,
    /// Your names for its transfers. A name's place here is that transfer's index in the request.
    pub names: Vec<T>,
}

/// A transfer that a [`Bundler`] has taken. Dropping this does not call it off.
pub struct Bundled(Arc<Placement>);

/// What came of one transfer of a bundle. It is certified, and final.
#[derive(Clone, Debug)]
pub struct BundledReceipt {
    /// Why the ledger refused this transfer, or `None` if it was made.
    pub refusal: Option<Refusal>,
    /// Its index in the bundle.
    pub index: u32,
    /// The receipt of the whole bundle. Its outcome covers the other transfers too, so do not judge this one by it.
    pub bundle: Arc<VerifiedReceipt>,
}

/// Why a bundled transfer has no receipt.
#[derive(Clone, Debug, thiserror::Error)]
pub enum BundleError {
    /// What [`Client::submit`] said of its bundle. Unless that is final, ask for the outcome again, and do not add the transfer again.
    #[error(transparent)]
    Call(#[from] Error),
    /// The key or the store failed, and this bundler will never send the transfer. A store that reports a failure may yet have
    /// kept the bundle, so go by what it holds, as after a crash.
    #[error("the bundler has stopped, since {0}; start a new one from your store, as after a crash")]
    Stopped(String),
}

/// A transfer's bundle and its index there, or why it has none.
type Placement = SetOnce<Result<(Arc<SentBundle>, u32), String>>;

struct Added<T> {
    name: T,
    transfer: Transfer,
    until: Option<Time>,
    promise: Promise,
}

/// Tells a transfer's caller where it went, even if the store panics or the runtime ends.
struct Promise(Arc<Placement>);

/// A bundle that has been stored.
struct SentBundle {
    client: Client,
    request: Request,
    /// The result of the bundler's first submission.
    result: SetOnce<Result<Arc<VerifiedReceipt>, Error>>,
}

/// The task that signs, stores and submits.
struct Sealer<S> {
    client: Client,
    signer: Signer,
    store: S,
    unanswered: Arc<Semaphore>,
}

impl<T: Send + 'static> Bundler<T> {
    /// Starts a bundler, within a Tokio runtime. The signer must start above the highest sequence in your store.
    ///
    /// A transfer leaves at once if no bundle has for `interval`. Otherwise it leaves when that time is up, or its bundle is full.
    ///
    /// `store` must keep the request's bytes, and mark each named transfer with its sequence and index, in one durable transaction.
    /// It must fail if that sequence is stored or one of the transfers is marked already, since a killed program's last write can arrive late.
    /// After a crash, [submit](Client::submit) each stored request that has no receipt, take each marked transfer's outcome from
    /// [`VerifiedReceipt::refusal_of`], and add only the unmarked ones again.
    pub fn new<F>(
        client: Client,
        signer: Signer,
        interval: Duration,
        store: impl FnMut(Bundle<T>) -> F + Send + 'static,
    ) -> Self
    where
        F: Future<Output = Result<(), StoreError>> + Send + 'static,
    {
        let (queue, added) = mpsc::channel(QUEUE);
        let sealer =
            Sealer { client, signer, store, unanswered: Arc::new(Semaphore::new(MAX_CALLS as usize)) };
        tokio::spawn(sealer.run(added, interval.min(limits::MAX_DEADLINE)));
        Self { queue }
    }

    /// Takes a transfer. It waits only while the queue is full, and if it is cancelled then, the transfer was not taken.
    ///
    /// `until` is the [deadline](Signer::sign_until). Only transfers with equal ones share a bundle, so round yours.
    pub async fn add(&self, name: T, transfer: Transfer, until: Option<Time>) -> Bundled {
        let placement = Arc::new(Placement::new());
        _ = self.queue.send(Added { name, transfer, until, promise: Promise(placement.clone()) }).await;
        Bundled(placement)
    }
}

impl<T> Clone for Bundler<T> {
    fn clone(&self) -> Self {
        Self { queue: self.queue.clone() }
    }
}

impl Bundled {
    /// Waits for this transfer's verified outcome. It may be called any number of times.
    pub async fn outcome(&self, deadline: Duration) -> Result<BundledReceipt, BundleError> {
        let began = Instant::now();
        let placement = timeout(deadline, self.0.wait()).await.map_err(|_| {
            let reason = "its bundle has yet to be stored, and will then be sent".into();
            Error::Unknown { code: None, stage: Stage::Pending, reason }
        })?;
        let &(ref submitted, index) = placement.as_ref().map_err(|why| BundleError::Stopped(why.clone()))?;
        let bundle = submitted.receipt(deadline.saturating_sub(began.elapsed())).await?;
        Ok(BundledReceipt { refusal: bundle.refusal_of(index), index, bundle })
    }
}

impl SentBundle {
    /// Its sequence must get an entry even if every caller has gone, so only a receipt ends this.
    async fn send(&self) {
        let mut pause = FIRST_PAUSE;
        loop {
            let result = self.client.submit(&self.request, limits::MAX_DEADLINE).await;
            let is_final = matches!(result, Ok(_) | Err(Error::SequenceTaken(_) | Error::CalledOff(_)));
            _ = self.result.set(result.map(Arc::new));
            if is_final {
                return;
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    async fn receipt(&self, deadline: Duration) -> Result<Arc<VerifiedReceipt>, Error> {
        let began = Instant::now();
        if let Ok(Ok(receipt)) = timeout(deadline, self.result.wait()).await
            && self.client.still_trusts(receipt.verified_at()).is_ok()
        {
            return Ok(receipt.clone());
        }
        // The same bytes are always safe to send. If they are still under way, this joins that call and learns why it waits.
        Box::pin(self.client.submit(&self.request, deadline.saturating_sub(began.elapsed())))
            .await
            .map(Arc::new)
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        if !self.0.initialized() {
            _ = self.0.set(Err("its task has ended".into()));
        }
    }
}

impl<S> Sealer<S> {
    async fn run<T, F>(mut self, mut queue: mpsc::Receiver<Added<T>>, interval: Duration)
    where
        S: FnMut(Bundle<T>) -> F,
        F: Future<Output = Result<(), StoreError>>,
    {
        let (mut waiting, mut due, mut failure) = (Vec::new(), Instant::now(), None);
        while queue.recv_many(&mut waiting, MAX_TRANSFERS).await > 0 {
            while let room @ 1.. = MAX_TRANSFERS - waiting.len()
                && Instant::now() < due
                && timeout_at(due, queue.recv_many(&mut waiting, room)).await.is_ok_and(|count| count > 0)
            {
            }
            due = Instant::now() + interval;
            while let Some(until) = waiting.first().map(|first| first.until) {
                let alike = waiting.extract_if(.., |added| added.until == until);
                let (names, transfers, promises): (_, _, Vec<_>) =
                    alike.map(|added| (added.name, added.transfer, added.promise)).collect();
                let sealed = match failure {
                    Some(why) => Err(why),
                    None => self.seal(names, transfers, until).await,
                };
                for (promise, index) in promises.into_iter().zip(0..) {
                    _ = promise.0.set(sealed.clone().map(|submitted| (submitted, index)));
                }
                failure = sealed.err();
            }
        }
    }

    async fn seal<T, F>(
        &mut self,
        names: Vec<T>,
        transfers: Vec<Transfer>,
        until: Option<Time>,
    ) -> Result<Arc<SentBundle>, String>
    where
        S: FnMut(Bundle<T>) -> F,
        F: Future<Output = Result<(), StoreError>>,
    {
        let place = self.unanswered.clone().acquire_owned().await;
        let operation = Operation::Transfers { all_or_nothing: false, transfers };
        let request = self.signer.sign_until(&operation, until).map_err(|error| error.to_string())?;
        let stored = (self.store)(Bundle { request: request.clone(), names }).await;
        stored.map_err(|error| format!("the store failed: {error}"))?;

        let submitted = Arc::new(SentBundle { client: self.client.clone(), request, result: SetOnce::new() });
        let own = submitted.clone();
        tokio::spawn(async move {
            own.send().await;
            drop(place);
        });
        Ok(submitted)
    }
}
