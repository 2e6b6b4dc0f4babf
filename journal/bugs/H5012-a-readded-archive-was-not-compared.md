# H5012. A public archive that was added again was not compared

**Found by.** A tester of the history.

**How it showed.** An archive was dropped, rebuilt without one volume, and added again. A quorum vouched for it within two seconds.

**Cause.** What a member had compared only ever grew.

**Fix.** A member forgets what it alone has seen whenever the ledger begins or ceases to name that archive, or drops any. Conclusions from before that do not count meanwhile.

**Cost.** After any drop, a member compares each archive again from where the ledger says that a quorum has got to, as after a start.

**Test.** `foreign::a_public_archive_that_is_dropped_and_added_again_is_compared_from_the_start`.

**What was considered, and what is left.** Watching only whether the ledger names the archive would miss a drop and an addition between two rounds.
