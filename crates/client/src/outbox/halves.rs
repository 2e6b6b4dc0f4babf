//! Keys of which the log has only half of the tag. Release 486dc0ef signed that as the nonce under protocol version 2.
//!
//! If no folder gives the import such a key's text, it cannot make the tag. So it [finds the nonce in the log](super::past), and
//! enters a tag that is made from that half alone. It then declares the import complete in another way, which tells every
//! folder to ask about each new key's half before it signs. Any other sender asks nothing.

use std::time::Duration;

use epochal_protocol::{KeyTag, Outcome};

use super::first::{long_ago, unasked};
use super::readiness::Kept;
use super::{Outbox, OutboxError, tag_of};
use crate::{Client, VerifiedReceipt};

/// The first 8 bytes of a key's tag.
pub type Half = [u8; 8];

/// The tag that stands for every key with this half.
pub fn tag_of_half(half: Half) -> KeyTag {
    KeyTag([half, *b"\0\0\0\0half"].concat().try_into().expect("two halves are a tag"))
}

impl Outbox {
    /// Stores the key's request if the import found that in the log, and in no folder. Call it before [`Self::request_given`].
    ///
    /// For most senders the import found none, and this sends nothing.
    pub async fn recall(
        &self,
        client: &Client,
        idempotency_key: &str,
        timeout: Duration,
    ) -> Result<(), OutboxError> {
        self.get_ready(client, timeout).await?;
        if !self.is_free_of_halves(idempotency_key)?
            && self.receipt_of_half(client, idempotency_key, timeout).await?.is_none()
        {
            self.questions.lock().free_keys.insert(idempotency_key.into());
        }
        Ok(())
    }

    /// Whether the key is known to have no half on the ledger. Whoever stored a request with its tag has seen to that.
    pub(super) fn is_free_of_halves(&self, idempotency_key: &str) -> Result<bool, OutboxError> {
        Ok(self.check_is_ready()? == Kept::Whole
            || self.questions.lock().free_keys.contains(idempotency_key)
            || self.read_sound(&self.path_of(idempotency_key)?)?.is_some_and(|it| it.tag().is_some()))
    }

    /// The receipt of the old request with this key's half, which the folder then holds. The folder must be ready.
    pub(super) async fn receipt_of_half(
        &self,
        client: &Client,
        idempotency_key: &str,
        timeout: Duration,
    ) -> Result<Option<VerifiedReceipt>, OutboxError> {
        if self.is_free_of_halves(idempotency_key)? {
            return Ok(None);
        }
        let tag = tag_of_half(*tag_of(idempotency_key).0.first_chunk().expect("a tag has 16 bytes"));
        let question = self.send_void(client, tag, Some(long_ago()), timeout).await.map_err(unasked)?;
        if !matches!(question.outcome(), Outcome::Repeated { .. }) {
            return Ok(None);
        }
        let first = client.first_receipt(question, timeout).await.map_err(|error| unasked(error.into()))?;
        self.adopt(idempotency_key, first.request(), timeout)?;
        Ok(Some(first))
    }
}
