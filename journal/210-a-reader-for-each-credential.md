# 210. F6: one token kept all others from receipts and the log

**How it showed.** While one token kept 300 calls for single archived entries open, another's calls for the newest entry all timed out.

**Cause.** Turns were fair only until the read lane, where one thread ran up to 512 reads in order, those of the archive included.

**Fix.** Clients' reads have eight threads, of which a credential uses one at a time, for up to 128 reads (`runtime/turns.rs`). Peers keep the lane's own thread. A call's
number ends with its credential's, so the replica and the store are unchanged.

**Test.** `one_credentials_reads_of_the_archive_do_not_keep_another_from_the_log`.

**Cost.** Eight more threads, which mostly sleep. A credential that fills all 512 places still slows the others to one read for each of its own, and eight that act
together can make a ninth wait for a turn.
