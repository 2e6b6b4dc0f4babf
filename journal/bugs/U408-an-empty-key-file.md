# U408. On a full disk, a command left an empty file that stopped its rerun

**Found by** a tester of the operator's tools.

**How it showed.** It showed with `keygen`, `credential` and `cosigner init`.

**Cause.** A secret is never written over a file, and a failed write left one.

**Fix.** A file that could not be written whole is removed.

**Test.** `a_key_that_could_not_be_written_does_not_stop_the_next_attempt`.

**Cost.** None.
