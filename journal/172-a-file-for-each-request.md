# 172. G9: two containers kept two payments in one file

**How it showed.** While there was no quorum, two commands with the process id 1 took the same sequence. The second overwrote the only copy
of the first's request.

**Cause.** The file was named by sender, sequence and process id, and was opened with truncation.

**Fix.** Its name has 64 random bits, and it is created exclusively. A hash of the request would not do: two commands with one key send the
same bytes, and the first to finish would delete the other's file.

**Tests.** `a_request_in_doubt_is_not_overwritten_by_a_command_with_the_same_process_id`.

**Cost.** None.
