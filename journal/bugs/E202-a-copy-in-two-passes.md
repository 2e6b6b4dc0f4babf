# E202. A copy of a running folder store restored with a hole

**Found by** a tester who followed other testers' leads.

**How it showed.** The data was copied first and the journals last, while the store changed journals. The restored copy paid five keys again.

**Cause.** It had the old manifest and the new journal, and not the journal between them.

**Fix.** [A folder store proves that it has all its commits](../1800-a-folder-store-proves-itself.md), and this copy is refused. The guide says how to make one that restores.

**Test.** `an_old_copy_with_a_later_journal_is_refused_and_each_copy_opens_by_itself`.
