# I902. With pruning, a waiver stopped readers for good

**Found by** a tester of the gateway's events, before any release had it.

**Cause.** Pruned events were read again from a feed that passed no waiver. Once the events around a gap were pruned, a reader got 503 for ever: before the gap, at it, and at the cursor with which it had been told to go on.
The whole page came from the ledger, too, so a loss there hid events that the store still had.

**Fix.** That read passes the gaps that the store has, and ends at the last pruned event. An entry that is lost after it was copied and pruned still gives 503, as the guide says.
Such a read is slow, probably since it first asks every endpoint for the lost entry: the test takes about 90 s on a busy machine.

**Test.** `pruning_changes_no_answer_around_a_gap`.
