# Z5009. An open stream ignored the config's role

**Found by** a tester of the ledger's rules and of access, on 2f0f3bd6.

**How it showed.** A credential that read all on the ledger followed the log. The config then cut it down to the pay role. New calls were forbidden, and the stream went on giving every payment.

**Cause.** The credential had two sets of rights, one for each place, and the stream held the ledger's.

**Fix.** A credential has one set, which every change replaces ([3411](../3411-one-set-of-rights-for-each-credential.md)).

**Cost.** None.

**Test.** `a_line_that_cuts_a_credential_down_reaches_its_open_streams`, in `api/auth/tests.rs`.
