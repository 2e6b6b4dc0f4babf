# 2580. A lab that runs what a bank runs

## The problem

The lab left out TLS, credentials, the index of statements, the archive and idempotency keys. So every figure was of a lighter product than a bank runs. Its clients also cost more than the validators that they measured, and its checker held every offer in memory.

## What we did

- **`--deployed`** turns all of those on but the keys, which `--keyed` adds. It is a flag, because workloads that were written for the plain lab must still measure what they did.
- **The lags of the index and the archive** are in each summary, and a run in which either keeps growing fails. A node that settles faster than it indexes has only borrowed its speed.
- **`--bulk`** sends with no SDK: one stream for each validator, and no task or timer for each request. It verifies every receipt, and its records go through the same checker.
- **The checker reads the offers from a file,** in the order in which they were due, beside the log. It holds only those that were waiting at one time.

## What it showed

All on a 32-core EPYC without IFMA, three runs of each.

The node of 486dc0ef fails the scale model under `--deployed`. Its index was 17 to 18 s behind at the end, and still falling back. Its archive kept up. The worst-window p99 was 830, 469 and 628 ms, where the plain lab had given 440, 424 and 390. The leader changed 62 times, 61 of them only because a term had ended.

| Sender, against four validators | Offered | Settled each second | The lab's cores | For each transfer |
|---|---|---|---|---|
| The SDK | 100,000 | all | 4.9 to 5.1 | about 50 µs |
| `--bulk` | 200,000 | all | 1.17, 1.07, 1.17 | about 5.6 µs |
| `--bulk` | 400,000 | 278,000, 305,000, 290,000 | 0.91, 0.98, 0.94 | about 3.2 µs |

## What was missed

- The bulk sender was to cost under 2 µs for each transfer. It costs less as batches grow, which suggests a cost for each batch of receipts, but it has not been profiled.
- A hundred million transfers were to be checked in 16 GB. The sizes of the records suggest about 8 GB. No run of that size was made.
