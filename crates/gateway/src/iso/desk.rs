//! What the ledger proves of a payment, and the checks of a message against that.
//!
//! The sender's gateway and the receiver's make the same checks. So an honest sender learns of a flaw before anything is signed,
//! and a receiver believes nothing only because it was sealed.

use std::sync::Arc;

use epochal_client::SealError;
use epochal_iso20022::{
    Bic, Flaw, Ids, Kind, Message, Reason, Stamp, State, Status, Transaction, UNSUPPORTED, Uetr, Unit,
};
use epochal_protocol::{
    AccountId, Currency, Hold, MemberDirectory, Movement, MovementKind, PaymentId, Position, Reference, Time,
};
use foldhash::HashMap;
use futures_util::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::task::JoinError;

use crate::caller::Caller;
use crate::error::Error;
use crate::events::{Cursor, Event, Selection};
use crate::gateway::Gateway;
use crate::iso::earlier::Earlier;
use crate::iso::history::{Histories, History, Payment, Side};
use crate::iso::rejections::rejected_before;

/// Where a transaction names the message of the payment that it is about.
pub const ORIGINAL_MESSAGE: &str = "OrgnlGrpInf/OrgnlMsgId";

/// About 30 MB, and half a minute of payments at full speed.
const MAX_REMEMBERED: usize = 100_000;
/// A whole page of events is begun at once, so it waits only once for a busy gateway's cores.
const TASKS_AT_ONCE: usize = 32;
const ITEMS_PER_TASK: usize = 32;

/// Why a transaction goes no further.
pub enum Stop {
    /// It breaks a rule.
    Flaw(Flaw),
    /// It can be taken in two ways, and may have been carried out in one of them.
    Ambiguous(Flaw),
    /// Something did not answer, so nothing can be said of it.
    NoAnswer(String),
    /// Its key is used, and what came of that cannot be read. Sending it again will not tell.
    InDoubt(String),
}

impl From<Flaw> for Stop {
    fn from(flaw: Flaw) -> Self {
        Self::Flaw(flaw)
    }
}

/// An error is no verdict, unless it is passed to [`Stop::blaming`].
impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable(why) => Self::NoAnswer(why),
            Error::InDoubt(why) => Self::InDoubt(why),
            other => Self::NoAnswer(other.to_string()),
        }
    }
}

impl Stop {
    /// For the error of an order that a transaction of the caller's would make.
    pub fn blaming(error: Error, flaw: impl FnOnce(String) -> Flaw) -> Self {
        match error {
            Error::Forbidden(why) => Self::Flaw(Flaw::new("", why).coded("AG01")),
            Error::Invalid(_) | Error::NotFound(_) | Error::KeyReused | Error::InDoubt(_) => {
                Self::Flaw(flaw(error.to_string()))
            }
            Error::Ended(number) => Self::Flaw(rejected_before(number)),
            other => other.into(),
        }
    }

    /// The same, where no element is to blame.
    pub fn of_order(error: Error) -> Self {
        Self::blaming(error, |why| Flaw::new("", why).coded("NARR"))
    }

    /// Parts a verdict from the lack of one.
    pub fn verdict<T>(result: Result<T, Self>) -> Result<Result<T, Flaw>, Error> {
        match result {
            Ok(value) => Ok(Ok(value)),
            Err(Self::Flaw(flaw) | Self::Ambiguous(flaw)) => Ok(Err(flaw)),
            Err(Self::NoAnswer(why)) => Err(Error::Unavailable(why)),
            Err(Self::InDoubt(why)) => Err(Error::InDoubt(why)),
        }
    }
}

/// The moment by whose BICs a message is judged.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum When {
    /// It is in the log there.
    At(Position),
    /// It has yet to be sent.
    Now,
}

/// The id and the time of an event's line. They are the same each time, and at each gateway.
pub fn stamp(event: &Event) -> Stamp {
    Stamp { id: event.id().to_string(), time: event.time }
}

/// The ids of payments whose messages were found true, free of objections and kept by their holds, by the lines of those.
/// One entry may settle many queued payments. It only saves opening them again.
#[derive(Clone, Default)]
pub struct Checked(Arc<Mutex<HashMap<(Position, u32), Ids>>>);

impl Checked {
    pub fn remember(&self, line: PaymentId, ids: Ids) {
        let mut checked = self.0.lock();
        if checked.len() >= MAX_REMEMBERED {
            checked.clear();
        }
        checked.insert((line.position, line.index), ids);
    }

