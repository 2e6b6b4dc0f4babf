# 1540: One checker from outside, for every promise

## The problem

[The last check](1450-checking-the-promises-after-the-new-pacemaker.md) left five promises unchecked, and two scripts gave no verdict through faults of the checker itself.
There were also three models of the ledger: in `bench/outsider`, in the lab's checker and in `bench/auditing`. Each new rule had to be taught to all three, and `make test` built only the lab's.

## The checker's own faults

- **`long-pauses`.** Go's HTTP/2 client does not notice that a stream's context has ended while its write is stuck in a full socket. A unit test with a server that stops reading showed that. Each stream now has its own socket, which is closed with its context.
- **`every-disk`.** Each planted fault copies the log, and one ran on every core, so a larger machine needed more memory: 29 GB on 32 cores. Three now run at once. The peak was 7.0 GB, and 9.4 for `hasty-disks`.

`hasty-disks` is the script whose operators do not wait for `whole`. It passed, because [a node is not ready](1098-ready-before-whole.md) while others can fill its gap.

## Folding in the audit

The audit alone had liars, random faults and direct questions to each node in one run. Only the lab can run a liar.

| Option | Why not, or why |
|---|---|
| Keep its schedules, and leave the verdict to the lab's checker | That sees only what the SDK returns, and failover hides one node's wrong answer. Its limits of time are looser too |
| Add direct questions to the lab | The checks would share the product's decoders |
| **Have `outsider` start the lab, and join its network** | One model and one set of rules serve both kinds of network. Chosen |

The payers expect fixed account numbers, and the lab's own clients open accounts at the same time. So a table swaps the numbers as each request is drawn.

| The audit's check | Is now |
|---|---|
| One entry at each position; the log has what the SDK called saved | "lab: lost or moved", "lab: dropped", "disorder" |
| Nothing goes before a saved transfer | "lab: reordered" |
| Reads name their epoch, never go back, and follow from the order | "lab: wrong read", "lab: went back", "misreported", "went back", "wrong balance" |
| Every node gives the same receipt, log and checkpoint | "lost or moved", "denied", "another entry", and "two checkpoints", which now reads statuses too |
| A restarted node catches up before it answers | "lab: not caught up", and the six rules of freshness |
| The three limits of time, and a refusal says when to retry | "lab: stall", "lab: long wait", "silence", "no explicit retry", "wrongly declined" |
| Every change of committee is made; the lab's verdict | "lab: its own verdict" |
| Certificates, checkpoints, roots and signatures | "foreign seal", "broken chain", "another committee", "another log", "another state", "false proof", "forgery" |
| One entry and one receipt for each sequence; no honest validator is convicted | "paid twice", "dropped", "honest validator slashed" |
| Outcomes and records follow from the rules | The model, which gained recovery keys, `SetCurrency` and the bound on unbonding |

The runs differ from the audit's in these ways. A seed draws another schedule, from the same distribution. Every run has the payers, the index of statements, the last five closes and all 27 lies to draw from, and seating is now replayed too.
A validator whose keys were restored is no longer excused if it is accused.

**The first run found a bug in the lab's checker.** It expected `not_payee` when another bank's client returned a payment, where the documents and the ledger say `unknown_payment`. The audit's traders had never proved a payment.

## The five promises

| Promise | Check | How it is known that it can fail |
|---|---|---|
| P20 | `outsider capacity`, on a finished run of the lab | A unit test spoils a run in eight ways. A real run at 10,000 a second failed, and the four runs of the main job at c5331648 passed |
| P41 | `queues` | A server that reads without bound reaches the limit, in a unit test. A node took 0.9 to 4.6 MiB on a stream, and grew by 282 MiB while it was sent 2,073 |
| P63 | `renewed-trust` | The same calls must return the rival's answers before the renewal |
| P64 | `removed-member` | The same probes must get in before the removal, and after a new ceiling |
| P71 | `new-endpoints`, and "wrong freeze" on every balance | A profile that may not follow must fail. Three faults are planted |

## Wrong guesses

- `renewed-trust` first reported that Python read the log after a renewal. The page ended at the true log's last position, beyond the rival's: Python had reached the true validator, though its profile named only the thieves. That is allowed, so the script now pauses that validator.
- "lab: wrong read" first required a read to name the epoch of the entry at its position. A read just after a close names the next epoch, as the audit allowed.
- Its plant then added one to the epoch, which is no fault at a close, and so was missed in one run. It now adds two.
- A fence's words were first read as 32 bits, and the test against the vectors seemed to agree. Go had reused its last result, since its cache ignores files outside the module. `bench/check` now turns that cache off.

## The runs

These only tried the checker, with seeds from 5401, on eight cores of a loaded machine. None found a broken promise.

| Build | Passed |
|---|---|
| Release, at 48c3d0d4 | `every-disk`, `hasty-disks`, `long-pauses`, `queues`, `renewed-trust`, `sundries`, `recent-keys`, `keys`, `extremes`, `lost-for-good`, `unreached-close`, one `lab-settlement`, and a short flood of reads |
| Debug, from there to 492feea4 | `removed-member`, `new-endpoints`, `fences`, `banks`, and `lab-settlement` at 200 transfers a second |

Five more runs in the lab, of all four scripts, used that release build. They failed only through the bug in the lab's checker and the wrong guess about epochs, and were not run again.
