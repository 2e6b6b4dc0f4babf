//! Sends a stored request until it has an entry, and signs it again if its sequence goes to another.

use std::time::Duration;

use epochal_client::{Code, VerifiedReceipt};
use tokio::time::Instant;

use super::{Outbox, Placed, Placing, Settled};
use crate::error::Error;
use crate::first;
use crate::ledger::{TIMEOUT, is_missing};
use crate::order::State;
use crate::signed::{Signed, state_of};
use crate::store::keys::Key;
use crate::tag::{Purpose, Trailer, parts_of};

impl Outbox {
    /// Sends a key's stored request until the key has an outcome. It returns the key's first request, which may be another.
    pub async fn settle(&self, key: Key, signed: Signed, timeout: Duration) -> Placed {
        match self.send(key.clone(), signed, timeout).await? {
            (pointer, Some(receipt)) if pointer.is_pointer() => {
                Box::pin(self.adopt_first(&key, &pointer, receipt)).await
            }
            (signed, _) => self.resolve(&key, signed).await,
        }
    }

    /// The key's first request, if the stored one only points to that. A pointer stays until it can be followed, and is not pending.
    pub(super) async fn resolve(&self, key: &Key, signed: Signed) -> Placed {
        if !signed.is_pointer() {
            return Ok(signed);
        }
        let receipt = Box::pin(first::read(&self.client, signed.request.id())).await?;
        if receipt.entry.request().is_none_or(|(logged, _)| *logged != signed.request) {
            return Err(Error::Unavailable("the key has yet to be imported".into()));
        }
        Box::pin(self.adopt_first(key, &signed, receipt)).await
    }

    async fn adopt_first(&self, key: &Key, pointer: &Signed, receipt: VerifiedReceipt) -> Placed {
        let first = first::follow(&self.client, receipt).await?;
        self.record(key.clone(), pointer.sequence(), &first);
        Ok(first)
    }

    /// If there is no room for it, a sweep or the next call finds the outcome again.
    fn record(&self, key: Key, sequence: u64, signed: &Signed) {
        let row = parts_of(&key).map(|_| signed.clone());
        _ = self.outcomes.try_send(Settled { key, sequence, row });
    }

    /// Returns the stored request with its own outcome, and its receipt if that came meanwhile.
    pub(super) async fn send(
        &self,
        key: Key,
        mut signed: Signed,
        timeout: Duration,
    ) -> Result<(Signed, Option<VerifiedReceipt>), Error> {
        let began = Instant::now();
        while signed.state == State::Pending {
            let calls_off =
                match self.client.submit(&signed.request, timeout.saturating_sub(began.elapsed())).await {
                    Ok(receipt) => {
                        signed.state = state_of(&receipt);
                        self.metrics.settling.observe(began.elapsed().as_secs_f64());
                        self.record(key, signed.sequence(), &signed);
                        return Ok((signed, Some(receipt)));
                    }
                    Err(epochal_client::Error::CalledOff(_)) => true,
                    Err(epochal_client::Error::SequenceTaken(taker)) => {
                        Box::pin(self.recovery.on_taken(&taker)).await?;
                        false
                    }
                    // A void may have had the sequence. If the request itself ran, the ledger answers the call-off as a repeat.
                    Err(error) if is_missing(&error) && Box::pin(self.is_spent(&signed)).await? => true,
                    Err(error) => return Err(self.on_unsent(&signed, error)),
                };
            signed = Box::pin(self.sign_again(key.clone(), signed, calls_off)).await?;
        }
        Ok((signed, None))
    }

    /// Whether a request's sequence is proved to be used or voided.
    async fn is_spent(&self, signed: &Signed) -> Result<bool, Error> {
        Ok(self.client.sequences(self.sender(), TIMEOUT).await?.floor.0 > signed.sequence())
    }

    /// A request whose signing key has been replaced can get no entry, and only a fence frees its order to be signed again.
    /// The validators may be wrong, which costs a fence.
    fn on_unsent(&self, signed: &Signed, error: epochal_client::Error) -> Error {
        use epochal_client::Error::{Declined, Unknown};
        if matches!(error, Declined { code: Code::WrongKey, .. } | Unknown { code: Some(Code::WrongKey), .. })
        {
            if signed.request.key() == self.signer.key.public() {
                self.recovery.distrust();
                *self.hindrance.lock() = Some(error.to_string());
            } else {
                self.recovery.fence_off(signed.sequence());
            }
        } else if leaves_no_room(&error) {
            *self.declined.lock() = Some((signed.sequence(), error.to_string()));
        }
        error.into()
    }

    /// A void has no tag, so the order that it calls off has no outcome until the ledger has a request that says so.
    async fn sign_again(&self, key: Key, lost: Signed, calls_off: bool) -> Placed {
        let (tag, signed_with) =
            (self.tags().at(&key).filter(|_| !lost.is_pointer()), Trailer::of(&lost.request));
        let trailer = tag.map(|tag| {
            match tag.purpose_of(&lost.request).unwrap_or(Purpose::order(lost.request.deadline())) {
                Purpose::Order(_) if calls_off => tag.trailer(Purpose::CallOff),
                purpose => signed_with.unwrap_or(tag.trailer(purpose)),
            }
        });
        let (draft, lost) = (lost.draft(trailer.or(signed_with)), Some(Box::new(lost)));
        if tag.is_none() || signed_with.is_some() {
            return self.store_as_it_is(key, draft, lost).await;
        }
        // An earlier release signed it, and may have signed it again. The import tells the ledger of that.
        let placed = self.consult(Placing { key, draft: Some(draft), lost, ..Placing::default() }).await?;
        Ok(placed.expect("a draft gets a request"))
    }
}

/// Whether validators turn down a request that is well formed, as they do once the bank's quota of tags is used up.
fn leaves_no_room(error: &epochal_client::Error) -> bool {
    use epochal_client::Error::{Declined, Unknown};
    matches!(error, Declined { code: Code::Malformed, .. } | Unknown { code: Some(Code::Malformed), .. })
}
