# 2200. Leads on rot, and storms at two validators

## A rotten end of the log in a disaster

A start does take such an end for a torn one. But a report also has the signing record's high QC, so a plan is refused for the missing blocks, and an export does not claim to be the whole log.
`a_disaster_loses_no_receipt_unawares_if_the_end_of_every_log_has_rotted` tries twelve lengths of rot in the simulator, and the lead did not show.

## The storm of rot with two seats

Only one seed in twenty draws two seats, so we cut every plan's stakes to two. Before the fixes of N432 and N433, and with no commit spared, 8 of about 300 seeds failed. In two, a machine that was a quorum by itself had lost the only copy.
With the fixes those eight passed, but seeds 108, 126 and 177 of about 400 halted, which had not done so before. We have not traced them.

That build also kept a failed redo's words out of the file, so that a peer could use the older pages. No test showed a gain, and it may have caused those halts, so it was taken out.
