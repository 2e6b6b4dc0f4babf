# P1101. A node that restarted as its epoch ended said that the epoch had not closed

**Found by** the outside checker's script `pay-role`, under the rule "not caught up: checkpoints" ([3260](../3260-checking-the-promises-of-version-4.md)).

**How it showed.** One validator had the checkpoint of a close, and had given it to a client. The other three had committed the close, and were still waiting for its signatures. One of those restarted, and 0.5 s later told a client that it was caught up and that the epoch had not closed.
Clients rest on that answer to rule out retired keys. The node gave it for about five seconds after each start, however long ago the close had been, as long as a quorum of the old committee had not heard the checkpoint.

**Cause.** This was [B8](../170-b8-a-restart-as-the-epoch-ends.md) again, by a new way. The read gate stays shut for a node that has committed the close before it has caught up. The gate of the epoch, which lets a node that is replaying answer polls, asked only for a quorum's reports and a recent commit certificate.
It took the certificate in those reports for a recent one, though that may be the close itself.

**Fix.** Until a node has caught up, it answers a poll only once it has seen a commit above every QC that the quorum reported. Leaders stop at the close, so that shows without a ledger that the epoch was still open when the node started. It costs a replaying node one or two blocks after its start.
Asking the node whether it is closing would not have done, since one with an empty disk cannot know.

**What is left.** A Byzantine leader can go on proposing after the close, to a quorum that has not heard the checkpoint. A node that is running is open to the same, and it ends when the checkpoint reaches them.

**Test.** `a_validator_that_restarts_as_its_epoch_ends_does_not_say_that_the_epoch_goes_on`, with the node's own disk and with an empty one. Both failed without the fix.
