//! The messages that a bank receives. Each is worked out from one event and those before it, so it is the same whenever it is read.

use std::pin::pin;
use std::time::Duration;

use epochal_iso20022::{Flaw, Kind, Message, Reason, Transaction, Uetr, answer_report};
use epochal_protocol::{MovementKind, PaymentId, Reference};
use futures_util::StreamExt;
use serde::Serialize;
use tokio::time::Instant;

use crate::error::Error;
use crate::events::{Cursor, Event};
use crate::iso::desk::{Desk, Stop, When};
use crate::iso::history::{Payment, RTGS, Side};
use crate::json::views;
use crate::order::{Action, Order};
use crate::tag::{SHARED, WITHHOLDINGS};

/// How many events are read at once after a page that had no message.
const BACKLOG_PAGE: usize = 1000;
const MAX_PARTS: u64 = 64;

/// One of so many equal parts of an inbox, counted from 1. All the messages about one UETR are in the same part.
#[derive(Clone, Copy)]
pub struct Part {
    nth: u64,
    count: u64,
}

impl Part {
    pub const WHOLE: Self = Self { nth: 1, count: 1 };

    pub fn parse(text: &str) -> Result<Self, String> {
        match text.split_once('/').map(|(nth, count)| (nth.parse(), count.parse())) {
            Some((Ok(nth @ 1..), Ok(count @ ..=MAX_PARTS))) if nth <= count => Ok(Self { nth, count }),
            _ => Err(format!("write it like 2/8, for the second of eight, with {MAX_PARTS} parts at most")),
        }
    }

    /// Callers keep a cursor for each part, so this must never change.
    fn has(self, reference: Reference) -> bool {
        let hash =
            || u64::from_le_bytes(*blake3::hash(&reference.0).as_bytes().first_chunk().expect("it has 32"));
        self.count == 1 || hash() % self.count + 1 == self.nth
    }

    /// A return's reference is only its sender's word, so it is not known beforehand which part has that.
    fn may_have(self, Event { movement, .. }: &Event) -> bool {
        movement.original.is_some() || movement.reference.is_some_and(|reference| self.has(reference))
    }
}

#[derive(Serialize, utoipa::ToSchema)]
pub struct Inbox {
    messages: Vec<Delivery>,
    /// The `after` of the next call.
    next: String,
}

#[derive(Serialize, utoipa::ToSchema)]
struct Delivery {
    /// The message's own id, which names its line of the ledger.
    id: String,
    cursor: String,
    #[serde(rename = "type")]
    family: &'static str,
    /// That of its payment, or else of its event.
    #[serde(skip)]
    reference: Option<Reference>,
    #[serde(flatten)]
    content: Content,
}

#[derive(Serialize, utoipa::ToSchema)]
#[serde(untagged)]
enum Content {
    Message {
        uetr: Option<String>,
        /// The id of the payment's own message, which tells it from another bank's with the same UETR.
        payment: String,
        role: Side,
        #[serde(skip_serializing_if = "Option::is_none")]
        expires: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        header: Option<String>,
        document: String,
    },
    Withheld {
        problem: String,
    },
}

impl Delivery {
    fn new(desk: &Desk, event: &Event, family: &'static str, content: Content) -> Option<Self> {
        Some(Self {
            id: desk.delivery_stamp(event).id,
            cursor: event.cursor.shown(desk.gateway.network()),
            family,
            reference: event.movement.reference,
            content,
        })
    }

    fn withheld(desk: &Desk, event: &Event, problem: impl ToString) -> Option<Self> {
        Self::new(desk, event, "withheld", Content::Withheld { problem: problem.to_string() })
    }
}

