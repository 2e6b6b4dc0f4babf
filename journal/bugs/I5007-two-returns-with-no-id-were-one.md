# I5007. Two returns got `ACSC`, and one was paid

**Found by** a tester of ISO 20022. Both were partial, and had the `RtrId` `NOTPROVIDED`.

**Cause.** That word counted as an id there, so the second was taken for a repeat.

**Fix.** It counts as no id, so a partial return gets `FF01`. The word stays in the key, or a whole return that 2f0f3bd6 rejected would pay.
Where 2f0f3bd6 has paid such a partial return, a like one gets `PDNG`. The log has neither its `MsgId` nor its time, so `ACSC` and `RJCT` could each be false.
Recalls and their answers had the same fault. They now go by their assignment, as those with no id do.

**Cost.** None.

**Test.** `a_word_for_the_lack_of_an_id_makes_no_two_returns_or_recalls_one`, in `gateway/iso_naming.rs`.
