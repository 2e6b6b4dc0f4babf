# 1251. Declared sites, and relays in each

**Problem.** Each relay sent its shard to every validator. At 150 seats and 30,000 transfers a second, 600 MB a second crossed between sites.

**Sites are declared,** since a busy host looks distant. The hello's layout never changes, so the name travels in every ping. A site counts only with a tenth of the stake.

| Option | |
|---|---|
| **The leader sends each shard to one relay in each site** | Chosen. It sends 1.5 payloads to each site, or 640 Mbit/s at 500,000 a second |
| Its own site's relays carry the shards abroad | Not built. Two relays must then be honest for each shard, and anyone could ask a node to relay |
| Relax the rule on a shard's length, for fewer shards | Not built, since it decides validity. A relay may carry up to eight shards instead |

These are single simulated runs in three sites at 30,000 a second, with about two cores for each seat and work at 150%. The pace is the old one in every row.

| | Between sites, MB/s | p50 | p99 | µs for a transfer |
|---|---|---|---|---|
| 36 seats, before | 118 | 211 | 333 | 32.6 |
| With site relays | 16 | 206 | 308 | 32.0 |
| 150 seats, before | 603 | 221 | 343 | 30.1 |
| With site relays, and [streams](1260-streams-and-budgets.md) | 26 | 215 | 295 | 25.6 |

Real processes passed the checker with 24 validators, on a machine too busy for their times to mean anything.

## Liars

A leader no longer sees other sites' relays at work, and a third of the stake can be most of one site. `site_relays.rs` has nine liars among 30, who relay nothing, all declare one site, and vouch falsely.
Its scenario with a small site failed without each of the first three rules.

| Rule | What happened without it |
|---|---|
| A relay needs the word of most of its site's stake | Liars were drawn by their stake |
| A node that is left short asks to be served by the whole committee too | Where liars outweigh a site, their word wins |
| A failing site's word counts for nothing | Liars became the preferred relays of the whole committee |
| All of a failing site is served with the rest | Seats that were short in one view of five never said so: 489 and 656 ms at the end, against 375 and 379 |
| Seats vouch to every next leader | We had skipped neighbours. A leader that counted itself elsewhere then heard only liars |

The first version passed these scenarios by luck, and unrelated changes of timing showed the last two faults. A line for each block, with its relays, found both.

We rejected a record that a relay earns by sending a copy to a distant witness, since that says nothing of what its own site gets.

**What liars can still do.** They cost up to 2 s for about ten seconds, until their record has lapsed. A quarter of one site's stake can have that site served as if it had declared nothing. And a liar that relays now and then keeps its record, as it always could.
