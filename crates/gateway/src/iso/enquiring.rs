//! pacs.028. The ledger knows all that the other bank could say, so that is not asked.
//!
//! A bank that passes a payment on has two legs under one UETR, and the status of one must never be given for the other.

use epochal_iso20022::{Flaw, Ids, State, Status, Transaction};
use epochal_protocol::AccountId;

use crate::error::Error;
use crate::iso::desk::Stop;
use crate::iso::history::{Payment, Side};
use crate::iso::rejections::{payment_key, rejected_before};
use crate::iso::sender::{Fate, ORIGINAL_MESSAGE, Sender, pending, status_of};
use crate::ledger::ever_had;
use crate::order;

/// How far the leg has come that the caller sent.
enum Onward {
    Rejected(Flaw),
    Ordered(Box<order::Status>),
    Placed(Box<Payment>),
}

impl Onward {
    fn payee(&self) -> Option<AccountId> {
        match self {
            Self::Rejected(_) => None,
            Self::Ordered(order) => Some(order.transfer.to),
            Self::Placed(payment) => Some(payment.hold.transfer.to),
        }
    }
}

fn either_leg(message: &Transaction) -> Flaw {
    message.flaw(
        "RC01",
        "OrgnlUETR",
        "it fits a leg received and a leg sent, so name one by InstdAgt or OrgnlMsgId",
    )
}

impl Sender {
    pub async fn enquire(&self, message: Transaction) -> Result<Status, Stop> {
        let (desk, ids) = (&self.desk, Ids { uetr: Some(message.uetr()), ..Ids::default() });
        let onward = self.onward(&message).await?;
        if let Some(payment) = self.received(&message, onward.as_ref()).await? {
            return Ok(desk.status(&payment).await?);
        }
        match onward {
            Some(Onward::Placed(payment)) => Ok(desk.status(&payment).await?),
            Some(Onward::Ordered(order)) => Ok(status_of(ids, order.state, State::Held)),
            Some(Onward::Rejected(flaw)) => Fate::Rejected(flaw).status_unless_done(ids),
            // It may be on its way here, so this is no rejection.
            None => Ok(pending(ids, "NOOR", "the caller's accounts have no such payment, so send it again")),
        }
    }

    /// The leg that the caller sent, unless the enquiry gives another's ids, or names another member than that leg's two.
    async fn onward(&self, message: &Transaction) -> Result<Option<Onward>, Error> {
        let (onward, ledger) = (self.sent(message).await?, self.desk.gateway.ledger());
        let (Some(payee), Ok((bic, _))) = (onward.as_ref().and_then(Onward::payee), message.next_agent())
        else {
            return Ok(onward);
        };
        let (directory, bic) = (ledger.directory_through(ledger.client().seen()).await?, bic.as_str());
        let is_its_own = [ledger.bank_of(payee).await?, self.desk.gateway.bank().await?]
            .iter()
            .any(|&bank| directory.member(bank).is_some_and(|listing| ever_had(listing, bic)));
        Ok(if is_its_own || !ledger.lists(bic).await? { onward } else { None })
    }

    async fn sent(&self, message: &Transaction) -> Result<Option<Onward>, Error> {
        let (desk, key) = (&self.desk, payment_key(message.uetr()));
        let under_key = match desk.gateway.status(&desk.caller, &key, self.wait()).await {
            Ok(Some(order)) => {
                let unit = desk.unit(order.currency).await?;
                let is_meant = message.check_original(&Ids::default(), unit, order.transfer.amount).is_ok();
                is_meant.then(|| Onward::Ordered(order.into()))
            }
            Ok(None) => None,
            Err(Error::Ended(number)) => Some(Onward::Rejected(rejected_before(number))),
            Err(error) => return Err(error),
        };
        desk.gateway.catch_up().await?;
        let Some(payment) = desk.sent_so_far(message.uetr()).await? else { return Ok(under_key) };
        let is_meant = desk.reaches(&payment) && !desk.contradicts(message, &payment).await?;
        Ok(is_meant.then(|| Onward::Placed(payment.into())))
    }

    /// The received payment that an enquiry is about. Nothing checks an enquiry later, so even a lone payment must fit it.
    async fn received(
        &self,
        message: &Transaction,
        onward: Option<&Onward>,
    ) -> Result<Option<Payment>, Stop> {
        let (desk, mut fitting) = (&self.desk, Vec::new());
        for payment in self.candidates(message, Side::Payee).await? {
            // Anyone can place a hold with a UETR. One that was never delivered is no payment of the caller's.
            if self.named_delivery(message).is_none()
                && !desk.lacks_key(&payment.placed)
                && !matches!(desk.ids(&payment).await?, Some((_, None)))
            {
                continue;
            }
            let means_onward = self.means_onward(message, onward, &payment).await?;
            if (!means_onward || self.may_mean_either(message, onward))
                && desk.fits_agents(message, &payment).await?
                && desk.has_all_of(message, &payment).await?
            {
                if means_onward {
                    return Err(Stop::Ambiguous(either_leg(message)));
                }
                fitting.push(payment);
            }
        }
        desk.meant_by(message, fitting).await
    }

    /// Whether an enquiry goes by ids or an amount alone, which an onward leg may or may not have had. They are unknown if it was
    /// never placed, and the ids also if its key is lost.
    fn may_mean_either(&self, message: &Transaction, onward: Option<&Onward>) -> bool {
        let has_ids = !message.names_only(&Ids::default());
        message.given_id(ORIGINAL_MESSAGE).is_none()
            && match onward {
                None => false,
                Some(Onward::Placed(sent)) => has_ids && self.desk.gateway.is_lost(&sent.placed),
                Some(_) => {
                    message.next_agent().is_err()
                        && (has_ids || message.text("OrgnlTxRef/IntrBkSttlmAmt").is_some())
                }
            }
    }

    /// An enquiry means the onward leg, unless it names a delivery, another bank, or an id which that leg lacks.
    async fn means_onward(
        &self,
        message: &Transaction,
        onward: Option<&Onward>,
        received: &Payment,
    ) -> Result<bool, Error> {
        if self.named_delivery(message).is_some() {
            return Ok(false);
        }
        // Any message that is no delivery is one of the caller's own, which may have yet to come.
        let names_own_message = message.given_id(ORIGINAL_MESSAGE).is_some();
        if let Some(Onward::Placed(sent)) = onward
            && !names_own_message
            && !self.desk.has_all_of(message, sent).await?
        {
            return Ok(false);
        }
        if message.next_agent().is_err() {
            return Ok(onward.is_some() || names_own_message);
        }
        let ledger = self.desk.gateway.ledger();
        Ok(match onward.and_then(Onward::payee) {
            Some(payee) => {
                ledger.bank_of(payee).await? == ledger.bank_of(received.hold.transfer.from).await?
            }
            None => onward.is_some() && names_own_message,
        })
    }
}
