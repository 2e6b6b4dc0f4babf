//! Gives each idempotency key one stored request, for all the gateways on a store, and sends that until the key has an outcome.
//!
//! The ledger runs only the first request with a key's [tag](crate::tag), so no fault of a store pays a key twice. The store keeps
//! an order until it has an outcome, and answers repeats without an entry. These rules keep it in step with the log:
//!
//! - An order is looked up, signed and stored under one lock, and a request is sent only once the store has it.
//! - A stored request is replaced only once its sequence is proved to be used or voided.
//! - Nothing is signed while a request that the store lacks may be on its way, as [`Recovery`] tells.
//! - No key is signed for, or called free, until the keys from before there were tags have theirs, as the [`Gate`] tells.
//!
//! The sequences come from the store, in the same transaction, so a crash leaves no gap. Whichever gateway is up sends what is pending.

mod sending;
mod signing;
mod sweeping;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use epochal_client::{Client, SigningKey};
use epochal_protocol::{KeyTag, Operation, PublicKey, Request, Sender, Signature, codec};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::caller::Caller;
use crate::counter::Counter;
use crate::error::Error;
use crate::history::Finding;
use crate::ledger::TIMEOUT;
use crate::metrics::Metrics;
use crate::owners::Owners;
use crate::past::{Gate, Past};
use crate::reader::Reader;
use crate::recovery::Recovery;
use crate::signed::{Draft, Signed};
use crate::signer::Signer;
use crate::store::keys::{Key, Table};
use crate::store::transactions::Store;
use crate::tag::{Tags, Trailer, parts_of, random};

/// The most orders in one commit.
const MAX_BATCH: usize = 1024;
/// How often a call looks whether the store has read the client's past.
const READING_POLL: Duration = Duration::from_millis(20);

#[derive(Clone, Default)]
struct Placing {
    key: Key,
    /// Without one, the key is only looked up.
    draft: Option<Draft>,
    /// The request that has lost its sequence.
    lost: Option<Box<Signed>>,
    /// Whether the draft is only held against the history, and not signed.
    is_trial: bool,
    /// It is `None` for what needs no word from the ledger, or has had it.
    past: Option<Arc<Past>>,
    /// The question by which the ledger has shown that the key is used.
    answered: Option<Box<Signed>>,
}

/// The entry that a stored request has got.
struct Settled {
    key: Key,
    sequence: u64,
    /// What the key's row becomes. An errand's is deleted.
    row: Option<Signed>,
}

type Placed = Result<Signed, Error>;
type Found = Result<Option<Signed>, Error>;
type Reply = oneshot::Sender<Result<Finding, Error>>;

pub struct Outbox {
    store: Store,
    client: Client,
    signer: Signer,
    pub owners: Owners,
    pub gate: Gate,
    metrics: Arc<Metrics>,
    placings: mpsc::Sender<(Placing, Reply)>,
    outcomes: mpsc::Sender<Settled>,
    recovery: Recovery,
    /// The most orders in the next group. In a module it follows how long the last signatures took.
    group_limit: AtomicUsize,
    /// Why no order can be signed. The sweep keeps trying, so this ends even if no caller comes.
    hindrance: Mutex<Option<String>>,
    /// The sequence of a pending request that the validators turn down, and why, such as a quota of tags that is used up.
    declined: Mutex<Option<(u64, String)>>,
    /// Whether the ledger last showed another key for the client, or none.
    has_wrong_key: AtomicBool,
}

