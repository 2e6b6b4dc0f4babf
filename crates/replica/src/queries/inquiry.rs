//! Decides whom the [read gate](super::gate) asks where they are, and when.
//!
//! Any quorum's word will do, so this bears only on how soon the gate opens and on what that costs. An inquiry first asks the
//! heaviest seats that have been answering, since few of them make a quorum. If their word does not come, it asks all.

use std::cmp::Reverse;
use std::time::Duration;

use epochal_protocol::{Position, PublicKey, Time, View};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// How long an inquiry waits before it asks again.
const PERIOD: Duration = Duration::from_millis(300);
/// Weighing the answers takes a look at every seat, so a large committee's are not weighed after each one.
const WEIGHING_PER_SEAT: Duration = Duration::from_micros(40);

/// The inquiry that is under way, if one is.
#[derive(Debug, Default)]
pub(crate) struct Inquiry {
    is_open: bool,
    next_round: Time,
    next_weighing: Time,
}

impl Inquiry {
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
            self.next_round = cx.now + PERIOD + cx.round_trip;
            seats = heaviest_quorum(cx, peers);
        }
        out.wake_at(self.next_round);
        seats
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
