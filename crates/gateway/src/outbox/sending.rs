//! Signs a flight's request and sends it, and signs it again whenever its sequence goes to another, until its key is used.

use std::sync::Arc;
use std::time::Duration;

use epochal_client::Error::{CalledOff, Declined, SequenceTaken, Unknown};
use epochal_client::{Code, VerifiedReceipt};
use epochal_protocol::{Operation, Outcome, Request};
use tokio::time::{Instant, sleep};

use super::Outbox;
use super::flight::{End, Flight, is_wanted};
use crate::error::Error;
use crate::ledger::{TIMEOUT, is_missing};
use crate::signed::{Draft, Signed, state_of};

/// The pause after a failure that only time or an operator mends.
const STALL_GAP: Duration = Duration::from_secs(1);

/// Flights that share a request.
pub type Group = Vec<Arc<Flight>>;

impl Outbox {
    /// Sends them in a task of their own, beginning with this request if they have one.
    pub(super) fn launch(self: &Arc<Self>, group: Group, request: Option<Request>) {
        tokio::spawn(self.clone().fly(group, request));
    }

    async fn fly(self: Arc<Self>, mut group: Group, mut sent: Option<Request>) {
        let began = Instant::now();
        while !group.is_empty() {
            let request = match sent.take() {
                Some(request) => request,
                None => match self.sign(&mut group).await {
                    Ok(Some(request)) => request,
                    Ok(None) => return,
                    Err(error) => {
                        Box::pin(self.stall(&mut group, error.into_reason(), None)).await;
                        continue;
                    }
                },
            };
            match self.client.submit(&request, TIMEOUT).await {
                Ok(receipt) => {
                    self.metrics.settling.observe(began.elapsed().as_secs_f64());
                    return self.on_receipt(&group[0], request, &receipt).await;
                }
                Err(error) => sent = Box::pin(self.on_failure(&mut group, request, error)).await,
            }
        }
    }

    /// The next request for those that are still to be sent. It ends the others.
    async fn sign(self: &Arc<Self>, group: &mut Group) -> Result<Option<Request>, Error> {
        let sequence = loop {
            let has_own_endings = self.claims.has_own_endings();
            self.vet(group, has_own_endings).await?;
            if group.is_empty() {
                return Ok(None);
            }
            let sequence = self.claims.take().await?;
            if has_own_endings == self.claims.has_own_endings() {
                break sequence;
            }
        };
        // The sequence is taken first, so a probe that follows a call's end stops all that is signed for that call.
        self.drop_unwanted(group, None);
        let Some(flight) = group.first() else { return Ok(None) };
        let request = self.signer.sign(sequence, &flight.draft.operation, Some(flight.trailer())).await?;
        for flight in &*group {
            let (mut is_new, mut is_journaled) = (false, false);
            flight.advance(|stage| {
                (is_new, is_journaled) =
                    (stage.request.replace(request.clone()).is_none(), stage.is_journaled);
            });
            self.metrics.signed.inc_by(is_new.into());
            if is_journaled {
                self.update_row(flight);
            }
        }
        Ok(Some(request))
    }

    async fn on_receipt(&self, flight: &Flight, request: Request, receipt: &VerifiedReceipt) {
        let outcome = match receipt.outcome() {
            Outcome::Repeated { .. } => Box::pin(self.first_of(&flight.key, receipt.clone())).await,
            _ => Ok(Signed::new(flight.draft.terms, request, state_of(receipt))),
        };
        if flight.stage().delay.is_some() {
            self.declined.lock().take();
        }
        self.end(flight, End::Decided(outcome));
    }

    pub(super) fn end(&self, flight: &Flight, end: End) {
        let is_dropped = matches!(end, End::Dropped);
        if self.flights.end(flight, end) && !is_dropped {
            self.journal.delete(flight);
        }
    }

