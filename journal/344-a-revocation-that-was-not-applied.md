# 344. T12: `credential --revoke` succeeded while the node still took the credential

**How it showed.** The node did not load its config within ten seconds. The command said so, printed "Revoked", and exited with 0.

**Cause.** The wait ended in a remark.

**Fix.** For a revocation it ends in an error. The config stays written, so the command can be run again.

**Test.** `a_revocation_that_the_node_has_not_applied_is_no_success`.

**Cost.** None.
