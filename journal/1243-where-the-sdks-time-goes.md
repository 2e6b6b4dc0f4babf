# 1243. The SDK's time goes to cold memory, and small changes do not show

**Problem.** With 2,000 connections, the Rust SDK and the load generator take 47 µs a transfer. The target was 15. **It was missed, and the figure is unchanged.**

This is a profile of 2,000 clients at 60,000 a second, over loopback, on a busy machine.

| | µs | Floor, estimated |
|---|---|---|
| TCP and system calls. On loopback a send also pays for the receiver's side | 12.1 | 8 |
| Scheduling; page faults | 4.7; 2.2 | 1 |
| The SDK's own code, with its maps | 9.1 | 1 |
| Tokio's tasks, channels and timers | 6.3 | 1 |
| h2, hyper and tonic | 4.8 | 1 |
| Allocating and copying | 3.9 | 0.5 |
| Proofs and certificates | 2.2 | 2 |
| Decoding, clocks and the lab | 3.0 | 0.5 |

So 15 µs is about the floor while most messages carry one transfer. No function of ours has over 2%, and trivial ones cost half a microsecond. We infer that the time is cache misses: a small client sends every 40 ms,
and by then its maps, tasks, buffers and socket are cold.

## Tried

Each row adds to the one before. The steady runs had 400 clients at 20,000 a second on one core, and alternated. The side-by-side runs had 200 clients at 8,000 a second on three threads.
The backlog is one run, of 400,000 transfers to a paused validator.

| | Steady, µs | Side by side, µs | Backlog: µs to queue; MB |
|---|---|---|---|
| Before | 51, 33, 39 | 52, 47, 53 | 13.2; 1,486 |
| A call's future is held once, not twice (8fd96941) | 49, 35, 41 | 53, 47, 53 | 13.8; **1,226** |
| Calls in a queue with holes, not in two B-trees (12e0a490) | 38, 37, 39 | 56, 51, 49 | 11.6; 1,255 |
| No shared lock while the epoch is open (5d4e84af) | 36, 38, 48 | 53, 47, 44 | 12.0; 1,254 |

We had guessed 15 to 20% from the three. The first stays, for its memory. The other two were taken back, since nothing showed above the noise in a steady load. A quiet machine with many threads might show a few percent.

## Not built

- **Driving h2 directly** would drop a task and two channels from each send, about 8% by the profile. The SDK would then own connecting, TLS, keep-alives and reconnecting.
- **One timer for a client's deadlines** would save about 2%, and make each deadline depend on another task.
- **Fewer messages** is the only large lever: in requests of 64 a transfer took 11.5 µs on the steady run's core. A client that holds calls back trades latency for it, so that is the node's or the caller's choice.
