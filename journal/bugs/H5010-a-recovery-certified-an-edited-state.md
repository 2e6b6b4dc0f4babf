# H5010. A recovery certified a state that nobody had signed

**Found by.** A tester of the history.

**How it showed.** Money was moved in a backup's pages, and the last head was given the new root. `verify` and `restore` passed, and a disaster recovery certified the balances.

**Cause.** Nothing compared a head with the certificate beside it, and the recovery took the disk's ledger as settled.

**Fix.** A head that differs from its certificate fails a start, `restore` and `verify`. A recovery and an export verify that certificate. A ledger that has none counts only once it is replayed to one.

**Cost.** One signature for each command of a recovery.

**Test.** `foreign::a_head_that_is_not_the_one_that_its_certificate_names_passes_nowhere`, and the scenario `a_state_whose_certificate_the_committee_did_not_sign_gives_no_plan`.

**What was considered, and what is left.** Treating such a folder as one without a state would have let a salvage build the same false state again.
