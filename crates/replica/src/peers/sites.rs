//! Which site each seat counts as.
//!
//! Each node declares its own site, and a Byzantine one may say anything. Work is done once for each site, so seats that
//! each claimed a site of their own would multiply it. A site therefore counts only if a tenth of the stake declares it.
//! All other seats share [`Site::Rest`]. Nodes need not agree on any of this, and a site may be wholly Byzantine.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochal_protocol::{Committee, PublicKey, SeatIndex};

use crate::site::{MAX_SITES, SiteName};

/// A site that counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Site {
    Named(SiteName),
    /// Those who declare no site, or too small a one, or have not been heard. They may be far from each other.
    Rest,
}

/// What each node has declared, and the sites that follow from it.
#[derive(Debug, Default)]
pub(crate) struct Sites {
    committee: Option<Arc<Committee>>,
    /// It outlasts a link, so that a site does not stop counting because some of its seats are down.
    declared: BTreeMap<PublicKey, SiteName>,
    seats: BTreeMap<Site, Vec<SeatIndex>>,
    is_rest_weighty: bool,
}

impl Sites {
    /// Takes the present committee, and forgets the nodes that are no longer known.
    pub(super) fn seat(&mut self, committee: &Arc<Committee>, is_known: impl Fn(&PublicKey) -> bool) {
        self.declared.retain(|node, _| is_known(node));
        self.committee = Some(committee.clone());
        self.count();
    }

    /// Takes a node's word for where it is.
    pub(super) fn declare(&mut self, node: PublicKey, name: Option<SiteName>) {
        let before = match name {
            Some(name) => self.declared.insert(node, name),
            None => self.declared.remove(&node),
        };
        if before != name && self.committee.as_ref().is_some_and(|seated| seated.seat_of(&node).is_some()) {
            self.count();
        }
    }

    fn count(&mut self) {
        let Some(committee) = &self.committee else { return };
        let mut claims = BTreeMap::<_, Vec<_>>::new();
        for seat in committee.indices() {
            claims.entry(self.declared.get(&committee[seat].node_key)).or_default().push(seat);
        }
        let total = committee.weigh(committee.indices());
        let is_a_tenth =
            |seats: &[SeatIndex]| MAX_SITES as u128 * committee.weigh(seats.iter().copied()) >= total;
        self.seats.clear();
        for (name, seats) in claims {
            let site = match name {
                Some(name) if is_a_tenth(&seats) => Site::Named(*name),
                _ => Site::Rest,
            };
            self.seats.entry(site).or_default().extend(seats);
        }
        self.seats.values_mut().for_each(|seats| seats.sort_unstable());
        self.is_rest_weighty = is_a_tenth(self.seats_in(Site::Rest));
    }
}

impl Sites {
    /// The site that a node counts as. It may be this node, another seat or an observer.
    pub fn of(&self, node: &PublicKey) -> Site {
        let declared = self.declared.get(node).map(|name| Site::Named(*name));
        declared.filter(|site| self.seats.contains_key(site)).unwrap_or(Site::Rest)
    }

    /// What a node has declared, whether or not that site counts.
    pub(super) fn declared_by(&self, node: &PublicKey) -> Option<&SiteName> {
        self.declared.get(node)
    }

    /// The seats that count as one site, in order, whether or not they are connected.
    pub fn seats_in(&self, site: Site) -> &[SeatIndex] {
        self.seats.get(&site).map_or(&[], Vec::as_slice)
    }

    /// Whether a site has a tenth of the stake. One seat of any stake can make up the rest, and so be drawn for each of its duties.
    pub fn is_weighty(&self, site: Site) -> bool {
        site != Site::Rest || self.is_rest_weighty
    }

    /// Every site with its seats. Each seat is in exactly one, and none is empty.
    pub fn all(&self) -> impl Iterator<Item = (Site, &[SeatIndex])> {
        self.seats.iter().map(|(site, seats)| (*site, seats.as_slice()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, node};

    fn named(number: usize) -> Site {
        Site::Named(SiteName::numbered(number))
    }

    fn sizes(f: &Fixture) -> Vec<(Site, usize)> {
        f.peers.sites().all().map(|(site, seats)| (site, seats.len())).collect()
    }

    #[test]
    fn seats_that_declare_nothing_are_one_site() {
        assert_eq!(sizes(&Fixture::new()), [(Site::Rest, 4)]);
    }

    #[test]
    fn a_site_counts_only_with_a_tenth_of_the_stake_and_the_others_share_one() {
        let mut f = Fixture::with_stakes(&[63, 5, 5, 9, 9, 9]);
        f.declare_sites(&[0, 1, 1, 2, 3, 4]);
        assert_eq!(sizes(&f), [(named(0), 1), (named(1), 2), (Site::Rest, 3)]);
        assert_eq!([0, 2, 3].map(|seat| f.peers.sites().of(&node(seat))), [named(0), named(1), Site::Rest]);
    }

    #[test]
    fn a_seat_keeps_its_site_while_it_is_down_and_may_come_back_in_another() {
        let mut f = Fixture::new();
        f.declare_sites(&[0, 0, 1, 1]);
        f.peers.on_disconnected(&node(3));
        f.peers.choose(&f.cx, f.ledger.committed().contacts(), &mut f.out);
        assert_eq!(f.peers.sites().seats_in(named(1)), [SeatIndex(2), SeatIndex(3)]);
        f.declare_sites(&[0, 0, 1, 0]);
        assert_eq!(sizes(&f), [(named(0), 3), (named(1), 1)]);
    }
}