/// Up to `limit` messages after a cursor. There are none only if none had come when the wait ended.
///
/// It never passes an event of which it cannot tell what to deliver. It gives the messages before that, and then the error.
pub async fn read(
    desk: &Desk,
    part: Part,
    mut after: Cursor,
    limit: usize,
    wait: Duration,
) -> Result<Inbox, Error> {
    let (Desk { gateway, caller, .. }, until) = (desk, Instant::now() + wait);
    let (mut messages, mut size, mut goal) = (Vec::new(), limit * part.count as usize, None);
    'pages: loop {
        let mut page =
            gateway.events(caller, after, size, until.saturating_duration_since(Instant::now())).await?;
        // An event is judged by all the bank's before it, which other feeds may have.
        if let Some(last) = page.events.iter().map(|event| event.position).max()
            && gateway.horizon(gateway.whole_bank()).await?.position() < last
        {
            gateway.catch_up().await?;
        }
        let is_drained = page.events.is_empty();
        page.events.retain(|event| part.may_have(event) && may_deliver(event));
        let deliver = |desk, event: Event| async move {
            match deliver(&desk, &event).await {
                Err(Error::Unavailable(why)) => Err(Error::Unavailable(format!(
                    "the inbox stops at the cursor {}: {why}",
                    event.cursor.shown(desk.gateway.network())
                ))),
                delivery => Ok((event.cursor, delivery?)),
            }
        };
        let mut each = pin!(desk.each(page.events, deliver));
        while let Some(delivered) = each.next().await {
            match delivered {
                Ok((cursor, message)) if messages.len() < limit => {
                    after = cursor;
                    messages.extend(message.filter(|it| it.reference.is_some_and(|it| part.has(it))));
                }
                Err(error) if messages.is_empty() => return Err(error),
                _ => break 'pages,
            }
        }
        (after, size) = (page.next, size.max(BACKLOG_PAGE));
        if !messages.is_empty() || goal.is_some_and(|goal| is_drained || after >= goal) {
            break;
        }
        // Other events may keep coming, so the stream is caught up with only once.
        if goal.is_none() && (is_drained || Instant::now() >= until) {
            gateway.catch_up().await?;
            goal = Some(gateway.horizon(caller).await?);
        }
    }
    Ok(Inbox { messages, next: after.shown(gateway.network()) })
}

/// Whether an event ends a hold, or brings a message or a return.
fn may_deliver(event: &Event) -> bool {
    use MovementKind::{Accept, Expire, Hold, Reject};
    match event.movement.kind {
        Accept | Reject | Expire => true,
        // The credit of a queued payment brings its message, and the debit tells both banks of its end.
        MovementKind::NetCredit => event.is_incoming() && event.reason.as_deref() == Some(RTGS),
        MovementKind::NetDebit => event.reason.as_deref() == Some(RTGS),
        kind => {
            event.is_incoming()
                && (matches!(kind, Hold | MovementKind::Message) || event.movement.original.is_some())
        }
    }
}

async fn deliver(desk: &Desk, event: &Event) -> Result<Option<Delivery>, Error> {
    use MovementKind::{Accept, Expire, Hold, NetCredit, NetDebit, Reject};
    let Some(reference) = event.movement.reference else { return Ok(None) };
    match (event.movement.kind, event.movement.original) {
        _ if !desk.gateway.keeps(event.account).await? => Ok(None),
        (Accept | Reject | Expire | NetDebit, _) => ending(desk, event).await,
        (_, Some(original)) => Box::pin(returned(desk, event, original)).await,
        (Hold | NetCredit | MovementKind::Message, _) if desk.gateway.is_lost(event) => {
            Ok(Delivery::withheld(desk, event, "it is sealed to one of the gateway's `lost_keys`"))
        }
        (kind @ (Hold | NetCredit | MovementKind::Message), _) => {
            match desk.details(event)?.map(|opened| opened.map(|details| Message::unpack(&details))) {
                None | Some(Ok(None)) => Ok(None),
                Some(Err(why)) => Ok(Delivery::withheld(desk, event, why)),
                Some(Ok(Some(message))) => {
                    let checked = async {
                        if kind != MovementKind::Message {
                            offered(desk, event, reference, message?).await
                        } else {
                            Box::pin(said(desk, event, reference, message?)).await
                        }
                    };
                    match Stop::verdict(checked.await)? {
                        Ok(delivery) => Ok(delivery),
                        Err(flaw) => turn_away(desk, event, flaw).await,
                    }
                }
            }
        }
        _ => Ok(None),
    }
}

