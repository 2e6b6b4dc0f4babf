# I208. The page's search listed a netted payment twice, and missed an id

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** One netted payment was two rows. An `EndToEndId` of 32 hexadecimal digits found nothing.

**Cause.** Both steps of a netted payment name both accounts. Text that had the form of a reference was looked up only in the index.

**Fix.** The step that does not change the account is left out. The latest events are searched for any text, as well as the index.

**Test.** `the_search_lists_a_netted_payment_once_and_finds_an_id_that_looks_like_a_reference`.

**Cost.** A search for a UETR takes up to a second, as any other does.
