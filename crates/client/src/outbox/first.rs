//! The first request under a key, which the ledger names from protocol version 3 on.
//!
//! It executes only the first request with a tag, and answers any other as [repeated](Outcome::Repeated). So a void with the tag
//! calls a key off for good. A late one uses no key up, and is how an outbox asks what a key has.

use std::time::Duration;
use std::{fs, io};

use epochal_protocol::{KeyTag, Operation, Outcome, Request, RequestId, Sequence, Time};

use super::{Outbox, OutboxError, Races, first_free, is_absent, key_of, reserved_in, tag_of, unknown};
use crate::durable::{read_if_any, replace_privately};
use crate::imported::{UNREAD, sequence_imported_by};
use crate::record_lock::lock_timeout;
use crate::signer::sign_tagged;
use crate::{Client, Code, Error, Sequences, VerifiedReceipt};

impl Client {
    /// The receipt that a [repeated](Outcome::Repeated) request's points to, or an [import's](crate::import_operation). Any other
    /// receipt is returned as it is.
    pub async fn first_receipt(
        &self,
        saved: VerifiedReceipt,
        timeout: Duration,
    ) -> Result<VerifiedReceipt, Error> {
        let claim = match *saved.outcome() {
            Outcome::Repeated { first } if first.0 >= Outcome::INHERITED => {
                return Err(unknown(format!(
                    "sequence {} of an earlier network used the idempotency key before the export; read its receipt in \
                     that log and, if it is an import's, which is always refused, that of the sequence which it names",
                    first.0 - Outcome::INHERITED
                )));
            }
            Outcome::Repeated { first } => self.receipt_named_by(&saved, first, timeout).await?,
            _ => saved,
        };
        match sequence_imported_by(claim.request()) {
            None => Ok(claim),
            Some(Sequence(old @ UNREAD..)) => Err(unknown(format!(
                "the idempotency key was signed as sequence {} of an earlier network, or of a part of the log that its \
                 import could not read; look there for that receipt",
                old - UNREAD
            ))),
            Some(old) => self.receipt_named_by(&claim, old, timeout).await,
        }
    }

    async fn receipt_named_by(
        &self,
        later: &VerifiedReceipt,
        first: Sequence,
        timeout: Duration,
    ) -> Result<VerifiedReceipt, Error> {
        let found = self.receipt(RequestId { sequence: first, ..later.request().id() }, timeout).await;
        found.and_then(|found| found.ok_or_else(|| unknown("no node gave it"))).map_err(|error| match error {
            Error::Unknown { reason, .. } => unknown(format!(
                "sequence {first} has used the idempotency key, and its receipt cannot be read: {reason}"
            )),
            error => error,
        })
    }
}

impl Outbox {
    /// Stores the request that the ledger has under this key, and returns its receipt.
    ///
    /// To ask takes a sequence and an entry, so it is only for a caller that may not simply send its order.
    pub async fn ask_ledger(
        &self,
        client: &Client,
        idempotency_key: &str,
        timeout: Duration,
    ) -> Result<Option<VerifiedReceipt>, OutboxError> {
        self.get_ready(client, timeout).await?;
        self.check_other_networks(idempotency_key)?;
        if let Some(first) = self.receipt_of_half(client, idempotency_key, timeout).await? {
            return Ok(Some(first));
        }
        let long_ago = long_ago();
        let question = self
            .send_void(client, tag_of(idempotency_key), Some(long_ago), timeout)
            .await
            .map_err(unasked)?;
        let first = client.first_receipt(question, timeout).await.map_err(|error| unasked(error.into()))?;
        if first.request().operation() != Operation::Void {
            self.adopt(idempotency_key, first.request(), timeout)?;
        }
        Ok((first.request().deadline() != Some(long_ago)).then_some(first))
    }

