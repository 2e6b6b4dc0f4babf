# Q414. A refused answer to a hold got 503 for good

**Found by** a tester of the gateway.

**How it showed.** The store was lost, and no caller had the hold's account any longer.

**Cause.** A status names the hold's terms, which only a followed feed has.

**Fix.** The call gets 409 with the entry and the outcome, since no wait would help.

**Test.** `a_forgotten_answer_to_a_hold_that_no_caller_has_any_longer_is_told_with_its_outcome`.

**Cost.** None.
