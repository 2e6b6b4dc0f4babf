//! The transactions that take no money from their sender: answers to holds, recalls, and answers to recalls.

use epochal_iso20022::{Flaw, Ids, Kind, Message, Reason, Stamp, State, Status, Transaction};
use epochal_protocol::{MovementKind, Refusal};

use crate::error::Error;
use crate::gateway::SHARED;
use crate::iso::desk::{Stop, When, stamp};
use crate::iso::history::{Payment, Side};
use crate::iso::resolving::side_of;
use crate::iso::sender::{Sender, line, status_of};
use crate::order::{self, Action, Order, Payee};
use crate::tag::ACCEPTANCES;

/// How often one call seals a message anew, if the keys in the directory keep changing.
const MAX_SEALS: usize = 3;

impl Sender {
    /// Gives an answer or a recall. One about a payment that the caller no longer has is only looked up, in case it is a repeat.
    pub async fn speak(&self, mut message: Transaction, ids: Ids) -> Result<Status, Stop> {
        let subject = self.resolve(&mut message).await?;
        message.check_subject()?;
        let side = side_of(&message);
        let about = async |payment| match message.kind() {
            Kind::Status => self.answer(message.clone(), payment).await,
            _ => Box::pin(self.pass_on(message.clone(), payment, ids.clone())).await,
        };
        let unknown = match subject.payment {
            Err(Stop::Flaw(unknown)) => unknown,
            payment => return about(payment?).await,
        };
        for payment in self.desk.payments(message.uetr().reference(), side).await? {
            let ids = if message.kind() == Kind::Status { payment.bare_ids() } else { ids.clone() };
            if !self.desk.reaches(&payment)
                && !self.desk.caller.is_read_only()
                && let Ok(status) = Stop::verdict(Box::pin(about(payment)).await)?
            {
                return Ok(Status { ids, ..status });
            }
        }
        Err(self.unknown(unknown))
    }

    /// The stop of a transaction whose payment is not found.
    pub fn unknown(&self, unknown: Flaw) -> Stop {
        // It may have been carried out in an earlier network, whose payments this log lacks.
        let has_past = self.desk.gateway.has_former_network();
        if has_past { Stop::Ambiguous(unknown) } else { unknown.into() }
    }

    /// pacs.002. The ledger lets a hold end only once, so of two answers that differ, the first stands.
    async fn answer(&self, mut message: Transaction, payment: Payment) -> Result<Status, Stop> {
        let (desk, is_own) = (&self.desk, self.desk.reaches(&payment));
        desk.check_sequel(&mut message, &payment, When::Now).await?;
        if is_own && payment.end.is_some() {
            return Box::pin(self.follow_up(message, payment)).await;
        }
        message.take_doubt()?;
        let hold = payment.hold.id;
        let (key, order, state) = match message.status_code() {
            _ if self.accepts(&message) => {
                if !matches!(desk.ids(&payment).await?, Some((_, None))) {
                    return Err(message.flaw("NOOR", "OrgnlUETR", "its hold carries no true payment").into());
                }
                let deadline = desk.check_may_settle(&payment).await?;
                // Sealing costs both banks much, so an acceptance goes bare unless its words add something.
                let order = if message.says_more() {
                    carrying(Action::Accept { hold }, message.clone(), &stamp(&payment.placed))?
                } else {
                    Action::Accept { hold }.into()
                };
                // An acceptance that failed stays so, and one with another id is a new attempt.
                let attempt = message.text("StsId").map(|id| format!("/id/{id}")).unwrap_or_default();
                (format!("{SHARED}{ACCEPTANCES}{hold}{attempt}"), Order { deadline, ..order }, State::Settled)
            }
            "RJCT" if is_own => {
                let order = carrying(Action::Reject { hold }, message.clone(), &stamp(&payment.placed))?;
                (self.key_by_content(&order, &payment)?, order, State::Rejected)
            }
            "RCVD" | "ACTC" | "PDNG" | "BLCK" if is_own => {
                return Box::pin(self.follow_up(message, payment)).await;
            }
            other => {
                return Err(message
                    .flaw("FF01", "TxSts", format_args!("`{other}` is not ACCP, RJCT or PDNG"))
                    .into());
            }
        };
        let outcome = self.say(&key, &order, &payment).await?;
        if is_own && state == State::Settled && message.says_more() && outcome != order::State::Pending {
            // Another acceptance may have come first, and these words must then follow it.
            let now = self.renewed(payment.clone()).await?;
            if now.end.is_some() {
                return Box::pin(self.follow_up(message, now)).await;
            }
        }
        match outcome {
            order::State::Done(logged) => {
                let reasons = if state == State::Rejected { message.reasons() } else { Vec::new() };
                Ok(Status { ids: desk.any_ids(&payment).await?, state, reasons, line: Some(line(logged)) })
            }
            order::State::Pending => {
                Ok(status_of(desk.any_ids(&payment).await?, order::State::Pending, state))
            }
            failed => {
                let now = self.renewed(payment).await?;
                if is_own && now.end.is_some() {
                    return Box::pin(self.follow_up(message, now)).await;
                }
                let mut status = desk.status(&now).await?;
                if status.state == State::Held {
                    status.reasons = status_of(Ids::default(), failed, state).reasons;
                }
                Ok(status)
            }
        }
    }

