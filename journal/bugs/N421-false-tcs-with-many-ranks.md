# N421. False TCs with a rank for each seat stalled the network

**Found by** the tester of [K207](K207-stolen-homes-forge-timeouts.md)'s fix, before it was merged. Thirty members of almost no stake sent such TCs to 150 seats, and receipts nearly stopped.

**Cause.** All of a TC's sums were verified in one batch, so a false one took 70 ms of the replica's thread. Its sender was banned for one second. We had measured only true TCs.

**Fix.** The sums are drawn by stake, with the node's own randomness, and verified in batches that double. A TC that no honest seat has signed then usually fails in the first, of four.
That is not enough once honest seats have timed out, since liars can then spoil one small sum of a true TC. So a member that has sent a false TC has none of over four sums verified again in that epoch.
A cap on ranks would have let liars make a true TC invalid, and with the heaviest sums first they could have put their own in front.

**Test.** The two in `tc_check.rs`. On real processes, 49 liars left 19 receipts in 20 s before the fix and 391 after it, with a longest gap of 0.12 s.

**Cost.** Nothing for a TC of up to four ranks, and a few more pairings for a larger one. Each liar can still have one nearly true TC verified in each epoch.
