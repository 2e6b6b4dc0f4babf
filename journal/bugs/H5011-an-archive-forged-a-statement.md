# H5011. An archive made an honest node give a false balance

**Found by.** A tester of the history.

**How it showed.** The archive changed one row of a run of the index, and made that block's checksum good. A page that ended before the row had a false balance.

**Cause.** A run's blocks have only XXH3, and nothing else was checked of what came from the archive.

**Fix.** A stub begins with 16 bytes of SHA-256 for each 32 KiB of its object, and each chunk is held against that as it is fetched. A difference is damage, so the run is made again.

**Cost.** A stub grows by 0.05% of its run. Stubs of 0.4.0 are read as before, unchecked, and 0.4.0 makes the new ones again from the log.

**Test.** `account_index::tests::a_block_that_the_archive_has_changed_is_damage_although_its_checksum_is_good`.

**What was considered, and what is left.** The hashes do not fit the run's last block, which is read whole at each start.
