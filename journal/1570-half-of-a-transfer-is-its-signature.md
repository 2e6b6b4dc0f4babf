# 1570. Without IFMA, half of a transfer is its signature

**Problem.** On an EPYC of 32 threads without IFMA, four validators settled only a tenth more than 1b93e7e4 did, and the aim was three times. Sixteen spent as much on a transfer as before.

**The aims were not reached.** Four validators gained about a quarter, and sixteen gained nothing. One that is lightly loaded is as it was.

## Where the time goes

These are µs a transfer for each validator, from one profile each. The last column is from another machine, which was starved.

| | 4 validators, overloaded, after all the changes | 16 at 30,000 a second, after the first | 16 at 8,000, with IFMA, before |
|---|---|---|---|
| Ed25519 | 13.5 | 21.8 | 3.3 |
| The workers' other work | 1.8 | 2.2 | 1.6 |
| Clients' connections | 4.4 | 4.4 | 3.4 |
| The executor and its hashing | 3.1 | 4.4 | 2.3 |
| BLS | 0.3 | 2.6 | 1.7 |
| The rest of the ordering thread | 2.1 | 3.0 | 3.1 |
| Peers, the log and all else | 0.7 | 1.5 | 2.4 |
| **In all** | **25.9** | **39.9** | **17.8** |

Outside the curves and the hash, no function has 2%.

**The roofline.** With all 32 threads busy, decompressing a signature's point takes 5.1 to 7.6 µs, and its part of the sum 3.8 to 5.8. With its hash that is about 11, so large blocks are near the library's floor.
Every validator pays that for every transfer, so on this one machine:

| Validators | The most that signatures alone allow | What the aim leaves for all else |
|---|---|---|
| 4 | 730,000 a second | At 370,000, with a generator of 15 µs, 7 µs. We take 12, and the generator 35 |
| 150 | 19,000 a second, or 9,700 in blocks as small as those of the 16 | At 14,000, 4 µs, and only in large blocks |

## What each change gains

`epochal-lab run --validators 4 --rate 250000 --seconds 5`, in thousands settled a second. Each comparison used one binary with temporary switches, on one machine, and every run passed the checker.
The first runs on a machine were slower, so **a difference under 10% is within the noise**.

| Change | Without | With |
|---|---|---|
| A signature is verified once at a node (f39d5f36) | 127, 150 | 143, 177 |
| Beyond that, a large block is shared under contention (2722479b) | 152, 177 | 175, 186 |
| Or slow streams gather for longer (e9d3cb14) | 152, 177 | 184, 195 |
| Or both | 152, 177 | 188, 200, 194 |
| A key is decoded once for a run of signatures (5f54e00d) | Not timed alone, and the profile shows no gain | It stays because it removes a copy of the code |

- **Verifying once.** [Journal 1232](1232-signatures-and-the-mempool.md) took such a cache out together with two other changes. Alone it passes every scenario; we did not repeat that entry's other seeds.
  This one copies bytes into two buffers, so it pins no request's memory, and readers share its lock. It also remembers what a leader has checked and not placed. With N validators it saves about an Nth of the signatures.
- **Sharing.** A worker shared no block while jobs waited over 300 µs, as they do on a full machine. Parts of 2,048 cost little more than the whole.
  The leader's wait for blocks in flight fell from 31-44% of the time to 18-27%. At 130,000 a second, p99 went from 324 to 296 ms in one pair.
- **Gathering.** A fixed 96 ms gave 177 and 195, where the old rule gave 143 and 177. That is too much to add to a quick call, so [the period](1231-what-a-message-costs.md) follows each stream's own latency, and still needs a busy thread.
  We did not use the thread's mean latency, since one flooding client could then slow all the others.

All together, against 6443e737, in alternating runs on a third and slower machine. Its host withheld up to 13% of the processors, and more from the old build's runs, which flatters the first row.

| | Before | After |
|---|---|---|
| 4, overloaded: thousands a second | 101, 108, 115 | 112, 147, 144 |
| The same: µs a transfer | 36.1, 37.1, 36.4 | 33.4, 30.3, 30.6 |
| 4 at 80,000: µs a transfer | 45.6, 44.0, 45.4 | 39.4, 39.3, 39.8 |
| The same: p99, ms | 360, 291, 315 | 247, 256, 242 |
| 16 at 30,000: µs a transfer | 38.4, 39.8, 39.8 | 37.0, 40.5, 39.3 |
| The same: p99, ms | 467, 225, 219 | 263, 266, 269 |
| 4 at 1,000: p50, ms | 26.8, 25.8, 26.4 | 25.9, 25.7, 26.1 |
| The same: p99, ms | 36.8, 34.2, 36.0 | 37.5, 35.2, 36.8 |

## Why sixteen gain nothing

Below its peak, the pacer spends whatever is saved on smaller blocks. A signature costs more in those, since fewer share a key, and each batch pays for its buckets. So the time for a transfer mostly shows the pace. One run each:

| Least pace | µs a transfer | p50, ms |
|---|---|---|
| The default, in five runs with various switches | 40 to 42 | 86 to 107, and once 204 |
| `pace_us=30000` | 38.3 | 105 |
| `pace_us=60000` | 30.0 | 138 |

Latency matters more to us than idle processors, so the pace stays.

## What failed, and wrong guesses

- **That the release's overflow checks slow the curve.** Builds of `curve25519-dalek` without them, with one unit of code generation, for x86-64-v3, and of version 5.1.1 showed no gain beyond the noise, which was a third.
- **That one key's terms could be merged.** Both libraries do that already. Going under the floor would take a decompression in lanes, which would be our own cryptography.
- **That the idle fifth of the machine was one limit's doing.** It was 16 to 20% under every switch. We did not find its cause.
- **The allocator.** Eight arenas, larger caches and a slower decay gave 184 against 177, for 583 MiB against 431. Larger caches alone gave 190 against 188 to 200.
- **Admission in jobs of 4,096** gave 208 and 188, against 188 to 200. One forgery would then cost four times as many single checks.
- **Terms of a second** gave 180 against 177. Parts of 1,024 gave 197, and gathering for a call's whole latency 184, both against 188 to 200.
- **Admission was not moved off the ordering thread**, which is under a tenth of a node's time in all.

150 validators were not measured: the one run failed in our own script.
