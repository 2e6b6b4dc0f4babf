# B5001. Tests that failed now and then (fixed)

**Found by** CI, which refused two changes in a row, and traced by a tester of the checks.

| The test | Whose fault | Cause | Fix |
|---|---|---|---|
| `a_wide_archive_prunes_beside_its_uploads_and_still_deletes_no_only_copy` | The test disk's | It wrote every upload through one temporary name, so two threads renamed each other's bytes. The store read the object back, and rightly said that it had changed | Uploads take turns. `uploads_side_by_side_leave_what_uploads_in_turn_do` shows it |
| `test_an_import_ends_although_history_is_missing_and_frees_no_key` | The test's | It assumed where a segment begins, and that moves with the load | It asks which sequences were lost |
| `no_order_is_taken_until_every_request_whose_key_is_lost_has_been_named_and_given_up` | The product's | [U1101](U1101-an-import-that-another-gateway-ended.md), which the tester named F5001 | There |
| Those that expect one close to move the protocol version | The product's | [F5002](F5002-a-close-without-the-own-answer.md) | There |
| Three that use `import_through_kills` | The test's | All the gateway's lives shared one limit of 90 s, so the longest got a fifth of it | Each life may be that long |

**No only copy was deleted.** The first test's name says that one was at stake, and this code prunes while it uploads, which 0.4.0 did not. So the tester's two probes were run on it.
In 300 runs at each of the widths 1, 2, 4 and 8, no round failed and no entry was lost. In 300 more, the archive refused, dropped and garbled uploads beside the scrub and the background lane. 1,143 objects were harmed, 750 segments were pruned and 150 runs lost power, and no entry was lost.
By reading, no segment can be both pruned and uploaded in a round: it is pruned only if it was just read back whole, and queued again only if it was not.

[3400](../3400-checks-in-stages.md) has what changed in how the checks are run.
