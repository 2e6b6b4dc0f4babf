# 124. B2: two faulty public archives destroyed entries, however many were listed

This also settles K24, in which leavers waited for ever on a lost volume or on archives that were out of reach.

**How it showed.** Three archives of five were out of reach while leavers were released. The other two then lost everything.

**Cause.** Any two archives moved the archived position, and the ledger did not know which archives there were.

**Fix.** The governors name the archives. A member vouches only when all are sound and compared, for one revision of the list. The ledger
records how far each has been compared, so one that is added later counts only once it has been compared from the start, and the
archived position falls if too many are dropped. Demanding all would let one dead archive hold every leaver, so release does not depend
on it: a member without two usable archives copies the range. A range that nobody has can be waived. Vouching now adds up across a
rekeying close.

**Test.** `saved_entries_outlive_two_faulty_archives_of_five`, `leavers_do_not_wait_for_archives_that_are_out_of_reach`,
`the_archived_position_waits_for_every_named_archive_…`, the end of `no_leaver_is_released_on_the_strength_…`, and the ledger's rules.
The test that an outage opens no gap now asserts the opposite, which is the rule.

**Cost.** Three motions, a refusal, and new fields in the header and in `VouchArchives`. One slow archive holds the archived position until it is
dropped. An outage of all but one starts a backfill.