    fn get(&self, line: PaymentId) -> Option<Ids> {
        self.0.lock().get(&(line.position, line.index)).cloned()
    }

    fn has(&self, line: PaymentId) -> bool {
        self.0.lock().contains_key(&(line.position, line.index))
    }
}

/// When the last update of an index began that has ended. One call at a time updates it.
pub type LastUpdate = Arc<tokio::sync::Mutex<Option<tokio::time::Instant>>>;

/// The gateway, as one caller uses it.
#[derive(Clone)]
pub struct Desk {
    pub gateway: Gateway,
    pub caller: Caller,
    pub checked: Checked,
    pub histories: Histories,
    pub ids_indexed: LastUpdate,
    pub earlier: Earlier,
}

impl Desk {
    /// The id and the time of whatever is delivered for an event.
    pub fn delivery_stamp(&self, event: &Event) -> Stamp {
        Stamp { id: self.gateway.delivery_ids().of(event.id()), time: event.time }
    }

    /// Does work on all cores, and gives the results in order. The items wait together, so that their reads share statements.
    pub fn each<T: Send + 'static, R: Send + 'static, F, W>(
        &self,
        items: Vec<T>,
        work: W,
    ) -> impl Stream<Item = Result<R, Error>> + use<T, R, F, W>
    where
        W: Fn(Self, T) -> F + Copy + Send + 'static,
        F: Future<Output = Result<R, Error>> + Send + 'static,
    {
        let desk = self.clone();
        let tasks = stream::iter(items).chunks(ITEMS_PER_TASK).map(move |part| {
            let desk = desk.clone();
            let works = stream::iter(part).map(move |item| work(desk.clone(), item));
            tokio::spawn(works.buffered(ITEMS_PER_TASK).collect::<Vec<_>>())
        });
        let lost = |why: JoinError| vec![Err(Error::Unavailable(why.to_string()))];
        tasks.buffered(TASKS_AT_ONCE).flat_map(move |done| stream::iter(done.unwrap_or_else(lost)))
    }

    /// The bank's payments with a UETR, oldest first, as far as the stream has come. The caller may not [reach](Self::reaches) all.
    pub async fn payments(&self, reference: Reference, side: Side) -> Result<Vec<Payment>, Error> {
        self.history(reference, |history| history.payments(side)).await
    }

    async fn history<T>(&self, reference: Reference, look: impl FnOnce(&History) -> T) -> Result<T, Error> {
        self.histories.read(&self.gateway, reference, look).await
    }

    /// What the bank has sent to a payment's other account under its UETR, apart from holds and plain transfers.
    pub async fn sent_about(&self, payment: &Payment) -> Result<Vec<Event>, Error> {
        let mut events =
            self.gateway.dealings_so_far(self.gateway.whole_bank(), payment.hold.transfer.reference).await?;
        events.retain(|event| {
            let is_own = event.account == payment.placed.account && !event.is_incoming();
            is_own && event.movement.hold.is_none() && payment.concerns(event)
        });
        Ok(events)
    }

    /// The payment that the bank sent to another under a UETR, as far as the stream has come. A hold that carries no ISO 20022 counts
    /// only if it is the caller's, and there is no other.
    pub async fn sent_so_far(&self, uetr: Uetr) -> Result<Option<Payment>, Error> {
        let (mut payments, mut plain) = (self.payments(uetr.reference(), Side::Payer).await?, None);
        payments.sort_by_key(|payment| !self.reaches(payment));
        for payment in payments {
            if payment.payee == payment.payer {
                continue;
            }
            if Box::pin(self.told_ids(&payment)).await?.is_some() {
                return Ok(Some(payment));
            }
            if self.reaches(&payment) {
                plain.get_or_insert(payment);
            }
        }
        Ok(plain)
    }

    /// Whether a payment is of one of the caller's accounts.
    pub fn reaches(&self, payment: &Payment) -> bool {
        self.caller.reaches(payment.placed.account, payment.placed.owner)
    }

    /// The payment of whose hold this movement is a step.
    pub async fn payment_of(&self, step: &Movement, side: Side) -> Result<Option<Payment>, Error> {
        let Some(reference) = step.reference else { return Ok(None) };
        Ok(self.payments(reference, side).await?.into_iter().find(|it| Some(it.hold.id) == step.hold))
    }

