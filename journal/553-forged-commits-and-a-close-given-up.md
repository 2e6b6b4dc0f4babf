# 553. Z12: forged commits are kept if the close that retired their keys is given up

Open. It is what [551](551-forged-commits-before-true-blocks.md) left of Z11.

**How it shows.** An honest survivor holds a signed close, and no report has the entries or the blocks that lead to it. A Byzantine survivor reports other entries, with commit certificates
by the keys that the close retired. With `--accept-loss` the plan keeps them.

**Cause.** A commit certificate is believed although the plan knows that its keys have been retired.

**What is left to try.** Forged commits look just like true ones, and dropping both would lose saved transfers. The plan could name the reports on which such commits alone rest, and be refused until
the operators either leave those out or accept them by name. That has not been built.

**Test.** `nor_are_forged_commits_kept_if_that_close_is_given_up` is expected to fail.
