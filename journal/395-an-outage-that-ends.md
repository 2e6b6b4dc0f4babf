# 395. X21: an outage that ended at the wrong moment still deleted a checkpoint

**How it showed.** In an attack on [the fix for X14](389-a-witness-in-the-page-cache.md). A read failed three times, the disk came back, and the read of the witness succeeded. The sector counted as bad, and its checkpoint was deleted.
Where a read waits for a timeout before it fails, an outage can well end during that of the witness.

**Cause.** The witness showed that the disk worked after the failures, and not at the time of one.

**Fix.** The sector is read once more after the witness, and is given up only if that fails too.

**Test.** `an_outage_that_ends_as_it_is_looked_into_loses_no_checkpoint`.

**Cost.** A fourth read of a bad sector. A disk that fails again at just that read still costs a sector, which peers replace.