/// Withholds a false message, and frees the money of any hold that it came with.
async fn turn_away(desk: &Desk, event: &Event, flaw: Flaw) -> Result<Option<Delivery>, Error> {
    if let Some(hold) = event.movement.hold
        && !desk.caller.is_read_only()
    {
        let order = Order { reason: Some(flaw.code.into()), ..Action::Reject { hold }.into() };
        let key = format!("{SHARED}{WITHHOLDINGS}{hold}");
        // If this fails, the hold expires. That is no reason to keep later messages back.
        _ = Box::pin(desk.gateway.submit(&desk.caller, &key, &order, Duration::ZERO)).await;
    }
    if event.movement.kind == MovementKind::NetCredit {
        return Ok(Delivery::withheld(
            desk,
            event,
            format_args!("its money has settled as {}, but {flaw}", event.id()),
        ));
    }
    Ok(Delivery::withheld(desk, event, flaw))
}

async fn wrap(
    desk: &Desk,
    event: &Event,
    payment: &Payment,
    kind: Kind,
    document: String,
) -> Result<Option<Delivery>, Error> {
    let transfer = payment.hold.transfer;
    let other = if payment.side == Side::Payer { transfer.to } else { transfer.from };
    let banks = desk
        .bank(Some(other), event.position)
        .await?
        .zip(desk.bank(Some(event.account), event.position).await?);
    let content = Content::Message {
        uetr: Uetr::of(transfer.reference).map(|uetr| uetr.to_string()),
        payment: desk.delivery_stamp(&payment.placed).id,
        role: payment.side,
        expires: event.placed.map(|hold| views::time(hold.expires)),
        header: banks.map(|(from, to)| desk.delivery_stamp(event).business_header(kind.name(), &from, &to)),
        document,
    };
    Ok(Delivery::new(desk, event, kind.family(), content)
        .map(|it| Delivery { reference: Some(transfer.reference), ..it }))
}

async fn forward(
    desk: &Desk,
    event: &Event,
    payment: &Payment,
    mut message: Transaction,
) -> Result<Option<Delivery>, Error> {
    message.restamp(&desk.delivery_stamp(event));
    wrap(desk, event, payment, message.kind(), message.to_xml()).await
}

/// pacs.008 and pacs.009.
async fn offered(
    desk: &Desk,
    event: &Event,
    reference: Reference,
    mut message: Transaction,
) -> Result<Option<Delivery>, Stop> {
    let payments = desk.payments(reference, Side::Payee).await?;
    // This hold is itself in the index, so finding none says nothing against it.
    if payments.is_empty() {
        return Err(Stop::NoAnswer("the store's index lacks an event".into()));
    }
    // An answer may go to a gateway of release 0.4.0, which learns only from the store that the UETR now fits several payments.
    if payments[0].placed.cursor != event.cursor {
        Box::pin(desk.gateway.stream().await_store(desk.gateway.whole_bank())).await?;
    }
    let payment = payments.into_iter().find(|payment| payment.placed.cursor == event.cursor);
    let payment = payment
        .ok_or_else(|| message.flaw("AM05", "PmtId/UETR", "an earlier payment from that bank has it"))?;
    desk.check_payment(&mut message, &payment).await?;
    Ok(forward(desk, event, &payment, message).await?)
}

/// The pacs.002 that tells each bank how a payment ended.
async fn ending(desk: &Desk, event: &Event) -> Result<Option<Delivery>, Error> {
    let payment = if event.movement.kind == MovementKind::NetDebit {
        let payment = Box::pin(desk.netted(&event.movement, event.position, Side::of(event))).await?;
        // A duplicate may have settled in the same set.
        payment.filter(|payment| payment.placed.sealed == event.sealed)
    } else {
        desk.payment_of(&event.movement, Side::of(event)).await?
    };
    let Some(payment) = payment else { return Ok(None) };
    // A missing key stops the inbox at a payment's first message, which is this one for its payer.
    let is_first = payment.side == Side::Payer && !desk.gateway.is_lost(&payment.placed);
    match if is_first { desk.ids(&payment).await? } else { desk.told_ids(&payment).await? } {
        None => Ok(None),
        Some((_, Some(_))) if payment.side == Side::Payee => Ok(None),
        Some(_) => {
            let (status, answer) = desk.outcome(&payment).await?;
            let report = answer_report(&desk.delivery_stamp(event), &status, answer.as_ref());
            wrap(desk, event, &payment, Kind::Status, report).await
        }
    }
}

