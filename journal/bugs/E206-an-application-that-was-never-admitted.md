# E206. An invitation that was never admitted outlived the bank's removal

**Found by** a tester who followed other testers' leads.

**How it showed.** A bank applied twice, and both applications were invited. After its removal the first credential still read everything.

**Cause.** That of [L203](L203-a-removed-bank-came-back-at-a-restart.md).

**Fix.** `invite` refuses an application that has not been admitted, and a node refuses such a line that is there already.

**Test.** `a_credential_from_elsewhere_is_listed_only_with_its_owner_and_a_bank_is_invited_only_once_admitted`, and that of L203.
