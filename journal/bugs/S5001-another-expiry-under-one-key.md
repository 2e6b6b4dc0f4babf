# S5001 and A5003. Another expiry under a used key exited with 0

**Found by** two testers, one of the clients and one of the guides' flows. It broke P261.

**How it showed.** A hold ended in six days. The same key with `--expires-at` in five seconds succeeded, and the payee accepted after that moment.

**Cause.** A fixed expiry is the request's deadline, and a rerun's deadline may differ.

**Fix.** The command compares the deadline if `--expires-at` is a time. Before it refuses, it asks the ledger, since another folder may have used the key first for this very order.

**What is left.** If it is a duration, the first run's counts, as with `--deadline`. Requests that are signed already do not show their duration, so a true rerun could not be told apart. In the SDKs the first `until` counts, as they say.

**Cost.** One entry for each such refusal.

**Test.** `test_a_key_is_refused_for_another_fixed_expiry_of_a_hold`.
