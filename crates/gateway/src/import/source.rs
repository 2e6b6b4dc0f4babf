//! Reads the old keys out of one store, and sends the request that gives each its tag.

use std::time::Duration;

use epochal_client::Client;
use epochal_iso20022::Uetr;
use epochal_protocol::{KeyTag, Operation, Reference, codec};
use futures_util::future::{join_all, try_join_all};

use super::losses::Losses;
use super::strays;
use crate::error::Error;
use crate::first::Origin;
use crate::iso::rejections;
use crate::ledger::receipt_unless_missing;
use crate::order::{Kind, State};
use crate::outbox::Outbox;
use crate::past::{Mark, Marks};
use crate::signed::{Draft, Keyed, Signed, request_of, transfer_of};
use crate::store::keys::{Key, Lock, Table, Value, under};
use crate::store::records::Records;
use crate::store::transactions::Store;
use crate::tag::{ACCEPTANCES, Purpose, SHARED, Tag, Tags, Trailer, parts_of, place_of, tag_of_reference};

/// The most rows that are read, and requests that are on their way, at once.
const PAGE: usize = 1024;
const MAX_SENT_ONCE: usize = 4096;
const SENDING_TIMEOUT: Duration = Duration::from_secs(3);

/// A request that gives the ledger one tag. If it has a place, it gives way to an order that the store has there.
struct Import(Option<Key>, Draft);

/// Sends imports, and records them in the gateway's own store.
pub struct Sink<'a> {
    pub outbox: &'a Outbox,
    pub store: &'a Store,
}

impl Sink<'_> {
    /// Returns once the ledger has all their tags. The rows only spare a later attempt its entries.
    async fn send(&self, imports: Vec<Import>) -> Result<(), Error> {
        let row =
            |Import(_, draft): &Import| Table::Imported.key(&[&draft.trailer.expect("it has a tag").tag.0]);
        let known = self.store.get_many(imports.iter().map(row).collect()).await?;
        let new = imports.into_iter().zip(known).filter(|(_, known)| known.is_none());
        let send = async |import: Import| {
            let row = row(&import);
            let Import(place, draft) = import;
            if self.store.get_many(Vec::from_iter(place)).await?.iter().all(Option::is_none) {
                self.outbox.run_errand(&draft).await?;
            }
            Ok::<_, Error>((row, Some(Vec::new())))
        };
        match try_join_all(new.map(|(import, _)| send(import))).await? {
            rows if rows.is_empty() => Ok(()),
            rows => self.store.begin(Lock::Progress).await?.commit(rows.into_iter().collect()).await,
        }
    }
}

/// An old order of the gateway's own store whose request did not run, or is not known to have run.
pub struct Unsettled {
    place: Key,
    fate: Fate,
}

enum Fate {
    /// A void got its sequence.
    Voided(Signed),
    /// A fence or another request did.
    Lost(Signed),
    /// The entry of this sequence is missing, or the row is damaged.
    Unknown(u64),
}

/// The gateway's own store, or a former one.
pub struct Source {
    pub store: Store,
    /// Those of the store's network.
    pub tags: Tags,
    is_former: bool,
}

impl Source {
    pub fn own(store: Store, tags: Tags) -> Self {
        Self { store, tags, is_former: false }
    }

    pub fn former(store: Store, tags: Tags) -> Self {
        Self { store, tags, is_former: true }
    }

    /// The next page of a table, unless it has ended.
    async fn page(&self, table: Table, after: &mut Option<Key>) -> Result<Option<Vec<(Key, Value)>>, Error> {
        let rows = self.store.scan(under(table.key(&[]), after.take()), PAGE).await?;
        *after = rows.last().map(|(key, _)| key.clone());
        Ok(after.is_some().then_some(rows))
    }

    fn pointer(&self, tag: KeyTag, old: &Signed) -> Import {
        let origin = if self.is_former { Origin::Former } else { Origin::Here };
        Import(None, origin.import(tag, old.sequence()))
    }

