# 2802. Events from memory, and fewer round trips

ISO 20022 on a PostgreSQL that is 2 ms away carried about 300 payments a second, and the gateways added 150 ms to a payment even on a folder. A webhook carried 320 events a second.

## Why

The connector keeps no state. It works each payment out from the events with its UETR, and did so from the store about eight times on each side. Each time took a read of the horizon, a scan of the index and a read of the events. An event also had to be committed before anyone saw it, and three steps each waited for up to 20 ms for a new copy of the directory.

## The options

| Option | Verdict |
|---|---|
| Let concurrent reads share a statement | Kept. It lifts the rate, but each step still waits for its round trips |
| Keep each open payment's state in memory, apart from the events | Not built. It is a second copy of the rules, and must be told of every event |
| Keep the latest events in memory, and note which references have no earlier ones | Chosen. The rules do not change, and a payment reads the store once on each side, to learn that its UETR is new |
| The same, but show an event only after its commit | Three round trips and a sync, twice for each payment |
| Events in a local folder, beside PostgreSQL | A released configuration names no folder, and webhooks' old cursors live in the database |

An event may be given out before it is stored, because it is proved and its cursor is a place in the log. A crash only has it copied again.

One rule did rest on the shared store. An answer that names only a UETR is refused if two banks have paid under that. If one site has delivered the second payment and the other has not seen it, the other would accept the first, which may be a stranger's cent. So a second payment is delivered only once it is stored, and a gateway on a shared store looks at the store's horizon before it takes such an answer.

A memory that is given up, as when the store fails, must not let the horizon go back, or an ending would be skipped for want of its hold. The stream then fails until the store has as much as memory had.

## Batches of webhooks

Several posts at once would lose the order. A batch keeps it, and takes whatever is waiting, so a quiet account waits no longer than before. A batch that is made again after a takeover may end elsewhere, so each item has its own id.

## Measurements

These are single runs of four to seven seconds, with both gateways on four cores and all data in memory. The machine's load was three to seven times its cores, and a signature took up to 37 µs in place of 20. Builds had no link-time optimisation. In both columns orders were still signed under the store's lock, which has since gone.

| | 3335fcb7 | With these changes | Target |
|---|---|---|---|
| Mean ms added to a pacs.008 and its answer, at 100 a second, on a folder | 146 | 12 | 20 |
| The same on PostgreSQL 2 ms away | 1,000 | **69** | 20 |
| The same at 2,000 a second, on a folder | 1,158 | **44** | 20 |
| pacs.008 a second on that PostgreSQL | 311 of 500 | 3,782 of 4,000, with a p99 of 536 ms | As on a folder |
| The same on a folder | 2,266 of 4,000 | 3,929 of 4,000, with a p99 of 219 ms | |
| The payer's and the payee's µs, 50 in a message | 882 and 642 | **401 and 372** | 80 |
| The same at 100 a second, one in a message | 3,883 and 2,450 | **4,867 and 4,217** | |
| Bytes on a validator for a pacs.008 and its answer | 2,377 | **1,029** | 600 |
| Events copied a second, into a folder | 144,000 | 158,000, and 223,000 in an earlier build | Well above 100,000 |
| The same into that PostgreSQL | Not run | **47,000** | The same |
| Webhooks a second, 2 ms away | 322 | 64,000 to 101,000 in batches | 20,000 |
| camt.053, µs for an entry | 158 | 48 | 30 |
| JSON at 10,000 a second on a folder: p50 in ms, and the gateway's µs | 45 and 212 | **124** and 227 | |

The last row's two runs were 45 minutes apart, and the network's own share rose from 39 to 74 ms between them. They were not repeated alternately, so a loss there is not ruled out.

### What each change gains

A build took a quarter of an hour, so the changes were measured in three steps and not one by one.

| Step | Gain |
|---|---|
| Grouped reads, events in memory, no pause before the directory, and series of seals | On PostgreSQL at 100 a second, from 1,000 ms added to 181. At 2,000 a second on a folder, from 1,199 and 872 µs to 880 and 603. The bytes are the seals' gain alone |
| Fewer allocations, rarer commits, and a table in place of Aho-Corasick for the markup | From 501 and 408 µs to 440 and 361, which is near the noise. The automaton missed the cache, and took 6% of the payer's time against 1.2% |
| Pushed events, with the nodes' new index | On PostgreSQL, from 181 ms added to 69. At 4,000 a second, from 822 ms to 79 |

### The misses

**Processor time.** The profile is flat. Of the payer's time, storing takes 11%, reading the XML 9%, certificates 8%, the signature 8%, waiting for the receipt 6%, signing groups 4% and copying events 6%. Drafting, sealing and writing the XML take 24%, and the runtime and the kernel most of the rest.
The signature and the tokens of the XML alone are a third of the target. Reaching it needs bundles of holds, and a reader that builds no tree. At a light load the time rose, probably because each pushed page and each copy of the directory has a certificate to check.

**Bytes.** The packed text is about a third of what is left. The rest is two requests, each with its own key and signature, and 260 bytes of wrapped keys. Those are equal throughout a series, so bundles of holds would remove both. Holds are not bundled.

**Events into PostgreSQL.** The gateway used 5 µs for each, so it was waiting for the one writer, which inserts two rows for an event. One row for a run of events would halve that, and was not built.

**Memory just after a start.** A folder that has taken a million events grows by about 40 MiB in the second after its next start, with no call, probably as fjall flushes its recovered journal. A statement in that second seems to take it. By itself, one over 600,000 later lines takes 3 to 9 MiB.
