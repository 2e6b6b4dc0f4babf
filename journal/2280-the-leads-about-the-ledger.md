# 2280. The leads about the ledger and access

These are the leads of [1803](1803-what-testers-tried.md), and those that the testers of 02233261 left. Each was tried on 5bb2b4e9 with four validators as real processes, unless its row says otherwise. Most were run once.

## Those that were bugs

| Lead | Result |
|---|---|
| Many credentials could pass a node's limit on open files | The node stopped: [L501](bugs/L501-credentials-take-every-open-file.md) |
| No resolver knows the limit on a set's credits, and a `Queue` of 2^63 is taken | Every run sent 300 sets that were refused: [L502](bugs/L502-payments-that-no-set-can-hold.md) |
| A flooder whose key is rotated keeps its slots | It showed on the ledger's table: [L503](bugs/L503-a-flood-outlasts-its-key.md) |
| Other refusals may tell of other clients, as K224's do | Two did: [L504](bugs/L504-refusals-within-a-bank.md) |

## Those that were not

| Lead | Result |
|---|---|
| `queue resolve` exits 1 after a set | It exits 4, both when its output is full and when the network halts after a set |
| A batch that is wholly refused says `partly_refused` | The command exits 3 with the code `refused`, and says that nothing was done. Only `reason` has that word, which is the name of the outcome in the log. Scripts may rely on it, so it stays, and the table of reasons now lists it |
| `BalanceBatches` ends a read with `NOT_YET` after 0.5 s | It does, for a position that the node has not reached. That answer is true, drops no call, and lets the client ask a node that is further on. The API's page now says that it is the wait for credit that has no limit |
| A hold is accepted after its `--deadline` | It is. The deadline binds the request that takes the money out of the balance, and `--expires-in` binds the payee. The recipe gives a deadline that is shorter than the hold, so the fix of E205 would break it |
| A stream outlives a change of role | Two seconds after a credential was confined, its open `FollowLog`, `BalanceStream` and `BalanceBatches` all gave `FORBIDDEN`. The log's stream had ended, and did not show a later payment |
| A disaster with an open queue and an allowance | Two of four validators carried the log on. Two waiting payments settled once, one that had settled did not settle again, and the allowance kept its count |
| The gateway's view of netted amounts near 2^64 | Two payments of 2^63 − 1 took a running balance to within 10^8 minor units of 2^64. The events, the account and the statement were exact. ISO 20022 was not tried |
| A founder under protocol version 1 cannot revoke its credential | Version 1 has no revocation. After the move, the ledger refuses to revoke a credential that it never listed, and the command exits 3. Once the bank had listed and revoked it, all three other nodes gave 401. The operator's guide now gives that step. To revoke any key with success would hide a slip in its name |

## Those that were not run again

| Lead | Why |
|---|---|
| Under version 2, a joiner that answered before a long outage is still seated | It is so, and the test of [N302](bugs/N302-a-joiner-with-expired-trust.md) shows it on the ledger. Version 2 must replay as it did, so the cure is version 3. The list of version 2's faults lacked it, and now has it |
| `queue add --deadline`, a set of one, the overseer's key, an applicant that is never admitted, and a full table of notes | They became E205, L405, E207, E206 and E208, which are fixed |
| A closed account stays in the directory | A tester of 02233261 tried it. A payment to it gets `account_closed`, which is true |
| Evidence and eviction | The testers of the core and of evidence in 1803 tried them |
