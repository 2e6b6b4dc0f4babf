# S1003. A hole in the index that cannot be filled holds up newer ones (open)

**Found by** a tester of the new index, from reading ([2863](../2863-remainders-with-no-marked-test.md)).

**Cause.** Holes are filled oldest first, since a feed's hashes go on from its earlier items. While the oldest lies in cold storage, or a new node has yet to fetch it, later holes stay too.
A call gets `NOT_YET` if its account has lines in one of those. Entries that are indexed as they commit are not affected.

**Why it is open.** The later runs say how long each feed was at a hole's end, but not what its hashes were at the start.

| Option | Verdict |
|---|---|
| Take the old hole to have no items, as with waived entries | Those feeds' rows are then wrong, and are merged into larger runs before anyone can tell |
| Fill only the accounts' rows | It serves statements and no feeds, and needs a second kind of hole |
| Keep each feed's hashes at the start of every run | It would work for holes that follow a run, at the price of a new format. Not built |

Such a hole used to be tried four times a second, and each try asked the archive. The pause now grows to a minute.

**Test.** `an_index_that_cannot_read_old_entries_still_reads_newer_ones`.