    /// camt.056 and camt.029. One with an id of its own is the same in any message. Any other is known by its assignment's id.
    async fn pass_on(&self, mut message: Transaction, payment: Payment, ids: Ids) -> Result<Status, Stop> {
        let side = payment.side;
        self.desk.check_sequel(&mut message, &payment, When::Now).await?;
        let transfer = payment.hold.transfer;
        let (from, to) =
            if side == Side::Payer { (transfer.from, transfer.to) } else { (transfer.to, transfer.from) };
        let action = Action::Message { from, to: Payee::Account(to), reference: Some(transfer.reference) };
        let doubt = message.take_doubt();
        let words = carrying(action.clone(), message.clone(), &stamp(&payment.placed))?;
        let order = match (message.own_id(), &ids.message) {
            (None, Some((id, _))) => {
                carrying(action, message.clone(), &Stamp { id: id.clone(), time: payment.placed.time })?
            }
            _ => words.clone(),
        };
        if let Some(line) = self.passed_without_assignment(&words, &payment).await? {
            if order.details == words.details || message.created().is_some_and(|created| created <= line.time)
            {
                return Ok(Status { ids, state: State::Passed, reasons: Vec::new(), line: Some(line) });
            }
            let name = if side == Side::Payer { "CxlId" } else { "CxlStsId" };
            let problem =
                format!("these words were delivered as {}, so give it one if it is another", line.id);
            return Err(Stop::Ambiguous(message.flaw("AM05", name, problem)));
        }
        let outcome = match doubt.and(check_grant(&message, &payment)) {
            Ok(()) => self.say(&self.key_by_content(&order, &payment)?, &order, &payment).await?,
            // An earlier release may have passed it on.
            Err(flaw) => Box::pin(self.said_before(&order, &payment)).await?.ok_or(flaw)?,
        };
        let mut status = status_of(ids, outcome, State::Passed);
        if status.state == State::Passed && message.grants_recall() && payment.acceptance().is_some() {
            status
                .reasons
                .push(Reason::note("this moves no money, so also return the payment with a pacs.004"));
        }
        Ok(status)
    }

    /// How a message stands if it was given before. This sends nothing new.
    pub async fn said_before(&self, order: &Order, payment: &Payment) -> Result<Option<order::State>, Stop> {
        let key = self.key_by_content(order, payment)?;
        match self.said(&key, order).await {
            Err(Error::NotFound(_)) => Ok(None),
            Err(other) => Err(other.into()),
            Ok(order::State::Refused(_, Refusal::WrongRecipients)) => {
                self.say(&key, order, payment).await.map(Some)
            }
            Ok(state) => Ok(Some(state)),
        }
    }

    /// The line of a message that was sealed with its payment's id in place of its assignment's, under whatever key.
    ///
    /// Release 02233261 sealed every message so, under a key of its caller's. A message that was made no later than that line is then
    /// a repetition. Any other may be one or not.
    async fn passed_without_assignment(
        &self,
        order: &Order,
        payment: &Payment,
    ) -> Result<Option<Stamp>, Error> {
        let (desk, details) = (&self.desk, order.details.as_deref().unwrap_or_default());
        let key = format!("iso20022/say/{}", blake3::hash(details));
        match desk.gateway.peek(&desk.caller, &key, self.wait()).await?.map(|status| status.state) {
            Some(order::State::Done(logged)) => return Ok(Some(line(logged))),
            Some(order::State::Pending) => return Err(Error::Unavailable("it is being sent".into())),
            _ => {}
        }
        self.renew().await?;
        for event in desk.sent_about(payment).await? {
            if event.movement.kind == MovementKind::Message
                && matches!(desk.details(&event)?, Some(Ok(sent)) if gist(&sent) == gist(details))
            {
                return Ok(Some(stamp(&event)));
            }
        }
        Ok(None)
    }

