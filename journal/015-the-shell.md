# 015. The shell: threads, links and the allocator

150 validators must share 32 cores, or have two each, so the shell may spend little: few threads, no polling.

**Shape.** One thread for the replica, one for peers, one for clients for every four cores, a pool for jobs, and one for
each lane of the store. Clients, bulk links and strangers' handshakes share a runtime, so that none of them runs on the
thread that carries votes. The kernel watches for dead links, by keepalive and user timeout, which costs no wake-ups.

Every figure here is from a 32-core Xeon with AVX-512 IFMA that other work kept at a load average of 125 to 380. CPU
and memory were compared side by side. Waits meant nothing on such a machine, and are left out.

| Share of a core, per validator | Replica | Peers | Clients | Jobs | Log | All | Memory |
|---|---|---|---|---|---|---|---|
| 150 validators, 1 transfer a second | 1.22% | 0.35% | 0.00% | 0.01% | 0.15% | 1.73% | 14 MiB |
| 4 validators, 8,000 a second | 6.4% | 0.9% | 6.0% | 7.8% | 1.0% | 22.1% | 71 MiB |

So a request costs the node that takes it about 30 µs in gRPC, with 2,000 connections that each send one at a time.

## Two ideas that lost

`epochal-lab run --accounts 100000 --threads 2`, three runs at 10,000 a second and two at 8,000, the three builds at
once. In a sixth, at a load average of 318, none of them kept up.

| | CPU, µs per transfer per validator | Largest validator, MiB |
|---|---|---|
| Calls wake the replica at most once a millisecond (667b059) | 28.2, 26.2, 22.2, 27.9, 33.9 | 67 to 83 |
| The same, with mimalloc | 26.9, 24.3, 25.3, 27.2, 31.5 | 186 to 217 |
| **Calls wake it at once, with the system's allocator** | 27.7, 24.0, 24.3, 26.8, 32.6 | 69 to 82 |

- **Spacing the wake-ups** saved the replica 21 and 33 of them a second in two runs, and its timer cost the clients' thread
  138 and 85 more. A busy machine batches by itself. It is gone; on idle cores it might yet win, and was not tried there.
- **mimalloc**, with its default settings, saved no CPU that we could see, and took two and a half times the memory.

## A wrong guess: that two nodes seldom dial each other at once

Either end may be the only one that knows the other's address, so both dial, and the later connection by the lower
key's count replaces the earlier. That also lets a restarted peer replace its stale link at once. But when 150 start
together, thousands of pairs made a link and then replaced it, losing what was in it and looking dead for a moment.

Now a connection is dropped before its hello if another of the same pair has got that far since it began. "Lost a
peer", summed over a run of 150, fell from 9,847 to 5,250 and 5,771. Of that last figure all but 505 came as the
processes were stopped.

## Bounds that a flood cannot turn against others

- A full lobby of unproved connections evicts the oldest from the most crowded address. Refusing new ones would let a
  few idle sockets shut the port.
- A peer's messages hold their places until the replica has *advanced* past them, and the places outlast the link.
- A client's connection has 64 slots of its own, and borrows the rest from a shared pool.

Not tested: a link that goes silent without closing, which needs a packet filter.
