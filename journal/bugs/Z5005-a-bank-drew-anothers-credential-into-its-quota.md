# Z5005. A bank drew another's credential into its own quota

**Found by** a tester of the ledger's rules and of access, on 2f0f3bd6.

**How it showed.** Bank 1 listed the key of a credential of bank 0's before bank 0 did. The credential then shared bank 1's connections, memory and lines of the access log until the node restarted. With the overseer's key, that hid the overseer's reads.

**Cause.** A credential kept its first share, so that no other member could end its connections.

**Fix.** It moves to the share of those who list it now, and its connections stay open ([3411](../3411-one-set-of-rights-for-each-credential.md)). The first attempt made a fresh pool at each move, which two members could have used to gain connections without end.

**Cost.** A connection that was opened before the move keeps its old budgets until it is opened again.

**Test.** `a_member_that_lists_anothers_key_first_keeps_it_in_no_budget_of_its_own` and `members_that_move_a_credential_back_and_forth_gain_no_connections`, in `api/auth/tests.rs`.
