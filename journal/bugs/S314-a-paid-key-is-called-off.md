# S314. A key that had paid was reported as called off

Found by a tester of the clients.

**How it showed.** One folder's sequence was voided after another folder had paid the key. The first then said that it would never settle.

**Cause.** Only a sequence that had gone to another payment led to a search of the log.

**Fix.** A void leads to the same search. If the key's tag is there, the call gets that receipt, or is refused as another order.

**Test.** In `sdk/faults`, `test_a_key_that_another_folder_has_paid_is_not_called_off`.

**Cost.** A key that was called off is unknown while the log cannot be read.

**The script.** Under [protocol version 3](../2000-the-ledger-keeps-keys.md), `void` exits 3 with `repeated` for a key that has paid. So the script no longer requires it to exit 0.
