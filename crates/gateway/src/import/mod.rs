//! Gives the ledger, once, the keys of the orders that releases 486dc0ef and 02233261 signed without a tag.
//!
//! The store's format is raised first, so that no such gateway on it signs again, and a fence then decides all that they signed. The
//! ledger keeps a tag's first use, so each step ends before the next begins, and the best evidence goes first:
//!
//! 1. The store's own orders, and then the requests that it read from the log.
//! 2. Its pending orders that a void called off, or whose outcomes cannot be known.
//! 3. The orders of the former stores.
//! 4. The ISO 20022 rejections that release 02233261 kept in a store alone.
//! 5. The [marks](Mark), with [`Mark::Imported`] last. What cannot be imported must first be [given up](losses).
//!
//! A request that is sent twice is only a repeat. So a gateway may be killed at any point, and several may import at once.
//!
//! At every start, and when a caller is added, the gateway then brings the [roll] of callers up to date.

mod counter;
mod losses;
mod reader;
mod roll;
mod source;
mod strays;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_client::Client;
use epochal_protocol::{Sender, TagsKept, codec};
use futures_util::future::try_join_all;
use tokio::sync::watch;
use tokio::time::sleep;

use self::counter::Counter;
use self::losses::Losses;
use self::reader::Reader;
use self::roll::Roll;
use self::source::{Sink, Source};
use crate::config::{Config, Place};
use crate::credentials::Callers;
use crate::error::Error;
use crate::former_export::FormerExport;
use crate::ledger::TIMEOUT;
use crate::outbox::Outbox;
use crate::owners::{self, Roster};
use crate::past::{Mark, Marks, Past, Stage};
use crate::store::records::Records;
use crate::store::transactions::Store;
use crate::tag::{Tags, digest};

const SPACE: &str = "import";
const RETRY_GAP: Duration = Duration::from_secs(1);
/// A gateway on another store may end the import while this one waits. Asking takes entries, so only every so many attempts do.
const ATTEMPTS_PER_QUESTION: u64 = 10;

/// What a store keeps of its last import, so that a later start need not ask the ledger again.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Record {
    marks: Marks,
    roll: Roll,
    /// The [names](name_of) of the former stores.
    former_stores: BTreeSet<[u8; 32]>,
}

impl Record {
    async fn read(store: &Store) -> Result<Option<Self>, Error> {
        let stored = Records::read_only(store, SPACE).get(&[]).await?;
        Ok(stored.map(|bytes| codec::decode(&bytes)).transpose()?)
    }
}

pub struct Importer {
    outbox: Arc<Outbox>,
    client: Client,
    own: Source,
    records: Records,
    /// Those that the store has yet to import, by name.
    former_stores: Vec<([u8; 32], Source)>,
    former_exports: Vec<FormerExport>,
    give_up_keys: Option<String>,
    roster: watch::Receiver<Roster>,
    /// As far as it has been read.
    roll: Roll,
    /// Whether it begins before any call needs it.
    is_eager: bool,
    /// The marks that the ledger had when this process last asked.
    found: Option<Marks>,
}

impl Importer {
    /// Raises the store's format. It fails if a former store that is still needed cannot be opened.
    pub async fn open(
        config: &Config,
        callers: &Callers,
        (store, records): (&Store, &Records),
        outbox: Arc<Outbox>,
        client: Client,
    ) -> anyhow::Result<Self> {
        Counter::migrate(store).await?;
        let owners = owners::enrol(store, callers).await?;
        let (tags, record, mut former_stores) = (outbox.tags(), Record::read(store).await?, Vec::new());
        let Sender::Client(id) = tags.sender else { unreachable!("a gateway signs as a client") };
        for place in &config.former_stores {
            if record.as_ref().is_none_or(|record| !record.former_stores.contains(&name_of(place))) {
                let opened = Store::open_former(place, tags.network, id).await;
                let (store, network) = opened.context("cannot use one of the `former_stores`")?;
                former_stores.push((name_of(place), Source::former(store, Tags { network, ..tags })));
            }
        }
        let needed = if former_stores.is_empty() { &[][..] } else { &config.former_exports };
        let former_exports =
            needed.iter().map(|folder| FormerExport::read(folder, id)).collect::<anyhow::Result<_>>()?;
        let has_a_past = Counter::read(store).await?.has_old_orders
            || !former_stores.is_empty()
            || tags.network.predecessor().is_some();
        outbox.gate.roster.send_replace(Roster::new(owners, callers, &config.retired_callers));
        let is_eager =
            (has_a_past || !config.shares_client) && callers.all.iter().any(|it| !it.is_read_only());
        outbox.gate.stage.send_replace(if is_eager { Stage::Running } else { Stage::Idle });
        Ok(Self {
            roster: outbox.gate.roster.subscribe(),
            roll: Roll::new(),
            outbox,
            client,
            own: Source::own(store.clone(), tags),
            records: records.space(SPACE),
            former_stores,
            former_exports,
            give_up_keys: config.give_up_keys.clone(),
            is_eager,
            found: None,
        })
    }

