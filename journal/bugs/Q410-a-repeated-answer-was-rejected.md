# Q410. The repeat of an acceptance that had settled got `RJCT`

**Found by** a tester of the gateway.

**How it showed.** A caller was given a new settlement account in place of the old. Its repeats of an acceptance and of a recall got `RJCT NOOR`.

**Cause.** Answers and recalls looked only at the caller's present accounts.

**Fix.** For another payment of the bank's, the gateway looks up whether this very message was sent, and sends nothing. See [1951](../1951-payments-are-the-banks.md).

**Test.** `a_caller_that_was_given_a_new_account_can_repeat_what_it_said_and_gets_no_uetr_twice`.

**Cost.** None.
