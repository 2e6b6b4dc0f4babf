# E210. `verify` exited 0 on damage if nobody read its output

**Found by** a tester of the command.

**How it showed.** A damaged home gave exit 1 with a reader, and 0 with a closed pipe.

**Cause.** The report was printed before the verdict, and a closed pipe counted as success.

**Fix.** A closed pipe is no error to any command now, and `verify` puts its verdict ahead of any failure to print.

**Test.** `verify_fails_on_damage_although_nobody_reads_its_output`.

**Cost.** None.
