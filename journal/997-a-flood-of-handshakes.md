# 997. BUG: Z30, a flood of handshakes from a few addresses makes new callers fail

It is fixed in [1230](1230-turns-and-places-by-address.md). This is how it stood before.

**How it showed.** In [995](995-the-last-fixes-attacked.md), a stranger sent ClientHellos to the API of a validator on two busy cores, from at most nine addresses. At 6,000 a second, 5 of 40 new callers from another address
failed, with 5 s for each step. At 3,000 none did. That fills no link, and needs no credential.
The bug is also there at fd2fe73b, where 8 of 40 failed. [Paced accepting](906-everyone-dials-at-once.md) makes it worse at higher rates: at 20,000 a second 27 of 80 failed, against 8 of 80.
SECURITY.md briefly listed this among the things that are not attempted. That only weakened the promise, and is undone.

**Cause.** The node bounds how many connections may be unauthenticated at once, but not how fast an address may begin them. Each ClientHello costs the clients' thread a key exchange and a signature,
and a stranger that hangs up has its place back at once. Honest callers wait behind it in the kernel's queue, which treats all addresses alike.
This is from reading the code, and from the fact that 30,000 silent dials a second did next to no harm. No profile was taken.

**Test.** `an_address_that_abandons_every_handshake_is_not_signed_for_without_limit`, in `node/tests/node/rude.rs`, is an expected failure. One address sends ClientHellos, one at a time, checks the node's signature
in each reply, and hangs up without finishing the handshake. It gets all 300 that it asks for.

The test shows only that nothing charges an address for abandoned handshakes. It does not show the delay or a failed caller, which take a flood and depend on the machine. The evidence for those is 995's table, which was not measured again.
Nor would passing it prove a fix: the number 300 is arbitrary, and a limit on the rate might let so slow a stranger through. A fix needs 995's measurement too.

**What a fix must mind.** Honest callers may share an address with the stranger, behind a proxy or a NAT, and they all dial at once after a start.
