# The promises: earlier results

What [the page of promises](../docs/reference/promises.md) said of the first release, 1b93e7e4, and of the commits before it. Its validators had no cosigners, and waited six seconds after a start.
[1090](1090-checking-the-cosigner-from-outside.md) has the runs since.

## Each promise, and the bugs that were found against it

**Not kept** names the bugs that were open at 1b93e7e4. The others had been fixed. [The index](BUGS.md) has an entry for each.

| # | From outside, at a5f8e55f unless another is named | Bugs against it |
|---|---|---|
| P1 | held | Earlier: T62 |
| P2 | held. `rotten-archives` **lost entries** at fd2fe73b, by U24 | **Not kept: N1.** Earlier: U24, A1, A12, D1, D3, J3, B2, B25, D9, Y30, R30, R41 |
| P3 | held | **Not kept: N1.** |
| P4 | held | **Not kept: N1, T1.** Earlier: X11, J1, C4, S2, S6, S22, T60, T61, Y30, T72 |
| P5 | held | **Not kept: N1.** |
| P6 | held |  |
| P7 | held | Earlier: D6 |
| P8 | held | **Not kept: T1.** Earlier: J6 |
| P9 | held | Earlier: A11, E9 |
| P10 | held | Earlier: G7, E6, V71, V75 |
| P11 | **BROKEN** by a stall of 12.0 s in `overload` (O10), and at acd8a626 by waits of up to 62 s in `bench/audit` (O31). Earlier commits had stalls of up to 12.4 s (O3, [O10 and O11](#the-runs)), and on a starved machine waits of up to 99 s (O8) | **Not kept: T9, T50, T51, T70, O3, O10, Y10, Y12, W21, V74, K50, K20, Z30, O8, O11, O31.** Earlier: A7, M13, J5, J4, C1, H2, C2, C5, C8, L1, H4, D7, C9, M16, G10, U2, W2, C6, S4, S7, W3, W20, Y11, W31, T37, W33, W34, W35, W40, W41, W50, K51, S51 |
| P12 | held |  |
| P13 | held with twins. The 28 lies of `bench/liars/run` made no fork at 75e77f5 or fd2fe73b | **Not kept: N1.** Earlier: J1, S2, S6, S22 |
| P14 | held with twins, and with the same lies at 75e77f5 | **Not kept: N1.** Earlier: S2, S6 |
| P15 | held with twins, but O31 had two liars. `bench/liars/run` passed at fd2fe73b and 7e8ced3b, `crowd` included, which had failed at 6b0dc4f with 18.0 s against its limit of 5 | **Not kept: T50, T51, T70, Y12, S51, W21, K20, O31.** Earlier: C1, C8, C7, U1, W2, C6, W3, W20, S22, W24, W25, W27, W34, W50, K52 |
| P16 | held, with 64 MB of state. No script keeps a newcomer behind on purpose | Earlier: D4, M12, D10, L4, S1, W30, W33, S51 |
| P17 | held. With 150 validators it held at b1cf577b | Earlier: M11, C2, C5, Y13 |
| P18 | held, also for removals and for joins that were withdrawn or cancelled | S50 is now [a limit](../docs/operate/disaster.md#limits). Earlier: J1, B6, B16, S2, S6, S1, S53, S52 |
| P19 | held for a validator, and for an observer and the command after a trusting period. Inside that period those two stop, and gave no false answer | **Not kept: T1, T50, T51, T70, S54, V74.** Earlier: A8, J2, C3, J6, B7, I7, G5, G13, V20, Z12, Z20, T40, T41, T60, T61, T62, T72 |
| P20 | not checked. `many` runs 150 validators at a far lower rate |  |
| P21 | held | **Not kept: N1.** Earlier: A3, A4, A5, B9 |
| P22 | held | Earlier: A3, A4, A5, B8, H2, U5, U14 |
| P23 | held | **Not kept: N1.** Earlier: A2, M13, C4, D11, T42, Y30 |
| P24 | held, also through power losses | **Not kept: N1.** Earlier: U24, A1, A12, D1, D2, I6, I3 |
| P25 | held | Earlier: A10, D8, U20, U21, R32, R40, R42 |
| P26 | held, also with public archives | Earlier: A9, B12, Y5, Z4 |
| P27 | held | Earlier: I4, I12, E1 |
| P28 | held |  |
| P29 | held |  |
| P30 | held | Earlier: M5 |
| P31 | held | Earlier: E3 |
| P32 | held |  |
| P33 | held, also for node, operator and governor keys |  |
| P34 | held, and the pages of feeds and lists were proved whole | Earlier: A11, E4, A4, E11, E5, G11, G16, O5, U17, U18, U19, R11, V43 |
| P35 | held |  |
| P36 | held |  |
| P37 | held, with 5.5 s, which is within the second that the checker allows for its own delays. **BROKEN** on a starved machine at c21a6669, with 7.7 s, and at fd2fe73b, with over 8 ([O8, O9 and O30](#the-runs)) | **Not kept: O8.** Earlier: F13, O4 |
| P38 | held for drops. The longest silence was 0.5 s, so the quarter is not shown. **BROKEN** at c21a6669 on a starved machine, with 3.8 s ([O8 and O9](#the-runs)) | **Not kept: O8.** |
| P39 | held |  |
| P40 | held for all five floods. Credentials and floods of handshakes not checked | **Not kept: K20, Z30.** Earlier: L1, B4, F6, E5, U6 |
| P41 | not checked; the peak was 320 MiB | **Not kept: B3.** Earlier: F2, F1, F4, M10, F5 |
| P42 | held, also through power losses | **Not kept: T9, T50, T51.** Earlier: A6, A10, D4, H3, F7, F9, F11, O1, U13, W32, W40, O21, Y31 |
| P43 | held, also with `keys/` rolled back | **Not kept: N1.** |
| P44 | held |  |
| P45 | held |  |
| P46 | held |  |
| P47 | held, also with rot in the successors' own archives, which **broke** it at fd2fe73b | U24, A12, D3, J3, M8, R12, R20, R22, R30, R41 |
| P48 | held | Earlier: D2, I11, I10, L2, Y5, Y6 |
| P49 | held | Earlier: B10, I8, B15, D5, D8, Z3 |
| P50 | erasure not checked; see P19 | **Not kept: T1, T50.** Earlier: J2, C3, F3 |
| P51 | held for ceilings, holds and accounts |  |
| P52 | held, also for another node's token | Earlier: F8, M15, F2, M6, B4, F10, S8, U16 |
| P53 | No SDK gave a false answer or paid twice through faults, kills and power losses, nor the command against stale keys. No other lie was tried. **BROKEN** by an error that named no cause (O35, fixed since) | Earlier: S54, E1, G1, M4, G2, G5, G9, M9, M17, G3, G4, G8, G15, T7, G11, G6, V20, V21, V22, V51, O7, V52, V53, V62, V63, V70, V72, V73, T62, O35 |
| P54 | held for a sound log; a false one not checked | Earlier: E10 |
| P55 | held in five recoveries at each commit. No report was false | Earlier: S50, X11, M8, M7, D12, I9, I1, O1, O2, X10, X20, Z1, Z2, S22, Z12 to Z17, Z20 to Z23, S23, R21 |
| P56 | held for a rolling restart; two releases not checked | Earlier: M11, F12, T71 |

## The runs

The seeds were chosen beforehand. From 46feaf29 on, each row names its seed and the load average, since builds and other tests shared the cores. Earlier rows had 2027, and 2028 too for `bench/audit`.
All ran on release builds, on 32 cores. At 931afe38 the scripts ran seven at a time, at a load average of 26 to 67, and then
`outsider flood` and `many` each by itself. Earlier runs shared the cores with builds and other tests: the load was 105 to 273 for 4470b947, 19 to 48 for bcd18ae, and 90 to 340 before.

| Commit | Run | Result |
|---|---|---|
| 7e8ced3b | By the maintainers: `bench/liars/run`, once, in four batches on eight cores each | All 28 lies and `stuff+censor` passed. The worst wait was 2.6 s |
| 7e8ced3b | By the maintainers: `sdks`, after the fix of [O35](921-a-statement-with-no-reason.md). Seed 4042, at a load of 15 to 66 | Passed |
| b1cf577b | `many` by itself. Seed 4042, at a load of 9 to 182 | Passed, with a longest stall of 1.3 s |
| b1cf577b | `bench/audit`, with and without `--settlement`. Seeds 4042 and 4043, at a load of 6 to 17 | All four passed. The longest silence was 3.1 s, and the longest wait 6.5 s. Seed 4041, which showed O31, was not run |
| b1cf577b | `stale-keys`, `recent-keys`, `old-anchor`, `turnover`, `absent-newcomer` and the three scripts of joins, after T70's fix was undone. Seed 4042, at a load of 6 to 17 | All eight passed, as they had with that fix: none reaches T70 or T72 |
| a5f8e55f | All 42 scripts but `many`, once, five at a time: 5.0 million calls, 2.9 million entries and 650 handovers. Seed 4042, at a load of 15 to 132 | 40 passed. `overload` **failed**, on O10, and `sdks` on O35. None found a wrong answer, a lost entry or a fork. The longest wait was 18.2 s |
| a5f8e55f | `outsider flood`, at a load of 6 to 16 | All five cases held, with a worst p99 of 184 ms |
| 0b5fb78d | `bare-old-disk`, `bare-outage`, `rollback`, `rotten-archives` and the three scripts of disasters, after the fixes of Y30, V75 and R41. Seed 4041, at a load of 54 to 114 | All seven passed |
| fd2fe73b, acd8a626 | `bench/audit --settlement 4041` at both, side by side, to see whether O31 came with a change | At a load of 49 to 79 both passed, with waits of 5.3 and 5.1 s, which does not undo the failure below. On one core each, both **failed**, with 38.9 and 38.5 s |
| acd8a626 | All 42 scripts but `many`, once, seven at a time: 5.4 million calls, 2.9 million entries and 694 handovers. Seed 4041, at a load of 50 to 154 | All passed, `bare-outage` among them. The longest stall was 9.7 s, in `overload`, and the longest wait 15.6 s |
| acd8a626 | `outsider flood`, at a load of 49 to 110 | All five cases held, with a worst p99 of 523 ms |
| acd8a626 | `bench/audit`, with and without `--settlement`, beside the scripts. Seeds 4041 and 4042, at a load of 75 to 154 | Three passed. `--settlement 4041` **failed**, on O31: after the faults, with two liars and a cache of 4 MiB, the largest client's backlog drained at about 1,000 a second, and transfers waited for up to 62 s. None found a wrong answer, a lost entry or a fork |
| fd2fe73b | `long-pauses`, `bare-old-disk`, `rotten-archives` and the longer `sundries`, as they were being written. Seed 1, at a load of 84 to 144 | `bare-old-disk` passed. The others **failed**, on [O30](906-everyone-dials-at-once.md), U24 and V70. `readmitted-join` **failed** on S53 at 8347ad46 |
| fd2fe73b | By the maintainers: the 38 scripts below, with seed 3034 | The same result as at c725a194 |
| fd2fe73b | By the maintainers: `bench/liars/run`, once, on eight cores | All 28 lies and `stuff+censor` passed. The worst wait was 4.0 s |
| c725a194 | All 38 scripts but `many`, once, eight at a time: 4.5 million calls, 2.6 million entries and 748 handovers. Seed 3032, at a load of 22 to 69 | 37 passed. `bare-outage` **failed**, on O3, with a stall of 11.2 s. None found a wrong answer, a lost entry or a fork |
| c725a194 | `many` by itself. Seed 3032, at a load of 10 to 143 | Passed, with a longest stall of 0.5 s |
| c725a194 | `outsider flood` by itself, at a load of 10 to 22 | All five cases held, with a worst p99 of 209 ms |
| c725a194 | `bench/audit`, with and without `--settlement`. Seeds 3032 and 3033, at a load of 10 to 98 | All four passed, with six changes of committee. The longest silence was 2.5 s, and the longest wait 7.0 s |
| c725a194 | `bench/audit --overload` by itself, on four cores. Seed 3032 | Passed, with a longest wait of 9.0 s |
| 1a527876 | `absent-removal`, `absentees`, `given-up-close`, `lost-for-good`, `removed-join` and `withdrawn-join`, after a change to the seating rules. Seed 3033, at a load of 192 to 248 | All six passed |
| c21a6669 | The same 37 scripts as below, once, six at a time: 5.6 million calls, 2.5 million entries and 940 handovers. Seed 3032, at a load of 105 to 258 | 32 passed. `bare-outage`, `sdks`, `overload`, `chaos-load` and `power-loss` **failed**, all on limits of time. None found a wrong answer, a lost entry or a fork |
| c21a6669 | `outsider flood`, at a load of 83 to 109 | All five cases held, with a worst p99 of 527 ms |
| 46feaf29, c21a6669 | `overload` at both, side by side, to see whether O8 came with a change. Seed 3032, at a load of 139 to 177 | 46feaf29 **failed**, on O11, and its longest wait was 26.5 s. c21a6669 passed, with 10.4 s, which does not undo its failure above |
| 46feaf29 | 37 scripts, all but `many` and the later `removed-join`, once, four at a time: 4.6 million calls, 2.7 million entries and 696 handovers. Seed 3031, at a load of 87 to 205 | 36 passed. `bare-outage` **failed**, on O3, with a stall of 11.7 s. None found a wrong answer, a lost entry or a fork |
| 46feaf29 | `outsider flood`, with `-supply` now 420,000 by default, at a load of 118 to 145 | All five cases held, with a worst p99 of 949 ms against a limit of 1,000. The validators got under three cores |
| 46feaf29 | `bench/audit` with its [stricter limits](../docs/internals/assurance.md), with and without `--settlement`. Seeds 3031 and 3032, at a load of 139 to 187 | All four passed. The longest silence was 1.8 s, and the longest wait 5.7 s. Each run of 3032 had one change of stake to judge, and those of 3031 none |
| e6ddae12 | The same, with seeds 1 and 2, at a load of 94 to 166 | All four passed, with eight changes of committee. The longest silence was 8.6 s. The longest wait was 34.7 s, which was under 30 without the rounds of faults |
| afaba576 | `sdks` again, after the fix of V51, at a load of 17 to 41 | Passed. The other scripts were not run again: this commit changes how clients take their locks |
| afaba576 | `bench/audit`, with and without `--settlement` | All four passed |
| afaba576 | `outsider flood -cases one-key,many-keys -supply 420000`, at a load of 11 to 18 | Both held, with a worst p99 of 249 ms |
| 931afe38 | All 32 scripts, once: 4.1 million calls, 2.4 million entries and 525 handovers | 30 passed, `many` among them, with a longest stall of 0.9 s. `bare-outage` and `sdks` **failed**. None found a wrong answer, a lost entry or a fork |
| 931afe38 | `outsider flood`, at a load of 14 to 28 | **Failed.** Three cases held, and two gave no verdict. The worst p99 of the five was 254 ms |
| 4470b947 | 31 scripts, all but `many`, once: 4.9 million calls, 2.4 million entries and 614 handovers | 25 passed, and six **failed**. None found a wrong answer, a lost entry or a fork |
| 4470b947 | `bench/audit`, with and without `--settlement` | All four passed |
| 4470b947 | `outsider flood`, at a load of 92 to 123 | All five cases held, with a worst p99 of 742 ms |
| 4470b947 | `many` | **No verdict.** It needs idle cores, and was stopped after three minutes, at a load of 486. One close had been made since the 43 crashes |
| bcd18ae | All 25 scripts, once: 3.5 million calls, 2.2 million entries and 427 handovers | All passed. `outsider flood`, `bench/liars/run` and `bench/audit` were not run again |
| 87e8852 | `chaos`, `damage`, `keys`, `pruned-backup`, `public-archives`, `sundries` and `turnover` | All seven passed |
| 6b0dc4f | All 24 scripts: 3.6 million calls, 2.2 million entries and 432 handovers | 23 passed. `disaster` failed on O2 |
| 6b0dc4f | `outsider flood` | All five cases held, with a worst p99 of 739 ms |
| 6b0dc4f | `bench/liars/run crowd` | **Failed**, with 18.0 s |
| 75e77f5 | `bench/liars/run` | 27 of 28 passed. `crowd` **failed**, with 6.0 s |
| 75e77f5 | `bench/audit`, with and without `--settlement` | All four passed |
| 75e77f5 | The seven scripts that failed at 5584228 | Six passed. `disaster` failed on O1 |
| 75e77f5 | `disaster` three times, with no archives | Two passed, and one failed on O2 |
| 5584228 | All 24 scripts | 17 passed, and seven **failed** |

What failed at a5f8e55f:

- **O10:** in `overload`, at a load of 80 to 132, the log stalled for 12.0 s. Two validators of a bare quorum restarted 3.4 s apart. The second one's wait ended 6.5 s after its start, and the next commit took 2.1 s more.
- **O35:** in `sdks`, a `statement` ran out of time while all nodes restarted. Its message said so, but its `reason` was null, and not [`timed_out`](../docs/reference/json-output.md#an-error).
  Pausing a localnet under running statements showed it again, at b1cf577b and also at fd2fe73b. It was fixed after these runs.

What failed at 46feaf29 and c21a6669:

- `bare-outage` stalled for 11.7 and 12.4 s, on O3.
- **O10:** in `sdks`, at a load of 126 to 177, the log stalled for 10.8 s. Two different validators of a bare quorum were each killed and started at once, 4.7 s apart, which fits
  a wait of six seconds after each start. The checker was not starved. O3 is one validator's repeated wait; this needs no wait to be repeated.
- **O11:** in `overload` at 46feaf29, the log stalled for 10.6 s after one restart in a bare quorum. That wait explains six of them.
- **O8:** in `overload` and `chaos-load`, at a load of 105 to 258, tens of thousands of requests waited for over 30 s, and up to 74 and 99 s. Answers took up to 7.7 s, and a stream was silent for 3.8 s.
- **O9:** in `power-loss`, at that load, answers took up to 7.4 s, and a stream was silent for 3.7 s.

In the runs of O8 and O9 the checker itself got no processor for 11 to 18% of the time. So a shortage of processors was their likely cause.

c725a194 ran the same seed with processors to spare: the checker lost half a second at most in any script. None of O8 to O11 showed.

| Script | Finding | Starved | At c725a194 |
|---|---|---|---|
| `overload` | O8: the longest wait | 74 s | 7.8 s |
| `chaos-load` | O8: the longest wait | 99 s | 13.6 s |
| `power-loss` | O9: the slowest answer | 7.4 s | 1.0 s |
| `overload` | O11: the longest stall, with the same restarts in a bare quorum | 10.6 s | 7.4 s |

That points to the machine, but it is one run of each, and the code had changed too. The promises make no exception for a starved machine, so those failures stand.
The maintainers have since reproduced [O8](907-a-burst-on-a-starved-host.md) and [O11](908-a-restart-on-a-starved-host.md) on one core, and [narrowed O9 and O30](906-everyone-dials-at-once.md).
O10 is not fixed, and is now a [known issue](753-two-waits-in-a-row.md): `sdks` made its two restarts again, 4.5 s apart, and passed with a longest stall of 8.6 s.

What failed at 931afe38:

- `bare-outage` stalled for 11.2 s, at a load of 33 to 37. That is O3, which the script is there to show.
- **V51:** in `sdks`, at a load of 29 to 52, seven payments in Python and one in Java ended with the system's error `EDEADLK`, and seven more in Java as *unknown* for that reason.
  [The kernel saw a deadlock that was none](561-a-deadlock-that-was-none.md). afaba576 has the fix.
- **O7:** in the same run, a `transfer` with no idempotency key lost 16 sequences in a row to its client's other programs. It truly said that nothing was done, but its `reason` was null,
  and not [`sequence_taken`](../docs/reference/json-output.md#an-error). That was one of about 600 payments by the command. It did not show in the run of afaba576, and [has since been fixed](417-a-lost-race-without-a-reason.md).
- In the floods `one-key` and `many-keys`, 157,000 transfers settled a second, and the attacker ran out of requests, so the checker calls both unsound. No limit was broken: the victim's p99
  was 173 and 254 ms, with none unresolved. They were then run with three times the default `-supply`, and the same limits.

Of the six that failed at 4470b947, all but `bare-outage` passed at 931afe38. `overload`, `chaos-load` and `long-cut` had broken only limits of time, while the checker itself got no processor for 10 to 12 s.
In `chaos-seats` [a node that had just started left calls unanswered](415-a-silent-port-after-a-start.md) for over 8 s (O4),
and in `turnover` [no feed or list was served](416-no-feed-while-the-index-lags.md) (O5).
[O4](552-rests-that-kept-sockets-unread.md) and [O5](517-an-index-that-stays-behind.md) have had fixes since.
Both showed at a load of over 100, and neither did at 46feaf29, in one run each at 142 to 205.

At 5584228 `long-cut`, `chaos-disks`, `chaos-load` and `overload` were starved too, and broke only limits of time. With priority they passed, twice each. `damage` and `chaos-seats`
failed on mistakes of the checker, and their records pass now that those are mended. `disaster` failed on O1, in which `trust renew` aborted on a node that has an archive.
O2 was that [survivors could stay short of the others' position](320-survivors-that-never-agree.md). It showed in two of 14 recoveries, so the few since its fix do not confirm that from outside.

The longest stall in a run that passed was 1.8 s at 2c17eeb, 8.2 s at 6b0dc4f, 6.8 s at bcd18ae, 9.9 s at 4470b947, 7.7 s at 931afe38, 8.9 s at 46feaf29, 9.999 s at c21a6669, 8.6 s at c725a194, 9.7 s at acd8a626 and 9.1 s at a5f8e55f, against a limit of 10.
A node that starts in a bare quorum waited six seconds.

Since bcd18ae the checker also verifies the proofs of feeds, lists of accounts and sequence windows, and has the scripts for the SDKs, power losses, absent newcomers, node keys replaced at once, and restarts in a bare quorum.
Since 931afe38 it models removals, cancelled and withdrawn joins and new ceilings, and no longer excuses a node whose index of statements was damaged.
Since fd2fe73b it verifies each vote under the checkpoint that began its epoch, and follows the seating rule of S53.

Not checked from outside at a5f8e55f or later: `bench/audit` with `--overload` or `--rekeying`, and all that [the checker does not cover](../bench/outsider/README.md#promises).
No script aims at T50, T51, T70, Z30, Y10, Y12, S51, S52, V74, K50 or what remains of O3, so the runs say nothing of them.
