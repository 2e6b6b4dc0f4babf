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

mod losses;
mod source;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_client::Client;
use epochal_protocol::{ClientId, Operation, TagsKept, Time, codec};
use futures_util::future::try_join_all;
use tokio::time::sleep;

use self::losses::Losses;
use self::source::{Sink, Source};
use crate::config::{Config, Place};
use crate::counter::Counter;
use crate::error::Error;
use crate::former_export::FormerExport;
use crate::ledger::TIMEOUT;
use crate::outbox::Outbox;
use crate::past::{Mark, Past, Stage};
use crate::signed::Draft;
use crate::store::records::Records;
use crate::store::transactions::Store;
use crate::tag::{FAR, Tags, Trailer, digest};

const SPACE: &str = "import";
const RETRY_GAP: Duration = Duration::from_secs(1);
const READING_POLL: Duration = Duration::from_millis(10);

/// What a store keeps of its last import, so that a start with the same settings asks the ledger nothing.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Record {
    past: Past,
    /// The ids of the callers whose marks were asked for.
    callers: BTreeSet<String>,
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
    /// Whether it begins before any call needs it.
    is_eager: bool,
    /// Whether the gateway also fences before any call needs that.
    recovers_at_start: bool,
    /// The marks that the ledger had when this process first asked.
    found: Option<Past>,
}

impl Importer {
    /// It fails if a former store that is still needed cannot be opened.
    pub async fn open(
        config: &Config,
        id: ClientId,
        (store, records): (&Store, &Records),
        outbox: Arc<Outbox>,
        client: Client,
    ) -> anyhow::Result<Self> {
        let (tags, record, mut former_stores) = (outbox.tags(), Record::read(store).await?, Vec::new());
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
        let takes_orders = config.callers.iter().any(|caller| !caller.read_only);
        let recovers_at_start = takes_orders && !config.shares_client;
        outbox.gate.is_recovering.store(recovers_at_start, Relaxed);
        Ok(Self {
            outbox,
            client,
            own: Source::own(store.clone(), tags),
            records: records.space(SPACE),
            former_stores,
            former_exports,
            give_up_keys: config.give_up_keys.clone(),
            is_eager: recovers_at_start || has_a_past && takes_orders,
            recovers_at_start,
            found: None,
        })
    }

    /// Returns once the outbox takes orders.
    pub async fn run(mut self) {
        self.import().await;
        if self.recovers_at_start {
            // A fence would void what is pending, which would then be signed again.
            _ = self.outbox.send_pending_once().await;
            while self.outbox.get_ready().await.is_err() {
                sleep(RETRY_GAP).await;
            }
            self.outbox.gate.is_recovering.store(false, Relaxed);
        }
    }

    async fn import(&mut self) {
        let (outbox, mut told) = (self.outbox.clone(), String::new());
        loop {
            match self.attempt().await {
                Ok(past) => return drop(outbox.gate.stage.send_replace(Stage::Done(Arc::new(past)))),
                Err(error) => {
                    let why = if let Error::Unavailable(why) = error { why } else { error.to_string() };
                    if why != told {
                        tracing::warn!("the gateway takes no orders yet: {why}");
                        told.clone_from(&why);
                    }
                    outbox.gate.stage.send_replace(Stage::Failed(why));
                }
            }
            sleep(RETRY_GAP).await;
        }
    }

    async fn attempt(&mut self) -> Result<Past, Error> {
        let (outbox, record) = (self.outbox.clone(), Record::read(&self.own.store).await?);
        let callers = BTreeSet::from_iter(outbox.owners.present.iter().cloned());
        if let Some(record) = &record
            && record.callers.is_superset(&callers)
            && self.former_stores.iter().all(|(name, _)| record.former_stores.contains(name))
        {
            return Ok(record.past.clone());
        }
        self.check_version().await?;
        if !self.is_eager {
            outbox.gate.stage.send_replace(Stage::Idle);
            outbox.gate.wanted.notified().await;
            self.is_eager = true;
        }
        outbox.gate.stage.send_replace(Stage::Running);

        let found = self.found(&callers).await?;
        let is_first = !found.has(&Mark::Imported);
        let has_old_orders = record.is_none() && Counter::read(&self.own.store).await?.has_old_orders;
        let mut past = self.import_keys(is_first, has_old_orders).await?;
        let counter = Counter::read(&self.own.store).await?;
        if counter.unread.is_empty() && !counter.has_strays && outbox.owners.departed.is_empty() {
            past.0.extend(callers.iter().cloned().map(Mark::Caller));
        }
        try_join_all(past.0.difference(&found.0).map(|mark| self.make(mark))).await?;
        if is_first {
            self.make(&Mark::Imported).await?;
        }
        tracing::info!("the ledger keeps all of this client's keys");
        past.0.extend(found.0.into_iter().chain([Mark::Imported]));

        let mut former_stores = record.unwrap_or_default().former_stores;
        former_stores.extend(self.former_stores.iter().map(|(name, _)| name));
        let record = Record { past, callers, former_stores };
        self.records.put(&[], codec::encode(&record)).await.map(|()| record.past)
    }

