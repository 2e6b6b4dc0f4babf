# Why Epochal is as it is

This page takes about five minutes. It gives each main decision with its reason, and links to the entry that has the options and the numbers.
The figures are those of the entry's own day, and [the manual](../docs/README.md) has today's. [What failed](FAILURES.md) has the other side of the story, and [the index](README.md) has every entry.

## What we optimise

**The p99 in the worst ten seconds.** Payment schemes suffer more from outages than from load. Our first choice, a p99 over the whole run, would have hidden a total freeze of over a second ([001](001-main-job.md)).

**With everything on that a bank runs.** The lab once left out TLS, credentials, the index and the archive. When we turned them on, release 0.3.0 failed its own benchmark, because its index fell 17 s behind ([2580](2580-a-lab-that-runs-what-a-bank-runs.md)).

**Against the physical limit.** A trace splits each transfer's wait into stages, and sets each beside the time that distance alone needs. That chooses the next piece of work ([3000](3000-where-the-time-goes.md), [3002](3002-following-the-bottleneck-on-many-machines.md)).

## Ordering

**Epochal has its own consensus engine.** We needed weights by stake, a linear number of votes, a small certificate and a closing checkpoint, and no existing engine had all four. A model found two forks in the first draft ([002](002-ordering.md)).

**A leader stays until others object.** Leaders used to change twice a second, and each change emptied the pipeline. An objection is one unsigned message that only brings rotation back, so a liar gains nothing more and voting is untouched ([2700](2700-a-leader-stays.md)).
On noisy machines some seat was always stalled and blamed the leader. So a seat now complains first, and waits for others to agree ([3020](3020-complaints-come-first.md), [3221](3221-hiccups-and-swamped-nodes.md)).

**A block travels as erasure-coded shards, through relays in each site.** Otherwise the leader's link would fill first ([003](003-spreading-blocks.md), [1251](1251-site-relays.md), [3040](3040-each-shard-once.md)). A second way to spread requests, called lanes, relieved only that same link, and was deleted ([2720](2720-lanes-are-deleted.md)).

**An overload waits at the clients.** Refusing a call cost a node nearly as much as taking it. So a node grants credit, and reads only the calls that it has room for ([060](060-credit.md)).

## A committee that changes

**A newcomer syncs first, and gets a seat only when it answers a roll call.** A seat that cannot vote yet would use up the margin for faults ([006](006-handover.md)).

**Half of each voting key is on a second machine, the cosigner.** A node that is resumed from a snapshot can vote twice, and no waiting rule can prevent that ([1071](1071-a-cosigner-for-every-validator.md)).
The ledger also knows each node's cosigner, so a thief of the node's files cannot take its seat ([2520](2520-no-first-answer-on-trust.md)).

**Servers help one lagging node to finish, before they help the next.** With equal shares, 130 validators that restarted together never caught up, because none became a server ([2561](2561-serving-to-finish.md), [3042](3042-who-is-at-the-front.md)). The log is never slowed for a laggard ([1010](1010-serve-a-newcomer-faster.md)).

## State and history

**State sync sends only the pages that differ.** A snapshot of a busy state soon becomes a second copy of it, so servers keep none. An empty, an old and a damaged disk are then one case ([011](011-copy.md), [068](068-a-sync-that-keeps-its-work.md)).

**One block is hashed while the next runs.** The rules need nothing that hashing makes, so the one serial thread runs only the rules ([3060](3060-hashing-one-block-while-the-next-runs.md)).

**The index of statements executes nothing.** The old one ran the whole log a second time, at 36 µs a transfer. The new one files each block's changes in sorted runs, at 1.4 µs, and recovers from every fault by reading the log again ([2740](2740-the-index-is-made-of-runs.md)).

## Clients and gateways

**The ledger itself stops a second use of an idempotency key.** Clients used to search the log for their keys, and kept paying twice, since none can see another's request in flight ([2000](2000-the-ledger-keeps-keys.md), [2500](2500-the-ledger-keeps-the-gateways-keys.md), [2510](2510-import-old-keys-once.md)).
So a bank's gateways need no shared lock ([2780](2780-gateways-share-no-lock.md)). A busy bank can keep its keys itself, while the ledger keeps only their digest ([2781](2781-key-books.md)).

**Every SDK wraps the Rust client.** Three copies of the same rules had drifted into bugs ([2590](2590-one-client-core.md), [2820](2820-python-on-the-rust-client.md), [2840](2840-java-on-the-rust-client.md), [3180](3180-node-js-on-the-rust-client.md)).

**A client counts stake, as the network does.** It once needed half of its endpoints, and so got no receipts while many small validators were down, although the log went on ([2550](2550-a-quorum-vouches.md)).

**Every element of an ISO 20022 message has a verdict.** The gateway used to read the meaning of a dozen, and moved money for messages that said not to ([2530](2530-a-verdict-for-every-element.md)).

**The ledger enforces the scheme's rules,** since a bank that pays with an SDK would pass a check in the gateway ([3141](3141-the-schemes-rules.md)). A cut-off carries its time zone's rule, so that validators agree whatever their machines know ([3140](3140-a-cut-off-in-a-time-zone.md)).

**The follower and `epochal bank` keep no state of their own.** One has only its tables, and the other compares a file with what exists. So a kill, a second copy and a restore are the same case ([3120](3120-the-follower.md), [3161](3161-a-bank-from-one-file.md)).

## How we know that it works

**The code that ships runs in a simulator, under faults that follow from one seed.** A passing seed means little unless it could have failed. So each rule is also broken on purpose, and some test must notice ([018](018-simulator.md)).

**A checker that shares no code holds real networks to the manual's promises** ([1540](1540-one-checker-from-outside.md)). Each large change is also attacked by someone who did not write it, as in [2900](2900-the-leader-that-stays-attacked.md) and [2905](2905-trying-to-make-a-key-pay-twice.md).

## Three lessons

1. **When a mechanism needs a second fix, ask whether it is the right mechanism.** Thirty entries of waits gave way to the cosigner ([1071](1071-a-cosigner-for-every-validator.md)), four kinds of timeout to one ([1341](1341-one-rule-for-long-timeouts.md)), and three searches for keys to the ledger's tags ([2510](2510-import-old-keys-once.md)).
2. **Run the main job after every change.** A defence against a rare attack made an ordinary handover twenty times slower, and nobody noticed ([1010](1010-serve-a-newcomer-faster.md), [1011](1011-a-guard-on-the-main-job.md)).
3. **Trace before you fix.** Most of our first guesses at a cause were wrong, and [they are listed](FAILURES.md#wrong-guesses).
