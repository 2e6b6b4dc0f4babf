# 645. U22: a checkpoint that was damaged in a node's archive stayed so

**How it showed.** A checkpoint in the archive had a bit flipped, or was cut short. The node had a good copy, and never uploaded it again. An audit of the archive could not have passed it once the node was gone.

**Cause.** The archive's scrub asked only whether a checkpoint exists.

**Fix.** It reads the checkpoint, and uploads it again unless its frame is intact.

**Test.** `a_checkpoint_that_is_damaged_in_the_archive_is_uploaded_again_and_an_intact_one_is_not`.

**Cost.** One more small read of the archive each second. An archive that refuses the bytes of its checkpoints counts as out of reach, as one does that refuses those of its segments.
