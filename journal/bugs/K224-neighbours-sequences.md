# K224. A credential that only pays sees seven other clients' sequences

- **Found by** the author of [1520](../1520-a-salt-in-the-state.md). It is now reproduced.
- **Cause.** A proof shows a whole leaf, and eight clients' windows share one.
- **Fix.** **It is open.** A leaf for each client would move every window, and change how each SDK finds one. Supplies are shown because they share a record with the decimals that a payer needs. A payee still learns what its payer lacks if it really pays it that much.
- **Test.** `salt::a_service_cannot_read_another_clients_sequence`, which is expected to fail.
- **Cost.** None yet.
