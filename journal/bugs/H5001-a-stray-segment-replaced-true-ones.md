# H5001. A stray segment replaced true ones

**Found by.** A tester of the history.

**How it showed.** A true backup was copied into a folder that held a trial network's. `verify`, `restore` and `whole` passed, and the node served the trial's entries. After four banks no node had a confirmed transfer.

**Cause.** The list was checked only for what it names. `verify` compared runs only where one ended at another's start. The catalog deleted a segment that another covered, and compared nothing.

**Fix.** A backup with unlisted history is refused. `verify`, `backup` and `restore` compare every two segments that touch or overlap. A node keeps a covered segment until the covering one is proved, and sets a foreign one aside ([3420](../3420-history-counts-only-if-it-leads-to-the-head.md)).

**Cost.** Segments that overlap are hashed twice by those commands. The rest is in 3420.

**Test.** `foreign::a_stray_segment_is_never_served_and_costs_no_true_one`, `a_power_loss_at_any_write_while_a_stray_is_set_aside_costs_no_true_entry` and `a_backup_with_a_stray_segment_neither_passes_nor_restores_even_if_its_list_names_it`.

**What was considered, and what is left.** Refusing every unlisted file was the first thought. It would refuse a `lost+found` or a file of checksums, so only the names of history count.
