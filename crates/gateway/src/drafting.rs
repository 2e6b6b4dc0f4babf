//! Decides whether a caller may give an order, and makes the operation that carries it out.

use epochal_client::{Sealer, seal};
use epochal_protocol::{
    AccountId, Currency, Details, HoldId, Operation, PaymentId, Reference, RequestId, Sequence, Time,
    Transfer, UNTIL_DEADLINE, codec,
};

use crate::caller::Caller;
use crate::error::Error;
use crate::events::stream::Stream;
use crate::ledger::{Ledger, long_bic};
use crate::order::{Action, Kind, Money, Order, Payee, Treasury};
use crate::signed::{Draft, Novelty, Terms};
use crate::signer::unsigned;
use crate::tag::{Purpose, SHARED, Tag, Tags, Trailer, default_reference, place_of};
use crate::treasury::{ISSUER, own_queued};

/// The most of a hold's time that is kept for it to reach the log, on a network that cannot end holds at a given time.
const MAX_PLACING_SECONDS: u64 = 30;

/// The seconds of a hold that must end by then, on such a network. [`Order::deadline_of`] keeps the limit, whatever the clock says.
fn seconds_within(end: Time, now: Time) -> u32 {
    let left = end.0.saturating_sub(now.0) / 1_000_000;
    (left - left.div_ceil(2).min(MAX_PLACING_SECONDS)).max(1).try_into().unwrap_or(u32::MAX)
}

pub fn fingerprint(order: &Order) -> [u8; 32] {
    blake3::hash(&codec::encode(order)).into()
}

pub struct Drafter<'a> {
    pub ledger: &'a Ledger,
    pub stream: &'a Stream,
    pub tags: Tags,
    pub caller: &'a Caller,
    pub key: &'a str,
    pub tag: Tag,
}

