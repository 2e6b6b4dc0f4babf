# U308. `verify` passed an archive that held nothing

**Found by** a tester of the operator's tools.

**How it showed.** An empty folder gave "proved positions none", and exit 0.

**Cause.** Gaps were sought only below what was found.

**Fix.** A place with no checkpoint is a problem.

**Test.** `a_home_without_a_checkpoint_and_an_archive_with_nothing_do_not_pass`.

**Cost.** None.
