//! Turns each transaction that a bank sends into an order, and what came of that into a status.
//!
//! A payment or a return is rejected only once the log shows that nothing can be paid under its key.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use epochal_iso20022::{Flaw, Ids, Kind, Message, Refused, State, Status, Transaction};
use epochal_protocol::limits::MAX_HOLD_SECONDS;
use epochal_protocol::{
    AccountId, Currency, MemberDirectory, MemberId, PaymentId, SettlementAccount, Time, UNTIL_DEADLINE,
};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::timeout_at;

use crate::error::Error;
use crate::iso::desk::{Desk, ORIGINAL_MESSAGE, Stop, When};
use crate::iso::history::{Payment, RTGS};
use crate::iso::rejections::{payment_key, return_key};
use crate::iso::sender::{Fate, Sender, Terms, declined, pending, status_of};
use crate::ledger::TIMEOUT;
use crate::order::{self, Action, Money, Order, Payee, Treasury};

/// How long the other bank has to answer a payment with no time limit, which is enough for it to restart or fail over.
const DEFAULT_HOLD_SECONDS: u32 = 3600;

/// The status of each transaction. They run at once, but for payments with one name, of which the first must stand, and statuses with
/// one, which must keep their order. They all end with the call.
pub async fn send_all(
    desk: Desk,
    terms: Terms,
    Message { kind, transactions }: Message,
) -> Result<Vec<Status>, Error> {
    let sender = match Sender::at_head(desk, terms).await {
        Ok(sender) => sender,
        Err(error) => {
            return Ok(Vec::from_iter(
                transactions.iter().map(|it| stopped(ids_of(it, kind), error.clone().into())),
            ));
        }
    };
    let (mut latest, mut tasks) = (HashMap::new(), JoinSet::new());
    for (index, each) in transactions.into_iter().enumerate() {
        let name = name_of(&each).filter(|_| kind.is_payment() || kind == Kind::Status);
        let (sender, (running, ended)) = (sender.clone(), oneshot::channel::<()>());
        let earlier = name.and_then(|name| latest.insert(name, ended));
        tasks.spawn(async move {
            let _running = running;
            (index, sender.send(each, kind, earlier).await)
        });
    }
    let mut statuses = BTreeMap::new();
    while let Some(done) = tasks.join_next().await {
        statuses.extend([done.map_err(|why| Error::Unavailable(why.to_string()))?]);
    }
    Ok(statuses.into_values().collect())
}

/// The ids under which a transaction is answered.
fn ids_of(transaction: &Result<Transaction, Box<Refused>>, kind: Kind) -> Ids {
    let ids = transaction.as_ref().map_or_else(|refused| refused.ids.clone(), Transaction::ids);
    // A status beside a UETR is always the payment's.
    if matches!(kind, Kind::Return | Kind::Recall | Kind::Resolution) {
        Ids { uetr: None, ..ids }
    } else {
        ids
    }
}

fn stopped(ids: Ids, stop: Stop) -> Status {
    match stop {
        Stop::Flaw(flaw) => Status::refused(ids, &flaw),
        Stop::Ambiguous(flaw) => Status { state: State::Pending, ..Status::refused(ids, &flaw) },
        Stop::InDoubt(why) => pending(ids, "NARR", &why),
        Stop::NoAnswer(why) => pending(ids, "NARR", &format!("no answer yet, so send the same again: {why}")),
    }
}

impl Sender {
    /// `earlier` is closed once the message's last transaction with the same name has ended.
    async fn send(
        self,
        transaction: Result<Transaction, Box<Refused>>,
        kind: Kind,
        earlier: Option<oneshot::Receiver<()>>,
    ) -> Status {
        let (ids, is_twin) = (ids_of(&transaction, kind), earlier.is_some());
        let work = async {
            if let Some(earlier) = earlier {
                _ = earlier.await;
                self.renew().await?;
            }
            let mut it = match transaction {
                Ok(it) => it,
                Err(refused) => return Box::pin(self.refuse(*refused, kind)).await,
            };
            it.expect_clearing_by(&self.desk.gateway.iso_settings().clearing_systems);
            match kind {
                Kind::CustomerTransfer | Kind::BankTransfer => Box::pin(self.pay(it, is_twin)).await,
                Kind::Enquiry => Box::pin(self.enquire(it)).await,
                Kind::Return => Box::pin(self.pay_back(it, ids.clone())).await,
                Kind::Status | Kind::Recall | Kind::Resolution => Box::pin(self.speak(it, ids.clone())).await,
            }
        };
        let late = |_| Err(Stop::NoAnswer("time ran out".into()));
        timeout_at(self.terms.until + TIMEOUT, work)
            .await
            .unwrap_or_else(late)
            .unwrap_or_else(|stop| stopped(ids, stop))
    }

    /// pacs.008 and pacs.009. A *twin* has the name of an earlier payment in its message.
    async fn pay(&self, mut message: Transaction, is_twin: bool) -> Result<Status, Stop> {
        if let Some(id) = message.own_id().filter(|_| message.lacks_uetr()) {
            let uetr = Box::pin(self.uetr_for_payment(id, Some(&message))).await?;
            message.name(uetr);
        }
        if message.objection().is_some() {
            return Box::pin(self.decline(message)).await;
        }
        let status = self.place(&message).await?;
        if is_twin && message.was_named() && status.state != State::Rejected {
            let problem = "an earlier payment of this message has it, and only one is paid; if this is another, give it its own";
            return Err(Stop::Ambiguous(message.flaw("AM05", "PmtId/TxId", problem)));
        }
        Ok(status)
    }

