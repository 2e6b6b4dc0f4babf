//! Finds out whether a gateway on another store has denied the key of a pending order.
//!
//! Such a gateway cannot see the order's row. Its probe stops the request that was on its way, so the order could only pay by being
//! signed again. Before that is done with no call, the log since the last call is read for a probe of the key that names another
//! store. Each claim names its store too, so gateways that all share one store read only their claims.

use epochal_protocol::{KeyTag, Operation, Position, Request};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Outbox;
use super::blocks::{BLOCK, claim_of};
use super::flight::Group;
use super::readings::Readings;
use crate::error::Error;
use crate::ledger::{TIMEOUT, is_missing};
use crate::past::Mark;
use crate::signed::request_of;
use crate::tag::{Asker, Trailer};

const CLAIMS_AT_ONCE: usize = 64;

impl Outbox {
    /// Calls those orders off that another store has denied since their last calls, and up to this position.
    pub(super) async fn heed_denials(&self, flights: &Group, through: Position) -> Result<(), Error> {
        let readings = self.denials.readings();
        for flight in flights {
            let since = Some(flight.stage()).filter(|it| !it.is_called_off).and_then(|it| it.wanted_at);
            // An order that ends its key agrees with any denial.
            let Some(since) = since.filter(|_| flight.draft.operation != Operation::Void) else { continue };
            if since.position < through
                && self.has_company(&readings, since.floor / BLOCK, through).await?
                && self.last_probe(&readings, flight.key.tag.whole, since.position, through).await?
                    > since.position
            {
                tracing::warn!(
                    "a gateway on another store has denied the key of a pending order, which is called off"
                );
                flight.stage().is_called_off = true;
            }
        }
        Ok(())
    }

    /// Whether another store may have claimed one of the blocks from this one on, by this position.
    async fn has_company(&self, readings: &Readings, first: u64, through: Position) -> Result<bool, Error> {
        let mut claimed = readings.claims.lock().await;
        if !claimed.whole.is_some_and(|(from, to)| from <= first && through <= to) {
            let seen = self.client.seen();
            let end = self.claims.read_window().await?.next.0.div_ceil(BLOCK);
            let unknown =
                Vec::from_iter((first..end).filter(|block| !claimed.is_foreign.contains_key(block)));
            let mut answers =
                stream::iter(unknown).map(|block| self.read_claim(block)).buffer_unordered(CLAIMS_AT_ONCE);
            while let Some(decided) = answers.try_next().await? {
                claimed.is_foreign.extend(decided);
            }
            claimed.whole = Some((first, seen));
        }
        Ok(claimed.is_foreign.range(first..).any(|(_, &is_foreign)| is_foreign))
    }

    /// The block, and whether another store may have claimed it, unless its claim's sequence is free.
    async fn read_claim(&self, block: u64) -> Result<Option<(u64, bool)>, Error> {
        let is_foreign = match self.client.receipt(self.signer.id(claim_of(block)), TIMEOUT).await {
            Err(error) if is_missing(&error) => Some(true),
            taker => taker?.map(|it| self.asked_elsewhere(request_of(&it)) == Some(Mark::OwnEndings.tag())),
        };
        Ok(is_foreign.map(|is_foreign| (block, is_foreign)))
    }

    /// The position of another store's last probe of a key. It misses none that lies after `since`, and up to `through`.
    async fn last_probe(
        &self,
        readings: &Readings,
        tag: KeyTag,
        since: Position,
        through: Position,
    ) -> Result<Position, Error> {
        loop {
            // A turn is one page, so that an old order does not hold up the others.
            let mut probed = readings.log.lock().await;
            let first = probed.first_unread(since.next());
            if first > through {
                return Ok(probed.last.get(&tag).copied().unwrap_or_default());
            }
            let unread = |error: epochal_client::Error| {
                Error::Unavailable(format!(
                    "the order waits for its repeat, or for the log from position {first}, which shows whether a gateway on \
                     another store has denied its key: {error}"
                ))
            };
            let page = self.client.log(first, 0, TIMEOUT).await.map_err(unread)?;
            for entry in &page {
                if let Some(tag) = entry.request().and_then(|(request, _)| self.asked_elsewhere(request)) {
                    let last = probed.last.entry(tag).or_default();
                    *last = entry.position.max(*last);
                }
            }
            probed.on_read(first, page.last().expect("a page has an entry").position);
        }
    }

    /// The tag that a request asks about, if it is a probe or a claim that may be another store's.
    fn asked_elsewhere(&self, request: &Request) -> Option<KeyTag> {
        let question = Trailer::of(request).filter(|_| request.id().sender == self.sender())?;
        let is_foreign = match question.asker()? {
            Asker::Unknown => true,
            Asker::Curious => false,
            Asker::Store(name) => name != self.claims.store,
        };
        (is_foreign && request.operation() == Operation::Void).then_some(question.tag)
    }
}
