# Q416. One UETR was delivered twice after a change of settlement account

**Found by** a tester of the gateway.

**How it showed.** The paying bank sent it again as a plain hold, to the new account, and it settled again.

**Cause.** The inbox looked for an earlier payment only at the caller's present accounts.

**Fix.** See [1951](../1951-payments-are-the-banks.md).

**Test.** `a_caller_that_was_given_a_new_account_can_repeat_what_it_said_and_gets_no_uetr_twice`.

**Cost.** None.
