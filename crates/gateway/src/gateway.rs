//! The core that every interface calls. Each call names its caller, and reaches only that caller's accounts and keys.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochal_client::resolver::Waiting;
use epochal_client::{
    AccountLimits, Client, DecryptionKey, Period, ProvedPeriod, SealError, SigningKey, StatementError,
    VerifiedBalance,
};
use epochal_protocol::{
    Account, AccountId, ClientId, EncryptionKey, Hash, Line, Mark, MemberId, NetworkId, NotCovered, Position,
    Receipt, Reference, Request, Sender, Time,
};
use futures_util::future::try_join_all;
use futures_util::stream::BoxStream;
use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::caller::{Caller, WholeBank};
use crate::config::{Config, IsoSettings};
use crate::credentials::Callers;
use crate::delivery_ids::DeliveryIds;
use crate::error::Error;
use crate::events::copier::Copier;
use crate::events::pruning::Pruner;
use crate::events::stream::Stream;
use crate::events::{Cursor, Event, Events, Selection};
use crate::import::Importer;
use crate::key_file;
use crate::ledger::{Ledger, TIMEOUT, too_few_answers};
use crate::metrics::Metrics;
use crate::order::Status;
use crate::outbox::Outbox;
use crate::past::Mark as PastMark;
use crate::scheme::closings::Closings;
use crate::signer::Signer;
use crate::store::probe::Probe;
use crate::store::records::Records;
use crate::store::transactions::Store;
pub(crate) use crate::tag::SHARED;

/// How long an order's caller is still kept waiting once the gateway is stopping.
const LAST_WAIT: Duration = Duration::from_secs(2);
const SEARCH_PAGE: usize = 1000;

/// In whose name a gateway acts.
pub struct Identity {
    /// The client that signs.
    pub client: ClientId,
    /// Its key.
    pub key: SigningKey,
    /// The keys that open what is sealed to its bank.
    pub decryption_keys: Vec<DecryptionKey>,
}

/// An account, with proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    /// Its number.
    pub id: AccountId,
    /// Its record.
    pub account: Account,
    /// The last entry that it reflects.
    pub position: Position,
    /// The ledger's time there.
    pub time: Time,
}

impl Balance {
    fn of(id: AccountId, read: VerifiedBalance) -> Option<Self> {
        Some(Self { id, account: read.account?, position: read.position, time: read.time })
    }
}

/// A period's lines, a page at a time.
pub(crate) fn lines_of(period: ProvedPeriod) -> BoxStream<'static, Result<Vec<Line>, Error>> {
    let pages = futures_util::stream::try_unfold(period, async |mut period| {
        let page = period.next_page().await.map_err(|error| Error::Unavailable(error.to_string()))?;
        Ok(page.map(|page| (page.lines, period)))
    });
    futures_util::StreamExt::boxed(pages)
}

/// A running gateway. It is cheap to clone.
#[derive(Clone)]
pub struct Gateway(Arc<Parts>);

struct Parts {
    sender: Sender,
    decryption_keys: Vec<DecryptionKey>,
    lost_keys: Vec<EncryptionKey>,
    callers: RwLock<Callers>,
    whole_bank: WholeBank,
    gained: watch::Sender<Caller>,
    ledger: Arc<Ledger>,
    outbox: Arc<Outbox>,
    stream: Arc<Stream>,
    records: Records,
    closings: Closings,
    probe: Probe,
    delivery_ids: DeliveryIds,
    iso_settings: IsoSettings,
    metrics: Arc<Metrics>,
    is_stopping: watch::Sender<bool>,
}

