# 1580. The kernel alone takes 12.5 µs for a message, and rarer wake-ups save the SDK about 3%

**Problem.** With 2,000 connections, the SDK and the load generator take 38 to 50 µs a transfer, against a target of 15. [1243](1243-where-the-sdks-time-goes.md) found no peak. **The target is still missed.**
All runs here shared 32 cores with a load average of 35 to 90.

## The floor

A C program with 2,000 loopback connections did nothing but write 200 bytes and read 1,100, 20,000 times a second. It took **12.3, 12.6 and 13.5 µs** for each exchange.
The lab makes 1.0 writes for each transfer at 10,000 a second, and 0.7 at 40,000, with its reads of balances. So the kernel takes at least 9 µs at that rate. With 2 for proofs, that leaves 4 for HTTP/2, the SDK and the record, which take about 25.

Signing is no part of the figure. The lab signs before its clock starts, so a faster signer would change nothing.

## Tried

These ran side by side, each with one validator, 2,000 clients and 40,000 a second. Each row adds to the one before. The first row is 48c3d0d4.

| | µs a transfer |
|---|---|
| Before | 39.8, 41.0, 51.1 |
| A stream's writer is woken once for a message and not for each call, with no channel (188ceebd). No shared lock (5d4e84af). Shared nodes of proofs are hashed once. These were not timed apart | 38.2, 41.5, 49.1 |
| After a receipt, a thread of the lab rests for a hundredth of its latency (188ceebd) | 38.8, 40.1, 48.4 |

We had guessed a quarter. In a pair of profiles with 500 clients, Tokio went from 9.1 to 8.5 µs, HTTP/2 from 6.8 to 6.4 and hashing from 4.1 to 3.8, of 64.
Only the hashing stays, because [pages of history](1581-history-read-ahead.md) gain by it. A full machine has few wake-ups from idle to save, so the rest was not fairly tested, and might show on an idle one.

We also guessed at misses in the page tables. But most of the lab's memory is in huge pages already.

## Not built

By the profile, driving h2 directly would save 5 to 8%, one timer for all deadlines 2%, and keeping the timer's task between calls 2%. Together they would not bring 40 under 35.
Only fewer messages would, and that costs latency.
