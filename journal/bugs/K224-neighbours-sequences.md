# K224. A credential that only pays saw other clients' sequences, and still learns a little of them

**Found by** the author of [1520](../1520-a-salt-in-the-state.md).

## What is fixed

Both fixes take protocol version 3.

| Leak | Cause | Fix | Cost |
|---|---|---|---|
| Seven other clients' sequences | A proof shows a whole leaf, and eight windows shared one | Each client of a new segment has [a salted leaf to itself](../2063-a-leaf-for-each-client.md) | See 2063 |
| Whether two accounts share an owner | `Hold` was refused unless its payee owned the account that the counter-transfer debits | Only `Accept` tests that | A payer that names the wrong account has its money held until the payee rejects the hold, or it expires |

The tests are `salt::a_service_cannot_read_another_clients_sequence`, `a_service_cannot_confirm_its_neighbours_sequence_from_the_hash_of_that_leaf`,
`version_3::a_hold_has_the_same_outcome_whoever_owns_the_account_of_its_counter_transfer` and `a_counter_transfer_never_draws_on_the_payees_allowance`.

## What is open

Each has a test in `rules/salt.rs` that is expected to fail. The two attempts were built, and run on four validators.

**Each supply.** It shares a record with the currency's decimals. We had the node refuse supply accounts to the role. The service could then no longer pay `5.00EUR`, since a client takes decimals only with a proof: a node that lied about them could multiply a payment.
No fix keeps the programs of 02233261 working, since its API gives the role "balances of supply accounts", and each SDK's list of currencies has the proved supply.
A fix that breaks them is possible, and was not built. It would move the supplies to salted records of their own, and make the supply optional in all three SDKs.

**Whether a hold is open.** We made `Accept` and `Reject` give `unknown_hold` to everyone but the payee of a slot's latest hold. A stranger's refusals were then equal, but it could still tell in two ways.
Its own next hold got the number 1 while the other was open, and 16777216 once that had freed its slot. And the status shows how many holds each member has open.
The change also did harm. A payee that came too late got `unknown_hold` for `hold_expired` as soon as anyone had placed another hold, since a slot remembers only its latest payee. So we took it out.
A whole fix would need numbers that cannot be guessed, and a status without the use of quotas. It was not built.

**What a payer lacks.** No rule can hide this. A queued payment must settle once its payer can afford it, and must not before. A payee may pay its payer any amount, and can tell whether it has been paid by spending the money.
So take two payers that lack 10 and 11, and are each paid 10. The first payee can spend and the second cannot, whatever refusals and receipts say. The payee learns the amount only by really paying it.

**A guess at a queued payment.** Any client may name a set, and a set states each payment whole. So a right guess at a payment's position, accounts, amount and reference settles it, and a wrong one does not.
The index of a refusal tells the same with nothing settled, but hiding that would leave the first way, and resolvers need it. The ledger cannot refuse the role, since it never sees which credential carried a request.
Each guess takes an entry in the log. A random reference cannot be guessed, but one that follows from an idempotency key is only as secret as that key.
