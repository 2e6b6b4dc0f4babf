//! pacs.028. The ledger knows all that the other bank could say, so that is not asked.
//!
//! Any bank can send a payment under any UETR, with any ids. Only the id of a delivery is beyond its choice. So an enquiry means
//! what the caller's own bank sent, which may have yet to arrive, unless it names a delivery.

use epochal_iso20022::{Ids, Kind, State, Status, Transaction};
use epochal_protocol::{AccountId, MovementKind, PaymentId};

use crate::error::Error;
use crate::events::Event;
use crate::iso::desk::{ORIGINAL_MESSAGE, Stop, stamp};
use crate::iso::history::{Payment, Side};
use crate::iso::rejections::{payment_key, return_key};
use crate::iso::resolving::side_of;
use crate::iso::sender::{Fate, Sender, pending, status_of};
use crate::order;

/// Where an enquiry about a return or a recall may give that one's own id. Either may be the payment's instead.
const OWN_IDS: [&str; 2] = ["OrgnlInstrId", "OrgnlTxId"];

impl Sender {
    pub async fn enquire(&self, mut message: Transaction) -> Result<Status, Stop> {
        self.name(&mut message).await?;
        if let Some(objection) = message.objection() {
            return Err(Stop::Ambiguous(objection.clone()));
        }
        // A bank may give a message of its own an id that only looks like a delivery's.
        let delivery = self.named_event(&message, self.desk.gateway.whole_bank()).await?.map(|it| it.id());
        if let Some(kind) = message.about().filter(|kind| !kind.is_payment()) {
            return Box::pin(self.enquire_about_sequel(&message, kind, delivery)).await;
        }
        let ids = Ids { uetr: Some(message.uetr()), ..Ids::default() };
        let status = match delivery {
            Some(line) => self.delivered_status(&message, line).await?,
            None => self.own_status(&message, ids.clone()).await?,
        };
        // It may be on its way here, so this is no rejection.
        let advice = "the caller's accounts have sent no such payment, so send it again. \
                      To ask about one that they received, give its delivery's id in OrgnlMsgId";
        Ok(status.unwrap_or_else(|| pending(ids, "NOOR", advice)))
    }

    /// The status of the payment with this id. A bank may also give a message of its own an id that looks like one.
    async fn delivered_status(&self, message: &Transaction, line: PaymentId) -> Result<Option<Status>, Stop> {
        let desk = &self.desk;
        for payment in self.candidates(message, Side::Payee).await? {
            if desk.fits_agents(message, &payment).await? && desk.has_all_of(message, &payment).await? {
                return Ok(Some(desk.status(&payment).await?));
            }
        }
        let Some(payment) = desk.sent_so_far(message.uetr()).await? else { return Ok(None) };
        let own_id = desk.told_ids(&payment).await?.and_then(|(ids, _)| ids.message).map(|(id, _)| id);
        let is_named = payment.placed.id() == line || own_id.as_deref() == message.text(ORIGINAL_MESSAGE);
        if is_named { self.placed_status(message, &payment).await } else { Ok(None) }
    }

    /// The status of the bank's own payment, if the enquiry fits that.
    async fn own_status(&self, message: &Transaction, ids: Ids) -> Result<Option<Status>, Stop> {
        let (desk, key) = (&self.desk, payment_key(message.uetr()));
        let order = match desk.gateway.status(&desk.caller, &key, self.wait()).await {
            Ok(None) => None,
            Ok(Some(order)) => Some(Ok(order)),
            Err(Error::Ended(number)) => Some(Err(Fate::ended(number))),
            Err(error) => return Err(error.into()),
        };
        self.renew().await?;
        if let Some(payment) = desk.sent_so_far(message.uetr()).await? {
            return self.placed_status(message, &payment).await;
        }
        // It was never placed, so its ids are unknown. Of a rejection, so are its amount and its payee.
        let has_ids = !message.names_only(&Ids::default());
        let (status, is_unsure) = match order {
            None => return Ok(None),
            Some(Ok(order)) => {
                let unit = desk.unit(order.currency).await?;
                if message.check_original(&Ids::default(), unit, order.transfer.amount).is_err()
                    || self.names_another_bank(message, order.transfer.to).await?
                {
                    return Ok(None);
                }
                let status = match order.queued() {
                    Some((transfer, queued)) => Box::pin(self.queued_status(ids, transfer, queued)).await?,
                    None => status_of(ids, order.state, State::Held),
                };
                (status, has_ids && message.addressee().is_none())
            }
            Some(Err(fate)) => {
                let has_terms =
                    message.addressee().is_some() || message.text("OrgnlTxRef/IntrBkSttlmAmt").is_some();
                (fate.status_unless_done(ids)?, has_ids || has_terms)
            }
        };
        if is_unsure {
            self.check_no_received_leg_fits(message).await?;
        }
        Ok(Some(status))
    }

