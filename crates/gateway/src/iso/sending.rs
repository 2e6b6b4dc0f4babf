//! Turns each transaction that a bank sends into an order, and what came of that into a status.
//!
//! A transaction is rejected only if nothing was signed for it, or if the ledger has certified that it failed.

use std::time::Duration;

use epochal_iso20022::{Flaw, Ids, Kind, Reason, Refused, Stamp, State, Status, Transaction, Uetr};
use epochal_protocol::{AccountId, Currency, MovementKind, PaymentId, Refusal};
use tokio::time::{Instant, timeout_at};

use crate::error::Error;
use crate::gateway::SHARED;
use crate::iso::desk::{Desk, Payment, Side, Stop, When, stamp};
use crate::iso::rejections::{Attempt, ORIGINAL_MESSAGE};
use crate::ledger::TIMEOUT;
use crate::order::{self, Action, Logged, Money, Order, Payee};

/// What a call says of all its transactions.
#[derive(Clone, Copy)]
pub struct Terms {
    /// The account that pays, in place of the bank's settlement account.
    pub account: Option<AccountId>,
    /// How long the other bank has to answer.
    pub hold_seconds: u32,
    /// When to stop waiting for outcomes.
    pub until: Instant,
}

pub struct Sender {
    pub desk: Desk,
    pub terms: Terms,
}

fn payment_key(uetr: Uetr) -> String {
    format!("{SHARED}iso20022/pay/{uetr}")
}

fn line(Logged { position, time, .. }: Logged) -> Stamp {
    Stamp { id: PaymentId { position, index: 0 }.to_string(), time }
}

fn pending(ids: Ids, code: &str, why: &str) -> Status {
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
        _ => "NARR",
    };
    Reason::new(code, &format!("the ledger refused: {refusal}"))
}

/// The status of an order, which is `done` if it was carried out.
fn status_of(ids: Ids, outcome: order::State, done: State) -> Status {
    let (state, reasons) = match outcome {
        order::State::Pending => return pending(ids, "NARR", "no answer yet, so send the same again"),
        order::State::Done(_) => (done, Vec::new()),
        order::State::Refused(_, refusal) => (State::Rejected, vec![reason_for(refusal)]),
        order::State::CalledOff(_) => (State::Rejected, vec![Reason::new("DS02", "its request was voided")]),
    };
    Status { ids, state, reasons, line: outcome.logged().map(line) }
}

impl Sender {
    pub async fn send(self, transaction: Result<Transaction, Box<Refused>>, kind: Kind) -> Status {
        let mut ids = transaction.as_ref().map_or_else(|refused| refused.ids.clone(), Transaction::ids);
        if matches!(kind, Kind::Return | Kind::Recall | Kind::Resolution) {
            // A status beside a UETR is always the payment's.
            ids.uetr = None;
        }
        let work = async {
            match (transaction, kind) {
                (Err(refused), _) if kind.is_payment() => {
                    self.refuse_payment(refused.ids, refused.flaw).await
                }
                (Err(refused), _) => Err(refused.flaw.into()),
                (Ok(it), Kind::CustomerTransfer | Kind::BankTransfer) => Box::pin(self.pay(it)).await,
                (Ok(it), Kind::Status) => Box::pin(self.answer(it)).await,
                (Ok(it), Kind::Enquiry) => Box::pin(self.enquire(it)).await,
                (Ok(it), Kind::Return) => {
                    let attempt = Attempt::new(&self.desk, &it, None);
                    attempt.record(Box::pin(self.pay_back(it, ids.clone(), &attempt)).await).await
                }
                (Ok(it), Kind::Recall | Kind::Resolution) => Box::pin(self.pass_on(it, ids.clone())).await,
            }
        };
        let late = || Err(Stop::NoAnswer("time ran out".into()));
        match timeout_at(self.terms.until + TIMEOUT, work).await.unwrap_or_else(|_| late()) {
            Ok(status) => status,
            Err(Stop::Flaw(flaw)) => Status::refused(ids, &flaw),
            Err(Stop::NoAnswer(why)) => {
                pending(ids, "NARR", &format!("no answer yet, so send the same again: {why}"))
            }
        }
    }