    /// The request, if it is to be sent again as it is.
    async fn on_failure(
        &self,
        group: &mut Group,
        request: Request,
        error: epochal_client::Error,
    ) -> Option<Request> {
        let code = match error {
            Declined { code, .. } => Some(code),
            Unknown { code, .. } => code,
            _ => None,
        };
        let call_off = |group: &Group| group.iter().for_each(|flight| flight.stage().is_called_off = true);
        match &error {
            CalledOff(_) => call_off(group),
            SequenceTaken(taker) => self.claims.on_taken(taker).await,
            // A void may have had the sequence. If the request itself ran, the ledger answers the call-off as a repeat.
            _ if is_missing(&error) && self.is_spent(&request).await => call_off(group),
            // The validators may be wrong, so the old request may yet run.
            _ if code == Some(Code::WrongKey) && request.key() != self.signer.key.public() => {
                self.claims.abandon(&request);
            }
            _ => {
                // They turn down a sound request as malformed once the bank's quota of tags is used up.
                if code == Some(Code::Malformed) {
                    *self.declined.lock() = Some((Instant::now(), error.to_string()));
                }
                let is_only_slow = matches!(error, Unknown { .. })
                    && !matches!(code, Some(Code::WrongKey | Code::Malformed));
                let why = Error::from(error).into_reason();
                if is_only_slow {
                    group.iter().for_each(|flight| flight.stage().delay = Some(why.clone()));
                    // The client may have failed at once.
                    sleep(STALL_GAP / 10).await;
                    self.drop_unwanted(group, Some(&request));
                } else {
                    self.stall(group, why, Some(&request)).await;
                }
                return Some(request);
            }
        }
        None
    }

    /// Whether a request's sequence is proved to be used or voided.
    async fn is_spent(&self, request: &Request) -> bool {
        let window = self.client.sequences(self.sender(), TIMEOUT).await;
        window.is_ok_and(|window| window.floor > request.id().sequence)
    }

    /// Lets the calls answer, and pauses. A gateway that cannot send learns only from the journal that a sibling has.
    async fn stall(&self, group: &mut Group, why: String, sent: Option<&Request>) {
        group.iter().for_each(|flight| flight.stall(why.clone()));
        sleep(STALL_GAP).await;
        for flight in &*group {
            let is_journaled = flight.stage().is_journaled;
            if is_journaled && self.has_row(flight).await == Ok(false) {
                flight.stage().is_journaled = false;
            }
        }
        self.drop_unwanted(group, sent);
    }

    /// Forgets the orders that no call waits for and the journal lacks. `sent` is their request, if that may still run.
    fn drop_unwanted(&self, group: &mut Group, sent: Option<&Request>) {
        if group.iter().all(|flight| is_wanted(flight)) {
            return;
        }
        sent.into_iter().for_each(|request| self.claims.abandon(request));
        // A request that may still run stays whole, so that its receipt finds its flights.
        if sent.is_none() || !group.iter().any(|flight| is_wanted(flight)) {
            for flight in group.extract_if(.., |flight| sent.is_some() || !is_wanted(flight)) {
                self.end(&flight, End::Dropped);
            }
        }
    }

    /// Sends a request that is no caller's order, and returns its receipt. It is not journaled.
    pub async fn run_errand(&self, draft: &Draft) -> Result<VerifiedReceipt, Error> {
        let until = Instant::now() + TIMEOUT;
        while Instant::now() < until {
            let request =
                self.signer.sign(self.claims.take().await?, &draft.operation, draft.trailer).await?;
            match self.client.submit(&request, TIMEOUT).await {
                Err(CalledOff(taker) | SequenceTaken(taker)) => self.claims.on_taken(&taker).await,
                sent => return Ok(sent?),
            }
        }
        Err(Error::Unavailable("other programs keep taking this client's sequences".into()))
    }

    /// Asks the ledger whether a tag is used, which takes an entry. If so, it returns the receipt, which points to the first use.
    pub async fn ask(&self, tag: epochal_protocol::KeyTag) -> Result<Option<VerifiedReceipt>, Error> {
        self.metrics.questions.inc();
        let question = Draft::plain(Operation::Void, Some(crate::tag::Trailer::asking(tag)));
        let receipt = self.run_errand(&question).await?;
        Ok(matches!(receipt.outcome(), Outcome::Repeated { .. }).then_some(receipt))
    }
}
