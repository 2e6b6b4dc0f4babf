//! Nodes that speak for a seat under the node key that waits for it.
//!
//! A bank that replaces the key in its node's home no longer has the one that the committee names. The node still has the
//! voting key, and must go on voting, since the close that moves its seat may need that vote. So it says that it *stands in*,
//! and a peer whose ledger names its key then takes its link for the seat's. The rest of the replica knows only the
//! committee's keys: this part renames peers on the way in and on the way out.
//!
//! Such a peer needs no proof of the claim. Only the member's operator can name the key, and the next close gives that key the seat anyway.
//! A second node, which lacks the voting key, makes no claim, and so counts towards no quorum.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::PublicKey;

use crate::Action;

/// A link as the rest of the replica knows it has come up, or gone down.
#[derive(Debug, PartialEq)]
pub(crate) enum LinkChange {
    Up(PublicKey),
    Down(PublicKey),
}

#[derive(Debug, Default)]
pub(crate) struct StandIns {
    /// Each node key that may stand in, and the key of its seat.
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

    /// The key of the seat for which the node with this key may stand in.
    pub fn seat_key_for(&self, key: &PublicKey) -> Option<PublicKey> {
        self.allowed.get(key).copied()
    }

    /// The ledger or the committee has changed.
    pub fn allow(&mut self, allowed: BTreeMap<PublicKey, PublicKey>) -> Vec<LinkChange> {
        if allowed == self.allowed {
            return Vec::new();
        }
        self.change(|stand_ins| stand_ins.allowed = allowed)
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
        self.standing =
            self.claimants.iter().filter_map(|&peer| Some((self.seat_key_for(&peer)?, peer))).collect();
        let after = links(self);
        let down = before.difference(&after).map(|&(name, _)| LinkChange::Down(name));
        down.chain(after.difference(&before).map(|&(name, _)| LinkChange::Up(name))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::LinkChange::*;
    use super::*;
    use crate::testing::node;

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
}
