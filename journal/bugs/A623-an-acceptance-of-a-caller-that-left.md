# A623. An acceptance that was called off settles once its caller has left

**Found by** the fixer of [Q603](Q603-an-acceptance-from-a-second-caller.md).

**How it showed.** One caller's pacs.002 was called off, and a second caller's repeat got `ACSP` with `DS02`. After the first caller was taken out of the configuration, the same repeat got `ACSC`. The hold settled once, for a caller that has the right to accept it.

**Cause.** An acceptance's key belongs to its caller, and the gateway looks it up only for the callers that it has now. By the code, two callers that send it in the same instant also make two orders, so that calling one off leaves the other. That case was not run.

**It is open, and no fix was tried.** It needs one key for all callers, which still hides the outcome from those without the account, and finds the keys of 02233261. Until then, keep a caller in the configuration while a hold that it tried to accept is open, or reject that hold.

**Test.** `an_acceptance_that_was_called_off_stays_so_once_its_caller_has_left` is expected to fail.
