# K224. A credential that only pays saw other clients' sequences, and still learns a little of them

**Found by** the author of [1520](../1520-a-salt-in-the-state.md).

## What is fixed

The first two fixes take protocol version 3.

| Leak | Cause | Fix | Cost |
|---|---|---|---|
| Seven other clients' sequences | A proof shows a whole leaf, and eight windows shared one | Each client of a new segment has [a salted leaf to itself](../2063-a-leaf-for-each-client.md) | See 2063 |
| Whether two accounts share an owner | `Hold` was refused unless its payee owned the account that the counter-transfer debits | Only `Accept` tests that | A payer that names the wrong account has its money held until the payee rejects the hold, or it expires |

The tests are `salt::a_service_cannot_read_another_clients_sequence`, `a_service_cannot_confirm_its_neighbours_sequence_from_the_hash_of_that_leaf`,
`version_3::a_hold_has_the_same_outcome_whoever_owns_the_account_of_its_counter_transfer` and `a_counter_transfer_never_draws_on_the_payees_allowance`.

**A guess at a queued payment** is fixed at the node, under any protocol version. A set states each payment whole, so a right guess at a position, accounts, amount and reference settled the payment, and a wrong one did not.
The ledger cannot refuse the role, since it never sees a credential. The node now reads the entries at the set's positions, and takes the set only if each is the credential's own payment, or a leg of a deal with one of those.
A program with such a credential can no longer settle another client's lone payment that it was told of. Nothing tells it from a guesser who is right. [3321](../3321-what-a-service-may-still-learn.md) has the options.

Its tests are `roles::sets::a_service_cannot_confirm_a_guess_at_a_queued_payment` and `a_service_settles_its_own_payments_and_its_own_deals`. The first replaces the marked test of that name, which ran on a bare ledger and so had no credential.

## What is open

Each has a test in `rules/salt.rs` that is expected to fail. The first attempts at the first two were run on four validators.

**Each supply.** It shares a record with the currency's decimals. We had the node refuse supply accounts to the role. The service could then no longer pay `5.00EUR`, since a client takes decimals only with a proof: a node that lied about them could multiply a payment.
No fix keeps the programs of 02233261 working, since its API gives the role "balances of supply accounts", and each SDK's list of currencies has the proved supply.
A fix that breaks them is possible, and was not built. It would move the supplies to salted records of their own, and make the supply optional in all three SDKs.

**Whether a hold is open.** We made `Accept` and `Reject` give `unknown_hold` to everyone but the payee of a slot's latest hold. A stranger's refusals were then equal, but it could still tell in two ways.
Its own next hold got the number 1 while the other was open, and 16777216 once that had freed its slot. And the status shows how many holds each member has open.
The change also did harm. A payee that came too late got `unknown_hold` for `hold_expired` as soon as anyone had placed another hold, since a slot remembers only its latest payee. So we took it out.
A second attempt, commit 998c603d, gave holds numbers that cannot be guessed. That ends both the refusals' leak and the number's, and does late payees no harm.
It was not merged, since the service can still tell in three ways: by the status, by the header's count of open holds, and by a hash that changes, which is H142. See [3321](../3321-what-a-service-may-still-learn.md).

**What a payer lacks.** No rule can hide this. A queued payment must settle once its payer can afford it, and must not before. A payee may pay its payer any amount, and can tell whether it has been paid by spending the money.
So take two payers that lack 10 and 11, and are each paid 10. The first payee can spend and the second cannot, whatever refusals and receipts say. The payee learns the amount only by really paying it.
