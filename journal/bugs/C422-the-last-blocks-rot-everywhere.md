# C422. Rot in the last blocks at every validator halts the log

**Found** by a tester of the fixes to the history. All four validators were killed, and the last 4 or 8 KiB of each one's log rotted. Those held only empty blocks, and nothing committed again. With three of four, the log went on.

**Cause.** Empty blocks get their parity only with the next entry, so their rot passes for a torn tail. The signing records then most likely need a certified block that nobody has; that part is inferred.

**What was tried.** The open segment's parity was made to follow empty blocks too. The tester's script still halted in five runs of six. Parity trails the log by about a second, and the newest blocks are the ones that are needed.
It would also have had an idle node sync twice a second for its parity, so it was taken out again.

**Still open.** A fix needs either parity before every vote, or a rule of voting by which a committee goes on without a certified block, which must first be modelled.

**Test.** `rotten_end::the_log_goes_on_after_its_last_empty_blocks_have_rotted_everywhere` is expected to fail.
