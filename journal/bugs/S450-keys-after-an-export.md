# S450. After an export, keys and payrolls pay again

**Found by** a tester of idempotency keys.

**How it showed.** A payroll that a disaster had cut short paid its paid rows again in the new network.

**Cause.** An export has balances and no tags, and the manual said to begin a new outbox.

**Fix.** The export and the genesis carry the slots of the tree of tags, and its salt ([2240](../2240-keys-across-an-export-and-a-gap.md)). A repeat gets `Repeated`, with 2^62 added to the old sequence. All three clients call that unknown, and name the sequence to read in the old log. They also doubt a key that their outbox has for another network.

**Test.** `a_key_of_the_old_network_does_not_pay_again_from_a_new_outbox`, its like for payrolls, and `two_exports_in_a_row_carry_every_clients_tag_and_no_operators_and_no_count`.

**Cost.** `opening.json` and `genesis.json` grow by about 74 bytes for each key, and whatever reads them holds all the keys in memory. That was not tried with millions. Each new key lists the outbox's top folder.

**Keys with no tag.** A key from before protocol version 3 was only in the old log, and paid again from a new folder. Now a network from an export takes no key until the client has imported its old folders, in it or before the export ([2510](../2510-import-old-keys-once.md)). The tests are `a_key_that_has_no_tag_does_not_pay_again_after_an_export` and, in `sdk/faults`, `test_no_old_key_pays_again_after_an_export`.
