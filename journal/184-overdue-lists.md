# 184. C2: one small message in each term starved a distant member

**How it showed.** A member 360 ms away reaches a leader in time only with the copy that it sends ahead. Any peer could have that copy dropped, with one request sent just over two seconds before each term.
The member's transfer was never placed. Nor was its `close`, so a handover that needed it never ended.

**Cause.** A node that was not yet next cleared its whole queue two seconds after the *first* request came. Behind that stood the cause that [journal 114](114-an-attack-on-backlog-reports.md#what-this-says-of-the-design) names:
a request had to reach a leader, be checked and find room within one term, and nothing carried over to the next.

**Fix.** Each node keeps a short list of its overdue requests at every validator (`mempool/overdue.rs`). A validator checks them whether or not it leads, and its blocks begin with those that it verified earliest.
[The protocol](../docs/internals/protocol.md#why-every-request-is-placed) has the argument. Each batch in a leader's queue now also expires by its own age.

| Choice | Why |
|---|---|
| Oldest first, and not a round by member | A round advances when a block is proposed. An attacker could time it so that its victim's turn always fell in a block that is abandoned. Age changes only with a commit |
| A list replaces its node's last one | The sender decides what fills its places, so nothing that the ledger never takes can jam them, and a claim can be withdrawn |
| A list for each node, and checks in turn by member | A member's observers cannot keep its validator's `close` out, and gain it no more of the workers |

**Removed.** A long term no longer waits for the requests of its opening. Two constants, a unit test and three planted bugs went with that. Its four scenarios pass with the same limits, and fail without the lists.
([348](348-a-siege-that-passed-by-luck.md) has since put the rule back.)
The sieges also pass without the second test for a backlog, and without building a block on the ordering thread. But without the first, one scenario of slow validators had a transfer take 1.9 s against its limit of 1.5.
The second keeps views from failing, which the lists do not. So both stay.

**Tests.** `shelf_life.rs` has both attacks. The tests in `overdue.rs` and the pool's hold the order and the bounds, and the planted bug `nothing_overdue_is_listed` switches the lists off.
Scenarios that lost forwarded requests now lose the lists too. The scenarios of what remains in forwarding run both with the lists and without, since those would hide its faults.

**Cost.** One more kind of message. A node with overdue requests sends up to 1 MiB/s, and each validator then checks up to 640 more signatures a second. It keeps up to 96 KiB for each connected peer.
Up to a quarter of a block is outside the shares by stake.
