//! Says what the store knows of a key for which it has no live request.
//!
//! A stray with the key's [`Tag`] is the key's request. With none, an order is simply signed, since the ledger runs it only if its
//! tag is free. A look-up has to ask the ledger, unless the store has read all that the client has sent.
//!
//! The ledger cannot see that a caller was renamed. So a like order under the same key, of a caller that has left the configuration,
//! is a *suspect*. An order that has any is signed only once its caller has been told of them all, and has then said that it is new.

use epochal_protocol::{Operation, Reference, Transfer, codec};

use crate::counter::Counter;
use crate::error::Error;
use crate::owners::Owners;
use crate::past::{Mark, Past};
use crate::signed::{Draft, Signed};
use crate::store::keys::{Key, Table, Writes};
use crate::store::transactions::Transaction;
use crate::strays::Strays;
use crate::tag::{Purpose, Tag, Tags, default_reference, place_of};
use crate::trace::{Trace, answer_of, transfer_of};

/// A key that has no live request.
pub struct Query<'a> {
    pub owner: &'a str,
    pub key: &'a str,
    /// The caller's order, if it has never been signed.
    pub order: Option<&'a Draft>,
    /// Whether the answer may be that the key is free. Otherwise something is signed, which the ledger holds against the tag.
    pub is_look_up: bool,
    /// Without it, the ledger need not be asked.
    pub past: Option<&'a Past>,
}

#[derive(Clone)]
pub enum Finding {
    /// Nothing stands in the way of signing.
    Nothing,
    /// The key has this request.
    Request(Signed),
    /// Only the ledger can tell.
    Unknown,
    /// The order may have suspects that the store has yet to read.
    Unread,
}

pub struct History<'a> {
    /// It holds the signing lock.
    pub transaction: &'a Transaction,
    pub counter: &'a Counter,
    pub tags: Tags,
    pub owners: &'a Owners,
}

