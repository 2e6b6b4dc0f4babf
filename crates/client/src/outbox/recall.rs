//! Finding in the log the keys that the folder lacks, because it is new, behind, or another host's.

use std::time::Duration;
use std::{fs, io};

use epochal_protocol::{Operation, Request, RequestId, Sequence};
use futures_util::future::join_all;

use super::tag::{Place, Tag};
use super::{Likeness, Outbox, OutboxError};
use crate::durable::{read_if_any, replace_privately};
use crate::{Client, Code, Error, Sequences, VerifiedReceipt};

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
        if self.sequence_in("began")?.is_none() {
            self.locked(timeout, || Ok(self.begin(used)?))?;
        }
        let since = self.sequence_in("since")?.map_or(0, |since| since.0);
        let reading = tokio::time::timeout(timeout, self.read_receipts(client, since, used, timeout));
        let mut result = reading.await.unwrap_or_else(|_| Err(self.behind("time ran out")));
        if let Err(OutboxError::InDoubt(why)) = &mut result
            && let Some(unread) = self.used.lock().unknown(since..used.floor.0).next()
        {
            *why += &format!(
                "; if the receipt of sequence {unread} is gone for good, and the folder has lost no key up to there, \
                 write {} into {}",
                unread.next(),
                self.folder.join("since").display()
            );
        }
        result
    }

    /// Records the sequence from which this folder's requests have tags.
    fn begin(&self, used: Sequences) -> io::Result<()> {
        if self.sequence_in("began")?.is_some() {
            return Ok(());
        }
        self.keep_last_floor()?;
        self.write_sequence("began", used.next.max(used.floor))
    }

    /// Call it before any reservation is dropped.
    ///
    /// A folder that has requests and has not begun is an earlier release's, and knows its keys as far as its last signing. Its
    /// lowest reservation is the floor of that moment, so even an old backup still reads all that came after it.
    pub(super) fn keep_last_floor(&self) -> io::Result<()> {
        let is_request = |file: fs::DirEntry| file.path().extension().is_some_and(|it| it == "request");
        if self.sequence_in("began")?.is_none()
            && self.sequence_in("since")?.is_none()
            && let Some(&floor) = self.reserved()?.first()
            && fs::read_dir(&self.folder)?.flatten().any(is_request)
        {
            self.write_sequence("since", floor)?;
        }
        Ok(())
    }

    fn write_sequence(&self, name: &str, sequence: Sequence) -> io::Result<()> {
        replace_privately(&self.folder.join(name), format!("{sequence}\n").as_bytes())
    }

    fn sequence_in(&self, name: &str) -> io::Result<Option<Sequence>> {
        let bytes = read_if_any(&self.folder.join(name))?;
        let parsed = bytes.map(|bytes| String::from_utf8_lossy(&bytes).trim().parse()).transpose();
        parsed.map_err(|_| io::Error::other(format!("`{name}` is no sequence")))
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
            let reads =
                batch.iter().map(|sequence| self.receipt(client, *sequence, *sequence < used.floor, timeout));
            join_all(reads).await.into_iter().try_for_each(|read| read.map(drop))?;
            let has_found = batch.iter().any(|sequence| self.used.lock().knows(*sequence));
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
        let path = self.path_of(idempotency_key)?;
        let by_nonce = self.logged(client, idempotency_key, Place::Nonce, timeout).await?;
        let is_certain = by_nonce.is_some();
        let logged = match by_nonce {
            None => self.logged(client, idempotency_key, Place::Reference, timeout).await?,
            found => found,
        };
        let Some(logged) = &logged else { return Ok(()) };
        self.locked(timeout, || {
            let own = self.read_request(&path, operation)?;
            let live = own.as_ref().filter(|own| Some(*own) != lost).map(|own| own.id().sequence);
            if live.is_some_and(|live| self.used.lock().knows(live)) {
                return Ok(());
            }
            match Likeness::of(logged, operation, &path)? {
                Likeness::Other if !is_certain => return Ok(()),
                _ if !is_certain => return Err(OutboxError::untagged(logged)),
                Likeness::Other => return Err(OutboxError::used_for(logged, live)),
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

    /// Whether some request under this key has an entry.
    pub(super) async fn is_logged(
        &self,
        client: &Client,
        idempotency_key: &str,
        timeout: Duration,
    ) -> Result<bool, OutboxError> {
        self.catch_up(client, client.sequences(self.sender, timeout).await?, timeout).await?;
        Ok(self.logged(client, idempotency_key, Place::Nonce, timeout).await?.is_some())
    }

    /// The first request that has the key's tag in that place. A reference counts only from before the folder began.
    async fn logged(
        &self,
        client: &Client,
        idempotency_key: &str,
        place: Place,
        timeout: Duration,
    ) -> Result<Option<Request>, OutboxError> {
        let tag = Tag::of_key(idempotency_key);
        let Some(sequence) = self.used.lock().find(place, tag) else { return Ok(None) };
        if place == Place::Reference && self.sequence_in("began")?.is_some_and(|began| began <= sequence) {
            return Ok(None);
        }
        let saved = self
            .receipt(client, sequence, true, timeout)
            .await?
            .ok_or_else(|| self.lacks_receipt(sequence))?;
        let (logged, _) = saved.entry.request().expect("a receipt is a request's");
        // The tag may have come from a history that a renewal of trust has given up.
        Ok((place.tag_of(logged) == Some(tag)).then(|| logged.clone()))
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
        is_used: bool,
        timeout: Duration,
    ) -> Result<Option<VerifiedReceipt>, OutboxError> {
        match client.receipt(RequestId { sender: self.sender, sequence }, timeout).await {
            Ok(None) if is_used => Err(self.lacks_receipt(sequence)),
            Ok(saved) => Ok(saved.inspect(|saved| self.note(saved))),
            // Whoever may read a sender's sequences is refused only its proofs and netted sets, which pay nothing anew.
            Err(Error::Declined { code: Code::Forbidden, .. }) => {
                if is_used {
                    self.used.lock().pass_over(sequence);
                }
                Ok(None)
            }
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
