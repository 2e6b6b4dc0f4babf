# 850. W21: one handover that ends all doubt was built, and not kept

[W21](491-a-validator-returns-in-doubt.md) stays open. Its last simple idea was that a handover which counts should clear every seat's record, and not undo one round. That is one line in `ordering/doubts.rs`.

**What it gained.** In W21's scenario, with the limit lifted, these are the seconds that the slow transfers took. The view that is under way when the outage ends stays long, so the test still failed.

| Outage | As it is | With the change |
|---|---|---|
| 15 minutes | 28, 14 | 28 |
| 20 minutes | 13, 7 | 13 |
| 25 minutes | 48, 49, 17 | 48 |
| 33 minutes | 33, 81 | 33 |

**What it broke.** Attackers that never vote hid an honest executor that takes 10 s. These are the seconds for five transfers, one after another.

| Attackers | As it is | With the change |
|---|---|---|
| 1 of 4 | 603 | 1,006 |
| 4 of 13 | 705 | 1,315 |
| 1 of 4, which hands over once when views have grown long | 519 | 1,184 |
| 4 of 13, which each do so | 923 | 3,164 |

In the last run the slowest of the later transfers took 29 minutes in place of 7. Each Byzantine leader can then undo all the rounds with one handover, after which the ceiling falls and must grow again. So the change saves a minute once, after a rare
kind of outage, and gives attackers a lever that grows with their seats. The twelve scenarios of `slow_network` that were run with it kept their limits of an hour or more.

The [new mode of the protocol](629-what-is-left-of-b3-and-w21.md) was not built. W21's own attackers propose nothing, so votes that go to everyone would not by themselves pass its test.
