# D402. After a passing read error in `bridges`, the entries before a gap had no proof until a restart

**Found** as a lead of a tester of salvage and parity.

**Cause.** A node read the file once for each gap, and once to see which segments it spans. So it neither saw a sector come back, nor replaced a bridge that had rotted since.

**Fix.** Every ten minutes the scrub has the file read again when it is next needed.

**Test.** `gaps::bridges_that_could_not_be_read_for_a_while_are_read_again`.

**Cost.** A reading of 16 MiB for each terabyte of the log, every ten minutes.