impl Outbox {
    pub async fn start(
        store: Store,
        client: Client,
        (sender, key): (Sender, SigningKey),
        callers: &[Caller],
        metrics: Arc<Metrics>,
        tasks: &mut JoinSet<()>,
    ) -> anyhow::Result<Arc<Self>> {
        Counter::migrate(&store).await?;
        let owners = Owners::enrol(&store, callers).await?;
        let ((placings, unsigned), (outcomes, unwritten)) =
            (mpsc::channel(MAX_BATCH), mpsc::channel(64 * MAX_BATCH));
        let group_limit = if matches!(key, SigningKey::Local(_)) { MAX_BATCH } else { 1 }.into();
        let signer = Signer { network: client.network().id(), sender, key };
        let recovery = Recovery::new(store.clone(), client.clone(), signer.clone(), metrics.clone());
        let reader = Reader {
            store: store.clone(),
            client: client.clone(),
            signer: signer.clone(),
            metrics: metrics.clone(),
        };
        tasks.spawn(reader.run(recovery.fenced.clone()));
        let outbox = Arc::new(Self {
            store,
            client,
            signer,
            owners,
            gate: Gate::default(),
            metrics,
            placings,
            outcomes,
            recovery,
            group_limit,
            hindrance: Mutex::default(),
            declined: Mutex::default(),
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

    pub fn tags(&self) -> Tags {
        self.signer.tags()
    }

    pub fn hindrance(&self) -> Option<String> {
        let wrong_key = || {
            self.has_wrong_key.load(Relaxed).then(|| "the client's key has been replaced or revoked".into())
        };
        let own = self.hindrance.lock().clone().or_else(|| self.declined.lock().clone().map(|(_, why)| why));
        own.or_else(wrong_key).or_else(|| self.gate.hindrance())
    }

    /// Whether the store has signed every order that the ledger knows, so that none of its pending ones can be a repeat.
    pub async fn has_signed_all(&self) -> Result<bool, Error> {
        let counter = Counter::read(&self.store).await?;
        let is_all_here = self.gate.past().is_some_and(|past| !past.is_partly_elsewhere(self.tags()));
        Ok(is_all_here && counter.unread.is_empty() && !counter.has_strays)
    }

    pub async fn stored(&self, key: &Key) -> Found {
        match self.store.get(key.clone()).await? {
            Some(bytes) => self.resolve(key, codec::decode(&bytes)?).await.map(Some),
            None => Ok(None),
        }
    }

    /// The key's request, unless neither the store nor the ledger has one.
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
        self.consult(Placing { key: key.clone(), draft, is_trial: true, ..Placing::default() }).await
    }

    /// The key's request, as far as [`Self::place`] would know of it. This takes no word from the ledger while the store is whole.
    pub async fn peek(&self, key: &Key) -> Found {
        if let Some(signed) = self.stored(key).await? {
            return Ok(Some(signed));
        }
        self.consult(Placing { key: key.clone(), is_trial: true, ..Placing::default() }).await
    }

    /// The key's request. If it has none, the draft is signed and stored first.
    pub async fn place(&self, key: Key, draft: Draft) -> Placed {
        self.check_form(&draft)?;
        if self.gate.past().is_none()
            && let Some(signed) = self.stored(&key).await?
        {
            return Ok(signed);
        }
        let placed = self.consult(Placing { key, draft: Some(draft), ..Placing::default() }).await?;
        Ok(placed.expect("a draft gets a request"))
    }

    /// Gives a key the import's request, unless it has one of its own, and waits until the ledger has the key's tag from that.
    pub async fn place_for_import(&self, key: Key, draft: Draft) -> Result<(), Error> {
        let signed = self.store_as_it_is(key.clone(), draft, None).await?;
        match signed.request.tag() {
            Some(_) => self.send(key, signed, TIMEOUT).await.map(drop),
            None => Ok(()),
        }
    }

    /// Sends a request that is no order, and returns it with its own outcome.
    pub async fn run_errand(&self, draft: Draft) -> Placed {
        let key = Table::Errands.at(random());
        let signed = self.store_as_it_is(key.clone(), draft, None).await?;
        Ok(self.send(key, signed, TIMEOUT).await?.0)
    }

    /// Asks the ledger whether a tag is used, which takes an entry. If so, it returns the question, which points to the first use.
    pub async fn ask(&self, tag: KeyTag) -> Found {
        let question = self.run_errand(Draft::plain(Operation::Void, Some(Trailer::asking(tag)))).await?;
        Ok(question.is_repeated().then_some(question))
    }

    /// Takes all the steps that an order would before it is signed, such as a fence if the store may have gone back.
    pub async fn get_ready(&self) -> Result<(), Error> {
        self.enqueue(Placing { key: Table::Errands.key(&[]), is_trial: true, ..Placing::default() })
            .await
            .map(drop)
    }

    /// A draft that cannot be signed must not fail the rest of its group.
    fn check_form(&self, draft: &Draft) -> Result<(), Error> {
        let body = self.signer.body(0, &draft.operation, draft.trailer);
        Request::assemble(PublicKey::ZERO, &body, Signature::ZERO).map_err(|flaw| Error::Invalid(flaw.0))?;
        Ok(())
    }

    /// Signs a draft with no word from the ledger, unless the store knows another request for the key than the lost one.
    async fn store_as_it_is(&self, key: Key, draft: Draft, lost: Option<Box<Signed>>) -> Placed {
        match self.enqueue(Placing { key, draft: Some(draft), lost, ..Placing::default() }).await? {
            Finding::Request(signed) => Ok(signed),
            _ => unreachable!("a draft that needs no word from the ledger gets a request"),
        }
    }

    /// Places a caller's key, and first finds out whatever the store cannot tell.
    async fn consult(&self, placing: Placing) -> Found {
        let past = self.gate.pass().await?;
        let (mut placing, until) =
            (Placing { past: Some(past.clone()), ..placing }, Instant::now() + TIMEOUT);
        loop {
            match self.enqueue(placing.clone()).await? {
                Finding::Request(signed) => return self.resolve(&placing.key, signed).await.map(Some),
                Finding::Nothing => return Ok(None),
                Finding::Unread if Instant::now() < until => sleep(READING_POLL).await,
                Finding::Unread => {
                    let why = "this caller came later than others, and may have been renamed, so its orders wait until the \
                               gateway has read what its client has sent";
                    return Err(Error::Unavailable(why.into()));
                }
                Finding::Unknown => {
                    let (owner, key) = parts_of(&placing.key).expect("only an order has a history");
                    let own = placing.is_trial.then(|| self.tags().of(owner, key).whole);
                    let tags = own.into_iter().chain(past.aliases(self.tags(), owner, key));
                    let answers = Box::pin(try_join_all(tags.map(|tag| self.ask(tag)))).await?;
                    placing.answered = answers.into_iter().flatten().next().map(Box::new);
                    placing.past = None;
                }
            }
        }
    }

    async fn enqueue(&self, placing: Placing) -> Result<Finding, Error> {
        let ((reply, answer), began) = (oneshot::channel(), Instant::now());
        _ = self.placings.send((placing, reply)).await;
        let placed =
            answer.await.unwrap_or_else(|_| Err(Error::Unavailable("the gateway is stopping".into())));
        self.metrics.storing.observe(began.elapsed().as_secs_f64());
        placed
    }
}
