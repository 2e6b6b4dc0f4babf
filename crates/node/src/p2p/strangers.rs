//! Links from nodes that are not admitted, which the replica hears while it cannot reach a quorum.
//!
//! Anyone can open one, so there are few, each is short-lived, and together they hold a bounded amount of memory.

use std::net::IpAddr;
use std::sync::Arc;

use epochal_protocol::PublicKey;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::limits;
use crate::runtime::crowding::most_crowded;

/// The places for strangers' links, of type `L`. Dropping a link closes it.
pub struct Strangers<L> {
    is_open: bool,
    places: [Place<L>; limits::STRANGERS],
}

struct Place<L> {
    /// Credit for incoming messages. It outlasts a link, so reconnecting gains a flooding stranger nothing.
    inbound: Arc<Semaphore>,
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
        let place = |_| Place { inbound: Arc::new(Semaphore::new(limits::LINK_INBOX_BYTES)), visitor: None };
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

    /// Opens a link on a place's credit. If none is free it takes the oldest of the source that holds the most, so one
    /// source cannot keep the others out.
    pub fn seat(&mut self, key: PublicKey, from: IpAddr, open: impl FnOnce(Arc<Semaphore>) -> L) {
        if !self.is_open {
            return;
        }
        self.dismiss(|seated| *seated == key);
        let staying = |nth: usize| {
            let visitor = self.places[nth].visitor.as_ref()?;
            (visitor.since.elapsed() < limits::STRANGER_VISIT).then_some((visitor.since, nth, visitor.from))
        };
        let weakest = (0..limits::STRANGERS).find(|&nth| staying(nth).is_none()).unwrap_or_else(|| {
            let mut by_age = Vec::from_iter((0..limits::STRANGERS).filter_map(staying));
            by_age.sort_unstable();
            most_crowded(by_age.iter().map(|(.., from)| *from)).map_or(0, |oldest| by_age[oldest].1)
        });
        let place = &mut self.places[weakest];
        place.visitor = Some(Visitor { key, from, since: Instant::now(), link: open(place.inbound.clone()) });
    }

    fn visitors(&self) -> impl Iterator<Item = &Visitor<L>> {
        self.places.iter().filter_map(|place| place.visitor.as_ref())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_from_one_address_displaces_only_itself() {
        let (mut strangers, key) = (Strangers::new(), |n| PublicKey([n; 32]));
        strangers.seat(key(0), [10, 0, 0, 1].into(), drop);
        assert!(strangers.link(&key(0)).is_none(), "it is closed");
        strangers.set_open(true);
        strangers.seat(key(0), [10, 0, 0, 1].into(), drop);
        (1..100).for_each(|n| strangers.seat(key(n), [10, 0, 0, 2].into(), drop));
        assert!(strangers.link(&key(0)).is_some() && strangers.link(&key(99)).is_some());
        strangers.set_open(false);
        assert_eq!(strangers.visitors().count(), 0);
    }

    #[test]
    fn a_flood_from_many_addresses_of_one_network_displaces_only_itself() {
        let (mut strangers, key) = (Strangers::new(), |n| PublicKey([n; 32]));
        strangers.set_open(true);
        strangers.seat(key(0), [10, 0, 0, 1].into(), drop);
        (1..100).for_each(|n| strangers.seat(key(n), [0x2001, 0xdb8, 0, 0, 0, 0, n.into(), 0].into(), drop));
        assert!(strangers.link(&key(0)).is_some() && strangers.link(&key(99)).is_some());
    }
}