    /// Imports the orders that have outcomes, and returns the others.
    pub async fn import_orders(
        &self,
        sink: &Sink<'_>,
        client: &Client,
        marks: &mut Marks,
    ) -> Result<Vec<Unsettled>, Error> {
        let (mut after, mut unsettled) = (None, Vec::new());
        while let Some(rows) = self.page(Table::Orders, &mut after).await? {
            let mut imports = Vec::new();
            for (place, read) in
                try_join_all(rows.into_iter().map(|row| self.read_order(row, client))).await?
            {
                let Some(tag) = self.tags.at(&place) else { continue };
                if let Ok(signed) | Err(Fate::Lost(signed)) = &read
                    && parts_of(&place).is_some_and(|(owner, _)| !owner.is_empty())
                {
                    marks.extend(may_end_a_key(signed));
                }
                match read {
                    Ok(signed) if signed.request.tag().is_some() => {}
                    Ok(signed) => imports.extend(self.for_order(&place, tag, &signed)),
                    Err(_) if self.is_former => {
                        imports.push(Import(None, Origin::Unsure.import(tag.whole, 0)))
                    }
                    Err(fate) => unsettled.push(Unsettled { place, fate }),
                }
            }
            sink.send(imports).await?;
        }
        Ok(unsettled)
    }

    /// A stored order. If it is an old one that is pending in this network, the fence has decided it, so its entry is read.
    async fn read_order(
        &self,
        (place, stored): (Key, Value),
        client: &Client,
    ) -> Result<(Key, Result<Signed, Fate>), Error> {
        let read = match codec::decode::<Signed>(&stored) {
            Ok(signed)
                if signed.state == State::Pending && signed.request.tag().is_none() && !self.is_former =>
            {
                match receipt_unless_missing(client, signed.request.id()).await? {
                    Some(it) if *request_of(&it) == signed.request => Ok(Signed::read_from(&it)),
                    Some(it) if request_of(&it).calls_off(&signed.request, it.entry.time) => {
                        Err(Fate::Voided(signed))
                    }
                    Some(_) => Err(Fate::Lost(signed)),
                    None => Err(Fate::Unknown(signed.sequence())),
                }
            }
            Ok(signed) => Ok(signed),
            Err(damaged) => {
                tracing::warn!(key = %place.escape_ascii(), %damaged, "a stored order cannot be read");
                Err(Fate::Unknown(0))
            }
        };
        Ok((place, read))
    }

    fn for_order(&self, place: &Key, tag: Tag, signed: &Signed) -> Vec<Import> {
        let purpose = tag.purpose_of(&signed.request);
        if self.is_former {
            // An ended key never had an order, so its end holds whatever the export has lost.
            let ending = if let Some(Purpose::End(code)) = purpose { Some(code) } else { None };
            let end = |code| Import(None, Draft::ending(tag, code));
            return vec![ending.map_or_else(|| self.pointer(tag.whole, signed), end)];
        }
        // Release 02233261 kept a call-off in its store alone, so there is no request to point to.
        let is_unlogged = matches!(signed.state, State::CalledOff(_));
        let own =
            if is_unlogged { Import(None, call_off(tag, signed)) } else { self.pointer(tag.whole, signed) };
        let key = parts_of(place).map_or("", |(_, key)| key);
        let is_called_off = is_unlogged || purpose == Some(Purpose::CallOff);
        [own].into_iter().chain(self.for_acceptance(key, signed, is_called_off)).collect()
    }

