# 3281. An hour of a deployed network, through gateways

**The question.** No soak had had TLS, credentials, the index, gateways or idempotency keys. Does anything grow, and is every answer still right after an hour of faults?

**The run.** `bench/soak --rate 3500` on the release build of 1bd784cf, once. Four validators with cosigners kept the index, archived and pruned. Two banks had two gateways each on PostgreSQL, and one had a gateway with a folder. Two banks had key files.
The disk set the rate: the run left 11.4 GB. **The machine was shared** with builds and tests, at a load of 60 to 200 on 32 cores, so its waits say little about speed.

## Answers

All 12.6 million payments were carried out once. Their answers, their events and the ledger's balances and postings agreed, as did the repeats of calls of any age. So did 20,153 movements of deals, with their messages, webhooks and statements.
There were 59 closes, 68 kills and 116 pauses. The median wait was 80 to 100 ms, and the longest was 8.6 s. A fault lasted for up to 8 s. No server logged an error.

## Levels

These are the medians of the four quarters, for servers that were paused and never restarted.

| Server | Memory, MiB | Open files | Threads | Lag |
|---|---|---|---|---|
| A node | 67, 71, 72, 74 | 54, 55, 56, 57 | 48 throughout | 0 entries, in the index and in the archive |
| A cosigner | 2.8 throughout | 14 throughout | 4 throughout | |
| A gateway with a key file, on PostgreSQL | 146, 186, 199, 201 | 113, 151, 160, 161 | 40, 43, 43, 43 | 1 s, which is how often it asks |
| A gateway with permanent tags, on PostgreSQL | 58, 79, 97, 105 | 54, 69, 90, 88 | 41, 41, 44, 44 | The same |
| A gateway with a key file and a folder | **301, 394, 441, 480** | 94, 99, 100, 102 | 51 throughout | The same |

The state went from 20.8 to 23.8 MiB, which is about what one bank's 70,000 permanent tags take. The log on a node's disk stayed at about 105 to 160 MiB once pruning had begun. That is more than `keep_segments`, since a node also keeps what its recovery would redo.

## Two rises that looked like leaks

- **The gateway with permanent tags** gained 10 MiB in each five minutes for most of the hour. It remembers its last 16,384 outcomes, and at its rate took half an hour to have so many. A run of 14 minutes with eleven times its payments and six times the deals levelled off at about 80 MiB after five.
- **The gateway with a folder** was still rising at the end. Its two databases fill their caches and write buffers slowly. `bench/gateway --key-file --batch 1000 --rate 40000 --seconds 180` gave such a gateway 14 million events, and it stayed between 586 and 645 MiB for the last 105 s. That run pruned no events, so a slow leak in pruning is not ruled out.

## The script's verdict

**It exited with 1,** for three figures that rose from the second quarter to the last. The script was changed afterwards, and the changed one has not run for an hour.

| Figure | The likely cause | The change |
|---|---|---|
| Both gateways of one bank went from 69 files to 88 | The load opens more connections in each stall, up to 64, and keeps them. The count did not rise after the third quarter | Callers' connections are counted apart from other files |
| One node's log went from 53 to 127 MiB | It was killed 13 times, and each restart let it prune more. The nodes that ran throughout had 140 | The log of a node that is restarted is not judged |

With its events pruned and its entries in the archives, the camt.053 of one small account took 16 to 20 s. The last check is now more patient.
