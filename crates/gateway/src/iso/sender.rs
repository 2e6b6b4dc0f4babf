//! What all the transactions that a bank sends have in common: the payment that they are about, their order, and its status.

use std::time::Duration;

use epochal_iso20022::{Flaw, Ids, Kind, Reason, Stamp, State, Status, Transaction};
use epochal_protocol::{AccountId, PaymentId, Refusal, Time};
use tokio::time::Instant;

use crate::error::Error;
use crate::iso::desk::{Desk, ORIGINAL_MESSAGE, Stop};
use crate::iso::history::{Payment, Side};
use crate::iso::rejections::{callers_own, number_of, rejected_before};
use crate::order::{self, Ending, Logged, Order};

/// What a call says of all its transactions.
#[derive(Clone, Copy)]
pub struct Terms {
    /// The account that pays, in place of the bank's settlement account.
    pub account: Option<AccountId>,
    /// For how long after its message's own time a payment may settle.
    pub expires_in: Option<u32>,
    /// Whether a pacs.009 is queued, where it would otherwise be held.
    pub is_rtgs: bool,
    /// When to stop waiting for outcomes.
    pub until: Instant,
}

#[derive(Clone)]
pub struct Sender {
    pub desk: Desk,
    pub terms: Terms,
}

pub fn line(Logged { position, time, .. }: Logged) -> Stamp {
    Stamp { id: PaymentId { position, index: 0 }.to_string(), time }
}

pub fn pending(ids: Ids, code: &str, why: &str) -> Status {
    Status { ids, state: State::Pending, reasons: vec![Reason::new(code, why)], line: None }
}

fn reason_for(refusal: Refusal) -> Reason {
    let code = match refusal {
        Refusal::InsufficientFunds => "AM04",
        Refusal::DebitsFrozen | Refusal::CreditsFrozen => "AC06",
        Refusal::AccountClosed => "AC04",
        Refusal::AbovePaymentCap | Refusal::AboveDailyCap => "AM14",
        Refusal::NotOwner | Refusal::NotPayee | Refusal::NotApproved => "AG01",
        Refusal::ReturnTooLarge => "AM09",
        Refusal::Late => "AB03",
        Refusal::HoldTooLong => "DT01",
        Refusal::PayeeBacklog | Refusal::PayeeSignedOff => "AB08",
        Refusal::AboveLargestAmount => "AM02",
        Refusal::PayeeRemoved => "CNOR",
        _ => "NARR",
    };
    Reason::new(code, &format!("the ledger refused: {refusal}"))
}

/// The status of an order, which is `done` if it was carried out.
pub fn status_of(ids: Ids, outcome: order::State, done: State) -> Status {
    let (state, reasons) = match outcome {
        order::State::Pending => return pending(ids, "NARR", "no answer yet, so send the same again"),
        order::State::Done(_) => (done, Vec::new()),
        order::State::Refused(_, refusal) => (State::Rejected, vec![reason_for(refusal)]),
        order::State::CalledOff(_) => (State::Rejected, vec![Reason::new("DS02", "its request was voided")]),
    };
    Status { ids, state, reasons, line: outcome.logged().map(line) }
}

/// The stop of a payment or a return with an objection, which ends no key. If its key has an order that is under way, an earlier
/// release may have made that of this very transaction.
pub fn declined(objection: &Flaw, is_under_way: bool) -> Stop {
    if is_under_way {
        Stop::NoAnswer("an order with its name is under way".into())
    } else {
        objection.clone().into()
    }
}

/// What stands under the key of a payment or a return.
pub enum Fate {
    /// The log has its rejection, so no order is ever carried out under it.
    Rejected(Flaw),
    /// It has an order, which may be for another transaction.
    Ordered(order::State),
}

impl Fate {
    /// The status of a transaction that is not among the events. If its order was done, only they could tell which one that was.
    pub fn status_unless_done(self, ids: Ids) -> Result<Status, Stop> {
        match self {
            Self::Rejected(flaw) => Ok(Status { ids: ids.clone(), ..Status::refused(ids, &flaw) }),
            Self::Ordered(order::State::Done(_)) => Err(Stop::NoAnswer(
                "an account that no caller has any longer has paid under this UETR".into(),
            )),
            Self::Ordered(outcome) => Ok(status_of(ids, outcome, State::Pending)),
        }
    }
}

