//! Puts this process's overdue flights in the [journal](super::journal), and makes flights of the rows that it finds there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{Request, codec};
use tokio::time::sleep;

use super::Outbox;
use super::blocks::{BLOCK, claim_of};
use super::denials::Sight;
use super::flight::{End, Flight, Group, Stage};
use super::journal::{Row, row_key};
use crate::error::Error;
use crate::ledger::{TIMEOUT, demand_loss, is_missing};
use crate::order::Grouping;
use crate::presence::Presence;
use crate::signed::{Keyed, Signed};
use crate::store::keys::{Key, Table, under};
use crate::tag::{Purpose, Trailer};

/// The most rows that one sweep reads.
const PAGE: usize = 4096;
/// The time between sweeps. A younger row is left to the gateway that wrote it.
const SWEEP_GAP: Duration = Duration::from_secs(1);

/// Adopted flights whose rows have no signature, by the sequence that their callers were told.
type Unsigned = BTreeMap<u64, Group>;

impl Outbox {
    /// Has every gateway send an order that an earlier release left pending.
    pub async fn journal_old(&self, key: &Keyed, signed: Signed) -> Result<(), Error> {
        self.journal.put(key, Row::new(key, None, signed, None), Presence::default()).await
    }

    /// Gives a flight its row, if it has a sequence to show.
    pub(super) async fn write_row(&self, flight: &Flight, caller: &Presence) -> Result<(), Error> {
        let Some(row) = self.row_of(flight) else { return Ok(()) };
        let written = row.signed.request.id();
        self.journal.put(&flight.key, row, caller.clone()).await?;
        self.metrics.journaled.inc();
        flight.advance(|stage| stage.is_journaled = true);
        if flight.stage().end.is_some() {
            self.journal.delete(flight);
        } else if flight.stage().request.as_ref().is_some_and(|request| request.id() != written) {
            self.update_row(flight);
        }
        Ok(())
    }

    /// Puts a flight's new request in its row, so that whoever goes on with it sees a void of the sequence that its caller is told.
    pub(super) fn update_row(&self, flight: &Flight) {
        if let Some(row) = self.row_of(flight) {
            self.journal.update(&flight.key, row);
        }
    }

    fn row_of(&self, flight: &Flight) -> Option<Row> {
        let sight = {
            let mut stage = flight.stage();
            stage.told_at = stage.wanted_at;
            stage.told_at
        };
        Some(Row::new(&flight.key, flight.draft.unless.clone(), self.pending(flight)?, sight))
    }

    /// Takes note of those of these flights whose rows have gone. A sibling has then ended them, or the store has gone back.
    pub(super) async fn check_rows(&self, flights: impl Iterator<Item = &Arc<Flight>>) -> Result<(), Error> {
        let journaled =
            Vec::from_iter(flights.filter(|it| self.store.is_shared() && it.stage().is_journaled));
        if !journaled.is_empty() {
            let keys = journaled.iter().map(|flight| row_key(&flight.key, flight.draft.unless.as_ref()));
            for (flight, row) in journaled.iter().zip(self.store.get_many(keys.collect()).await?) {
                flight.stage().is_journaled &= row.is_some();
            }
        }
        Ok(())
    }

    /// The key's order in the journal, which this process then sends too.
    pub(super) async fn adopt_key(self: &Arc<Self>, key: &Keyed) -> Result<Option<Signed>, Error> {
        let Some((_, stored)) = self.store.scan(under(row_key(key, None), None), 1).await?.pop() else {
            return Ok(None);
        };
        let row: Row = codec::decode(&stored)?;
        let (signed, mut unsigned) = (row.signed.clone(), Unsigned::new());
        self.adopt(row, &mut unsigned);
        self.launch_unsigned(unsigned);
        Ok(Some(signed))
    }

    /// Says whether that began a flight. One whose request cannot be sent as it is joins the `unsigned`, and is yet to be launched.
    fn adopt(
        self: &Arc<Self>,
        Row { place, unless, signed, sight, .. }: Row,
        unsigned: &mut Unsigned,
    ) -> bool {
        let Some(key) = Keyed::at(self.tags(), place) else { return false };
        // An earlier release signed no tag.
        let trailer = Trailer::of(&signed.request).unwrap_or_else(|| {
            key.tag.trailer(
                key.tag.purpose_of(&signed.request).unwrap_or(Purpose::order(signed.request.deadline())),
            )
        });
        let draft = crate::signed::Draft { unless, ..signed.draft(Some(trailer)) };
        let flight = Flight::new(key, draft.into(), Stage::journaled(signed.request.clone(), sight));
        if self.flights.add(&flight) {
            match signed.is_signed() {
                true => self.launch(vec![flight], Some(signed.request)),
                false => unsigned.entry(signed.sequence()).or_default().push(flight),
            }
            return true;
        }
        let seat = self.flights.watch(&flight.key);
        if seat.is_some_and(|seat| matches!(seat.flight.stage().end, Some(End::Decided(_)))) {
            self.journal.delete(&flight);
        }
        false
    }

