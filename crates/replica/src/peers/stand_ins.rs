//! Nodes that speak for a seat under the node key that waits for it.
//!
//! A bank that replaces the key in its node's home no longer has the one that the committee names. The node still has the
//! voting key, and must go on voting, since the close that moves its seat may need that vote. So it says that it *stands in*,
//! and a peer whose ledger names its key then takes its link for the seat's. The rest of the replica knows only the
//! committee's keys: this part renames peers on the way in and on the way out.
//!
//! Such a peer needs no proof of the claim. Only the member's operator can name the key, and the next close gives that key the seat anyway.
//! A second node, which lacks the voting key, makes no claim, and so counts towards no quorum.
//!
//! The commit of the block that names the key may need that vote too: a leader can give the receipt, and die with the only
//! certificate. So a key that only a speculative block names stands in as well, if the seat's voting key has signed its claim.
//! Without that proof, a thief of the operator's key could take the seat's link with a block that never reaches the log.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{Committee, PublicKey, StandIn};

use crate::Action;

/// A link as the rest of the replica knows it has come up, or gone down.
#[derive(Debug, PartialEq)]
pub(crate) enum LinkChange {
    Up(PublicKey),
    Down(PublicKey),
}

#[derive(Debug, Default)]
pub(crate) struct StandIns {
    /// Each node key that the committed ledger names, and the key of its seat.
    named: BTreeMap<PublicKey, PublicKey>,
    /// The same for those that only speculative blocks name.
    proposed: BTreeMap<PublicKey, PublicKey>,
    /// Those of the latter whose claims the seats' voting keys have signed.
    proven: BTreeSet<PublicKey>,
    /// Each node key that may therefore stand in. A seat has one at most.
    allowed: BTreeMap<PublicKey, PublicKey>,
    /// The peers to which the shell has a link.
    linked: BTreeSet<PublicKey>,
    /// Those of them that have said on it that they stand in.
    claimants: BTreeSet<PublicKey>,
    /// The key of each seat that has a stand-in, and the stand-in's.
    standing: BTreeMap<PublicKey, PublicKey>,
}

impl StandIns {
    /// The name by which the replica knows a peer. One with a key that a stand-in has replaced has none: it is a thief's.
    pub fn name_of(&self, peer: PublicKey) -> Option<PublicKey> {
        match self.allowed.get(&peer) {
            Some(seat) if self.standing.contains_key(seat) => Some(*seat),
            _ => (!self.standing.contains_key(&peer)).then_some(peer),
        }
    }

    /// The peer that goes by this name.
    pub fn peer_named(&self, name: PublicKey) -> PublicKey {
        self.standing.get(&name).copied().unwrap_or(name)
    }

    /// Has what is sent to a seat go to its stand-in.
    pub fn address(&self, action: &mut Action) {
        if let Action::Send { to, .. } = action
            && !self.standing.is_empty()
        {
            *to = Vec::from_iter(BTreeSet::from_iter(to.iter().map(|&name| self.peer_named(name))));
        }
    }

    /// The key of the seat for which the node with this key may stand in, if it has the voting key.
    pub fn seat_key_for(&self, key: &PublicKey) -> Option<PublicKey> {
        self.named.get(key).or(self.proposed.get(key)).copied()
    }

    /// The committed ledger or the committee has changed.
    pub fn allow(&mut self, named: BTreeMap<PublicKey, PublicKey>) -> Vec<LinkChange> {
        if named == self.named {
            return Vec::new();
        }
        self.change(|stand_ins| stand_ins.named = named)
    }

    /// These are the keys that only speculative blocks name.
    pub fn propose(&mut self, proposed: BTreeMap<PublicKey, PublicKey>) -> Vec<LinkChange> {
        if proposed == self.proposed {
            return Vec::new();
        }
        self.change(|stand_ins| {
            stand_ins.proven.retain(|key| proposed.get(key) == stand_ins.proposed.get(key));
            stand_ins.proposed = proposed;
        })
    }

    /// Checks a peer's proof, if only a speculative block names its key. A stand-in repeats its claim, so none is kept for later.
    pub fn on_proof(&mut self, committee: &Committee, peer: PublicKey, proof: &StandIn) -> Vec<LinkChange> {
        let seat = self.proposed.get(&peer).and_then(|seat_key| committee.seat_of(seat_key));
        if self.proven.contains(&peer) || seat != Some(proof.seat) || !proof.holds(committee, peer) {
            return Vec::new();
        }
        self.change(|stand_ins| _ = stand_ins.proven.insert(peer))
    }

    /// A peer says that it stands in. The claim is kept until its link ends, since our ledger may lag behind its own.
    pub fn on_claim(&mut self, peer: PublicKey) -> Vec<LinkChange> {
        if !self.linked.contains(&peer) || self.claimants.contains(&peer) {
            return Vec::new();
        }
        self.change(|stand_ins| _ = stand_ins.claimants.insert(peer))
    }

    pub fn on_connected(&mut self, peer: PublicKey) -> Vec<LinkChange> {
        self.linked.insert(peer);
        self.name_of(peer).map(LinkChange::Up).into_iter().collect()
    }

