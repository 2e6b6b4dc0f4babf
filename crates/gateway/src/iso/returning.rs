//! pacs.004, which is known by its UETR and its `RtrId`.

use epochal_iso20022::{Flaw, Ids, State, Status, Transaction, Uetr};

use crate::error::Error;
use crate::iso::desk::{Desk, Stop, When, stamp};
use crate::iso::history::{Payment, Side};
use crate::iso::rejections::{rejected_before, return_key};
use crate::iso::saying::carrying;
use crate::iso::sender::{Fate, Sender, declined, status_of};
use crate::order::{self, Action, Money};

impl Sender {
    pub async fn pay_back(&self, mut message: Transaction, ids: Ids) -> Result<Status, Stop> {
        let subject = self.resolve(&mut message).await?;
        // A word for the lack of an id stays in the key, since it has always been there.
        let key = return_key(message.uetr(), message.text("RtrId"));
        // This waits for the import, so a return that an earlier release had under way is in the log when that is searched.
        let earlier = self.desk.gateway.peek(&self.desk.caller, &key, self.wait()).await;
        let is_under_way = matches!(&earlier, Ok(Some(order)) if order.state == order::State::Pending);
        match earlier {
            // An earlier release may have paid just this return.
            Err(doubt @ Error::InDoubt(_)) if message.objection().is_some() => return Err(doubt.into()),
            Err(error @ Error::Unavailable(_)) => return Err(error.into()),
            Ok(Some(earlier)) if Box::pin(self.repeats_lost_return(&message, &earlier)).await? => {
                return Ok(status_of(ids, earlier.state, State::Settled));
            }
            _ => {}
        }
        // This comes before the choice of a payment, so that a later one with the same UETR cannot hide a settled return.
        if let Some(status) = self.settled_return(&message, &ids).await? {
            return Ok(status);
        }
        // The true return may follow under this id, so the key is left alone.
        if let Some(objection) = message.objection() {
            return Err(declined(objection, is_under_way));
        }
        let fate = match Box::pin(self.rejected_under(&subject.aliases, &message)).await? {
            // That may have held for this caller alone, so this ends no other caller's attempt.
            Some(flaw) => self.reject(&key, flaw, false).await?,
            None => match Stop::verdict(self.order_return(&key, &message, subject.payment).await)? {
                Ok(outcome) => return Ok(status_of(ids, outcome, State::Settled)),
                Err(flaw) => self.reject_return(message.uetr(), &key, flaw).await?,
            },
        };
        // Another attempt can have settled since the search above.
        match self.settled_return(&message, &ids).await? {
            Some(status) => Ok(status),
            None => fate.status_unless_done(ids),
        }
    }

    /// The flaw of a return that was rejected when it was taken to be about another of these UETRs.
    async fn rejected_under(&self, aliases: &[Uetr], message: &Transaction) -> Result<Option<Flaw>, Error> {
        let Desk { gateway, caller, .. } = &self.desk;
        for &uetr in aliases {
            let key = return_key(uetr, message.text("RtrId"));
            let first = match gateway.peek(caller, &key, self.wait()).await {
                Err(Error::Ended(number)) => Some(rejected_before(number)),
                Err(error) => return Err(error),
                Ok(_) => self.rejected_alone(&key).await?,
            };
            if let Some(Flaw { code, .. }) = first {
                let problem = "a return with it and this OrgnlTxId was rejected before, and stays so";
                return Ok(Some(message.flaw(code, "RtrId", problem)));
            }
        }
        Ok(None)
    }

    /// Rejects a return for the whole bank, unless only other callers have been paid under its UETR. It is then rejected for this
    /// caller alone. Anybody can place a hold, so one that has not settled counts only while none has.
    pub async fn reject_return(&self, uetr: Uetr, key: &str, flaw: Flaw) -> Result<Fate, Stop> {
        let mut payments = self.desk.payments(uetr.reference(), Side::Payee).await?;
        if payments.iter().any(|payment| payment.acceptance().is_some()) {
            payments.retain(|payment| payment.acceptance().is_some());
        }
        let is_its_own = payments.is_empty() || payments.iter().any(|payment| self.desk.reaches(payment));
        self.reject(key, flaw, is_its_own).await
    }

