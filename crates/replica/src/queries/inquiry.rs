//! Decides whom the [read gate](super::gate) asks where they are, and when.
//!
//! Any quorum's word will do, so this bears only on how soon the gate opens and on what that costs. An inquiry first asks the
//! heaviest seats that have been answering, since few of them make a quorum. If their word does not come, it asks all.
//!
//! If every seat of a vast committee did that in the same moment, the log would stop. So there an open gate is kept open by *laps*,
//! in which the same seats are asked a few at a time.

use std::cmp::Reverse;
use std::time::Duration;

use epochal_protocol::{Position, PublicKey, Time, View};
use rand::seq::SliceRandom;

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::{Peers, Sweep};

/// How long an inquiry waits before it asks again.
const PERIOD: Duration = Duration::from_millis(300);
/// Weighing the answers takes a look at every seat, so a large committee's are not weighed after each one.
const WEIGHING_PER_SEAT: Duration = Duration::from_micros(40);
/// A seat of a vast committee is not asked again if it has answered a ping as recent as this.
const FRESH: Duration = Duration::from_secs(1);
/// The time between the steps of a lap.
const LAP_STEP: Duration = Duration::from_millis(100);

/// The inquiry that is under way, if one is.
#[derive(Debug, Default)]
pub(crate) struct Inquiry {
    is_open: bool,
    next_round: Time,
    next_weighing: Time,
    /// Those who have yet to be asked in this lap, and how many it began with.
    lap: (Vec<PublicKey>, usize),
    next_step: Time,
}

impl Inquiry {
    /// Whether the gate waits for the answers.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// The seats to ping now.
    pub fn poll(&mut self, cx: &Context, is_needed: bool, peers: &Peers, out: &mut Outbox) -> Vec<PublicKey> {
        if !is_needed {
            (self.is_open, self.next_round) = (false, self.next_round.min(cx.now + PERIOD));
        }
        if !is_needed || !out.poll(self.next_round) {
            return Vec::new();
        }
        let mut seats = peers.connected_seats(cx);
        if std::mem::replace(&mut self.is_open, true) || !cx.is_large() {
            self.next_round = cx.now + cx.repeat_period(PERIOD);
        } else {
            seats = heaviest_quorum(cx, peers);
            self.next_round = cx.now + PERIOD + cx.round_trip + Sweep::takes(cx, seats.len());
        }
        if cx.is_vast() {
            let lately = Time(cx.now.0.saturating_sub(FRESH.as_micros() as u64));
            seats.retain(|seat| !peers.has_answered_since(seat, lately));
        }
        out.wake_at(self.next_round);
        seats
    }

    /// The seats to ping now, so that a lap takes no longer than this.
    pub fn poll_lap(
        &mut self,
        cx: &Context,
        lap: Duration,
        peers: &Peers,
        out: &mut Outbox,
    ) -> Vec<PublicKey> {
        if !out.poll_every(LAP_STEP, &mut self.next_step) {
            return Vec::new();
        }
        let (left, all) = &mut self.lap;
        if left.is_empty() {
            *left = heaviest_quorum(cx, peers);
            left.shuffle(&mut out.rng);
            *all = left.len();
        }
        let count = (*all as f64 * LAP_STEP.div_duration_f64(lap)).ceil() as usize;
        left.split_off(left.len().saturating_sub(count))
    }

    /// The latest time at which a quorum was no further than this node, or zero if it is too soon to look again.
    pub fn level_at(&mut self, cx: &Context, own: (View, Position), peers: &Peers, out: &mut Outbox) -> Time {
        let period = WEIGHING_PER_SEAT * cx.seats() as u32;
        let is_due = !cx.is_large() || out.poll_every(period, &mut self.next_weighing);
        if is_due { peers.level_at(cx, own) } else { Time(0) }
    }
}

/// The fewest seats that are answering and hold a quorum, with a twentieth of the stake to spare for stragglers.
fn heaviest_quorum(cx: &Context, peers: &Peers) -> Vec<PublicKey> {
    let own = cx.committee.seat_of(&cx.me);
    let mut seats = Vec::from_iter(cx.committee.seats());
    // Among equals each node begins with those that follow it, or the same ones would answer everyone.
    seats.rotate_left(own.map_or(0, |own| own.0.into()));
    seats.retain(|seat| peers.is_answering(cx, &seat.node_key));
    seats.sort_by_key(|seat| Reverse(seat.stake));
    let (wanted, mut stake) =
        (cx.committee.quorum() + cx.committee.total_stake() / 20, cx.committee.weigh(own));
    let needed = seats.into_iter().take_while(|seat| {
        let is_needed = stake < wanted;
        stake += u128::from(seat.stake.0);
        is_needed
    });
    needed.map(|seat| seat.node_key).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, node};

    #[test]
    fn a_lap_asks_a_quorum_in_time_and_only_a_few_seats_at_once() {
        let (mut f, mut inquiry) = (Fixture::with_stakes(&[1; 60]), Inquiry::default());
        f.connect_all();
        let steps = [(); 10].map(|()| {
            f.advance(LAP_STEP);
            inquiry.poll_lap(&f.cx, 10 * LAP_STEP, &f.peers, &mut f.out)
        });
        assert!(steps.iter().all(|step| step.len() <= 5));
        assert!(std::collections::BTreeSet::from_iter(steps.concat()).len() > 40);
    }

    #[test]
    fn the_heaviest_seats_that_answer_are_asked_first_and_all_only_if_that_fails() {
        let mut f = Fixture::with_stakes(&[&[1; 35][..], &[100; 5]].concat());
        f.connect_all();
        f.peers.on_disconnected(&node(35));
        let mut inquiry = Inquiry::default();
        let mut ask = |is_needed| {
            f.advance(f.cx.repeat_period(PERIOD));
            inquiry.poll(&f.cx, is_needed, &f.peers, &mut f.out)
        };
        assert_eq!(ask(true), [36, 37, 38, 39].map(node));
        assert_eq!([true, false, true].map(|is_needed| ask(is_needed).len()), [38, 0, 4]);
    }
}
