//! Looks a key up: among this process's flights, in the journal, and then in the ledger.
//!
//! A *probe* shows that a key is free, and will stay so whatever calls have ended. In a key book, the question itself does that.
//! Under permanent tags, if another process may have a request on its way, it commits a fence over every claimed block and asks again.

use std::sync::Arc;

use epochal_client::VerifiedReceipt;
use epochal_protocol::{KeyTag, codec};
use futures_util::future::try_join_all;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout_at};

use super::probes::Certainty;
use super::{Outbox, Standing};
use crate::error::Error;
use crate::first;
use crate::order::State;
use crate::signed::{Keyed, Signed};

/// A tag, and the sequence that used it.
pub type Used = (KeyTag, u64);

impl Outbox {
    /// The key's request, unless it has none. If that is pending, it waits as [`Self::place`] does.
    pub async fn find(
        self: &Arc<Self>,
        key: &Keyed,
        certainty: Certainty,
        until: Instant,
    ) -> Result<Option<Standing>, Error> {
        if let Some(standing) = self.at_hand(key, certainty, until).await? {
            return Ok(Some(standing));
        }
        let past = self.gate.pass().await?;
        let tags = Vec::from_iter([key.tag.whole].into_iter().chain(past.aliases(self.tags(), key)));
        let (floor, has_book) = (self.claims.floor(), self.claims.key_file().is_some());
        let asking = self.ask_any(&tags, certainty);
        let mut found =
            if has_book { self.probes.run(key.tag.whole, certainty, asking).await? } else { asking.await? };
        if found.is_none()
            && certainty == Certainty::Final
            && !has_book
            && self.claims.stop_unknown(floor).await?
        {
            found = self.ask_any(&tags[..1], Certainty::SoFar).await?;
        }
        match found {
            Some(used) => Ok(Some(self.first_of(key, used).await?.into())),
            None => Ok(None),
        }
    }

    /// The same as far as this process and the store can tell.
    pub async fn at_hand(
        self: &Arc<Self>,
        key: &Keyed,
        certainty: Certainty,
        until: Instant,
    ) -> Result<Option<Standing>, Error> {
        if self.gate.past().is_none()
            && let Some(old) = self.unimported(key, until).await?
        {
            return Ok(Some(old.into()));
        }
        if let Some(standing) = self.watch(key, until).await? {
            return Ok(Some(standing));
        }
        if certainty == Certainty::Final {
            self.store.await_journal_writes().await?;
        }
        let Some(journaled) = self.adopt_key(key).await? else { return Ok(None) };
        Ok(Some(self.watch(key, until).await?.unwrap_or(journaled.into())))
    }

    async fn watch(&self, key: &Keyed, until: Instant) -> Result<Option<Standing>, Error> {
        match self.flights.watch(key) {
            Some(seat) => self.await_seat(&seat, until).await,
            None => Ok(None),
        }
    }

    /// The first of these tags that is used.
    pub(super) async fn ask_any(&self, tags: &[KeyTag], certainty: Certainty) -> Result<Option<Used>, Error> {
        let firsts = try_join_all(tags.iter().map(|&tag| self.ask_for(tag, certainty))).await?;
        Ok(tags.iter().zip(firsts).find_map(|(&tag, first)| Some((tag, first?))))
    }

    /// The request that used a key, whose alias is used. Its own tag is the better evidence. Only the outer error may pass.
    pub(super) async fn first_under_an_alias(
        &self,
        key: &Keyed,
        alias: Used,
    ) -> Result<Result<Signed, Error>, Error> {
        Ok(self.first_of(key, self.ask_any(&[key.tag.whole], Certainty::SoFar).await?.unwrap_or(alias)).await)
    }

    /// The request that used a key.
    pub(super) async fn first_of(&self, key: &Keyed, used: Used) -> Result<Signed, Error> {
        self.first_in(key, used, &OnceCell::new()).await
    }

    /// The same, for one of several keys that share the `read` of one entry. The store has more of an old order than the log does.
    pub(super) async fn first_in(
        &self,
        key: &Keyed,
        (tag, first): Used,
        read: &OnceCell<Result<VerifiedReceipt, Error>>,
    ) -> Result<Signed, Error> {
        if let Ok(Some(old)) = self.old_order(key).await
            && old.state != State::Pending
        {
            return Ok(old);
        }
        let receipt = read.get_or_init(|| first::read(&self.client, self.signer.id(first))).await;
        first::follow_from(&self.client, receipt.as_ref().map_err(Error::clone)?, tag).await
    }

    /// The answer for a key of an earlier release while the import runs. One that is pending waits for that to end.
    pub(super) async fn unimported(&self, key: &Keyed, until: Instant) -> Result<Option<Signed>, Error> {
        let old = self.old_order(key).await?;
        let is_pending = old.as_ref().is_some_and(|old| old.state == State::Pending);
        let is_imported = is_pending && matches!(timeout_at(until, self.gate.pass()).await, Ok(Ok(_)));
        Ok(old.filter(|_| !is_imported))
    }

    /// The order that an earlier release stored under a key. Once the import is done, one that is pending there says nothing.
    pub(super) async fn old_order(&self, key: &Keyed) -> Result<Option<Signed>, Error> {
        if self.gate.past().is_some_and(|past| !past.has_old_orders) {
            return Ok(None);
        }
        Ok(self.store.get(key.place.clone()).await?.map(|stored| codec::decode(&stored)).transpose()?)
    }
}
