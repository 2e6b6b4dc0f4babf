# K212. A hard link or a copy of a trust file missed a renewal

**Found by** a reader of the journal's caveats. A program that was given a hard link returned a rival history's receipt after `trust renew`.

**Cause.** A renewal is recorded beside one name, and its rename parts that name from any other.

**Fix.** All three clients refuse a trust file that has a hard link when they open it. **A copy stays open.** Its program has the same files and messages whether or not the original was renewed, so no rule of its own can tell. Writing the original's path into the file would not reach a copy on another machine, and would stop a folder that was moved. A hard link that a save has parted before its first use is a copy too.

**An attempt that failed.** One record of renewals for a whole folder made the marked test's client stop. With the copy one folder down, it returned the forged receipt again. A record for the whole machine would move that edge to the next container or host, and was not built. A program there has no channel but its endpoints, which in this bug are all forgers. So each copy must be renewed by itself.

**Test.** `test_a_trust_file_with_a_hard_link_is_refused` in `sdk/faults/test_trust.py`. `a_renewal_reaches_a_program_that_has_a_copy_of_the_trust_file` is expected to fail.

**Cost.** A snapshot that is made with hard links, as by `cp -al`, stops new programs until its link is deleted.