    /// The queued payment of which this movement, at this position, is the credit or the debit.
    pub async fn netted(
        &self,
        step: &Movement,
        position: Position,
        side: Side,
    ) -> Result<Option<Payment>, Error> {
        let Some(reference) = step.reference else { return Ok(None) };
        let terms = |it: &Movement| (it.from, it.to, it.amount);
        let is_it =
            |it: &Payment| it.placed.position == position && terms(&it.placed.movement) == terms(step);
        Ok(self.payments(reference, side).await?.into_iter().find(is_it))
    }

    /// The payment whose acceptance has this id. A return's reference is only a hint, since its sender chose it.
    pub async fn settled_as(
        &self,
        id: PaymentId,
        hint: Option<Reference>,
        side: Side,
    ) -> Result<Option<Payment>, Error> {
        let reference = match hint {
            Some(hint) if self.history(hint, |history| history.has(id)).await? => hint,
            _ if self.is_plain_transfer(id).await? => return Ok(None),
            _ => {
                self.gateway.ledger().client().has_seen(id.position);
                let Some(transfer) = self.gateway.ledger().payment(id).await? else { return Ok(None) };
                transfer.reference
            }
        };
        let mut payments = self.payments(reference, side).await?.into_iter();
        Ok(payments.find(|payment| payment.end.as_ref().is_some_and(|end| end.id() == id)))
    }

    /// Whether the stream has a plain transfer with this id, which no history counts.
    async fn is_plain_transfer(&self, id: PaymentId) -> Result<bool, Error> {
        let (stream, after) = (self.gateway.stream(), Cursor::before_line(id));
        let page = stream.page(self.gateway.whole_bank(), Selection::All, after, 1).await?;
        Ok(page.events.iter().any(|event| event.id() == id && event.is_plain_transfer()))
    }

    /// The directory, no older than anything that the gateway has seen. No message is rejected on an older copy.
    pub async fn directory(&self) -> Result<Arc<MemberDirectory>, Error> {
        let ledger = self.gateway.ledger();
        ledger.directory_through(ledger.client().seen()).await
    }

    pub async fn unit(&self, currency: Currency) -> Result<Unit, Error> {
        Ok(Unit { currency, decimals: self.gateway.ledger().currency(currency).await?.decimals })
    }

    /// The BIC of an account's bank at the position of an event.
    pub async fn bank(&self, account: Option<AccountId>, at: Position) -> Result<Option<Bic>, Error> {
        let Some(account) = account else { return Ok(None) };
        Ok(self.gateway.bic_at(account, at).await?.as_deref().map(Bic::new))
    }

    /// The BIC of a bank that must have one.
    pub async fn listed_bank(&self, account: AccountId, when: When) -> Result<Bic, Stop> {
        let none = || {
            Flaw::new("", format_args!("the bank of account {} has no BIC", account.printed())).coded("RC01")
        };
        let bic = match when {
            When::At(position) => self.gateway.bic_at(account, position).await?,
            When::Now => self.gateway.ledger().bic_of(account).await?,
        };
        Ok(Bic::new(&bic.ok_or_else(none)?))
    }

    /// Checks that a message names just the BICs that the banks of these accounts had then, and names them where it was silent.
    async fn address(
        &self,
        message: &mut Transaction,
        [from, to]: [AccountId; 2],
        when: When,
    ) -> Result<(), Stop> {
        Ok(message.address(&self.listed_bank(from, when).await?, &self.listed_bank(to, when).await?)?)
    }

    /// Whether an event is sealed to a key of the bank's that the gateway was not given. The ledger lets no sender leave a bank out.
    pub fn lacks_key(&self, event: &Event) -> bool {
        matches!(self.gateway.details(event), Some(Err(SealError::NotARecipient)))
    }

    /// An event's details, if it has any, or what their sender did wrong. Without the key, nothing can be said of them.
    pub fn details(&self, event: &Event) -> Result<Option<Result<Vec<u8>, SealError>>, Error> {
        match self.gateway.details(event) {
            _ if self.gateway.is_lost(event) => Err(Error::Unavailable(format!(
                "{} is sealed to one of the gateway's `lost_keys`, so this may have been carried out already; \
                 give it in JSON only if the events show that it was not",
                event.id()
            ))),
            Some(Err(SealError::NotARecipient)) => Err(Error::Unavailable(format!(
                "{} is sealed to none of the gateway's `decryption_keys`; add the one of {} that its bank had listed then, \
                 or name that in `lost_keys` if it is gone for good",
                event.id(),
                Vec::from_iter(event.recipients().map(|key| key.to_string())).join(", ")
            ))),
            opened => Ok(opened),
        }
    }