    /// It ends, and so stops the gateway, only if the store goes back to an earlier format. Only a start migrates that.
    pub async fn run(self) {
        let store = self.own.store.clone();
        let watch = async {
            while Counter::is_of_an_old_format(&store).await != Ok(true) {
                sleep(RETRY_GAP).await;
            }
            tracing::error!(
                "the store has gone back to an earlier format, so start the gateway again to migrate it"
            );
        };
        tokio::select! {
            () = watch => {}
            () = async { self.open_gate().await; std::future::pending().await } => {}
        }
    }

    async fn open_gate(mut self) {
        let (outbox, mut told) = (self.outbox.clone(), String::new());
        for attempts in 1.. {
            match self.attempt().await {
                Ok(past) => return self.follow_roster(past).await,
                Err(error) => {
                    let why = error.into_reason();
                    if why != told {
                        tracing::warn!("the gateway takes no orders yet: {why}");
                        told.clone_from(&why);
                    }
                    outbox.gate.stage.send_replace(Stage::Failed(why));
                }
            }
            if attempts % ATTEMPTS_PER_QUESTION == 0 {
                self.found = None;
            }
            sleep(RETRY_GAP).await;
        }
    }

    async fn attempt(&mut self) -> Result<Past, Error> {
        let (outbox, stored) = (self.outbox.clone(), Record::read(&self.own.store).await?);
        if stored.is_none() {
            self.check_version().await?;
        }
        if !self.is_eager {
            outbox.gate.stage.send_replace(Stage::Idle);
            outbox.gate.wanted.notified().await;
            self.is_eager = true;
        }
        outbox.gate.stage.send_replace(Stage::Running);

        let has_old_orders = Counter::read(&self.own.store).await?.has_old_orders;
        let mut record = stored.clone().unwrap_or_default();
        if stored.is_none() || self.former_stores.iter().any(|(name, _)| !record.former_stores.contains(name))
        {
            record.marks = self.import(stored.is_none() && has_old_orders).await?;
            record.former_stores.extend(self.former_stores.iter().map(|(name, _)| name));
        }
        let roster = self.roster.borrow_and_update().clone();
        roll::complete(&outbox, &self.client, &mut record.roll, &roster.owners, &mut record.marks).await?;
        if stored.as_ref() != Some(&record) {
            self.records.put(&[], codec::encode(&record)).await?;
        }
        self.roll = record.roll;
        Ok(self.past(record.marks, has_old_orders, roster))
    }

    /// Opens the gate, and puts the callers that are added later on the roll. Orders go on meanwhile.
    async fn follow_roster(&mut self, mut past: Past) {
        loop {
            let (mut marks, has_old_orders) = (past.marks.clone(), past.has_old_orders);
            self.outbox.gate.stage.send_replace(Stage::Done(Arc::new(past)));
            _ = self.roster.changed().await;
            let roster = self.roster.borrow_and_update().clone();
            while roster.owners.iter().any(|id| !self.roll.iter().flatten().any(|known| known == id))
                && let Err(error) =
                    roll::complete(&self.outbox, &self.client, &mut self.roll, &roster.owners, &mut marks)
                        .await
            {
                tracing::warn!("cannot put a new caller on the roll yet: {}", error.into_reason());
                sleep(RETRY_GAP).await;
            }
            past = self.past(marks, has_old_orders, roster);
        }
    }

    fn past(&self, marks: Marks, has_old_orders: bool, roster: Roster) -> Past {
        let known = BTreeSet::from_iter(self.roll.iter().flatten().cloned());
        let departed = Vec::from_iter(known.difference(&roster.accounted_for).cloned());
        if !departed.is_empty() {
            tracing::warn!(
                "each order first asks the ledger whether one of the former callers {departed:?} has used its key, which takes an \
                 entry; name those whose keys no caller repeats in `retired_callers`"
            );
        }
        Past { marks, departed, has_old_orders, roster }
    }

