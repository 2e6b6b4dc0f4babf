# U307. `audit` called a sound log WRONG when `--accounts-csv` was left out

**Found** by a tester of the operator's tools. The verdict was "WRONG at position 1".

**Cause.** Other opening accounts found another network, and the audit never compared that with the log's.

**Fix.** It compares the network with the profile's. A file need not name its network, so a file or an archive is first read until a signature or a checkpoint shows whose it is. One false signature among true ones is still `WRONG`.

**Test.** `other_networks::an_audit_from_other_opening_accounts_does_not_call_the_log_wrong`.

**Cost.** The start of the log is read twice. With `--checkpoint`, that is all of a file up to the checkpoint.