    fn wait(&self) -> Duration {
        self.terms.until.saturating_duration_since(Instant::now())
    }

    async fn submit(&self, key: &str, order: &Order) -> Result<order::State, Error> {
        Ok(self.desk.gateway.submit(&self.desk.caller, key, order, self.wait()).await?.state)
    }

    async fn ordered(&self, uetr: Uetr, wait: Duration) -> Result<Option<order::Status>, Error> {
        self.desk.gateway.status(&self.desk.caller, &payment_key(uetr), wait).await
    }

    /// pacs.008 and pacs.009.
    async fn pay(&self, mut message: Transaction) -> Result<Status, Stop> {
        let (desk, uetr, ids) = (&self.desk, message.uetr(), message.ids());
        // The log knows a UETR that the keys do not, if another caller sent it or the store is new.
        if !desk.gateway.is_following() {
            desk.gateway.catch_up().await?;
        }
        if let Some(payment) = desk.sent_so_far(uetr).await? {
            return self.repeat(&message, &payment).await;
        }
        let attempt = Attempt::new(desk, &message, self.terms.account);
        let sent = async {
            let order = self.hold_for(&mut message).await?;
            attempt.check().await?;
            Ok(self.submit(&payment_key(uetr), &order).await?)
        };
        let refusal = match Stop::verdict(attempt.record(sent.await).await)? {
            Ok(outcome @ order::State::Pending) => return Ok(status_of(ids, outcome, State::Held)),
            Ok(outcome @ order::State::Done(logged)) => {
                desk.checked.remember(logged.position, ids.clone());
                return Ok(status_of(ids, outcome, State::Held));
            }
            Ok(outcome) => status_of(ids, outcome, State::Held),
            // It may have been sent before, in another message or under another directory.
            Err(flaw) => match self.ordered(uetr, self.wait()).await? {
                None => Status { ids: ids.clone(), ..Status::refused(ids, &flaw) },
                Some(earlier)
                    if message.minor_units(desk.unit(earlier.currency).await?)
                        == Ok(earlier.transfer.amount) =>
                {
                    status_of(ids, earlier.state, State::Pending)
                }
                Some(_) => return Err(reused(&message).into()),
            },
        };
        match desk.sent(uetr).await? {
            Some(payment) => self.repeat(&message, &payment).await,
            None => Ok(refusal),
        }
    }

    async fn hold_for(&self, message: &mut Transaction) -> Result<Order, Stop> {
        let (desk, (mut payee, element)) = (&self.desk, message.next_agent()?);
        let no_currency = |error| Stop::blaming(error, |why| message.flaw_in_amount("AM03", why));
        let currency = message.currency().expect("a payment has an amount");
        let minor_units = message.minor_units(desk.unit(currency).await.map_err(no_currency)?)?;
        let from = match self.terms.account {
            Some(account) => account,
            None => self.settlement_account(currency).await.map_err(no_currency)?,
        };
        let mut to = desk.gateway.ledger().account_at(payee.as_str(), currency).await;
        if matches!(to, Err(Error::Invalid(_))) && element != "InstdAgt" && payee != payee.head_office() {
            payee = payee.head_office();
            to = desk.gateway.ledger().account_at(payee.as_str(), currency).await;
        }
        let to = to.map_err(|error| Stop::blaming(error, |why| message.flaw("CNOR", element, why)))?;
        let payer = desk.listed_bank(from, When::Now).await?;
        if payer == payee {
            return Err(message.flaw("RC01", element, "it is the sending bank itself").into());
        }
        message.address(&payer, &payee)?;
        let action = Action::Hold {
            from,
            to: Payee::Account(to),
            money: Money { minor_units, currency },
            reference: Some(message.uetr().reference()),
            seconds: self.terms.hold_seconds,
        };
        Ok(Order { details: Some(message.pack()?), ..action.into() })
    }

