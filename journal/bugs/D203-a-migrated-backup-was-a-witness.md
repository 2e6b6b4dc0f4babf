# D203. A migrated backup was a witness

**Found by** a tester who followed other testers' leads.

**How it showed.** Two restored homes of the first release were migrated, and reported. The plan ended at position 3 of 10, and the export said that nothing was lost.

**Cause.** A new cosigner took the backup's record for all that the key had signed.

**Fix.** A whole key makes no witness ([1780](../1780-who-is-a-witness.md)). `migrate` also refuses files that were visibly restored.

**Test.** `a_key_from_before_there_were_cosigners_makes_no_witness`.

**Cost.** A disaster between the migration and the first close, which the nodes ask for by themselves, can end only in an export.
