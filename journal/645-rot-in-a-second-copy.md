# 645. U22: what was damaged in a node's archive stayed so, though the node had a good copy

**How it showed.** A checkpoint in the archive had a bit flipped, or was cut short. So had a segment that was not pruned. The node never uploaded either again, and an audit of the archive could not have passed them once the node was gone.

**Cause.** The archive's scrub asked only whether a checkpoint exists, and whether a segment has its size. The history's scrub reads the local copy if there is one.

**Fix.** It reads each checkpoint, and uploads it again unless its frame is intact. It also reads back the segments that are not pruned, in turn.

**Tests.** `a_checkpoint_that_is_damaged_in_the_archive_is_uploaded_again_and_an_intact_one_is_not` and `a_segment_that_is_damaged_in_the_archive_is_uploaded_again_if_the_disk_still_holds_it`.

**Cost.** One more small read of the archive each second, and about 0.5 MiB a second for segments. An archive that refuses the bytes of its checkpoints counts as out of reach, as one does that refuses those of its segments.
