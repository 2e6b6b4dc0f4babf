//! Sends each key's order until the key has an outcome. The gateways of one client share no lock, and wait for no store.
//!
//! The ledger runs only the first request with a key's [tag](crate::tag), so an order is simply signed and sent, and a repeat leads to
//! that first request. With a [key file](crate::key_file), the ledger does that for the latest keys, and the file for the others.
//!
//! The rest keeps the two answers that are no outcomes true. `spec/handover/src/gateway.rs` models it:
//!
//! - **202.** An order is called pending only once the [journal] has it. Every gateway on the store then sends it.
//! - **404.** A key is called free only after the journal has been read, and a [probe](finding) has then stopped every request that
//!   was on its way. An order is signed, or put in the journal, only for a call whose [caller is still there](crate::presence).
//!   With no call, it is signed only if the journal is seen to have it, and no other store has [denied](denials) its key.
//!
//! | Module | Owns |
//! |---|---|
//! | `blocks`, `claims` | the sequences that this process may sign under, and fences |
//! | `flight` | the orders in memory, and the calls that wait for them |
//! | `vetting`, `sending`, `dispatch` | what is asked before an order is signed, signing it until it has an outcome, and sending many together |
//! | `batches`, `errands` | payments that share a request, and requests that are no orders |
//! | `journal`, `adopting` | the pending orders in the store |
//! | `finding`, `probes` | look-ups, and how often those of one key may stop its order |
//! | `denials`, `readings` | the look-ups of gateways on other stores |
//! | `times` | the log's lines about slow orders |

mod adopting;
mod batches;
mod blocks;
mod claims;
mod denials;
mod dispatch;
mod errands;
mod finding;
mod flight;
mod journal;
mod probes;
mod readings;
mod sending;
mod times;
mod vetting;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use epochal_client::Client;
use epochal_protocol::{Operation, Request, Sender, Time};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::claims::Claims;
use self::dispatch::Journey;
pub use self::errands::Ran;
use self::flight::{End, Flight, Flights, Seat};
use self::journal::Journal;
pub use self::probes::Certainty;
use self::probes::Probes;
use self::readings::Denials;
use crate::error::Error;
use crate::key_file::KeyFile;
use crate::ledger::{Ledger, TIMEOUT};
use crate::metrics::Metrics;
use crate::order::State;
use crate::past::{Gate, Mark};
use crate::presence::Presence;
use crate::signed::{Draft, Keyed, Signed};
use crate::signer::Signer;
use crate::store::transactions::Store;
use crate::tag::{FAR, Tags, Trailer};

/// How long past its wait a call lets its order get a sequence, so that a 202 names one that `epochal void` can take.
const SEQUENCE_GRACE: Duration = Duration::from_secs(1);
const KEY_POLL: Duration = Duration::from_secs(1);

/// A key's request when a call's wait ends.
pub struct Standing {
    pub signed: Signed,
    /// Why it is still pending, if the gateway has been told.
    pub delay: Option<String>,
}

impl From<Signed> for Standing {
    fn from(signed: Signed) -> Self {
        Self { signed, delay: None }
    }
}

pub struct Outbox {
    store: Store,
    client: Client,
    ledger: Arc<Ledger>,
    signer: Signer,
    pub gate: Gate,
    claims: Arc<Claims>,
    flights: Flights,
    /// The requests that are to be sent.
    signed: mpsc::UnboundedSender<(Journey, Request)>,
    journal: Journal,
    probes: Probes,
    denials: Denials,
    metrics: Arc<Metrics>,
    /// When the validators last turned down a sound request, and why, such as a quota of tags that is used up.
    declined: Mutex<Option<(Instant, String)>>,
    /// Whether the ledger last showed another key for the client, or none.
    has_wrong_key: AtomicBool,
    /// It is set once every gateway of the client heeds [`Mark::OwnEndings`].
    own_endings: OnceCell<()>,
}

