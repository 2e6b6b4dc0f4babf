# 3090. A test of the front

A tester took the changes of [3080](3080-gathering-by-the-work-that-waits.md) to [3082](3082-an-entry-node-waits-for-memory.md), and the fixes of S1001 and S1002.
It found [S1051](bugs/S1051-an-import-waited-for-its-key.md) and [S1052](bugs/S1052-leaving-a-straggler-fed-an-overload.md).

## Leaving a straggler near the limit

[3081](3081-clients-and-their-sites.md) left a loss untraced: with an entry node paused near the machine's limit, waits had grown. The machine was too crowded for the lab, so we used the simulator.
Its clients had all learned together and knew no distances, so it could not run the new rule. It now has `--programs-per-site`.

Every run has `--validators 5 --clients 500 --cpu-percent 400 --cores 3 --seconds 9 --warm-up 1 --round-trip-ms 80 --cache-mib 256 --programs-per-site 1`, which is the lab's case at a quarter of its size.
Validator 2 is paused from the second second on. In the overload nobody is paused, and 70,000 a second are offered for four seconds of a load of 30,000. Each cell is one run, and has the settled a second, the resends and the longest wait in ms.

| Rule | Paused, at 36,000 | The same, seed 1 | Paused, at 42,000 | Overload |
|---|---|---|---|---|
| That of 3081 | 32,372; 42,769; 3,231 | 31,264; 36,867; 2,371 | 35,784; 55,669; 3,958 | 36,809; 84,240; 6,324 |
| With no early copies, and no detour to an unused validator | 32,351; 13,483; 2,111 | | 35,885; 28,747; 3,346 | 40,654; 1,686; 5,251 |
| With copies only while the latest receipt from elsewhere was quick | 32,397; 38,381; 3,360 | | 35,233; 57,531; 3,346 | |
| Nobody ever straggles | 35,821; 13,310; 1,937 | | 37,286; 27,036; 3,347 | |
| Smoothed latencies, and a detour while it is quicker | 35,453; 14,513; 1,937 | 34,874; 21,465; 2,371 | 36,567; 47,771; 3,346 | 41,222; 622; 3,860 |
| **The same, with a margin that grows with the detour's latency** | 35,891; 14,513; 1,937 | 35,040; 24,044; 2,371 | 37,931; 27,036; 3,347 | 40,932; 11,658; 3,846 |

There were two causes. The early copies were new. But the older rule cost a tenth of the rate too, since it kept all clients from one of four entry nodes for ten seconds, while the other three filled.
We chose the last rule for the paused runs. In the overload it resends more than the one above it, and settles as much.

Our first guess was that the latest receipt from elsewhere would tell an overload. It does not, since fair queues answer some calls at once.

**The target of 2 s is still missed in two of the three paused runs.** Those waits are the same under each rule that copies little, so they are not the straggler's. The lab's case has not been run again.

A sudden slowing of the whole network, or a program's cold start at over about 300 ms, still marks every validator as a straggler. No client then takes a detour for ten seconds. We left that, since it errs towards staying.

## What held

- **Held proofs.** A reader that has seen a position gets no older statement or feed, and none that lacks a line, before a close or after it. A page may rest on another caller's proof, though, so it can be older than the reader's first call. The guide said otherwise, and is mended.
- **A key that signs too late** leads to no second payment and leaves no gap.
- **Memory comes back with four arenas.** Four deployed validators on a starved machine got 80,000 a second for two seconds, from 2,000 clients. Each went from about 70 MiB to 150, and was at 85 three seconds after the backlog had cleared.
- **By reading only:** the pool's buckets, its shorter second judgement, and the binding's bursts. A client that skips sequences makes each request take a bucket of about 100 bytes, within its credit.
