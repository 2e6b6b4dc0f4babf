# O5001. `keep_index_kib` did not bound the index

**Found by.** A tester of the operator's tools.

**How it showed.** Under a load that rose and fell, small runs between large ones stayed on the disk for good.

**Cause.** Only large runs were archived, and a merge needs eight neighbours of one size.

**Fix.** A run of any size is archived in its turn once a large run or a stub follows it. The upload claims it, so no merge takes it meanwhile.

**Cost.** More, smaller objects under such a load.

**Test.** `account_index::tests::a_small_file_between_large_ones_goes_to_the_archive_in_its_turn_and_the_newest_does_not`.
