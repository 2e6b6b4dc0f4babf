# Assurance: earlier results

The results that [the assurance page](../docs/assurance.md) once gave in full, and details that it has no room for, newest first.
[Journal 020](020-the-audit.md) has the audits before these.

## At 26a08bb

One run each of `bench/liars/run`, on 16 cores of a 32-core Xeon with IFMA. All passed. The order was fixed beforehand, and time ran out before the other 14 lies.
[The two failures on eight cores](#at-5024b9a) were not run on eight again.

| Lie | p50, ms | Maximum latency, ms | Most memory, MiB |
|---|---|---|---|
| `long-chain` | 29 | 1,170 | 157 |
| `amplify` | 99 | 1,230 | 179 |
| `stuff` | 35 | 327 | 399 |
| `whisper` | 26 | 87 | 129 |
| `crowd` | 177 | 881 | 379 |
| `withhold` | 28 | 1,682 | 136 |
| `corrupt-chunks` | 25 | 79 | 131 |
| `stale-keys` | 33 | 1,458 | 145 |
| `flood` | 27 | 84 | 128 |
| `answer-and-vanish` | 26 | 1,643 | 127 |
| `hide-commits` | 45 | 1,705 | 143 |
| `equivocate` | 24 | 204 | 123 |
| `slow` | 147 | 1,459 | 147 |

## At f9c6ab4

On a 32-core Xeon with IFMA whose other cores were busy. Each run had eight cores, or four with `--overload`. The seeds were chosen beforehand, and each was run once.

| Check | Result |
|---|---|
| The audit | Seeds 28091, 28732 and 28887 passed: 192,000 transfers, through 19 kills, 7 pauses, 9 cuts, 4 wipes, 6 restores, 9 handovers and 3 attacks |
| With `--settlement` | Seeds 26040, 26057, 26284, 26313, 26354, 26565, 26598, 26839, 26938 and 26987 passed: a million entries and 15,000 certificates, through 52 kills, 8 wipes, 42 handovers, all 27 lies and all seven rude clients |
| With `--overload` | Seeds 26112 and 28478 passed: 896,000 transfers and 4 handovers |
| With `--rekeying` | Seed 961 passed, with 1 wipe and 5 handovers. The maximum latency was 2.9 s, so [the waits of 16 to 18 s](105-attacking-keys-rules-and-onboarding.md#rekeying-on-real-processes) on an overloaded machine did not recur |

The longest silence between faults was 2.1 s. The maximum latency was 7.1 s, and 22 s with `--overload`.

## Each lie at f9c6ab4

One run each of `bench/liars/run`, on 16 cores of a 32-core Xeon with IFMA, while the other cores did other work. All passed.
That does not undo [the two failures on eight cores](#at-5024b9a): nothing was changed to mend them, and they were not run on eight again.

| Lie | p50, ms | Maximum latency, ms | Most memory, MiB |
|---|---|---|---|
| `long-chain` | 46 | 1,515 | 153 |
| `amplify` | 102 | 1,265 | 175 |
| `stuff` | 46 | 954 | 450 |
| `whisper` | 29 | 85 | 136 |
| `crowd` | 325 | 1,977 | 463 |
| `stuff+censor` | 46 | 759 | 332 |
| `slow+censor` | 158 | 1,433 | 149 |
| `equivocate` | 28 | 176 | 128 |
| `withhold` | 39 | 1,552 | 145 |
| `censor` | 32 | 639 | 148 |
| `forge-reads` | 28 | 180 | 121 |
| `corrupt-chunks` | 30 | 118 | 124 |
| `stale-keys` | 42 | 1,514 | 141 |
| `slow` | 157 | 1,865 | 144 |
| `bad-stripes` | 33 | 899 | 145 |
| `bad-requests` | 29 | 169 | 128 |
| `wrong-statements` | 29 | 1,230 | 145 |
| `wrong-times` | 34 | 812 | 148 |
| `silent-relay` | 123 | 505 | 148 |
| `spoil-votes` | 30 | 140 | 132 |
| `rogue-keys` | 26 | 70 | 125 |
| `answer-and-vanish` | 29 | 1,593 | 125 |
| `flood` | 35 | 182 | 126 |
| `drop-requests` | 29 | 1,558 | 124 |
| `early-blocks` | 28 | 164 | 130 |
| `late-qc` | 131 | 1,298 | 157 |
| `false-confirmations` | 38 | 135 | 136 |
| `hide-commits` | 53 | 1,493 | 148 |
| `false-age` | 29 | 101 | 125 |

## At 5024b9a

On a 32-core Xeon with IFMA, whose load average was about 110. Each run had eight cores, or four with `--overload`. The seeds were chosen beforehand, and each was run once.

| Check | Result |
|---|---|
| The audit | Seeds 27100, 27108, 27170, 27285, 27357 and 27758 passed: 384,000 transfers, through 36 kills, 7 pauses, 13 cuts, 8 wipes, 8 restores, 27 handovers and 8 attacks |
| With `--settlement` | Seeds 26040, 26057, 26284, 26313, 26354, 26565, 26598, 26839, 26938 and 26987 passed: a million entries and 17,000 certificates, through 52 kills, 8 wipes, 43 handovers, all 27 lies and all seven rude clients |
| With `--overload` | Seeds 26101 to 26103, 26111 to 26113 and 27298 passed: 3.1 million transfers and 25 handovers |
| With `--rekeying` | Seeds 961 and 27614 passed, with 3 wipes and 9 handovers |

The longest silence between faults was 1.5 s. The maximum latency was 6.2 s, and 31 s with `--overload`.

**Two runs of `bench/liars/run` failed** its limit of 5 s, on eight cores. The lab's checker found no violation. The series stopped there, so `slow+censor` and 22 lies were not run.

| Lie | p50, ms | Maximum latency, ms | Most memory, MiB |
|---|---|---|---|
| `long-chain` | 86 | 1,688 | 156 |
| `amplify` | 166 | 1,953 | 170 |
| `stuff` | 134 | 3,420 | 451 |
| `whisper` | 76 | 343 | 132 |
| `stuff+censor` | 163 | **6,412: failed** | 414 |
| `crowd` | 1,884 | **16,407: failed** | 704 |

As a control, b662b0e ran each of the two three times on the same cores. `crowd` failed all three, with 14.8, 14.8 and 13.4 s. `stuff+censor` had 3.7, 6.5 and 3.4 s, and so failed once.
So neither failure came with the changes since b662b0e.

- Under `crowd`, the validators and the load used about 7.6 of the 8 cores, and the seven attackers took 132 of 232 processor-seconds. Less settled than was offered, and validators timed out.
- Under `stuff+censor` they used about 6.7 cores, and no view timed out in the first 12 s. From 3.3 to 6.4 s only a trickle settled. The 126 transfers that took over 5 s were due between 3.3 and 5.0 s, and 123 of them had one retry.
  The likely cause is censors in a row with terms of 1.4 s, and then the SDK's longest timeout, 3 s, at an attacker whose forwarded requests queue behind its own stuffing. That is inferred, and was not traced.

## At b662b0e

The audit's 27 runs were on a 32-core EPYC with IFMA. Each had eight cores to itself, or four with `--overload`. The lies had 16.

| Check | Result |
|---|---|
| The audit | Seeds 26001 to 26008 passed: 513,000 transfers, through 54 kills, 15 pauses, 8 cuts, 13 wipes, 18 restores, 40 handovers and 11 attacks |
| With `--settlement` | Seeds 26040, 26057, 26284, 26313, 26354, 26565, 26598, 26839, 26938 and 26987 passed: a million entries and 15,000 certificates, through 52 kills, 8 wipes, 43 handovers, all 27 lies and all seven rude clients |
| With `--overload` | Seeds 26101 to 26103 and 26111 to 26113 passed: 2.7 million transfers and 17 handovers. The last three were added for their large states |
| With `--rekeying` | Seeds 961, 963 and 964 passed, with 7 wipes and 18 handovers. The maximum latency was 3.9 s, so [the waits of 16 to 18 s](105-attacking-keys-rules-and-onboarding.md#rekeying-on-real-processes) on an overloaded machine did not recur |
| `bench/liars/run` | All 27 lies passed, in one run each, with a maximum latency of 2.0 s against a limit of 5. So did `slow+censor` and `stuff+censor`, with 2.0 and 3.6 s. [The next section](#each-lie-at-b662b0e) has each figure |

The longest silence between faults was 1.2 s. The maximum latency was 6.6 s, and 35 s with `--overload`. Two changes of committee were still waiting when their runs ended.
With a million accounts in 4 MiB, two overloads had maximum latencies of 24 and 35 s. The other four had 2 to 13 s.

## Each lie at b662b0e

One run each of `bench/liars/run`, on 16 cores of a 32-core EPYC with IFMA, while the other cores did other work. All passed.

| Lie | p50, ms | Maximum latency, ms | Most memory, MiB |
|---|---|---|---|
| `long-chain` | 27 | 1,623 | 142 |
| `amplify` | 126 | 1,947 | 174 |
| `stuff` | 44 | 606 | 434 |
| `whisper` | 31 | 92 | 125 |
| `crowd` | 315 | 1,997 | 496 |
| `equivocate` | 26 | 136 | 124 |
| `withhold` | 26 | 1,664 | 136 |
| `censor` | 34 | 616 | 146 |
| `forge-reads` | 28 | 136 | 125 |
| `corrupt-chunks` | 29 | 159 | 133 |
| `stale-keys` | 66 | 1,646 | 146 |
| `slow` | 175 | 1,950 | 152 |
| `slow+censor` | 186 | 2,002 | 151 |
| `bad-stripes` | 39 | 993 | 149 |
| `bad-requests` | 28 | 117 | 126 |
| `wrong-statements` | 32 | 996 | 149 |
| `wrong-times` | 30 | 974 | 148 |
| `silent-relay` | 163 | 488 | 140 |
| `spoil-votes` | 28 | 177 | 132 |
| `rogue-keys` | 27 | 69 | 128 |
| `answer-and-vanish` | 29 | 1,553 | 128 |
| `flood` | 33 | 114 | 134 |
| `drop-requests` | 29 | 1,553 | 130 |
| `early-blocks` | 31 | 105 | 123 |
| `late-qc` | 149 | 1,998 | 146 |
| `false-confirmations` | 38 | 151 | 137 |
| `hide-commits` | 64 | 1,546 | 144 |
| `false-age` | 29 | 120 | 125 |
| `stuff+censor` | 131 | 3,582 | 454 |

Under `whisper` and `rogue-keys` the attackers miss the roll call, so the leave waited, as the rules demand. Seven attackers were evicted under `equivocate`, six under
`long-chain`, five under `bad-stripes` and two under `wrong-times`. The memory is that of the largest process, which may be an attacker's.

## At 692ff42

| Check | Result |
|---|---|
| The audit | Seeds 1, 5, 6, 7, 17, 84, 16509 and 59449 passed: 513,000 transfers, through 45 kills, 18 pauses, 12 cuts, 10 wipes, 14 restores, 39 handovers and 11 attacks |
| The audit with `--settlement` | Seeds 209, 210, 253, 294, 313, 320, 352, 415, 419, 480, 570 and 628 passed: 1.1 million entries and 17,000 certificates, through 80 kills, 23 wipes, 48 handovers, all 27 lies and all seven rude clients |
| The audit with `--overload` | Seeds 951 to 954 passed: 1.8 million transfers and 13 handovers |
| `bench/liars/run` | `long-chain`, `amplify`, `whisper`, `stuff`, `crowd` and `equivocate` passed, one run each; the maximum latency was 1.3 s. The others ran only within the audit |

The longest silence between faults was 1.3 s. The maximum latency was 6.5 s, and 16 s with `--overload`.

With short terms, five attackers among twenty that never handed over held a transfer for 2.3 s at any seats or with four in a row, and for 3.2 s with five in a row.
At 756ea0e, when all terms were long, those figures were 6.0, 6.0 and 7.9 s.

Two limits have since left the page.

- Four starved validators left transfers without a receipt or a reason. [Journal 087](087-overload-in-the-sdk.md#calls-that-expired-without-a-reason) found that nothing had been dropped,
  and mended the reasons. At b662b0e, one run of four validators and their clients on two cores, offered 50,000 a second for 8 s, settled all 499,000 transfers.
- A node took peers that were only behind for peers that had pruned its entries. It now tells them apart.

## Up to 2dbfa29

"Final" means as of that commit.

All ran at ed5158b, but for the last two rows. The final code is 2dbfa29, which only rearranges how balances are proved.

| Check | Result |
|---|---|
| The audit, on four cores | Seeds 1601 to 1640 and 1701 to 1715 passed: 3,525,568 transfers, 702,999 reads and 681,605 probes, through 322 kills, 104 pauses, 90 cuts, 86 wipes, 61 restores, 228 handovers and 57 lies |
| With `--overload`: the seeds that once failed | 957, 958, 959, 965 and 968 passed, unchanged. Their maximum latencies were 30 to 34 s |
| With `--overload`: new seeds | 1651 to 1686, 1751 to 1758 and 1771 to 1777 passed. All 56 overloads had 25,090,668 transfers and 228 handovers |
| `bench/liars/run`, on eight cores | All 23 passed; the maximum latency was 2.7 s |
| `pause-under-backlog.csv`, on eight cores | 3 of 3 passed; the maximum latencies were 15.9, 19.2 and 9.2 s, against 7.6, 9.2 and 14.8 at 756ea0e |
| Eight clients that read once a second, in a retry storm | They waited 0.37 s at the median and 0.70 at most, and the storm's own reads 6.2 and 13. With a validator paused, 2 of 240 took over a second, and 2.8 at most |
| [The simulator](../docs/simulator.md), with toy signatures | Seeds 360,000 to 369,999 passed |
| Planted bugs | All 102 were caught |
| The audit at 2dbfa29, run by the code's authors | Seeds 1801 to 1804 passed, and 1851 to 1854 with `--overload` |
| `make test`, on the final code | Passed |

**The slowest `pause-under-backlog.csv`** settled under 6,300 a second for six seconds before any fault, while its load ran up to 3.9 s late. That is how
[memory that a virtual machine has given back](047-rationing-a-storm.md#what-failed) shows, but its page faults were not sampled.
A million accounts in a cache of 20 MiB were last audited at 756ea0e ([journal 020](020-the-audit.md#the-sixth-check)).

**Real power loss**, at f72196d: 30 validators on ten machines in one site, at 5,000 transfers
a second and with a state eight times the cache, while 4 join, 4 leave and one is dead. Unsynced writes were dropped on one machine, and then
four times on all at once, each time in an open roll call. The last came in a burst of 40,000 a second with a storm. The lab's checker found no
violation in 652,630 entries and 29 handovers, and every transfer got its receipt. The longest gap was 4.8 s. The maximum latency, 33.5 s, was in the
burst. The same ended likewise with losses just after a close at 9db1fb5, with 72 validators at 6d16e04, and in three sites at 9049e14.
