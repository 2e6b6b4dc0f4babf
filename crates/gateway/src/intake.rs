//! The [`Gateway`]'s calls that take an idempotency key.

use std::pin::Pin;
use std::time::Duration;

use epochal_protocol::{Operation, Refusal};
use futures_util::FutureExt;
use futures_util::future::join_all;
use tokio::time::Instant;

use crate::caller::Caller;
use crate::drafting::{Drafter, fingerprint};
use crate::error::Error;
use crate::gateway::{Gateway, SHARED};
use crate::order::{Ending, Grouping, Kind, Order, State, Status};
use crate::outbox::{Certainty, Standing};
use crate::signed::{Draft, Keyed, Signed, Terms};
use crate::tag::{CALLED_OFF, Purpose, default_reference, lone_tag};

const MAX_KEY_BYTES: usize = 255;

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
        let call = Call::new(self, caller, key, Instant::now() + wait)?;
        let (terms, standing) = match call.draft(order).await {
            Ok(draft) => (draft.terms, self.outbox().place(&call.key, draft, call.until).await?),
            Err(error) => (None, Box::pin(call.without_a_draft(error)).await?),
        };
        call.answer(order, terms, standing).await
    }

    /// The same under a key that takes no new order. It fails with the `flaw` unless the key has one already.
    pub(crate) async fn repeat_only(
        &self,
        caller: &Caller,
        key: &str,
        order: &Order,
        wait: Duration,
        flaw: Error,
    ) -> Result<Status, Error> {
        let call = Call::new(self, caller, key, Instant::now() + wait)?;
        call.answer(order, None, call.without_a_draft(flaw).await?).await
    }

    /// What [`Self::submit`] gives for each, in the same order. With a key file, payments that have no details share requests.
    pub async fn submit_all(
        &self,
        caller: &Caller,
        orders: Vec<(String, Order)>,
        grouping: Grouping,
        wait: Duration,
    ) -> Vec<Result<Status, Error>> {
        let until = Instant::now() + wait;
        let calls = Vec::from_iter(
            orders.iter().map(|(key, order)| Ok((Call::new(self, caller, key, until)?, order))),
        );
        let sound = || calls.iter().flatten();
        let (mut drafts, mut drafted) = (Vec::with_capacity(calls.len()), Vec::with_capacity(calls.len()));
        for ((call, _), draft) in
            sound().zip(mostly_ready(calls.len(), sound().map(|(call, order)| call.draft(order))).await)
        {
            drafted.push(draft.as_ref().map(|draft| draft.terms).map_err(Error::clone));
            drafts.extend(draft.ok().map(|draft| (&call.key, draft)));
        }
        let placing = self.outbox().place_all(drafts, grouping, until);
        let flawed =
            sound().zip(&drafted).filter_map(|((call, _), it)| Some(call.without_a_draft(it.clone().err()?)));
        let (placed, found) = tokio::join!(placing, join_all(Vec::from_iter(flawed)));
        let (mut placed, mut found) = (placed.into_iter(), found.into_iter());
        let answers = sound().zip(drafted).map(|((call, order), terms)| {
            let standing = if terms.is_ok() { placed.next() } else { found.next() }.expect("each has one");
            async move { call.answer(order, terms.unwrap_or_default(), standing?).await }
        });
        let mut answers = mostly_ready(calls.len(), answers).await;
        let answer = |call: &Result<_, Error>| match call {
            Ok(_) => answers.next().expect("each has one"),
            Err(error) => Err(error.clone()),
        };
        calls.iter().map(answer).collect()
    }

    /// Makes sure that nothing is carried out under a key of the caller's own from now on, whether it is pending or unknown.
    ///
    /// It gives the key's order if that had an outcome first.
    pub async fn call_off(&self, caller: &Caller, key: &str) -> Result<Option<Status>, Error> {
        caller.check_may_order()?;
        if key.starts_with(SHARED) {
            return Err(Error::Invalid("an idempotency key is printable ASCII".into()));
        }
        let call = Call::new(self, caller, key, Instant::now())?;
        match call.shown(&self.outbox().call_off(&call.key).await?.into()).await {
            Err(Error::Ended(_)) => call.check_was_never_paid().await.map(|()| None),
            status => status.map(Some),
        }
    }

    /// How the order with this key stands. It waits as [`Self::submit`] does.
    ///
    /// If it has none, no call that has ended will ever have one carried out. Showing that takes an entry, and may take a fence.
    pub async fn status(&self, caller: &Caller, key: &str, wait: Duration) -> Result<Option<Status>, Error> {
        Call::new(self, caller, key, Instant::now() + wait)?.look_up(Certainty::Final).await
    }

    /// The same, but its `None` is no answer for a caller, since a request of a gateway that has died may be on its way.
    pub(crate) async fn peek(
        &self,
        caller: &Caller,
        key: &str,
        wait: Duration,
    ) -> Result<Option<Status>, Error> {
        Call::new(self, caller, key, Instant::now() + wait)?.look_up(Certainty::SoFar).await
    }

    /// The code with which a key of this caller's own was ended, if it was. Its `None` is as sure as that of [`Self::peek`].
    pub(crate) async fn ending(
        &self,
        caller: &Caller,
        key: &str,
        wait: Duration,
    ) -> Result<Option<u8>, Error> {
        let call = Call::new(self, caller, key, Instant::now() + wait)?;
        let found = self.outbox().find(&call.key, Certainty::SoFar, call.until).await?;
        let Some(standing) = found.filter(|it| it.signed.request.operation() == Operation::Void) else {
            return Ok(None);
        };
        match call.status(&standing).await {
            Err(Error::Ended(code)) => Ok(Some(code)),
            status => status.map(|_| None),
        }
    }

    /// Whether this caller gave the order under a shared key, as its request shows unless it was called off.
    pub(crate) async fn was_given_by(&self, caller: &Caller, key: &str) -> Result<bool, Error> {
        let (outbox, tags) = (self.outbox(), self.outbox().tags());
        let own = tags.of(caller.id(), key.trim_start_matches(SHARED)).trailer(Purpose::Order(None));
        let found = outbox.find(&Keyed::new(tags, "", key), Certainty::Final, Instant::now()).await?;
        Ok(found.is_some_and(|it| it.signed.request.deadline() == Some(own.deadline)))
    }

    /// The same as [`Self::status`] for a key of the caller's own choice, which is not found only if it was never used.
    pub async fn look_up(&self, caller: &Caller, key: &str, wait: Duration) -> Result<Status, Error> {
        let call = Call::new(self, caller, key, Instant::now() + wait)?;
        let denial = match call.look_up(Certainty::Final).await {
            Ok(Some(status)) => return Ok(status),
            Ok(None) => {
                Error::NotFound(format!("the caller `{}` has no order with the key `{key}`", caller.name()))
            }
            Err(ended @ Error::Ended(CALLED_OFF)) => ended,
            Err(error) => return Err(error),
        };
        call.check_was_never_paid().await.and(Err(denial))
    }

    /// Gives the order that a key has, whoever asks, or else ends the key for good with a code. The first code stands.
    ///
    /// A key has ended only once the log says so. Until then, every call with that key fails as [`Error::Unavailable`], and
    /// afterwards the others fail as [`Error::Ended`]. Ending a key of the caller's own also stops that caller's orders under the
    /// shared key of the same name.
    pub async fn end(&self, caller: &Caller, key: &str, code: u8, wait: Duration) -> Result<Ending, Error> {
        caller.check_may_order()?;
        let (call, outbox) = (Call::new(self, caller, key, Instant::now() + wait)?, self.outbox());
        if !key.starts_with(SHARED) {
            outbox.gate.pass().await?;
            outbox.announce_own_endings().await?;
        }
        let standing = outbox.place(&call.key, Draft::ending(call.key.tag, code), call.until).await?;
        match call.status(&standing).await {
            Err(Error::Ended(code)) => Ok(Ending::Ended(code)),
            status => status.map(Ending::Ordered),
        }
    }

    /// Why the gateway cannot take orders, if it has found that it cannot.
    pub fn hindrance(&self) -> Option<String> {
        self.outbox().hindrance()
    }
}

