//! Promise 5: with a quorum up and connected, submissions commit, and none is dropped in silence.

use std::collections::BTreeMap;
use std::ops::Range;

use epochal_protocol::{PublicKey, Seat, VotingKey};

use crate::violation::{Findings, found};
use crate::{Fate, Fault, History, Offers};

/// How long a quorum may be up, with transfers waiting, before it must have committed one.
pub const PATIENCE_US: i64 = 15_000_000;

pub(crate) fn check(history: &History<impl Offers>, findings: &mut Findings) {
    for (at_us, fault) in &history.faults {
        if let Fault::Crashed { how, .. } = fault {
            found!(findings, Crash, "at {:.1} s, {how}", seconds(*at_us));
        }
    }

    let mut quorate = quorate_spans(history);
    if history.unlisted_faults {
        quorate.iter_mut().for_each(|span| span.start = span.start.max(history.end_us - PATIENCE_US));
    }
    let outlasts_patience = |wait: &Range<i64>| {
        quorate.iter().any(|span| span.end.min(wait.end) - span.start.max(wait.start) >= PATIENCE_US)
    };

    for silence in silences(history).iter().filter(|silence| outlasts_patience(silence)) {
        let (from, to) = (seconds(silence.start), seconds(silence.end));
        found!(findings, Stall, "a quorum was up, and no receipt came from {from:.1} s to {to:.1} s");
    }
    for offer in history.transfers.each().filter(|offer| matches!(offer.fate, Fate::Unanswered)) {
        if outlasts_patience(&(offer.due_us..history.end_us)) {
            let (client, sequence, due) = (offer.client, offer.sequence, seconds(offer.due_us));
            found!(findings, SilentDrop, "client:{client}#{sequence}, due at {due:.1} s, was never answered");
        }
    }
}

fn seconds(micros: i64) -> f64 {
    micros as f64 / 1e6
}

/// The spans of at least [`PATIENCE_US`] in which some transfer was waiting and no receipt came.
fn silences(history: &History<impl Offers>) -> Vec<Range<i64>> {
    // No silence fits between two receipts of one slice of time. So each slice needs only its first and last receipt, and the
    // earliest time at which any of its transfers was due.
    let mut slices = BTreeMap::new();
    for offer in history.transfers.each() {
        let done_us = offer.receipt().map_or(history.end_us, |receipt| receipt.done_us);
        let (first, last, due) =
            slices.entry(done_us.div_euclid(PATIENCE_US)).or_insert((done_us, done_us, offer.due_us));
        (*first, *last, *due) = (done_us.min(*first), done_us.max(*last), offer.due_us.min(*due));
    }
    let (mut longest_waiting, mut silences) = (i64::MAX, Vec::new());
    while let Some((_, (done_us, _, due_us))) = slices.pop_last() {
        longest_waiting = longest_waiting.min(due_us);
        let earlier = slices.last_key_value().map(|(_, (_, last, _))| *last);
        let since = earlier.map_or(longest_waiting, |earlier| earlier.max(longest_waiting));
        if done_us - since >= PATIENCE_US {
            silences.push(since..done_us);
        }
    }
    silences
}

enum Change<'a> {
    Fault(&'a Fault),
    Seated(&'a [Seat]),
}

#[derive(Clone, Copy, Default)]
struct Validator {
    down: bool,
    lost_key: Option<VotingKey>,
    /// Validators hear one another if they are on the same side.
    side: usize,
}

/// The spans in which validators with a quorum of the seated stake could vote and hear one another.
fn quorate_spans<T>(history: &History<T>) -> Vec<Range<i64>> {
    let closes =
        history.chain().skip(1).map(|c| (history.micros(c.ledger_head.time), Change::Seated(&c.next)));
    let mut changes: Vec<_> =
        closes.chain(history.faults.iter().map(|(at_us, fault)| (*at_us, Change::Fault(fault)))).collect();
    changes.sort_by_key(|(at_us, _)| *at_us);

    let mut validators: BTreeMap<PublicKey, Validator> = BTreeMap::new();
    let mut seats = &history.genesis.next[..];
    let (mut spans, mut since) = (Vec::new(), Some(i64::MIN / 2));
    for (nth, (at_us, change)) in changes.into_iter().enumerate() {
        match change {
            Change::Seated(next) => seats = next,
            Change::Fault(Fault::Down(node) | Fault::Crashed { node, .. }) => {
                validators.entry(*node).or_default().down = true;
            }
            Change::Fault(Fault::Up(node)) => validators.entry(*node).or_default().down = false,
            Change::Fault(Fault::LostKeys(node)) => {
                let seat = seats.iter().find(|seat| seat.node_key == *node);
                validators.entry(*node).or_default().lost_key = seat.map(|seat| seat.voting_key);
            }
            Change::Fault(Fault::Isolated(nodes)) => {
                nodes.iter().for_each(|node| validators.entry(*node).or_default().side = nth + 1);
            }
            Change::Fault(Fault::Healed) => validators.values_mut().for_each(|validator| validator.side = 0),
        }
        if has_quorum(seats, &validators) {
            since.get_or_insert(at_us);
        } else {
            spans.extend(since.take().map(|since| since..at_us));
        }
    }
    spans.extend(since.map(|since| since..history.end_us));
    spans
}

fn has_quorum(seats: &[Seat], validators: &BTreeMap<PublicKey, Validator>) -> bool {
    let total: u128 = seats.iter().map(|seat| u128::from(seat.stake.0)).sum();
    let mut sides: BTreeMap<usize, u128> = BTreeMap::new();
    for seat in seats {
        let validator = validators.get(&seat.node_key).copied().unwrap_or_default();
        if !validator.down && validator.lost_key != Some(seat.voting_key) {
            *sides.entry(validator.side).or_default() += u128::from(seat.stake.0);
        }
    }
    sides.values().any(|stake| 3 * stake > 2 * total)
}
