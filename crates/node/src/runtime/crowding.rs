//! Chooses whose connection makes room for a newcomer's, so that a flood displaces only itself.
//!
//! One IPv6 host has more addresses than any table has places. So those are compared by network, from the widest down.

use std::cmp::Reverse;
use std::net::IpAddr;

/// The lengths of the IPv6 prefixes of a provider, a site, a link and a host.
const PREFIXES: [u32; 4] = [32, 48, 64, 128];

/// Of connections from these addresses, oldest first, the place of the oldest from the source that has most. Of sources
/// that have as many, it is the one for whose oldest place `tie_break` is least.
pub fn most_crowded(
    addresses: impl Iterator<Item = IpAddr>,
    mut tie_break: impl FnMut(usize) -> usize,
) -> Option<usize> {
    // An IPv4 address is a network of its own.
    let key = |address: IpAddr| match address.to_canonical() {
        IpAddr::V4(address) => (false, u128::from(address.to_bits()) << 96),
        IpAddr::V6(address) => (true, address.to_bits()),
    };
    let mut sorted = Vec::from_iter(addresses.map(key).zip(0..));
    sorted.sort_unstable();
    let mut crowd = &sorted[..];
    for bits in PREFIXES {
        let network = |(is_v6, address): (bool, u128)| (is_v6, address >> (128 - bits));
        let networks = crowd.chunk_by(|a, b| network(a.0) == network(b.0));
        let oldest = |all: &[(_, usize)]| all.iter().map(|(_, place)| *place).min();
        crowd = networks.max_by_key(|all| (all.len(), Reverse(oldest(all).map(&mut tie_break))))?;
    }
    crowd.first().map(|(_, place)| *place)
}