    /// The receipt of the first request with this tag, if the ledger has it. To ask takes a sequence and an entry.
    pub async fn ask_about(
        &self,
        client: &Client,
        tag: KeyTag,
        timeout: Duration,
    ) -> Result<Option<VerifiedReceipt>, OutboxError> {
        let question = self.send_void(client, tag, Some(long_ago()), timeout).await.map_err(unasked)?;
        if !matches!(question.outcome(), Outcome::Repeated { .. }) {
            return Ok(None);
        }
        client.first_receipt(question, timeout).await.map(Some).map_err(|error| unasked(error.into()))
    }

    /// The stored orders that were signed under this sequence, and their idempotency keys. It reads the whole folder.
    pub fn signed_under(&self, sequence: Sequence) -> io::Result<Vec<(String, Request)>> {
        let mut found = Vec::new();
        if is_absent(&self.folder) {
            return Ok(found);
        }
        for file in fs::read_dir(&self.folder)? {
            let path = file?.path();
            if let Some(key) = key_of(&path)
                && let Some(Ok(stored)) = read_if_any(&path)?.map(|bytes| Request::parse(bytes.into()))
                && stored.id().sequence == sequence
                && stored.operation() != Operation::Void
            {
                found.push((key, stored));
            }
        }
        Ok(found)
    }

    /// A void that is meant only for this request's key, if the request has a tag.
    pub fn void_of(&self, stored: &Request) -> Result<Option<Request>, OutboxError> {
        let Some(tag) = stored.tag() else { return Ok(None) };
        let key = self.hurried(&self.key, lock_timeout());
        Ok(Some(sign_tagged(&key, self.network, stored.id(), &Operation::Void, None, tag)?))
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
        let first = match void.request().tag() {
            Some(_) => client.first_receipt(void, timeout).await?,
            None => void,
        };
        if first.request().operation() != Operation::Void {
            return Ok(first);
        }
        // A void proves nothing until the import has ended, since the key may have paid with no tag.
        if let Some(paid) = self.receipt_of_half(client, idempotency_key, timeout).await? {
            return Ok(paid);
        }
        if first.request().tag().is_some() {
            return Ok(first);
        }
        let void = self.send_void(client, tag_of(idempotency_key), None, timeout).await?;
        Ok(client.first_receipt(void, timeout).await?)
    }

