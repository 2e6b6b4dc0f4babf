# S320. Three wrong statuses of a payroll

Found by a tester of the clients.

**How it showed.** With its outbox lost, the rerun of a payroll with no key (a) wrote no results, and (b) exited 1 in an outage. (c) A finished payroll with another option was called unfinished.

**Cause.** (a) It was refused before any receipt was read. (b) Only a key made an outage a doubt. (c) The parts were compared after the run had been recorded as unfinished.

**Fix.** (a) It writes the results from the receipts, and says how many rows were paid. The file may be next month's, so it exits 4. The first fix left that at 1, which tells a script that it may pay anew. (b) A payroll that gets no answer exits 4. (c) The comparison comes first.

**Test.** In `sdk/faults`, the three tests of `test_payroll.py` that name S320.
