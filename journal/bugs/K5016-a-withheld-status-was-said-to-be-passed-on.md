# K5016. A status that lost the race with its hold's end was said to be passed on

**Found by** a reader of the known issues, and shown by a tester of ISO 20022. A `PDNG` and an `ACCP` were sent at once. The payer's gateway withheld the first, and its sender was told that it had been passed on.

**Cause.** The sender's gateway judged the status before it was in the log, and the payer's as of its entry. No fresher view can close that gap.

**Fix.** Once the status is in the log, the sender's gateway judges it again as of that entry, with the function that the payer's uses. It then says "has no effect", beside the payment's present status.

**Cost.** One shared question to the ledger after each `PDNG`, `RCVD` or `ACTC` that is passed on.

**Test.** `a_status_that_races_with_its_holds_end_is_said_to_be_passed_on_only_if_it_is_delivered`, in `gateway/iso_current.rs`.
