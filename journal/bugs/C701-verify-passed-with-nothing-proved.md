# C701. `verify` exited 0 with nothing proved

**Found by** a tester of the operator's tools, as [a lead](../1803-what-testers-tried.md). It breaks P149.

**How it showed.** After `waive-checkpoints`, `verify --home` at a founder, which trusts genesis, proved nothing after the first epoch, and no state, and exited 0. Looking for the same mistake, we found a case with no waiver: `verify --backup OLD --home DIR`, as the documents give it, once the home's trust has been renewed two or more epochs after the backup. An operator could then erase the only good copy.

**Cause.** Only a contradiction was a problem. A chain of checkpoints that simply ended, before it reached the copy's, left everything "unproved", which did not count.

**Fix.** It is a problem if the trusted chain does not reach the copy's newest checkpoint, or if the copy has entries and none is proved. So that an old backup can pass, the home's own checkpoints link it to the home's trust, by their digests. The committees of those old epochs are still not believed, so the entries after the backup's last checkpoint stay unproved, and are printed as such.

**Tests.** `verify_fails_if_a_waived_checkpoint_parts_the_trusted_one_from_the_rest` and `an_old_backup_is_proved_through_the_checkpoints_of_its_home_and_fails_without_them`.