    async fn settlement_account(&self, currency: Currency) -> Result<AccountId, Error> {
        let bank = self.desk.gateway.bank().await?;
        let listed = self.desk.gateway.ledger().consult(|directory| {
            let mut accounts = directory.member(bank).into_iter().flat_map(|listing| &listing.accounts);
            let none = || format!("this bank has listed no settlement account in {currency}");
            Ok(accounts.find(|listed| listed.currency == currency).ok_or_else(none)?.account)
        });
        listed.await
    }

    async fn repeat(&self, message: &Transaction, payment: &Payment) -> Result<Status, Stop> {
        if let Some(Err(why)) = self.desk.gateway.details(&payment.placed) {
            return Err(Stop::NoAnswer(format!("an earlier payment has this UETR, and {why}")));
        }
        match self.desk.sealed_in(&payment.placed) {
            Some(Ok(sent)) if message.repeats(&sent) => {
                Ok(Status { ids: message.ids(), ..Box::pin(self.desk.status(payment)).await? })
            }
            _ => Err(reused(message).into()),
        }
    }

    /// Refuses a malformed payment. The refusal names the UETR only if no other payment has it.
    async fn refuse_payment(&self, ids: Ids, flaw: Flaw) -> Result<Status, Stop> {
        if let Some(uetr) = ids.uetr
            && self.desk.gateway.is_following()
            && self.ordered(uetr, Duration::ZERO).await?.is_none()
            && self.desk.sent_so_far(uetr).await?.is_none()
        {
            return Ok(Status { ids: ids.clone(), ..Status::refused(ids, &flaw) });
        }
        Err(flaw.into())
    }

    /// The payments so far that have a message's UETR, and its `OrgnlMsgId` if that is the id of a delivery.
    async fn candidates(&self, message: &Transaction, side: Side) -> Result<Vec<Payment>, Error> {
        let mut payments = self.desk.payments(message.uetr().reference(), side).await?;
        if side == Side::Payee
            && let Some(id) = named_delivery(message)
        {
            payments.retain(|payment| payment.placed.id() == id);
        }
        Ok(payments)
    }

    /// The same, as they stand now.
    async fn fresh_candidates(&self, message: &Transaction, side: Side) -> Result<Vec<Payment>, Error> {
        self.desk.gateway.catch_up().await?;
        self.candidates(message, side).await
    }

