# D210. A cosigner whose disk hung stayed `ready`

**Found by** a tester of disk faults. With one validator of four dead, a hung cosigner halted the log, and its node showed no trouble.

**Cause.** The cosigner answers pings from memory. The only sign of a hung disk was a pile of 1,024 signatures, which never gathers in a halt.

**Fix.** The status says `unreachable` once a request has waited for ten seconds. Only the report changes: the node still signs and waits, so a very slow disk is not cut off.

**Test.** `a_cosigner_whose_disk_hangs_is_not_ready_although_it_answers_pings`.

**Cost.** One comparison for each status.
