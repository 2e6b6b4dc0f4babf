# K234. A flood displaces a caller that shares its address (open)

**Found by** a reader of journal 1230, and now reproduced on the table of handshakes.

**Cause.** Until a handshake ends, a node knows only its address. So it cannot tell a caller from a flood behind the same proxy.

**Test.** `a_flood_does_not_displace_a_caller_that_shares_its_address`, which is expected to fail. The test that passes if one round in twenty does is of a flood from *another* address, and its spare rounds allow for a busy machine.
`a_caller_behind_a_flood_from_another_address_does_not_wait_for_its_handshakes` checks that order in a single round, so both stay.

**What we tried.** Each rule for whom to evict among one address's connections, with 64 places. The figures are the callers kept, of 100 that arrive in a flood.

| Evict | 16 more come during the handshake | 128 | 3,200 |
|---|---|---|---|
| The oldest, as now | 100 | 0 | 0 |
| By lot | 77 | 10 | 0 |
| The newest | 0 | 0 | 0 |

The last keeps a caller that came before the flood, as the test's does, and shuts out everyone after. No rule can do it: the connections look alike, and only 64 of them can stay.
A fix needs a name that comes before the handshake, such as the PROXY protocol's from a listed proxy, or a ticket from an earlier session. Neither was built, since neither would end it.
The first names nobody behind a NAT or on the flood's own host. The second does nothing for a caller's first connection, nor for any connection until its first bytes arrive, and until then the node must hold it like the flood's.
