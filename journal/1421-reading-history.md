# 1421. History is two to three times as fast to read, and an audit eight

**Problem.** Nobody had timed these interfaces. A proved statement gave 8,000 to 16,000 lines a second, where the log gives 500,000 entries. The index took seven times the log's bytes, and an audit used one core.
[The older results](performance-history.md#reading-history) have the figures before and after.

| Change | What it gave by itself |
|---|---|
| A page asks the replica for its entries in a few calls, and not in one each. Each batch of reads had decoded the same blocks again. Pages may hold 1,000 entries, and the client verifies a shared commit proof once | A feed, three times. A busy account's statement, twice. These three were not timed apart |
| A hash map for a reader's nodes, and a search for a receipt that begins near its sequence | On a busy machine, the feed went from 49,000 to 67,000 in single runs. Receipts in order, 1.4 times |
| The index keeps no links of a list's lowest chain. The items give them, from the last value that the chain above took in. It keeps a row's balances once, and compresses every level | Its tables fell from 146 to 42 MiB |
| Its journal is capped at the least that the store allows | From 281 to 77 MiB |
| An audit checks signatures on every core, ahead of the thread that executes | Eight times, for a sixth more processor time |

**An old index opens as it is.** A new layout with short keys would have saved more, but would have needed a rebuild from genesis, which takes days on a long log and is impossible after a waived loss. So only values changed, and the reader takes their last bytes.

**The audit keeps the portable verifier.** The validators' is three times as fast with IFMA, but an audit should not share their risk.

## Why statements still miss their target

We had guessed that the calls were nine tenths of the cost. They were half. What is left has no peak in a profile, and comes from two formats that are released.

- **Every line is a whole receipt.** It has about 1.1 KB, and takes the client 20 hashes: some 8 µs in all. One proof for a page would cost less, but a line could then not be shown to anyone by itself.
- **The log is stored in blocks, and keeps no hash below 32 entries.** So a line costs its 31 neighbours' hashes, and a lone line costs a whole block, which must be read, checked and expanded: 230 µs. That is also why scattered old receipts did not gain.

A cache of decoded blocks would have flattered this benchmark, whose whole log is 58 MiB, and done nothing for a real one. More threads for each credential would help a lone reader, but they come from the validator's processors.

**A loss.** A statement of six lines took 5 to 8 ms in place of 3 to 4. It is one call in each run, and we did not find the cause.

## State sync

It was never slow. Its 196 MB/s was the default of `fetch_mib_per_second`. With both limits lifted, the first release copied 978 MiB in 4.6, 1.2 and 1.1 s, and this code in 3.6, 1.5 and 1.5. We left the default alone, because a newcomer begins at its full
rate, and three times as much would swamp a link of 1 Gbit/s until its pings came back late.