/// The results of up to so many futures, of which few ever wait. Only those are put on the heap.
pub(crate) async fn mostly_ready<F: Future>(
    count: usize,
    futures: impl Iterator<Item = F>,
) -> impl Iterator<Item = F::Output> {
    let (mut results, mut waiting, mut slot) = (Vec::with_capacity(count), Vec::new(), None::<Pin<Box<F>>>);
    for future in futures {
        let mut future = match slot.take() {
            Some(mut used) => {
                used.set(future);
                used
            }
            None => Box::pin(future),
        };
        results.push(future.as_mut().now_or_never());
        match results.last() {
            Some(None) => waiting.push(future),
            _ => slot = Some(future),
        }
    }
    let mut late = join_all(waiting).await.into_iter();
    results.into_iter().map(move |it| it.unwrap_or_else(|| late.next().expect("each has a result")))
}

/// One call about one key.
struct Call<'a> {
    gateway: &'a Gateway,
    caller: &'a Caller,
    name: &'a str,
    key: Keyed,
    until: Instant,
}

impl<'a> Call<'a> {
    fn new(gateway: &'a Gateway, caller: &'a Caller, name: &'a str, until: Instant) -> Result<Self, Error> {
        if !(1..=MAX_KEY_BYTES).contains(&name.len()) {
            return Err(Error::Invalid(format!("an idempotency key takes 1 to {MAX_KEY_BYTES} bytes")));
        }
        let owner = if name.starts_with(SHARED) { "" } else { caller.id() };
        Ok(Self { gateway, caller, name, key: Keyed::new(gateway.outbox().tags(), owner, name), until })
    }

    fn purpose(&self, signed: &Signed) -> Option<Purpose> {
        self.key.tag.purpose_of(&signed.request)
    }

