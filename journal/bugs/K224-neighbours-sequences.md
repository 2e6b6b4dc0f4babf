# K224. A credential that only pays saw seven other clients' sequences, and sees each supply

- **Found by** the author of [1520](../1520-a-salt-in-the-state.md).
- **Cause.** A proof shows a whole leaf, and eight clients' windows shared one.
- **Fix.** From protocol version 3, each client of a new segment has a salted leaf to itself ([2063](../2063-a-leaf-for-each-client.md)).
- **What is open.** A supply shares its record with the decimals that a payer needs, and moving it has not been tried. Refusals tell whether a hold is open, and whether a counter-transfer's account has the payee's owner.
  A payee that really pays its payer what it lacks sees its own queued payment settle, which no rule can hide.
- **Tests.** `salt::a_service_cannot_read_another_clients_sequence` and `a_service_cannot_confirm_its_neighbours_sequence_from_the_hash_of_that_leaf`. `a_service_cannot_read_a_supply` is expected to fail.
- **Cost.** See 2063.
