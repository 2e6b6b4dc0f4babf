//! Finding in the log the keys that the ledger does not keep: those of earlier releases, and those from before protocol version 3.
//!
//! A folder may lack them because it is new, behind, or another host's. Once the ledger keeps keys, the search has a fixed end.

use std::ops::Range;
use std::time::Duration;
use std::{fs, io};

use epochal_protocol::limits::SEQUENCE_WINDOW;
use epochal_protocol::{Operation, Request, RequestId, Sequence, TagsKept};
use futures_util::future::join_all;

use super::tag::{Place, Tag, is_answer, is_peculiar};
use super::{Likeness, Outbox, OutboxError, advice_to_skip, file_name, is_absent, unknown};
use crate::durable::{read_if_any, replace_privately};
use crate::{Client, Code, Error, Sequences, SigningKey, VerifiedReceipt};

const RECEIPTS_AT_ONCE: usize = 64;

impl Outbox {
    /// Returns the sender's sequences, after it has read each receipt that may show a key which neither the folder nor the ledger
    /// has. If time runs out, the next call goes on from there.
    pub async fn catch_up(&self, client: &Client, timeout: Duration) -> Result<Sequences, OutboxError> {
        let (used, kept) = client.sequences_and_tags(self.sender, timeout).await?;
        self.search(client, used, kept, timeout).await.map(|()| used)
    }

    pub(super) async fn search(
        &self,
        client: &Client,
        used: Sequences,
        kept: TagsKept,
        timeout: Duration,
    ) -> Result<(), OutboxError> {
        let next = used.next.max(used.floor);
        if self.sequence_in("began")?.is_none() {
            self.locked(timeout, || Ok(self.begin(used)?))?;
        }
        if kept != TagsKept::NotYet && !self.ledger_keeps_keys()? {
            self.locked(timeout, || Ok(self.end_search(next, kept)?))?;
        }
        let end = self.sequence_in("ended")?.unwrap_or(next).min(next);
        let since = self.sequence_in("since")?.unwrap_or_default().0;
        let reading =
            tokio::time::timeout(timeout, self.read_receipts(client, since..end.0, used.floor, timeout));
        let (why, is_gone) = match reading.await {
            Ok(Err(OutboxError::Call(error @ Error::Unknown { code, .. }))) => {
                (error.to_string(), code == Some(Code::HistoryMissing))
            }
            Ok(Err(OutboxError::Call(error @ Error::Declined { .. }))) => (error.to_string(), false),
            Ok(result) => return result,
            Err(_) => ("time ran out".into(), false),
        };
        let unread = self.used.lock().unknown(since..end.min(used.floor).0).next();
        let advice = match unread {
            // Only a release that is older than the network itself could have left a key there, or else another folder.
            Some(unread)
                if is_gone && (kept == TagsKept::Always || Some(unread) < self.sequence_in("known")?) =>
            {
                return self.locked(timeout, || Ok(self.write_sequence("since", unread.next())?));
            }
            Some(unread) => format!(
                "; if the receipt of sequence {unread} is gone for good, {}",
                advice_to_skip(unread, &self.folder)
            ),
            None => String::new(),
        };
        Err(OutboxError::InDoubt(format!(
            "the outbox has yet to read all that {} has sent; try again with the same key, and it reads on ({why}){advice}",
            self.sender
        )))
    }

    /// Whether the folder has seen that it does.
    pub(super) fn ledger_keeps_keys(&self) -> io::Result<bool> {
        Ok(self.sequence_in("ended")?.is_some())
    }

