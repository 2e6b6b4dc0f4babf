# 017. The lab: one path for one machine and many, and a checker that cannot borrow from the ledger

**Problem.** The same run must work on one machine and on fifty that share no disk and no login, and be judged from
millions of entries on each of 150 validators.

**Choices.**
- A run on one machine is a split run with one host, so every run exercises the split code. Hosts work out the keys,
  genesis, the load and the events from the seed. Only four things cannot come from it: when all are ready, who leads,
  whether a newcomer is admitted, and how far the logs go. One host answers those, each with a number, and gathers the
  records. Letting each host ask who leads was rejected: a term lasts a second, so two hosts could kill two validators.
- The checker is a crate with no dependency on the ledger, so sharing execution code is a build error.
- One log is copied whole. Every other validator serves its own entries on its own host, and only a digest of each 4,096
  travels. Comparing the log roots that validators report would be cheaper, and would not notice one that certifies the
  right root and serves other entries.
- Events wait only for what they could depend on. Strict file order deadlocks: a `leave` that is waiting for a quorum
  would hold up the `start` that brings the quorum back.
- Children are started through a step that asks the kernel to kill them with the lab, and then executes the node. That
  needs no `unsafe`, and survives SIGKILL.

**The generator's threads: not settled.** Commit 398279e ran all clients on one shared pool; now each shard of clients
has a thread, with its sockets and timers. 4 validators, 40,000 a second for 5 s, alternately, on 32 cores that other
work held at a load average above 100:

| | Generator's cores | Its p99 lag, ms | Settled a second |
|---|---|---|---|
| Shared pool | 1.48, 1.58 | 943, 430 | 34,184, 38,538 |
| A thread for each shard | 1.67, 1.71 | 48, 939 | 43,796, 24,110 |

The noise is larger than the difference. Shards stay because they share no timer lock. Both cost about 40 µs a transfer,
which would be 12 cores at 300,000 a second. That rate is not yet shown: one try with the shared pool, at a load average
near 60, handed over 90,000 to 150,000 a second, and the lab said that it had fallen behind.

**Failures that it found.** 150 validators on that overloaded machine were slow enough that every call looked like a bad
validator. The SDK moved each to the next, and evicted connections lived on while calls waited on them, until 2,000
clients had used all 20,000 of the process's files. A client at its limit now makes do with the connections that it has.

**Wrong guess.** That a transfer with no answer is always the network's fault. Under overload the checker named silent
drops that were requests which the SDK held back behind a "busy", or which the generator never sent. The SDK now
reports the first as busy, and the lab marks the second. Both still fail the run, as unresolved.
