//! Promise 1: what a receipt says stands in the log, at its position, once. Each transfer of a request is judged by itself.

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use epochal_protocol::{ClientId, Entry, Operation, Outcome, Request, RequestId, Sender, Sequence};

use crate::violation::{Findings, found};
use crate::{Certified, History, Offer};

/// For each client by its number, the sequence of each of its offers and that offer's place in the history, in order.
struct Index(Vec<Vec<(Sequence, usize)>>);

/// Names a transfer in a finding.
struct Name(ClientId, Sequence, u32);

pub(crate) fn check(history: &History, findings: &mut Findings) {
    let offers = &history.transfers;
    let index = Index::new(offers);
    let mut resends = BTreeMap::<_, Vec<_>>::new();
    for resend in &history.resends {
        resends.entry((Sender::Client(resend.client), resend.sequence)).or_default().push(resend);
    }
    let (mut is_logged, mut others) = (vec![false; offers.len()], HashSet::new());

    for entry in history.log.entries() {
        let Some((request, outcome)) = entry.request() else { continue };
        let (id, position) = (request.id(), entry.position);
        let repeated = match index.offers_of(id) {
            None => !matches!(id.sender, Sender::Node(_)) && !others.insert(id),
            Some(own) if !is_offered(request, own.iter().map(|&(_, nth)| &offers[nth])) => {
                found!(findings, InventedTransfer, "{request:?}, at position {position}, was never offered");
                false
            }
            Some(own) if is_logged[own[0].1] => true,
            Some(own) => {
                for &(_, nth) in own {
                    let offer = &offers[nth];
                    is_logged[nth] = true;
                    if let Some(receipt) = offer.receipt() {
                        compare(
                            Name::of(offer),
                            receipt,
                            &entry,
                            &outcome_at(outcome, offer.index),
                            findings,
                        );
                    }
                }
                for resend in resends.remove(&(id.sender, id.sequence)).into_iter().flatten() {
                    compare(
                        Name(resend.client, resend.sequence, 0),
                        &resend.receipt,
                        &entry,
                        outcome,
                        findings,
                    );
                }
                false
            }
        };
        if repeated {
            found!(findings, DoubleDebit, "{request:?} has a second entry, at position {position}");
        }
    }

    let unlogged = offers.iter().zip(is_logged).filter(|(_, is_logged)| !is_logged);
    let first = unlogged.filter_map(|(offer, _)| Some((Name::of(offer), offer.receipt()?)));
    let again =
        resends.values().flatten().map(|resend| (Name(resend.client, resend.sequence, 0), &resend.receipt));
    for (name, Certified { position, .. }) in first.chain(again) {
        found!(findings, LostTransfer, "{name}, saved at {position}, is not in the log");
    }
}

impl Index {
    fn new(offers: &[Offer]) -> Self {
        let clients = offers.iter().map(|offer| offer.client.0 as usize + 1).max().unwrap_or(0);
        let mut counts = vec![0; clients];
        offers.iter().for_each(|offer| counts[offer.client.0 as usize] += 1);
        let mut lists: Vec<_> = counts.into_iter().map(Vec::with_capacity).collect();
        for (nth, offer) in offers.iter().enumerate() {
            lists[offer.client.0 as usize].push((offer.sequence, nth));
        }
        for list in &mut lists {
            list.sort_unstable_by(|a, b| {
                a.0.cmp(&b.0).then_with(|| offers[a.1].index.cmp(&offers[b.1].index))
            });
        }
        Self(lists)
    }

    /// The offers that claim to be in this request, in its order. `None` if its sender's offers were not recorded.
    fn offers_of(&self, id: RequestId) -> Option<&[(Sequence, usize)]> {
        let Sender::Client(client) = id.sender else { return None };
        let list = self.0.get(client.0 as usize).filter(|list| !list.is_empty())?;
        let rest = &list[list.partition_point(|&(sequence, _)| sequence < id.sequence)..];
        Some(&rest[..rest.iter().take_while(|&&(sequence, _)| sequence == id.sequence).count()])
    }
}

/// Whether the request has exactly these transfers.
fn is_offered<'a>(request: &Request, offers: impl Iterator<Item = &'a Offer>) -> bool {
    let Operation::Transfers { transfers, .. } = request.operation() else { return false };
    let logged =
        (0..).zip(transfers).map(|(index, transfer)| (index, transfer.from, transfer.to, transfer.amount));
    logged.eq(offers.map(|offer| (offer.index, offer.from, offer.to, offer.amount)))
}

/// What a request's outcome means for one of its transfers.
fn outcome_at(outcome: &Outcome, index: u32) -> Outcome {
    let Outcome::PartlyRefused(refused) = outcome else { return outcome.clone() };
    refused.iter().find(|(at, _)| *at == index).map_or(Outcome::Done, |&(_, why)| Outcome::Refused(why))
}

fn compare(name: Name, receipt: &Certified, entry: &Entry, logged: &Outcome, findings: &mut Findings) {
    let Certified { epoch, position, outcome, .. } = receipt;
    if entry.position != *position {
        found!(findings, ReorderedTransfer, "{name}, saved at {position}, is now at {}", entry.position);
    } else if entry.epoch != *epoch {
        found!(findings, WrongCommittee, "{name}, saved in epoch {epoch}, is in {}", entry.epoch);
    } else if logged != outcome {
        found!(findings, WrongOutcome, "{name}: receipt {outcome:?}, log {logged:?}");
    }
}

impl Name {
    fn of(offer: &Offer) -> Self {
        Self(offer.client, offer.sequence, offer.index)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(client, sequence, index) = *self;
        write!(f, "{}#{sequence}", Sender::Client(client))?;
        if index > 0 { write!(f, " (index {index})") } else { Ok(()) }
    }
}
