# K220. A report that was cut short later witnessed an old epoch

**Found by** a reader of the cosigner, in [1085](../1085-attacking-the-cosigner.md), and shown by a tester of the operator's tools.

**How it showed.** `disaster report` was killed between its two erasures. A copy of the home took the validator through a close. The first home reported again, and the plan ended at position 3, though a receipt had 7.

**Cause.** A key whose half the cosigner lacked stayed on the list of erased keys, whoever had erased that half.

**Fix.** The list is kept only with the same cosigner, and only while its record is of no later epoch. See [1780](../1780-who-is-a-witness.md).

**Test.** `consensus/tests/rules/witnesses.rs`, and the model `witness`.

**Cost.** A repeated report is no witness after a change of cosigner, or if the validator signed in a later epoch of a history that it gave up. Its first report still counts.
