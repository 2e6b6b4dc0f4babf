# 391. X16: a sync of over 2.7 TB could panic at its end

**How it showed.** By reading. The words that wait may take 1/640 of the state, and were saved in one frame, which ends at 4 GiB.

**Cause.** `state.trail` had one frame for all its effects.

**Fix.** Those of each chunk have a frame of their own, and the first frame counts them.

**Test.** `no_frame_holds_the_effects_of_more_than_one_chunk`. No state of that size was synced.

**Cost.** The file's format changes. A node that starts with an older one syncs its state again.