impl History<'_> {
    /// One finding for each query. Which suspects a caller is told of goes into `writes`.
    pub async fn find(
        &self,
        queries: &[Query<'_>],
        writes: &mut Writes,
    ) -> Result<Vec<Result<Finding, Error>>, Error> {
        let departed = &self.owners.departed;
        if !self.counter.has_strays && departed.is_empty() {
            return Ok(queries.iter().map(|query| Ok(self.without_a_trace(query))).collect());
        }
        let traces = queries.iter().flat_map(|query| self.traces(query)).collect();
        let strays = Strays::read(self.transaction, traces).await?;
        let mut places = Vec::<Key>::new();
        for query in queries {
            places.extend(departed.iter().map(|owner| place_of(owner, query.key.as_bytes())));
        }
        let left = if places.is_empty() { Vec::new() } else { self.transaction.get_many(places).await? };

        let mut findings = Vec::new();
        for (nth, query) in queries.iter().enumerate() {
            findings.push(match (self.logged(query, &strays), self.without_a_trace(query), query.order) {
                (Some(own), ..) => Ok(Finding::Request(own.clone())),
                (None, Finding::Nothing, Some(order)) => {
                    let left = left[nth * departed.len()..][..departed.len()].iter().flatten();
                    let left: Vec<Signed> =
                        left.map(|bytes| codec::decode(bytes)).collect::<Result<_, _>>()?;
                    self.judge(query, order.is_new, self.suspects(query, order, &strays, &left), writes)
                        .await?
                }
                (None, finding, _) => Ok(finding),
            });
        }
        Ok(findings)
    }

    /// The finding for a key of which the store has nothing.
    fn without_a_trace(&self, &Query { owner, key, order, is_look_up, past }: &Query) -> Finding {
        let Some(past) = past else { return Finding::Nothing };
        let is_whole = self.counter.unread.is_empty() && !past.is_partly_elsewhere(self.tags);
        let may_be_renamed = || !owner.is_empty() && !past.has(&Mark::Caller(owner.into()));
        if order.is_some() && self.counter.run_to_read().is_some() && may_be_renamed() {
            Finding::Unread
        } else if !is_whole && (is_look_up || !past.aliases(self.tags, owner, key).is_empty()) {
            Finding::Unknown
        } else {
            Finding::Nothing
        }
    }

    fn tag(&self, query: &Query) -> Tag {
        self.tags.of(query.owner, query.key)
    }

    fn traces(&self, query: &Query) -> [Trace; 2] {
        let reference = default_reference(self.tags.sender, query.owner, query.key);
        [Trace::Tag(self.tag(query).prefix()), Trace::Reference(reference)]
    }

    /// Without a tag, a key's request is the first with the reference that follows from the key.
    fn logged<'s>(&self, query: &Query, strays: &'s Strays) -> Option<&'s Signed> {
        let (tag, [by_tag, by_reference]) = (self.tag(query), self.traces(query));
        let tagged = strays.with(by_tag).find(|it| tag.purpose_of(&it.request).is_some());
        tagged.or_else(|| strays.with(by_reference).next())
    }

    /// The like orders under the same key whose owner is no caller of today's. Those that the store signed are in `left`.
    fn suspects<'s>(
        &self,
        query: &Query,
        order: &Draft,
        strays: &'s Strays,
        left: &'s [Signed],
    ) -> Vec<&'s Signed> {
        let (tag, purpose) = (self.tag(query), Purpose::order(order.trailer.map(|it| it.deadline)));
        let is_orphan = |stray: &&Signed| {
            let owns = |owner: &String| self.tags.of(owner, query.key).purpose_of(&stray.request).is_some();
            tag.purpose_for_any_owner(&stray.request)
                .is_some_and(|it| stray.is_pointer() || [purpose, Purpose::CallOff].contains(&it))
                && !self.owners.present.iter().any(owns)
        };
        // The reference may follow from the owner.
        let gist = |operation: &Operation| {
            let unreferenced = |(kind, it)| (kind, Transfer { reference: Reference([0; _]), ..it });
            (transfer_of(operation).map(unreferenced), answer_of(operation))
        };
        let fingerprint = order.terms.map(|terms| terms.fingerprint);
        let is_alike = |it: &&Signed| {
            it.terms.map(|terms| terms.fingerprint) == fingerprint
                || gist(&it.request.operation()) == gist(&order.operation)
        };
        // A request of release 02233261 does not show its key. Its import does, and shows nothing else of the order.
        let with_key = || strays.with(Trace::Tag(tag.prefix()));
        let hides_its_order =
            |it: &&Signed| it.imported().is_some_and(|old| with_key().all(|other| other.sequence() != old));
        let logged = with_key().filter(is_orphan).filter(|it| is_alike(it) || hides_its_order(it));
        let mut suspects = Vec::from_iter(logged.chain(left.iter().filter(is_alike)));
        suspects.dedup_by_key(|it| it.sequence());
        suspects
    }

    /// The caller's word counts only for suspects that a call without it was told of. So the very same call never passes a new one.
    async fn judge(
        &self,
        query: &Query<'_>,
        is_new: bool,
        suspects: Vec<&Signed>,
        writes: &mut Writes,
    ) -> Result<Result<Finding, Error>, Error> {
        if suspects.is_empty() {
            return Ok(Ok(Finding::Nothing));
        }
        let sequences = Vec::from_iter(suspects.iter().map(|it| it.sequence()));
        let key = Table::Doubts.key(&[&place_of(query.owner, query.key.as_bytes())]);
        let named = Some(blake3::hash(&codec::encode(&sequences)).as_bytes().to_vec());
        let advice = if !is_new {
            writes.insert(key, named);
            "If a person finds that it repeats nothing, give it in JSON with `?new=true`"
        } else if self.transaction.get_many(vec![key]).await? == [named] {
            return Ok(Ok(Finding::Nothing));
        } else {
            "`?new=true` counts only for what a call without it was told of, so make that call and check its answer"
        };
        Ok(Err(Error::InDoubt(format!(
            "this was not sent, since it may repeat {}, under this key of a caller that is no longer configured; if that is this \
             caller, set its `id` to its first name. {advice}",
            Vec::from_iter(suspects.into_iter().map(Signed::describe)).join(" or ")
        ))))
    }
}
