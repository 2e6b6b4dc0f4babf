# S315. Two hosts that send the same keys at once pay some twice

Found by a tester of the clients.

**How it showed.** 3 of 45 payrolls that two hosts ran together paid a part twice.

**Cause.** The hosts give one key different sequences, and the log shows neither until it has settled.

**Fix.** From protocol version 3 on, the ledger executes each key once. [2000](../2000-the-ledger-keeps-keys.md) gives the cost. Under version 2 no client can see another's request in flight, so all three clients now refuse a key there, and name the upgrade step ([2510](../2510-import-old-keys-once.md)).

**Test.** In `sdk/faults`, `test_two_hosts_that_send_a_key_at_once_pay_it_once`, `test_three_hosts_that_run_payrolls_at_once_pay_each_row_once` and `test_no_key_is_taken_below_version_3_and_none_pays_twice_after_the_step`.
