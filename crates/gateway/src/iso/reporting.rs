//! The statuses that end no hold, and how a payment stands once its payee's bank has given some.
//!
//! The payee's bank may say that it is still looking at a payment, or what it did with one that has settled. Such a status goes
//! to the payer's bank as a message. Whether the money has moved is always the ledger's word, so both gateways go by
//! [`Desk::may_report`], and no status can contradict that.

use epochal_iso20022::{Flaw, Kind, Posting, Reason, State, Status, Transaction};
use epochal_protocol::{MovementKind, Position};
use tokio::sync::MutexGuard;

use crate::error::Error;
use crate::events::{Event, Selection};
use crate::iso::desk::{Desk, Stop, When, proved_status, stamp};
use crate::iso::history::{Payment, Side};
use crate::iso::postings::Postings;
use crate::iso::saying::{carrying, gist};
use crate::iso::sender::{Sender, line, status_of};
use crate::order::{self, Action, Payee};

/// The codes that settle a hold. `ACTC` does so too, by a setting.
pub const ACCEPTING: [&str; 6] = ["ACCP", "ACSP", "ACSC", "ACCC", "ACWC", "ACWP"];
/// The codes that leave a hold open.
const INTERIM: [&str; 3] = ["RCVD", "ACTC", "PDNG"];

const PAGE: usize = 1000;

/// The event that had ended a payment by then.
fn end_by(payment: &Payment, when: When) -> Option<&Event> {
    payment.end.as_deref().filter(|end| When::At(end.position) <= when)
}

impl Desk {
    /// The pacs.002 with which a payment was accepted or rejected, if it had one that agrees with the ledger.
    pub async fn answer_of(&self, payment: &Payment) -> Result<Option<Transaction>, Error> {
        let Some(end) = payment.end.as_ref().filter(|end| end.sealed.is_some() && !payment.was_queued())
        else {
            return Ok(None);
        };
        let agrees = |answer: &Transaction| match (end.movement.kind, answer.status_code()) {
            (MovementKind::Accept, code) => code == "ACTC" || ACCEPTING.contains(&code),
            _ => answer.reason_code() == end.reason.as_deref(),
        };
        Ok(Box::pin(self.sequel(end, Kind::Status, payment)).await?.filter(agrees))
    }

    /// How a payment stood when it ended, and its answer. Only the payer's bank is told what the payee's said in accepting it.
    pub async fn outcome(&self, payment: &Payment) -> Result<(Status, Option<Transaction>), Error> {
        let mut status =
            Status { ids: payment.ids_or_bare(self.told_ids(payment).await?), ..proved_status(payment) };
        let is_told = payment.side == Side::Payer || status.state == State::Rejected;
        let answer = if is_told { self.answer_of(payment).await? } else { None };
        if let Some(answer) = &answer {
            if let (State::Settled, Some(posting)) = (status.state, answer.posting()) {
                status.state = State::Reported(posting);
            }
            if !answer.reasons().is_empty() {
                status.reasons = answer.reasons();
            }
        }
        Ok((status, answer))
    }

    /// A payment's postings, of which none is missing by then.
    async fn postings<'a>(
        &self,
        payment: &'a Payment,
        when: When,
    ) -> Result<MutexGuard<'a, Postings>, Error> {
        let (mut postings, transfer) = (payment.postings.lock().await, payment.hold.transfer);
        let Some(accepted) = payment.acceptance() else { return Ok(postings) };
        if postings.through.is_none() {
            postings.add(accepted, self.answer_of(payment).await?);
        }
        let mut has_more = payment.later.last().is_some_and(|&last| last > accepted.position);
        while let Some(after) = postings.through.filter(|it| has_more && When::At(it.position()) <= when) {
            let (bank, selection) = (self.gateway.whole_bank(), Selection::Dealings(transfer.reference));
            let events = self.gateway.stream().page(bank, selection, after, PAGE).await?.events;
            has_more = events.len() == PAGE;
            for event in &events {
                let is_payees = (event.movement.kind, event.movement.from)
                    == (MovementKind::Message, Some(transfer.to))
                    && event.account == payment.placed.account
                    && payment.concerns(event);
                let status = if is_payees {
                    Box::pin(self.sequel(event, Kind::Status, payment)).await
                } else {
                    Ok(None)
                };
                match status {
                    Ok(status) => postings.add(event, status),
                    // The rest of the page is read only for the sake of later calls.
                    Err(_) if When::At(event.position) > when => return Ok(postings),
                    Err(error) => return Err(error),
                }
                tokio::task::consume_budget().await;
            }
        }
        Ok(postings)
    }

    /// How a payment stands. The state and the reason's code are the ledger's, and the rest is from its messages.
    pub async fn full_status(&self, payment: &Payment) -> Result<Status, Error> {
        let (mut status, _) = self.outcome(payment).await?;
        if payment.side == Side::Payer {
            let postings = Box::pin(self.postings(payment, When::Now)).await?;
            if let Some(posting) = postings.last(|_| true) {
                (status.state, status.reasons) = (State::Reported(posting), postings.reasons.clone());
            }
        }
        Ok(status)
    }

    /// The state that the payer's bank is given with a status that comes by itself then, or why it is given none.
    ///
    /// That is never `ACSC` or `RJCT`, so a bank that books on those books once.
    async fn may_report(
        &self,
        message: &Transaction,
        payment: &Payment,
        when: When,
    ) -> Result<Result<State, &'static str>, Error> {
        let code = message.status_code();
        Ok(match (end_by(payment, when).map(|end| end.movement.kind), message.posting()) {
            (None, _) if !INTERIM.contains(&code) => Err("it may follow only an acceptance, such as ACWP"),
            (None, _) if message.says_more() => Ok(State::Held),
            (None, _) => Err("it is passed on only with a reason"),
            (Some(MovementKind::Accept | MovementKind::NetCredit), Some(posting)) => {
                Ok(State::Reported(posting))
            }
            (Some(MovementKind::Accept | MovementKind::NetCredit), None) => {
                match (code, Box::pin(self.postings(payment, when)).await?.last(|at| When::At(at) <= when)) {
                    ("RJCT", _) => Err("the payment has settled, and only a pacs.004 gives it back"),
                    ("PDNG", Some(open @ (Posting::Unposted | Posting::Blocked))) => {
                        Ok(State::Reported(open))
                    }
                    _ => Err("the payment has settled, and only ACCC, ACWC, ACWP or BLCK can follow"),
                }
            }
            (Some(_), _) => Err("the payment was rejected, or has expired"),
        })
    }

    /// What the payer's bank is told of a status that came by itself at this position.
    pub async fn report(
        &self,
        message: &Transaction,
        payment: &Payment,
        at: Position,
    ) -> Result<Status, Stop> {
        let state = self.may_report(message, payment, When::At(at)).await?;
        let state = state.map_err(|why| message.flaw("FF01", "TxSts", why))?;
        let code = message.status_code();
        let quoted = (code != state.code()).then(|| Reason::quoting(code));
        Ok(Status {
            ids: payment.ids_or_bare(self.told_ids(payment).await?),
            state,
            reasons: quoted.into_iter().chain(message.reasons()).collect(),
            line: Some(stamp(end_by(payment, When::At(at)).unwrap_or(&payment.placed))),
        })
    }
}

