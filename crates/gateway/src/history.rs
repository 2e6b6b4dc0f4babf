//! Says what became of a key for which the store has no live request.
//!
//! A stray with the key's [`Tag`] is the key's request. Two kinds of request may be an order's without having its tag: one that a
//! gateway signed before there were tags, and one under the same key of a caller that has left the configuration, and so may have
//! been renamed. Those are *suspects*. An order that has any is in doubt, and is signed only once its caller has been told of
//! them all, and has then said that it is new.

use epochal_protocol::{Operation, PaymentId, Reference, Sender, Transfer, codec};

use crate::error::Error;
use crate::order::State;
use crate::owners::Owners;
use crate::signed::{Draft, Signed};
use crate::store::keys::{Key, Table, Writes};
use crate::store::transactions::Transaction;
use crate::strays::Strays;
use crate::tag::{Purpose, Tag, default_reference, place_of};
use crate::trace::{Trace, answer_of, transfer_of};

/// A key that has no live request.
pub struct Query<'a> {
    pub owner: &'a str,
    pub key: &'a str,
    /// What would be signed for it.
    pub draft: Option<&'a Draft>,
    /// Its stored request, which has lost its sequence.
    pub lost: Option<&'a Signed>,
}

pub enum Finding {
    /// Nothing stands in the way of signing.
    Nothing,
    /// The log has the key's request.
    Logged(Signed),
    InDoubt(Error),
}

pub struct History<'a> {
    /// It holds the signing lock.
    pub transaction: &'a Transaction,
    pub sender: Sender,
    pub owners: &'a Owners,
    pub has_strays: bool,
}

