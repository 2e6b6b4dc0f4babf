//! Finding in the log the keys that the folder lacks, because it is new, behind, or another host's.

use std::io;
use std::time::Duration;

use epochal_protocol::{Operation, Request, RequestId, Sequence};
use futures_util::future::join_all;

use super::tag::Tag;
use super::{Likeness, Outbox, OutboxError};
use crate::durable::{read_if_any, replace_privately};
use crate::{Client, Error, Sequences, VerifiedReceipt};

const RECEIPTS_AT_ONCE: usize = 64;

impl Outbox {
    /// Reads the receipt of each used sequence that the outbox has not seen. If time runs out, the next call goes on from
    /// there.
    pub async fn catch_up(
        &self,
        client: &Client,
        used: Sequences,
        timeout: Duration,
    ) -> Result<(), OutboxError> {
        let since = read_if_any(&self.folder.join("since"))?.map_or(Ok(0), |bytes| {
            String::from_utf8_lossy(&bytes)
                .trim()
                .parse()
                .map_err(|_| io::Error::other("`since` is no sequence"))
        })?;
        self.create()?;
        let reading = tokio::time::timeout(timeout, self.read_receipts(client, since, used, timeout));
        reading.await.unwrap_or_else(|_| Err(self.behind("time ran out")))
    }

    async fn read_receipts(
        &self,
        client: &Client,
        since: u64,
        used: Sequences,
        timeout: Duration,
    ) -> Result<(), OutboxError> {
        let _alone = self.catching_up.lock().await;
        let mut end = used.next.max(used.floor);
        loop {
            let batch = Vec::from_iter(self.used.lock().load().unknown(since..end.0).take(RECEIPTS_AT_ONCE));
            let Some(&lowest) = batch.last() else { return Ok(()) };
            let receipts =
                join_all(batch.iter().map(|sequence| self.receipt(client, *sequence, timeout))).await;
            let mut has_found = false;
            for (sequence, receipt) in batch.into_iter().zip(receipts) {
                match receipt? {
                    Some(_) => has_found = true,
                    None if sequence < used.floor => return Err(self.lacks_receipt(sequence)),
                    None => {}
                }
            }
            // A gap may be half a million sequences wide, and no proof says where it ends.
            end = if has_found { lowest } else { used.floor };
        }
    }

    /// Stores the request that the log has under this key, as far as [`Self::catch_up`] has read. It fails if that is for
    /// another operation.
    pub async fn recall(
        &self,
        client: &Client,
        idempotency_key: &str,
        operation: &Operation,
        timeout: Duration,
    ) -> Result<(), OutboxError> {
        self.recall_after(client, idempotency_key, operation, None, timeout).await
    }

    pub(super) async fn recall_after(
        &self,
        client: &Client,
        idempotency_key: &str,
        operation: &Operation,
        lost: Option<&Request>,
        timeout: Duration,
    ) -> Result<(), OutboxError> {
        let (tag, path) = (Tag::of_key(idempotency_key), self.path_of(idempotency_key)?);
        let Some(sequence) = self.used.lock().find(tag) else { return Ok(()) };
        let saved =
            self.receipt(client, sequence, timeout).await?.ok_or_else(|| self.lacks_receipt(sequence))?;
        let (logged, _) = saved.entry.request().expect("a receipt is a request's");
        if Tag::of_request(logged) != Some(tag) {
            // The tag came from a history that a renewal of trust has given up.
            return Ok(());
        }
        self.locked(timeout, || {
            let own = self.read_request(&path, operation)?;
            let live = own.as_ref().filter(|own| Some(*own) != lost).map(|own| own.id().sequence);
            if live.is_some_and(|live| self.used.lock().knows(live)) {
                return Ok(());
            }
            match Likeness::of(logged, operation, &path)? {
                Likeness::Other if live.is_some() => return Ok(()),
                Likeness::Other => return Err(OutboxError::KeyReused(logged.clone())),
                Likeness::Unsure if own.is_none_or(|own| own.details() != logged.details()) => {
                    return Err(OutboxError::unsure_of(logged));
                }
                Likeness::Same | Likeness::Unsure => {}
            }
            // The next request takes the sequence of the one that is given up, which would otherwise stay a gap.
            if let Some(live) = live {
                self.write_reserved(self.reserved()?.iter().filter(|reserved| **reserved != live))?;
            }
            Ok(replace_privately(&path, logged.bytes())?)
        })
    }

    /// Tells the outbox of a receipt that it would otherwise have to fetch.
    pub fn note(&self, saved: &VerifiedReceipt) {
        if let Some((request, outcome)) = saved.entry.request()
            && request.id().sender == self.sender
        {
            self.used.lock().note(request, outcome);
        }
    }

    async fn receipt(
        &self,
        client: &Client,
        sequence: Sequence,
        timeout: Duration,
    ) -> Result<Option<VerifiedReceipt>, OutboxError> {
        match client.receipt(RequestId { sender: self.sender, sequence }, timeout).await {
            Ok(saved) => Ok(saved.inspect(|saved| self.note(saved))),
            Err(error @ (Error::Unknown { .. } | Error::Declined { .. })) => Err(self.behind(error)),
            Err(error) => Err(error.into()),
        }
    }

    fn lacks_receipt(&self, sequence: Sequence) -> OutboxError {
        self.behind(format_args!("no node gave the receipt of sequence {sequence}"))
    }

    fn behind(&self, why: impl std::fmt::Display) -> OutboxError {
        OutboxError::InDoubt(format!(
            "the outbox has yet to read all that {} has sent; try again with the same key, and it reads on ({why})",
            self.sender
        ))
    }
}
