# 401. U6: a flood from more addresses than places kept honest callers out

What [303](303-floods-from-one-network.md) left open.

**How it showed.** In a test of the table of handshakes, each connection of a flood came from an address of its own. An honest handshake that lasted for more of them than there are places was displaced
a thousand times in a thousand. On a real node under such a flood, none of eight callers that took 3 s got in, and with the fix all did. The peer port and the API's have the same table.

**Cause.** Among sources with one connection each, the oldest went. So a flood that turns the table over faster than a handshake ends was sure to displace every one.

**Fix.** A port remembers the addresses from which someone has authenticated. Those and the rest are each sure of half the places, so a flood of strangers displaces no peer or client that has been in before, and
one credential with many addresses displaces no newcomer. Ties are broken by lot, so a new caller has a chance at each try.

**Tests.** `a_flood_from_more_addresses_than_places_does_not_displace_one_that_has_authenticated`, `a_new_caller_that_keeps_trying_gets_through_such_a_flood` and `addresses_that_have_authenticated_cannot_take_every_place`.

**Cost.** Up to 16,384 addresses for each port, which are forgotten at a restart. The chance of a new caller is e^(−n/1024), if n connections come during its handshake. So it needs about seven tries at 10,000 a second
and 200 ms, and a much faster flood is one for the defences in front of the node. On the admin port, where nobody authenticates, there is only the lot.
