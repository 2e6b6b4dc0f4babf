# D903. On a narrow link, the parallel archive archived nothing

**Found** by a tester of the parallel archive, with a mock of S3 behind a link of 2.4 Mbit/s. In 80 s no segment of 2 MiB was archived.

**Cause.** At its least width the node read two segments back at once, 2 MiB of each. So it needed four times the link that 486dc0ef did to stay within the timeout of 5 s, and each timeout rests the archive for 30 s.
The index read its own uploads back 8 MiB at a time whatever the link, and its timeouts rest the log's archive too. That part was found by reading.

**Fix.** The least width reads half a mebibyte of each segment, and each step adds one, so the widest reads 6.5 MiB where it read 8. The index reads 1 MiB at a time.

**Tests.** `the_narrowest_round_has_one_mebibyte_in_flight_and_can_widen` and `a_run_is_archived_over_a_narrow_link`.
