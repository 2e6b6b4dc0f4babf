# Z5006. A former `own` credential kept the turn to stop

**Found by** a tester of the ledger's rules and of access, on 2f0f3bd6.

**How it showed.** The line `own` was renamed, and its credential could still take the validator's turn to stop, until a restart.

**Cause.** A credential's name was fixed when its rights were made, and the name decides who is the operator.

**Fix.** The name is one of the rights that each review replaces ([3411](../3411-one-set-of-rights-for-each-credential.md)).

**Cost.** None.

**Test.** `a_credential_that_is_renamed_is_no_longer_the_operators`, in `api/auth/tests.rs`.
