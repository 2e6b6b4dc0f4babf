# S313. A settled key between the floor and a wide gap pays again

Found by a tester of the clients.

**How it showed.** With one request waiting and 130 more signed for later, a new folder paid a settled key again.

**Cause.** Above the floor, the search stops after 64 unused sequences in a row.

**Fix.** From protocol version 3 on, the ledger executes each key once, whatever the search finds. [2000](../2000-the-ledger-keeps-keys.md) gives the cost.

Under version 2, the search now asks for any receipt in the rest of the gap, and reads on from the highest ([2240](../2240-keys-across-an-export-and-a-gap.md)). Nodes of 02233261 take no range, so that holds once the client's endpoints are upgraded.

**Test.** In `sdk/faults`, `test_a_key_is_found_below_a_wide_gap`, which `test_protocol_2.py` runs under version 2, and `test_a_key_that_settles_between_two_wide_gaps_after_a_search_is_found`.

**Since then.** The search of the log is gone, with the tests that were only about it ([2510](../2510-import-old-keys-once.md)). `sdk/faults/test_import.py` tests what took its place.
