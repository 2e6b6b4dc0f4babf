# 3101. Events in runs, and references in a buffer tree

A payment between two of a bank's accounts took four rows of its store: two events, and two in the index by reference. That was 30% of a batch's processor time on a folder. On PostgreSQL, events fell behind from about 24,000 payments a second.

## Events

| Option | Verdict |
|---|---|
| A row for any run of events | A feed that is followed later falls between them, and each of its events would have to find and rewrite a row |
| A table for each feed | A page would read every feed's, and a caller may have hundreds |
| A run of one owner's events within 200 places of one entry, under its last cursor | Chosen. Runs interleave only within those places, nothing is rewritten, and a row of format 2 is a run of one |

A scan's limit counts rows, which now have from 1 to 200 events. A reader asks for as many as the last rows suggest.

## References

With runs, four gateways that took 160,000 payments a second still had their events 13 s late after six seconds, since each payment had a row in the index.

| Option | Verdict |
|---|---|
| Insert them through several connections | It only spends more of the database's cores, and the rows would no longer commit with their events |
| Index plain transfers when a search first asks | That search would read all history |
| Rows by a hash's first bits and by time | A search reads a fixed share of all history |
| A buffer tree of four levels, emptied in a fixed order | Chosen. A posting costs about a tenth of a row, and a search reads four nodes of up to about 400 KB |

The tree has only plain transfers, and only from commits with at least 64. ISO 20022 asks about every new UETR, and keeps its one short read.
So a payment's history no longer counts a plain transfer that has its UETR as a reference. A message can no longer name such a transfer as a line of the payment, or a BIC that held only at that moment.

Memory likewise keeps no trail for plain transfers. A search scans eight bytes of each recent event instead.

## Two wrong guesses

The tree alone left those events 7 s late. PostgreSQL was spending 71% of its time in `pglz_compress`, on the new long rows. Each session now asks for LZ4 if the server has it.

Each of several gateways chose its batch before it had the lock, and mostly found that another had stored it. The batch is now chosen under the lock. That was changed together with the tree, and not timed alone.

With all of it, events were 1.0 to 1.5 s late after one gateway's 100,000 payments a second, and 3.4 to 4.7 s late after four gateways' 210,000. All those gateways' cores were full. On a folder, with cores to spare, they were 0.2 s late at 200,000.

## What is left

A sibling that freezes while it holds the lock stops the others' writes for five seconds. Their readers go on from memory until 64 MiB are waiting, which is under two seconds at 100,000 payments a second. No JSON order waits for that.
