//! The first request under a key, which the ledger names from protocol version 3 on.
//!
//! It executes only the first request with a tag, and answers any other as [repeated](Outcome::Repeated). So a void with the tag
//! calls a key off for good. A late one uses no key up, and is how an outbox asks what a key has.

use std::time::Duration;
use std::{fs, io};

use epochal_protocol::{Operation, Outcome, Request, RequestId, Sequence, Time};

use super::tag::Tag;
use super::{MAX_RACES, Outbox, OutboxError, is_absent, key_of, likeness, lost_every_race, unknown};
use crate::durable::{read_if_any, replace_privately};
use crate::signer::{KeyMark, sign_marked};
use crate::{Client, Error, VerifiedReceipt};

impl Client {
    /// The receipt that a [repeated](Outcome::Repeated) request's points to. Any other receipt is returned as it is.
    pub async fn first_receipt(
        &self,
        saved: VerifiedReceipt,
        timeout: Duration,
    ) -> Result<VerifiedReceipt, Error> {
        let &Outcome::Repeated { first } = saved.outcome() else { return Ok(saved) };
        if let Some(old) = first.0.checked_sub(Outcome::INHERITED) {
            return Err(unknown(format!(
                "sequence {old} of an earlier network used the idempotency key before the export; read its receipt in \
                 that log"
            )));
        }
        let found = self.receipt(RequestId { sequence: first, ..saved.request().id() }, timeout).await;
        found.and_then(|found| found.ok_or_else(|| unknown("no node gave it"))).map_err(|error| match error {
            Error::Unknown { reason, .. } => unknown(format!(
                "sequence {first} has used the idempotency key, and its receipt cannot be read: {reason}"
            )),
            error => error,
        })
    }
}

impl Outbox {
    /// Stores the request that the ledger has under this key, and returns its receipt. Call [`Self::catch_up`] first.
    ///
    /// To ask takes a sequence and an entry, so it is only for a caller that may not simply send its order.
    pub async fn ask_ledger(
        &self,
        client: &Client,
        idempotency_key: &str,
        timeout: Duration,
    ) -> Result<Option<VerifiedReceipt>, OutboxError> {
        if !self.ledger_keeps_keys()? {
            return Ok(None);
        }
        // No two questions are alike, so none is answered with an earlier one's receipt.
        let long_ago = Time(getrandom::u64().expect("the operating system has randomness") >> 16);
        let first = match self.void_key(client, idempotency_key, Some(long_ago), timeout).await {
            Err(error @ (OutboxError::Call(Error::Declined { .. }) | OutboxError::Sign(_))) => {
                return Err(OutboxError::InDoubt(format!("the ledger could not be asked: {error}")));
            }
            first => first?,
        };
        if first.request().operation() != Operation::Void {
            self.adopt(idempotency_key, first.request(), timeout)?;
        }
        Ok((first.request().deadline() != Some(long_ago)).then_some(first))
    }

    /// The stored orders that were signed under this sequence, and their idempotency keys.
    pub fn signed_under(&self, sequence: Sequence) -> io::Result<Vec<(String, Request)>> {
        if is_absent(&self.folder) {
            return Ok(Vec::new());
        }
        self.find_stored(|stored| stored.id().sequence == sequence && stored.operation() != Operation::Void)
    }

    /// A void that is meant only for this request's key, if the request has a tag.
    pub fn void_of(&self, stored: &Request) -> Result<Option<Request>, OutboxError> {
        let Some(tag) = stored.tag() else { return Ok(None) };
        Ok(Some(sign_marked(
            &self.key,
            self.network,
            stored.id(),
            &Operation::Void,
            None,
            KeyMark::Tag(tag),
        )?))
    }

    /// Ends a key whose stored request this void has [called off](Request::calls_off), unless another request has used it.
    ///
    /// Returns the receipt of the key's first request. The key is called off if that is a void.
    pub async fn end_key(
        &self,
        client: &Client,
        idempotency_key: &str,
        void: VerifiedReceipt,
        timeout: Duration,
    ) -> Result<VerifiedReceipt, OutboxError> {
        self.catch_up(client, timeout).await?;
        if let Some(first) = self.with_nonce(client, idempotency_key, timeout).await? {
            Ok(first)
        } else if void.request().tag().is_none() && self.ledger_keeps_keys()? {
            self.void_key(client, idempotency_key, None, timeout).await
        } else {
            Ok(client.first_receipt(void, timeout).await?)
        }
    }

