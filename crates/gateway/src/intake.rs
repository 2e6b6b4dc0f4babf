//! The [`Gateway`]'s calls that take an idempotency key.

use std::time::Duration;

use epochal_protocol::{Operation, Refusal};
use tokio::time::sleep;

use crate::caller::Caller;
use crate::drafting::{Drafter, fingerprint};
use crate::error::Error;
use crate::gateway::{Gateway, SHARED};
use crate::ledger::TIMEOUT;
use crate::order::{Ending, Kind, Order, State, Status};
use crate::past::Mark;
use crate::signed::{Draft, Signed};
use crate::store::keys::Key;
use crate::tag::{Purpose, Tag, default_reference, place_of};

const MAX_KEY_BYTES: usize = 255;
/// How long an order's caller is still kept waiting once the gateway is stopping.
const LAST_WAIT: Duration = Duration::from_secs(2);

impl Gateway {
    /// Has the order carried out once, however often it is given under this key, and at whichever gateway of the client.
    ///
    /// It waits so long for the outcome, and then says that it is pending. The gateway goes on sending it.
    pub async fn submit(
        &self,
        caller: &Caller,
        key: &str,
        order: &Order,
        wait: Duration,
    ) -> Result<Status, Error> {
        let (call, outbox) = (Call::new(self, caller, key, wait)?, self.outbox());
        let (ledger, stream, place) = (self.ledger(), self.stream(), &call.place);
        let drafter = Drafter { ledger, stream, outbox, sender: outbox.sender(), caller, key, place };
        let draft = async {
            caller.check_may_order()?;
            drafter.draft(order).await
        };
        let signed = match draft.await {
            Ok(draft) => outbox.place(place.clone(), draft).await?,
            Err(error @ Error::Unavailable(_)) => outbox.stored(place).await?.ok_or(error)?,
            // The order may have been sound when it was first given, and an error would then say that it was never sent.
            Err(error) => Box::pin(call.find()).await?.ok_or(error)?,
        };
        let request = signed.request.id();
        let carries = call.check_carries(&signed, order).await;
        // A pending request may itself be a repeat, and then does not say what the key stands for.
        let may_give_way = carries == Err(Error::KeyReused)
            && signed.state == State::Pending
            && !outbox.has_signed_all().await?;
        if !may_give_way {
            carries?;
        }
        let (signed, delay) = call.await_outcome(signed).await?;
        if may_give_way && signed.state == State::Pending {
            return Err(Error::Unavailable(
                "another order is pending under this key, and may be a repeat".into(),
            ));
        }
        if may_give_way || signed.request.id() != request {
            call.check_carries(&signed, order).await?;
        }
        call.status(&signed, delay).await
    }

    /// How the order with this key stands, unless neither the store nor the ledger has one. It waits as [`Self::submit`] does.
    pub async fn status(&self, caller: &Caller, key: &str, wait: Duration) -> Result<Option<Status>, Error> {
        let call = Call::new(self, caller, key, wait)?;
        let Some(signed) = call.find().await? else { return Ok(None) };
        let (signed, delay) = call.await_outcome(signed).await?;
        let status = call.status(&signed, delay).await?;
        // With only a part of a tag to match, a caller could search for a key that matches another caller's request.
        let is_sure = signed.terms.is_some()
            || matches!(call.purpose(&signed), Some(Purpose::Order(None) | Purpose::CallOff));
        if !is_sure && !call.reaches(&status).await? {
            let why = "the order with this key is of an account that the caller no longer has; repeat the order itself";
            return Err(Error::Forbidden(why.into()));
        }
        Ok(Some(status))
    }

    /// The code with which a key of this caller's own was ended, if it was.
    ///
    /// Its `None` is no answer for a caller. It is as sure as the check that each order gets before it is signed.
    pub(crate) async fn ending(
        &self,
        caller: &Caller,
        key: &str,
        wait: Duration,
    ) -> Result<Option<u8>, Error> {
        let call = Call::new(self, caller, key, wait)?;
        let found = self.outbox().peek(&call.place).await?;
        let Some(signed) = found.filter(|it| it.request.operation() == Operation::Void) else {
            return Ok(None);
        };
        let (signed, delay) = call.await_outcome(signed).await?;
        match call.status(&signed, delay).await {
            Err(Error::Ended(code)) => Ok(Some(code)),
            status => status.map(|_| None),
        }
    }

    /// Whether this caller gave the order under a shared key, as its request shows unless it was called off.
    pub(crate) async fn was_given_by(&self, caller: &Caller, key: &str) -> Result<bool, Error> {
        let own = self.outbox().tags().of(caller.id(), key.trim_start_matches(SHARED));
        let found = self.outbox().find(&place_of("", key.as_bytes())).await?;
        Ok(found.is_some_and(|it| it.request.deadline() == Some(own.trailer(Purpose::Order(None)).deadline)))
    }

    /// The same as [`Self::status`] for a key of the caller's own choice, which is not found only if it was never used.
    pub async fn look_up(&self, caller: &Caller, key: &str, wait: Duration) -> Result<Status, Error> {
        match self.status(caller, key, wait).await? {
            Some(status) => Ok(status),
            None if self.outbox().gate.pass().await?.has(&Mark::Keyless) => Err(Error::InDoubt(
                "some keys of an earlier release were given up, and this may be one of them".into(),
            )),
            None => Err(Error::NotFound(format!(
                "the caller `{}` has no order with the key `{key}`",
                caller.name()
            ))),
        }
    }

