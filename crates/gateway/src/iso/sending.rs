//! Turns each transaction that a bank sends into an order, and what came of that into a status.
//!
//! A transaction is rejected only if nothing was signed for it, or if the ledger has certified that it failed.

use std::collections::HashMap;
use std::time::Duration;

use epochal_iso20022::{Flaw, Ids, Kind, Message, Refused, State, Status, Transaction, Uetr};
use epochal_protocol::{AccountId, Currency, MovementKind};
use futures_util::future::try_join_all;
use tokio::sync::oneshot;
use tokio::time::timeout_at;

use crate::error::Error;
use crate::gateway::SHARED;
use crate::iso::desk::{Stop, When, stamp};
use crate::iso::history::{Payment, Side};
use crate::iso::rejections::Attempt;
use crate::iso::saying::carrying;
use crate::iso::sender::{Sender, named_delivery, pending, status_of};
use crate::ledger::TIMEOUT;
use crate::order::{self, Action, Money, Order, Payee};

fn payment_key(uetr: Uetr) -> String {
    format!("{SHARED}iso20022/pay/{uetr}")
}

impl Sender {
    /// The status of each transaction. They run at once, but for payments with one UETR, of which the first must stand.
    pub async fn send_all(&self, Message { kind, transactions }: Message) -> Result<Vec<Status>, Error> {
        let mut latest = HashMap::new();
        let tasks = transactions.into_iter().map(|each| {
            let uetr = each.as_ref().map_or_else(|refused| refused.ids.uetr, |it| Some(it.uetr()));
            let (sender, (running, ended)) = (self.clone(), oneshot::channel::<()>());
            let earlier = uetr.filter(|_| kind.is_payment()).and_then(|uetr| latest.insert(uetr, ended));
            tokio::spawn(async move {
                let _running = running;
                if let Some(earlier) = earlier {
                    _ = earlier.await;
                }
                sender.send(each, kind).await
            })
        });
        try_join_all(Vec::from_iter(tasks)).await.map_err(|why| Error::Unavailable(why.to_string()))
    }

    async fn send(self, transaction: Result<Transaction, Box<Refused>>, kind: Kind) -> Status {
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
            Err(Stop::Ambiguous(flaw)) => Status { state: State::Pending, ..Status::refused(ids, &flaw) },
            Err(Stop::NoAnswer(why)) => {
                pending(ids, "NARR", &format!("no answer yet, so send the same again: {why}"))
            }
        }
    }

    async fn ordered(&self, uetr: Uetr, wait: Duration) -> Result<Option<order::Status>, Error> {
        self.desk.gateway.status(&self.desk.caller, &payment_key(uetr), wait).await
    }

    /// pacs.008 and pacs.009.
    async fn pay(&self, mut message: Transaction) -> Result<Status, Stop> {
        let (desk, uetr, ids) = (&self.desk.of_whole_bank(), message.uetr(), message.ids());
        // The log knows a UETR that the keys do not, if another caller sent it or the store is new.
        if !desk.gateway.is_following() {
            desk.gateway.catch_up().await?;
        }
        if let Some(payment) = desk.sent_so_far(uetr).await? {
            return self.repeat(&message, &payment).await;
        }
        let attempt = Attempt::new(&self.desk, &message, self.terms.account);
        let sent = async {
            let order = self.hold_for(&mut message).await?;
            attempt.check().await?;
            match self.submit(&payment_key(uetr), &order).await {
                Err(Error::KeyReused) if self.ordered(uetr, Duration::ZERO).await?.is_none() => {
                    Err(Stop::NoAnswer("another account's payment has this UETR".into()))
                }
                outcome => outcome.map_err(Stop::of_order),
            }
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
        let ledger = desk.gateway.ledger();
        if element != "InstdAgt" && payee != payee.head_office() && !ledger.lists(payee.as_str()).await? {
            payee = payee.head_office();
        }
        let to = ledger.account_at(payee.as_str(), currency).await;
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
        let is_same = match self.desk.sealed_in(&payment.placed) {
            Ok(sent) => matches!(sent, Some(Ok(sent)) if message.repeats(&sent)),
            Err(_) if Box::pin(self.is_stored(message.clone())).await? => true,
            Err(no_key) => return Err(no_key.into()),
        };
        if !is_same {
            return Err(reused(message).into());
        }
        Ok(Status { ids: message.ids(), ..Box::pin(self.desk.status(payment)).await? })
    }

    /// Whether a payment makes the very order that its UETR has. This takes no decryption key, and sends nothing new.
    async fn is_stored(&self, mut message: Transaction) -> Result<bool, Error> {
        let Ok(order) = Stop::verdict(self.hold_for(&mut message).await)? else { return Ok(false) };
        Ok(self.ordered(message.uetr(), Duration::ZERO).await?.is_some()
            && self.submit(&payment_key(message.uetr()), &order).await.is_ok())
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
            for event in &self.desk.sent_about(payment).await? {
                if event.movement.original == Some(end.id())
                    && let Some(Ok(sent)) = self.desk.sealed_in(event)?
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
        let order =
            carrying(Action::Return { payment: settled.id(), money }, addressed, &stamp(&payment.placed))?;
        match self.submit(&key, &order).await {
            Err(Error::KeyReused) => Err(reused_return(&message).into()),
            // A forgotten attempt can settle after the search above, up to the fence that this one waited for.
            Err(doubt @ Error::InDoubt(_)) => {
                desk.gateway.catch_up().await?;
                let now = desk.payment_of(&payment.placed.movement, Side::Payee).await?;
                Ok(self
                    .settled_return(&message, &ids, now.as_slice())
                    .await?
                    .ok_or_else(|| Stop::of_order(doubt))?)
            }
            outcome => Ok(status_of(ids, outcome.map_err(Stop::of_order)?, State::Settled)),
        }
    }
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