    /// Calls a key off for every host, unless a request has used it. The folder need not have the key.
    ///
    /// Returns the receipt of the key's first request. The key is called off if that is a void.
    pub async fn call_off(
        &self,
        client: &Client,
        idempotency_key: &str,
        timeout: Duration,
    ) -> Result<VerifiedReceipt, OutboxError> {
        let path = self.path_of(idempotency_key)?;
        self.get_ready(client, timeout).await?;
        self.check_other_networks(idempotency_key)?;
        if let Some(first) = self.receipt_of_half(client, idempotency_key, timeout).await? {
            return Ok(first);
        }
        // The void takes a stored request's sequence if it can, since that would otherwise stay a gap.
        if let Some(stored) = self.locked(timeout, || self.read_sound(&path))? {
            let void =
                self.sign(Some(idempotency_key), stored.id().sequence, &Operation::Void, None, timeout)?;
            match client.submit(&void, timeout).await {
                Err(Error::SequenceTaken(taker)) if *taker.request() == stored => {
                    return Ok(client.first_receipt(*taker, timeout).await?);
                }
                // A credential that only pays may not read every receipt, and the void below needs none.
                Err(Error::SequenceTaken(_) | Error::Declined { code: Code::Forbidden, .. }) => {}
                answer => return Ok(client.first_receipt(answer?, timeout).await?),
            }
        }
        let void = self.send_void(client, tag_of(idempotency_key), None, timeout).await?;
        Ok(client.first_receipt(void, timeout).await?)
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
        let mut first = match answer {
            Ok(own) => client.first_receipt(own, timeout).await?,
            Err(Error::SequenceTaken(taker)) if is_order_of(idempotency_key, taker.request()) => {
                client.first_receipt(*taker, timeout).await?
            }
            Err(Error::CalledOff(void)) => *void,
            Err(error) => return Err(error.into()),
        };
        let is_void = |first: &VerifiedReceipt| {
            first.request().operation() == Operation::Void && sent.operation() != Operation::Void
        };
        if is_void(&first) {
            first = self.end_key(client, idempotency_key, first, timeout).await?;
        }
        self.questions.lock().forget(idempotency_key);
        if first.request() == sent {
            return Ok(first);
        }
        if is_void(&first) {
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
        // Release 486dc0ef takes an import's request for the key's first, and stores it.
        Ok(sequence_imported_by(stored).is_none()
            && client.receipt(stored.id(), timeout).await?.is_some_and(is_executed))
    }

    /// Sends a void with that tag under a new sequence, and returns its own receipt.
    pub(super) async fn send_void(
        &self,
        client: &Client,
        tag: KeyTag,
        until: Option<Time>,
        timeout: Duration,
    ) -> Result<VerifiedReceipt, OutboxError> {
        let mut races = Races::within(timeout);
        loop {
            let used = client.sequences(self.sender, timeout).await?;
            let mut claim = Claim::new(self, used)?;
            let id = RequestId { sender: self.sender, sequence: claim.sequence };
            let void = sign_tagged(
                &self.hurried(&self.key, timeout),
                self.network,
                id,
                &Operation::Void,
                until,
                tag,
            )?;
            let answer = client.submit(&void, timeout).await;
            claim.is_used = matches!(answer, Ok(_) | Err(Error::SequenceTaken(_)));
            if !matches!(answer, Err(Error::SequenceTaken(_))) {
                return Ok(answer?);
            }
            races.lose()?;
        }
    }

    /// Stores the key's first request in place of the folder's own.
    pub(super) fn adopt(
        &self,
        idempotency_key: &str,
        first: &Request,
        timeout: Duration,
    ) -> Result<(), OutboxError> {
        let path = self.path_of(idempotency_key)?;
        self.locked(timeout, || {
            let own = read_if_any(&path)?.and_then(|bytes| Request::parse(bytes.into()).ok());
            own.iter().try_for_each(|own| self.release(own.id().sequence))?;
            Ok(replace_privately(&path, first.bytes())?)
        })
    }
}

/// Keeps the outbox's other calls off a void's sequence. If that may be unused at the end, they get it back, and so leave no gap.
struct Claim<'a> {
    outbox: &'a Outbox,
    sequence: Sequence,
    is_used: bool,
}

impl<'a> Claim<'a> {
    fn new(outbox: &'a Outbox, used: Sequences) -> io::Result<Self> {
        let (reserved, mut questions) = (reserved_in(&outbox.folder)?, outbox.questions.lock());
        questions.sequences = questions.sequences.split_off(&used.floor);
        let sequence = first_free(&reserved, &questions.sequences, used);
        questions.sequences.insert(sequence);
        Ok(Self { outbox, sequence, is_used: false })
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        if !self.is_used {
            self.outbox.questions.lock().sequences.remove(&self.sequence);
        }
    }
}

/// The deadline of a void that only asks. No two questions are alike, so none is answered with an earlier one's receipt.
pub(super) fn long_ago() -> Time {
    Time(getrandom::u64().expect("the operating system has randomness") >> 16)
}

/// A question that fails leaves the key in doubt, even if an order that failed so would not.
pub(super) fn unasked(error: OutboxError) -> OutboxError {
    match error {
        OutboxError::Call(Error::Declined { .. }) | OutboxError::Sign(_) => {
            OutboxError::InDoubt(format!("the ledger could not be asked: {error}"))
        }
        error => error,
    }
}

/// Whether the request is no void, and has the key's tag. Under protocol version 2, its nonce was the first half of that.
pub(super) fn is_order_of(idempotency_key: &str, request: &Request) -> bool {
    request.nonce().is_some_and(|nonce| tag_of(idempotency_key).0.starts_with(&nonce))
        && request.operation() != Operation::Void
}
