//! The money that entered and left a caller's accounts in the present business day.
//!
//! The sums are counted from the stream when the page asks, and are stored with the cursor that they reach. So payments pay
//! nothing for them, each event is read once, and whichever of two concurrent counts is stored last is right.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{BusinessDays, Currency, Time, codec};
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::caller::Caller;
use crate::error::Error;
use crate::events::{Cursor, Event, Selection};
use crate::gateway::Gateway;

/// A cut-off divides the slot that it falls in.
const SLOT_SECONDS: u64 = 15 * 60;
/// How long one call counts before it answers with what it has.
const PATIENCE: Duration = Duration::from_secs(2);
const PAGE: usize = 1000;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Flow {
    received: i128,
    sent: i128,
    payments: u64,
    /// What was issued or came back from stake, less what was redeemed or bonded. It is no payment.
    funded: i128,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Count {
    through: Cursor,
    /// By the second at which each slot begins.
    slots: BTreeMap<(u64, Currency), Flow>,
}

impl Count {
    /// A hold counts when it is accepted. A payment between two of the caller's accounts changes no position, and does not count.
    async fn add(&mut self, gateway: &Gateway, caller: &Caller, event: &Event) -> Result<(), Error> {
        let change = event.change() + event.movement.held_change(event.account);
        if change == 0 {
            return Ok(());
        }
        let other = if change > 0 { event.movement.from } else { event.movement.to };
        if let Some(other) = other
            && gateway.ledger().account(other).await?.is_some_and(|(owner, _)| caller.reaches(other, owner))
        {
            return Ok(());
        }
        self.book(
            &gateway.ledger().calendar.through(event.time).await?.days,
            event.time,
            event.currency,
            change,
            other.is_some(),
        );
        Ok(())
    }

    /// Only the ledger's time makes a slot too old. The gateway's clock may be wrong, and what is dropped is never counted again.
    fn book(&mut self, days: &BusinessDays, time: Time, currency: Currency, change: i128, is_payment: bool) {
        let day = start_of_day(days, time);
        let slot = (time.0 / 1_000_000 / SLOT_SECONDS * SLOT_SECONDS).max(day);
        while let Some(oldest) = self.slots.first_entry().filter(|it| it.key().0 < day) {
            oldest.remove();
        }
        let flow = self.slots.entry((slot, currency)).or_default();
        if is_payment {
            flow.received += change.max(0);
            flow.sent -= change.min(0);
            flow.payments += 1;
        } else {
            flow.funded += change;
        }
    }
}

/// When the business day of a time began, in seconds since 1970.
fn start_of_day(days: &BusinessDays, time: Time) -> u64 {
    days.day_of(time).period.start.0 / 1_000_000
}

pub async fn flows(State(gateway): State<Gateway>, caller: Caller) -> Result<Json<Value>, Error> {
    // The sums depend on which accounts the caller reaches, and its name may get others.
    let (records, key) = (
        gateway.records("flows and funding"),
        blake3::hash(&codec::encode(&(caller.accounts(), caller.clients()))),
    );
    let stored = records.get(key.as_bytes()).await?;
    let mut count: Count = stored.map(|bytes| codec::decode(&bytes)).transpose()?.unwrap_or_default();
    if count.through.is_number() {
        // The store may be unable to go on from a number of format 1, and the sums follow from the stream.
        count = Count::default();
    }
    gateway.catch_up_for(&caller).await?;
    let (from, goal, began) = (count.through, gateway.horizon(&caller).await?, Instant::now());
    while count.through < goal && began.elapsed() < PATIENCE {
        let page = gateway.stream().page(&caller, Selection::All, count.through, PAGE).await?;
        for event in &page.events {
            count.add(&gateway, &caller, event).await?;
        }
        count.through = if page.events.len() < PAGE { page.next.max(goal) } else { page.next };
        tokio::task::yield_now().await;
    }
    if count.through > from {
        records.put(key.as_bytes(), codec::encode(&count)).await?;
    }

    let now = gateway.ledger().calendar.fresh().await?;
    let since = start_of_day(&now.days, now.reached);
    let mut by_currency = BTreeMap::<_, Vec<_>>::new();
    for ((slot, currency), flow) in count.slots.into_iter().filter(|((slot, _), _)| *slot >= since) {
        by_currency.entry(currency).or_default().push((slot, flow));
    }
    let mut currencies = serde_json::Map::new();
    for (code, slots) in by_currency {
        let currency = gateway.ledger().currency(code).await?;
        let total = |part: fn(&Flow) -> i128| currency.format(slots.iter().map(|(_, flow)| part(flow)).sum());
        let each = slots.iter().map(|(start, flow)| {
            json!({ "start": start, "received": currency.format(flow.received), "sent": currency.format(flow.sent) })
        });
        let summary = json!({
            "received": total(|flow| flow.received),
            "sent": total(|flow| flow.sent),
            "net": total(|flow| flow.received - flow.sent),
            "funded": total(|flow| flow.funded),
            "payments": slots.iter().map(|(_, flow)| flow.payments).sum::<u64>(),
            "slots": Vec::from_iter(each),
        });
        currencies.insert(code.to_string(), summary);
    }
    let (today, cutoff) = (now.today(), now.days.cutoff_on(now.today()));
    let day = json!({
        "date": today,
        "cutoff": cutoff.time_of_day(),
        "zone": cutoff.zone.name,
        "offset": cutoff.zone.offset_at((now.reached.0 / 1_000_000).cast_signed()),
    });
    Ok(Json(json!({
        "is_complete": count.through >= goal, "since": since, "day": day, "slot_seconds": SLOT_SECONDS, "currencies": currencies,
    })))
}

#[test]
fn a_slot_is_kept_until_the_ledger_has_passed_its_cut_off_whatever_the_clock_says() {
    let (mut count, euro) = (Count::default(), "EUR".parse().unwrap());
    let mut book = |hour: u64, change| {
        count.book(&BusinessDays::in_utc(0), Time(hour * 3_600_000_000), euro, change, true);
        count.slots.values().map(|flow| flow.received).sum::<i128>()
    };
    assert_eq!([book(1, 100), book(23, 20), book(24, 3)], [100, 120, 3]);
}
