//! What is asked before an order is signed, since the ledger holds it only against its own tag. Most banks need none of it.
//!
//! - The import may have put the key under an [alias](Past::aliases).
//! - ISO 20022 may have rejected a shared key for this caller alone, by ending a key of the caller's own.
//! - The ledger cannot see that a caller was renamed. So a like order under the same key, of a caller that has left the
//!   configuration, is a *suspect*. An order that has any is signed only once its caller has been told of them all, and has then said
//!   that it is new.
//! - A return needs the proof of its payment.

use std::sync::Arc;

use epochal_protocol::{Operation, PaymentId, Reference, Refusal, Transfer, codec};
use futures_util::future::{join_all, try_join_all};
use tokio::time::Instant;

use super::flight::{End, Flight, Group};
use super::{Certainty, Outbox, Ran};
use crate::error::Error;
use crate::ledger::TIMEOUT;
use crate::order::State;
use crate::past::Past;
use crate::signed::{Draft, Keyed, Novelty, Signed, answer_of, state_of, transfer_of};
use crate::store::keys::{Lock, Table};
use crate::tag::Purpose;

impl Outbox {
    /// Ends those of a group that must not be signed. `has_own_endings` is whether any caller may have ended a key of its own.
    pub(super) async fn vet(self: &Arc<Self>, group: &mut Group, has_own_endings: bool) -> Result<(), Error> {
        let past = match self.gate.past() {
            Some(past) => past,
            None => Box::pin(self.gate.pass()).await?,
        };
        let is_plain = |flight: &Arc<Flight>| {
            flight.draft.proves.is_none() && (flight.draft.unless.is_none() || !has_own_endings)
        };
        if past.needs_questions() || !group.iter().all(is_plain) {
            let judged =
                join_all(group.iter().map(|flight| Box::pin(self.judge(flight, &past, has_own_endings))));
            let mut verdicts = judged.await.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter();
            group.retain(|flight| verdicts.next().flatten().map(|end| self.end(flight, end)).is_none());
        }
        group.iter().for_each(|flight| flight.advance(|stage| stage.is_vetted = true));
        Ok(())
    }

    async fn judge(
        self: &Arc<Self>,
        flight: &Flight,
        past: &Past,
        has_own_endings: bool,
    ) -> Result<Option<End>, Error> {
        let (key, draft) = (&flight.key, &*flight.draft);
        let is_vetted = flight.stage().is_vetted;
        let mut veto = None;
        if let Some(own) = draft.unless.clone().filter(|_| has_own_endings) {
            veto = self.own_ending(&Keyed::at(self.tags(), own).expect("it is an order's place")).await?;
        }
        if !is_vetted && veto.is_none() {
            if let Some(alias) = self.ask_any(&past.aliases(self.tags(), key)).await? {
                return Ok(Some(End::Decided(self.first_under_an_alias(key, alias).await?)));
            }
            veto = self.suspicion(key, draft, past).await?;
        }
        if let Some(veto) = veto {
            return Ok(Some(match self.ask_any(&[key.tag.whole]).await? {
                Some(used) => End::Decided(self.first_of(key, used).await),
                None => End::Vetoed(veto),
            }));
        }
        if let Some(payment) = draft.proves.filter(|_| !is_vetted) {
            self.prove(payment).await?;
        }
        Ok(None)
    }

    /// The veto of a key that its caller has ended.
    async fn own_ending(self: &Arc<Self>, own: &Keyed) -> Result<Option<Error>, Error> {
        let signed = match self.find(own, Certainty::SoFar, Instant::now() + TIMEOUT).await {
            Ok(Some(standing)) => standing.signed,
            Err(doubt @ Error::InDoubt(_)) => return Ok(Some(doubt)),
            found => return found.map(|_| None),
        };
        match own.tag.purpose_of(&signed.request) {
            Some(Purpose::End(_)) if signed.state == State::Pending => {
                Err(Error::Unavailable("the ledger has yet to end the key".into()))
            }
            Some(Purpose::End(code)) => Ok(Some(Error::Ended(code))),
            _ => Ok(None),
        }
    }

    /// The veto of an order that has suspects. The caller's word counts only for those that a call without it was told of, so the
    /// very same call never passes a new one.
    async fn suspicion(
        self: &Arc<Self>,
        key: &Keyed,
        draft: &Draft,
        past: &Past,
    ) -> Result<Option<Error>, Error> {
        let (owner, name) = key.parts();
        if draft.novelty == Novelty::Known || owner.is_empty() {
            return Ok(None);
        }
        let suspect = async |owner: &String| {
            let theirs = Keyed::new(self.tags(), owner, name);
            match self.find(&theirs, Certainty::SoFar, Instant::now()).await {
                Ok(found) => {
                    Ok(found.filter(|it| is_alike(&it.signed, draft)).map(|it| it.signed.describe()))
                }
                Err(Error::InDoubt(_)) => Ok(Some(format!("an order of `{owner}` that cannot be read"))),
                Err(error) => Err(error),
            }
        };
        let suspects =
            Vec::from_iter(try_join_all(past.departed.iter().map(suspect)).await?.into_iter().flatten());
        if suspects.is_empty() {
            return Ok(None);
        }
        let row = Table::Doubts.key(&[&key.place]);
        let named = Some(blake3::hash(&codec::encode(&suspects)).as_bytes().to_vec());
        let advice = if draft.novelty == Novelty::Unclaimed {
            self.store.begin(Lock::Progress).await?.commit([(row, named)].into()).await?;
            "If a person finds that it repeats nothing, give it in JSON with `?new=true`"
        } else if self.store.get(row).await? == named {
            return Ok(None);
        } else {
            "`?new=true` counts only for what a call without it was told of, so make that call and check its answer"
        };
        Ok(Some(Error::InDoubt(format!(
            "this was not sent, since it may repeat {}, under this key of a caller that is no longer configured; if that is this \
             caller, set its `id` to its first name. {advice}",
            suspects.join(" or ")
        ))))
    }

    /// Proves a payment to the ledger, which moves no money. The log may outgrow the first proof, but not the second.
    async fn prove(&self, id: PaymentId) -> Result<(), Error> {
        for _ in 0..2 {
            let operation = self.client.payment_proof(id, TIMEOUT).await?;
            let Ran::Now(receipt) = self.run_errand(&Draft::plain(operation, None)).await? else {
                unreachable!("a proof has no tag")
            };
            match state_of(&receipt) {
                State::Done(_) => return Ok(()),
                State::Refused(_, why) if why != Refusal::NotProved => {
                    tracing::warn!(%id, %why, "the ledger has refused the proof of a payment, and so will refuse its return");
                    return Ok(());
                }
                _ => {}
            }
        }
        Err(Error::Unavailable(format!("the ledger has not taken the proof of {id}")))
    }
}

fn is_alike(signed: &Signed, draft: &Draft) -> bool {
    // The reference may follow from the owner.
    let gist = |operation: &Operation| {
        let unreferenced = |(kind, it)| (kind, Transfer { reference: Reference([0; _]), ..it });
        let cancelled = if let Operation::Unqueue { position } = *operation { Some(position) } else { None };
        let payment = transfer_of(operation).or(crate::treasury::payment_in(operation));
        (payment.map(unreferenced), answer_of(operation), cancelled)
    };
    signed.terms.map(|it| it.fingerprint) == draft.terms.map(|it| it.fingerprint)
        || gist(&signed.request.operation()) == gist(&draft.operation)
}
