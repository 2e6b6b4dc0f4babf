# 371. Argued faults of clients that are no longer bugs

These were argued from the code before the fixes of [160](160-accept-signs-no-foreign-terms.md) to [221](221-search-from-the-newest.md). Each was read again against the present code.

| Argued | Verdict |
|---|---|
| An outbox sends a request whose name is not synced; `unsettled-*.json` is not synced | Fixed in [176](176-sync-before-a-resend.md), and for the examples in [367](367-examples-sync-before-they-send.md) |
| A hint beyond the window leaves a payment that cannot be voided | Fixed in [218](218-a-far-hint-needs-a-receipt.md) and [284](284-small-lies-add-up.md) |
| An outbox signs again after a void | Fixed in [163](163-a-void-calls-a-payment-off.md) |
| A poll that nobody answers counts | It did. Fixed in [360](360-enough-endpoints-must-vouch.md) |
| A conflict after the receipt gives status 1 | It gives 4, and the file stays ([164](164-only-the-receipt-decides.md)) |
| A forged position stops every read | Fixed in [220](220-a-position-that-can-be-ruled-out.md) |
| Made-up signers are named as a proof | Fixed in [180](180-name-the-proof-that-was-checked.md) |
| `Accept` does not name what it is paid | Fixed in [161](161-accept-names-both-legs.md) |
| The index pairs the node's epoch with an older position | No bug. The API gives that epoch as the node's, and nothing is verified by it. The command prints the epoch of a proved reading. The list was fixed in [178](178-a11-a-list-and-its-position.md) |
| A stranger is told `NotPayee` of a hold whose expiry still waits | The document was loose, and is corrected. Both are refusals, and the checker agrees with the ledger |
| A trust file is never trimmed | It drops what it has held for a trusting period (`age_counts_from_when_a_checkpoint_was_heard_and_outlasts_a_restart`) |
| A page of a feed exceeds 2 MiB | A page is cut at 1 MiB, with its receipts and accounts counted ([215](215-answers-that-fit.md)). Only a statement's page has a test |

**One key, one payment.** `system_calls.rs` kills the command at each of its system calls on files and sockets, and makes each fail, on a first run and on a rerun. No key was paid twice,
and no payment that settled was called failed. It does not simulate a power loss, and covers the Rust outbox. `test_kills.py` kills the Python one at each sync and rename.

**`aStatementCannotLoseLinesThatCancel` failed once**, and was then given an account of its own. That was not the cause: no other Java test used the old account. The likeliest is that each client
of those tests verifies every checkpoint since genesis, of a network that makes one every two seconds, and that this test starts three. On a machine with a load of 500, `FarSequenceTest` ran out of time
late in a run, where that work is greatest. The first failure's output was not kept, and sixty repeats on a young network passed, so this is not proved.
