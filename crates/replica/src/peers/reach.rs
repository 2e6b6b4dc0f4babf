//! Which validators cannot reach one another, for the margin. Nothing in the protocol depends on it.
//!
//! A node sees only its own links. Others that all vote with its help may be no quorum without it, so each validator
//! tells its peers whom it cannot reach.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{MemberId, PublicKey, Seat};

use super::Peers;
use crate::Message;
use crate::context::Context;
use crate::outbox::Outbox;

/// So many peers are told in one round of pings. Everyone has news when one validator stops, and all to all at once
/// would hold up a vast committee.
const TOLD_AT_ONCE: usize = 16;

/// Owns what peers have said of their links, and what this node has said of its own.
#[derive(Debug, Default)]
pub(crate) struct Reach {
    /// The members that each connected peer cannot reach.
    heard: BTreeMap<PublicKey, Vec<MemberId>>,
    own: Vec<MemberId>,
    /// The peers that have yet to be told of `own`.
    owed: BTreeSet<PublicKey>,
}

impl Reach {
    /// A link has come up or gone down, so each end forgets what the other said.
    pub fn on_link_change(&mut self, peer: PublicKey) {
        self.heard.remove(&peer);
        if !self.own.is_empty() {
            self.owed.insert(peer);
        }
    }

    /// Replaces what a peer has said.
    pub fn on_out_of_reach(&mut self, peer: PublicKey, members: Vec<MemberId>) {
        self.heard.insert(peer, members);
    }

    /// Tells the next few peers of any change. All hear one list before any hears the next, so that none starves.
    pub fn tell(&mut self, cx: &Context, peers: &Peers, out: &mut Outbox) {
        if self.owed.len() <= TOLD_AT_ONCE && cx.committee.seat_of(&cx.me).is_some() {
            let is_away = |seat: &&Seat| seat.node_key != cx.me && !peers.is_answering(cx, &seat.node_key);
            let away = Vec::from_iter(cx.committee.seats().iter().filter(is_away).map(|seat| seat.member));
            if away != self.own {
                self.own = away;
                let last = std::mem::replace(&mut self.owed, peers.connected().into_iter().collect());
                self.send(last, peers, out);
            }
        }
        self.send(self.owed.iter().copied().take(TOLD_AT_ONCE).collect(), peers, out);
    }

    fn send(&mut self, to: BTreeSet<PublicKey>, peers: &Peers, out: &mut Outbox) {
        for peer in to {
            self.owed.remove(&peer);
            if peers.is_connected(&peer) {
                out.send(peer, Message::OutOfReach(self.own.clone()));
            }
        }
    }

    /// Those of these seats that all reach one another. It leaves out first whichever is cut off from the most stake, so one
    /// liar cannot push out more stake than its own.
    pub fn linked<'a>(&self, seats: impl Iterator<Item = &'a Seat>) -> BTreeSet<MemberId> {
        let mut seats = BTreeMap::from_iter(seats.map(|seat| (seat.member, seat)));
        let mut cuts = BTreeMap::<MemberId, (u128, BTreeSet<MemberId>)>::new();
        for &seat in seats.values() {
            for &other in self.heard.get(&seat.node_key).into_iter().flatten().filter_map(|it| seats.get(it))
            {
                for (one, other) in [(seat, other), (other, seat)] {
                    let (stake, members) = cuts.entry(one.member).or_default();
                    if members.insert(other.member) {
                        *stake += u128::from(other.stake.0);
                    }
                }
            }
        }
        while let Some((&worst, (1.., _))) = cuts.iter().max_by_key(|(_, (stake, _))| *stake) {
            let left_out = seats.remove(&worst).expect("only these seats have cuts");
            for other in cuts.remove(&worst).unwrap_or_default().1 {
                cuts.entry(other).and_modify(|(stake, _)| *stake -= u128::from(left_out.stake.0));
            }
        }
        seats.into_keys().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, node};

    #[test]
    fn a_seat_that_is_cut_off_from_others_is_left_out_until_its_link_is_new() {
        let (fixture, mut reach) = (Fixture::new(), Reach::default());
        let linked = |reach: &Reach| Vec::from_iter(reach.linked(fixture.cx.committee.seats().iter()));
        reach.on_out_of_reach(node(1), [1, 2, 3, 3, 77].map(MemberId).into());
        assert_eq!(linked(&reach), [0, 2, 3].map(MemberId));
        reach.on_link_change(node(1));
        assert_eq!(linked(&reach).len(), 4);
    }
}
