# J209. One bad sector erased every later order

**Found by** a tester of what the gateway assumes of its databases.

**How it showed.** With one sector of the journal zeroed, the gateway started in silence, and 90 of 100 paid orders got 404.

**Cause.** Fjall takes any record that it cannot decode for a torn end, and cuts the file there.

**Fix.** [A folder store proves that it has all its commits](../1800-a-folder-store-proves-itself.md). The count beside it shows the cut, and the journals are copied before fjall sees them. Nothing reads that copy: it is kept for a person.

**Test.** `a_journal_with_a_bad_sector_is_refused_and_its_later_orders_are_kept`, which also follows the advice.

**Cost.** Each start copies the journals, and each durable commit writes 16 more bytes with no sync.
