//! Finds the payment that a transaction is about.
//!
//! A transaction names its payment by a UETR, by a delivery or by a `TxId`, and other banks can copy all but the delivery. So
//! [`Sender::resolve`] gathers every payment of the caller's that has the name, and one function then decides among them, by all that
//! the transaction says. What fits two is carried out for neither.
//!
//! A payment that came with no UETR, as SEPA's do, has one that follows from its bank and its `TxId`. Each later transaction is given
//! the same, since keys are made from it.

use std::collections::BTreeSet;

use epochal_iso20022::{Ids, Kind, Transaction, Uetr};
use epochal_protocol::{MemberId, PaymentId};

use crate::caller::Caller;
use crate::error::Error;
use crate::events::{Cursor, Event, Selection};
use crate::iso::desk::{ORIGINAL_MESSAGE, Stop};
use crate::iso::history::{Payment, Side};
use crate::iso::sender::Sender;

const TX_ID: &str = "OrgnlTxId";

/// The part that a transaction's sender has in the payment, unless it names a delivery.
pub fn side_of(message: &Transaction) -> Side {
    let kind = match message.kind() {
        Kind::Enquiry => message.about().unwrap_or(Kind::CustomerTransfer),
        kind => kind,
    };
    if kind.is_payment() || kind == Kind::Recall { Side::Payer } else { Side::Payee }
}

/// What a transaction is about, once it has a UETR.
pub struct Subject {
    /// The one payment of the caller's that it means. If there is none, it may yet repeat what was carried out.
    pub payment: Result<Payment, Stop>,
    /// The other UETRs that a return may have been given, while the gateway knew less. It may have been rejected under one.
    pub aliases: Vec<Uetr>,
}

impl Sender {
    /// Gives an answer, a return or a recall its UETR if it lacks one, and finds its payment.
    pub async fn resolve(&self, message: &mut Transaction) -> Result<Subject, Stop> {
        let aliases = self.name(message).await?;
        Ok(Subject { payment: self.payment_under_uetr(message).await, aliases })
    }

    /// The first half of that, which gives the [aliases](Subject::aliases). An enquiry needs no more, since it may mean either leg.
    pub async fn name(&self, message: &mut Transaction) -> Result<Vec<Uetr>, Stop> {
        let (gateway, kind, side) = (&self.desk.gateway, message.kind(), side_of(message));
        // A recall may name a message of the bank's own there.
        let is_of_another_network = |id| gateway.delivery_ids().is_of_an_earlier_network(id);
        if message.text(ORIGINAL_MESSAGE).is_some_and(is_of_another_network) && kind != Kind::Recall {
            let problem =
                "it names a delivery of an earlier network, so only that log shows what came of this";
            return Err(Stop::Ambiguous(message.flaw("NOOR", ORIGINAL_MESSAGE, problem)));
        }
        if !message.lacks_uetr() {
            return Ok(Vec::new());
        }
        // A return's key must not depend on which caller sends it, or on which accounts that has today.
        let reader = if kind == Kind::Return { gateway.whole_bank() } else { &self.desk.caller };
        let delivered =
            self.named_event(message, reader).await?.and_then(|it| Uetr::of(it.movement.reference?));
        let needs_delivery =
            self.named_delivery(message).is_some() && side == Side::Payee && kind != Kind::Enquiry;
        let (uetr, mut aliases) = match (delivered, message.given_id(TX_ID)) {
            (Some(uetr), Some(id)) if kind == Kind::Return && message.addressee().is_some() => {
                let banks = self.named_banks(message).await?;
                (uetr, Vec::from_iter(banks.into_iter().map(|bank| Uetr::derived(bank, id))))
            }
            (Some(uetr), _) => (uetr, Vec::new()),
            (None, Some(id)) if side == Side::Payer => (self.own_uetr(id).await?, Vec::new()),
            (None, Some(id)) if !needs_delivery => Box::pin(self.received_uetr(message, id)).await?,
            (None, _) => {
                let problem =
                    "it is none of this caller's deliveries, so give an OrgnlUETR, or an OrgnlTxId alone";
                return Err(self.unnamed(message, ORIGINAL_MESSAGE, problem));
            }
        };
        message.name(uetr);
        aliases.retain(|&alias| alias != uetr);
        Ok(aliases)
    }

    /// The UETR of the bank's own payment with this `TxId`.
    pub async fn own_uetr(&self, id: &str) -> Result<Uetr, Error> {
        Ok(Uetr::derived(self.desk.gateway.bank().await?, id))
    }

