//! Finds the bank's payments among the events that have one reference. A UETR is used up for all its callers, so they share these.
//!
//! Any client can give one reference to as many holds as it likes, and the inbox asks about each. So what a long run of events
//! came to is kept, and only the events after it are read. It follows from the stream alone, and may be dropped at any time.

use std::collections::HashMap;
use std::sync::Arc;

use epochal_iso20022::{Flaw, Ids, Uetr};
use epochal_protocol::{Hold, HoldId, MemberId, MovementKind, PaymentId, Position, Reference, Transfer};
use parking_lot::Mutex;

use crate::caller::Caller;
use crate::error::Error;
use crate::events::{Cursor, Event, Selection};
use crate::gateway::Gateway;
use crate::iso::postings::Postings;

/// Fewer events than this are read again each time. A payment has two, and a few more if it is recalled.
const MIN_KEPT_EVENTS: usize = 32;
const MAX_KEPT: usize = 10_000;
const PAGE: usize = 1000;
/// The reason code of a queued payment that counts as one of ISO 20022. Any other is known only from events and statements.
pub const RTGS: &str = "RTGS";

/// The hold that an event placed. A queued payment [that counts](RTGS) stands for one that was placed and accepted as it settled.
pub fn offer_in(event: &Event) -> Option<Hold> {
    if event.movement.kind != MovementKind::NetCredit || event.reason.as_deref() != Some(RTGS) {
        return event.placed;
    }
    let Event { movement, position, time, .. } = *event;
    let transfer = Transfer {
        from: movement.from?,
        to: movement.to?,
        amount: movement.amount,
        reference: movement.reference?,
    };
    // No true hold has so high a number, and no set has 1,024 payments.
    let id = HoldId(1 << 63 | position.0 << 10 | u64::from(movement.index));
    Some(Hold { id, transfer, counter: None, expires: time })
}

/// The caller's part in a payment. A bank that passes one on has both parts under one UETR.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Payer,
    Payee,
}

impl Side {
    pub fn of(step: &Event) -> Self {
        if step.is_incoming() { Self::Payee } else { Self::Payer }
    }
}

/// A bank's first hold with sealed details that has a UETR, as one side saw it. Any later one from that bank is a duplicate.
///
/// Another bank's is another payment. Otherwise whoever learnt a UETR early could use it up. For the same reason, the paying
/// bank counts the first from each of its accounts to each bank. So it knows every payment that its payees may take for one.
#[derive(Clone)]
pub struct Payment {
    pub side: Side,
    /// The bank that placed the hold.
    pub payer: MemberId,
    /// The bank of the account that is paid.
    pub payee: MemberId,
    pub hold: Hold,
    pub placed: Arc<Event>,
    /// Its acceptance, rejection or expiry.
    pub end: Option<Arc<Event>>,
    /// The positions of the events that it [concerns](Self::concerns), in order.
    pub later: Arc<Vec<Position>>,
    /// What has been read of the statuses that followed it. Its copies share that for as long as its history is kept.
    pub postings: Arc<tokio::sync::Mutex<Postings>>,
}

impl Payment {
    /// Whether an event with its UETR is a later one between its two accounts.
    pub fn concerns(&self, event: &Event) -> bool {
        let own = [self.hold.transfer.from, self.hold.transfer.to];
        event.cursor > self.placed.cursor && event.movement.accounts().all(|named| own.contains(&named))
    }

    /// Whether this is the line of its hold, or of a later event that it [concerns](Self::concerns).
    pub fn has_line(&self, line: PaymentId) -> bool {
        line == self.placed.id() || self.later.binary_search(&line.position).is_ok()
    }

    /// The event that settled it, if one has.
    pub fn acceptance(&self) -> Option<&Event> {
        self.end.as_deref().filter(|end| end.movement.kind == MovementKind::Accept || self.was_queued())
    }

    /// Whether it came through the queue. It is then known only once it has settled, and `placed` and `end` are both its credit.
    pub fn was_queued(&self) -> bool {
        self.placed.movement.kind == MovementKind::NetCredit
    }

    /// Its UETR alone.
    pub fn bare_ids(&self) -> Ids {
        Ids { uetr: Uetr::of(self.hold.transfer.reference), ..Ids::default() }
    }

    /// What stands for its ids if its message cannot be read. Without a UETR, it is no payment of ISO 20022.
    pub fn unread_ids(&self) -> Option<(Ids, Option<Flaw>)> {
        Some((self.bare_ids(), None)).filter(|(ids, _)| ids.uetr.is_some())
    }

