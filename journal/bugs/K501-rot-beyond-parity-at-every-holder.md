# K501. An entry that rots beyond its parity at every holder is lost (open)

**Found by** a reader who compared the promises with those of 1b93e7e4. It is what parity left of U24, which had gone from the known issues.

**How it showed.** In the simulator, one entry and its parity were damaged on all four disks at once. No node served its receipt again.

**Cause.** No sound copy is left. The scrub mends the same damage if a minute passes between one disk and the next. Disks that are all erased before any is whole again are the same case.

**Why it is open.** No fix is possible. More parity or more copies raise the damage that it takes, and some amount always remains that nothing can mend. The log goes on, and the governors can waive the gap.

**Test.** `an_entry_that_rots_beyond_its_parity_on_every_disk_at_once_is_still_served` is expected to fail.