    /// The same for the payment itself, unless an earlier network may have paid it. One that cannot be read has no `message`.
    pub async fn uetr_for_payment(&self, id: &str, message: Option<&Transaction>) -> Result<Uetr, Error> {
        let (desk, uetr) = (&self.desk, self.own_uetr(id).await?);
        if desk.gateway.network().predecessor().is_none() || desk.sent_so_far(uetr).await?.is_none() {
            desk.earlier.check_unpaid(&desk.gateway, id, message, self.wait()).await?;
        }
        Ok(uetr)
    }

    /// The line that a message names by its `OrgnlMsgId`, if that has the form of a delivery's id.
    pub fn named_delivery(&self, message: &Transaction) -> Option<PaymentId> {
        self.desk.gateway.delivery_ids().delivery(message.text(ORIGINAL_MESSAGE)?)
    }

    /// The event of that line, if the reader has one.
    pub async fn named_event(&self, message: &Transaction, reader: &Caller) -> Result<Option<Event>, Error> {
        let gateway = &self.desk.gateway;
        let is_in_the_log = |line: &PaymentId| line.position <= gateway.ledger().client().seen();
        let Some(line) = self.named_delivery(message).filter(is_in_the_log) else { return Ok(None) };
        let page = gateway.stream().page(reader, Selection::All, Cursor::before_line(line), 1).await?;
        Ok(page.events.into_iter().find(|event| event.id() == line))
    }

    /// The caller's payments that have a message's UETR, and its `OrgnlMsgId` if that is the id of a delivery.
    pub async fn candidates(&self, message: &Transaction, side: Side) -> Result<Vec<Payment>, Error> {
        let mut payments = self.desk.payments(message.uetr().reference(), side).await?;
        payments.retain(|payment| self.desk.reaches(payment));
        if side == Side::Payee
            && let Some(id) = self.named_delivery(message)
        {
            // The answer to a recall may name the recall's delivery.
            let names_recall = message.about() == Some(Kind::Recall);
            payments.retain(|payment| payment.placed.id() == id || names_recall && payment.has_line(id));
        }
        Ok(payments)
    }

    async fn payment_under_uetr(&self, message: &Transaction) -> Result<Payment, Stop> {
        let candidates = self.candidates(message, side_of(message)).await?;
        let Some(payment) = self.meant_by(message, "OrgnlUETR", candidates).await? else {
            let verb = if message.kind() == Kind::Recall { "sent" } else { "received" };
            return Err(message
                .flaw("NOOR", "OrgnlUETR", format_args!("this caller has {verb} no such payment"))
                .into());
        };
        // An id that the payment lacks contradicts nothing, unless another between the same banks has it.
        if let Some(id) = message.given_id(TX_ID)
            && let Some((Ids { message: Some(_), transaction: None, .. }, _)) =
                self.desk.told_ids(&payment).await?
            && Box::pin(self.has_another_with_id(&payment, id)).await?
        {
            let problem = "it is that of another payment than the one with this UETR";
            return Err(Stop::Ambiguous(message.flaw("RC01", TX_ID, problem)));
        }
        Ok(payment)
    }

    async fn has_another_with_id(&self, payment: &Payment, id: &str) -> Result<bool, Error> {
        let mut others =
            self.desk.payments(Uetr::derived(payment.payer, id).reference(), payment.side).await?;
        if payment.side == Side::Payee {
            others.extend(self.received_with_a_uetr(id).await?);
        }
        let is_between_the_same =
            |other: &Payment| (other.payer, other.payee) == (payment.payer, payment.payee);
        Ok(others.iter().any(|it| is_between_the_same(it) && it.placed.cursor != payment.placed.cursor))
    }

    /// The banks that a transaction of a payee's may be for. That is every bank, if it names none.
    async fn named_banks(&self, message: &Transaction) -> Result<BTreeSet<MemberId>, Error> {
        match message.addressee() {
            Some(bic) => self.desk.gateway.ledger().banks_with(bic.as_str()).await,
            None => Ok((0..self.desk.directory().await?.members.len() as u32).map(MemberId).collect()),
        }
    }