    async fn place(&self, message: &Transaction) -> Result<Status, Stop> {
        let (desk, uetr, ids) = (&self.desk, message.uetr(), message.ids());
        // The log knows a UETR that the keys do not, if another program or an earlier release sent it.
        if let Some(payment) = desk.sent_so_far(uetr).await? {
            return self.repeat(message, &payment).await;
        }
        let key = payment_key(uetr);
        let sent = async {
            let order = match self.hold_for(message.clone()).await {
                Err(Stop::Flaw(_)) => {
                    desk.directory().await?;
                    Box::pin(self.hold_for(message.clone())).await?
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
            Err(flaw) => self.reject(&key, flaw, Box::pin(self.could_pay(Some(message))).await?).await?,
        };
        // It may have been sent before, in another message or under another directory.
        self.renew().await?;
        match desk.sent_so_far(uetr).await? {
            Some(payment) => self.repeat(message, &payment).await,
            None if matches!(fate, Fate::Ordered(order::State::Done(_))) => {
                let order = desk.gateway.status(&desk.caller, &key, self.wait()).await?;
                let Some((transfer, queued)) = order.as_ref().and_then(order::Status::queued) else {
                    return fate.status_unless_done(ids);
                };
                if !Box::pin(self.was_queued(message, queued)).await? {
                    return Err(reused(message).into());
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
        self.renew().await?;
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

    /// It writes today's BICs into the message, so it takes a copy. A repeat is known by what its sender wrote.
    async fn hold_for(&self, mut message: Transaction) -> Result<Order, Stop> {
        let (desk, (mut payee, element)) = (&self.desk, message.next_agent()?);
        let no_currency = |error| Stop::blaming(error, |why| message.flaw_in_amount("AM03", why));
        let currency = message.currency().expect("a payment has an amount");
        let minor_units = message.minor_units(desk.unit(currency).await.map_err(no_currency)?)?;
        let from = match self.terms.account {
            Some(account) => account,
            None => self.settlement_account(&message, currency).await.map_err(no_currency)?,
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
        self.check_due(&message).await?;
        // Its business day has begun, so this reading has that day's final start.
        let calendar = ledger.calendar.through(Time(0)).await?;
        let deadline = message.time_limit(self.terms.expires_in, schemes_limit, &calendar.days)?;
        self.check_never_refused(&message).await?;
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
        let directory = self.desk.directory().await?;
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
        let sent = match self.desk.sealed_in(&payment.placed) {
            Ok(Some(Ok(sent))) if message.repeats(&sent) => Some(sent),
            Ok(_) => return Err(reused(message).into()),
            Err(_) if Box::pin(self.is_stored(message)).await? => None,
            Err(no_key) => return Err(no_key.into()),
        };
        let status = Box::pin(self.desk.status(payment)).await?;
        // A rejection is true of a second payment too.
        if let Some(sent) = sent.filter(|_| status.state != State::Rejected) {
            check_no_recurrence(message, &sent)?;
        }
        Ok(Status { ids: message.ids(), ..status })
    }

    /// Whether a payment makes the very order that its UETR has. This takes no decryption key, and sends nothing new.
    async fn is_stored(&self, message: &Transaction) -> Result<bool, Error> {
        let Ok(order) = Stop::verdict(self.hold_for(message.clone()).await)? else { return Ok(false) };
        let (desk, key) = (&self.desk, payment_key(message.uetr()));
        Ok(desk.gateway.status(&desk.caller, &key, Duration::ZERO).await?.is_some()
            && self.submit(&key, &order).await.is_ok())
    }

    /// Refuses a malformed transaction. A payment's refusal names the UETR only if nothing can ever settle under it.
    async fn refuse(&self, refused: Refused, kind: Kind) -> Result<Status, Stop> {
        let Refused { mut ids, is_known_by_id, flaw } = refused;
        if let Some(id) = ids.transaction.as_deref().filter(|_| is_known_by_id) {
            ids.uetr = Some(self.uetr_for_payment(id, None).await?);
        }
        match (ids.uetr, ids.transaction.as_deref()) {
            (Some(uetr), _) if kind.is_payment() => {
                let fate = self.reject(&payment_key(uetr), flaw.clone(), self.could_pay(None).await?).await?;
                self.renew().await?;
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

/// Fails if a payment which is like one that was sent may be the next of its kind. Neither that one's status nor a rejection would
/// then be sure to be true.
pub fn check_no_recurrence(message: &Transaction, sent: &Transaction) -> Result<(), Stop> {
    if message.may_recur(sent) {
        let problem = "a like payment was sent with it in a message of another time, and nothing more is paid. If this is another \
                       payment, give it a new TxId. If it is a repeat, keep the first CreDtTm, or send a pacs.028";
        return Err(Stop::Ambiguous(message.flaw("AM05", "PmtId/TxId", problem)));
    }
    Ok(())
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
