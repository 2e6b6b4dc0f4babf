//! What is asked before an order is signed, since the ledger holds it only against its own tag. Most banks need none of it.
//!
//! - The import may have put the key under an [alias](Past::aliases).
//! - ISO 20022 may have rejected a shared key for this caller alone, by ending a key of the caller's own.
//! - The ledger cannot see that a caller was renamed, or that a header had a key with escapes. So a key may have been used under
//!   another tag, which is that of a *twin*. A like order under a twin is a *suspect*. An order that has any is signed only once its
//!   caller has been told of them all, and has then said that it is new. No key is denied while a twin may have paid.
//! - A return needs the proof of its payment.

use std::sync::Arc;

use epochal_protocol::{Operation, PaymentId, Refusal, codec};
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
            flight.draft.proves.is_none()
                && (flight.draft.unless.is_none() || !has_own_endings)
                && !flight.key.place.iter().any(|&byte| is_escaped(byte.into()))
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
            if let Some(alias) = self.ask_any(&past.aliases(self.tags(), key), Certainty::SoFar).await? {
                return Ok(Some(End::Decided(self.first_under_an_alias(key, alias).await?)));
            }
            veto = self.suspicion(key, draft, past).await?;
        }
        if let Some(veto) = veto {
            return Ok(Some(match self.ask_any(&[key.tag.whole], Certainty::SoFar).await? {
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
        if draft.novelty == Novelty::Known {
            return Ok(None);
        }
        let suspect = async |twin: &Keyed| match self.find(twin, Certainty::SoFar, Instant::now()).await {
            Ok(Some(it)) if self.is_alike(&it.signed, draft).await? => Ok(Some(it.signed.describe())),
            Ok(_) => Ok(None),
            Err(Error::InDoubt(_)) => {
                Ok(Some(format!("an order of `{}` that cannot be read", twin.parts().0)))
            }
            Err(error) => Err(error),
        };
        let twins = self.twins(key, past);
        let suspects = Vec::from_iter(try_join_all(twins.iter().map(suspect)).await?.into_iter().flatten());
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
            "this was not sent, since it may repeat {}, {}. {advice}",
            suspects.join(" or "),
            explain(key, &twins)
        ))))
    }

    /// The other keys under which a caller may have given the order of this one.
    fn twins(&self, key: &Keyed, past: &Past) -> Vec<Keyed> {
        let (owner, name) = key.parts();
        if owner.is_empty() {
            return Vec::new();
        }
        let escape = |it: char| is_escaped(it).then_some('\\').into_iter().chain([it]);
        let escaped = Some(String::from_iter(name.chars().flat_map(escape))).filter(|it| it != name);
        let owners = past.departed.iter().map(String::as_str).chain([owner]);
        let spellings = |owner| [name].into_iter().chain(escaped.as_deref()).map(move |name| (owner, name));
        let others = owners.flat_map(spellings).filter(|&other| other != (owner, name));
        others.map(|(owner, name)| Keyed::new(self.tags(), owner, name)).collect()
    }

    /// Fails if an order has been carried out under a twin of this key, or may yet be.
    pub async fn check_twins(self: &Arc<Self>, key: &Keyed) -> Result<(), Error> {
        let may_pay = async |twin: Keyed| match self.find(&twin, Certainty::Final, Instant::now()).await {
            Ok(found) => Ok(found.map(|it| it.signed).filter(Signed::may_be_carried_out).map(|_| twin)),
            Err(Error::InDoubt(_)) => Ok(Some(twin)),
            Err(error) => Err(error),
        };
        let twins = self.twins(key, &*self.gate.pass().await?);
        let used = Vec::from_iter(try_join_all(twins.into_iter().map(may_pay)).await?.into_iter().flatten());
        if used.is_empty() {
            return Ok(());
        }
        Err(Error::InDoubt(format!("an order may have been carried out {}", explain(key, &used))))
    }

    /// Whether a request may be for the same order. It leaves out what may have changed since: the reference, which may follow from
    /// the owner, and the account at which a BIC is paid.
    async fn is_alike(&self, signed: &Signed, draft: &Draft) -> Result<bool, Error> {
        let gist = |operation: &Operation| {
            let payment = transfer_of(operation).or(crate::treasury::payment_in(operation));
            let cancelled =
                if let Operation::Unqueue { position } = *operation { Some(position) } else { None };
            let terms = payment.map(|(kind, it)| (kind, it.from, it.amount));
            ((terms, answer_of(operation), cancelled), payment.map(|(_, it)| it.to))
        };
        let ((theirs, paid), (own, payee)) = (gist(&signed.request.operation()), gist(&draft.operation));
        if signed.terms.map(|it| it.fingerprint) == draft.terms.map(|it| it.fingerprint) {
            return Ok(true);
        }
        match (paid, &draft.bic) {
            (Some(paid), Some(bic)) if theirs == own && Some(paid) != payee => {
                self.ledger.may_have_reached(bic, paid).await
            }
            _ => Ok(theirs == own && paid == payee),
        }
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

/// Whether a header that has a key in quotes has a backslash before this character, by RFC 8941.
fn is_escaped(character: char) -> bool {
    matches!(character, '\\' | '"')
}

/// What these twins are to a key, and what to do about them.
fn explain(key: &Keyed, twins: &[Keyed]) -> String {
    let (owner, name) = key.parts();
    let renamed = twins.iter().any(|twin| twin.parts().0 != owner).then(|| {
        "under this key of a caller that is no longer configured; if that is this caller, set its `id` to its first name".into()
    });
    let escaped = twins
        .iter()
        .map(|twin| twin.parts().1)
        .find(|&it| it != name)
        .map(|it| format!("under `{it}`, as which a header in quotes gives this key; look that up"));
    Vec::from_iter(renamed.into_iter().chain(escaped)).join(", or ")
}