    async fn order_return(
        &self,
        key: &str,
        message: &Transaction,
        payment: Result<Payment, Stop>,
    ) -> Result<order::State, Stop> {
        let (desk, payment) = (&self.desk, payment?);
        let Some(settled) = payment.acceptance() else {
            return Err(message
                .flaw("NOOR", "OrgnlUETR", "that payment has not settled, so it cannot be returned")
                .into());
        };
        let mut addressed = message.clone();
        desk.check_sequel(&mut addressed, &payment, When::Now).await?;
        let minor_units = message.minor_units(desk.unit(settled.currency).await?)?;
        if message.own_id().is_none() && minor_units != payment.hold.transfer.amount {
            return Err(message
                .flaw("FF01", "RtrId", "a partial return needs one, which tells it from the next")
                .into());
        }
        self.check_due(message).await?;
        self.check_never_refused(message).await?;
        let money = Some(Money { minor_units, currency: settled.currency });
        let order =
            carrying(Action::Return { payment: settled.id(), money }, addressed, &stamp(&payment.placed))?;
        self.submit(key, &order).await.map_err(Stop::of_order)
    }

    /// Whether the return with this one's `RtrId` has settled with its amount, and their texts can no longer be compared.
    async fn repeats_lost_return(
        &self,
        message: &Transaction,
        earlier: &order::Status,
    ) -> Result<bool, Error> {
        let (desk, order::State::Done(logged)) = (&self.desk, earlier.state) else { return Ok(false) };
        if !desk.gateway.has_lost_keys()
            || message.minor_units(desk.unit(earlier.currency).await?) != Ok(earlier.transfer.amount)
        {
            return Ok(false);
        }
        self.renew().await?;
        for payment in self.candidates(message, Side::Payee).await? {
            let sent = desk.sent_about(&payment).await?;
            if sent.iter().any(|event| event.position == logged.position) {
                let is_lost = sent.iter().chain([&*payment.placed]).any(|event| desk.gateway.is_lost(event));
                return Ok(is_lost && desk.fits_agents(message, &payment).await?);
            }
        }
        Ok(false)
    }

    /// Whether a return fits a settled payment that the caller has now.
    async fn could_return_another(&self, message: &Transaction) -> Result<bool, Error> {
        for payment in self.candidates(message, Side::Payee).await? {
            if payment.acceptance().is_some() && self.desk.fits_agents(message, &payment).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The status of a return, if the log now has one of the bank's with its UETR and its `RtrId`.
    async fn settled_return(&self, message: &Transaction, ids: &Ids) -> Result<Option<Status>, Stop> {
        let desk = &self.desk;
        self.renew().await?;
        for payment in desk.payments(message.uetr().reference(), Side::Payee).await? {
            let Some(end) = &payment.end else { continue };
            for event in &desk.sent_about(&payment).await? {
                if event.movement.original == Some(end.id())
                    && let Some(Ok(sent)) = desk.sealed_in(event)?
                    && sent.text("RtrId") == message.text("RtrId")
                {
                    let mut referring = message.clone();
                    referring.refer_to(&desk.any_ids(&payment).await?);
                    if !referring.repeats(&sent)
                        || self.named_delivery(message).is_some_and(|id| id != payment.placed.id())
                    {
                        // It may differ only by ids that can no longer be read.
                        desk.details(&payment.placed)?;
                        let problem = "another return under this UETR has it, and stands as it was";
                        return Err(message.flaw("AM05", "RtrId", problem).into());
                    }
                    if !desk.reaches(&payment) && Box::pin(self.could_return_another(message)).await? {
                        let problem = "it has returned a payment that is not this caller's; to return the caller's own, give another";
                        return Err(Stop::Ambiguous(message.flaw("AM05", "RtrId", problem)));
                    }
                    // Release 0.4.0 paid a partial return whose id was only a word for the lack of one.
                    if message.own_id().is_none() && event.movement.amount != payment.hold.transfer.amount {
                        let problem = format!(
                            "a like return has settled as {}; if this is another, give it an id",
                            event.id()
                        );
                        return Err(Stop::Ambiguous(message.flaw("AM05", "RtrId", problem)));
                    }
                    let (ids, line) = (ids.clone(), Some(stamp(event)));
                    return Ok(Some(Status { ids, state: State::Settled, reasons: Vec::new(), line }));
                }
            }
        }
        Ok(None)
    }
}