    async fn placed_status(&self, message: &Transaction, payment: &Payment) -> Result<Option<Status>, Stop> {
        let desk = &self.desk;
        if !desk.reaches(payment)
            || desk.contradicts(message, payment).await?
            || self.names_another_bank(message, payment.hold.transfer.to).await?
        {
            return Ok(None);
        }
        // The message may give an id that this leg lacks, or that can no longer be read.
        if !message.names_only(&Ids::default())
            && (desk.gateway.is_lost(&payment.placed) || !desk.has_all_of(message, payment).await?)
        {
            self.check_no_received_leg_fits(message).await?;
        }
        Ok(Some(desk.status(payment).await?))
    }

    /// Whether an enquiry is for another member than the two of a payment to this account.
    async fn names_another_bank(&self, message: &Transaction, payee: AccountId) -> Result<bool, Error> {
        let (ledger, Some(bic)) = (self.desk.gateway.ledger(), message.addressee()) else { return Ok(false) };
        let is_its_own = ledger.may_have_reached(bic.as_str(), payee).await?
            || ledger.banks_with(bic.as_str()).await?.contains(&self.desk.gateway.bank().await?);
        Ok(!is_its_own && ledger.lists(bic.as_str()).await?)
    }

    /// A bank that passes a payment on has two legs under one UETR, and the status of one must never be given for the other.
    async fn check_no_received_leg_fits(&self, message: &Transaction) -> Result<(), Stop> {
        let desk = &self.desk;
        // A message that is no delivery is one of the caller's own.
        if message.given_id(ORIGINAL_MESSAGE).is_some() {
            return Ok(());
        }
        for payment in self.candidates(message, Side::Payee).await? {
            if matches!(desk.told_ids(&payment).await?, Some((_, None)))
                && desk.fits_agents(message, &payment).await?
                && desk.has_all_of(message, &payment).await?
            {
                let problem = "it fits a leg received and a leg sent, so name its message in OrgnlMsgId";
                return Err(Stop::Ambiguous(message.flaw("RC01", "OrgnlUETR", problem)));
            }
        }
        Ok(())
    }

    /// The status of a return, a recall or the answer to one. It has no UETR, since a status beside that is the payment's.
    async fn enquire_about_sequel(
        &self,
        message: &Transaction,
        kind: Kind,
        delivery: Option<PaymentId>,
    ) -> Result<Status, Stop> {
        let (desk, given) =
            (&self.desk, Vec::from_iter(OWN_IDS.iter().filter_map(|path| message.given_id(path))));
        let ids = |own: Option<&str>| Ids {
            message: message.text(ORIGINAL_MESSAGE).map(|id| (id.into(), kind)),
            transaction: own.map(String::from),
            ..Ids::default()
        };
        // A return that has not settled is known only by its key. This comes first, so that the events are no older.
        let mut unsettled = None;
        if kind == Kind::Return && delivery.is_none() {
            for &id in &given {
                let key = return_key(message.uetr(), Some(id));
                let fate = match desk.gateway.status(&desk.caller, &key, self.wait()).await {
                    Ok(order) => order.map(|order| Fate::Ordered(order.state)),
                    Err(Error::Ended(number)) => Some(Fate::ended(number)),
                    Err(error) => return Err(error.into()),
                };
                unsettled = unsettled.or(fate.zip(Some(id)));
            }
            self.renew().await?;
        }
        if let Some((event, own)) = self.sequel_meant_by(message, kind, delivery, &given).await? {
            let state = if kind == Kind::Return { State::Settled } else { State::Passed };
            return Ok(Status {
                ids: ids(own.as_deref()),
                state,
                reasons: Vec::new(),
                line: Some(stamp(&event)),
            });
        }
        let advice = match unsettled {
            Some((Fate::Ordered(order::State::Done(_)), _)) => {
                "a return has that RtrId, and does not fit the rest"
            }
            Some((fate, id)) => return fate.status_unless_done(ids(Some(id))),
            None if given.is_empty() => {
                "the log keeps no MsgId, so give the RtrId, CxlId or CxlStsId in OrgnlInstrId, or send it again"
            }
            None => "the log has none with that id in OrgnlInstrId or OrgnlTxId, so send it again",
        };
        Ok(pending(ids(given.first().copied()), "NOOR", advice))
    }