impl Outbox {
    pub async fn start(
        store: Store,
        ledger: Arc<Ledger>,
        signer: Signer,
        key_file: Option<Arc<KeyFile>>,
        metrics: Arc<Metrics>,
        tasks: &mut JoinSet<()>,
    ) -> Result<Arc<Self>, Error> {
        let client = ledger.client().clone();
        // Only a shared store's gateway expects siblings, whose orders a fence would hold up.
        let claims = Arc::new(Claims::new(
            store.name().await?,
            client.clone(),
            signer.clone(),
            key_file,
            metrics.clone(),
            !store.is_shared(),
        ));
        let (journal, writer) = Journal::new(store.clone());
        let (signed, queue) = mpsc::unbounded_channel();
        let outbox = Arc::new(Self {
            store,
            client,
            ledger,
            signer,
            gate: Gate::default(),
            claims: claims.clone(),
            flights: Flights::default(),
            signed,
            journal,
            probes: Probes::default(),
            denials: Denials::default(),
            metrics,
            declined: Mutex::default(),
            has_wrong_key: false.into(),
            own_endings: OnceCell::new(),
        });
        // A repeat must meet its pending order, or it would pass a void of that order's sequence.
        outbox.adopt_all().await?;
        tasks.spawn(claims.keep());
        tasks.spawn(writer);
        let sender = outbox.clone();
        tasks.spawn(dispatch::run(outbox.client.clone(), queue, move |journey, request, outcome| {
            sender.on_outcome(journey, request, outcome)
        }));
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
        if self.has_wrong_key.load(Relaxed) {
            return Some("the client's key has been replaced or revoked".into());
        }
        // An order that is turned down is sent again at least this often.
        let declined = self.declined.lock().clone().filter(|(at, _)| at.elapsed() < 2 * TIMEOUT);
        declined.map(|(_, why)| why).or_else(|| self.gate.hindrance()).or_else(|| self.claims.hindrance())
    }

    /// An idle gateway would otherwise learn that it cannot sign only from its next order.
    async fn watch_key(self: Arc<Self>) {
        let Sender::Client(id) = self.sender() else { unreachable!("a gateway signs as a client") };
        loop {
            if let Ok(key) = self.client.key_of(id, TIMEOUT).await {
                self.has_wrong_key.store(key != Some(self.signer.key.public()), Relaxed);
            }
            sleep(KEY_POLL).await;
        }
    }

    /// Has every call stop waiting, and answer as if its time were up.
    pub fn hurry(&self) {
        self.flights.all().iter().for_each(|flight| flight.stall("the gateway is stopping".into()));
    }

    /// The key's request. If it has none, the draft is sent. It is pending only once `until` has passed or sending has failed.
    pub async fn place(
        self: &Arc<Self>,
        key: &Keyed,
        draft: Draft,
        until: Instant,
    ) -> Result<Standing, Error> {
        if self.gate.past().is_none()
            && let Some(old) = Box::pin(self.unimported(key, until)).await?
        {
            return Ok(old.into());
        }
        self.place_shared(key, &Arc::new(draft), until).await
    }

    async fn place_shared(
        self: &Arc<Self>,
        key: &Keyed,
        draft: &Arc<Draft>,
        until: Instant,
    ) -> Result<Standing, Error> {
        let caller = Presence::current();
        loop {
            caller.check()?;
            let seat = self.flights.board(key, draft, &caller)?;
            if seat.is_first {
                self.launch_here(seat.flight.clone());
            }
            if let Some(standing) = self.await_seat(&seat, until).await? {
                return Ok(standing);
            }
        }
    }