    /// The ids of its message, or else its UETR alone.
    pub fn ids_or_bare(&self, read: Option<(Ids, Option<Flaw>)>) -> Ids {
        read.map_or_else(|| self.bare_ids(), |(ids, _)| ids)
    }
}

/// What the bank's events with one reference have come to, apart from plain transfers.
#[derive(Default)]
pub struct History {
    /// The last event that it has counted.
    through: Cursor,
    /// The id of each event, in the order of the log.
    ids: Vec<PaymentId>,
    payments: Vec<Payment>,
}

impl History {
    /// The oldest is first.
    pub fn payments(&self, side: Side) -> Vec<Payment> {
        self.payments.iter().filter(|payment| payment.side == side).cloned().collect()
    }

    /// Whether the movement with this id has the reference.
    pub fn has(&self, id: PaymentId) -> bool {
        let from = self.ids.partition_point(|it| it.position < id.position);
        self.ids[from..].iter().take_while(|it| it.position == id.position).any(|it| *it == id)
    }

    /// Each event is counted whole or not at all, so a call that fails or is dropped leaves it true.
    async fn extend(&mut self, gateway: &Gateway, events: Vec<Event>) -> Result<(), Error> {
        let ledger = gateway.ledger();
        for event in events.into_iter().map(Arc::new) {
            // Whether one is given depends on how the store has indexed it.
            if event.is_plain_transfer() {
                self.through = event.cursor;
                continue;
            }
            // Another gateway may have stored it. What is read about it must be no older.
            ledger.client().has_seen(event.position);
            let offer = match offer_in(&event) {
                Some(hold) if event.sealed.is_some() && gateway.keeps(event.account).await? => {
                    let Transfer { from, to, .. } = hold.transfer;
                    Some((hold, ledger.bank_of(from).await?, ledger.bank_of(to).await?))
                }
                _ => None,
            };
            self.through = event.cursor;
            self.ids.push(event.id());
            for payment in &mut self.payments {
                if event.movement.hold == Some(payment.hold.id) && event.account == payment.placed.account {
                    payment.end.get_or_insert_with(|| event.clone());
                }
                if payment.concerns(&event) {
                    Arc::make_mut(&mut payment.later).push(event.position);
                }
            }
            let side = Side::of(&event);
            let has_rival = |payer, payee| {
                self.payments.iter().any(|earlier| {
                    (earlier.side, earlier.payer, earlier.payee) == (side, payer, payee)
                        && (side == Side::Payee || earlier.placed.account == event.account)
                })
            };
            if let Some((hold, payer, payee)) = offer
                && !has_rival(payer, payee)
            {
                self.payments.push(Payment {
                    side,
                    payer,
                    payee,
                    hold,
                    end: event.placed.is_none().then(|| event.clone()),
                    placed: event,
                    later: Arc::default(),
                    postings: Arc::default(),
                });
            }
        }
        Ok(())
    }
}

/// One task at a time reads on, and the others wait for it.
type Shared = Arc<tokio::sync::Mutex<History>>;

/// The long histories, by their references. Each has the whole bank for which it was read, since an account that the bank gains
/// brings earlier events.
#[derive(Clone, Default)]
pub struct Histories(Arc<Mutex<HashMap<Reference, (Caller, Shared)>>>);

impl Histories {
    /// Looks at a history, as far as the stream has come.
    pub async fn read<T>(
        &self,
        gateway: &Gateway,
        reference: Reference,
        look: impl FnOnce(&History) -> T,
    ) -> Result<T, Error> {
        let bank = gateway.whole_bank();
        let page = |after, limit| gateway.stream().page(bank, Selection::Dealings(reference), after, limit);
        if !self.0.lock().contains_key(&reference) {
            let first = page(Cursor::default(), MIN_KEPT_EVENTS).await?;
            if first.events.len() < MIN_KEPT_EVENTS {
                let mut history = History::default();
                history.extend(gateway, first.events).await?;
                return Ok(look(&history));
            }
        }
        let mut history = self.keep(reference, bank).lock_owned().await;
        loop {
            let events = page(history.through, PAGE).await?.events;
            let is_last = events.len() < PAGE;
            history.extend(gateway, events).await?;
            if is_last {
                return Ok(look(&history));
            }
        }
    }

    fn keep(&self, key: Reference, bank: &Caller) -> Shared {
        let mut kept = self.0.lock();
        if kept.len() >= MAX_KEPT && !kept.contains_key(&key) {
            kept.clear();
        }
        match kept.get(&key) {
            Some((read_for, history)) if read_for == bank => history.clone(),
            _ => kept.entry(key).insert_entry((bank.clone(), Shared::default())).get().1.clone(),
        }
    }
}