impl History<'_> {
    /// One finding for each query. Which suspects a caller is told of goes into `writes`.
    pub async fn find(&self, queries: &[Query<'_>], writes: &mut Writes) -> Result<Vec<Finding>, Error> {
        let departed = &self.owners.departed;
        if !self.has_strays && departed.is_empty() {
            return Ok(queries.iter().map(|_| Finding::Nothing).collect());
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
            findings.push(match (self.logged(query, &strays), query.draft) {
                (Some(own), _) => Finding::Logged(own.clone()),
                (None, Some(draft @ Draft { purpose: Purpose::Order(_), .. })) => {
                    let left = left[nth * departed.len()..][..departed.len()].iter().flatten();
                    let left: Vec<Signed> =
                        left.map(|bytes| codec::decode(bytes)).collect::<Result<_, _>>()?;
                    let suspects =
                        [self.untagged(query, draft, &strays), self.orphans(query, draft, &strays, &left)];
                    self.judge(query, draft.is_new, suspects, writes).await?
                }
                (None, _) => Finding::Nothing,
            });
        }
        Ok(findings)
    }

    fn tag(&self, query: &Query) -> Tag {
        Tag::new(self.sender, query.owner, query.key)
    }

    fn reference(&self, query: &Query) -> Trace {
        Trace::Reference(default_reference(self.sender, query.owner, query.key))
    }

    /// The sequence of the key's lost request, if that has no tag.
    fn lost_untagged(&self, query: &Query) -> Option<u64> {
        query.lost.filter(|lost| self.tag(query).purpose_of(&lost.request).is_none()).map(Signed::sequence)
    }

    fn traces(&self, query: &Query) -> Vec<Trace> {
        let mut traces = vec![Trace::Tag(self.tag(query).prefix()), self.reference(query)];
        traces.extend(query.draft.and_then(|draft| Trace::likeness(&draft.operation)));
        traces.extend(self.lost_untagged(query).and(Some(Trace::Void)));
        traces
    }

    /// Without a tag, a key's request is the first with the reference that follows from the key.
    fn logged<'s>(&self, query: &Query, strays: &'s Strays) -> Option<&'s Signed> {
        let tag = self.tag(query);
        let tagged = strays.with(Trace::Tag(tag.prefix())).find(|it| tag.purpose_of(&it.request).is_some());
        tagged.or_else(|| strays.with(self.reference(query)).next())
    }

    fn untagged<'s>(&self, query: &Query, draft: &Draft, strays: &'s Strays) -> Vec<&'s Signed> {
        let alike = Trace::likeness(&draft.operation).into_iter().flat_map(|trace| strays.with(trace));
        match (query.lost, self.lost_untagged(query)) {
            (None, _) => alike.collect(),
            // It may have been signed again and then called off, and all that be forgotten.
            (_, Some(lost)) => {
                alike.chain(strays.with(Trace::Void).filter(|it| it.sequence() > lost)).collect()
            }
            // Its suspects were cleared when it got its tag.
            (Some(_), None) => Vec::new(),
        }
    }

    /// The like orders under the same key whose owner is no caller of today's. Those that the store signed are in `left`.
    fn orphans<'s>(
        &self,
        query: &Query,
        draft: &Draft,
        strays: &'s Strays,
        left: &'s [Signed],
    ) -> Vec<&'s Signed> {
        if query.lost.is_some() {
            return Vec::new();
        }
        let tag = self.tag(query);
        let is_orphan = |stray: &&Signed| {
            let owns =
                |owner: &String| Tag::new(self.sender, owner, query.key).purpose_of(&stray.request).is_some();
            tag.purpose_for_any_owner(&stray.request)
                .is_some_and(|it| [draft.purpose, Purpose::CallOff].contains(&it))
                && !self.owners.present.iter().any(owns)
        };
        // The reference may follow from the owner.
        let gist = |operation: &Operation| {
            let unreferenced = |(kind, it)| (kind, Transfer { reference: Reference([0; _]), ..it });
            (transfer_of(operation).map(unreferenced), answer_of(operation))
        };
        let fingerprint = draft.terms.map(|terms| terms.fingerprint);
        let is_alike = |it: &&Signed| {
            it.terms.map(|terms| terms.fingerprint) == fingerprint
                || gist(&it.request.operation()) == gist(&draft.operation)
        };
        let logged = strays.with(Trace::Tag(tag.prefix())).filter(is_orphan);
        let mut orphans = Vec::from_iter(logged.chain(left).filter(is_alike));
        orphans.dedup_by_key(|it| it.sequence());
        orphans
    }

    /// The mark counts only for suspects that an unmarked call was told of. So the very same call never passes a new one.
    async fn judge(
        &self,
        query: &Query<'_>,
        is_new: bool,
        [untagged, orphans]: [Vec<&Signed>; 2],
        writes: &mut Writes,
    ) -> Result<Finding, Error> {
        let sequences = Vec::from_iter(untagged.iter().chain(&orphans).map(|it| it.sequence()));
        if sequences.is_empty() {
            return Ok(Finding::Nothing);
        }
        let key = Table::Doubts.key(&[&place_of(query.owner, query.key.as_bytes())]);
        let named = Some(blake3::hash(&codec::encode(&sequences)).as_bytes().to_vec());
        let advice = if !is_new {
            writes.insert(key, named);
            "If a person finds that it repeats nothing, give it in JSON with `?new=true`"
        } else if self.transaction.get_many(vec![key]).await? == [named] {
            return Ok(Finding::Nothing);
        } else {
            "`?new=true` counts only for what a call without it was told of, so make that call and check its answer"
        };
        let renamed = "under this key of a caller that is no longer configured; if that is this caller, set its \
                       `id` to its first name";
        let causes = [
            (untagged, "which an earlier release signed, and whose key the store lacks"),
            (orphans, renamed),
        ];
        let told = Vec::from_iter(causes.iter().filter(|(some, _)| !some.is_empty()).map(|(some, cause)| {
            format!("{}, {cause}", Vec::from_iter(some.iter().copied().map(describe)).join(" or "))
        }));
        let why = format!("this was not sent, since it may repeat {}. {advice}", told.join("; or "));
        Ok(Finding::InDoubt(Error::InDoubt(why)))
    }
}

/// A request's entry and outcome, in words.
pub fn describe(suspect: &Signed) -> String {
    let Some(logged) = suspect.state.logged() else {
        return format!("the pending order with sequence {}", suspect.sequence());
    };
    let (id, operation) = (PaymentId { position: logged.position, index: 0 }, suspect.request.operation());
    let payee =
        transfer_of(&operation).map(|(_, it)| format!("to {}, ", it.to.printed())).unwrap_or_default();
    match suspect.state {
        State::Refused(_, why) => format!("{id} ({payee}refused: {why})"),
        State::Done(_) if operation != Operation::Void => format!("{id} ({payee}carried out)"),
        _ => format!("{id} ({payee}called off)"),
    }
}
