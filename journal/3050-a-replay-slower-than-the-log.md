# 3050. Why a replay was slower than the live log

**The problem.** On real machines, at 200,000 transfers a second and with 64 million accounts, validators that fell behind replayed 80,000 to 90,000 entries a second, and then copied the state.
A replay checks no signature, so it should be far quicker than following.

The figures below come from four deployed validators on one machine, 80 ms apart, of which one was killed and started again. **Each is one run, on a machine that was crowded with other work.**
The node's log now says how much of the time a replay waits for its peers. Under load that was nearly always under 15% after the first second, so the causes were in the node itself.

```sh
epochal-lab run --deployed --bulk --validators 4 --round-trip-ms 80 --rate 200000 --accounts 16000000 \
  --events kill-and-start.csv --tune copy.far_entries=100000000
```

## The executor had two blocks at a time

A replay gave it 2 MiB of entries, which is under two blocks at that rate. Its fetching, its rules and its two hashers could not overlap, and each result had to reach the ordering thread before the next block left.

| With the executor | Entries in each second of the replay, in thousands | Until the last replay ended | The others' worst window |
|---|---|---|---|
| 2 MiB | 282, 345, 410, 340, 387 | 5.8 s | 395 ms |
| 16 MiB | 144, 421, 654, 430 | 4.4 s | 626 ms |

The second run also had a p99 of 535 ms before the replay began, and all four shared one disk. So it neither shows nor rules out that a quicker replay costs its three servers something. Their rations have not changed.
At 654,000 the replay at times waited for the log's disk. With a cold cache the first second is slower, probably because more blocks fetch the same pages.

## The cache was cold, and stayed so

With 64 million accounts, a node that had just started replayed **20,000 to 60,000 a second,** and needed over ten seconds to reach 200,000. A profile gave two reasons.

1. **The cache was filled only in idle turns,** and a replay leaves none. So every page came as a miss. A replay now has 32 of those reads under way, and takes them in at every turn.
   In one run the cache was then full after four seconds, and the rate went from 65,000 to 175,000. In another it was not full after five.
2. **About 70% of the executor's thread was the kernel, zeroing the cache's new memory.** In a virtual machine that took 3 s for each GiB, though far less when the memory had just been freed by another process.
   The reads that fill the cache now bring segments that they have touched. For 1.3 GB the page readers then spent 3.95 s in the kernel, and the executor 0.09 s. This also serves a node that follows live with a cold cache.

**We could not time the second change by itself.** The cost of memory differed more between starts than between the builds: the quickest of three starts in one run was the old code, on recycled memory.

## Two rules

**A refusal cost 300 ms.** Among many seats that are short of processors, each gives a laggard only a small part of the log's rate, so refusals are the usual way to find the next server. Yet all later pages waited out that pause.
It now comes after every sixth refusal of a page. This rests on reading alone: a simulation of 40 noisy seats had no refusal, and gave the same rates.

**A node gave up at one entry for each KiB of state,** which for 2 GB is ten seconds of a busy log. Its copies then took 19 to 46 s, and it had to fetch the entries afterwards anyway. It now gives up at one for each 256 bytes.

## Wrong guesses, and what is left

We first blamed the ranges' window and the servers' ration, and then entries that are hashed twice. The second hash is on a worker, and was not the limit.

- While the log stands still, the ration does limit: a replay got 220,000 a second from three servers, and about 30,000 while they were starved.
- Each replay drains before the next begins, which costs some tenths of a second.
- A replay hashes the state's tree after every block, although only the last root is checked. On a starved host that is the next thing to save.
