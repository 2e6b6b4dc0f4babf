# S5008. A voided key paid, and another was called off

**Found by** a tester of the clients. It broke P136.

**How it showed.** In an outage, two hosts each had a keyed request under the lowest unused sequence. One voided that sequence to stop the other's payment, and got exit 0. That payment was then signed again and paid.

**Cause.** `void` gave its request the tag of whichever key its own folder had under the sequence, and a tagged void stops only that key. It also took the void of any key for a void of the sequence.

**Fix.** A void by sequence is always plain, so it stops every host's request. The folder's own keys then end by a second request each, and the command names them. If the sequence has gone to anything but a plain void, the command fails, calls nothing off, and names the key to void.

**What failed.** With a plain void, `submit` could no longer tell what had become of a voided file's key, and two tests showed it. It now asks the ledger, if its profile has the sender's signing key.

**Cost.** One more entry for a void of the folder's own key. That key is called off even if the user meant another host's, since the command cannot know which was meant.

**Tests.** `test_a_void_by_sequence_stops_the_key_of_every_host` and `test_the_void_of_another_key_does_not_pass_for_that_of_the_sequence`. `test_the_void_of_one_key_calls_no_other_off` had asserted the bug, and now voids by key.
