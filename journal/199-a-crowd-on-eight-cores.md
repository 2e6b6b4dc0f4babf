# 199. K20: floods hold a transfer for longer than the limit where processors are short

Partly fixed: `crowd` passes on eight cores. [615](615-a-leader-reads-all-that-is-forwarded.md), [616](616-a-crowd-comes-back-in-a-lull.md) and [617](617-answers-that-all-come-too-late.md) go on from here, and say what is open now.

**How it showed.** `taskset -c 0-7 bench/liars/run DIR crowd stuff+censor` failed its limit of 5 s. No promise of safety was broken.
These are the longest waits, in seconds, of three alternating runs on an idle EPYC:

| | 2c17eeb | 001e5dd |
|---|---|---|
| `crowd` | 30.0, 25.4, 30.4 | 22.5, 40.8, 34.2 |
| `stuff+censor` | 4.1, 6.7, 3.5 | 7.3, 7.3, 6.8 |

## The crowd

**Cause.** What a node serves was shared fairly among those who asked, and bounded in bytes, at 96 MiB/s. That is about a core, and it did not give way to ordering on a node with less than half of one.
Each honest node read 5,000 fetches a second, and one sent 419 MB in a run in which it received 7. That work is on the threads that also carry votes and clients' calls, and the attackers' processes took more still to read the
answers. So a transfer waited for a processor at every step, and views failed.

**Fix.** While checking a block waits for a processor, fetches that no quorum waits for are let through one at a time, in turn by member (`sync/deferred.rs`, and [the protocol](../docs/internals/protocol.md#admission-and-spreading)).

One run each. Other work kept the machine's load between 108 and 260, so each row gives the cores that the run got of its eight.

| Whose fetches wait | Cores | One honest node sends, MB/s | Longest wait, s |
|---|---|---|---|
| Nobody's | 3.3 | | Most transfers never settled |
| Those of observers, and of seats that have voted in the last 4 s | 4.6 | 14 | 43.6 |
| Those of observers and of all seats, in one queue, even in a stall | 5.1 | 7 | 3.2 |
| **In two queues, and a seat's only while the log grows** | 7.5 | 15 | **2.4** |
| The same | 4.0 | 13 | 19.2 |

**Wrong guess:** that a seat which does not vote is an honest one that is behind. The attackers' own validators fell behind, stopped voting, and then had the whole rate. The third row was not kept, since it also slows a seat that a quorum needs.

**Test.** `load::a_crowd_gives_way_where_processors_are_scarce`, in which the longest wait was 10.3 s and is 0.9.

**Cost.** While a server is short of processors, an observer or a seat that is behind may get only five answers a second from it, shared with the others that ask. So in a long overload it may not catch up until that ends, and such a seat may miss a roll call.
A seat that the quorum comes to need waits for up to 2 s more. No format changed.

## What this left open

- **Stuffing.** A leader reads and decodes all that is forwarded to it, and only then drops what is beyond a member's share. Nothing but the link bounds that work. One honest node received 11 MB/s on average, all of it around its own terms, against 0.4 without the attack.
  In a simulation of twenty validators the peer threads took 206 µs for each transfer, against 26. The flood also counts as a backlog, so terms are long and each censor costs 1.4 s. Clients time out meanwhile: in a run that got three cores, the median
  wait was 0.9 s with no retry, and 4.8, 7.1 and 9.9 s with one, two and three. Clients of honest validators waited as long as the attackers' own. Why it is worse than at 2c17eeb was not found.
  No fix was tried. It would take backpressure on a member's links while its part of the queue is full, without holding up its votes. `load::censors_that_stuff_the_leaders_hold_no_transfer_for_five_seconds_on_a_slower_host` is expected to fail.
- **A crowd on a slower machine.** Every fetch is still read, and seats have the whole rate whenever the log stands still. `load::a_crowd_holds_no_transfer_for_five_seconds_on_a_slower_host` is expected to fail, with 16 s, where it had 43.
  The node of a member without a seat never waits, so it too can still take the whole rate. That was not run.
