# S315. Two hosts that send the same keys at once pay some twice

Found by a tester of the clients.

**How it showed.** 3 of 45 payrolls that two hosts ran together paid a part twice.

**Cause.** The hosts give one key different sequences, and the log shows neither until it has settled.

**Still open.** Journal 1760 weighs the two cures, of which neither was built: one request in flight for each client, or a ledger that keeps every tag.

**Test.** In `sdk/faults`, `test_two_hosts_that_send_a_key_at_once_pay_it_once` is expected to fail. It fixes the order of the race with `--sign-to`.