    /// Takes every step, and returns the marks that the ledger then has.
    async fn import(&mut self, has_old_orders: bool) -> Result<Marks, Error> {
        let (outbox, found) = (self.outbox.clone(), self.found().await?);
        let is_first = !found.contains(&Mark::Imported);
        let mut marks = self.import_keys(is_first, has_old_orders).await?;
        if marks.remove(&Mark::OwnEndings) {
            outbox.announce_own_endings().await?;
        }
        try_join_all(marks.difference(&found).map(|mark| outbox.make(mark))).await?;
        if is_first {
            outbox.make(&Mark::Imported).await?;
        }
        self.own.forget_pending().await?;
        tracing::info!("the ledger keeps all of this client's keys");
        marks.extend(found.into_iter().chain([Mark::Imported]));
        Ok(marks)
    }

    async fn check_version(&self) -> Result<(), Error> {
        if self.client.sequences_and_tags(self.outbox.sender(), TIMEOUT).await?.1 == TagsKept::NotYet {
            let why = "the network runs a protocol version below 3, whose ledger keeps no idempotency keys; upgrade every \
                       node, and have the governors move it to version 3 or later with `epochal governor allow-version`";
            return Err(Error::Unavailable(why.into()));
        }
        Ok(())
    }

    /// The marks that the ledger has.
    async fn found(&mut self) -> Result<Marks, Error> {
        if let Some(found) = &self.found {
            return Ok(found.clone());
        }
        self.own.send_pending_once(&self.client).await?;
        let ask = async |mark: Mark| Ok::<_, Error>(self.outbox.ask(mark.tag()).await?.map(|_| mark));
        // Whoever made this one had made the others, so it is asked for first.
        let [imported, others @ ..] = Mark::GENERAL;
        let imported = ask(imported).await?;
        let found = try_join_all(others.map(ask)).await?.into_iter().chain([imported]).flatten().collect();
        Ok(self.found.insert(found).clone())
    }

    /// Takes the first two steps. A store that goes back under them hides old keys, so they are taken again if its counter changes.
    async fn import_own(&self, sink: &Sink<'_>) -> Result<(Losses, Marks), Error> {
        let (store, fence) = (&self.own.store, self.outbox.first_fence().await?);
        let reader =
            Reader { store: store.clone(), client: self.client.clone(), sender: self.own.tags.sender };
        loop {
            Counter::pass(store, fence).await?;
            let before = reader.read_all().await?;
            let (mut losses, mut marks) = (Losses::default(), Marks::new());
            losses.add_missing(&before.unread);
            let pending = self.own.import_orders(sink, &self.client, &mut marks).await?;
            self.own.import_strays(sink, &mut losses, &mut marks).await?;
            if before.next > fence && Counter::read(store).await? == before {
                self.own.import_unsettled(sink, pending, &losses).await?;
                return Ok((losses, marks));
            }
        }
    }

    /// Takes the first four steps, and returns the marks that they call for.
    async fn import_keys(&self, is_first: bool, has_old_orders: bool) -> Result<Marks, Error> {
        let sink = Sink { outbox: &self.outbox, store: &self.own.store };
        let (mut losses, mut marks) =
            if is_first || has_old_orders { self.import_own(&sink).await? } else { Default::default() };
        let (mut sources, mut reached) = (vec![&self.own], BTreeMap::new());
        for (_, former) in &self.former_stores {
            marks.insert(Mark::FormerStores);
            // A store that has finished its own import has nothing to add to an export that carried the mark.
            let has_imported = Record::read(&former.store).await?.is_some();
            if is_first || !has_imported {
                let counter = Counter::read_former(&former.store).await?;
                losses.add_unread(&counter, former.tags.network);
                // No order without a tag comes after an import.
                let furthest = reached.entry(former.tags.network).or_insert(0);
                *furthest = if has_imported { u64::MAX } else { counter.next.max(*furthest) };
                former.import_orders(&sink, &self.client, &mut marks).await?;
                former.import_strays(&sink, &mut losses, &mut marks).await?;
                sources.push(former);
            }
        }
        for source in sources {
            source.import_rejections(&sink).await?;
        }
        if is_first {
            for (network, next) in reached.into_iter().filter(|&(_, next)| next < u64::MAX) {
                losses.add_lag(network, next, &self.former_exports);
            }
            marks.extend(losses.has_keyless_orders().then_some(Mark::Keyless));
            let known = Vec::from_iter(self.former_stores.iter().map(|(_, former)| former.tags.network));
            losses.add_networks(self.own.tags.network, &known);
            losses.demand_consent(self.own.tags, self.give_up_keys.as_deref())?;
        }
        Ok(marks)
    }
}

/// A hash of where a store is, since a URL may have a password.
fn name_of(place: &Place) -> [u8; 32] {
    match place {
        Place::Folder(folder) => digest(&folder.as_os_str().as_encoded_bytes()),
        Place::Postgres(url, _) => digest(url),
    }
}