    /// Gives the order that a key has, whoever asks, or else ends the key for good with a code. The first code stands.
    ///
    /// A key has ended only once the log says so. Until then, every call with that key fails as [`Error::Unavailable`], and
    /// afterwards the others fail as [`Error::Ended`].
    pub async fn end(&self, caller: &Caller, key: &str, code: u8, wait: Duration) -> Result<Ending, Error> {
        caller.check_may_order()?;
        let call = Call::new(self, caller, key, wait)?;
        let signed = self.outbox().place(call.place.clone(), Draft::ending(call.tag(), code)).await?;
        let (signed, delay) = call.await_outcome(signed).await?;
        match call.status(&signed, delay).await {
            Err(Error::Ended(code)) => Ok(Ending::Ended(code)),
            status => status.map(Ending::Ordered),
        }
    }

    /// Why the gateway cannot take orders, if it has found that it cannot.
    pub fn hindrance(&self) -> Option<String> {
        self.outbox().hindrance()
    }
}

/// One call about one key.
struct Call<'a> {
    gateway: &'a Gateway,
    caller: &'a Caller,
    key: &'a str,
    place: Key,
    wait: Duration,
}

impl<'a> Call<'a> {
    fn new(gateway: &'a Gateway, caller: &'a Caller, key: &'a str, wait: Duration) -> Result<Self, Error> {
        if !(1..=MAX_KEY_BYTES).contains(&key.len()) {
            return Err(Error::Invalid(format!("an idempotency key takes 1 to {MAX_KEY_BYTES} bytes")));
        }
        let owner = if key.starts_with(SHARED) { "" } else { caller.id() };
        Ok(Self { gateway, caller, key, place: place_of(owner, key.as_bytes()), wait })
    }

    fn tag(&self) -> Tag {
        self.gateway.outbox().tags().at(&self.place).expect("an order has a tag")
    }

    fn purpose(&self, signed: &Signed) -> Option<Purpose> {
        self.tag().purpose_of(&signed.request)
    }

    /// An order under a shared key is shown only to those who reach its account.
    async fn find(&self) -> Result<Option<Signed>, Error> {
        let Some(signed) = self.gateway.outbox().find(&self.place).await? else { return Ok(None) };
        let is_shown = !self.key.starts_with(SHARED)
            || matches!(self.purpose(&signed), Some(Purpose::End(_)))
            || self.reaches(&self.status(&signed, None).await?).await?;
        Ok(is_shown.then_some(signed))
    }

    /// Whether the caller has the account for which an order was given.
    async fn reaches(&self, Status { kind, transfer, .. }: &Status) -> Result<bool, Error> {
        let id = if matches!(kind, Kind::Accept | Kind::Reject) { transfer.to } else { transfer.from };
        Ok(self.gateway.ledger().account(id).await?.is_some_and(|(owner, _)| self.caller.reaches(id, owner)))
    }

    /// Fails if the key's request is for another order.
    async fn check_carries(&self, signed: &Signed, order: &Order) -> Result<(), Error> {
        let is_same = match signed.terms {
            Some(terms) => terms.fingerprint == fingerprint(order),
            None => {
                let has_deadline =
                    match self.purpose(signed).unwrap_or(Purpose::order(signed.request.deadline())) {
                        Purpose::End(_) => return Ok(()),
                        Purpose::CallOff => true,
                        purpose => purpose == Purpose::order(order.deadline_of(&signed.request.operation())),
                    };
                let reference = default_reference(self.gateway.outbox().sender(), self.caller.id(), self.key);
                has_deadline && Box::pin(self.gateway.carries(signed, order, reference)).await?
            }
        };
        if is_same { Ok(()) } else { Err(Error::KeyReused) }
    }

    /// The key's request when the wait ends, and why it is still pending if the gateway has been told.
    async fn await_outcome(&self, signed: Signed) -> Result<(Signed, Option<String>), Error> {
        if signed.state != State::Pending {
            return Ok((signed, None));
        }
        // A task of its own sends it at once even if the caller does not wait.
        let (outbox, place, pending, wait) =
            (self.gateway.outbox().clone(), self.place.clone(), signed.clone(), self.wait);
        let sending = tokio::spawn(async move { outbox.settle(place, pending, wait.max(TIMEOUT)).await });
        tokio::select! {
            biased;
            Ok(sent) = sending => match sent {
                Ok(settled) => Ok((settled, None)),
                Err(Error::Unavailable(why)) => Ok((signed, Some(why))),
                // The key is used, and no wait would show by what.
                Err(doubt @ Error::InDoubt(_)) => Err(doubt),
                Err(other) => Ok((signed, Some(other.to_string()))),
            },
            () = sleep(wait) => Ok((signed, None)),
            () = async { self.gateway.stopping().await; sleep(LAST_WAIT).await } => Ok((signed, None)),
        }
    }

    async fn status(&self, signed: &Signed, delay: Option<String>) -> Result<Status, Error> {
        // Another gateway may have verified it. No balance that this one gives from now on may be older.
        if let Some(logged) = signed.state.logged() {
            self.gateway.ledger().client().has_seen(logged.position);
        }
        if signed.terms.is_none()
            && let Some(Purpose::End(code)) = self.purpose(signed)
        {
            return Err(match signed.state {
                State::Pending => {
                    Error::Unavailable(delay.unwrap_or("the ledger has yet to end the key".into()))
                }
                _ => Error::Ended(code),
            });
        }
        let (kind, transfer, currency) = match signed.terms {
            Some(terms) => (terms.kind, terms.transfer, terms.currency),
            None => Box::pin(self.gateway.terms_of(signed)).await?,
        };
        let state = match signed.state {
            State::Refused(logged, Refusal::Late) if self.purpose(signed) == Some(Purpose::CallOff) => {
                State::CalledOff(logged)
            }
            state => state,
        };
        Ok(Status {
            key: self.key.into(),
            kind,
            transfer,
            currency,
            request: signed.request.id(),
            state,
            delay,
        })
    }
}