    /// Each caller had a key of its own for an ISO 20022 acceptance. The key that they now share takes over from it.
    fn for_acceptance(&self, key: &str, signed: &Signed, is_called_off: bool) -> Option<Import> {
        let Operation::Accept { hold, .. } = signed.request.operation() else { return None };
        let attempt = key.strip_prefix(&format!("{ACCEPTANCES}{hold}"))?;
        if self.is_former || !(attempt.is_empty() || attempt.starts_with("/id/")) {
            return None;
        }
        let shared = format!("{SHARED}{key}");
        let tag = self.tags.of("", &shared);
        let draft = if is_called_off { call_off(tag, signed) } else { self.pointer(tag.whole, signed).1 };
        Some(Import(Some(place_of("", shared.as_bytes())), draft))
    }

    /// Imports the requests that the store read from the log, under whatever each shows of its key.
    pub async fn import_strays(
        &self,
        sink: &Sink<'_>,
        losses: &mut Losses,
        marks: &mut Marks,
    ) -> Result<(), Error> {
        // The gateway's own store has read those of format 1 again.
        for table in [Table::Strays].into_iter().chain(self.is_former.then_some(Table::OldStrays)) {
            let mut after = None;
            while let Some(rows) = self.page(table, &mut after).await? {
                let mut imports = Vec::new();
                // The other rows are counts.
                for (row, stored) in rows.iter().filter(|(_, stored)| stored.len() > size_of::<u64>()) {
                    let stray = match table {
                        Table::Strays => codec::decode(stored)?,
                        _ => {
                            codec::decode(stored).map(|(request, state)| Signed::new(None, request, state))?
                        }
                    };
                    if !strays::has_nonce(row) {
                        losses.add_keyless(&stray, self.is_former.then_some(self.tags.network));
                        let reference = own_reference(&stray.request.operation());
                        marks.extend(reference.map(|_| Mark::References));
                        let tags =
                            reference.map(tag_of_reference).into_iter().chain(self.tag_of_uetr(&stray));
                        imports.extend(tags.map(|tag| self.pointer(tag, &stray)));
                    } else if stray.request.tag().is_none() {
                        imports.extend(self.for_nonce(&stray, marks));
                    }
                }
                sink.send(imports).await?;
            }
        }
        if self.store.get(Table::Keyless.key(&[])).await?.is_some() {
            losses.add_given_up(self.tags.network);
        }
        Ok(())
    }

    /// The key of an ISO 20022 payment follows from its UETR, which the hold that it placed shows.
    fn tag_of_uetr(&self, stray: &Signed) -> Option<KeyTag> {
        let (Some((Kind::Hold, transfer)), State::Done(_)) =
            (transfer_of(&stray.request.operation()), stray.state)
        else {
            return None;
        };
        Some(self.tags.of("", &rejections::payment_key(Uetr::of(transfer.reference)?)).whole)
    }

    /// The imports for a request of release 486dc0ef.
    fn for_nonce(&self, stray: &Signed, marks: &mut Marks) -> Vec<Import> {
        let ((whole, short), operation) = (Trailer::old_tags(&stray.request), stray.request.operation());
        // A call-off shows its whole tag, and an order that was late from the start has paid nothing.
        let short = short.filter(|_| whole.is_none());
        marks.extend(short.map(|_| Mark::ShortTags));
        marks.extend(may_end_a_key(stray));
        // Its key may have been made from a hold's number.
        let may_be_by_hold = matches!(operation, Operation::Reject { .. } | Operation::Message { .. });
        let local = whole.filter(|_| may_be_by_hold && !self.is_former).map(|tag| self.tags.localise(tag));
        let mut imports =
            Vec::from_iter([whole, short, local].into_iter().flatten().map(|it| self.pointer(it, stray)));
        if let Operation::Accept { hold, .. } = operation {
            let key = format!("{ACCEPTANCES}{hold}");
            let purpose = self.tags.of("", &key).purpose_for_any_owner(&stray.request);
            imports.extend(purpose.and_then(|it| self.for_acceptance(&key, stray, it == Purpose::CallOff)));
        }
        imports
    }

