# S313. A settled key between the floor and a wide gap pays again

Found by a tester of the clients.

**How it showed.** With one request waiting and 130 more signed for later, a new folder paid a settled key again.

**Cause.** Above the floor, the search stops after 64 unused sequences in a row.

**Fix.** From protocol version 3 on, the ledger executes each key once, whatever the search finds. [2000](../2000-the-ledger-keeps-keys.md) gives the cost.

**Still open** under version 2, whose rules cannot change. To read the whole window takes up to half a million calls for each new key. To call the key unknown would let one far void stop all keyed payments. Nodes could prove which sequences are used, but that new call would serve only until the governors allow version 3, and was not built.

**Test.** In `sdk/faults`, `test_a_key_is_found_below_a_wide_gap`. `test_protocol_2.py` runs it under version 2, where it is expected to fail.