    /// The message that is sealed in an event, if that claims to have one. It is well formed, and may be false.
    pub fn sealed_in(&self, event: &Event) -> Result<Option<Result<Transaction, Flaw>>, Error> {
        let Some(Ok(details)) = self.details(event)? else { return Ok(None) };
        Ok(Message::unpack(&details))
    }

    /// The same, but none if its key is lost for good. So `None` does not show that no such message was sent.
    pub fn left_in(&self, event: &Event) -> Result<Option<Result<Transaction, Flaw>>, Error> {
        if self.gateway.is_lost(event) { Ok(None) } else { self.sealed_in(event) }
    }

    /// Checks that a message describes this hold and no other.
    pub async fn check_payment(&self, message: &mut Transaction, payment: &Payment) -> Result<(), Stop> {
        let (Hold { transfer, counter, .. }, unit) =
            (payment.hold, self.unit(payment.placed.currency).await?);
        if !message.kind().is_payment() || counter.is_some() {
            return Err(
                Flaw::new("Document", "a hold must carry a payment, and ask for nothing in return").into()
            );
        }
        if payment.was_queued() && message.kind() != Kind::BankTransfer {
            return Err(Flaw::new("Document", "only a pacs.009 may settle with no acceptance").into());
        }
        if message.uetr().reference() != transfer.reference {
            return Err(message.flaw("FF01", "PmtId/UETR", "it is not the hold's reference").into());
        }
        if message.minor_units(unit)? != transfer.amount {
            return Err(message.flaw_in_amount("AM09", "it is not the hold's amount").into());
        }
        self.address(message, [transfer.from, transfer.to], When::At(payment.placed.position)).await?;
        if message.objection().is_none() && self.unkept_limit(message, payment).await?.is_none() {
            self.checked.remember(payment.placed.id(), message.ids());
        }
        Ok(())
    }

    /// The deadline that a payment's acceptance needs, if any. Fails if its own message says that it moves no money here.
    ///
    /// A gateway of an earlier release may have placed its hold, whatever the message said.
    pub async fn check_may_settle(&self, payment: &Payment) -> Result<Option<Time>, Stop> {
        if self.checked.has(payment.placed.id()) {
            return Ok(None);
        }
        let Some(Ok(sent)) = self.left_in(&payment.placed)? else { return Ok(None) };
        if let Some(objection) = sent.objection().filter(|it| it.code == UNSUPPORTED) {
            let problem = format_args!("the payment cannot be accepted, so reject it: {objection}");
            return Err(Flaw::new("", problem).coded(UNSUPPORTED).into());
        }
        Ok(self.unkept_limit(&sent, payment).await?)
    }

    /// The time limit in a payment's message, if its hold lasts longer than that.
    async fn unkept_limit(&self, message: &Transaction, payment: &Payment) -> Result<Option<Time>, Error> {
        if message.text("SttlmTmReq").is_none() {
            return Ok(None);
        }
        let days = &Box::pin(self.gateway.ledger().calendar.through(payment.placed.time)).await?.days;
        Ok(message.requested_limit(days).ok().flatten().filter(|&limit| limit < payment.hold.expires))
    }

    /// The ids by which the caller knows a payment, and the flaw in its message if that is false. Returns `None` if it has no
    /// well-formed message.
    pub async fn ids(&self, payment: &Payment) -> Result<Option<(Ids, Option<Flaw>)>, Error> {
        if self.gateway.is_lost(&payment.placed) {
            return Ok(payment.unread_ids());
        }
        let (mut ids, flaw) = match self.checked.get(payment.placed.id()) {
            Some(ids) => (ids, None),
            None => {
                let Some(Ok(mut message)) = self.sealed_in(&payment.placed)? else { return Ok(None) };
                (
                    message.ids(),
                    Stop::verdict(Box::pin(self.check_payment(&mut message, payment)).await)?.err(),
                )
            }
        };
        ids.uetr = Uetr::of(payment.hold.transfer.reference);
        if let (Some((id, _)), Side::Payee) = (&mut ids.message, payment.side) {
            *id = self.delivery_stamp(&payment.placed).id;
        }
        Ok(Some((ids, flaw)))
    }

    /// The same ids, or else the UETR alone.
    pub async fn any_ids(&self, payment: &Payment) -> Result<Ids, Error> {
        Ok(payment.ids_or_bare(self.ids(payment).await?))
    }

