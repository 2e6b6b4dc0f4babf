//! Turns each transaction that a bank sends into an order, and what came of that into a status.
//!
//! A payment or a return is rejected only once the log shows that nothing can be paid under its key.

use std::collections::HashMap;
use std::time::Duration;

use epochal_iso20022::{Flaw, Kind, Message, Refused, State, Status, Transaction};
use epochal_protocol::limits::MAX_HOLD_SECONDS;
use epochal_protocol::{
    AccountId, Currency, MemberDirectory, MemberId, PaymentId, SettlementAccount, UNTIL_DEADLINE,
};
use futures_util::future::try_join_all;
use tokio::sync::oneshot;
use tokio::time::timeout_at;

use crate::error::Error;
use crate::iso::desk::{ORIGINAL_MESSAGE, Stop, When};
use crate::iso::history::{Payment, RTGS};
use crate::iso::rejections::{payment_key, return_key};
use crate::iso::sender::{Fate, Sender, declined, pending, status_of};
use crate::ledger::TIMEOUT;
use crate::order::{self, Action, Money, Order, Payee, Treasury};

/// How long the other bank has to answer a payment with no time limit, which is enough for it to restart or fail over.
const DEFAULT_HOLD_SECONDS: u32 = 3600;

impl Sender {
    /// The status of each transaction. They run at once, but for payments with one UETR, of which the first must stand, and
    /// statuses with one, which must keep their order.
    pub async fn send_all(&self, Message { kind, transactions }: Message) -> Result<Vec<Status>, Error> {
        let mut latest = HashMap::new();
        let tasks = transactions.into_iter().map(|each| {
            let name = name_of(&each).filter(|_| kind.is_payment() || kind == Kind::Status);
            let (sender, (running, ended)) = (self.clone(), oneshot::channel::<()>());
            let earlier = name.and_then(|name| latest.insert(name, ended));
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
            let mut it = match transaction {
                Ok(it) => it,
                Err(refused) => return Box::pin(self.refuse(*refused, kind)).await,
            };
            it.expect_clearing_by(&self.desk.gateway.iso_settings().clearing_systems);
            self.name(&mut it).await?;
            match kind {
                _ if kind.is_payment() && it.objection().is_some() => Box::pin(self.decline(it)).await,
                Kind::CustomerTransfer | Kind::BankTransfer => Box::pin(self.pay(it)).await,
                Kind::Enquiry => Box::pin(self.enquire(it)).await,
                Kind::Return => Box::pin(self.pay_back(it, ids.clone())).await,
                Kind::Status | Kind::Recall | Kind::Resolution => Box::pin(self.speak(it, ids.clone())).await,
            }
        };
        let late = || Err(Stop::NoAnswer("time ran out".into()));
        match timeout_at(self.terms.until + TIMEOUT, work).await.unwrap_or_else(|_| late()) {
            Ok(status) => status,
            Err(Stop::Flaw(flaw)) => Status::refused(ids, &flaw),
            Err(Stop::Ambiguous(flaw)) => Status { state: State::Pending, ..Status::refused(ids, &flaw) },
            Err(Stop::InDoubt(why)) => pending(ids, "NARR", &why),
            Err(Stop::NoAnswer(why)) => {
                pending(ids, "NARR", &format!("no answer yet, so send the same again: {why}"))
            }
        }
    }

    /// pacs.008 and pacs.009.
    async fn pay(&self, mut message: Transaction) -> Result<Status, Stop> {
        let (desk, uetr, ids) = (&self.desk, message.uetr(), message.ids());
        // The log knows a UETR that the keys do not, if it was sent in JSON or by an earlier release.
        if !desk.gateway.is_following() {
            desk.gateway.catch_up().await?;
        }
        if let Some(mut payment) = desk.sent_so_far(uetr).await? {
            // The other bank may already have been told of its end.
            if payment.end.is_none() {
                desk.gateway.catch_up().await?;
                payment = desk.sent_so_far(uetr).await?.unwrap_or(payment);
            }
            return self.repeat(&message, &payment).await;
        }
        let key = payment_key(uetr);
        let sent = async {
            let order = match self.hold_for(&mut message).await {
                Err(Stop::Flaw(_)) => {
                    desk.gateway.refresh_directory().await?;
                    Box::pin(self.hold_for(&mut message)).await?
                }
                order => order?,
            };
            desk.gateway.submit(&desk.caller, &key, &order, self.wait()).await.map_err(Stop::of_order)
        };
        let sent = Stop::verdict(sent.await)?;
        if let Some((transfer, queued)) = sent.as_ref().ok().and_then(order::Status::queued) {
            return Box::pin(self.settle_queued(ids, transfer, queued)).await;
        }
        let fate = match sent.map(|status| status.state) {
            Ok(outcome @ order::State::Pending) => return Ok(status_of(ids, outcome, State::Held)),
            Ok(outcome @ order::State::Done(logged)) => {
                desk.checked.remember(PaymentId { position: logged.position, index: 0 }, ids.clone());
                return Ok(status_of(ids, outcome, State::Held));
            }
            Ok(failed) => Fate::Ordered(failed),
            Err(flaw) => self.reject(&key, flaw, Box::pin(self.could_pay(Some(&message))).await?).await?,
        };
        // It may have been sent before, in another message or under another directory.
        desk.gateway.catch_up().await?;
        match desk.sent_so_far(uetr).await? {
            Some(payment) => self.repeat(&message, &payment).await,
            None if matches!(fate, Fate::Ordered(order::State::Done(_))) => {
                let order = desk.gateway.status(&desk.caller, &key, self.wait()).await?;
                let Some((transfer, queued)) = order.as_ref().and_then(order::Status::queued) else {
                    return fate.status_unless_done(ids);
                };
                if !Box::pin(self.was_queued(&message, queued)).await? {
                    return Err(reused(&message).into());
                }
                Box::pin(self.settle_queued(ids, transfer, queued)).await
            }
            None => fate.status_unless_done(ids),
        }
    }

    /// Refuses an advice, a copy or their like, and leaves its UETR to the true payment. A copy of one that was placed gets its status.
    async fn decline(&self, message: Transaction) -> Result<Status, Stop> {
        let (desk, objection) = (&self.desk, message.objection().expect("only such a payment is declined"));
        let order = match desk.gateway.status(&desk.caller, &payment_key(message.uetr()), self.wait()).await {
            Err(Error::Ended(_)) => None,
            order => order?,
        };
        desk.gateway.catch_up().await?;
        match desk.sent_so_far(message.uetr()).await? {
            Some(payment) => match self.repeat(&message, &payment).await {
                Err(Stop::Flaw(_)) => Err(declined(objection, false)),
                status => status,
            },
            None => Err(declined(
                objection,
                order.is_some_and(|it| it.state == order::State::Pending || it.queued().is_some()),
            )),
        }
    }

    async fn hold_for(&self, message: &mut Transaction) -> Result<Order, Stop> {
        let (desk, (mut payee, element)) = (&self.desk, message.next_agent()?);
        let no_currency = |error| Stop::blaming(error, |why| message.flaw_in_amount("AM03", why));
        let currency = message.currency().expect("a payment has an amount");
        let minor_units = message.minor_units(desk.unit(currency).await.map_err(no_currency)?)?;
        let from = match self.terms.account {
            Some(account) => account,
            None => self.settlement_account(message, currency).await.map_err(no_currency)?,
        };
        let ledger = desk.gateway.ledger();
        ledger.own_account(&desk.caller, from).await.map_err(Stop::of_order)?;
        if !desk.gateway.keeps(from).await? {
            return Err(Flaw::new("", format_args!("{} is at another bank", from.printed()))
                .coded("AG01")
                .into());
        }
        if element != "InstdAgt" && payee != payee.head_office() && !ledger.lists(payee.as_str()).await? {
            payee = payee.head_office();
        }
        let to = ledger.account_at(payee.as_str(), currency).await;
        let to = to.map_err(|error| Stop::blaming(error, |why| message.flaw("CNOR", element, why)))?;
        let payer = desk.listed_bank(from, When::Now).await?;
        if desk.gateway.keeps(to).await? {
            let problem =
                "it is the sending member itself, or a bank that this sponsors, so book the payment there";
            return Err(message.flaw("RC01", element, problem).into());
        }
        message.address(&payer, &payee)?;
        let schemes_limit = ledger.directory().await?.scheme.time_limit.filter(|_| !self.terms.is_rtgs);
        let deadline = message.time_limit(self.terms.expires_in, schemes_limit)?;
        self.check_due(message).await?;
        if self.terms.is_rtgs {
            let queue = Treasury::Queue {
                from,
                to: Payee::Account(to),
                money: Money { minor_units, currency },
                reference: Some(message.uetr().reference()),
                seconds: if deadline.is_some() { MAX_HOLD_SECONDS } else { DEFAULT_HOLD_SECONDS },
            };
            let (reason, details) = (Some(RTGS.into()), Some(message.pack()?));
            return Ok(Order { reason, details, deadline, ..Action::Treasury(queue).into() });
        }
        let action = Action::Hold {
            from,
            to: Payee::Account(to),
            money: Money { minor_units, currency },
            reference: Some(message.uetr().reference()),
            seconds: if deadline.is_some() { UNTIL_DEADLINE } else { DEFAULT_HOLD_SECONDS },
        };
        Ok(Order { details: Some(message.pack()?), deadline, ..action.into() })
    }

    /// False if the paying account is known not to be the caller's. A payment that cannot be read has any settlement account.
    async fn could_pay(&self, message: Option<&Transaction>) -> Result<bool, Error> {
        let (ledger, bank) = (self.desk.gateway.ledger(), self.desk.gateway.bank().await?);
        let directory = ledger.directory_through(ledger.client().seen()).await?;
        let (listed, currency) =
            (paying_accounts(&directory, bank, message), message.and_then(Transaction::currency));
        let accounts = match self.terms.account {
            Some(account) => vec![account],
            None => listed
                .iter()
                .filter(|it| currency.is_none_or(|own| own == it.currency))
                .map(|it| it.account)
                .collect(),
        };
        for &account in &accounts {
            if ledger
                .account(account)
                .await?
                .is_none_or(|(owner, _)| self.desk.caller.reaches(account, owner))
            {
                return Ok(true);
            }
        }
        Ok(accounts.is_empty())
    }

    async fn settlement_account(
        &self,
        message: &Transaction,
        currency: Currency,
    ) -> Result<AccountId, Error> {
        let bank = self.desk.gateway.bank().await?;
        let listed = self.desk.gateway.ledger().consult(|directory| {
            let mut accounts = paying_accounts(directory, bank, Some(message)).iter();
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
        let (desk, key) = (&self.desk, payment_key(message.uetr()));
        Ok(desk.gateway.status(&desk.caller, &key, Duration::ZERO).await?.is_some()
            && self.submit(&key, &order).await.is_ok())
    }

    /// Refuses a malformed transaction. A payment's refusal names the UETR only if nothing can ever settle under it.
    async fn refuse(&self, refused: Refused, kind: Kind) -> Result<Status, Stop> {
        let Refused { mut ids, is_known_by_id, flaw } = refused;
        if let Some(id) = ids.transaction.as_deref().filter(|_| is_known_by_id) {
            ids.uetr = Some(self.own_uetr(id).await?);
        }
        match (ids.uetr, ids.transaction.as_deref()) {
            (Some(uetr), _) if kind.is_payment() => {
                let fate = self.reject(&payment_key(uetr), flaw.clone(), self.could_pay(None).await?).await?;
                self.desk.gateway.catch_up().await?;
                if matches!(fate, Fate::Rejected(_)) && self.desk.sent_so_far(uetr).await?.is_none() {
                    return fate.status_unless_done(ids);
                }
            }
            (Some(uetr), id @ Some(_)) if kind == Kind::Return => {
                self.reject_return(uetr, &return_key(uetr, id), flaw.clone()).await?;
            }
            _ => {}
        }
        Err(flaw.into())
    }
}

/// The accounts of the bank's indirect participant that a payment is from, or else the bank's own.
fn paying_accounts<'a>(
    directory: &'a MemberDirectory,
    bank: MemberId,
    message: Option<&Transaction>,
) -> &'a [SettlementAccount] {
    let scheme = &directory.scheme;
    let named = message.filter(|_| !scheme.participants.is_empty()).and_then(Transaction::first_agent);
    // As for a payee, a branch that nobody has means its head office.
    let named =
        named.map(|bic| if directory.reach(bic.as_str()).is_some() { bic } else { bic.head_office() });
    match named.and_then(|bic| scheme.participant(bic.as_str())).filter(|it| it.sponsor == bank) {
        Some(participant) => &participant.accounts,
        None => directory.member(bank).map_or(&[], |listing| &listing.accounts),
    }
}

/// The first id by which a transaction names its payment.
fn name_of(transaction: &Result<Transaction, Box<Refused>>) -> Option<String> {
    if let Some(named) = transaction.as_ref().ok().filter(|it| !it.lacks_uetr()) {
        return Some(named.uetr().to_string());
    }
    let ids = transaction.as_ref().map_or_else(|refused| refused.ids.clone(), Transaction::ids);
    let original =
        transaction.as_ref().ok().and_then(|it| it.text("OrgnlTxId").or(it.text(ORIGINAL_MESSAGE)));
    ids.uetr.map(|uetr| uetr.to_string()).or(original.map(String::from)).or(ids.transaction)
}

fn reused(message: &Transaction) -> Flaw {
    message.flaw(
        "AM05",
        "PmtId/UETR",
        format_args!(
            "another payment has {}, which may follow from its TxId, and stands as it was",
            message.uetr()
        ),
    )
}
