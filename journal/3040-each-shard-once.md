# 3040. The leader sends each shard once, and deals again when relays fail

**The problem.** The peak is 500,000 transfers a second, on links of 2.5 Gbit/s. We counted what a transfer costs each link, to see what fills first.

A transfer is 90 bytes in a block. These are bytes on the wire for each, clients' calls and receipts included, from the simulator's use of the links:

| | Least possible | Before | With a plan |
|---|---|---|---|
| The leader sends | 90 | 490, or **78%** of its link | At most 300, which is what the busiest relay sends |
| The mean validator sends | 90 | 210 | 210 |
| The mean validator receives | 90 | 160 | 160 |

A third of the shards may fail, so 135 is the floor of this design. The leader sent that to each of three sites. Nothing else on the network was near its limit: the executor was next, at 60%.
So the peak fitted, but a backlog could clear at only 640,000 a second, and a million could not fit.

```sh
testing/sim/variants/fast load --round-trip-ms 80 --local-round-trip-us 2000 --validators 24 --clients 400 --accounts 20000 --cache-mib 1024 \
  --warm-up 1 --rate 30000 --link-mbit 2500 --long-haul-mbit 1000 --tune pace_us=14000 --drain 3 --seconds 3 --burst 0:3:500000 --cpu-percent 50 --cores 16
```

| One run each | The busiest link | p50 | p99 of the third second |
|---|---|---|---|
| Before | 78% | 191 | 236 |
| With a plan | 48% | 189 | 232 |

150 seats at that rate would take the simulator over 20 GB and several minutes for each second, so they were not run. The leader's bytes do not depend on the seats. Its messages do: by arithmetic a block has about 35 shards,
so at 63 blocks a second it sent 6,600 and now sends 2,200, which is also what each follower receives and, on average, relays.

## The design

The leader sends each shard to one relay of its own site, which passes it round there and to one relay in each other site. [Journal 1251](1251-site-relays.md) refused this for two reasons.

**Anyone could ask a node to relay.** So the leader signs the list of relays, once for each block, with its node key. A relay checks that only when it is named. Shards now come to a relay from many peers and overtake each other, so it serves a window of blocks and not only the latest.

**Two relays must work for each shard.** If a quarter fail, 44% of the shards are lost, and a third is all that can be spared. So there is a plan only for blocks that would hold the leader's link for 5 ms, and a way back:

- A seat that cannot rebuild a block asks its leader first. Once a tenth of the stake has, the leader deals that block and the later ones again, directly, to freshly drawn relays. It makes no plan for ten seconds.
- That also serves blocks with no plan. Before, every seat of the site was sent the whole block, one block at a time.
- Only requests that come two round trips after the block count. Liars could otherwise double the leader's traffic at will.

| Considered | Why not |
|---|---|
| Dealing again on the leader's own timer | In an overload every block is late, and the relays' work would double |
| A small message from the leader to each distant relay, in place of a signature | It leaves the leader as many messages, and races with the shard |
| Less parity, topped up on request | The leader would still send three copies |
| Relays that lose their record after 32 blocks, and not 10 s | A Byzantine leader could then wipe every honest record within its own term |

## Two faults that the count showed

**A leader that stays forgot which of its neighbours relay.** No relay sends a shard back to the leader, and it ignored its own site's word. After ten seconds it drew silent relays there by their stake. It now takes that word while it has seen none itself.

**A large block made every seat a relay,** with a record or without. Those with one now carry up to twice their share first. Neither change was timed alone.

## A wall at the largest block

Relays are drawn before a block is encoded, and their number was reckoned from its weight, which is nearly twice its length. By arithmetic a full block then needed 38 relays in a site of 50, and 192 in a site of 200.
With a quarter of the first away, or nine seats of the second, the site lost its own relays. Among a thousand, those of the rest cannot reach everyone.
The leader now reckons with two thirds of the weight, which needs 26 and 129, and draws again in the rare case that the payload is longer.
