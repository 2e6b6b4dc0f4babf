# 1090: Checking the cosigner from outside

## The problem

The cosigner replaced the start's waits, and the documents gained five promises about copies (P57 to P61 of [the list](../docs/reference/promises.md)). After [1080](1080-cosigners-in-the-lab.md)
the outside checker started a cosigner for each validator, but hardly ever harmed one, so it said nothing of those promises. The scripts below were written from the documents alone.

## What a script may demand

A script must stay within the documents' bounds, or its failure means nothing. Three choices came from that.

| Case | Options | Choice |
|---|---|---|
| More than a third are restored | Whole homes of all four; whole homes of two; only `keys/` | Two whole homes, and `keys/` of three or four. Three signed every certified block, so one of any two that stay has it. With three whole homes a saved transfer may be on no disk, and no design could keep it |
| More than a third go back across a close | Demand progress; demand only safety; go forward again | They lack their keys, so no progress is owed. But safety alone is a weak test of a halted network. So they run for seconds from the old folders, and then get their newest again. That is just another restore, so the log must go on. It fails if a stale node makes its cosigner erase or forget anything |
| A node that runs twice | Treat the member as Byzantine, as `twins` does; treat it as honest | Honest: any accusation fails the run. In `paused-original` it is not even excused from a bare quorum, while either copy runs |

The limit of 2 s is measured on receipts that clients got, and includes the time in which the process is down. The older `bare-restarts` looks at a node's own status, from the start on.
A new rule also applies to every script: no receipt may bear the signature of a member whose cosigner was down from the request's first sending until the receipt. Both rules have a planted fault.

Stolen homes get every validator's address, since any honest peer would bring them up to date. They try with no cosigner, with new ones, and with the banks' own, since a home holds the key to that link.
`stale-keys` is the control: with both halves, the same thieves do convince a client that knows only genesis.

## Had the checker become less strict?

Those who built the cosigner and removed accepted loss had changed the checker. Its whole diff since 1b93e7e4 was read. `bench/auditing` had not changed.

| Change | Judgement |
|---|---|
| `unreached-close` replaced `given-up-close` | **Weaker.** Any error of `disaster plan` passed for the refusal, even a mistyped flag, where the old script read the message. It now requires the reason |
| No progress is owed by a validator whose cosigner is down | As SECURITY.md says. No older script stops a cosigner without its node |
| `twins` and `stale-keys` copy the cosigners too | Needed to keep their teeth. `two-copies` and `stolen-homes` now try the home alone |
| `power-loss` cuts both machines | As strict. A power loss of one machine alone is not tried; a restore takes it back further |
| The three scripts of bare quorums demand 2 s | Stricter |

A wrong guess: the first mend required one of the refusals that `disaster.md` lists from all three survivors, and failed. Two of them say that they have no complete state, which is true, since the script deletes it.
That was the checker's mistake, and each survivor now has its own expected reason.

## Operators who do not wait

The first `every-disk` went on to the next disk once the last node voted and was ready. It lost history, and the answer was the role `rebuilding` and a runbook that waits for `whole`. The script was then made to follow
that runbook, so nothing tried the old order any more. `hasty-disks` is the first script again, step for step.

**It still loses history.** At 5bafe038, with seed 4101, all four said `rebuilding, ready` within 1.5 s of an empty start, and the four disks went in 4 s. Entries 212,993 to 488,051 were then on no node.
Balances and checkpoints were right, and the log went on. `epochal status` did say `do NOT stop this node`, but it called the gap `still filling in`, and no node logged a warning.
No node can keep a disk from being wiped. It can only withhold what a hasty operator or an orchestrator goes by, which is `ready` and its votes. The bug is [H49](1098-ready-before-whole.md).

## The runs

The seeds were chosen beforehand, and no failure of the product was run again. All ran on release builds, on 20 of 32 cores that builds and other tests shared.

| Commit, seed | Run | Load | Result |
|---|---|---|---|
| 5bafe038, 4101 | The 42 older scripts but `many`, and the ten new ones, up to seven at a time | 102 to 261 | All passed but `hasty-disks`. The longest stall was 2.8 s, in `long-outage`, and the longest wait 15.3 s, in `turnover`. In the 18 returns of `bare-restores`, receipts stopped for 1.15 s at most |
| 5bafe038, 4101 | `bench/audit` | 196 to 261 | **Failed** `no_transfer_is_passed_over`, with waits of up to 54 s. A backlog of 52,000 drained at under 3,300 a second, with three seconds of almost nothing. It looks like starvation, and stands all the same |
| 5bafe038, 4101 | `bench/audit --settlement` | 133 to 196 | Passed, with a longest wait of 20.8 s |
| 5bafe038, 4101 | `unreached-close` with the stricter check | 194 to 261 | The first form **failed**, by the checker's mistake above. The mended one passed |
| 5bafe038 | `outsider flood`, which has no seed | 92 to 126 | All five held. The victim's p99 was 826, 748, 122, 205 and 191 ms, and the validators got 2.1 to 3.8 of their four cores |
| 5bafe038, 1 | `bench/liars/run`, whose seed is fixed, in two batches on eight cores each | 59 to 126 | All 28 passed. The longest wait was 4.05 s, with `late-qc` |
| 48aa1029, 4101 | `many`, on all 32 cores | 28 to 150 | Passed, with a longest stall of 0.5 s and a longest handover of 5.8 s |
| 48aa1029, 4102 | The new scripts but `hasty-disks`, and `power-loss`, `turnover`, `chaos`, `rollback`, `old-disk`, `keys`, `keys-at-once`, `lost-keys` and the three older ones of bare quorums, three at a time on 15 cores | 15 to 119 | All 20 passed: 1.5 million calls, 1.0 million entries and 407 handovers. The longest stall was 1.4 s and the longest wait 6.5 s, both in `paused-original`. In `bare-restores`, receipts stopped for 0.71 s at most |

With the six-second wait, the longest stall in a passing run was [7 to 10 s](promises-history.md#the-runs), and `overload` failed at a load like this one. Here its longest stall was 1.0 s.

## What these scripts do not try

- A link between a node and its cosigner is never cut or delayed by itself, since it does not pass the checker's proxy. Pauses and kills stand in for that.
- No validator is Byzantine while another is copied, and all have equal stakes among four seats.
- A paused process keeps its connections, so it is only near to a machine that is resumed from a snapshot of its memory.
- The scripts were not run against a build with a planted bug in the cosigner. So it is shown that the rules catch a false record, but not that these faults would make a bad cosigner produce one.
