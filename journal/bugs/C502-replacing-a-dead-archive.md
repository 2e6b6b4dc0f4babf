# C502. The steps to replace a public archive never ended if it was dead

**Found** by a tester, as a lead.

**Cause.** `docs/operate/history.md` said to drop the old archive only after the archived position had moved, but that position waits for every named archive.

**Fix.** The page now says to drop a dead archive at once. The code is unchanged.

**Test.** `the_archived_position_waits_for_every_named_archive_until_the_governors_drop_it` already showed both the wait and its end.
