# 540. Every lie once more, and what an overload's ratio measures

Other work kept the machine's load between 85 and 250, and a run often got only two to five of its eight cores. So these runs say much of safety and little of time.

**`bench/liars/run`.** All 28 lies ran once: the first 14 at 4470b947, and the others with [the fix for a crowd](199-a-crowd-on-eight-cores.md). The checker found no violation in any of those runs, and each seated its newcomer.
Seven missed the limit of 5 s: `answer-and-vanish` with 5.2, `stale-keys` 5.6, `late-qc` 7.7, `slow` 8.2, `long-chain` 15 and `amplify` 27. Under `stuff`, on about two cores, a tenth of the load settled and the rest never did within the run, which is K20.
The fix is not the likely cause: in a simulation of scarce processors, `amplify`, `long-chain`, `late-qc` and `withhold` have the same latencies with it and without.
To tell the load from the code, the worst were run a second time, with no build or test of ours beside them: `amplify` then took 4.1 s, `long-chain` 2.3, `stuff` 3.7, and `late-qc` 4.0. The others were not, and the script has not passed as a whole.

**`bench/overload --validators 10 --seconds 8 --share-cores`.** It kept 18,200 a second, which is 28% of a best rate of 64,300. Some settled in every second. The run was ended as the backlog cleared, so the checker gave no verdict on it.

The script's best rate was no rate at which the network had taken load. While its ladder offered 40,000 to 70,000 a second, with no storm, 18,600 settled: about what the overload kept. The best five seconds came 13 s after the last offer,
as the end of the backlog cleared, which [is an easier load](046-what-an-overload-keeps.md) and leaves the generator's share of the cores free. Other work on those cores also fell meanwhile. So this run shows no collapse under overload, and a ratio of unlike things.
The [43%](504-what-the-audit-left.md) was on shared cores too, against a best rate that was given and not measured. It is likely the same, but that is inferred. The script and its limit are unchanged, and it has still not passed on this design.
