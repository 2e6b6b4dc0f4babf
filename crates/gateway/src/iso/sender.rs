//! What all the transactions that a bank sends have in common: the view by which they are judged, their order, and its status.
//!
//! The bank may have been told anything that is final, by any of its gateways. So a [`Sender`] is made only once the stream has come
//! to the ledger's head, and nothing that it says is older than an answer which was given before its call.

use std::time::Duration;

use epochal_iso20022::{Flaw, Ids, Reason, Stamp, State, Status, Transaction};
use epochal_protocol::{AccountId, PaymentId, Refusal, Time};
use tokio::time::Instant;

use crate::error::Error;
use crate::iso::desk::{Desk, Stop};
use crate::iso::history::Payment;
use crate::iso::rejections::{TAKEN_IN_JSON, callers_own, number_of, rejected_before};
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
    /// Only this module can make one.
    _is_at_head: (),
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
    /// A hold that was given in JSON [has taken it](crate::iso::in_json).
    TakenInJson,
}

impl Fate {
    /// That of a key which was ended with this number.
    pub fn ended(number: u8) -> Self {
        if number == TAKEN_IN_JSON { Self::TakenInJson } else { Self::Rejected(rejected_before(number)) }
    }

    /// The status of a transaction that is not among the events. If its order was done, only they could tell which one that was.
    pub fn status_unless_done(self, ids: Ids) -> Result<Status, Stop> {
        match self {
            Self::Rejected(flaw) => Ok(Status { ids: ids.clone(), ..Status::refused(ids, &flaw) }),
            Self::Ordered(order::State::Done(_)) => Err(Stop::NoAnswer(
                "an account that no caller has any longer has paid under this UETR".into(),
            )),
            Self::Ordered(outcome) => Ok(status_of(ids, outcome, State::Pending)),
            Self::TakenInJson => Err(Stop::InDoubt(
                "a hold that was given in JSON has taken this UETR, and has not been placed. Repeat that call, and if its order \
                 has failed, pay under a new UETR"
                    .into(),
            )),
        }
    }
}

impl Sender {
    /// Waits until the stream has all that is final. The calls that wait at one time share the question to the ledger.
    pub async fn at_head(desk: Desk, terms: Terms) -> Result<Self, Error> {
        let sender = Self { desk, terms, _is_at_head: () };
        sender.renew().await.map(|()| sender)
    }

    /// Comes to the head again. That is needed only after an order or a look-up, which may have shown the ledger to be further on.
    pub async fn renew(&self) -> Result<(), Error> {
        self.desk.gateway.catch_up().await
    }

    /// The same, for the sake of one payment.
    pub async fn renewed(&self, payment: Payment) -> Result<Payment, Error> {
        self.renew().await?;
        let mut all = self.desk.payments(payment.hold.transfer.reference, payment.side).await?.into_iter();
        Ok(all.find(|now| now.placed.cursor == payment.placed.cursor).unwrap_or(payment))
    }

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
                Err(Error::Ended(first)) => Ok(Fate::ended(first)),
                Err(other) => Err(other.into()),
            };
        }
        match Box::pin(gateway.end(caller, key, number, self.wait())).await {
            Ok(Ending::Ended(first)) if first == number => Ok(Fate::Rejected(flaw)),
            Ok(Ending::Ended(first)) => Ok(Fate::ended(first)),
            Ok(Ending::Ordered(status)) => Ok(Fate::Ordered(status.state)),
            Err(forbidden @ Error::Forbidden(_)) => Err(Stop::of_order(forbidden)),
            Err(other) => Err(other.into()),
        }
    }

    /// The rejection of a key for this caller alone, if it has one.
    pub async fn rejected_alone(&self, key: &str) -> Result<Option<Flaw>, Error> {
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

    /// Fails if an earlier release may have rejected a payment or a return, and left its key free.
    pub async fn check_never_refused(&self, message: &Transaction) -> Result<(), Stop> {
        if self.desk.earlier.may_have_refused(&self.desk.gateway, message).await? {
            let problem = "it has no UETR, and its message may be from the time when this bank's gateway rejected those; a new \
                           attempt takes a new id, and new times that have a zone";
            return Err(message.flaw("FF01", "", problem).into());
        }
        Ok(())
    }

    pub async fn submit(&self, key: &str, order: &Order) -> Result<order::State, Error> {
        Ok(self.desk.gateway.submit(&self.desk.caller, key, order, self.wait()).await?.state)
    }
}
