# 3082. An entry node waited for memory

## The problem

One validator that took all the load in bulk settled about 400,000 a second, with its ordering thread up to 99% busy. The target is 800,000, which leaves 1.2 µs for a transfer, the leader's part included.
The profile had little computing in it. Over a quarter was misses in the pool's index, and a sixth was a wait for the allocator's one lock.

## What we did

| Step | Why |
|---|---|
| The pool's index has a bucket for 16 consecutive sequences of a sender (`RequestMap`) | A sender's requests come and go together, so one miss serves for all of them. The SDK's table of twins is now the same map |
| The pool looks 64 requests up in two short loops, before the long one that changes them | A processor overlaps the misses of a short loop. Rust has no safe prefetch, so these are plain loads |
| The fair queue has each request's units | It no longer looks a request up to charge it. One that was served by another way now still takes its turn |
| A checked request is judged again only if its sequence is used, or its id is held | Any other change in those milliseconds is found by the review, within a second |
| The allocator has four arenas | An API thread's tree of waiting calls has nodes of just over 1 KiB, which no thread's cache takes. It costs 4 MiB at a light load, and eight would cost 14 |

[2761](2761-admission-in-batches.md) proposed to move the pool to threads of its own, divided by sender. We did not build that. Fairness by credential and the window are global, and on noisy hosts each hop between threads costs milliseconds.

## What it gains

Release builds ran alternately, three times each for two to four seconds, on a quiet 32-core EPYC without IFMA. The second also had [3080](3080-gathering-by-the-work-that-waits.md).

| Load | Figure | Before | After | Target |
|---|---|---|---|---|
| One validator in bulk, `--threads 24`, offered 1,100,000 | **Thousands a second** | **435, 517, 559** | **742, 646, 704** | 800 |
| The same | The ordering thread's µs | 2.16, 1.85, 1.70 | 1.32, 1.47, 1.38 | |
| The same | The API's µs | 2.7, 2.6, 2.6 | 1.7, 1.8, 1.7 | |
| The same | The lab's µs | 1.9, 1.6, 1.6 | 1.7, 1.9, 1.8 | 2 |
| Four deployed, in bulk, offered 1,000,000 | Thousands a second | 154, 271, 258 | 250, 248, 262 | 500 |
| The same | The lab's µs, with TLS and a backlog | 4.9, 3.6, 3.8 | 3.8, 3.9, 3.5 | 2 |
| Four deployed, with the SDK and 2,000 clients, offered 300,000 | Thousands a second | 122, 152, 134 | 156, 158, 124 | 300 |
| One validator, `submit_all` at 300,000 | The lab's µs | 5.3, 4.6, 4.9 | 4.7, 4.9, 4.5 | 3 |
| One validator, shared clients at 150,000 | The lab's µs | 22, 24, 24 | 22, 20, 21 | 8 |

## What is in the way

- **One entry node is still held by its ordering thread,** which was 91 to 94% busy. It also leads in this test. What is left is spread over the index, the replay windows in the directory, and waking workers.
- **Four validators without IFMA are held by the machine.** They and the lab took 22 to 26 of the 32 cores, and no ordering thread was over 35% busy. On a machine with IFMA, one run before these changes settled 307,000 a second with the SDK and a p99 of 576 ms.
  That machine was too busy to repeat it.
- **The SDK's cost did not change beyond the noise.** The last section says why.

## Each step

One validator was offered 800,000 a second in bulk, with `--threads 24`, on a 32-core EPYC with IFMA that had nearly twice as many runnable threads as cores. These are µs for a transfer, in one run of two seconds unless there are several figures.

| | The ordering thread | The API's threads | Thousands a second |
|---|---|---|---|
| Before | 1.9, 2.5, 2.2 | 2.1, 2.2, 2.0 | 352, 347, 422 |
| Eight arenas | 2.5, 2.5, 2.2 | 1.4, 1.4, 1.5 | 404, 354, 348 |
| And buckets | 2.0, 1.6 | 1.7, 1.3 | 479, 472 |
| And the other three steps | 1.3 | 1.5 | 521 |
| With 16 senders in place of 2,000: eight arenas alone | 1.8 | 1.2 | 447 |
| The same, with all the steps | 0.9 | 1.4 | 726 |

These builds had no link-time optimisation. The two with all the steps also had the replica as one unit of code, which flatters them.

## The SDK

With 2,000 connections its profile is flat. The kernel has 31%, Tokio 11%, the allocator 9%, hashing 7%, and HTTP/2 with TLS 7%. The SDK's own code and its policy have 11%.
So a single call's cost is its message and its task, and no change within the SDK would halve it. In bulk, the table of twins was a seventh. The buckets gained nothing that shows, since comparing each receipt with its request now takes the miss on its bytes.

The binding now hands a burst to `submit_all`, which [2820](2820-python-on-the-rust-client.md) had measured.
