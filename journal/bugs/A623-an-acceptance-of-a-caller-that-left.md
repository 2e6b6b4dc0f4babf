# A623. An acceptance that was called off settles once its caller has left

**Found by** the fixer of [Q603](Q603-an-acceptance-from-a-second-caller.md).

**How it showed.** One caller's pacs.002 was called off, and a second caller's repeat got `ACSP` with `DS02`. After the first caller was taken out of the configuration, the same repeat got `ACSC`. The hold settled once, for a caller that has the right to accept it.

**Cause.** An acceptance's key belongs to its caller, and the gateway looks it up only for the callers that it has now. By the code, two callers that send it in the same instant also make two orders, so that calling one off leaves the other. That case was not run.

**Fix.** An acceptance has one key for all callers. Anyone can guess that key, so a caller that lacks the payment's account is told of it only if it gave the order, which the request's deadline shows. The import gives the shared key the outcome of each old acceptance.

**What the import leaves out.** An acceptance with a `StsId` whose store was lost before the upgrade, since its key cannot be found, and one that is still pending under its old key.

**Test.** `an_acceptance_that_was_called_off_stays_so_once_its_caller_has_left`, which was an expected failure, and `an_old_acceptance_that_was_called_off_stays_so_for_every_caller`.
