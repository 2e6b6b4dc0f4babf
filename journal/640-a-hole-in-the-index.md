# 640. U17: an index that had lost earlier batches passed for whole

A break of the fix for [E11](181-e11-a-lost-keyspace.md).

**How it showed.** The index's store had two journals, as it has under load, and the earlier was cut short. It opened without a word, and listed one account of four.
Statements lose their rows in the same way, and nothing proves a statement by reference complete.

**Cause.** The key-value store takes damage in any journal for a torn tail, and replays the next journal all the same. Every keyspace then had the newest tip, which is all that was checked.
The state root shows such a loss only if it includes words that were never written again.

**Fix.** Each batch leaves a numbered mark in every keyspace, and deletes the one before. A lost batch leaves a mark too many, and the index is built again.

**Test.** `a_store_that_has_lost_the_end_of_an_earlier_journal_starts_again_and_a_whole_one_does_not`. It splits one journal in two, in place of writing 64 MB.

**Cost.** Six deletions for each batch, which a start passes over until they are compacted: half a second after 60,000 batches. An index of the earlier layout is built again.