/// pacs.004. The money has come, so a false message is not withheld, but replaced with what the ledger proves.
async fn returned(desk: &Desk, event: &Event, original: PaymentId) -> Result<Option<Delivery>, Error> {
    let payment = match desk.settled_as(original, event.movement.reference, Side::Payer).await {
        Ok(Some(payment)) => payment,
        Ok(None) => return Ok(None),
        Err(Error::Unavailable(_)) if is_given_up(desk, event, original).await? => {
            let problem = format!("money was returned for {original}, which is lost with waived history");
            return Ok(Delivery::withheld(desk, event, problem));
        }
        Err(error) => return Err(error),
    };
    let Some((ids, _)) = desk.told_ids(&payment).await? else { return Ok(None) };
    let (unit, amount) = (desk.unit(event.currency).await?, event.movement.amount);
    let sealed = desk.sequel(event, Kind::Return, &payment).await?;
    if let Some(message) = sealed.filter(|message| message.minor_units(unit) == Ok(amount)) {
        return forward(desk, event, &payment, message).await;
    }
    let reason =
        Reason::new(event.reason.as_deref().unwrap_or("MS03"), "no true pacs.004 came with this return");
    let days = &desk.gateway.ledger().calendar.through(event.time).await?.days;
    let Some(mut message) =
        Transaction::plain_return(&desk.delivery_stamp(event), days, &ids, unit, amount, &reason)
    else {
        return Ok(Delivery::withheld(
            desk,
            event,
            "money was returned, and ISO 20022 cannot state the amount",
        ));
    };
    // This names the banks, if they had BICs.
    _ = Stop::verdict(desk.check_sequel(&mut message, &payment, When::At(event.position)).await)?;
    forward(desk, event, &payment, message).await
}

/// Whether a payment is waived, and the feed has passed a gap since it was made.
async fn is_given_up(desk: &Desk, event: &Event, payment: PaymentId) -> Result<bool, Error> {
    let gaps = desk.gateway.stream().gaps(&desk.caller).await?;
    Ok(!gaps.is_whole_from(event.owner, payment.position)
        && desk.gateway.ledger().is_waived(payment.position).await?)
}

/// camt.056, camt.029 and a pacs.002 that ends no hold. Anyone can send a message to any account, and only the payment's other account is heard.
async fn said(
    desk: &Desk,
    event: &Event,
    reference: Reference,
    mut message: Transaction,
) -> Result<Option<Delivery>, Stop> {
    let side = match message.kind() {
        Kind::Recall => Side::Payee,
        Kind::Resolution | Kind::Status => Side::Payer,
        other => {
            return Err(Flaw::new("Document", format_args!("a {} came with no money", other.family())).into());
        }
    };
    let is_its_own = |Payment { hold, .. }: &Payment| {
        event.movement.from == Some(if side == Side::Payee { hold.transfer.from } else { hold.transfer.to })
    };
    let mut payments = desk.payments(reference, side).await?.into_iter();
    let payment = payments.find(|payment| is_its_own(payment) && payment.placed.position < event.position);
    let payment = payment
        .ok_or_else(|| message.flaw("NOOR", "OrgnlUETR", "its sender has no part in such a payment"))?;
    desk.check_sequel(&mut message, &payment, When::At(event.position)).await?;
    if message.kind() == Kind::Status {
        let status = Box::pin(desk.report(&message, &payment, event.position)).await?;
        let report = answer_report(&desk.delivery_stamp(event), &status, Some(&message));
        return Ok(wrap(desk, event, &payment, Kind::Status, report).await?);
    }
    Ok(forward(desk, event, &payment, message).await?)
}