impl Gateway {
    /// Opens the store. The gateway works for as long as `tasks` is kept.
    pub(crate) async fn start(
        config: &Config,
        client: Client,
        Identity { client: id, key, decryption_keys }: Identity,
        tasks: &mut JoinSet<()>,
    ) -> anyhow::Result<Self> {
        let mut complaints = Vec::new();
        let (callers, sender) =
            (Callers::read(&config.callers, &Callers::default(), &mut complaints)?, Sender::Client(id));
        complaints.into_iter().try_for_each(Err)?;
        let network = client.network().id();
        let store = Store::open(&config.store, network, id).await?;
        let (metrics, ledger) = (Arc::new(Metrics::new()), Arc::new(Ledger::new(client.clone(), sender)));
        let sealing = ledger.clone();
        tasks.spawn(async move { sealing.sealer.erase_old_keys().await });
        let signer = Signer::new(network, sender, key);
        let key_file = key_file::start(config, (&client, id), &store, &metrics, tasks)?;
        let outbox =
            Outbox::start(store.clone(), ledger.clone(), signer, key_file, metrics.clone(), tasks).await?;
        let stream = Arc::new(Stream::new(store.clone(), ledger.clone()));
        let whole_bank = Caller::whole_bank(&callers.all, id);
        let (records, writer) = Records::new(store.clone());
        tasks.spawn(writer);
        let importer = Importer::open(config, &callers, (&store, &records), outbox.clone(), client).await?;
        tasks.spawn(importer.run());
        if config.waived_through.is_some() {
            tracing::warn!(
                "`waived_through` does nothing, since waivers are now proved; remove it from the config"
            );
        }
        let gained = watch::Sender::new(whole_bank.clone());
        let copier = Copier {
            gained: gained.subscribe(),
            stream: stream.clone(),
            ledger: ledger.clone(),
            metrics: metrics.clone(),
            owners: whole_bank.clients().clone(),
            accounts: whole_bank.accounts().clone(),
        };
        tasks.spawn(copier.run());
        if let Some(kept_for) = config.keep_events_for {
            tasks.spawn(Pruner { store: store.clone(), ledger: ledger.clone(), kept_for }.run());
        }
        let probe = Probe::new(&records);
        let is_stopping = watch::Sender::new(false);
        let parts = Parts {
            sender,
            closings: Closings::new(ledger.client().clone(), &records),
            lost_keys: config.lost_keys.clone(),
            decryption_keys,
            callers: callers.into(),
            whole_bank: WholeBank::new(whole_bank),
            gained,
            ledger,
            outbox,
            stream,
            records,
            probe,
            delivery_ids: DeliveryIds::new(network),
            iso_settings: config.iso20022.clone(),
            metrics,
            is_stopping,
        };
        Ok(Self(Arc::new(parts)))
    }

    /// Every caller that is let in now.
    pub fn callers(&self) -> Vec<Caller> {
        self.0.callers.read().all.clone()
    }

    /// The gateway itself, which reads the events of every account that it follows.
    pub(crate) fn whole_bank(&self) -> &Caller {
        self.0.whole_bank.get()
    }

    pub(crate) fn credentials(&self) -> &RwLock<Callers> {
        &self.0.callers
    }

    /// Has the stream follow these callers' accounts too. The whole bank gains them only once all their events are there.
    pub(crate) async fn follow(&self, callers: &[Caller]) -> Result<(), Error> {
        let Sender::Client(client) = self.0.sender else { unreachable!("a gateway signs as a client") };
        let bank = Caller::whole_bank(&[callers, std::slice::from_ref(self.whole_bank())].concat(), client);
        if bank != *self.whole_bank() {
            self.0.gained.send_if_modified(|gained| std::mem::replace(gained, bank.clone()) != bank);
            self.catch_up_for(&Caller::nobody()).await?;
            self.0.whole_bank.set(bank);
        }
        Ok(())
    }

    /// Currencies, accounts' owners and the directory.
    pub fn ledger(&self) -> &Ledger {
        &self.0.ledger
    }

    /// The bank of the client that signs.
    pub async fn bank(&self) -> Result<MemberId, Error> {
        let Sender::Client(client) = self.0.sender else { unreachable!("a gateway signs as a client") };
        self.ledger().bank_of_client(client).await
    }

    /// Whether an account is at that bank. A caller may also watch one at another.
    pub(crate) async fn keeps(&self, account: AccountId) -> Result<bool, Error> {
        Ok(self.ledger().bank_of(account).await? == self.bank().await?)
    }

