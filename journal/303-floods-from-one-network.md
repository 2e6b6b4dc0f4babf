# 303. X4: one IPv6 host could keep everyone from every port

**How it showed.** A flood with a new address of one /64 for each connection evicted honest peers and clients in their handshakes, and honest strangers from
their eight places.

**Cause.** Eviction took from the address that had most connections. Each of the flood's had one.

**Fix.** It takes from the busiest /32, within that from the busiest /48, and so on to the /64 and the address. IPv4 is as before. All the ports
and the strangers' places share this rule (`runtime/crowding.rs`).

**Test.** `a_flood_from_many_addresses_of_one_network_displaces_only_itself`, in `pending.rs` and in `strangers.rs`.

**Cost.** When the table is full, honest callers in one IPv6 network count together. A flood from more IPv4 addresses than there are places still evicts by age.
