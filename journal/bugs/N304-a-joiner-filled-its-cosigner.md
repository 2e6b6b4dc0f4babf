# N304. A joiner that waited through 512 roll calls filled its cosigner

**Found by** a tester who checked a record against the promises. The joiner then answered no roll call, and said nothing of it.

**Cause.** A node with no seat pins no checkpoint for a trusting period, and the cosigner erased only what a pinned one had retired. [The keyring drops](../712-retired-keys-filled-the-keyring.md) retired keys beyond 256, but their other halves stayed.

**Fix.** While the keyring is full, the node reads the cosigner's list at each close. It erases the halves that are newer than the last retired key that it kept, are not in the keyring, are not seated, and were not offered for a later epoch.
That needs no new state, so it should also empty a cosigner that is full already. To erase every half that the keyring lacks would be simpler, but an old copy of any node could then be led to destroy the good copy's key.

**Test.** `a_joiner_that_waits_through_hundreds_of_roll_calls_can_still_answer` was refused with `BadKey` before the fix.

**Cost.** A look through the keyring, which usually has one or two keys, whenever the node asks whether a save is due. A refused request for a half is still not shown in the status.
