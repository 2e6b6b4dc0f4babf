# Q407. Outcomes that 02233261 gave changed if the store was lost after the upgrade

**Found by** a tester of the gateway.

**How it showed.** An order that had been called off was paid, and a rejected payment got `ACSP`. A paid order with a reference of its own got 404.

**Cause.** That release kept call-offs, rejections and such keys in the store alone.

**Fix.** After a migration the gateway puts a tagged request in the log for each old call-off and rejection.

A log in which that key was paid is the same as one in which any other key was. So a store that has read any order with no tag from the log answers the look-up of every unknown key with 409.
That was first judged too dear, since it stops a caller that looks a key up before it pays. But such a caller is the one that a false 404 would make pay again, and a store that has all its old orders still gives 404.
For the same reason a new partial return with the amount of an old one is rejected, which moves no money, and must be given in JSON.

**Test.** `a_call_off_and_a_rejection_of_format_1_outlast_the_store_once_it_has_been_migrated`, and `an_order_with_no_tag_and_a_reference_of_its_own_is_not_called_unknown_after_the_store_is_lost`.

**Cost.** One pass over the orders, and one entry for each such outcome. The 409 lasts until a backup with those orders is restored. It never ends if another program paid as the gateway's client before the upgrade.