    /// The BIC that an account's bank had at the position of an event.
    pub(crate) async fn bic_at(
        &self,
        account: AccountId,
        position: Position,
    ) -> Result<Option<String>, Error> {
        // Another gateway may have stored the event, or this one before it was restarted.
        if self.ledger().client().seen() < position {
            self.catch_up().await?;
        }
        let bank = self.ledger().bank_of(account).await?;
        let directory = self.ledger().directory_through(position).await?;
        Ok(directory.bic_at(bank, account, position).map(String::from))
    }

    /// An interface's own records in the store.
    pub fn records(&self, space: &str) -> Records {
        self.0.records.space(space)
    }

    pub(crate) fn closings(&self) -> &Closings {
        &self.0.closings
    }

    pub(crate) fn outbox(&self) -> &Arc<Outbox> {
        &self.0.outbox
    }

    pub(crate) fn stream(&self) -> &Stream {
        &self.0.stream
    }

    pub(crate) fn metrics(&self) -> &Metrics {
        &self.0.metrics
    }

    pub(crate) fn stop(&self) {
        self.0.is_stopping.send_replace(true);
        let outbox = self.outbox().clone();
        tokio::spawn(async move {
            tokio::time::sleep(LAST_WAIT).await;
            outbox.hurry();
        });
    }

    /// Returns once the gateway has been told to stop.
    pub async fn stopping(&self) {
        _ = self.0.is_stopping.subscribe().wait_for(|&is_stopping| is_stopping).await;
    }

    /// The receipt of an order that has an outcome, under the present committee's certificate.
    pub async fn receipt(&self, status: &Status) -> Result<Receipt, Error> {
        let found = self.ledger().client().receipt(status.request, TIMEOUT).await?;
        Ok(found.ok_or_else(|| Error::Unavailable("no validator has given the receipt".into()))?.receipt())
    }

    /// The receipt of an entry that names one of the caller's accounts.
    pub async fn receipt_at(
        &self,
        caller: &Caller,
        account: AccountId,
        position: Position,
    ) -> Result<Receipt, Error> {
        let (owner, _) = self.ledger().own_account(caller, account).await?;
        let mut feed = self.ledger().client().feed(owner, position);
        let is_unseen = || position > self.ledger().client().seen();
        if is_unseen() && !feed.ask_quorum().await && is_unseen() {
            return Err(too_few_answers());
        }
        match feed.next_page(TIMEOUT).await?.into_iter().next() {
            Some(notice)
                if notice.receipt.entry.position == position && notice.accounts.contains(&account) =>
            {
                Ok(notice.receipt)
            }
            _ => Err(Error::NotFound(format!("{} has no line at position {position}", account.printed()))),
        }
    }

    /// Up to `limit` of the caller's events after a cursor. It waits so long for the first, and fails where some are lost.
    pub async fn events(
        &self,
        caller: &Caller,
        after: Cursor,
        limit: usize,
        wait: Duration,
    ) -> Result<Events, Error> {
        let (stream, until) = (&self.0.stream, Instant::now() + wait);
        let mut grown = stream.grown.subscribe();
        self.check_cursor(caller, after).await?;
        let mut page = stream.page_to_gap(caller, after, limit).await?;
        while page.events.is_empty() {
            tokio::select! {
                biased;
                () = sleep_until(until) => break,
                () = self.stopping() => break,
                _ = grown.changed() => page = stream.page_to_gap(caller, page.next, limit).await?,
            }
        }
        Ok(page)
    }

    /// Fails if the log has not reached a cursor.
    pub(crate) async fn check_cursor(&self, caller: &Caller, cursor: Cursor) -> Result<(), Error> {
        let is_unseen = || cursor.position() > self.ledger().client().seen();
        if is_unseen() && cursor > self.horizon(caller).await? {
            self.catch_up_for(caller).await?;
            if is_unseen() {
                let shown = cursor.shown(self.network());
                return Err(Error::Invalid(format!(
                    "the cursor {shown} lies beyond the end of the log; if it is another network's, read from 0"
                )));
            }
        }
        Ok(())
    }

    pub(crate) fn network(&self) -> NetworkId {
        self.ledger().client().network().id()
    }

    pub(crate) fn iso_settings(&self) -> &IsoSettings {
        &self.0.iso_settings
    }

    pub(crate) fn delivery_ids(&self) -> &DeliveryIds {
        &self.0.delivery_ids
    }