    /// The ids under which a payment's later events are told. Those are true without its message, so they need no key for it.
    pub async fn told_ids(&self, payment: &Payment) -> Result<Option<(Ids, Option<Flaw>)>, Error> {
        match self.ids(payment).await {
            Err(_) if self.lacks_key(&payment.placed) => Ok(payment.unread_ids()),
            ids => ids,
        }
    }

    /// Whether a message gives other ids than a payment has, or another amount.
    pub async fn contradicts(&self, message: &Transaction, payment: &Payment) -> Result<bool, Error> {
        // The ids take a key to read, so they are left alone if the message gives none.
        let ids =
            if message.names_only(&Ids::default()) { Ids::default() } else { self.any_ids(payment).await? };
        let unit = self.unit(payment.placed.currency).await?;
        Ok(message.check_original(&ids, unit, payment.hold.transfer.amount).is_err()
            || Stop::verdict(Box::pin(self.check_reference(message, payment)).await)?.is_err())
    }

    /// The line of this ledger that a message gives as the clearing system's reference, and where it does so.
    pub fn named_line(&self, message: &Transaction) -> Option<(&'static str, PaymentId)> {
        // A return's `ClrSysRef` is its own.
        let path = if matches!(message.kind(), Kind::Status | Kind::Enquiry) {
            "ClrSysRef"
        } else {
            "OrgnlClrSysRef"
        };
        Some((path, self.gateway.delivery_ids().line_in(message.text(path)?).ok()?))
    }

