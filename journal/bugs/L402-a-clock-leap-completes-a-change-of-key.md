# L402. A leap of a quorum's clocks let a recovery key replace the operator key at once

**Found by** the author of the fix for K211, while looking for the same mistake elsewhere.

**How it showed.** In a test of the ledger, a change of key that was to wait completed in the first block after a leap of a month. An outage did the same, although the owner could send no dispute during it.

**Cause.** The delay ended at a block time.

**Fix.** From protocol version 3, an epoch that has overrun counts toward no such delay ([2061](../2061-a-leap-of-the-clocks.md)).

**Test.** `overruns::a_recovery_key_waits_its_whole_delay_through_a_leap`, which also shows the fault under version 2.

**Cost.** After a long outage, a change is due later than its receipt said. The status gives the new date.