    /// Whether some of the client's orders may be of an earlier network.
    pub(crate) fn has_former_network(&self) -> bool {
        let (outbox, has_predecessor) = (self.outbox(), self.network().predecessor().is_some());
        has_predecessor || outbox.gate.past().is_some_and(|past| past.has(&PastMark::FormerStores))
    }

    /// The cursor up to which the stream has all the caller's events.
    pub async fn horizon(&self, caller: &Caller) -> Result<Cursor, Error> {
        self.0.stream.horizon(caller).await
    }

    /// The caller's events among the last `limit` in the store, oldest first, and whether it has no earlier ones.
    pub async fn latest_events(&self, caller: &Caller, limit: usize) -> Result<(Vec<Event>, bool), Error> {
        self.0.stream.latest(caller, limit).await
    }

    pub(crate) fn probe(&self) -> &Probe {
        &self.0.probe
    }

    pub(crate) fn store(&self) -> &Store {
        &self.0.stream.store
    }

    /// Waits until the stream has every event that is final now.
    pub async fn catch_up(&self) -> Result<(), Error> {
        self.0.stream.catch_up().await
    }

    /// The same for one caller's events, so that a feed which is not the caller's cannot make it fail.
    pub async fn catch_up_for(&self, caller: &Caller) -> Result<(), Error> {
        self.0.stream.catch_up_for(caller).await
    }

    /// Whether the stream has caught up once, and the ledger has answered since.
    pub(crate) fn is_following(&self) -> bool {
        let progress = self.0.stream.progress.borrow();
        progress.as_of.is_some() && progress.failure.is_none() && progress.stalled.is_empty()
    }

    /// Opens an event's details, if it has any.
    pub fn details(&self, event: &Event) -> Option<Result<Vec<u8>, SealError>> {
        Some(self.open(event.sealed.as_ref()?))
    }

    /// A name for a text that confirms no guess to whoever lacks the first of the `decryption_keys`.
    pub(crate) fn pseudonym(&self, text: &str) -> Option<Hash> {
        Some(self.0.decryption_keys.first()?.pseudonym(text.as_bytes()))
    }

    pub(crate) fn has_lost_keys(&self) -> bool {
        !self.0.lost_keys.is_empty()
    }

    /// Whether only a key that is lost for good would open an event's details.
    pub(crate) fn is_lost(&self, event: &Event) -> bool {
        let Parts { lost_keys, decryption_keys, .. } = &*self.0;
        lost_keys.iter().any(|lost| event.recipients().any(|key| key == *lost))
            && !event.recipients().any(|key| decryption_keys.iter().any(|held| held.public() == key))
    }

    /// Opens the details that are sealed in a request.
    pub(crate) fn open(&self, request: &Request) -> Result<Vec<u8>, SealError> {
        let network = self.ledger().client().network().id();
        let mut tries = self.0.decryption_keys.iter().map(|key| key.open(network, request));
        tries.find(|opened| *opened != Err(SealError::NotARecipient)).unwrap_or(Err(SealError::NotARecipient))
    }

    /// All the caller's events with this reference that are final now.
    pub async fn search(&self, caller: &Caller, reference: Reference) -> Result<Vec<Event>, Error> {
        self.catch_up_for(caller).await?;
        self.search_so_far(caller, reference).await
    }

    /// Those of them that the stream has already. It asks no validator.
    pub async fn search_so_far(&self, caller: &Caller, reference: Reference) -> Result<Vec<Event>, Error> {
        self.all_so_far(caller, Selection::Search(reference)).await
    }

    /// The same without plain transfers, which take longer to find.
    pub(crate) async fn dealings_so_far(
        &self,
        caller: &Caller,
        reference: Reference,
    ) -> Result<Vec<Event>, Error> {
        let mut events = self.all_so_far(caller, Selection::Dealings(reference)).await?;
        events.retain(|event| !event.is_plain_transfer());
        Ok(events)
    }

