# 2431. A second attempt at N401

**This was built and left out. [Journal 2520](2520-no-first-answer-on-trust.md) took it up again.** It held against a tester, but it fails one test of the simulator, and we would not loosen that test to pass it.

**Problem.** [The first attempt](2220-answers-need-the-cosigner.md) gave a bank with a new cosigner a new node key. That brought the wait for the history (N511) and a restart (N512).

**The change.** The operator frees a node key from its cosigner by naming the same key again, with the request that it already had. The node goes on running, and no rule about the history changes.
A request that only goes back from a waiting key frees nothing. A freed key's next answer is taken on trust, and so is that of a founder whose file 02233261 wrote (N513). So a part of N401 stays open in any case.

**What held.** The model did, with six weakenings that fail as they should. So did the case of N511, a disaster, standbys, the upgrade, an export, and six of the outside checker's scenarios on real processes.
The tester found two small faults, which were mended. A restored node reported a theft until it had caught up (N621), and the disaster's runbook named the key before the command could trust the recovery (N622).

**What did not.** The change moves the simulator's genesis, and with it the luck of each seed. `slow_machines_stay_prompt_when_a_region_freezes_in_a_roll_call` then fails, with 5.8 s against a limit of 2.5 s. It was one of 149 scenarios that we ran, of 748.
We ran its workload with more seeds, to see whether that is [K226](bugs/K226-a-silent-region-of-a-thousand.md) or a cost of the change.

| | Keep the limit, of seeds 0 to 15 | Of 0 to 31 | Of 0 to 63 | Wait over 5 s, of 64 | Median of the worst p99 |
|---|---|---|---|---|---|
| Without the change | 13 | 27 | 52 | 6 | 2.16 s |
| With it | 12 | 25 | 51 | 11 | 2.14 s |

Chance explains those differences well enough, so the fault is most likely in a test that rests on one seed. But a replacement that is as strict asks for as many good seeds as there are without the change, and the change has fewer in each column.

A reader who had not written it refused a replacement that asked for 10 good seeds of 16. The least count that is nowhere looser than the old test is 13, and the change has 12. A bare count also puts no bound on the seeds that miss.
Whoever takes this up should fix the seeds, the count and a bound on the long waits before measuring, or mend K226 first. The code is commit 5b254317, an ancestor that changes nothing.