    /// Where a message [names a line](Self::named_line) that is not a payment's, if it does. A payment's status names the line that
    /// queued it for as long as it waits, and that has no event.
    pub async fn foreign_line(
        &self,
        message: &Transaction,
        payment: &Payment,
    ) -> Result<Option<&'static str>, Error> {
        let Some((path, line)) = self.named_line(message).filter(|(_, line)| !payment.has_line(*line)) else {
            return Ok(None);
        };
        let mut queuing = None;
        if payment.was_queued() {
            let set = Box::pin(self.gateway.ledger().entry_unless_waived(payment.placed.position)).await?;
            queuing = set.and_then(|set| set.queued_at(payment.placed.movement.index));
        }
        Ok((queuing.map(|position| PaymentId { position, index: 0 }) != Some(line)).then_some(path))
    }

    /// Checks what a message of the caller's says of a payment's message and lines.
    async fn check_reference(&self, message: &Transaction, payment: &Payment) -> Result<(), Stop> {
        let ids = payment.ids_or_bare(self.told_ids(payment).await?);
        message.check_reference(
            &ids,
            self.unit(payment.placed.currency).await?,
            payment.hold.transfer.amount,
        )?;
        if let Some(path) = self.foreign_line(message, payment).await? {
            return Err(message.misnames(path).into());
        }
        // A payer may have sent its payment in several messages, and the log has one. A payee had just one delivery.
        if let Some(named) = message.given_id(ORIGINAL_MESSAGE)
            && payment.side == Side::Payee
            && message.about().is_none_or(Kind::is_payment)
            && self.gateway.delivery_ids().delivery(named) != Some(payment.placed.id())
            && let Some(Ok(sent)) = self.left_in(&payment.placed)?
            && sent.ids().message.is_none_or(|(id, _)| id != named)
        {
            return Err(message.misnames(ORIGINAL_MESSAGE).into());
        }
        Ok(())
    }

    /// Whether a payment has each id that a message gives, and its amount.
    pub async fn has_all_of(&self, message: &Transaction, payment: &Payment) -> Result<bool, Error> {
        let has_ids = message.names_only(&Ids::default())
            || self.gateway.is_lost(&payment.placed)
            || message.names_only(&self.any_ids(payment).await?);
        Ok(has_ids && !self.contradicts(message, payment).await?)
    }

    /// Whether a message of the caller's names no other banks than this payment's.
    pub async fn fits_agents(&self, message: &Transaction, payment: &Payment) -> Result<bool, Error> {
        Ok(Stop::verdict(Box::pin(self.check_agents(&mut message.clone(), payment, When::Now)).await)?
            .is_ok())
    }

    /// Checks that an answer, a return or a recall is about this payment, and goes between its banks in the right direction.
    pub async fn check_sequel(
        &self,
        message: &mut Transaction,
        payment: &Payment,
        when: When,
    ) -> Result<(), Stop> {
        let ids = if when == When::Now { self.ids(payment).await? } else { self.told_ids(payment).await? };
        let (transfer, ids) = (payment.hold.transfer, payment.ids_or_bare(ids));
        if message.uetr().reference() != transfer.reference {
            return Err(message.flaw("NOOR", "OrgnlUETR", "it is not the payment's").into());
        }
        message.check_original(&ids, self.unit(payment.placed.currency).await?, transfer.amount)?;
        if when == When::Now {
            Box::pin(self.check_reference(message, payment)).await?;
        }
        message.refer_to(&ids);
        if when == When::Now && !self.fits_agents(message, payment).await? {
            self.directory().await?;
        }
        self.check_agents(message, payment, when).await
    }

    /// A message may name a payment's banks as they are `when` it is sent, or as they were at any earlier event of the payment's.
    async fn check_agents(
        &self,
        message: &mut Transaction,
        payment: &Payment,
        when: When,
    ) -> Result<(), Stop> {
        let transfer = payment.hold.transfer;
        let accounts = match message.kind() {
            Kind::Recall => [transfer.from, transfer.to],
            _ => [transfer.to, transfer.from],
        };
        let mut next = Some(payment.placed.position);
        while let Some(position) = next.filter(|&position| When::At(position) < when) {
            let mut addressed = message.clone();
            if Stop::verdict(self.address(&mut addressed, accounts, When::At(position)).await)?.is_ok() {
                *message = addressed;
                return Ok(());
            }
            next = Box::pin(self.next_under_other_bics(payment, position)).await?;
        }
        self.address(message, accounts, when).await
    }

    /// The position of a payment's first event since either of its banks next changed its BIC.
    async fn next_under_other_bics(
        &self,
        payment: &Payment,
        after: Position,
    ) -> Result<Option<Position>, Error> {
        let (ledger, transfer) = (self.gateway.ledger(), payment.hold.transfer);
        let Some(&last) = payment.later.last() else { return Ok(None) };
        let directory = ledger.directory_through(last).await?;
        let banks = [ledger.bank_of(transfer.from).await?, ledger.bank_of(transfer.to).await?];
        let changes =
            banks.into_iter().filter_map(|bank| directory.member(bank)).flat_map(|it| &it.former_bics);
        let assignments =
            [transfer.from, transfer.to].map(|account| directory.scheme.assignments_of(account));
        let moves = assignments.into_iter().flatten().flat_map(|it| it.until.into_iter().chain([it.since]));
        let change = changes.map(|former| former.until).chain(moves).filter(|&until| until > after).min();
        Ok(change
            .and_then(|change| payment.later.get(payment.later.partition_point(|&it| it < change)).copied()))
    }

    /// The message of this kind that is sealed in a later event of a payment's, if there is a true one.
    pub async fn sequel(
        &self,
        event: &Event,
        kind: Kind,
        payment: &Payment,
    ) -> Result<Option<Transaction>, Error> {
        let Some(Ok(mut message)) = self.left_in(event)? else { return Ok(None) };
        let when = When::At(event.position);
        let is_true = message.kind() == kind
            && Stop::verdict(self.check_sequel(&mut message, payment, when).await)?.is_ok();
        Ok(is_true.then_some(message))
    }

    /// A payment's [full status](Self::full_status), or the ledger's part alone if the gateway lacks a key. It is for a caller who can ask again.
    pub async fn status(&self, payment: &Payment) -> Result<Status, Error> {
        let last = payment.end.as_ref().unwrap_or(&payment.placed);
        match self.full_status(payment).await {
            Err(_) if self.lacks_key(last) => Ok(proved_status(payment)),
            status => status,
        }
    }
}

/// What the ledger alone says of a payment.
pub fn proved_status(payment: &Payment) -> Status {
    let last = payment.end.as_ref().unwrap_or(&payment.placed);
    let (state, reason) = match last.movement.kind {
        MovementKind::Accept | MovementKind::NetCredit => (State::Settled, None),
        MovementKind::Expire => {
            (State::Rejected, Some(Reason::new("AB05", "the payee's bank did not answer in time")))
        }
        MovementKind::Reject => {
            (State::Rejected, Some(Reason::new(last.reason.as_deref().unwrap_or("MS03"), "")))
        }
        _ => (State::Held, None),
    };
    Status { ids: payment.bare_ids(), state, reasons: Vec::from_iter(reason), line: Some(stamp(last)) }
}

#[test]
fn no_error_is_a_verdict_by_itself() {
    for error in [Error::Invalid, Error::NotFound, Error::Forbidden, Error::InDoubt] {
        let stop = Stop::from(error("there is no account 11".into()));
        assert!(matches!(Stop::verdict::<()>(Err(stop)), Err(Error::Unavailable(_) | Error::InDoubt(_))));
    }
}
