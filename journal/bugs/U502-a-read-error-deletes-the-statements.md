# U502. A passing read error deleted an index that could not be built again

**Found** by a tester of the operator's tools. After a waiver, reads of `statements/` failed for half a second, and a feed was refused for ever.

**Cause.** `EIO` counted as damage, the index tried again at once, and every second damage deleted the store. So did a failure to read the node's own state while crossing a waiver.

**Fix.** After `EIO` the index pauses, and then reads its files. It is built again only if one of them fails both before and after another is read. A failure to read the node's state only pauses it.
No rebuild deletes the store, and nor does `trust renew`. They move it to `statements/set-aside-first`, or to `set-aside-latest` if that is taken, in place of any that is there. The node deletes those once it is whole and its ledger has no waiver.

**Elsewhere.** The other deletions in the node, the command and the gateway's folder were searched for this mistake. Evidence is kept after `EIO`, and the log has its own rule in `bad_sectors.rs`.

**Tests.** `waived_statements::read_errors_that_pass_leave_the_index_with_its_waived_entries`, `an_index_with_a_lasting_bad_sector_is_built_again_and_the_old_one_is_kept`, and those of `account_index::folder` and `home::renewal`.

**Cost.** A read error stops statements for two seconds and one reading of the index, or longer. After a waiver up to two old stores take room. If only some files fail for longer than the pause, the index is built again, and an operator must move the old one back.
