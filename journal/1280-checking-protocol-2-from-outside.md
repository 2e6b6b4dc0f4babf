# 1280: Checking protocol version 2 from outside

## The problem

Since [1090](1090-checking-the-cosigner-from-outside.md) the ledger had gained limits, netting and checked returns, and the executor had been rewritten. Neither outside checker could judge that.
The model of `bench/outsider` accepted returns that the ledger now refuses, and its decoder lacked the new operations. `bench/audit --settlement` crashed on the outcome `Pinned`.
`make test` runs neither, so it had not said so. Both were taught from the documents alone.

## How much to teach

| Option | Cost | Choice |
|---|---|---|
| Expect every return to be refused, since nobody proves a payment | One line, but no return is ever made, so the check is weaker than it was | Only to start the first round. It is not committed |
| Have payers prove and return in every script, and model the rules | About 100 lines | Chosen |
| Climb each proof in the model too | It would show that a true proof is never put off without need | Not done. The model takes `Done` only for an entry whose hash is the log's, which is what guards the money |

The new script `banks` is `chaos` with few accounts and amounts, so that approvals meet their payments and caps are met exactly. Clients draw on colleagues' and strangers' accounts, queue more than anyone has,
settle a payment twice, altered or without its deal, claim a true payment at another position, and return too much. With seed 4202, through 27 handovers, 163 sets and 33 returns were made.
The ledger refused 761 payments for a cap, 1,558 for want of approval, 31 returns as too large and 44 proofs. The model agreed with every outcome and balance.

Sealed details were tried by hand on a localnet. The payee's bank and the overseer opened them. A third bank's key did not, nor did a key from the other side of a rotation, and the text was in no node's files.
Details did not get a transfer around ownership or an approver. That tests the command and the ledger, and not the encryption.

## A wrong guess

The first model expected `not_payee` when any stranger returns a proved payment, and `not_owner` when one cancels a queued payment, as `ledger.md` reads. A client of another member gets `unknown_payment` and `not_queued`.
`records.md` has the reason: each member has its own notes. Both ways the request is refused. The model now demands exactly the one or the other, by the sender's member.

That mistake failed `banks` with seed 4201 (20 times), and `sdks` (18), `chaos-disks` (21), `power-loss` (18) and `hasty-disks` (4) with seed 4202. With `-recheck` the same five records have no violation.
The model was corrected after its author had seen the product's answers, and nobody else has reviewed that.

## The runs

Up to ten scripts ran at a time, beside builds and the whole test suite, on 32 cores.

| Commit, seed | Run | Load | Result |
|---|---|---|---|
| d3e079f8, 4201 | Every script but `many`, `sums`, `sdks`, `extremes`, `every-disk`, the four `chaos-` and the four `bare-` | 110 to 253 | All 41 passed, `hasty-disks` among them. Only `banks` proved payments |
| d3e079f8, 4201 | `bench/audit` | 110 to 253 | Passed. With `--settlement` the lab's verdict was good, and the checker crashed |
| d3e079f8, 1 | `bench/liars/run`, on eight shared cores | 98 to 253 | No violation, and 15 of 30 **failed** on time |
| 0b4f3ab8, 4202 | Those left out but `many`, and `banks`, `sundries`, `twins`, `power-loss` and `hasty-disks` | 80 to 225 | All 17 passed |
| 0b4f3ab8, 4201 and 4202 | `bench/audit --settlement` | 60 to 225 | Both passed |
| 0b4f3ab8 | `outsider flood` | 60 to 225 | The victim's p99 was 1,853, 749, 181, 119 and 173 ms, on 1.9, 3.6, 3.9, 3.2 and 2.8 of four cores. So `one-key` **failed**. It was not run again |
| 0b4f3ab8, 1 | Ten of the 15 lies that failed, once more | 45 to 130 | All ten passed, with a longest wait of 2.4 s |

The first ten lies passed, while a validator got 0.16 to 0.25 cores. Then the scripts began, that fell as low as 0.06, and the load generator itself ran up to 2.7 s late.
Running them together was a mistake: the result says little about the lies. The second run was made once, to tell a lie from starvation, and does not replace the first. Its commit differs too.

| Lie | Longest wait, in s | In the second run |
|---|---|---|
| `amplify` | 58.3 | 2.4 |
| `crowd` | 52.0 | 1.9 |
| `wrong-times` | 48.3 | 1.2 |
| `long-chain` | 35.8 | 1.9 |
| `stuff` | 24.3 | 2.0 |
| `hide-commits` | 20.9 | 2.1 |
| `answer-and-vanish` | 15.7 | 1.8 |
| `flood` | 14.0 | not run |
| `false-age` | 12.3 | not run |
| `wrong-statements` | 12.0 | 1.4 |
| `spoil-votes` | 10.1 | 0.6 |
| `false-confirmations` | 9.7 | not run |
| `late-qc` | 8.9 | not run |
| `drop-requests` | 8.5 | not run |
| `silent-relay` | 6.3 | 0.7 |