    async fn draft(&self, order: &Order) -> Result<Draft, Error> {
        let Self { gateway, caller, name, .. } = *self;
        caller.check_may_order()?;
        let (ledger, stream, tags) = (gateway.ledger(), gateway.stream(), gateway.outbox().tags());
        let draft =
            Drafter { ledger, stream, tags, caller, key: name, tag: self.key.tag }.draft(order).await?;
        if let (Some(terms), Some(details), false) = (draft.terms, &order.details, name.starts_with(SHARED)) {
            Box::pin(crate::iso::take_uetr(gateway, caller, terms, details)).await?;
        }
        Ok(draft)
    }

    /// The order may have been sound when it was first given, and an error would then say that it was never sent.
    async fn without_a_draft(&self, error: Error) -> Result<Standing, Error> {
        let found = match error {
            Error::Unavailable(_) => {
                self.gateway.outbox().at_hand(&self.key, Certainty::SoFar, self.until).await?
            }
            _ => self.find(Certainty::Final).await?,
        };
        if found.is_none() && !matches!(error, Error::Unavailable(_) | Error::Forbidden(_)) {
            self.gateway.outbox().check_twins(&self.key).await?;
        }
        found.ok_or(error)
    }

    /// The key's own tag shows that it has no order. This fails if it may have had one under a tag that is lost, or under another.
    async fn check_was_never_paid(&self) -> Result<(), Error> {
        if self.gateway.outbox().has_lost_keys().await? {
            return Err(Error::InDoubt("some keys were given up, and this may be one of them".into()));
        }
        self.gateway.outbox().check_twins(&self.key).await
    }

    /// What to tell the caller of this order, if the key stands so.
    async fn answer(
        &self,
        order: &Order,
        terms: Option<Terms>,
        mut standing: Standing,
    ) -> Result<Status, Error> {
        let signed = &mut standing.signed;
        if let (None, Some(logged), Some(_)) = (signed.terms, signed.state.logged(), terms)
            && self.purpose(signed) == Some(Purpose::End(CALLED_OFF))
        {
            Box::pin(self.check_was_never_paid()).await?;
            (signed.terms, signed.state) = (terms, State::CalledOff(logged));
        }
        match self.check_carries(&standing.signed, order).await {
            // A pending request may itself be a repeat, and then does not say what the key stands for.
            Err(Error::KeyReused) if standing.signed.state == State::Pending => {
                Err(Error::Unavailable("another order is pending under this key, and may be a repeat".into()))
            }
            Err(error) => Err(error),
            Ok(()) => self.status(&standing).await.inspect(|status| {
                if let State::Refused(_, refusal) = status.state {
                    self.gateway.metrics().scheme.on_refusal(status.transfer.to, refusal);
                }
            }),
        }
    }

    async fn look_up(&self, certainty: Certainty) -> Result<Option<Status>, Error> {
        let Some(standing) = self.find(certainty).await? else { return Ok(None) };
        self.shown(&standing).await.map(Some)
    }

    /// The status for a caller who has named only the key.
    async fn shown(&self, standing: &Standing) -> Result<Status, Error> {
        let (status, signed) = (self.status(standing).await?, &standing.signed);
        // With only a part of a tag to match, a caller could search for a key that matches another caller's request.
        let is_sure = signed.terms.is_some()
            || lone_tag(&signed.request) == Some(self.key.tag.whole)
            || matches!(self.purpose(signed), Some(Purpose::Order(None) | Purpose::CallOff));
        if !is_sure && !self.reaches(&status).await? {
            let why = "the order with this key is of an account that the caller no longer has; repeat the order itself";
            return Err(Error::Forbidden(why.into()));
        }
        Ok(status)
    }

    /// An order under a shared key is shown only to those who reach its account.
    async fn find(&self, certainty: Certainty) -> Result<Option<Standing>, Error> {
        let Some(found) = self.gateway.outbox().find(&self.key, certainty, self.until).await? else {
            return Ok(None);
        };
        let is_shown = !self.name.starts_with(SHARED)
            || matches!(self.purpose(&found.signed), Some(Purpose::End(_)))
            || self.reaches(&self.status(&found).await?).await?;
        Ok(is_shown.then_some(found))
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
                let reference =
                    default_reference(self.gateway.outbox().sender(), self.caller.id(), self.name);
                let is_shared = self.name.starts_with(SHARED);
                has_deadline && Box::pin(self.gateway.carries(signed, order, reference, is_shared)).await?
            }
        };
        if is_same { Ok(()) } else { Err(Error::KeyReused) }
    }

    async fn status(&self, Standing { signed, delay }: &Standing) -> Result<Status, Error> {
        // Another gateway may have verified it. No balance that this one gives from now on may be older.
        if let Some(logged) = signed.state.logged() {
            self.gateway.ledger().client().has_seen(logged.position);
        }
        if signed.terms.is_none()
            && let Some(Purpose::End(code)) = self.purpose(signed)
        {
            return Err(match signed.state {
                State::Pending => {
                    Error::Unavailable(delay.clone().unwrap_or("the ledger has yet to end the key".into()))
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
        let (key, request, delay) = (self.name.into(), signed.request.id(), delay.clone());
        Ok(Status { key, kind, transfer, currency, request, index: signed.index, state, delay })
    }
}
