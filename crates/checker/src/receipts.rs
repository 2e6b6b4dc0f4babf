//! Promise 1: what a receipt says stands in the log, at its position, once.

use std::collections::{HashMap, HashSet};

use epochal_protocol::{Epoch, Operation, Outcome, Position, Request, RequestId, Sender};

use crate::violation::{Findings, found};
use crate::{Certified, History, Offer};

/// Where the log has an offer.
#[derive(Clone)]
struct Place {
    epoch: Epoch,
    position: Position,
    outcome: Outcome,
}

pub(crate) fn check(history: &History, findings: &mut Findings) {
    let id = |client, sequence| RequestId { sender: Sender::Client(client), sequence };
    let offers = &history.transfers;
    let index: HashMap<_, _> = offers.iter().map(|offer| id(offer.client, offer.sequence)).zip(0..).collect();
    let recorded: HashSet<_> = offers.iter().map(|offer| Sender::Client(offer.client)).collect();
    let mut places: Vec<Option<Place>> = vec![None; offers.len()];
    let mut others = HashSet::new();

    for entry in history.log.entries() {
        let Some((request, outcome)) = entry.request() else { continue };
        let (id, position) = (request.id(), entry.position);
        let repeated = match index.get(&id) {
            Some(&nth) if is_offered(request, &offers[nth]) => {
                let repeated = places[nth].is_some();
                places[nth].get_or_insert(Place { epoch: entry.epoch, position, outcome: outcome.clone() });
                repeated
            }
            _ if recorded.contains(&id.sender) => {
                found!(findings, InventedTransfer, "{request:?}, at position {position}, was never offered");
                false
            }
            _ => !matches!(id.sender, Sender::Node(_)) && !others.insert(id),
        };
        if repeated {
            found!(findings, DoubleDebit, "{request:?} has a second entry, at position {position}");
        }
    }

    let first = offers.iter().filter_map(|offer| Some((id(offer.client, offer.sequence), offer.receipt()?)));
    let again = history.resends.iter().map(|resend| (id(resend.client, resend.sequence), &resend.receipt));
    for (id, receipt) in first.chain(again) {
        compare(id, receipt, index.get(&id).and_then(|&nth| places[nth].as_ref()), findings);
    }
}

fn is_offered(request: &Request, offer: &Offer) -> bool {
    let Operation::Transfers { transfers, .. } = request.operation() else { return false };
    matches!(transfers[..], [one] if (one.from, one.to, one.amount) == (offer.from, offer.to, offer.amount))
}

fn compare(id: RequestId, receipt: &Certified, place: Option<&Place>, findings: &mut Findings) {
    let (RequestId { sender, sequence }, Certified { epoch, position, outcome, .. }) = (id, receipt);
    match place {
        None => found!(findings, LostTransfer, "{sender}#{sequence}, saved at {position}, is not in the log"),
        Some(place) if place.position != *position => {
            let now = place.position;
            found!(findings, ReorderedTransfer, "{sender}#{sequence}, saved at {position}, is now at {now}");
        }
        Some(place) if place.epoch != *epoch => {
            let logged = place.epoch;
            found!(findings, WrongCommittee, "{sender}#{sequence}, saved in epoch {epoch}, is in {logged}");
        }
        Some(place) if place.outcome != *outcome => {
            let logged = &place.outcome;
            found!(findings, WrongOutcome, "{sender}#{sequence}: receipt {outcome:?}, log {logged:?}");
        }
        Some(_) => {}
    }
}