impl Drafter<'_> {
    pub async fn draft(&self, order: &Order) -> Result<Draft, Error> {
        let (transfer, currency) = match &order.action {
            Action::Pay { from, to, money, reference } | Action::Hold { from, to, money, reference, .. } => {
                self.outgoing(*from, to, Some(*money), *reference).await?
            }
            Action::Message { from, to, reference } => self.outgoing(*from, to, None, *reference).await?,
            Action::Accept { hold } | Action::Reject { hold } => Box::pin(self.incoming_hold(*hold)).await?,
            Action::Return { payment, money } => Box::pin(self.way_back(*payment, *money)).await?,
            Action::Treasury(order) => Box::pin(self.of_treasury(order)).await?,
        };
        let Transfer { from, to, reference, .. } = transfer;
        let (kind, bare) = match order.action {
            Action::Pay { .. } => {
                (Kind::Pay, Operation::Transfers { all_or_nothing: false, transfers: vec![transfer] })
            }
            Action::Hold { seconds, .. } => {
                let hold = |seconds| Operation::Hold { transfer, counter: None, seconds };
                let version = || self.ledger.client().network().version();
                match order.deadline {
                    Some(end) if seconds == UNTIL_DEADLINE && version() < hold(seconds).version().into() => {
                        (Kind::Hold, hold(seconds_within(end, epochal_client::now())))
                    }
                    _ => (Kind::Hold, hold(seconds)),
                }
            }
            Action::Message { .. } => (Kind::Message, Operation::Message { from, to, reference }),
            Action::Accept { hold } => (Kind::Accept, Operation::Accept { hold, exchange: None }),
            Action::Treasury(ref order) => order.operation(transfer),
            Action::Reject { hold } => (Kind::Reject, Operation::Reject { hold }),
            Action::Return { payment, .. } => {
                (Kind::Return, Operation::Return { transfer, original: payment })
            }
        };
        let operation = match (&order.reason, &order.details) {
            (None, None) => bare,
            (reason, None) => bare.with(Details { reason: reason.clone(), sealed: None }),
            (reason, Some(text)) => {
                let banks = [self.ledger.bank_of(from).await?, self.ledger.bank_of(to).await?];
                let network = self.ledger.client().network();
                let sealed = || {
                    self.ledger.consult(|directory| {
                        let (bare, reason) = (bare.clone(), reason.clone());
                        let sealed = if network.version() >= Sealer::FROM_VERSION {
                            self.ledger.sealer.seal(bare, reason, text, directory, banks)
                        } else {
                            seal(network.id(), self.tags.sender, bare, reason, text, directory, banks)
                        };
                        sealed.map_err(|error| error.to_string())
                    })
                };
                match sealed().await {
                    // One node that lags cannot decide that a bank has no key.
                    Err(Error::Invalid(_)) => {
                        self.ledger.see_all_that_is_final().await?;
                        sealed().await?
                    }
                    operation => operation?,
                }
            }
        };
        let terms = Some(Terms { fingerprint: fingerprint(order), kind, transfer, currency });
        let trailer = Some(self.trailer(Purpose::order(order.deadline_of(&operation))));
        if !matches!(operation, Operation::Transfers { .. }) {
            unsigned(RequestId { sender: self.tags.sender, sequence: Sequence(0) }, &operation, trailer)?;
        }
        // ISO 20022 rejects a payment or a return for one caller alone by ending that caller's own key of the same name.
        let shared =
            self.key.strip_prefix(SHARED).filter(|_| matches!(kind, Kind::Hold | Kind::Queue | Kind::Return));
        Ok(Draft {
            terms,
            operation,
            trailer,
            novelty: if order.is_new { Novelty::Claimed } else { Novelty::Unclaimed },
            unless: shared.map(|key| place_of(self.caller.id(), key.as_bytes())),
            proves: if let Action::Return { payment, .. } = order.action { Some(payment) } else { None },
            bic: if let Some(Payee::Bic(bic)) = order.action.payee() {
                Some(bic.as_str().into())
            } else {
                None
            },
        })
    }

    /// Under a shared key, a deadline that means none shows which caller gave the order.
    fn trailer(&self, purpose: Purpose) -> Trailer {
        match self.key.strip_prefix(SHARED) {
            Some(key) => {
                Trailer { tag: self.tag.whole, ..self.tags.of(self.caller.id(), key).trailer(purpose) }
            }
            None => self.tag.trailer(purpose),
        }
    }

    async fn outgoing(
        &self,
        from: AccountId,
        to: &Payee,
        money: Option<Money>,
        reference: Option<Reference>,
    ) -> Result<(Transfer, Currency), Error> {
        let (_, currency) = self.ledger.own_account(self.caller, from).await?;
        self.paying((from, currency), to, money, reference).await
    }

    /// The same from an account in this currency, whoever has it.
    async fn paying(
        &self,
        (from, currency): (AccountId, Currency),
        to: &Payee,
        money: Option<Money>,
        reference: Option<Reference>,
    ) -> Result<(Transfer, Currency), Error> {
        let amount = money.map_or(Ok(0), |money| minor_units(money, currency))?;
        let to = match to {
            Payee::Account(account) => *account,
            Payee::Bic(bic) => match self.ledger.account_at(bic, currency).await {
                Err(Error::Invalid(_)) if long_bic(bic).is_some() => {
                    self.ledger.see_all_that_is_final().await?;
                    self.ledger.account_at(bic, currency).await?
                }
                account => account?,
            },
        };
        let derived = || default_reference(self.tags.sender, self.caller.id(), self.key);
        Ok((Transfer { from, to, amount, reference: reference.unwrap_or_else(derived) }, currency))
    }

    async fn of_treasury(&self, order: &Treasury) -> Result<(Transfer, Currency), Error> {
        order.check_power(self.caller)?;
        match (order, order.payment()) {
            (Treasury::Issue { to, money, reference }, _) => {
                let (transfer, _) =
                    self.paying((ISSUER, money.currency), to, Some(*money), *reference).await?;
                // The ledger issues in the account's currency, whichever was meant.
                self.ledger.bank_of(transfer.to).await?;
                let (_, currency) = self.ledger.account(transfer.to).await?.expect("it has a bank");
                minor_units(*money, currency).map(|_| (transfer, currency))
            }
            (_, Some((from, to, money, reference))) => self.outgoing(from, &to, Some(money), reference).await,
            (&Treasury::Cancel { position }, _) => own_queued(self.ledger, self.caller, position).await,
            _ => unreachable!("every other has a payment"),
        }
    }

    /// The transfer and its currency, if it pays one of the caller's accounts.
    async fn if_incoming(&self, transfer: Option<Transfer>) -> Result<Option<(Transfer, Currency)>, Error> {
        let Some(transfer) = transfer else { return Ok(None) };
        Ok(match self.ledger.account(transfer.to).await? {
            Some((owner, currency)) if self.caller.reaches(transfer.to, owner) => Some((transfer, currency)),
            _ => None,
        })
    }

    /// The same for what `find` gives. The caller may have heard of it before the gateway has, so only a search after catching up can fail.
    async fn find_incoming<F>(
        &self,
        what: String,
        find: impl Fn() -> F,
    ) -> Result<(Transfer, Currency), Error>
    where
        F: Future<Output = Result<Option<Transfer>, Error>>,
    {
        if let Some(found) = self.if_incoming(find().await?).await? {
            return Ok(found);
        }
        self.stream.catch_up_for(self.caller).await?;
        let unknown = || {
            Error::NotFound(format!("no account of the caller `{}` has received {what}", self.caller.name()))
        };
        self.if_incoming(find().await?).await?.ok_or_else(unknown)
    }

    async fn incoming_hold(&self, id: HoldId) -> Result<(Transfer, Currency), Error> {
        let find = || async { Ok(self.stream.hold(id).await?.map(|hold| hold.transfer)) };
        self.find_incoming(format!("a hold {id}"), find).await
    }

    async fn way_back(&self, id: PaymentId, money: Option<Money>) -> Result<(Transfer, Currency), Error> {
        let (paid, currency) =
            self.find_incoming(format!("a payment {id}"), || self.ledger.payment(id)).await?;
        let amount = money.map_or(Ok(paid.amount), |money| minor_units(money, currency))?;
        Ok((Transfer { from: paid.to, to: paid.from, amount, ..paid }, currency))
    }
}

fn minor_units(money: Money, of_account: Currency) -> Result<u64, Error> {
    match money {
        Money { currency, .. } if currency != of_account => {
            Err(Error::Invalid(format!("the amount is in {currency}, but the account is in {of_account}")))
        }
        Money { minor_units: 0, .. } => Err(Error::Invalid("the amount must be above 0".into())),
        Money { minor_units, .. } => Ok(minor_units),
    }
}
