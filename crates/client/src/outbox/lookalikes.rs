//! Payments of which the log shows nothing of a key. Release 0.2.0 signed a keyed order just as one with no key.
//!
//! If no folder gives the import such a request, it may have had no key, or any. So the import enters a tag that is made from its
//! operation, and tells every folder to ask about each new order before it signs. A key whose order looks like one of those is
//! unknown. Any other sender asks nothing.

use std::time::Duration;

use ed25519_dalek::{Digest, Sha512};
use epochal_protocol::{KeyTag, Operation, codec};

use super::{Outbox, OutboxError};
use crate::Client;

/// The tag that stands for every order with this operation. There is none unless that could move money a second time.
pub fn tag_of_order(operation: &Operation) -> Option<KeyTag> {
    use Operation::{Hold, Issue, Redeem, Return, Transfers};
    let bare = operation.bare();
    matches!(bare, Transfers { .. } | Hold { .. } | Return { .. } | Issue { .. } | Redeem { .. }).then(|| {
        let digest = Sha512::new().chain_update(b"\0order").chain_update(codec::encode(bare)).finalize();
        KeyTag(*digest.first_chunk().expect("a digest has 64 bytes"))
    })
}

impl Outbox {
    /// The order's tag, unless the ledger is known not to have it.
    pub(super) fn unasked_tag_of(
        &self,
        idempotency_key: &str,
        operation: &Operation,
    ) -> Result<Option<KeyTag>, OutboxError> {
        if !self.check_is_ready()?.lookalikes {
            return Ok(None);
        }
        let asked = self.questions.lock().free_orders.get(idempotency_key).copied();
        Ok(tag_of_order(operation).filter(|tag| asked != Some(*tag)))
    }

    /// Whether the order may be sent. If it looks like an old payment, this fails, unless the ledger has a request under its
    /// key. The folder then holds that one.
    pub(super) async fn is_unlike_old_payments(
        &self,
        client: &Client,
        idempotency_key: &str,
        operation: &Operation,
        timeout: Duration,
    ) -> Result<bool, OutboxError> {
        let Some(tag) = self.unasked_tag_of(idempotency_key, operation)? else { return Ok(true) };
        let Some(old) = self.ask_about(client, tag, timeout).await? else {
            self.questions.lock().free_orders.insert(idempotency_key.into(), tag);
            return Ok(true);
        };
        match self.ask_ledger(client, idempotency_key, timeout).await? {
            Some(first) if first.request().operation() != Operation::Void => Ok(false),
            _ => Err(OutboxError::InDoubt(format!(
                "sequence {} made the very same payment before the import, and no outbox showed under which key; read that \
                 receipt, and only if this is another payment, give it another reference",
                old.request().id().sequence
            ))),
        }
    }
}