impl Sender {
    /// Whether a status settles an open hold.
    pub fn accepts(&self, message: &Transaction) -> bool {
        let code = message.status_code();
        ACCEPTING.contains(&code) || code == "ACTC" && self.desk.gateway.iso_settings().accept_with_actc
    }

    /// Passes on a status that ends no hold, or says why it has no effect. The answer is the payment's status.
    pub async fn follow_up(&self, mut message: Transaction, payment: Payment) -> Result<Status, Stop> {
        let (desk, code) = (&self.desk, message.status_code().to_owned());
        let mut status = desk.status(&payment).await?;
        let is_plain_repeat = self.accepts(&message)
            && !message.says_more()
            && message.objection().is_none()
            && payment.acceptance().is_some_and(|accepted| accepted.sealed.is_none() || payment.was_queued());
        if status.state == State::Rejected || is_plain_repeat {
            return Ok(status);
        }
        let mut passing = Stop::verdict(Box::pin(self.pass_on_status(&mut message, &payment)).await)?;
        // Another call may have changed the payment first. The payer's gateway judges a status as of its own entry, and so does this one.
        if let Ok(Passing::Ordered(order::State::Done(logged))) = passing
            && message.posting().is_none()
        {
            let now = self.renewed(payment).await?;
            status = desk.status(&now).await?;
            if let Err(why) = desk.may_report(&message, &now, When::At(logged.position)).await? {
                passing = Err(message.flaw("FF01", "TxSts", why));
            }
        }
        let note = match passing {
            Ok(Passing::Answered) => return Ok(status),
            Ok(Passing::Ordered(order::State::Pending)) => {
                return Err(Stop::NoAnswer("it is being passed on".into()));
            }
            Ok(Passing::Ordered(order::State::Done(logged))) => {
                format!("was passed on as {}", line(logged).id)
            }
            Ok(Passing::Ordered(failed)) => {
                status.reasons = status_of(status.ids.clone(), failed, status.state).reasons;
                "was not passed on, and a new attempt takes a new StsId".into()
            }
            Err(Flaw { path, problem, .. }) => format!("has no effect ({path}: {problem})"),
        };
        let open =
            if status.state == State::Held { ". It accepts nothing, so the hold stays open" } else { "" };
        status.reasons.push(Reason::note(&format!("{code} {note}{open}")));
        Ok(status)
    }

    async fn pass_on_status(&self, message: &mut Transaction, payment: &Payment) -> Result<Passing, Stop> {
        let (desk, transfer) = (&self.desk, payment.hold.transfer);
        message.take_doubt()?;
        let action = Action::Message {
            from: transfer.to,
            to: Payee::Account(transfer.from),
            reference: Some(transfer.reference),
        };
        let order = carrying(action, message.clone(), &stamp(&payment.placed))?;
        if let Some(accepted) = payment.acceptance()
            && let Some(Ok(answer)) = desk.details(accepted)?
            && Some(gist(&answer)) == order.details.as_deref().map(gist)
        {
            return Ok(Passing::Answered);
        }
        if let Err(why) = desk.may_report(message, payment, When::Now).await? {
            // It may have been passed on when the payment stood otherwise.
            let could_pass = message.says_more() && INTERIM.contains(&message.status_code());
            let earlier = if could_pass { Box::pin(self.said_before(&order, payment)).await? } else { None };
            return Ok(Passing::Ordered(earlier.ok_or_else(|| message.flaw("FF01", "TxSts", why))?));
        }
        Ok(Passing::Ordered(self.say(&self.key_by_content(&order, payment)?, &order, payment).await?))
    }
}

/// How a status has gone to the payer's bank.
enum Passing {
    /// The payment's acceptance carried it.
    Answered,
    /// It has an order of its own.
    Ordered(order::State),
}
