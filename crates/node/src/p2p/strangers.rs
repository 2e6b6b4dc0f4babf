//! Links from nodes that are not admitted, which the replica hears while it cannot reach a quorum.
//!
//! Anyone can open one, so there are few, each is short-lived, and together they hold a bounded amount of memory.

use std::net::IpAddr;

use epochal_protocol::PublicKey;
use tokio::time::Instant;

use super::link::Windows;
use crate::limits;
use crate::runtime::crowding::Crowd;

/// The places for strangers' links, of type `L`. Dropping a link closes it.
pub struct Strangers<L> {
    is_open: bool,
    places: [Place<L>; limits::STRANGERS],
}

struct Place<L> {
    /// Credit for incoming messages. It outlasts a link, so reconnecting gains a flooding stranger nothing.
    inbound: Windows,
    visitor: Option<Visitor<L>>,
}

struct Visitor<L> {
    key: PublicKey,
    from: IpAddr,
    since: Instant,
    link: L,
}

impl<L> Strangers<L> {
    pub fn new() -> Self {
        let place = |_| Place { inbound: Windows::new(&[]), visitor: None };
        Self { is_open: false, places: std::array::from_fn(place) }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn set_open(&mut self, is_open: bool) {
        self.is_open = is_open;
        self.dismiss(|_| !is_open);
    }

    pub fn dismiss(&mut self, is_dismissed: impl Fn(&PublicKey) -> bool) {
        for place in &mut self.places {
            place.visitor.take_if(|visitor| is_dismissed(&visitor.key));
        }
    }

    pub fn link(&self, key: &PublicKey) -> Option<&L> {
        self.visitors().find(|visitor| visitor.key == *key).map(|visitor| &visitor.link)
    }

    /// Opens a link on a place's credit, if there is a place.
    ///
    /// A visitor keeps its own for [`limits::STRANGER_STAY`], or a committee that all dials at once would leave none of its
    /// members time to answer. The exception is a source that holds more than its share, so one cannot keep the others out.
    pub fn seat(&mut self, key: PublicKey, from: IpAddr, open: impl FnOnce(Windows) -> L) {
        if !self.is_open {
            return;
        }
        let is_own = |place: &&mut Place<L>| place.visitor.as_ref().is_some_and(|visitor| visitor.key == key);
        if let Some(Place { inbound, visitor: Some(visitor) }) = self.places.iter_mut().find(is_own) {
            visitor.link = open(inbound.clone());
            return;
        }
        let visit =
            |nth: usize| self.places[nth].visitor.as_ref().map(|visitor| (visitor.since, visitor.from));
        let mut by_age = Vec::from_iter(0..limits::STRANGERS);
        by_age.sort_by_key(|&nth| visit(nth));
        let mut weakest = by_age[0];
        if visit(weakest).is_some_and(|(since, _)| since.elapsed() < limits::STRANGER_STAY) {
            // The caller counts as its source's oldest, so it is the one to go if that holds most.
            let mut crowd = Crowd::default();
            crowd.insert(from.into(), None);
            for (nth, (_, held)) in by_age.into_iter().filter_map(|nth| Some((nth, visit(nth)?))) {
                crowd.insert(held.into(), Some(nth));
            }
            let Some((_, &Some(crowded))) = crowd.most_crowded(Some(from.into())).next() else { return };
            weakest = crowded;
        }
        let place = &mut self.places[weakest];
        place.visitor = Some(Visitor { key, from, since: Instant::now(), link: open(place.inbound.clone()) });
    }

    fn visitors(&self) -> impl Iterator<Item = &Visitor<L>> {
        self.places.iter().filter_map(|place| place.visitor.as_ref())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Each visit must outlast a round trip or two, however many others are dialling.
    #[tokio::test(start_paused = true)]
    async fn a_whole_committee_that_dials_at_once_leaves_each_visitor_time_to_answer() {
        let (mut strangers, key) = (Strangers::new(), |n| PublicKey([n; 32]));
        strangers.set_open(true);
        for n in 0..150 {
            strangers.seat(key(n), [10, 0, 0, n].into(), drop);
            tokio::time::advance(Duration::from_millis(6)).await;
        }
        assert!((0..8).all(|n| strangers.link(&key(n)).is_some()));

        // Dialling again does not prolong a visit.
        tokio::time::advance(limits::STRANGER_STAY).await;
        (0..8).for_each(|n| strangers.seat(key(n), [10, 0, 0, n].into(), drop));
        strangers.seat(key(9), [10, 0, 0, 9].into(), drop);
        assert!(strangers.link(&key(9)).is_some());
    }

    /// The replica asks only so many strangers in a second, and one address must not be all of them.
    #[tokio::test(start_paused = true)]
    async fn one_address_cannot_bring_in_fresh_keys_without_end() {
        let (mut strangers, mut seated) = (Strangers::new(), 0);
        strangers.set_open(true);
        (0..200).for_each(|n| strangers.seat(PublicKey([n; 32]), [10, 0, 0, 1].into(), |_| seated += 1));
        assert_eq!(seated, limits::STRANGERS);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_from_one_address_displaces_only_itself() {
        let (mut strangers, key) = (Strangers::new(), |n| PublicKey([n; 32]));
        strangers.seat(key(0), [10, 0, 0, 1].into(), drop);
        assert!(strangers.link(&key(0)).is_none(), "it is closed");
        strangers.set_open(true);
        strangers.seat(key(0), [10, 0, 0, 1].into(), drop);
        (1..100).for_each(|n| strangers.seat(key(n), [10, 0, 0, 2].into(), drop));
        strangers.seat(key(100), [10, 0, 0, 3].into(), drop);
        assert!(strangers.link(&key(0)).is_some() && strangers.link(&key(100)).is_some());
        strangers.set_open(false);
        assert_eq!(strangers.visitors().count(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_from_many_addresses_of_one_network_displaces_only_itself() {
        let (mut strangers, key) = (Strangers::new(), |n| PublicKey([n; 32]));
        strangers.set_open(true);
        strangers.seat(key(0), [10, 0, 0, 1].into(), drop);
        (1..100).for_each(|n| strangers.seat(key(n), [0x2001, 0xdb8, 0, 0, 0, 0, n.into(), 0].into(), drop));
        strangers.seat(key(100), [10, 0, 0, 3].into(), drop);
        assert!(strangers.link(&key(0)).is_some() && strangers.link(&key(100)).is_some());
    }
}
