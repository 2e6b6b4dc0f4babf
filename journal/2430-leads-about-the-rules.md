# 2430. The last leads about the rules and their tests

These leads come from [1803](1803-what-testers-tried.md). Each was run once, on a busy machine.

| Lead | Result |
|---|---|
| A resolver keeps trying a payment of 2^63 | It did: [L601](bugs/L601-a-resolver-tried-what-no-set-can-hold.md) |
| An honest sender of a rival's TC stays marked | It did: [N601](bugs/N601-a-misled-peer-was-marked-as-a-liar.md) |
| Two releases draft plans with different digests | So do two runs of one release, since a plan has the time of its drafting. Of three plans from the same reports, both releases worked each out again to its own digest. The runbook has one survivor draft |
| Over 339 seats that no site's relays serve fetch the largest blocks | With 360 seats, such a relay sends a shard of the largest payload to 339 of its 358 listeners. That is the bound on what a Byzantine leader can make it send over long links. The rest take the ordinary way to a missing block, and declared sites avoid it, so we left it. What that costs is not known: a simulation of 400 seats with no sites had saved 8,430 transfers when we stopped it, after two simulated seconds |
| K236's 31 s were never reproduced | We did not run it again. [Its file](bugs/K236-the-checker-went-round-shut-out-nodes.md) says which part is inferred |
| `bench/day` sends no recall without an id | Its banks repeat each recall under a new assignment, and without an id that is rightly a new recall. The test of [I202](bugs/I202-a-recall-confirmed-and-dropped.md) has that case, so we changed nothing |
| The frozen region keeps its limit only with some seeds | That is K226, whose marked test holds other seeds to the same limit |
| Four expected failures rest on one seed each | They did. K235 showed with six more seeds of six, K230 with three of six, and K228 with two of three. Each of those tests, and K226's, now goes on to further seeds if its own passes. So only a fix should make one pass |

## The open bugs

We read the files of K208, K211, K216, K218, K224, K233, L210, L403, H142, B3 and N412, and the entries on T73, for an attempt or an argument. Each has one, and we found no small fix. Two rest on a judgement.
N412's attempt passed its test, and was left out because it adds a timer and covers only a node with no peer at all. T73's fix was not built, since [its twin](2040-a-second-reading-of-what-retired-keys-can-do.md) shows that it would serve forged balances.

[K502](bugs/K502-an-absent-newcomer-holds-up-leaves.md) and [K503](bugs/K503-over-512-holds-are-due.md) had no attempt, and now have both.