    /// Returns each such request with its key. It reads the whole folder, so it is only for what is rare.
    pub(super) fn find_stored(
        &self,
        is_sought: impl Fn(&Request) -> bool,
    ) -> io::Result<Vec<(String, Request)>> {
        let mut found = Vec::new();
        for file in fs::read_dir(&self.folder)? {
            let path = file?.path();
            if let Some(key) = key_of(&path)
                && let Some(Ok(stored)) = read_if_any(&path)?.map(|bytes| Request::parse(bytes.into()))
                && is_sought(&stored)
            {
                found.push((key, stored));
            }
        }
        Ok(found)
    }

    /// What becomes of a key whose request was sent, given the entry that has that request's sequence.
    pub(super) async fn conclude(
        &self,
        client: &Client,
        idempotency_key: &str,
        sent: &Request,
        answer: Result<VerifiedReceipt, Error>,
        timeout: Duration,
    ) -> Result<VerifiedReceipt, OutboxError> {
        let is_of_key = |taker: &Request| {
            taker.nonce() == Some(Tag::of_key(idempotency_key).0) && taker.operation() != Operation::Void
        };
        let first = match answer {
            Ok(own) => client.first_receipt(own, timeout).await?,
            Err(Error::SequenceTaken(taker)) if is_of_key(taker.request()) => {
                client.first_receipt(*taker, timeout).await?
            }
            Err(Error::CalledOff(void)) => self.end_key(client, idempotency_key, *void, timeout).await?,
            Err(error) => return Err(error.into()),
        };
        if first.request() == sent {
            return Ok(first);
        }
        if first.request().operation() == Operation::Void && sent.operation() != Operation::Void {
            return Err(Error::CalledOff(first.into()).into());
        }
        self.adopt(idempotency_key, first.request(), timeout)?;
        Err(Error::SequenceTaken(first.into()).into())
    }

    /// Whether a stored request is the key's first, as far as the ledger can tell.
    pub(super) async fn is_first(
        &self,
        client: &Client,
        stored: &Request,
        timeout: Duration,
    ) -> Result<bool, OutboxError> {
        let is_executed = |saved: VerifiedReceipt| {
            saved.request() == stored && !matches!(saved.outcome(), Outcome::Repeated { .. })
        };
        Ok(stored.tag().is_none() || client.receipt(stored.id(), timeout).await?.is_some_and(is_executed))
    }

    /// Sends a void with the key's tag under a new sequence. Returns the receipt of the key's first request, or else the void's.
    async fn void_key(
        &self,
        client: &Client,
        idempotency_key: &str,
        until: Option<Time>,
        timeout: Duration,
    ) -> Result<VerifiedReceipt, OutboxError> {
        for _ in 0..=MAX_RACES {
            let sequence = self.free_sequence(client.sequences(self.sender, timeout).await?)?;
            let void = self.sign(Some(idempotency_key), sequence, &Operation::Void, until)?;
            match client.submit(&void, timeout).await {
                Err(Error::SequenceTaken(_)) => {}
                answer => return Ok(client.first_receipt(answer?, timeout).await?),
            }
        }
        Err(lost_every_race().into())
    }

    /// Stores the key's first request in place of the folder's own.
    fn adopt(&self, idempotency_key: &str, first: &Request, timeout: Duration) -> Result<(), OutboxError> {
        let path = self.path_of(idempotency_key)?;
        self.locked(timeout, || {
            let own = read_if_any(&path)?.and_then(|bytes| Request::parse(bytes.into()).ok());
            own.iter().try_for_each(|own| self.release(own.id().sequence))?;
            // With no file of digests, another's sealed details would pass for those of an earlier release's request.
            let digests = likeness::digests_beside(&path);
            if first.details().is_some()
                && first.details() != own.and_then(|own| own.details())
                && is_absent(&digests)
            {
                replace_privately(&digests, &[])?;
            }
            Ok(replace_privately(&path, first.bytes())?)
        })
    }
}