    async fn choose(&self, message: &Transaction, candidates: Vec<Payment>) -> Result<Payment, Stop> {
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
    async fn subject(&self, message: &Transaction, side: Side) -> Result<Payment, Stop> {
        // A store that is being built again may have only one of the payments that the caller was given.
        let is_whole = self.desk.gateway.is_following();
        let mut candidates = self.candidates(message, side).await?;
        if candidates.is_empty() || !is_whole {
            candidates = self.fresh_candidates(message, side).await?;
        }
        self.choose(message, candidates).await
    }

    /// pacs.002. The ledger lets a hold end only once, so of two answers that differ, the first stands.
    async fn answer(&self, mut message: Transaction) -> Result<Status, Stop> {
        let (desk, payment) = (&self.desk, self.subject(&message, Side::Payee).await?);
        desk.check_sequel(&mut message, &payment, When::Now).await?;
        let hold = payment.hold.id;
        let (key, order, state) = match message.text("TxSts").unwrap_or_default() {
            _ if payment.end.is_some() => return Ok(desk.status(&payment).await?),
            "ACCP" | "ACSP" | "ACSC" | "ACCC" | "ACWC" | "ACWP" => {
                if !matches!(desk.ids(&payment).await?, Some((_, None))) {
                    return Err(message.flaw("NOOR", "OrgnlUETR", "its hold carries no true payment").into());
                }
                (format!("iso20022/accept/{hold}"), Action::Accept { hold }.into(), State::Settled)
            }
            "RJCT" => {
                let order = carrying(Action::Reject { hold }, message.clone(), &payment)?;
                (key_by_content(&order), order, State::Rejected)
            }
            "RCVD" | "ACTC" | "PDNG" => return Ok(desk.status(&payment).await?),
            other => {
                return Err(message
                    .flaw("FF01", "TxSts", format_args!("`{other}` is not ACCP, RJCT or PDNG"))
                    .into());
            }
        };
        match self.submit(&key, &order).await? {
            order::State::Done(logged) => {
                let reasons = if state == State::Rejected { message.reasons() } else { Vec::new() };
                Ok(Status { ids: desk.any_ids(&payment).await?, state, reasons, line: Some(line(logged)) })
            }
            order::State::Pending => {
                Ok(status_of(desk.any_ids(&payment).await?, order::State::Pending, state))
            }
            failed => {
                desk.gateway.catch_up().await?;
                let now = desk.payment_of(&payment.placed.movement, Side::Payee).await?;
                let mut status = desk.status(&now.unwrap_or(payment)).await?;
                if status.state == State::Held {
                    status.reasons = status_of(Ids::default(), failed, state).reasons;
                }
                Ok(status)
            }
        }
    }

    /// pacs.028. The ledger knows all that the other bank could say, so that is not asked.
    async fn enquire(&self, message: Transaction) -> Result<Status, Stop> {
        let uetr = message.uetr();
        let (desk, ids) = (&self.desk, Ids { uetr: Some(uetr), ..Ids::default() });
        let ordered = self.ordered(uetr, self.wait()).await?;
        let sent = desk.sent(uetr).await?;
        let onward = sent.as_ref().map(|it| it.hold.transfer).or(ordered.as_ref().map(|it| it.transfer));
        if let Some(payment) = self.received_subject(&message, onward.map(|it| it.to)).await?.or(sent) {
            return Ok(desk.status(&payment).await?);
        }
        Ok(match ordered {
            Some(order) => status_of(ids, order.state, State::Held),
            // It may be on its way here, so this is no rejection.
            None => pending(ids, "NOOR", "no payment with this UETR has come, so send it again"),
        })
    }

    /// The received payment that an enquiry is about. Nothing checks an enquiry later, so even a lone payment must fit its agents.
    ///
    /// The caller may have paid `onward` under the same UETR. It means that payment, unless it names a delivery or another bank.
    async fn received_subject(
        &self,
        message: &Transaction,
        onward: Option<AccountId>,
    ) -> Result<Option<Payment>, Stop> {
        let (ledger, mut fitting) = (self.desk.gateway.ledger(), Vec::new());
        for payment in self.candidates(message, Side::Payee).await? {
            if let Some(payee) = onward
                && named_delivery(message).is_none()
                && (message.next_agent().is_err()
                    || ledger.bank_of(payee).await? == ledger.bank_of(payment.hold.transfer.from).await?)
            {
                continue;
            }
            if self.desk.fits_agents(message, &payment).await? {
                fitting.push(payment);
            }
        }
        self.desk.meant_by(message, fitting).await
    }

    /// The status of a return, if the log has one of these payments' with its `RtrId`.
    async fn settled_return(
        &self,
        message: &Transaction,
        ids: &Ids,
        payments: &[Payment],
    ) -> Result<Option<Status>, Stop> {
        for payment in payments {
            let Some(end) = &payment.end else { continue };
            for event in payment.later.iter().filter(|event| event.movement.original == Some(end.id())) {
                if let Some(Ok(sent)) = self.desk.sealed_in(event)
                    && sent.text("RtrId") == message.text("RtrId")
                {
                    let (mut message, ids) = (message.clone(), ids.clone());
                    message.refer_to(&self.desk.any_ids(payment).await?);
                    let done =
                        Status { ids, state: State::Settled, reasons: Vec::new(), line: Some(stamp(event)) };
                    return if message.repeats(&sent) {
                        Ok(Some(done))
                    } else {
                        Err(reused_return(&message).into())
                    };
                }
            }
        }
        Ok(None)
    }

    /// pacs.004.
    async fn pay_back(&self, message: Transaction, ids: Ids, attempt: &Attempt) -> Result<Status, Stop> {
        let key = format!(
            "{SHARED}iso20022/return/{}/{}",
            message.uetr(),
            message.text("RtrId").unwrap_or_default()
        );
        // While an earlier attempt may still settle, no check may reject this one.
        let earlier = self.desk.gateway.status(&self.desk.caller, &key, self.wait()).await?;
        if let Some(outcome @ order::State::Pending) = earlier.map(|status| status.state) {
            return Ok(status_of(ids, outcome, State::Settled));
        }
        let (desk, candidates) = (&self.desk, self.fresh_candidates(&message, Side::Payee).await?);
        // This comes before the choice, so that a later payment with the same UETR cannot make a settled return read as rejected.
        if let Some(status) = self.settled_return(&message, &ids, &candidates).await? {
            return Ok(status);
        }
        let payment = self.choose(&message, candidates).await?;
        let Some(settled) = payment.end.as_ref().filter(|end| end.movement.kind == MovementKind::Accept)
        else {
            return Err(message
                .flaw("NOOR", "OrgnlUETR", "that payment has not settled, so it cannot be returned")
                .into());
        };
        let mut addressed = message.clone();
        desk.check_sequel(&mut addressed, &payment, When::Now).await?;
        let minor_units = message.minor_units(desk.unit(settled.currency).await?)?;
        if message.text("RtrId").is_none() && minor_units != payment.hold.transfer.amount {
            return Err(message
                .flaw("FF01", "RtrId", "a partial return needs one, which tells it from the next")
                .into());
        }
        attempt.check().await?;
        let money = Some(Money { minor_units, currency: settled.currency });
        let order = carrying(Action::Return { payment: settled.id(), money }, addressed, &payment)?;
        match self.submit(&key, &order).await {
            Err(Error::KeyReused) => Err(reused_return(&message).into()),
            // A forgotten attempt can settle after the search above, up to the fence that this one waited for.
            Err(doubt @ Error::InDoubt(_)) => {
                desk.gateway.catch_up().await?;
                let now = desk.payment_of(&payment.placed.movement, Side::Payee).await?;
                Ok(self.settled_return(&message, &ids, now.as_slice()).await?.ok_or(doubt)?)
            }
            outcome => Ok(status_of(ids, outcome?, State::Settled)),
        }
    }

    /// camt.056 and camt.029.
    async fn pass_on(&self, mut message: Transaction, ids: Ids) -> Result<Status, Stop> {
        let side = if message.kind() == Kind::Recall { Side::Payer } else { Side::Payee };
        let payment = self.subject(&message, side).await?;
        self.desk.check_sequel(&mut message, &payment, When::Now).await?;
        let transfer = payment.hold.transfer;
        let (from, to) =
            if side == Side::Payer { (transfer.from, transfer.to) } else { (transfer.to, transfer.from) };
        let action = Action::Message { from, to: Payee::Account(to), reference: Some(transfer.reference) };
        let order = carrying(action, message, &payment)?;
        Ok(status_of(ids, self.submit(&key_by_content(&order), &order).await?, State::Passed))
    }
}

/// The delivery that a message names by its `OrgnlMsgId`.
fn named_delivery(message: &Transaction) -> Option<PaymentId> {
    message.text(ORIGINAL_MESSAGE)?.parse().ok()
}

fn reused_return(message: &Transaction) -> Flaw {
    message.flaw("AM05", "RtrId", "another return under this UETR has it, and stands as it was")
}

fn reused(message: &Transaction) -> Flaw {
    message.flaw(
        "AM05",
        "PmtId/UETR",
        format_args!("another payment has {}, and stands as it was", message.uetr()),
    )
}

/// An order with a message about a payment. The receiver stamps the message anew, so it is sealed with the payment's stamp,
/// and the same transaction in another message makes the same order.
fn carrying(action: Action, mut message: Transaction, payment: &Payment) -> Result<Order, Flaw> {
    message.restamp(&stamp(&payment.placed));
    Ok(Order {
        reason: message.reason_code().map(String::from),
        details: Some(message.pack()?),
        ..action.into()
    })
}

/// For an order that can pay nobody, and so does no harm if it is given again with other words.
fn key_by_content(order: &Order) -> String {
    format!("iso20022/say/{}", blake3::hash(order.details.as_deref().unwrap_or_default()))
}
