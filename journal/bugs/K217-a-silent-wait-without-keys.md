# K217. A node without its keys did not say so, nor did the wait for it

**Found by** a check of the runbooks, and shown by a tester of the operator's tools.

**How it showed.** The node said `observing, ready` for up to an hour, and `--wait-until whole` printed nothing.

**Cause.** An early close is allowed once an hour, since any member could claim a loss. Nothing told the operator that the governors can end the wait.

**Fix.** The status has a `TROUBLE` line for it. Any wait that lasts three seconds says why on standard error, and again when the reason changes. The ledger's limit stays.

**Test.** `a_validator_without_its_keys_says_what_to_do_and_so_does_the_wait_for_it`.

**Cost.** None.
