# K212. A hard link or a copy of a trust file missed a renewal

**Found by** a reader of the journal's caveats. A program that was given a hard link returned a rival history's receipt after `trust renew`.

**Cause.** A renewal is recorded beside one name, and its rename parts that name from any other.

**Fix.** All three clients refuse a trust file that has a hard link when they open it. **A copy stays open.** Its program has the same files and messages whether or not the original was renewed, so no rule of its own can tell. Writing the original's path into the file would not reach a copy on another machine, and would stop a folder that was moved. A hard link that a save has parted before its first use is a copy too.

**Test.** `test_a_trust_file_with_a_hard_link_is_refused` in `sdk/faults/test_trust.py`. `a_renewal_reaches_a_program_that_has_a_copy_of_the_trust_file` is expected to fail.

**Cost.** A snapshot that is made with hard links, as by `cp -al`, stops new programs until its link is deleted.
