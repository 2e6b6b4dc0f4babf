# 2200. Leads on rot, and storms at two validators

## A rotten end of the log in a disaster

A start does take such an end for a torn one. But a report also has the signing record's high QC, so a plan is refused for the missing blocks, and an export does not claim to be the whole log.
`a_disaster_loses_no_receipt_unawares_if_the_end_of_every_log_has_rotted` tries twelve lengths of rot in the simulator, and the lead did not show.

## The storm of rot with two seats

Only one seed in twenty draws two seats, so we cut every plan's stakes to two. Before the fixes of N432 and N433, and with no commit spared, 8 of about 300 seeds failed. In two, a machine that was a quorum by itself had lost the only copy.
With the fixes those eight passed, but seeds 108, 126 and 177 of about 400 halted, which had not done so before.

That build also kept a failed redo's words out of the file, so that a peer could use the older pages. No test showed a gain, so it was taken out.
The committed code follows the same three traces up to the salvage, and heals. Forgetting those words again did not bring the halts back, so we do not know what in that build caused them.

Of seeds 0 to 399, none then failed, against six with the fix switched off. Five of the next 800 halted, and pass with the fixes of [C511](bugs/C511-a-replay-of-entries-that-are-only-blocks.md) and [C512](bugs/C512-a-sync-deletes-effects.md).
The three of those that we also ran with N432's fix switched off halted there too. `two_validators_heal_from_storms_of_rot_and_read_errors` keeps all eight seeds. Seeds 0 to 399 pass again, and we have not repeated the rest.
