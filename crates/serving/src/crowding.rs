//! The one rule by which a port shares what is scarce: every source has an equal chance of the next turn, and a full
//! table takes its place from the source that holds most. So a flood delays and displaces only itself.
//!
//! One IPv6 host has more addresses than any table has places, so sources are compared by network, from the widest
//! down. A flood may also come from many networks. So the widest division of all is between the addresses that have
//! authenticated before and those that have not. Ties are broken by lot, since by age nothing would outlast a fast flood.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;

use epochal_protocol::SeededRng;
use indexmap::IndexSet;
use rand::{RngExt, SeedableRng};

/// The lengths of the IPv6 prefixes of everyone, a provider, a site, a link and a host.
const PREFIXES: [u32; 5] = [0, 32, 48, 64, 128];

/// Where a connection comes from.
#[derive(Clone, Copy)]
pub struct Source {
    /// The other end's address.
    pub address: IpAddr,
    /// Whether that has authenticated before.
    pub is_familiar: bool,
}

/// The sources that share the first `depth` of the [`PREFIXES`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Network {
    depth: usize,
    is_familiar: bool,
    is_v6: bool,
    prefix: u128,
}

/// Names one connection in a [`Crowd`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    host: Network,
    serial: u64,
}

/// Connections, by their sources.
pub struct Crowd<T> {
    connections: BTreeMap<Ticket, (Source, T)>,
    sizes: HashMap<Network, usize>,
    /// For a network and a number, the networks within it that hold so many connections.
    ranks: BTreeMap<(Network, usize), IndexSet<Network>>,
    serial: u64,
    rng: SeededRng,
}

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Self {
        Self { address, is_familiar: false }
    }
}

impl Source {
    /// The networks that it is in, from the widest to the host. An IPv4 address ranks as a provider.
    fn networks(self) -> impl Iterator<Item = Network> {
        let (is_v6, bits) = match self.address.to_canonical() {
            IpAddr::V4(address) => (false, address.to_bits().into()),
            IpAddr::V6(address) => (true, address.to_bits()),
        };
        let prefixes = (1..).zip(PREFIXES).filter(move |(_, length)| is_v6 || matches!(length, 0 | 128));
        prefixes.map(move |(depth, length)| Network {
            depth,
            is_familiar: self.is_familiar,
            is_v6: is_v6 && length > 0,
            prefix: bits.checked_shr(128 - length).unwrap_or(0),
        })
    }
}

impl<T> Default for Crowd<T> {
    fn default() -> Self {
        let (connections, sizes, ranks, mut seed) = <(_, _, _, [u8; 32])>::default();
        getrandom::fill(&mut seed).expect("the operating system has randomness");
        Self { connections, sizes, ranks, serial: 0, rng: SeededRng::from_seed(seed) }
    }
}

impl<T> Crowd<T> {
    /// How many connections there are.
    pub fn len(&self) -> usize {
        self.connections.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.connections.is_empty()
    }

    /// Adds a connection.
    pub fn insert(&mut self, source: Source, connection: T) -> Ticket {
        self.serial += 1;
        let ticket = Ticket { host: self.count(source, 1), serial: self.serial };
        self.connections.insert(ticket, (source, connection));
        ticket
    }

    /// Takes a connection out, if it is still there.
    pub fn remove(&mut self, ticket: Ticket) -> Option<T> {
        let (source, connection) = self.connections.remove(&ticket)?;
        self.count(source, -1);
        Some(connection)
    }

    /// Drops the connections that are not to be kept.
    pub fn retain(&mut self, mut is_kept: impl FnMut(&T) -> bool) {
        let dropped = self.connections.extract_if(.., |_, (_, connection)| !is_kept(connection));
        for (_, (source, _)) in Vec::from_iter(dropped) {
            self.count(source, -1);
        }
    }

    /// Takes the oldest connection of a source that is drawn by lot, however many each has.
    pub fn take_turn(&mut self) -> Option<T> {
        let mut network = Network::default();
        while network.depth < PREFIXES.len() {
            let ranks = self.ranks.range((network, 0)..=(network, usize::MAX)).map(|(_, tied)| tied);
            let last = ranks.clone().map(IndexSet::len).sum::<usize>().checked_sub(1)?;
            let mut lot = self.rng.random_range(0..=last);
            for tied in ranks {
                if let Some(drawn) = tied.get_index(lot) {
                    network = *drawn;
                    break;
                }
                lot -= tied.len();
            }
        }
        let (oldest, _) = self.of(network).next()?;
        self.remove(oldest)
    }

    /// The connections of the source that holds most, oldest first. A `loser` loses any tie that it is in.
    pub fn most_crowded(&mut self, loser: Option<Source>) -> impl Iterator<Item = (Ticket, &T)> {
        let mut network = Network::default();
        while let Some((_, tied)) = self.ranks.range((network, 0)..=(network, usize::MAX)).next_back() {
            let lost = loser.into_iter().flat_map(Source::networks).find(|own| tied.contains(own));
            network = lost.unwrap_or_else(|| tied[self.rng.random_range(0..tied.len())]);
        }
        self.of(network)
    }

    /// Takes out the oldest connection of the source that holds most.
    pub fn evict(&mut self) -> Option<T> {
        let (oldest, _) = self.most_crowded(None).next()?;
        self.remove(oldest)
    }

    fn of(&self, host: Network) -> impl Iterator<Item = (Ticket, &T)> {
        let tickets = Ticket { host, serial: 0 }..=Ticket { host, serial: u64::MAX };
        self.connections.range(tickets).map(|(ticket, (_, connection))| (*ticket, connection))
    }

    /// Changes the size of each network that the source is in, and returns the narrowest.
    fn count(&mut self, source: Source, change: isize) -> Network {
        source.networks().fold(Network::default(), |wider, network| {
            let before = self.sizes.remove(&network).unwrap_or(0);
            if let Some(tied) = self.ranks.get_mut(&(wider, before)) {
                tied.swap_remove(&network);
                if tied.is_empty() {
                    self.ranks.remove(&(wider, before));
                }
            }
            if let after @ 1.. = before.strict_add_signed(change) {
                self.sizes.insert(network, after);
                self.ranks.entry((wider, after)).or_default().insert(network);
            }
            network
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_source_is_served_oldest_first_and_an_emptied_crowd_keeps_nothing() {
        let (mut crowd, mut served) = (Crowd::default(), [const { Vec::new() }; 3]);
        let hosts = ["10.0.0.1", "2001:db8::1", "2001:db8::2"].map(|host| host.parse::<IpAddr>().unwrap());
        (0..30).for_each(|nth| _ = crowd.insert(hosts[nth % 3].into(), nth));
        while let Some(nth) = crowd.take_turn() {
            served[nth % 3].push(nth);
        }
        assert!(served.iter().all(|served| served.len() == 10 && served.is_sorted()));
        assert!(crowd.sizes.is_empty() && crowd.ranks.is_empty() && crowd.evict().is_none());
    }

    /// Each turn is an even chance.
    #[test]
    fn a_network_with_many_addresses_has_the_turns_of_one() {
        let mut crowd = Crowd::default();
        for nth in 0..10_000 {
            crowd.insert(IpAddr::from([0x2001, 0xdb8, nth, 0, 0, 0, 0, 1]).into(), false);
        }
        crowd.insert(IpAddr::from([10, 0, 0, 1]).into(), true);
        assert!((0..40).any(|_| crowd.take_turn().unwrap()));
    }
}
