# V407. R319 remains in the upgrade from 02233261

**Found by** a tester of the fixes to trust and to `spare`.

**How it showed.** Two banks waited at once, both were told yes, and the log halted.

**Cause.** Each waits at a node of that release, which knows no turns.

**No fix is possible** in a released node. The runbook had promised a turn, and now has the banks agree on their order.