    async fn all_so_far(&self, caller: &Caller, selection: Selection) -> Result<Vec<Event>, Error> {
        let (mut found, mut after) = (Vec::new(), Cursor(0));
        loop {
            let Events { events, next } = self.0.stream.page(caller, selection, after, SEARCH_PAGE).await?;
            let is_last = events.len() < SEARCH_PAGE;
            found.extend(events);
            if is_last {
                return Ok(found);
            }
            after = next;
        }
    }

    /// One page of the caller's events with this reference, as far as the stream has come.
    pub async fn search_page(
        &self,
        caller: &Caller,
        reference: Reference,
        after: Cursor,
        limit: usize,
    ) -> Result<Events, Error> {
        self.0.stream.page(caller, Selection::Search(reference), after, limit).await
    }

    /// One of the caller's accounts.
    pub async fn balance(&self, caller: &Caller, id: AccountId) -> Result<Balance, Error> {
        self.ledger().own_account(caller, id).await?;
        self.0.stream.draw_level().await?;
        Balance::of(id, self.ledger().client().balance(id, TIMEOUT).await?)
            .ok_or_else(|| Error::NotFound(format!("there is no account {}", id.printed())))
    }

    /// All of them, in the order of their numbers. Each is read by itself, so they may be of different positions.
    pub async fn balances(&self, caller: &Caller) -> Result<Vec<Balance>, Error> {
        self.balances_from(caller, AccountId(0), usize::MAX).await
    }

    /// Up to `limit` of those, from a number on. There are fewer only if no more follow.
    pub async fn balances_from(
        &self,
        caller: &Caller,
        first: AccountId,
        limit: usize,
    ) -> Result<Vec<Balance>, Error> {
        self.0.stream.draw_level().await?;
        let (client, named) = (self.ledger().client(), caller.accounts().range(first..));
        let read = |&id| async move { Ok::<_, Error>(Balance::of(id, client.balance(id, TIMEOUT).await?)) };
        let reads = try_join_all(Vec::from_iter(named.map(read))).await?;
        let mut all = BTreeMap::from_iter(reads.into_iter().flatten().map(|it| (it.id, it)));
        for &owner in caller.clients() {
            let (mut from, mut count) = (Some(first), 0);
            while let Some(first) = from.filter(|_| count < limit) {
                let page = client.balances(owner, first, TIMEOUT).await?.items;
                (from, count) = (page.last().map(|(id, _)| id.next()), count + page.len());
                all.extend(page.into_iter().filter_map(|(id, read)| Some((id, Balance::of(id, read)?))));
            }
        }
        Ok(all.into_values().take(limit).collect())
    }

    /// The proved totals of a period, whose lines come in pages.
    pub async fn statement(
        &self,
        caller: &Caller,
        id: AccountId,
        period: Period,
    ) -> Result<ProvedPeriod, Error> {
        self.ledger().own_account(caller, id).await?;
        self.0.stream.draw_level().await?;
        match Box::pin(self.ledger().client().proved_period(id, period, TIMEOUT)).await {
            Ok(proved) if period.until.is_some() && !proved.is_over => {
                Err(Error::Invalid(NotCovered::NotOver.to_string()))
            }
            Ok(proved) => Ok(proved),
            Err(StatementError::Call(error)) => Err(error.into()),
            Err(StatementError::NotCovered(why)) => Err(Error::Invalid(why.to_string())),
            Err(error) if period.after == Mark::default() => Err(Error::Unavailable(error.to_string())),
            Err(error) => Err(Error::Invalid(error.to_string())),
        }
    }

    /// The payments that wait to be netted from the caller's accounts, oldest first.
    pub async fn queued(&self, caller: &Caller) -> Result<Vec<Waiting>, Error> {
        let mut queued = Vec::new();
        for Balance { id, .. } in self.balances(caller).await? {
            queued.extend(self.ledger().client().queued(id, TIMEOUT).await?.items);
        }
        queued.sort_by_key(|waiting| waiting.payment.position);
        Ok(queued)
    }

    /// The allowances and the approval rule of one of the caller's accounts.
    pub async fn limits(&self, caller: &Caller, id: AccountId) -> Result<AccountLimits, Error> {
        self.ledger().own_account(caller, id).await?;
        Ok(self.ledger().client().limits(id, TIMEOUT).await?)
    }
}