    async fn check_version(&self) -> Result<(), Error> {
        if self.client.sequences_and_tags(self.outbox.sender(), TIMEOUT).await?.1 == TagsKept::NotYet {
            let why = "the network runs a protocol version below 3, whose ledger keeps no idempotency keys; upgrade every \
                       node, and have the governors move it to version 3 or later with `epochal governor allow-version`";
            return Err(Error::Unavailable(why.into()));
        }
        Ok(())
    }

    /// The marks that the ledger has. Asking for them takes the fence.
    async fn found(&mut self, callers: &BTreeSet<String>) -> Result<Past, Error> {
        if let Some(found) = &self.found {
            return Ok(found.clone());
        }
        self.outbox.send_pending_once().await?;
        let ask = async |mark: Mark| Ok::<_, Error>(self.outbox.ask(mark.tag()).await?.map(|_| mark));
        // Whoever made this one had made the others, so it is asked for first.
        let [imported, others @ ..] = Mark::GENERAL;
        let imported = ask(imported).await?;
        let others = others.into_iter().chain(callers.iter().cloned().map(Mark::Caller));
        let found = try_join_all(others.map(ask)).await?.into_iter().chain([imported]).flatten().collect();
        Ok(self.found.insert(Past(found)).clone())
    }

    async fn make(&self, mark: &Mark) -> Result<(), Error> {
        let trailer = Trailer { deadline: Time(FAR), tag: mark.tag() };
        self.outbox.run_errand(Draft::plain(Operation::Void, Some(trailer))).await.map(drop)
    }

    /// Takes the first two steps. A store that goes back under them hides old keys, and then fences, so any fence has them taken again.
    async fn import_own(&self, sink: &Sink<'_>) -> Result<(Losses, Past), Error> {
        loop {
            self.outbox.get_ready().await?;
            let before = loop {
                match Counter::read(&self.own.store).await? {
                    counter if counter.run_to_read().is_none() => break counter,
                    _ => sleep(READING_POLL).await,
                }
            };
            let (mut losses, mut past) = (Losses::default(), Past::default());
            losses.add_missing(&before.unread);
            let pending = self.own.import_orders(sink, &self.client).await?;
            self.own.import_strays(sink, &mut losses, &mut past).await?;
            self.outbox.get_ready().await?;
            let after = Counter::read(&self.own.store).await?;
            if (after.past_fence, after.unread) == (before.past_fence, before.unread) {
                self.own.import_unsettled(sink, pending, &losses).await?;
                return Ok((losses, past));
            }
        }
    }

    /// Takes the first four steps, and returns the marks that they call for.
    async fn import_keys(&self, is_first: bool, has_old_orders: bool) -> Result<Past, Error> {
        let sink = Sink { outbox: &self.outbox, store: &self.own.store };
        let (mut losses, mut past) =
            if is_first || has_old_orders { self.import_own(&sink).await? } else { Default::default() };
        let (mut sources, mut reached) = (vec![&self.own], BTreeMap::new());
        for (_, former) in &self.former_stores {
            past.0.insert(Mark::FormerStores);
            // A store that has finished its own import has nothing to add to an export that carried the mark.
            let has_imported = Record::read(&former.store).await?.is_some();
            if is_first || !has_imported {
                let counter = Counter::read_former(&former.store).await?;
                losses.add_unread(&counter, former.tags.network);
                // No order without a tag comes after an import.
                let furthest = reached.entry(former.tags.network).or_insert(0);
                *furthest = if has_imported { u64::MAX } else { counter.next.max(*furthest) };
                former.import_orders(&sink, &self.client).await?;
                former.import_strays(&sink, &mut losses, &mut past).await?;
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
            past.0.extend(losses.has_keyless_orders().then_some(Mark::Keyless));
            let known = Vec::from_iter(self.former_stores.iter().map(|(_, former)| former.tags.network));
            losses.add_networks(self.own.tags.network, &known);
            losses.demand_consent(self.own.tags, self.give_up_keys.as_deref())?;
        }
        Ok(past)
    }
}

/// A hash of where a store is, since a URL may have a password.
fn name_of(place: &Place) -> [u8; 32] {
    match place {
        Place::Folder(folder) => digest(&folder.as_os_str().as_encoded_bytes()),
        Place::Postgres(url) => digest(url),
    }
}
