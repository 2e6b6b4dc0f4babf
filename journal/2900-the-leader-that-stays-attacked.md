# 2900. The leader that stays, attacked

A tester who had written neither read [the leader that stays](2700-a-leader-stays.md) and [the cosigner's pipeline](2722-the-walls-behind-the-leader.md), and then tried to break them.
Every figure is of one run. The real processes shared a host that was several times overloaded, so their times say little.

## Found

| | What assumed short views |
|---|---|
| [R901](bugs/R901-a-validator-that-could-vote-no-more.md) | A validator whose last vote had left its block tree could vote no more in that view, and showed as voting |
| [R902](bugs/R902-one-header-hid-all-backdating.md) | One header with a date far ahead hid all backdating |
| [R903](bugs/R903-a-restart-vouched-for-any-reader.md) | A node that had just started vouched for a reader however far behind |

Four simulated validators, 80 ms apart, were restarted in turn with three seconds down each. Mending R901 took the worst window's p99 from 894 and 810 ms to 269 in both of two seeds, and no view failed.
The price is one change of leader, in good order, after each restart that needs a replay.

## What held

**Liars,** in the simulator, with seven seats 80 ms apart and 200 transfers a second. The leader told each of sixteen lies in turn, and no transfer waited for over 850 ms.
Two in a row that censor and object held one for 1.9 s, and two that are slow to lead and to commit for 1.6 s. A leader that commits slowly at a close held one for 960 ms.

**Busy voters.** With processors 30 times slower, where a calm p99 is near 900 ms, a leader that commits slowly still lost its term, and so did two in a row. The longest waits were about 2 s, against 2.4 s under rotation.

**The cosigner.** With 30 ms to each cosigner, so that proposals are in flight, the leader's was paused, and killed and started. The longest waits were 1,025 and 603 ms.
On real processes, leaders were paused and isolated, and cosigners and nodes were killed or paused as closes were called. The checker found every promise kept.

**The upgrade,** on real processes. Four nodes of 486dc0ef were upgraded in turn with one down, which came back with the old release after the move to protocol version 4, and was then upgraded.
The governors set terms of 3600, 0 and 1 s, and 3601 was refused. All 252 payments settled once, none took over 1.1 s, and the audit passed.

**Scripts.** About ninety were run with `EPOCHAL_STAY=1`, most for the first time, and 47 passed. A quarter were stopped after 40 s, and show nothing. Nearly all that failed wait for some seat to lead, or for a view to end. Two do not:

- The starved bare quorum stalls for longer than its limit, which is [R904](bugs/R904-a-starved-bare-quorum.md).
- A migrated bank that starts late lacks a block of the close, and so keeps its old key until the next, as [2721](2721-a-migrated-key-that-stayed-whole.md) allows.

## What is left

- **A leader that stuffs its blocks and commits slowly** held a transfer for 4.9 s among four of those slow machines, against 3.4 s under rotation. Its own requests keep the voters busy, and that is credited to it.
- **A busy node minds only the first request on its overdue list.** By reading, a leader in a real overload could give one client a request every two seconds for a whole term, if it serves that bank's other clients.
  An honest leader checks the lists in turn, and may need as long for a whole list, so the limit cannot simply cover all eight.
- Nobody has watched memory over a term of an hour, or tried these faults in a vast committee.

## The changed tests

One was weaker. R733's mark had moved to the test's first check, so its bound of 2 s was never reached. That bound now comes first. With a liar that also objects to every leader, seeds 0 and 4 do not relapse in their last five seconds.

`pacing.rs` passes a stay of zero, which is the old rule. The lab's deployed run has a term of 3 s, since it counts terms that end.
`safety.rs` no longer expects a second proposal to be refused while the first is unreleased. The new test beside it shows that the second is not sent until both disks have the first.
The simulator's audit accepts a proposal of an epoch's first view if the record has the checkpoint before it, and `first_view.rs` shows that such a node gives that view up.