    /// The UETR under which some bank has paid the caller with this `TxId`, and those of the other banks that have.
    async fn received_uetr(&self, message: &Transaction, id: &str) -> Result<(Uetr, Vec<Uetr>), Stop> {
        let (desk, banks, mut payments) = (&self.desk, self.named_banks(message).await?, Vec::new());
        let uetr_at = |bank| Uetr::derived(bank, id);
        for &bank in &banks {
            let under_its_uetr = desk.payments(uetr_at(bank).reference(), Side::Payee).await?;
            payments.extend(under_its_uetr.into_iter().filter(|payment| payment.payer == bank));
        }
        let aliases = Vec::from_iter(payments.iter().map(|payment| uetr_at(payment.payer)));
        payments.retain(|payment| desk.reaches(payment));
        if !payments.is_empty() {
            payments.extend(
                self.received_with_a_uetr(id).await?.into_iter().filter(|it| banks.contains(&it.payer)),
            );
        }
        let named_bank = banks.first().filter(|_| banks.len() == 1 && message.addressee().is_some());
        let bank = match (self.meant_by(message, TX_ID, payments).await?, named_bank) {
            (Some(payment), _) if payment.hold.transfer.reference != uetr_at(payment.payer).reference() => {
                let problem = "the payment that it fits came with a UETR, so give that, or name the delivery in OrgnlMsgId";
                return Err(Stop::Ambiguous(message.flaw("RC01", TX_ID, problem)));
            }
            // A return that names no bank and does not fit may be about a payment that has yet to come, so it is not rejected.
            (Some(payment), _)
                if message.kind() != Kind::Return || !desk.contradicts(message, &payment).await? =>
            {
                payment.payer
            }
            // The bank may have had another number in an earlier network, so there its `TxId` made another key.
            (_, Some(&bank)) if !aliases.is_empty() || !desk.gateway.has_former_network() => bank,
            _ => {
                let problem = "no payment that came without a UETR has it and fits the rest, so name the delivery in OrgnlMsgId";
                return Err(self.unnamed(message, TX_ID, problem));
            }
        };
        Ok((uetr_at(bank), aliases))
    }

    /// The payments that the caller was given with this `TxId` and a UETR of their own.
    async fn received_with_a_uetr(&self, id: &str) -> Result<Vec<Payment>, Error> {
        let (desk, mut found) = (&self.desk, Vec::new());
        for reference in desk.references_with_id(id).await? {
            for payment in desk.payments(reference, Side::Payee).await? {
                if desk.reaches(&payment)
                    && reference != Uetr::derived(payment.payer, id).reference()
                    && let Some((Ids { transaction, .. }, None)) = desk.ids(&payment).await?
                    && transaction.is_none_or(|own| own == id)
                {
                    found.push(payment);
                }
            }
        }
        Ok(found)
    }

    /// Which of the payments that have the name at `path` a transaction is about.
    ///
    /// It goes by the banks that the transaction names, since a stranger can copy a payment's ids and amount. Those decide only if
    /// one payment has them all and every other contradicts them, so that no slip picks a stranger's. It does not go by which
    /// payment is still open, since the transaction may be a repetition.
    async fn meant_by(
        &self,
        message: &Transaction,
        path: &str,
        mut payments: Vec<Payment>,
    ) -> Result<Option<Payment>, Stop> {
        if payments.len() < 2 {
            return Ok(payments.pop());
        }
        let (desk, mut delivered, mut undelivered) = (&self.desk, Vec::new(), None);
        desk.directory().await?;
        for payment in payments {
            if desk.fits_agents(message, &payment).await? {
                match desk.ids(&payment).await? {
                    Some((_, None)) => delivered.push(payment),
                    _ => _ = undelivered.get_or_insert(payment),
                }
            }
        }
        if delivered.len() < 2 {
            return Ok(delivered.pop().or(undelivered));
        }
        let (mut possible, is_from_one_bank) =
            (Vec::new(), delivered.iter().all(|it| it.payer == delivered[0].payer));
        for payment in delivered {
            if !desk.contradicts(message, &payment).await? {
                possible.push(payment);
            }
        }
        match <[_; 1]>::try_from(possible) {
            Ok([payment]) if desk.has_all_of(message, &payment).await? => Ok(Some(payment)),
            _ => {
                let problem = match is_from_one_bank {
                    true => "one bank has sent several payments with it, so name the delivery in OrgnlMsgId",
                    false => {
                        "several banks have sent a payment with it, so name one by InstdAgt or OrgnlMsgId"
                    }
                };
                Err(Stop::Ambiguous(message.flaw("RC01", path, problem)))
            }
        }
    }

    /// A return may be rejected only under a key that its UETR makes, and an enquiry never.
    fn unnamed(&self, message: &Transaction, path: &str, problem: &str) -> Stop {
        let flaw = message.flaw("NOOR", path, problem);
        if matches!(message.kind(), Kind::Return | Kind::Enquiry) {
            Stop::Ambiguous(flaw)
        } else {
            self.unknown(flaw)
        }
    }
}