    /// Gives an order, and gives it again under the next key if it was sealed to keys that had changed.
    ///
    /// A key is passed only once the ledger has refused its order, so one at most succeeds.
    pub async fn say(&self, key: &str, order: &Order, payment: &Payment) -> Result<order::State, Stop> {
        let ledger = self.desk.gateway.ledger();
        let began = ledger.client().seen();
        let (mut attempt, mut seals) = (0, 0);
        while seals < MAX_SEALS {
            let key = if attempt == 0 { key } else { &format!("{key}/{attempt}") };
            let outcome = if self.desk.reaches(payment) {
                self.submit(key, order).await
            } else {
                Box::pin(self.said(key, order)).await
            };
            let outcome = match outcome {
                Err(doubt @ Error::InDoubt(_)) => return Err(doubt.into()),
                // The key follows from what it means, so the order that has it does the same to the payment.
                Err(Error::KeyReused) => Box::pin(self.standing(key)).await,
                outcome => outcome,
            };
            match outcome.map_err(Stop::of_order)? {
                order::State::Refused(logged, Refusal::WrongRecipients) => {
                    seals += usize::from(logged.position > began);
                    ledger.directory_through(logged.position).await?;
                }
                outcome => return Ok(outcome),
            }
            attempt += 1;
        }
        Err(Stop::NoAnswer("the keys in the directory keep changing".into()))
    }

    /// How the order under a shared key stands. Anyone can guess the key of an acceptance, so only its giver is told of that.
    ///
    /// Any other key follows from words and an id that their sender chose.
    async fn said(&self, key: &str, order: &Order) -> Result<order::State, Error> {
        if matches!(order.action, Action::Accept { .. })
            && !self.desk.gateway.was_given_by(&self.desk.caller, key).await?
        {
            return Err(unsent());
        }
        self.standing(key).await
    }

    /// The same, whoever gave the order.
    async fn standing(&self, key: &str) -> Result<order::State, Error> {
        let gateway = &self.desk.gateway;
        Ok(gateway.status(gateway.whole_bank(), key, self.wait()).await?.ok_or_else(unsent)?.state)
    }

    /// The payment's own details are hashed too, so that nobody but its two banks can confirm a guess of the words.
    pub fn key_by_content(&self, order: &Order, payment: &Payment) -> Result<String, Error> {
        let secret = self.desk.details(&payment.placed)?.and_then(Result::ok).unwrap_or_default();
        let words = &gist(order.details.as_deref().unwrap_or_default());
        let hash = blake3::keyed_hash(blake3::hash(&secret).as_bytes(), words);
        Ok(format!("{SHARED}iso20022/say/{}/{hash}", payment.hold.id))
    }
}

fn unsent() -> Error {
    Error::NotFound("it was not sent before".into())
}

/// A payer that is told of a cancellation refunds its customer, so the hold must no longer be able to settle.
fn check_grant(message: &Transaction, payment: &Payment) -> Result<(), Flaw> {
    if message.grants_recall() && payment.end.is_none() {
        let problem = "the hold is open and could still settle, so first reject it with a pacs.002";
        return Err(message.flaw("NARR", "TxCxlSts", problem));
    }
    Ok(())
}

/// Sealed details, in a form that is the same however they spell numbers and BICs.
pub fn gist(details: &[u8]) -> Vec<u8> {
    match Message::unpack(details) {
        Some(Ok(message)) => message.respelled().to_xml().into(),
        _ => details.into(),
    }
}

/// An order with a message about a payment. The receiver stamps the message anew, so the stamp that it is sealed with serves
/// only to decide which transactions make the same order.
pub fn carrying(action: Action, mut message: Transaction, stamp: &Stamp) -> Result<Order, Flaw> {
    message.restamp(stamp);
    Ok(Order {
        reason: message.reason_code().map(String::from),
        details: Some(message.pack()?),
        ..action.into()
    })
}
