# O6002. One waived `Queue` entry stops the resolver for every bank (open)

**Found by** a tester of the operator's tools, on 50ad08cc. It breaks the guides, by which nothing keeps a funded payment from its turn.

**Harm.** Tier 2. Every bank's covered payments wait, and expire unpaid. That lasts until the one payment is cancelled or expires, which may take seven days. No command names it.

**Steps.**

1. Queue a payment that its account cannot cover, in a segment of its own. Delete that segment at every validator, and waive it.
2. Start `queue resolve --follow`, and queue a covered payment of 5.00.
3. It has not settled after 80 s, and the resolver says that the network does not answer. `queue list` fails too, also with `--account`.

**Control.** Cancel the first payment before the loss. Even then `queue list`, and `queue resolve` without `--follow`, fail after a waiver of recent entries, since `follow_log` passes no gap.

**Cause, by reading.** `read_queue` (client/src/notes.rs) reads each queued payment's entry, and fails the whole queue for one that is missing. resolving.rs takes that for an outage.

**Proposed fix, not built.** Leave a payment whose entry is waived out of the queue, and name it.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