    pub fn on_disconnected(&mut self, peer: PublicKey) -> Vec<LinkChange> {
        if self.claimants.contains(&peer) {
            return self.change(|stand_ins| {
                stand_ins.claimants.remove(&peer);
                stand_ins.linked.remove(&peer);
            });
        }
        self.linked.remove(&peer);
        self.name_of(peer).map(LinkChange::Down).into_iter().collect()
    }

    /// Makes a change, and returns what it does to the named links. A name that passes to another peer goes down and up.
    fn change(&mut self, change: impl FnOnce(&mut Self)) -> Vec<LinkChange> {
        let links = |stand_ins: &Self| -> BTreeSet<_> {
            stand_ins.linked.iter().filter_map(|&peer| Some((stand_ins.name_of(peer)?, peer))).collect()
        };
        let before = links(self);
        change(self);
        // A seat's later key takes the place of its earlier one.
        let proven = self.proposed.iter().filter(|(key, _)| self.proven.contains(key));
        let by_seat = BTreeMap::from_iter(self.named.iter().chain(proven).map(|(&key, &seat)| (seat, key)));
        self.allowed = by_seat.iter().map(|(&seat, &key)| (key, seat)).collect();
        self.standing = by_seat.into_iter().filter(|(_, key)| self.claimants.contains(key)).collect();
        let after = links(self);
        let down = before.difference(&after).map(|&(name, _)| LinkChange::Down(name));
        down.chain(after.difference(&before).map(|&(name, _)| LinkChange::Up(name))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::LinkChange::*;
    use epochal_protocol::SeatIndex;

    use super::*;
    use crate::testing::{Fixture, node, voting_key};

    /// Both the old and the new key of a seat are connected.
    fn linked() -> (StandIns, PublicKey, PublicKey) {
        let (mut stand_ins, old, new) = (StandIns::default(), node(1), node(9));
        [old, new].into_iter().for_each(|peer| assert_eq!(stand_ins.on_connected(peer), [Up(peer)]));
        (stand_ins, old, new)
    }

    #[test]
    fn a_stand_in_takes_the_seats_link_from_the_old_key_until_its_own_ends() {
        let (mut stand_ins, old, new) = linked();
        assert_eq!(stand_ins.allow([(new, old)].into()), []);
        assert_eq!([old, new].map(|peer| stand_ins.name_of(peer)), [Some(old), Some(new)]);

        let changes = stand_ins.on_claim(new);
        assert!(changes[..2].contains(&Down(old)) && changes[..2].contains(&Down(new)));
        assert_eq!(changes[2..], [Up(old)]);
        assert_eq!([old, new].map(|peer| stand_ins.name_of(peer)), [None, Some(old)]);
        assert_eq!(stand_ins.peer_named(old), new);
        assert_eq!((stand_ins.on_disconnected(old), stand_ins.on_connected(old)), (vec![], vec![]));

        assert_eq!(stand_ins.on_disconnected(new), [Down(old), Up(old)]);
        assert_eq!(stand_ins.on_connected(new), [Up(new)]);
    }

    #[test]
    fn a_claim_counts_only_while_the_ledger_names_the_key() {
        let (mut stand_ins, old, new) = linked();
        assert_eq!(stand_ins.on_claim(new), []);
        stand_ins.allow([(new, old)].into());
        assert_eq!(stand_ins.name_of(new), Some(old));
        stand_ins.allow(BTreeMap::new());
        assert_eq!([old, new].map(|peer| stand_ins.name_of(peer)), [Some(old), Some(new)]);
    }

    #[test]
    fn a_key_that_only_a_speculative_block_names_needs_the_signature_of_its_seats_voting_key() {
        let committee = Fixture::with_stakes(&[1; 4]).cx.committee;
        let (seat, earlier, new) = (node(1), node(8), node(9));
        let proof = |seat, signer, key| StandIn::sign(&committee, SeatIndex(seat), &voting_key(signer), key);
        let mut stand_ins = StandIns::default();
        for key in [earlier, new] {
            stand_ins.on_connected(key);
            stand_ins.on_claim(key);
        }
        stand_ins.allow([(earlier, seat)].into());
        assert_eq!(stand_ins.on_proof(&committee, new, &proof(1, 1, new)), [], "no block names it");

        assert_eq!(stand_ins.propose([(new, seat)].into()), []);
        for wrong in [proof(1, 2, new), proof(2, 2, new), proof(1, 1, earlier)] {
            assert_eq!(stand_ins.on_proof(&committee, new, &wrong), []);
        }
        assert_eq!(stand_ins.peer_named(seat), earlier);

        stand_ins.on_proof(&committee, new, &proof(1, 1, new));
        assert_eq!([new, earlier].map(|key| stand_ins.name_of(key)), [Some(seat), Some(earlier)]);
        assert_eq!(stand_ins.peer_named(seat), new);

        // Its block commits, and the link stays up.
        assert_eq!(stand_ins.allow([(new, seat)].into()), []);
        assert_eq!(stand_ins.propose(BTreeMap::new()), []);
    }
}
