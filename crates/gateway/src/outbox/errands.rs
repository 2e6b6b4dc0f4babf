//! Requests that no call waits for in the journal: questions, marks, imports, proofs and call-offs.

use epochal_client::Error::{CalledOff, SequenceTaken};
use epochal_client::VerifiedReceipt;
use epochal_protocol::{KeyTag, Operation, Outcome, Position, Refusal, Time};
use tokio::time::Instant;

use super::{Certainty, Outbox};
use crate::error::Error;
use crate::ledger::{TIMEOUT, is_missing};
use crate::signed::{Draft, Keyed, Signed};
use crate::tag::{CALLED_OFF, Trailer};

/// What came of an errand.
pub enum Ran {
    /// It ran, and has this receipt.
    Now(VerifiedReceipt),
    /// Its tag was used, by this sequence, as [`Outcome::Repeated`] gives it.
    Before(u64),
}

impl Outbox {
    /// Sends a request until it has run or its tag is found used. After an error it may yet run.
    pub async fn run_errand(&self, draft: &Draft) -> Result<Ran, Error> {
        self.run_errand_by(draft, None).await
    }

    /// The same with a deadline for a draft that has no tag, and so none of its own.
    pub async fn run_errand_by(&self, draft: &Draft, deadline: Option<Time>) -> Result<Ran, Error> {
        let (until, mut at_least) = (Instant::now() + TIMEOUT, Position(0));
        while Instant::now() < until {
            let request = match (draft.trailer, self.claims.key_file(), deadline) {
                (Some(Trailer { deadline, tag }), Some(file), _) => {
                    let checked = file.check(&[tag], at_least).await?;
                    if let Some(first) = checked.firsts[0] {
                        return Ok(Ran::Before(first));
                    }
                    let sequence = self.claims.take().await?;
                    self.signer
                        .sign_for_book(sequence, &draft.operation, deadline, (checked.through, &[tag]))
                        .await?
                }
                (None, _, Some(deadline)) => {
                    self.signer.sign_until(self.claims.take().await?, &draft.operation, deadline).await?
                }
                _ => self.signer.sign(self.claims.take().await?, &draft.operation, draft.trailer).await?,
            };
            match self.client.submit(&request, TIMEOUT).await {
                Err(CalledOff(taker) | SequenceTaken(taker)) => self.claims.on_taken(&taker).await,
                Err(error) if is_missing(&error) && self.claims.is_spent(&request).await => {}
                Err(error) => return Err(error.into()),
                Ok(receipt) => match receipt.outcome() {
                    Outcome::Repeated { first } => return Ok(Ran::Before(first.0)),
                    Outcome::Refused(Refusal::Behind) => at_least = receipt.entry.position,
                    Outcome::Refused(Refusal::KeysMoved) => self.claims.on_moved()?,
                    Outcome::Refused(why @ Refusal::TooManyKeyBooks) => {
                        return Err(Error::Unavailable(why.to_string()));
                    }
                    _ => return Ok(Ran::Now(receipt)),
                },
            }
        }
        Err(Error::Unavailable("other requests keep taking this one's sequence or key".into()))
    }

    /// The sequence that has used a tag, if any has. It takes an entry, unless the key file has the tag.
    ///
    /// A question for the key book also stops every request for that tag that was signed before it.
    pub async fn ask(&self, tag: KeyTag) -> Result<Option<u64>, Error> {
        self.ask_for(tag, Certainty::SoFar).await
    }

    /// The same. If the answer is to be final, the question tells the gateways on other stores so.
    pub(super) async fn ask_for(&self, tag: KeyTag, certainty: Certainty) -> Result<Option<u64>, Error> {
        let store = (certainty == Certainty::Final).then_some(self.claims.store);
        let question = Draft::plain(Operation::Void, Some(Trailer::asking(tag, store)));
        let receipt = match self.run_errand(&question).await? {
            Ran::Before(first) => return Ok(Some(first)),
            Ran::Now(receipt) => receipt,
        };
        self.metrics.questions.inc();
        match self.claims.key_file() {
            Some(file) => Ok(file.check(&[tag], receipt.entry.position).await?.firsts[0]),
            None => Ok(None),
        }
    }

    /// Ends a key unless it is used, even if it has an order on its way. It returns the request that has the key.
    pub async fn call_off(&self, key: &Keyed) -> Result<Signed, Error> {
        if let Some(seat) = self.flights.watch(key) {
            seat.flight.stage().is_called_off = true;
        }
        let aliases = self.gate.pass().await?.aliases(self.tags(), key);
        let ran = match self.ask_any(&aliases, Certainty::SoFar).await? {
            Some(alias) => return self.first_under_an_alias(key, alias).await?,
            None => self.run_errand(&Draft::ending(key.tag, CALLED_OFF)).await?,
        };
        match ran {
            Ran::Now(receipt) => Ok(Signed::read_from(&receipt)),
            Ran::Before(first) => self.first_of(key, (key.tag.whole, first)).await,
        }
    }
}
