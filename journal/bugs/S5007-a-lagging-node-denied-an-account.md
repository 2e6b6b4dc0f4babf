# S5007. A node that lagged made a paid key exit with 1

**Found by** a tester of the clients. It broke P263.

**How it showed.** An account was opened and paid from while one node was cut off. A second host asked that node, and exited with 1: "there is no account".

**Cause.** The node's proof was true, but of an old state. The same held for a position, a currency and a payroll's funds.

**Fix.** What seems absent is read again at a head that enough endpoints have confirmed with a quorum. Only that answer is [the order's own fault](S5002-a-damaged-profile-exited-1.md). A payroll that seems to lack funds reads them again after its question.

**Cost.** One more round of reads, only when something is absent.

**Test.** `cut_off::a_node_that_lags_does_not_make_a_paid_key_fail`.