impl Sender {
    /// Rejects whatever has this key for good, unless it has an order.
    ///
    /// A caller that lacks the paying account decides only for itself, and that holds even once it has the account.
    pub async fn reject(&self, key: &str, flaw: Flaw, has_account: bool) -> Result<Fate, Stop> {
        let (Desk { gateway, caller, .. }, number) = (&self.desk, number_of(flaw.code));
        let is_alone = !has_account && flaw != rejected_before(number);
        if !caller.is_read_only() && (is_alone || self.rejected_alone(key).await?.is_some()) {
            return match Box::pin(gateway.status(gateway.whole_bank(), key, self.wait())).await {
                Ok(None) => match Box::pin(gateway.end(caller, callers_own(key), number, self.wait())).await?
                {
                    Ending::Ended(first) if first != number => Err(rejected_before(first).into()),
                    _ => Err(flaw.into()),
                },
                Ok(Some(status)) => Ok(Fate::Ordered(status.state)),
                Err(Error::Ended(first)) => Ok(Fate::Rejected(rejected_before(first))),
                Err(other) => Err(other.into()),
            };
        }
        match Box::pin(gateway.end(caller, key, number, self.wait())).await {
            Ok(Ending::Ended(first)) if first == number => Ok(Fate::Rejected(flaw)),
            Ok(Ending::Ended(first)) => Ok(Fate::Rejected(rejected_before(first))),
            Ok(Ending::Ordered(status)) => Ok(Fate::Ordered(status.state)),
            Err(forbidden @ Error::Forbidden(_)) => Err(Stop::of_order(forbidden)),
            Err(other) => Err(other.into()),
        }
    }

    async fn rejected_alone(&self, key: &str) -> Result<Option<Flaw>, Error> {
        let Desk { gateway, caller, .. } = &self.desk;
        Ok(Box::pin(gateway.ending(caller, callers_own(key), self.wait())).await?.map(rejected_before))
    }

    pub fn wait(&self) -> Duration {
        self.terms.until.saturating_duration_since(Instant::now())
    }

    /// Fails if a payment or a return must not settle yet.
    pub async fn check_due(&self, message: &Transaction) -> Result<(), Stop> {
        let calendar = &self.desk.gateway.ledger().calendar;
        let kept = calendar.through(Time(0)).await?;
        let Some((_, early)) = message.earliest(&kept.days)?.filter(|(time, _)| *time > kept.reached) else {
            return Ok(());
        };
        let time_by = |days: &_| message.earliest(days).ok().flatten().map_or(Time(0), |(time, _)| time);
        if Box::pin(calendar.has_reached(time_by, self.terms.until)).await? {
            Ok(())
        } else {
            Err(early.into())
        }
    }

    pub async fn submit(&self, key: &str, order: &Order) -> Result<order::State, Error> {
        Ok(self.desk.gateway.submit(&self.desk.caller, key, order, self.wait()).await?.state)
    }

    /// The caller's payments so far that have a message's UETR, and its `OrgnlMsgId` if that is the id of a delivery.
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

    pub async fn choose(&self, message: &Transaction, candidates: Vec<Payment>) -> Result<Payment, Stop> {
        let verb = if message.kind() == Kind::Recall { "sent" } else { "received" };
        let unknown = || {
            message.flaw(
                "NOOR",
                "OrgnlUETR",
                format_args!("this caller has {verb} no such payment under {}", message.uetr()),
            )
        };
        Ok(self.desk.meant_by(message, candidates).await?.ok_or_else(unknown)?)
    }

    /// The payment that a message is about. Its state may be a moment old.
    pub async fn subject(&self, message: &Transaction, side: Side) -> Result<Payment, Stop> {
        // A store that is being built again may have only one of the payments that the caller was given.
        let is_whole = self.desk.gateway.is_following();
        // So may this gateway, if another has given it a second.
        if side == Side::Payee && self.named_delivery(message).is_none() {
            let gateway = &self.desk.gateway;
            gateway.stream().draw_level_with_store(gateway.whole_bank()).await?;
        }
        let mut candidates = self.candidates(message, side).await?;
        let (mut has_match, line) = (false, self.desk.named_line(message));
        for payment in candidates.iter().filter(|it| line.is_none_or(|(_, line)| it.has_line(line))) {
            has_match = has_match || self.desk.fits_agents(message, payment).await?;
        }
        if !has_match || !is_whole {
            self.desk.gateway.refresh_directory().await?;
            candidates = self.candidates(message, side).await?;
        }
        self.choose(message, candidates).await
    }

    /// The delivery that a message names by its `OrgnlMsgId`.
    pub fn named_delivery(&self, message: &Transaction) -> Option<PaymentId> {
        self.desk.gateway.delivery_ids().line_in(message.text(ORIGINAL_MESSAGE)?).ok()
    }
}