    /// No request of theirs would meet a void of the sequence that they had, so that is looked for first.
    fn launch_unsigned(self: &Arc<Self>, unsigned: Unsigned) {
        for mut group in unsigned.into_values() {
            let outbox = self.clone();
            tokio::spawn(async move {
                while let Some(request) = group.first().and_then(|flight| flight.stage().request.clone()) {
                    match outbox.may_be_voided(&request, &group).await {
                        Ok(is_voided) => {
                            group.iter().for_each(|flight| flight.stage().is_called_off |= is_voided);
                            outbox.launch_all(group.drain(..), Grouping::ByPayee);
                        }
                        Err(error) => outbox.stall(&mut group, error.into_reason(), None).await,
                    }
                }
            });
        }
    }

    async fn may_be_voided(&self, request: &Request, group: &Group) -> Result<bool, Error> {
        match self.client.receipt(request.id(), TIMEOUT).await {
            Err(error) if is_missing(&error) => self.may_have_lost_a_void(request, group).await,
            taker => Ok(taker?.is_some_and(|it| it.request().calls_off(request, it.entry.time))),
        }
    }

    /// Some endpoint lacks the entry of a request's sequence. This says whether that is lost for good and may be a void which calls
    /// these orders off. It fails while the entry may yet be found, since neither signing again nor calling off would then be right.
    pub(super) async fn may_have_lost_a_void(&self, request: &Request, group: &Group) -> Result<bool, Error> {
        let sequence = request.id().sequence.0;
        let told = |flight: &Arc<Flight>| {
            Some(flight.stage()).filter(|it| it.is_journaled).map(|it| it.told_at.unwrap_or_default())
        };
        // Nobody can void a sequence that was spent before they were told of it.
        let was_free = |told: &Sight| told.floor <= sequence && sequence != claim_of(sequence / BLOCK);
        match group.iter().filter_map(told).filter(was_free).map(|told| told.floor_read_at).min() {
            Some(free_at) => demand_loss(&self.client, request.id(), free_at).await.map(|()| true),
            None => Ok(false),
        }
    }

    /// Adopts every row.
    pub(super) async fn adopt_all(self: &Arc<Self>) -> Result<(), Error> {
        let mut after = None;
        loop {
            self.adopt_page(&mut after, Duration::ZERO).await?;
            if after.is_none() {
                return Ok(());
            }
        }
    }

    /// Sends whatever has been pending for a while. Its gateway may have gone.
    pub(super) async fn sweep(self: Arc<Self>) {
        let mut after = None;
        loop {
            let adopted = self.adopt_page(&mut after, SWEEP_GAP).await;
            if adopted.inspect_err(|error| tracing::warn!(%error, "orders may be pending")) != Ok(true)
                || after.is_none()
            {
                sleep(SWEEP_GAP).await;
            }
        }
    }

    /// Adopts those of the next rows that are so old, moves on, and says whether any was new to this process.
    async fn adopt_page(self: &Arc<Self>, after: &mut Option<Key>, age: Duration) -> Result<bool, Error> {
        let is_first = after.is_none();
        let rows = self.store.scan(under(Table::Journal.key(&[]), after.take()), PAGE).await?;
        *after = rows.get(PAGE - 1).map(|(key, _)| key.clone());
        let (now, mut overdue, mut has_adopted) = (epochal_client::now(), 0, false);
        let mut unsigned = Unsigned::new();
        for (key, stored) in rows {
            match codec::decode::<Row>(&stored) {
                Ok(row) if u128::from(row.written.0.abs_diff(now.0)) < age.as_micros() => continue,
                Ok(row) => has_adopted |= self.adopt(row, &mut unsigned),
                Err(damaged) => {
                    tracing::warn!(key = %key.escape_ascii(), %damaged, "a pending order cannot be read")
                }
            }
            overdue += 1;
        }
        self.launch_unsigned(unsigned);
        if is_first {
            self.metrics.overdue.set(overdue);
        }
        Ok(has_adopted)
    }
}