    /// Fixes how far the log is read, now that the ledger keeps keys.
    ///
    /// What was signed before a move may yet get any sequence of the window.
    fn end_search(&self, next: Sequence, kept: TagsKept) -> io::Result<()> {
        if kept == TagsKept::Always {
            return self.write_sequence("ended", next);
        }
        self.write_sequence("ended", Sequence(next.0 + SEQUENCE_WINDOW))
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
    /// lowest reservation is the floor of that moment, so even an old backup doubts a like payment that came after it.
    pub(super) fn keep_last_floor(&self) -> io::Result<()> {
        let is_request = |file: fs::DirEntry| file.path().extension().is_some_and(|it| it == "request");
        if self.sequence_in("began")?.is_none()
            && self.sequence_in("known")?.is_none()
            && let Some(&floor) = self.reserved()?.first()
            && fs::read_dir(&self.folder)?.flatten().any(is_request)
        {
            self.write_sequence("known", floor)?;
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
        Range { start, mut end }: Range<u64>,
        floor: Sequence,
        timeout: Duration,
    ) -> Result<(), OutboxError> {
        let _alone = self.catching_up.lock().await;
        loop {
            let batch = Vec::from_iter(self.used.lock().load().unknown(start..end).take(RECEIPTS_AT_ONCE));
            let Some(&lowest) = batch.last() else { return Ok(()) };
            // Each read ends before the search does, so that it can say why it failed.
            let reads =
                batch.iter().map(|sequence| self.receipt(client, *sequence, *sequence < floor, timeout / 2));
            join_all(reads).await.into_iter().try_for_each(|read| read.map(drop))?;
            let has_found = batch.iter().any(|sequence| self.used.lock().knows(*sequence));
            end = if has_found {
                lowest.0
            } else {
                self.start_of_gap(client, floor.0.max(start)..lowest.0, timeout / 2).await?
            };
        }
    }

    /// Where the unused sequences at the top of the range begin. It bisects, since no proof says where a gap ends.
    async fn start_of_gap(
        &self,
        client: &Client,
        mut range: Range<u64>,
        timeout: Duration,
    ) -> Result<u64, Error> {
        let mut from = range.start;
        while !range.is_empty() {
            let id = RequestId { sender: self.sender, sequence: Sequence(from) };
            match client.receipt_through(id, Sequence(range.end - 1), timeout).await {
                Ok(None) => range.end = from,
                Ok(Some(_)) | Err(Error::Declined { code: Code::Forbidden, .. }) => range.start = from + 1,
                Err(error) => return Err(error),
            }
            from = range.start.midpoint(range.end);
        }
        Ok(range.end)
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
        if is_absent(&path) {
            self.check_other_networks(idempotency_key)?;
        }
        let by_nonce = self.with_nonce(client, idempotency_key, timeout).await?;
        let is_certain = by_nonce.is_some();
        let logged = match by_nonce {
            None => self.like_payment(client, idempotency_key, operation, timeout).await?,
            found => found,
        };
        let Some(logged) = logged.as_ref().map(VerifiedReceipt::request) else { return Ok(()) };
        self.locked(timeout, || {
            let own = self.read_request(&path, operation)?;
            let live = own.as_ref().filter(|own| Some(*own) != lost).map(|own| own.id().sequence);
            if live.is_some_and(|live| self.used.lock().knows(live)) {
                return Ok(());
            }
            match Likeness::of(logged, operation, &path)? {
                Likeness::Other if !is_certain => return Ok(()),
                _ if !is_certain => return Err(OutboxError::untagged(logged, &self.folder)),
                Likeness::Other => return Err(OutboxError::used_for(logged, live)),
                Likeness::Unsure if own.is_none_or(|own| own.details() != logged.details()) => {
                    return Err(OutboxError::unsure_of(logged));
                }
                Likeness::Same | Likeness::Unsure => {}
            }
            live.map(|live| self.release(live)).transpose()?;
            Ok(replace_privately(&path, logged.bytes())?)
        })
    }

    /// An export carries no key that has no tag, so only the sender's folder for the old network knows those.
    fn check_other_networks(&self, idempotency_key: &str) -> Result<(), OutboxError> {
        let (sender, name) = (format!("-{}", self.sender).replace(':', "-"), file_name(idempotency_key)?);
        for folder in fs::read_dir(self.folder.with_file_name("."))? {
            let folder = self.folder.with_file_name(folder?.file_name());
            if folder != self.folder
                && folder.to_string_lossy().ends_with(&sender)
                && folder.join(&name).exists()
            {
                return Err(OutboxError::elsewhere(&folder.join(name)));
            }
        }
        Ok(())
    }

    /// The first request that has the key's nonce.
    pub(super) async fn with_nonce(
        &self,
        client: &Client,
        idempotency_key: &str,
        timeout: Duration,
    ) -> Result<Option<VerifiedReceipt>, Error> {
        let tag = Tag::of_key(idempotency_key);
        let sequence = self.used.lock().find(Place::Nonce, tag).next();
        // The tag may have come from a history that a renewal of trust has given up.
        Ok(self
            .logged(client, sequence, timeout)
            .await?
            .filter(|logged| logged.request().nonce() == Some(tag.0)))
    }

    /// The last request for this payment that shows no key, unless the folder has it under some key. Of answers, it is the
    /// first that the folder lacks, so that a `since` just above it hides no other.
    ///
    /// Programs may repeat a payment that is not [peculiar](is_peculiar), so that counts only where the folder may have lost its own.
    async fn like_payment(
        &self,
        client: &Client,
        idempotency_key: &str,
        operation: &Operation,
        timeout: Duration,
    ) -> Result<Option<VerifiedReceipt>, OutboxError> {
        let Some(tag) = Tag::of_payment(operation) else { return Ok(None) };
        let bound = |name| self.sequence_in(name).map(Option::unwrap_or_default);
        let past = match is_peculiar(idempotency_key, operation) {
            true => bound("since")?..Sequence(u64::MAX),
            false => bound("since")?.max(bound("known")?)..bound("began")?,
        };
        let like = Vec::from_iter(self.used.lock().find(Place::Payment, tag).filter(|it| past.contains(it)));
        let is_answer = is_answer(operation);
        for &sequence in &like[if is_answer { 0 } else { like.len().saturating_sub(1) }..] {
            if let Some(logged) = self.logged(client, Some(sequence), timeout).await?
                && !(is_answer && self.has_keys_nonce(logged.request()))
                && self.find_stored(|stored| stored == logged.request())?.is_empty()
            {
                return Ok(Some(logged));
            }
        }
        Ok(None)
    }

    /// Only an external key signs a random nonce, and a key that this process can read is not one.
    fn has_keys_nonce(&self, request: &Request) -> bool {
        request.nonce().is_some()
            && matches!(self.key, SigningKey::Local(_))
            && request.key() == self.key.public()
    }

    async fn logged(
        &self,
        client: &Client,
        sequence: Option<Sequence>,
        timeout: Duration,
    ) -> Result<Option<VerifiedReceipt>, Error> {
        let Some(sequence) = sequence else { return Ok(None) };
        let saved = self.receipt(client, sequence, true, timeout).await.map_err(|error| match error {
            Error::Declined { .. } => unknown(error),
            error => error,
        });
        Ok(Some(saved?.ok_or_else(|| lacks_receipt(sequence))?))
    }

    /// Tells the outbox of a receipt that it would otherwise have to fetch. The ledger remembers those with a tag.
    pub fn note(&self, saved: &VerifiedReceipt) {
        if saved.request().id().sender == self.sender && saved.request().tag().is_none() {
            self.used.lock().note(saved.request(), saved.outcome());
        }
    }

    /// As [`Self::note`], for a request that the caller signed with no key. The folder then takes no such answer for a key's.
    pub fn note_without_key(&self, saved: &VerifiedReceipt) {
        let request = saved.request();
        if request.id().sender == self.sender && is_answer(&request.operation()) {
            self.used.lock().note_without_key(request.id().sequence);
        } else {
            self.note(saved);
        }
    }

    async fn receipt(
        &self,
        client: &Client,
        sequence: Sequence,
        is_used: bool,
        timeout: Duration,
    ) -> Result<Option<VerifiedReceipt>, Error> {
        match client.receipt(RequestId { sender: self.sender, sequence }, timeout).await {
            Ok(None) if is_used => Err(lacks_receipt(sequence)),
            Ok(saved) => Ok(saved.inspect(|saved| self.used.lock().note(saved.request(), saved.outcome()))),
            // Whoever may read a sender's sequences is refused only its proofs and netted sets, which pay nothing anew.
            Err(Error::Declined { code: Code::Forbidden, .. }) => {
                if is_used {
                    self.used.lock().pass_over(sequence);
                }
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }
}

fn lacks_receipt(sequence: Sequence) -> Error {
    unknown(format_args!("no node gave the receipt of sequence {sequence}"))
}
