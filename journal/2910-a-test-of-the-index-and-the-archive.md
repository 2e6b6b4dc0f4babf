# 2910. A test of the new index and the parallel archive

A tester who wrote neither [2740](2740-the-index-is-made-of-runs.md) nor [2860](2860-an-archive-that-keeps-up.md) read both, and tried them on real processes, with a mock of S3.
No statement or feed was wrong, nothing was pruned that the archive lacked, and the index never stopped a node. Three faults cost service:
[D901](bugs/D901-a-list-of-accounts-stayed-unserved.md), [D902](bugs/D902-one-denied-object-stopped-all-pruning.md) and [D903](bugs/D903-a-narrow-link-archived-nothing.md).

## What held

| Trial | Result |
|---|---|
| 14 kills and stops under batches, each with a run cut, flipped, zeroed, deleted or swapped | Every account's statement was proved, and the feed had as many lines as they did |
| Holds, a rejection, an expiry, a return, netting, a closed account | The same lines from blocks and from the log |
| 2,500 calls with odd positions, limits, times and forms | All were answered, and none made the index start again |
| One of four validators restored from a backup, or state-synced with its old index or none | The same statement and feed as a peer's |
| The index's disk was full | The node went on, and the index came back whole |
| 1.6 million transfers while the index was down | The node's peak was 173 MiB, and a statement of 521,306 lines was then proved |
| A waiver in the middle of the log: a new index, a crash, wrong founding files, a copied index | Each page was true, cut at the gap or refused. The feed after the gap was whole |
| A home of 486dc0ef, upgraded, rolled back and upgraded again, with either release's command | The same lines each time |
| `keep_index_kib`, with objects refused, flipped, cut or gone, 1.5 s a request, and the archive taken away | A refusal gave `NOT_YET`, and the rest the same number of lines |
| Credentials that may only pay, 400 waiting feeds, and a credential revoked during a wait | `FORBIDDEN` for every form, every waiter got the entry, and the connection was closed |
| Six kills while 67 segments were archived and pruned | The index was then built from the archive, with the same number of lines |

A wrong guess: a cold object under a hole was expected to close the whole index. It does not, though the node then asks for the object, and warns, several times a second.

## The scrub

Rot in a large run used to wait for a query. By then the log may have lost the entries, so a thread now checks every block at 4 MiB a second, a minute after each start and each pass.
It passes over a run that has waived entries, since nothing could replace it and its sound blocks still serve.

## The tests that 2740 changed

- The wrong genesis matters only after a waiver now, and that case had no test. It has one.
- The outside audit went on if no run was ever filed. It now fails.
- `damaged_index` is stricter than it was, and the assertion that waits in `waived_statements` is bounded.
- `lagging_index` showed that calls are served by an index that stays behind for good. Nothing shows that now, and it is no longer so: a call for a busy account waits 400 ms for the index, and then gets `NOT_YET`.
  That rests on the index being faster than execution, which 2740 measured.
