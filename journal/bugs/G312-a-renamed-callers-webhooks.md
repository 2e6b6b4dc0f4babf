# G312. A renamed caller got all its webhooks again

**Found by** a tester of the gateway's fixes.

**How it showed.** 22 events made 44 deliveries.

**Cause.** The fix of G217 moved a caller's keys to its id, and left its webhook's progress under its name.

**Fix.** That is under its id too.

**Test.** `a_caller_that_is_renamed_gets_no_webhook_again`.