    /// Ends the keys of the orders that must not be signed again, and gives the others to the journal.
    pub async fn import_unsettled(
        &self,
        sink: &Sink<'_>,
        unsettled: Vec<Unsettled>,
        losses: &Losses,
    ) -> Result<(), Error> {
        for some in unsettled.chunks(PAGE) {
            let rows = some.iter().map(|it| Table::Undecided.key(&[&it.place])).collect();
            let (mut imports, mut lost) = (Vec::new(), Vec::new());
            for (Unsettled { place, fate }, undecided) in some.iter().zip(self.store.get_many(rows).await?) {
                let (owner, key) = parts_of(place).expect("it has a tag");
                let tag = self.tags.of(owner, key);
                let unsure = |sequence| Import(None, Origin::Unsure.import(tag.whole, sequence));
                match fate {
                    Fate::Voided(signed) => {
                        imports.push(Import(None, call_off(tag, signed)));
                        imports.extend(self.for_acceptance(key, signed, true));
                    }
                    Fate::Lost(signed) => {
                        let shows_its_key = tag.purpose_of(&signed.request).is_some();
                        let is_unsure = undecided.is_some() || losses.may_follow(signed, shows_its_key);
                        if is_unsure {
                            imports.push(unsure(signed.sequence()));
                        } else {
                            lost.push((Keyed { place: place.clone(), tag }, signed.clone()));
                        }
                    }
                    Fate::Unknown(sequence) => imports.push(unsure(*sequence)),
                }
            }
            sink.send(imports).await?;
            try_join_all(lost.iter().map(|(key, signed)| sink.outbox.journal_old(key, signed.clone())))
                .await?;
        }
        Ok(())
    }

    /// Sends the requests that were left pending once, as they are, before a fence voids them.
    pub async fn send_pending_once(&self, client: &Client) -> Result<(), Error> {
        let rows = self.store.scan(under(Table::Pending.key(&[]), None), MAX_SENT_ONCE).await?;
        let stored = self.store.get_many(rows.into_iter().map(|(_, key)| key).collect()).await?;
        let pending =
            Vec::from_iter(stored.iter().flatten().flat_map(|bytes| codec::decode::<Signed>(bytes)));
        join_all(pending.iter().map(|signed| client.submit(&signed.request, SENDING_TIMEOUT))).await;
        Ok(())
    }

    /// Deletes the list of those requests.
    pub async fn forget_pending(&self) -> Result<(), Error> {
        while let Some(rows) = self.page(Table::Pending, &mut None).await? {
            self.store
                .begin(Lock::Progress)
                .await?
                .commit(rows.into_iter().map(|(key, _)| (key, None)).collect())
                .await?;
        }
        Ok(())
    }

    /// Ends the key of each rejection that the store alone has, unless the key has an order.
    pub async fn import_rejections(&self, sink: &Sink<'_>) -> Result<(), Error> {
        let all = rejections::read_all(Records::read_only(&self.store, rejections::SPACE)).await?;
        let ending = |(key, code): &(String, u8)| {
            Import(Some(place_of("", key.as_bytes())), Draft::ending(self.tags.of("", key), *code))
        };
        for some in Vec::from_iter(all).chunks(PAGE) {
            sink.send(some.iter().map(ending).collect()).await?;
        }
        Ok(())
    }
}

fn call_off(tag: Tag, order: &Signed) -> Draft {
    order.draft(Some(tag.trailer(Purpose::CallOff)))
}

/// The mark that a request calls for if its key may be a caller's own.
fn may_end_a_key(signed: &Signed) -> Option<Mark> {
    (signed.request.operation() == Operation::Void && signed.request.nonce().is_some())
        .then_some(Mark::OwnEndings)
}

/// An operation's reference, unless it is a return, which has that of the payment that it returns.
fn own_reference(operation: &Operation) -> Option<Reference> {
    transfer_of(operation).filter(|(kind, _)| *kind != Kind::Return).map(|(_, transfer)| transfer.reference)
}
