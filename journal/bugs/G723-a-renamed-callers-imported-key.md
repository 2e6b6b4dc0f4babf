# G723. A renamed caller paid an imported key of 02233261 again (fixed)

**Found by** a tester of the gateway's keys.

**How it shows.** A store of 02233261 was imported and later lost, and its caller was renamed with no `id`. A repeated order paid again, where a key of any later release gets 409.

**Cause.** The old request does not show its key. Its import does, but has none of the order's terms, so it was never alike.

**Fix.** An import under the same key is a suspect, unless the request that it names shows that key too and can be compared.

**Test.** `the_imported_key_of_a_renamed_caller_is_in_doubt_once_the_store_is_lost` fails without the fix.
