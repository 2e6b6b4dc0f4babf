//! Keys of which the log has only half of the tag. Release 486dc0ef signed that as the nonce under protocol version 2.
//!
//! If no folder gives the import such a key's text, it cannot make the tag. So it [finds the nonce in the log](super::past), and
//! enters a tag that is made from that half alone. It then declares the import complete in another way, which tells every
//! folder to ask about each new key's half before it signs. Any other sender asks nothing.

use std::time::Duration;

use epochal_protocol::KeyTag;

use super::{Outbox, OutboxError, tag_of};
use crate::{Client, VerifiedReceipt};

/// The first 8 bytes of a key's tag.
pub type Half = [u8; 8];

pub fn half_of(idempotency_key: &str) -> Half {
    *tag_of(idempotency_key).0.first_chunk().expect("a tag has 16 bytes")
}

/// The tag that stands for every key with this half.
pub fn tag_of_half(half: Half) -> KeyTag {
    KeyTag([half, *b"\0\0\0\0half"].concat().try_into().expect("two halves are a tag"))
}

impl Outbox {
    /// Stores the key's request if the import found that in the log, and in no folder. [`Self::find`] does this too.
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

    /// Whether the key is known to have no half on the ledger. A stored request shows nothing, since an earlier release may have
    /// signed it without asking.
    pub(super) fn is_free_of_halves(&self, idempotency_key: &str) -> Result<bool, OutboxError> {
        Ok(!self.check_is_ready()?.halves || self.questions.lock().free_keys.contains(idempotency_key))
    }

    /// The receipt of the old request with this key's half, which the folder then holds. It fails until the import has ended.
    pub(super) async fn receipt_of_half(
        &self,
        client: &Client,
        idempotency_key: &str,
        timeout: Duration,
    ) -> Result<Option<VerifiedReceipt>, OutboxError> {
        self.get_ready(client, timeout).await?;
        if self.is_free_of_halves(idempotency_key)? {
            return Ok(None);
        }
        let tag = tag_of_half(half_of(idempotency_key));
        let Some(first) = self.ask_about(client, tag, timeout).await? else { return Ok(None) };
        self.adopt(idempotency_key, first.request(), timeout)?;
        Ok(Some(first))
    }
}
