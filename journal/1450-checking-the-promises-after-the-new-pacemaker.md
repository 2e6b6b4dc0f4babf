# 1450: Checking the promises after the new pacemaker

## The problem

[The last check](1280-checking-protocol-2-from-outside.md) ran on a starved machine. So 15 lies and one flood had failed on time, and nobody knew whether the product or the machine was at fault.
`many` and the audit's `--overload` and `--rekeying` had not run. Since then the pacemaker was rewritten, and spare stake, standbys and roles were new.

The seeds were written down first: 4301 and 4302 for 79bdd6c8, 4305 for trying new scripts, and 4311 for the last change to the node, which was c5331648. No limit was changed.
**No run gave a wrong answer or lost an entry.** Several broke limits of time, and all are below.

## The lies

Three lies ran at a time, each on eight cores of its own, on a 32-core AMD EPYC. All 34 passed at both commits, so last time's failures were the machine's. These are the waits over 2.5 s, against a limit of 5.

| Lie | 79bdd6c8, seed 1 | c5331648, seed 4311 |
|---|---|---|
| `slow+censor` | 4.1 | 4.2 |
| `late-qc` | 3.7 | 3.7 |
| `amplify` | 3.5 | 2.8 |
| `stuff` | 2.7 | 2.5 |
| `stale-keys` | 1.9 | 2.7 |
| `withhold` | 2.7 | 1.3 |
| `long-chain` | 2.6 | 2.3 |

## The floods

The same guess was wrong for the floods. Four validators had four cores of that machine and the attacker one. The figures are the victim's p99 in ms, against a limit of 1,000, and then the thousands settled in a second.

| Commit | The rest of the machine | `one-key` | `many-keys` |
|---|---|---|---|
| 79bdd6c8 | Ran the lies | 888, 42 | 977, 34 |
| c5331648 | Ran the lies | **1,009**, 37 | **1,140**, 35 |
| 5688d974 | Idle | 691, 50 | 909, 39 |
| c5331648 | Idle | 714, 52 | 892, 41 |
| 5688d974 | Idle | 662, 53 | 926, 38 |
| c5331648 | Idle, but its processors waited 239 s for their host | **1,106**, 38 | **1,157**, 30 |
| 5688d974 | Likewise, 606 s | 797, 44 | **1,674**, 28 |
| c5331648 | Likewise, 40 s | 841, 44 | **1,039**, 32 |

The last six rows were run in turn, to learn whether the failure was new. They show no difference that the host's noise does not hide, though `one-key` was a little worse at c5331648 in each pair.
Both commits have only a tenth to spare, and the wait grows as the rate falls. Where the victim's request waits was not traced. `resends`, `reads` and `forgeries` stayed under 230 ms in the first two rows' runs.

This is O145. Its test is in the simulator, where a p99 of about 1.3 s takes processors at a quarter of the modelled speed. At half speed, which was tried first, the limit holds. [2301](2301-attempts-at-four-stalls.md) has the attempts to fix it.

## The scripts and the audit at 79bdd6c8

The first runs repeated the last check's mistake: up to seven networks shared four cores, on a machine with a load of 50 to 150. The rest then moved to a second machine of 32 cores.
The question for it was whether the limits of time hold with more processors, and whether a handover of 150 holds at all. `many` had it alone. Ten scripts at a time still filled 24 of its cores, and the audit had the others.

| Run | On four shared cores | On the second machine |
|---|---|---|
| `many` | | Passed. The longest stall was 0.6 s, and the longest handover 3.5 s |
| 47 other scripts | Nine passed | 38 passed |
| `overload` | **Failed:** waits of 43 s | Passed, with 8.2 s |
| `turnover` | **Failed:** after a minute an emptied node had fetched only 229,000 of 271,000 entries. The script switched it off, which left `epochal audit` too few endpoints | Passed |
| `bare-restores` | **Failed:** receipts stopped for 2.3 s | **Failed:** 2.002 s, in the seconds in which the machine ran out of memory |
| `long-pauses` | | **Failed** as in O8: a call took 6.3 s, and a stream was silent for 2.1 s |
| `every-disk`, `hasty-disks` | | No violation, but no verdict. Each checker took 20 GB to plant its faults, and was killed |
| `bench/audit` | 4301 **failed:** waits of 44 s, and some of the oldest transfers settled last | 4302 passed. 4301 waited 5.5 s at most, but **failed**, since a newcomer's port was taken |
| `--settlement` | 4301 **failed:** the traders placed no hold | Both passed |
| `--rekeying` | 4301 passed | 4302 did not start, since a port was taken |
| `--overload` | | Both passed |

That machine gives outgoing connections the ports from 16,384 to 32,767, among which the lab picks its own. A first attempt there lost nine scripts to the same cause before their loads began, and was stopped.

## What the checker learned

These were written from the documents alone. Limits, netting and returns were already in `banks`, whose model now follows [two changed rules](1440-a-thief-tries-the-banking-rules.md).

| Script | Why it has this form |
|---|---|
| `spare-stake`, `spare-absentees` | One states the boundary by hand, apart from the model. The other lets the model judge some 45 closes while the spare stake changes |
| `standbys` | A status that says "voting" proves nothing. So after each promotion another validator is killed, and the log must still grow |
| `pay-role` | A node that starts with an old or empty disk is the likeliest to mistake a role, so the calls go on through `chaos` |
| `sealed` | It uses the command, since a second implementation of the encryption was too much for the time. So the model does not follow these payments |

With seed 4305 and a debug build, all passed but the first run of `standbys`. It asked for `--wait-until ready`, which does not exist, and so promoted a standby that had just started. The command rightly sent nothing. The corrected script passed.

## The scripts and the audit at c5331648

Each of the 59 scripts ran once, with seed 4311. 34 ran on four shared cores, two at a time. 25 ran on the second machine, eight at a time, but for `many`. In all, 56 passed.
`bare-restores` had the four cores with no other script, and receipts stopped for 0.5 s at most. `many` stalled for 0.8 s at most, and its longest handover took 4.3 s.

- **`long-cut` failed.** 46 calls took up to 6.6 s, against a limit of 6, while there was no quorum. The machine's load was about 50, and the checker itself went without a processor for 8.6 s. That looks like O8, and was not traced.
- **`long-pauses` failed, by the checker's fault.** 5,599 receipts took up to 37 s. The two that were looked up were in the log after 1.4 s. The record shows that the large client's stream to the paused node ended after 35.0 s,
  though the client gives up after 4. It then sent the calls to another node, which answered at once. Probably Go's HTTP/2 client cannot close a stream while its write is blocked. The checker is not mended, and the script was not run again.
- **`every-disk` gave no verdict.** Its record had no violation, but the checker took 29 GB to plant its faults, and was killed.

The audit passed plain and with `--settlement` and `--rekeying`, with waits of up to 4.1 s. It passed with `--overload` too, where a transfer waited 29.5 s. At 79bdd6c8, with other seeds and four cores of its own, that was 7.2 and 8.4 s.
