# 3240. Where a newcomer's time goes on a busy log

**The problem.** Among 150 validators at 200,000 transfers a second, [no newcomer was ready](3002-following-the-bottleneck-on-many-machines.md) until the load had ended, 67 to 81 s after its start. The state had 2 GB.

## What the newcomers' logs showed

| Step | On those machines | Why |
|---|---|---|
| The chunks | 40 s, or 50 to 60 s on a noisy host | All servers together gave 1,440 MiB/s, which is 48 for each of 30 newcomers. On a noisy host the pace stood at its floor of 40 MiB/s, whatever made the pings late |
| The last effects | 10 to 20 s | They came at about 4 MB/s, which is the rate at which the log made them. So each of the four closing rounds took as long as the one before |
| Opening the ledger | 3 to 8 s | Nearly every page has changed since it came, and is read and hashed again |
| The replay | 55,000 to 110,000 entries a second, for 10 s | A cold cache. That build did not yet have the changes of [3050](3050-a-replay-slower-than-the-log.md) |

The effects were slow for two reasons, which we found by reading and did not separate on those machines.

- **A server had one rate for chunks and effects.** Among 150 seats a chunk counted five times, so each held the server's effects back for 100 ms. A client has one request for effects open at a time.
- **The words that wait filled their 96 MiB in about 20 s,** although most overwrote one another. From then on the disk's lane rewrote about 80 chunks a second, and the client asks for no effects while that lane is behind.

## What was changed

The figures are from four deployed validators and a newcomer on one machine, 80 ms apart, with 64 million accounts. **Each is one run, and the machine's load from other work was 100 to 260.** The rate of chunks there followed that load, so only processor times and bytes can be compared.

```sh
epochal-lab run --deployed --bulk --validators 4 --round-trip-ms 80 --accounts 64000000 --threads 8 \
  --rate 200000 --events join.csv --tune copy.serve_mib_per_second=24
```

| Change | Before | After |
|---|---|---|
| Only the last value of a waiting word is kept | 12 s from the last chunk to an open ledger, at 200,000 a second | About 4 s, but the log reached only 100,000 a second in that run |
| Chunks have a limiter of their own for the committee's share | Effects waited up to 100 ms at each server | They do not wait. It changes nothing up to 64 seats, so only a unit test shows it |
| Up to 64 seats serve at the full rate, where 32 did | 48 MiB/s for each of 30 newcomers among 150 | 80, by arithmetic, so 2 GB takes 25 s |
| Each page is transposed, and the chunk compressed with LZ4 | All of the state crossed the links | The lab's accounts take about 5% of their size, and random ones under a third. It costs the server 1.5 ms for each MiB, and the newcomer 0.9 |
| The cache's memory is touched as the chunks arrive | The page readers spent 5.8 of their 9.1 s on that, during the replay | See below |
| The index lists a large state's accounts only after the node has caught up | It took 12 to 16 s of processor time beside a copy that took 8 | The same work comes later. See below |

A smaller case ran once with each build, one after the other: 16 million accounts in memory, 60,000 a second, and the newcomer on two cores. The new build had all but the last change.

| | Before | After |
|---|---|---|
| Bytes of state, effects and entries on the newcomer's links | 627 MB | 75 MB |
| Processor time of the page readers, which comes after the copy | 1.9 s | 0.7 s |
| That of the disk's lane, which is mostly during it | 1.4 s | 2.7 s |
| From the end of the copy until ready | 5.2 s | 2.6 s |
| From the start until ready | 14.4 s | 11.2 s |

With the last change too, a later run was ready after 5.9 s, and its index had spent 0.4 s on lists by then, where the first had spent 2.2. The machine was quieter, so the 5.9 cannot be compared.

**What it costs.** A newcomer with a large state can list a client's accounts only some time after it is ready: about 25 s for 64 million accounts. In a crowd, a newcomer hashes and writes two thirds more each second, for a shorter time.
Nothing here ran on separate machines, so the effect on the main job's worst window is not known.

## The executor in a surge

Among 30 validators that settled about 330,000 a second, the executor's thread computed for 0.57 of the time and waited for a core for 0.19. So its limit there was about 430,000, and less on the noisier hosts.
Its profile with 64 million accounts is flat: copying memory is 12%, prefetching accounts 11%, and nothing else is over 5%.

The thread also waits for the tree's lock, which a hasher holds while it climbs, whenever it proves a read or plans a flush. On a crowded machine, `strace` showed 0.31 s of such waits beside 1.43 s of computing.
Commit d923e3d8 runs a ready block first, and puts a read off at most three times. It could gain a sixth at most.
In one run of each, the waits were 0.29 s beside 1.44 s of computing without it, and 0.21 beside 1.67 with it. That is too little to tell from the noise, so **it was not kept.**

In that surge's worst window each validator also spent 0.32 cores on listing the founding accounts, which it does once. A run should let that end first.

## What was left

- **A noisy host still copies at 40 MiB/s,** and takes 50 s. A higher floor would take from the validators on such hosts, which set the main job's p99. `copy.fetch_mib_per_second` raises it.
- A newcomer is sent every block while it copies, which is about 9 MB/s at 100,000 a second, and can use none of them.
- The pages are read and hashed three times: as they arrive, when the ledger opens, and to fill the cache. Keeping them in memory from the first would save two.
- A replay still drains before the next begins, and hashes the tree after every block. On two cores, its executor and hashers took a third of the time, and the index and the archive about half.
- **The restart of 115 validators** was only read, in its logs. Two validators shared each machine, so most of the 35 that were the quorum had a neighbour that was filling a cold cache. That build replayed 17,000 to 78,000 a second in its first five seconds.

**Wrong guess:** that the copy itself was what a newcomer's processors did. Half of their time was the index, which read owners from the file as it filled.
