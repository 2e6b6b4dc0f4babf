# O5002. A statement had false balances after the upgrade

**Found by.** A tester of the operator's tools.

**How it showed.** The old index had seen one of two adjacent waived ranges. The new one took the whole as seen, left a payment out, and worked the balances back without it.

**Cause.** A range counted as passed over only if the old index had no row at all in it.

**Fix.** The old index noted where each gap ends. Its start is taken to be just after the last row before that, and only what lies outside such gaps is imported. The rest stays a hole, at which a statement is refused.

**Cost.** One more reading of the old index.

**Test.** `old_store::tests::a_range_that_it_saw_in_part_is_imported_only_up_to_its_last_row_before_the_gap`.

**What was considered, and what is left.** Comparing the count of lines as a second guard fails on true data, since an old row does not say how many lines it stands for. So a run that 0.4.0 has imported wrongly stays until `statements/runs` is deleted.

The tester's script upgrades one bank alone, and this release no longer talks to 0.3.0. A copy that upgrades all four banks shows the bug before the fix, and passes after it.