    /// How a flight stands once the wait is over. It is `None` if the flight has ended and says nothing of this call.
    async fn await_seat(&self, seat: &Seat, until: Instant) -> Result<Option<Standing>, Error> {
        let flight = &seat.flight;
        _ = timeout_at(until, seat.until_stalled_or(|_| false)).await;
        if flight.stage().end.is_none() {
            Box::pin(self.await_journal(seat)).await?;
        }
        let stage = flight.stage();
        match &stage.end {
            Some(End::Decided(outcome)) => outcome.clone().map(|signed| Some(signed.into())),
            Some(End::Vetoed(why)) if seat.is_first => Err(why.clone()),
            Some(End::Vetoed(_) | End::Dropped) => Ok(None),
            None => {
                let delay = stage.delay.clone();
                let is_journaled = stage.is_journaled;
                drop(stage);
                match self.pending(flight).filter(|_| is_journaled) {
                    Some(signed) => Ok(Some(Standing { signed, delay })),
                    None => Err(Error::Unavailable(delay.unwrap_or("the key's order is being sent".into()))),
                }
            }
        }
    }

    /// Gives a flight that has outlasted a call's wait its row in the journal, if it can have one.
    ///
    /// Only a call that gave this very order does that. Any other would revive an order whose own call has ended.
    async fn await_journal(&self, seat: &Seat) -> Result<(), Error> {
        let flight = &seat.flight;
        let Some(caller) = &seat.orderer else {
            _ = timeout(TIMEOUT, flight.until(|stage| stage.is_journaled)).await;
            return Ok(());
        };
        flight.stage().is_overdue = true;
        self.check_rows([flight].into_iter()).await?;
        _ = timeout(2 * TIMEOUT, seat.until_stalled_or(|stage| stage.is_vetted || stage.is_journaled)).await;
        let grace = if self.claims.last_claim().is_some() { SEQUENCE_GRACE } else { 2 * TIMEOUT };
        _ = timeout(grace, seat.until_stalled_or(|stage| stage.request.is_some() || stage.is_journaled))
            .await;
        let is_due = {
            let stage = flight.stage();
            stage.is_vetted && !stage.is_journaled && stage.end.is_none()
        };
        if is_due {
            // Or a look-up from just before this call would pass for one after it.
            self.claims.look_if_in_company().await;
        }
        let sight = self.claims.sight();
        caller.confirm().await?;
        flight.stage().on_wanted(sight);
        if is_due && flight.stage().end.is_none() { self.write_row(flight, caller).await } else { Ok(()) }
    }

    /// A flight's order as a request of its own. One that has no such request gets one with no signature, under the sequence that it
    /// shares with others or under one that is used.
    fn pending(&self, flight: &Flight) -> Option<Signed> {
        let (trailer, request) = (flight.trailer(), flight.stage().request.clone());
        let request = match request {
            Some(request) if request.transfer_count() <= 1 => request,
            shared => {
                let sequence = shared.map(|it| it.id().sequence.0).or(self.claims.last_claim())?;
                self.signer.unsigned(sequence, &flight.draft.operation, Some(trailer)).ok()?
            }
        };
        Some(Signed::new(flight.draft.terms, request, State::Pending))
    }

    /// Whether some keys have been given up, so that one which is not found may yet have been used.
    pub async fn has_lost_keys(&self) -> Result<bool, Error> {
        Ok(self.gate.pass().await?.has(&Mark::Keyless)
            || self.claims.key_file().is_some_and(KeyFile::has_holes))
    }

    /// Uses a mark's tag.
    pub async fn make(&self, mark: &Mark) -> Result<(), Error> {
        let trailer = Trailer { deadline: Time(FAR), tag: mark.tag() };
        self.run_errand(&Draft::plain(Operation::Void, Some(trailer))).await.map(drop)
    }

    /// Returns once no gateway can have an order run without having heeded [`Mark::OwnEndings`]. Each claim asks for that mark.
    pub async fn announce_own_endings(&self) -> Result<(), Error> {
        let announce = || async {
            self.make(&Mark::OwnEndings).await?;
            self.claims.stop_all().await
        };
        self.own_endings.get_or_try_init(announce).await.copied()
    }

    /// The sequence of a fence that this process has committed, and that has decided all that an earlier release signed before it.
    pub async fn first_fence(&self) -> Result<u64, Error> {
        self.claims.first_fence().await
    }
}
