# 362. V10: a read was older than a receipt whose position could not be saved

What [168](168-the-position-is-merged.md) left of G7.

**How it showed.** A payment could not write `epochal.seen`, and printed its receipt. Once the disk had recovered, a stale endpoint's balance from before it was taken.

**Cause.** The failure was only a remark, since a receipt must decide the exit status (G2).

**Fix.** The payment then leaves an empty file whose name holds the position, which needs no block of data. Later commands count it, and merge it. If even that fails, nothing could
tell a later command of the receipt. So it is not shown, the request's file stays, and the status is 4. The SDKs keep their position in memory.

**Tests.** `a_read_is_not_older_than_a_receipt_whose_position_could_not_be_saved`, and `no_read_is_older_than_a_receipt_whichever_system_calls_fail`.

**Cost.** Each command lists the trust file's folder. On a disk that has stopped taking any write, a payment that settled exits with 4.
