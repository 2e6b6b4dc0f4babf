# 2760. A bulk call in the Rust SDK

## The problem

The SDK took 31 to 38 µs for a transfer, where a sender with no SDK took 3 or 4. Each call had a task, a timer, a place in a semaphore and two looks at the fence on disk. The bindings for other languages
also had no way to start many submissions before the first left. The targets were 8 µs with shared connections, and 3 in bulk.

## What we did

- **Calls that begin together share one lock, one deadline and one inbox.** `submit` is now the case of one, so there is one path for failover, retries and verification.
- **The semaphore is gone.** A list longer than the free places would have entered in parts. A later call of the same sender could then pass its tail, lie beyond the ledger's window, and block it. The policy already bounds what is
  in flight. A waiting call is now a record in the queue, where it was a boxed future.
- **Calls lie in a ring by their tags,** and each pipeline has its own handle on an endpoint, so that threads share no reference count.
- **Signers share connections by sharing a `Client`.** Nothing forbade that, so it took only a guide and the lab's `--share-clients`. We did not make separate clients share behind their backs. The node's credit and
  turns go by connection, and the lab's clients stand for separate machines.

## What it gains

Four validators on a quiet 32-core EPYC without IFMA, with the lab on the same machine. Three runs of four seconds each, alternately with 0bdf1a50. All are overloads, so the lab's time includes requests that it queued
and that had not settled. The node had [batched admission](2761-admission-in-batches.md) in the new runs.

| Sender | Offered | Settled, thousands a second | The lab's µs a transfer | A node's API, µs for each of its own |
|---|---|---|---|---|
| 2,000 clients, before | 300,000 | 165, 191, 173 | 48, 35, 40 | 19, 16, 18 |
| 2,000 clients | 300,000 | 182, 193, 180 | 37, 35, 37 | 17, 17, 18 |
| **Shared clients** | 300,000 | **251, 239, 253** | **19, 21, 19** | **6.7, 7.0, 6.6** |
| The lab's own sender, before | 600,000 | 286, 290, 281 | 2.8, 2.8, 2.8 | 4.2, 4.0, 4.0 |
| **`submit_all`** | 600,000 | 259, 304, 277 | **7.8, 6.9, 7.3** | 3.0, 2.8, 2.9 |

With one validator, where the backlog was steady, `submit_all` took 5.8, 5.6 and 5.8 µs, and the lab's sender 4.0, 4.0 and 4.1. On a busy machine at 200,000 a second, against the same nodes, they took 6.7 and 7.0, and 3.7 and 4.2.

## What was missed

- **Both targets.** The new structures gain nothing that shows for single calls, and we did not time them apart.
- **The lab keeps its own sender,** since the bulk call would take one or two cores from the validators. `--bulk --share-clients` uses the call.
- **The profile is flat, and most of it is misses in the caches.** In bulk, the largest parts are the allocator (0.9 of 7.6 µs), the table that finds a request's twin (0.7), hashing (0.6) and the kernel (1.2). An entry still takes four
  allocations: its bytes, their count, its decoded operation and its encoding for the hash. Slicing entries out of the message, and hashing them in place and several at once, is the next step.
- **With 2,000 clients the cost is by the message,** at both ends, as [journal 1231](1231-what-a-message-costs.md) found. We did not lower it.

## Wrong guesses

That a hash table would beat a tree for the calls in flight on a stream. With 65,000 of them each step missed the caches, and it was among the largest items of the profile. Tags come and go in order, so the tree stayed.