    /// The event of the return, recall or answer that fits all that an enquiry gives, and its own id.
    async fn sequel_meant_by(
        &self,
        message: &Transaction,
        kind: Kind,
        delivery: Option<PaymentId>,
        given: &[&str],
    ) -> Result<Option<(Event, Option<String>)>, Error> {
        let (desk, reference) = (&self.desk, message.uetr().reference());
        let side = match (side_of(message), delivery) {
            (own, None) => own,
            (Side::Payer, Some(_)) => Side::Payee,
            (Side::Payee, Some(_)) => Side::Payer,
        };
        let mut events = desk.gateway.dealings_so_far(&desk.caller, reference).await?;
        events.retain(|event| {
            delivery.map_or(!event.is_incoming(), |id| event.is_incoming() && event.id() == id)
        });
        for payment in desk.payments(reference, side).await? {
            for event in events.iter().filter(|event| could_carry(event, kind, &payment)) {
                let sent = Box::pin(desk.sequel(event, kind, &payment)).await?;
                let sent = sent.map(|it| Ids { transaction: it.own_id().map(String::from), ..it.ids() });
                let is_named = match &sent {
                    // A return with no true message is delivered with one that is made from the ledger.
                    None => kind == Kind::Return && delivery.is_some(),
                    Some(_) if delivery.is_some() => true,
                    Some(Ids { transaction: Some(own), .. }) => given.contains(&&**own),
                    // Only a return of the whole amount can lack an id, and it leaves nothing for another.
                    Some(_) if kind == Kind::Return => true,
                    Some(Ids { message: assignment, .. }) => {
                        assignment.as_ref().map(|(id, _)| &**id) == message.text(ORIGINAL_MESSAGE)
                    }
                };
                let own = sent.map_or_else(|| Some(desk.delivery_stamp(event).id), |ids| ids.transaction);
                if is_named && self.fits_sequel(message, &payment, event, own.as_deref()).await? {
                    return Ok(Some((event.clone(), own)));
                }
            }
        }
        Ok(None)
    }

    /// Whether all that an enquiry gives is true of a payment, or of this later event of it, which has the id `own`.
    async fn fits_sequel(
        &self,
        message: &Transaction,
        payment: &Payment,
        event: &Event,
        own: Option<&str>,
    ) -> Result<bool, Error> {
        let (desk, transfer) = (&self.desk, payment.hold.transfer);
        let original = payment.ids_or_bare(desk.told_ids(payment).await?);
        let known = [own, original.instruction.as_deref(), original.transaction.as_deref()];
        let (unit, rest) = (desk.unit(event.currency).await?, Ids { transaction: None, ..original.clone() });
        let other = if payment.side == Side::Payer { transfer.to } else { transfer.from };
        Ok(OWN_IDS.iter().filter_map(|path| message.given_id(path)).all(|id| known.contains(&Some(id)))
            && [transfer.amount, event.movement.amount]
                .iter()
                .any(|&it| message.check_original(&rest, unit, it).is_ok())
            && desk.foreign_line(message, payment).await?.is_none()
            && !self.names_another_bank(message, other).await?)
    }
}

/// Whether an event is a return of a payment, or else a message about it.
fn could_carry(event: &Event, kind: Kind, payment: &Payment) -> bool {
    let is_of_kind = match (kind, payment.acceptance()) {
        (Kind::Return, accepted) => accepted.is_some_and(|it| event.movement.original == Some(it.id())),
        _ => event.movement.kind == MovementKind::Message,
    };
    is_of_kind && event.account == payment.placed.account && payment.concerns(event)
}
