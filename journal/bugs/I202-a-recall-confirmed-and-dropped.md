# I202. A recall or its answer got `ACTC`, and was never delivered

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** Three recalls and three answers had no `CxlId` or `CxlStsId`, and each had its own `Assgnmt/Id`. All got `ACTC`, and two of each were delivered.

**Cause.** The order's key was the hash of the message after its assignment's id had been overwritten.

**Fix.** A transaction with no id of its own keeps its `Assgnmt/Id` in what is sealed, and so in its key. One with an id is still the same in any message. The key now belongs to all the callers.
Release 02233261 did not record the assignment. So a message with the same words as one that it sent counts as a repeat if its `CreDtTm` is no later than that entry. Calling all such messages repeats would lose some, and calling all new would deliver each repeat twice.

**Test.** `recalls_and_answers_that_differ_only_in_their_assignment_are_each_delivered_once`. The banks of `bench/day` repeat a recall under a new assignment, so they now give it a `CxlId`.

**Cost.** Each recall also looks for the earlier release's key, catches up with the log, and reads its payment's events.
