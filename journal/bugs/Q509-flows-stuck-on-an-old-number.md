# Q509. After the upgrade, the treasurer's flows could get 400 for good

**Found by** a tester of the gateway.

**How it showed.** A caller that had been out of the configuration came back at the upgrade.

**Cause.** Its stored sums ended at a number of format 1, from which the store [could not go on](G314-an-old-cursor-and-a-feed-that-was-behind.md).

**Fix.** Such sums are counted again from the stream.

**Test.** `flows_that_were_counted_up_to_a_lost_number_are_counted_again`.

**Cost.** One pass over each caller's events after the upgrade.
