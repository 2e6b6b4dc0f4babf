# S313. A settled key between the floor and a wide gap pays again

Found by a tester of the clients.

**How it showed.** With one request waiting and 130 more signed for later, a new folder paid a settled key again.

**Cause.** Above the floor, the search stops after 64 unused sequences in a row.

**Still open.** To read the whole window takes up to half a million calls for each new key, since an unused sequence may be used at any time. To call the key unknown would let one far void stop all keyed payments. Neither was built. The fix is for nodes to prove which sequences of the window are used.

**Test.** In `sdk/faults`, `test_a_key_is_found_below_a_wide_gap` is expected to fail.
