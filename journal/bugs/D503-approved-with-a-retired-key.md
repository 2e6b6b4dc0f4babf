# D503. `disaster sign` said "Approved" with a retired operator key

**Found** by following a tester's lead. `disaster adopt` then refused, and did not say whose approval was void.

**Cause.** `sign` runs offline, and neither a plan nor a checkpoint holds the operators' keys. So it claimed what it could not know.

**Fix.** It says which key has signed, and claims no more. `plan` and `check` list the operators' keys, and `adopt` names each approval by another. `sign` still cannot refuse such a key: that would take a new format of plans, which survivors on 02233261 could not read.

**Test.** `keys::an_operator_approves_a_recovery_with_a_key_that_never_leaves_the_module`.

**Cost.** The text of those commands changes, and their JSON does not.
