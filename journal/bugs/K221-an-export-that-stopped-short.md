# K221. An export could stop short of what the reports proved

**Found by** a random search of reports, in [1021](../1021-exporting-a-ledger.md).

**How it showed.** One draw in 1,500 ended at position 15 of 44.

**Cause.** The reports led to a close only by blocks with a QC. An export did not execute those, lest it end at no certified root.

**Fix.** It executes them speculatively, and keeps them if the committee that the close seats has certified anything. Blocks with no QC are still left: a liar could put answers in them that seat its own keys. So the search keeps its excuse.

**Test.** `an_export_passes_a_close_that_has_only_a_qc_if_its_successors_prove_it`.

**Cost.** One more execution of the last few blocks.
